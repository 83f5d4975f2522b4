"""Estimates the replicas' time, so that no write depends on the client's wall clock."""

import math
from collections.abc import Callable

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

    def draw_timestamp(self, token_timestamp_ns: int, previous_timestamp_ns: int) -> int:
        """Returns the time, raised above the session's token and above its previous key."""
        server_time_ns, received_at = self._sample
        now_ns = server_time_ns + round((self._monotonic_clock() - received_at) * 1e9)
        timestamp_ns = max(now_ns, token_timestamp_ns + TIMESTAMP_STEP_NS)
        # Unlike a token, a key sets no clock forward, so a replica refuses one that is far ahead.
        if previous_timestamp_ns >= timestamp_ns + MAX_CLOCK_ERROR_NS:
            return timestamp_ns
        return max(timestamp_ns, previous_timestamp_ns + TIMESTAMP_STEP_NS)
