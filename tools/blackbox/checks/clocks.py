"""Relates the history's monotonic times to the replicas' clocks."""

import bisect
from collections import defaultdict

from tools.blackbox.recording import CLOCK_BOUND_NS, Json

# A replica can correct its clock by its peers' clocks, which it measures with an error.
TOLERANCE_NS = CLOCK_BOUND_NS // 2


class Clocks:
    """The harness sets the offset of a replica's wall clock when it starts the process."""

    def __init__(self, wall_clock_offset_s: float, starts: list[Json]) -> None:
        self._wall_clock_offset_s = wall_clock_offset_s
        self._start_times: dict[str, list[float]] = defaultdict(list)
        self._offsets_ns: dict[str, list[int]] = defaultdict(list)
        for event in starts:
            self._start_times[event["replica"]].append(event["time"])
            self._offsets_ns[event["replica"]].append(event.get("clock_offset_s", 0) * 10**9)

    def get_true_time(self, time: float) -> int:
        """Converts a monotonic time to nanoseconds since the Unix epoch."""
        return int((time + self._wall_clock_offset_s) * 1e9)

    def get_physical_times(self, replica: str, start: float, end: float) -> range:
        """Returns what the clock of `replica`, corrected or not, can show from `start` to `end`."""
        first, last = (bisect.bisect(self._start_times[replica], each) for each in (start, end))
        offsets = [0, *self._offsets_ns[replica][max(0, first - 1) : last]]
        return range(
            self.get_true_time(start) + min(offsets) - TOLERANCE_NS,
            self.get_true_time(end) + max(offsets) + TOLERANCE_NS,
        )

    def get_latest_time(self, start: float, end: float) -> int:
        """Returns the most that any replica's clock can show from `start` to `end`."""
        return max(self.get_physical_times(each, start, end).stop for each in self._start_times)
