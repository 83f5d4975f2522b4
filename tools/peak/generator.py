"""Runs one generator, and reduces its output."""

import collections
import contextlib
import gzip
import json
import math
import os
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from tools.peak.connection import read_admin_key
from tools.peak.network_probe import record_round_trips
from tools.peak.plan import Member
from tools.peak.sampler import (
    SAMPLE_INTERVAL_SECONDS,
    Sample,
    read_cpu_seconds,
    read_machine_seconds,
)

TIMELINE_KINDS = ("searches", "writes", "start_delays")
# A latency is rounded up by at most 4.4%. One second is the bound of a bucket.
BUCKETS_PER_DOUBLING = 16


def run_generator(
    binary: Path,
    cluster: Path,
    members: list[Member],
    options: list[str],
    output_file: Path,
    stop_event: threading.Event,
    region: str = "",
) -> None:
    """Writes the generator's report to `output_file`, and raises if it has failed.

    The report includes the network's round trips to the members in `region`.
    """
    urls = ",".join(member.url for member in members)
    command = [str(binary), "generate", f"--url={urls}", f"--ca-cert={cluster}/ca.crt", *options]
    environment = {"RECALLSTORE_API_KEY": read_admin_key(cluster)}
    usage_samples: list[Sample] = []
    round_trips: list[tuple[int, int]] = []
    report: dict[str, Any] = {"usage": usage_samples, "round_trips": round_trips}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        assert process.stdout
        threading.Thread(target=kill_on_event, args=(process, stop_event), daemon=True).start()
        threading.Thread(target=sample_usage, args=(process, usage_samples), daemon=True).start()
        near_urls = [member.url for member in members if member.region == region]
        arguments = (near_urls, round_trips, lambda: process.returncode is None)
        threading.Thread(target=record_round_trips, args=arguments, daemon=True).start()
        for line in process.stdout:
            fields = json.loads(line)
            for kind in fields.keys() & TIMELINE_KINDS:
                for second in fields[kind].values():
                    second["latency_counts"] = merge_buckets(second["latency_counts"])
            if "start_time" in fields:
                print(
                    f"{output_file.name}: the traffic starts at {fields['start_time']}", flush=True
                )
            report |= fields
            # A later phase can fail or take long, so each line is saved as it arrives.
            save_report(output_file, report)
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
    save_report(output_file, report | {"peak_resident_bytes": usage.ru_maxrss << 10})
    if process.returncode:
        raise RuntimeError(f"{output_file.name}: the generator's status is {process.returncode}")


def kill_on_event(process: "subprocess.Popen[Any]", event: threading.Event) -> None:
    event.wait()
    process.kill()


def sample_usage(process: "subprocess.Popen[bytes]", samples: list[Sample]) -> None:
    """Appends the CPU seconds of `process` and of its whole machine, until `process` ends."""
    with contextlib.suppress(OSError):
        while process.returncode is None:
            machine = read_machine_seconds()
            busy = sum(machine.values()) - machine["idle"] - machine["iowait"] - machine["steal"]
            own = read_cpu_seconds(Path("/proc") / str(process.pid))
            sample = {
                "time": time.time(),
                "cpu_seconds": own,
                "busy": busy,
                "steal": machine["steal"],
            }
            samples.append({name: round(value, 2) for name, value in sample.items()})
            time.sleep(SAMPLE_INTERVAL_SECONDS - time.time() % SAMPLE_INTERVAL_SECONDS)


def save_report(output_file: Path, report: dict[str, Any]) -> None:
    output_file.write_bytes(gzip.compress(json.dumps(report, separators=(",", ":")).encode()))


def merge_buckets(latency_counts: list[list[int]]) -> list[tuple[int, int]]:
    """Takes and returns pairs of microseconds and operations."""
    merged: collections.Counter[int] = collections.Counter()
    for latency, count in latency_counts:
        exponent = math.ceil(BUCKETS_PER_DOUBLING * math.log2(max(latency, 1) / 1e6))
        merged[round(1e6 * 2 ** (exponent / BUCKETS_PER_DOUBLING))] += count
    return sorted(merged.items())
