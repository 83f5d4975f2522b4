"""The figures that the generators' timelines give for a range of time."""

import collections
import itertools
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any


@dataclass
class Results:
    """Operations by their latency in microseconds, and the failed ones by cause."""

    latency_counts: collections.Counter[int] = field(default_factory=collections.Counter)
    failure_counts: collections.Counter[str] = field(default_factory=collections.Counter)

    @property
    def success_count(self) -> int:
        return self.latency_counts.total() - self.failure_counts.total()

    def count_slow(self) -> int:
        """Counts the operations that failed or took more than a second."""
        return sum(count for latency, count in self.latency_counts.items() if latency > 1e6)

    def find_quantile_ms(self, quantile: float) -> float:
        latencies = sorted(self.latency_counts)
        counts = itertools.accumulate(self.latency_counts[latency] for latency in latencies)
        rank = quantile * self.latency_counts.total()
        pairs = zip(latencies, counts, strict=True)
        return next((latency / 1000 for latency, count in pairs if count >= rank), math.nan)


def merge_timelines(reports: list[dict[str, Any]], kind: str) -> dict[int, Results]:
    """Returns the results of `kind` by the second since the earliest generator's start."""
    start_time = min(report["start_time"] for report in reports)
    timeline: dict[int, Results] = collections.defaultdict(Results)
    for report in reports:
        for second, part in report[kind].items():
            results = timeline[int(second) + round(report["start_time"] - start_time)]
            results.latency_counts.update(dict(part["latency_counts"]))
            results.failure_counts.update(part["failure_counts"])
    return timeline


def sum_results(seconds: Iterable[Results]) -> Results:
    total = Results()
    for results in seconds:
        total.latency_counts.update(results.latency_counts)
        total.failure_counts.update(results.failure_counts)
    return total


def format_caller_figures(seconds: list[Results]) -> str:
    total = sum_results(seconds)
    p99_by_second = (
        results.find_quantile_ms(0.99) for results in seconds if results.latency_counts
    )
    return (
        f"count={total.latency_counts.total()} p50={total.find_quantile_ms(0.5):.1f}"
        f" p99={total.find_quantile_ms(0.99):.1f} p99.9={total.find_quantile_ms(0.999):.1f}"
        f" worst_second_p99={max(p99_by_second, default=math.nan):.1f}"
        f" failed_or_over_1s={total.count_slow()} failed={dict(total.failure_counts)}"
    )
