"""Relates the history's monotonic times to the replicas' version clocks and dates.

A clock's *lead* is its reading less the true time. That of a version clock only grows within a
process, so the readings before and after an event bound it.
"""

import bisect
import itertools
from collections import defaultdict

from tools.harness.recording import Json

SECOND_NS = 10**9
# The host's wall and monotonic clocks drift, and are not read at one instant.
LEAD_TOLERANCE_NS = 100_000_000
# A replica corrects its date by its peers' wall clocks, which it measures with an error.
DATE_TOLERANCE_NS = 250_000_000
# A starting replica takes the time of a heartbeat, which can be as old as the peer timeout.
START_LAG_NS = 2 * SECOND_NS
UNKNOWN_LAG_NS = 365 * 86_400 * SECOND_NS


def compute_date_correction(lead_ns: int) -> int:
    """A lead of the version clock over the date counts as zero up to 1 s, and fully from 10 s."""
    magnitude_ns = min(max((abs(lead_ns) - SECOND_NS) * 10 // 9, 0), abs(lead_ns))
    return magnitude_ns if lead_ns > 0 else -magnitude_ns


class ProcessClock:
    """The bounds that the `Recall-Time` values of one process give."""

    def __init__(self, readings: list[tuple[float, float, range]]) -> None:
        """`readings` has the start, the end and the possible leads of each request."""
        by_end = sorted((end, leads.start) for _, end, leads in readings)
        by_start = sorted((start, leads.stop) for start, _, leads in readings)
        self._ends = [end for end, _ in by_end]
        self._starts = [start for start, _ in by_start]
        self._minimums = list(itertools.accumulate((lead for _, lead in by_end), max))
        self._maximums = list(itertools.accumulate((lead for _, lead in by_start[::-1]), min))[::-1]

    def get_minimum_lead(self, time: float, default: int) -> int:
        index = bisect.bisect(self._ends, time)
        return self._minimums[index - 1] if index else default

    def get_maximum_lead(self, time: float, default: int) -> int:
        index = bisect.bisect(self._starts, time)
        return self._maximums[index] if index < len(self._maximums) else default


class Clocks:
    """The harness sets the offset of a replica's wall clock when it starts the process."""

    def __init__(self, events: dict[str, list[Json]]) -> None:
        self._wall_clock_offset_s: float = events["cluster"][0]["wall_clock_offset"]
        self._start_times: dict[str, list[float]] = defaultdict(list)
        self._offsets_ns: dict[str, list[int]] = defaultdict(list)
        for event in events["start"]:
            self._start_times[event["replica"]].append(event["time"])
            self._offsets_ns[event["replica"]].append(event.get("clock_offset_s", 0) * SECOND_NS)
        self._lead_limits = list_lead_limits(events["start"] + events["exit"])
        readings = defaultdict(list)
        for event in events["clock"]:
            replica, start, end = event["replica"], event["start"], event["time"]
            first, last = self._get_process_numbers(replica, start, end)
            if first == last:
                leads = self.compute_leads(event["server_time"], start, end)
                readings[replica, first].append((start, end, leads))
        self._processes = {process: ProcessClock(each) for process, each in readings.items()}

    def get_true_time(self, time: float) -> int:
        """Converts a monotonic time to nanoseconds since the Unix epoch."""
        return int(time * 1e9) + int(self._wall_clock_offset_s * 1e9)

    def compute_leads(self, reading: int, start: float, end: float) -> range:
        """Returns the possible leads of a clock that showed `reading` between `start` and `end`."""
        return range(reading - self.get_true_time(end), reading - self.get_true_time(start) + 1)

    def get_leads(self, replica: str, start: float, end: float) -> range:
        """Returns the leads that the version clock of `replica` can have from `start` to `end`."""
        index = bisect.bisect(self._lead_limits, end, key=lambda each: each[0])
        minimum = -UNKNOWN_LAG_NS if index else -START_LAG_NS
        maximum = LEAD_TOLERANCE_NS + (self._lead_limits[index - 1][1] if index else 0)
        first, last = self._get_process_numbers(replica, start, end)
        if first == last and (clock := self._processes.get((replica, first))):
            minimum = max(minimum, clock.get_minimum_lead(start, minimum))
            maximum = min(maximum, clock.get_maximum_lead(end, maximum))
        return range(minimum, maximum)

    def get_version_times(self, replica: str, start: float, end: float) -> range:
        leads = self.get_leads(replica, start, end)
        return range(self.get_true_time(start) + leads.start, self.get_true_time(end) + leads.stop)

    def list_dates(self, timestamp: int, replica: str, start: float, end: float) -> list[range]:
        """Returns the default dates that `replica` can give `timestamp` from `start` to `end`."""
        leads, dates = self.get_leads(replica, start, end), []
        for min_error, max_error in self._list_date_errors(replica, start, end):
            minimum = leads.start - max_error - DATE_TOLERANCE_NS
            maximum = leads.stop - min_error + DATE_TOLERANCE_NS
            earliest, latest = (
                timestamp - compute_date_correction(each) for each in (maximum, minimum)
            )
            dates.append(range(earliest, latest + 1))
        return dates

    def _list_date_errors(self, replica: str, start: float, end: float) -> set[tuple[int, int]]:
        """Returns the bounds of a date less the true time, for the own clock and for the median.

        A measured median deviates toward the own clock, by at most the uptime of the process.
        """
        first, last = self._get_process_numbers(replica, start, end)
        errors = {(0, 0)}
        for index in range(max(0, first - 1), last):
            offset = self._offsets_ns[replica][index]
            uptime_ns = int((end - self._start_times[replica][index]) * 1e9)
            deviation = max(-uptime_ns, min(uptime_ns, offset))
            errors |= {(offset, offset), (min(0, deviation), max(0, deviation))}
        return errors

    def _get_process_numbers(self, replica: str, start: float, end: float) -> tuple[int, int]:
        times = self._start_times[replica]
        return bisect.bisect(times, start), bisect.bisect(times, end)


def list_lead_limits(starts_and_exits: list[Json]) -> list[tuple[float, int]]:
    """Returns the greatest allowed lead after each start, from the first wrong clock on.

    Only a replica without a ready peer adds its downtime, which includes a jump of its wall clock.
    """
    limit = 0
    limits: list[tuple[float, int]] = []
    offsets: dict[str, int] = {}
    saved_differences: dict[str, int] = defaultdict(int)
    for event in sorted(starts_and_exits, key=lambda each: each["time"]):
        replica = event["replica"]
        if replica in offsets:
            difference = limit - offsets.pop(replica)
            saved_differences[replica] = max(saved_differences[replica], difference)
        if event["type"] == "start":
            offset_s = 0 if event.get("has_ready_peer") else event.get("clock_offset_s", 0)
            offsets[replica] = offset_s * SECOND_NS
            limit = max(limit, saved_differences[replica] + offsets[replica])
            if offset_s or limits:
                limits.append((event["time"], limit))
    return limits
