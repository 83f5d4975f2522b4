"""The load generator's JSON reports, each with a `system` field added."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

Report = dict[str, Any]

# For assistants of up to 10,000 memories, up to 100,000, and more.
SEARCH_LIMITS_MS = (5, 25, 100)
WRITE_LIMIT_MS = 25


@dataclass(frozen=True)
class RateResult:
    offered_rate: float
    rate_per_core: float
    search_p99_ms: list[float]
    """One value for each of `SEARCH_LIMITS_MS`, which is 0 if the size class had no searches."""
    write_p99_ms: float
    recall: float
    stale_share: float

    @property
    def holds_limits(self) -> bool:
        searches = zip(self.search_p99_ms, SEARCH_LIMITS_MS, strict=True)
        return self.write_p99_ms <= WRITE_LIMIT_MS and all(p99 <= limit for p99, limit in searches)


def compute_recall(report: Report) -> float:
    # An exact store has no such counts: a miss fails its run.
    accuracy = report["verification"]["accuracy"]
    return float(1 - accuracy["missed_count"] / max(accuracy["expected_count"], 1))


def parse_rate_result(report: Report) -> RateResult:
    verification = report["verification"]
    stale_count = verification["accuracy"]["stale_count"]
    return RateResult(
        offered_rate=report["offered_per_second"],
        rate_per_core=report["correct_per_core_second"],
        search_p99_ms=[summary["p99_ms"] for summary in report["searches_by_size"]],
        write_p99_ms=report["writes"]["p99_ms"],
        recall=compute_recall(report),
        stale_share=stale_count / max(verification["verified_count"], 1),
    )


def group_reports(reports: Iterable[Report], required_field: str) -> dict[str, list[Report]]:
    groups: dict[str, list[Report]] = {}
    for report in reports:
        if required_field in report:
            groups.setdefault(report["system"], []).append(report)
    return groups


def group_rate_results(reports: Iterable[Report]) -> dict[str, list[RateResult]]:
    groups = group_reports(reports, "offered_per_second")
    return {system: list(map(parse_rate_result, group)) for system, group in groups.items()}
