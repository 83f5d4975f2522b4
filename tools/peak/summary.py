"""Prints the figures of a run from the files that its replicas and generators wrote."""

import gzip
import json
from pathlib import Path
from typing import Any

from tools.peak import replica_report
from tools.peak.caller_figures import Results, format_caller_figures, merge_timelines, sum_results
from tools.peak.generator import TIMELINE_KINDS
from tools.peak.plan import Plan
from tools.peak.replica_figures import format_replica_figures, sum_rates
from tools.peak.replica_report import ReplicaReport
from tools.peak.sampler import Sample


def read_generator_report(path: Path) -> dict[str, Any]:
    lines = gzip.decompress(path.read_bytes()).splitlines()
    return {name: value for line in lines for name, value in json.loads(line).items()}


class Run:
    def __init__(self, directory: Path) -> None:
        self.generators = [read_generator_report(path) for path in directory.rglob("*.load.gz")]
        if not self.generators or not all("searches" in report for report in self.generators):
            raise SystemExit(f"{directory} lacks the timeline of at least one generator")
        self.start_time: float = min(report["start_time"] for report in self.generators)
        self.timelines = {kind: merge_timelines(self.generators, kind) for kind in TIMELINE_KINDS}
        self.duration_seconds = max(self.timelines["start_delays"]) + 1
        self.replicas = {
            path.stem: ReplicaReport.from_sample_file(path) for path in directory.rglob("*.samples")
        }
        for path in directory.rglob(f"*{replica_report.SUFFIX}"):
            self.replicas[path.name.removesuffix(replica_report.SUFFIX)] = ReplicaReport.load(path)

    def select_samples(self, samples: list[Sample], window: range) -> list[Sample]:
        """A sample follows its whole second by a fraction, so the last one may follow `window`."""
        start, end = self.start_time + window.start, self.start_time + window.stop + 0.5
        return [sample for sample in samples if start <= sample["time"] <= end]

    def sum_window(self, window: range, *kinds: str) -> Results:
        return sum_results(self.timelines[kind][second] for kind in kinds for second in window)

    def list_generator_p99s_ms(self, window: range) -> list[float]:
        """Returns the search p99 of each generator, whose own machine can be what is slow."""
        timelines = (merge_timelines([report], "searches") for report in self.generators)
        totals = (sum_results(timeline[second] for second in window) for timeline in timelines)
        return [total.find_quantile_ms(0.99) for total in totals]

    def print_window(self, window: range, by_replica: bool) -> None:
        replicas = {
            name: self.select_samples(each.samples, window) for name, each in self.replicas.items()
        }
        rate = self.sum_window(window, "searches", "writes").success_count / len(window)
        cores = sum_rates([*replicas.values()])["cpu_seconds"]
        # In the steady state, most completed writes are the peer's, whose CPU is not sampled.
        per_core = f", {rate / cores:.0f} per core" if cores and len(replicas) > 1 else ""
        print(f"\nSeconds {window.start} to {window.stop}: {rate:.0f} completed/s{per_core}")
        for kind, timeline in self.timelines.items():
            print(f"  {kind}, ms:", format_caller_figures([timeline[second] for second in window]))
        print("  replicas: " + "\n  ".join(format_replica_figures([*replicas.values()])))
        if by_replica:
            for name, samples in sorted(replicas.items()):
                print(f"  {name}:", "; ".join(format_replica_figures([samples])[:3]))

    def print_timeline(self, step_seconds: int) -> None:
        for start in range(0, self.duration_seconds, step_seconds):
            window = range(start, start + step_seconds)
            searches = [self.timelines["searches"][second] for second in window]
            replicas = [
                self.select_samples(each.samples, window) for each in self.replicas.values()
            ]
            print(start, format_replica_figures(replicas)[0], end="; searches ")
            print(format_caller_figures(searches))

    def print_verification(self) -> None:
        """Fails if a generator did not verify its answers, or found a wrong one."""
        if not all("wrong_count" in report for report in self.generators):
            raise SystemExit("at least one generator ended before it verified its answers")
        verified_count = sum(report["verified_count"] for report in self.generators)
        wrong_count = sum(report["wrong_count"] for report in self.generators)
        seconds = max(report["convergence_seconds"] for report in self.generators)
        print(f"\n{verified_count} answers verified; watermarks were equal after {seconds:.1f} s")
        if wrong_count:
            examples = [
                example for report in self.generators for example in report["wrong_examples"]
            ]
            error_count = sum(each.get("unexpected_error_count", 0) for each in self.generators)
            title = f"{wrong_count} wrong answers, of which {error_count} are unexpected errors:"
            raise SystemExit("\n".join([title, *examples[:10]]))

    def print_vector_id_checks(self, plan: Plan) -> None:
        """Fails unless each deleted index was rebuilt, with its sampled vector ids unchanged."""
        faults = [fault for fault in plan.faults if fault.kind == "delete-index"]
        members = plan.members + plan.new_members
        expected_count = sum(fault.affects_member(each) for fault in faults for each in members)
        checks = [check for report in self.replicas.values() for check in report.vector_id_checks]
        if not expected_count:
            return
        compared_count, changed_count = (sum(check[index] for check in checks) for index in (0, 1))
        print(f"{compared_count} vector ids were compared after {len(checks)} rebuilds")
        if changed_count:
            raise SystemExit(f"{changed_count} vector ids have changed")
        if len(checks) < expected_count or not all(count for count, _ in checks):
            raise SystemExit(f"not all of the {expected_count} rebuilds have compared a vector id")
