"""Estimates the replicas' time, so that no write depends on the client's wall clock."""

import math
from collections.abc import Callable, Iterable

MAX_CLOCK_ERROR_NS = 500_000_000
TIMESTAMP_STEP_NS = 1000
# The monotonic clock drifts, and stops while the host is suspended.
MAX_SAMPLE_AGE_S = 5.0


class ServerClock:
    def __init__(self, monotonic_clock: Callable[[], float]) -> None:
        self._monotonic_clock = monotonic_clock
        self._sample = (0, -math.inf)
        """The last `Recall-Time`, and the monotonic time of its arrival."""

    def record_sample(self, server_time_ns: int) -> None:
        self._sample = server_time_ns, self._monotonic_clock()

    def has_recent_sample(self) -> bool:
        return self._monotonic_clock() - self._sample[1] <= MAX_SAMPLE_AGE_S

    def draw_timestamp(self, session_timestamps: Iterable[int]) -> int:
        """Returns the time, raised above the `session_timestamps` within the clock bound."""
        server_time_ns, received_at = self._sample
        now_ns = server_time_ns + round((self._monotonic_clock() - received_at) * 1e9)
        timestamp_ns = now_ns
        for earlier_ns in session_timestamps:
            if earlier_ns <= now_ns + MAX_CLOCK_ERROR_NS:
                timestamp_ns = max(timestamp_ns, earlier_ns + TIMESTAMP_STEP_NS)
        return timestamp_ns
