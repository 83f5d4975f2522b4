"""Runs the main job once, and counts the system calls and the sleeps of each kind of thread.

Usage: count_events.py BINARY_DIRECTORY RATE SECONDS [OPTIONS OF recallstore-bench run]

All figures are for one operation. With PROFILE=FILE it records a profile there instead of counting.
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
EVENTS = ["raw_syscalls:sys_enter", "sched:sched_switch", "block:block_bio_queue"]


def read_system_call_names() -> dict[str, str]:
    header = Path("/usr/include/x86_64-linux-gnu/asm/unistd_64.h").read_text()
    return {number: name for name, number in re.findall(r"__NR_(\w+) (\d+)", header)}


def count_events(path: str) -> dict[str, collections.Counter[str]]:
    names = read_system_call_names()
    counts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    command = ["perf", "script", "-i", path, "-F", "comm,event,trace"]
    for line in subprocess.run(command, capture_output=True, text=True).stdout.splitlines():
        thread, event, *fields = line.split()
        if event.startswith("raw_syscalls"):
            counts[thread][names.get(fields[1], fields[1])] += 1
        elif event.startswith("block"):
            counts[thread]["DISK"] += 1
        elif "prev_state=R" not in line:
            counts[thread]["SLEEP"] += 1
    return counts


def main() -> None:
    directory, rate, seconds, *options = sys.argv[1:]
    command = [f"{directory}/recallstore-bench", "run", "--json", "--threads=4", "--seed=7"]
    command += [f"--rate={rate}", f"--seconds={seconds}", f"--warmup-seconds={WARMUP_SECONDS}"]
    command += ["--verify-one-in=10", *options]
    generator = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert generator.stderr is not None
    next(line for line in generator.stderr if line.startswith("loaded"))
    time.sleep(WARMUP_SECONDS)
    children = Path(f"/proc/{generator.pid}/task").glob("*/children")
    replica_ids = ",".join(child for path in children for child in path.read_text().split())
    duration = float(seconds) - 1
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        profile = os.environ.get("PROFILE")
        events = ["-g", "-F1999"] if profile else ["-e", ",".join(EVENTS)]
        record = [
            "perf",
            "record",
            "-qN",
            "--per-thread",
            "-o",
            profile or file.name,
            "-p",
            replica_ids,
            *events,
        ]
        subprocess.run([*record, "--", "sleep", str(duration)], check=True)
        report = json.loads(generator.communicate()[0].splitlines()[0])
        counts = {} if profile else count_events(file.name)
    print(f"write {report['writes']['p50_ms']:.1f}/{report['writes']['p99_ms']:.1f} ms")
    for thread, counter in sorted(counts.items(), key=lambda item: -item[1].total()):
        cells = ((name, count / duration / int(rate)) for name, count in counter.most_common(12))
        print(
            thread, *(f"{name} {count:.3f}" for name, count in cells if count >= 0.0005), sep="; "
        )


main()
