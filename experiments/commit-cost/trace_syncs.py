"""Runs the main job once, and prints its write latency beside the syncs and requests of the disk.

Usage: trace_syncs.py BINARY_DIRECTORY RATE SECONDS [OPTIONS OF recallstore-bench run]

Sync durations are p50, p90, p99 and maximum. The last line has, for each kind of thread and one
operation, the µs on a CPU, the µs in a run queue, and the context switches.
With BLOCK=1 it also lists, for each second, the MB that the disk wrote, the discards, and the
longest write, flush and discard in ms.
"""

import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WARMUP_SECONDS = 3
SYNC_EVENTS = "syscalls:sys_enter_fdatasync,syscalls:sys_exit_fdatasync"
BLOCK_EVENTS = "block:block_rq_issue,block:block_rq_complete"


def read_disk() -> list[int]:
    lines = Path("/proc/diskstats").read_text().splitlines()
    return next(list(map(int, line.split()[3:])) for line in lines if " vda " in line)


def read_threads(replica_ids: list[str]) -> dict[str, tuple[str, list[int]]]:
    """Maps each thread to its name, and its ns on a CPU, ns in a run queue and context switches."""
    threads = {}
    for task in (task for pid in replica_ids for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            name = (task / "comm").read_text().strip().rstrip("0123456789-")
            threads[task.name] = (name, list(map(int, (task / "schedstat").read_text().split())))
        except OSError:
            continue
    return threads


def read_syncs(path: str) -> list[tuple[str, float, float]]:
    """Returns the thread's name, the start in seconds and the duration in ms of each sync."""
    command = ["perf", "script", "-i", path, "-F", "comm,tid,time,event"]
    starts, syncs = {}, []
    for line in subprocess.run(command, capture_output=True, text=True).stdout.splitlines():
        name, thread_id, timestamp, event = line.split()[-4:]
        now = float(timestamp.rstrip(":"))
        if "enter" in event:
            starts[thread_id] = now
        elif "exit" in event and thread_id in starts:
            syncs.append((name, starts[thread_id], 1000 * (now - starts[thread_id])))
    return syncs


def print_disk_requests(path: str) -> None:
    command = ["perf", "script", "-i", path, "-F", "time,event,trace"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    pattern = r"([\d.]+): +block:block_rq_(\w+): \S+ (\w+) .*?\) (\d+) \+ (\d+)"
    events, starts = re.findall(pattern, output), {}
    rows: dict[int, dict[str, float]] = collections.defaultdict(
        lambda: collections.defaultdict(int)
    )
    for timestamp, event, flags, sector, sector_count in events:
        now, kind = float(timestamp), "F" if flags == "FF" else flags[0]
        key = (kind, "" if kind == "F" else sector)
        if event == "issue":
            starts[key] = now
        elif key in starts:
            row = rows[int(now - float(events[0][0]))]
            row[kind] = max(row[kind], 1000 * (now - starts.pop(key)))
            row[f"{kind} MB"] += int(sector_count) * 512e-6
            row[f"{kind} count"] += 1
    columns = ["W MB", "D count", "W", "F", "D"]
    print(" disk", *("/".join(f"{row[name]:.0f}" for name in columns) for row in rows.values()))


def main() -> None:
    directory, rate, seconds, *options = sys.argv[1:]
    command = [f"{directory}/recallstore-bench", "run", "--json", "--threads=4"]
    command += [f"--rate={rate}", f"--seconds={seconds}", f"--warmup-seconds={WARMUP_SECONDS}"]
    command += ["--verify-one-in=10", *options]
    generator = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert generator.stderr is not None
    next(line for line in generator.stderr if line.startswith("loaded"))
    time.sleep(WARMUP_SECONDS)
    children = Path(f"/proc/{generator.pid}/task").glob("*/children")
    replica_ids = [child for path in children for child in path.read_text().split()]
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        duration = float(seconds) - 0.5
        record = ["perf", "record", "-qNB", "-a", "-o", file.name, "-e", SYNC_EVENTS]
        record += ["-e", BLOCK_EVENTS] if os.environ.get("BLOCK") else []
        recorder = subprocess.Popen([*record, "--", "sleep", str(duration)])
        start, first_disk, before = time.monotonic(), read_disk(), read_threads(replica_ids)
        time.sleep(duration)
        last_disk, after = read_disk(), read_threads(replica_ids)
        duration = time.monotonic() - start
        recorder.wait()
        report = json.loads(generator.communicate()[0].splitlines()[0])
        syncs = read_syncs(file.name)
        if os.environ.get("BLOCK"):
            print_disk_requests(file.name)
    searches, writes = report["searches"], report["writes"]
    print(
        f"{rate}/s {1e6 / report['correct_per_core_second']:.0f}us",
        f"steal {report['steal_cores']:.2f}",
        f"search {searches['p50_ms']:.1f}/{searches['p99_ms']:.1f}",
        f"write {writes['p50_ms']:.1f}/{writes['p99_ms']:.1f} by second",
        *(f"{p99:.0f}" for p99 in writes["p99_by_second_ms"]),
    )
    disk = [(last - first) / duration for first, last in zip(first_disk, last_disk, strict=True)]
    print(
        f" MB/s {disk[6] * 512e-6:.0f} writes/s {disk[4]:.0f} at {disk[7] / (disk[4] or 1):.2f}ms",
        f"flushes/s {disk[15]:.0f} at {disk[16] / (disk[15] or 1):.2f}ms",
        f"discards/s {disk[11]:.0f} reads/s {disk[0]:.0f}",
    )
    commits = sorted(sync[2] for sync in syncs if sync[0] == "commit") or [0]
    quantiles = (commits[int(q * (len(commits) - 1))] for q in (0.5, 0.9, 0.99, 1))
    longest: dict[int, float] = collections.defaultdict(float)
    for _, timestamp, milliseconds in syncs:
        second = int(timestamp - syncs[0][1])
        longest[second] = max(longest[second], milliseconds)
    print(
        f" syncs/s {len(commits) / duration:.0f} others {len(syncs) - len(commits)} ms",
        "/".join(f"{value:.1f}" for value in quantiles),
        "longest by second",
        *(f"{value:.0f}" for value in longest.values()),
    )
    totals: dict[str, list[float]] = collections.defaultdict(lambda: [0, 0, 0])
    for thread_id, (name, values) in after.items():
        initial = before.get(thread_id, (name, [0, 0, 0]))[1]
        for index, (first, last) in enumerate(zip(initial, values, strict=True)):
            totals[name][index] += (last - first) / duration / int(rate)
    busiest = sorted(totals.items(), key=lambda item: -item[1][0])[: 3 if int(rate) > 5000 else 9]
    print(*(f" {name[:5]} {a / 1e3:.0f}/{b / 1e3:.0f}/{c:.2f}" for name, (a, b, c) in busiest))


main()
