"""Runs the main job once, and prints the CPU time and the system calls of each kind of thread.

Usage: measure_threads.py BINARY_DIRECTORY RATE SECONDS [OPTIONS OF recallstore-bench run]

With TIMELINE=1 it also lists the intervals in which the disk or the CPUs were unusually busy.
With PROFILE=FILE it records a profile of the replicas there.
"""

import collections
import itertools
import json
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

WARMUP_SECONDS = 2
WRITE_SHARE = 0.2941
SAMPLE_SECONDS = 0.05


def list_replica_ids(generator_id: int) -> list[str]:
    children = Path(f"/proc/{generator_id}/task").glob("*/children")
    return [child for path in children for child in path.read_text().split()]


def read_threads(replica_ids: list[str]) -> dict[str, tuple[str, list[float]]]:
    """Maps each thread to its name, µs of CPU, context switches and page faults."""
    threads = {}
    for task in (task for pid in replica_ids for task in Path(f"/proc/{pid}/task").iterdir()):
        try:
            name = (task / "comm").read_text().strip().rstrip("0123456789-")
            nanoseconds, _, switch_count = map(int, (task / "schedstat").read_text().split())
            fault_count = int((task / "stat").read_text().rsplit(")", 1)[1].split()[7])
        except OSError:
            continue
        threads[task.name] = (name, [nanoseconds / 1000, switch_count, fault_count])
    return threads


def read_machine() -> list[float]:
    """Returns the time, the MB and requests written to the disk, and user and kernel seconds."""
    devices = Path("/proc/diskstats").read_text().splitlines()
    disk = next(line.split() for line in devices if " vda " in line)
    cpu = list(map(int, Path("/proc/stat").read_text().split()[1:4]))
    return [time.time(), int(disk[9]) * 512e-6, int(disk[7]), cpu[0] / 100, cpu[2] / 100]


def print_timeline(samples: list[list[float]]) -> None:
    steps = [[b - a for a, b in zip(*pair, strict=False)] for pair in itertools.pairwise(samples)]
    rates = [[value / step[0] for value in step[1:]] for step in steps]
    medians = [statistics.median(column) for column in zip(*rates, strict=False)]
    print("median MB/s, requests/s, user, kernel:", *(f"{value:.0f}" for value in medians))
    for sample, rate in zip(samples, rates, strict=False):
        if rate[0] > 3 * medians[0] or sum(rate[2:]) > 1.8 * sum(medians[2:]):
            offset = sample[0] - samples[0][0]
            print(f"{offset:.2f}s:{rate[0]:.0f}/{rate[2]:.0f}/{rate[3]:.0f}", end=" ")
    print()


def main() -> None:
    directory, rate, seconds, *options = sys.argv[1:]
    command = [f"{directory}/recallstore-bench", "run", "--json", "--threads=4", "--seed=7"]
    command += [f"--rate={rate}", f"--seconds={seconds}", f"--warmup-seconds={WARMUP_SECONDS}"]
    command += ["--verify-one-in=10", *options]
    generator = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert generator.stderr is not None
    next(line for line in generator.stderr if line.startswith("loaded"))
    time.sleep(WARMUP_SECONDS + 0.3)
    replica_ids, duration = list_replica_ids(generator.pid), float(seconds) - 0.5
    sleep_command = ["-p", ",".join(replica_ids), "--", "sleep", str(duration)]
    if profile := os.environ.get("PROFILE"):
        subprocess.Popen(["perf", "record", "-qg", "-F999", "-o", profile, *sleep_command])
    count_command = ["perf", "stat", "-x,", "-e", "syscalls:sys_enter_fdatasync", *sleep_command]
    counter = subprocess.Popen(count_command, stderr=subprocess.PIPE, text=True)
    before, samples = read_threads(replica_ids), [read_machine()]
    while samples[-1][0] < samples[0][0] + duration:
        time.sleep(SAMPLE_SECONDS)
        samples.append(read_machine())
    after = read_threads(replica_ids)
    operation_count = int(rate) * (samples[-1][0] - samples[0][0])
    totals: dict[str, list[float]] = collections.defaultdict(lambda: [0, 0, 0])
    for thread_id, (name, values) in after.items():
        initial = before.get(thread_id, (name, [0, 0, 0]))[1]
        for index, (first, last) in enumerate(zip(initial, values, strict=False)):
            totals[name][index] += (last - first) / operation_count
    sync_count = counter.communicate()[1].split(",")[0]
    syncs = int(sync_count) / duration / int(rate) / WRITE_SHARE if sync_count.isdigit() else 0
    report = json.loads(generator.communicate()[0].splitlines()[0])
    searches, writes = report["searches"], report["writes"]
    print(
        f"{rate}/s {sum(values[0] for values in totals.values()):.0f}us syncs/write {syncs:.2f}",
        f"search {searches['p50_ms']:.1f}/{searches['p99_ms']:.1f}",
        f"write {writes['p50_ms']:.1f}/{writes['p99_ms']:.1f}",
        f"MB/s {report['disk_written_mb_per_second'] or 0:.0f}",
        f"wrong {report['verification']['wrong_count']}",
    )
    busiest = sorted(totals.items(), key=lambda item: -item[1][0])[:7]
    print(*(f"{name[:8]} {us:.1f}/{cs:.2f}/{pf:.2f}" for name, (us, cs, pf) in busiest), sep="; ")
    if os.environ.get("TIMELINE"):
        print("search p99 by second:", *(f"{p99:.0f}" for p99 in searches["p99_by_second_ms"]))
        print_timeline(samples)


main()
