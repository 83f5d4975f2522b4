"""Prints the figures of a run from the files that its replicas and generators wrote."""

import gzip
import json
from pathlib import Path
from typing import Any

from tools.peak.caller_figures import format_caller_figures, merge_timelines, sum_results
from tools.peak.replica_figures import format_replica_figures, sum_rates
from tools.peak.sampler import Sample


def read_generator_report(path: Path) -> dict[str, Any]:
    lines = gzip.decompress(path.read_bytes()).splitlines()
    return {name: value for line in lines for name, value in json.loads(line).items()}


class Run:
    def __init__(self, directory: Path) -> None:
        self._reports = [read_generator_report(path) for path in directory.rglob("*.load.gz")]
        if not self._reports or not all("searches" in report for report in self._reports):
            raise SystemExit(f"{directory} lacks the timeline of at least one generator")
        self._start_time = min(report["start_time"] for report in self._reports)
        self._timelines = {
            kind: merge_timelines(self._reports, kind)
            for kind in ("searches", "writes", "start_delays")
        }
        self._replicas: dict[str, list[Sample]] = {
            path.stem: [json.loads(line) for line in path.read_text().splitlines()]
            for path in sorted(directory.rglob("*.samples"), key=lambda path: path.stem)
        }
        self.duration_seconds = max(self._timelines["start_delays"]) + 1

    def _select_samples(self, window: range) -> list[list[Sample]]:
        start, end = self._start_time + window.start, self._start_time + window.stop
        return [
            [sample for sample in samples if start <= sample["time"] <= end]
            for samples in self._replicas.values()
        ]

    def print_window(self, window: range, by_replica: bool) -> None:
        replicas = self._select_samples(window)
        seconds = (
            self._timelines[kind][second] for kind in ("searches", "writes") for second in window
        )
        rate = sum_results(seconds).success_count / len(window)
        cores = sum_rates(replicas)["cpu_seconds"]
        # In the steady state, most completed writes are the peer's, whose CPU is not sampled.
        per_core = f", {rate / cores:.0f} per core" if cores and len(replicas) > 1 else ""
        print(f"\nSeconds {window.start} to {window.stop}: {rate:.0f} completed/s{per_core}")
        for kind, timeline in self._timelines.items():
            print(f"  {kind}, ms:", format_caller_figures([timeline[second] for second in window]))
        print("  replicas: " + "\n  ".join(format_replica_figures(replicas)))
        if by_replica:
            for name, samples in zip(self._replicas, replicas, strict=True):
                print(f"  {name}:", "; ".join(format_replica_figures([samples])[:3]))

    def print_timeline(self, step_seconds: int) -> None:
        for start in range(0, self.duration_seconds, step_seconds):
            window = range(start, start + step_seconds)
            searches = [self._timelines["searches"][second] for second in window]
            print(start, format_replica_figures(self._select_samples(window))[0], end="; searches ")
            print(format_caller_figures(searches))

    def print_verification(self) -> None:
        """Fails if a generator did not verify its answers, or found a wrong one."""
        if not all("wrong_count" in report for report in self._reports):
            raise SystemExit("at least one generator ended before it verified its answers")
        verified_count = sum(report["verified_count"] for report in self._reports)
        wrong_count = sum(report["wrong_count"] for report in self._reports)
        seconds = max(report["convergence_seconds"] for report in self._reports)
        print(f"\n{verified_count} answers verified; watermarks were equal after {seconds:.1f} s")
        if wrong_count:
            examples = [example for report in self._reports for example in report["wrong_examples"]]
            raise SystemExit("\n".join([f"{wrong_count} wrong answers, such as:", *examples[:10]]))
