"""Groups the operations of a run by the CPU time that their generator's machine lost to its host.

A generator that does not run sends late and reads late, which looks like a slow cluster.
"""

import collections
import itertools
import math
from dataclasses import dataclass
from typing import Any

from tools.peak.caller_figures import Results, merge_timelines, sum_results

STOLEN_CORE_BOUNDS = (0.4, 1.6, math.inf)


@dataclass
class StealClass:
    searches: Results
    writes: Results

    def count_operations(self) -> int:
        return self.searches.latency_counts.total() + self.writes.latency_counts.total()


def classify_by_steal(
    generators: list[dict[str, Any]], windows: list[range]
) -> list[dict[float, StealClass]]:
    """Returns the results of each window by their bound in `STOLEN_CORE_BOUNDS`."""
    seconds: dict[float, list[tuple[int, Results, Results]]] = collections.defaultdict(list)
    for report in generators:
        searches, writes = (merge_timelines([report], kind) for kind in ("searches", "writes"))
        for first, last in itertools.pairwise(report.get("usage", [])):
            stolen_cores = (last["steal"] - first["steal"]) / (last["time"] - first["time"])
            bound = next(each for each in STOLEN_CORE_BOUNDS if stolen_cores < each)
            start, end = (round(each["time"] - report["start_time"]) for each in (first, last))
            seconds[bound] += [(each, searches[each], writes[each]) for each in range(start, end)]

    def sum_classes(window: range) -> dict[float, StealClass]:
        classes = {}
        for bound, rows in seconds.items():
            if selected := [row for row in rows if row[0] in window]:
                _, searches, writes = zip(*selected, strict=True)
                classes[bound] = StealClass(sum_results(searches), sum_results(writes))
        return classes

    return [sum_classes(window) for window in windows]
