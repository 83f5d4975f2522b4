"""Estimates the replicas' time, so that no write depends on the client's wall clock."""

import math
from collections.abc import Callable

from recallstore._locks import ProcessLocalLock

MAX_CLOCK_ERROR_NS = 500_000_000
TIMESTAMP_STEP_NS = 1000
# The monotonic clock drifts, and stops while the host is suspended.
MAX_SAMPLE_AGE_S = 5.0
# A sample lags by up to its round trip, which includes any stall of this process.
MAX_PRECISE_ROUND_TRIP_S = 0.02


class ServerClock:
    def __init__(self, monotonic_clock: Callable[[], float]) -> None:
        self._monotonic_clock = monotonic_clock
        self._estimate: tuple[int, float] | None = None
        """The replicas' time, and the monotonic time of the same instant."""
        self._requested_at = -math.inf
        """The start of the latest request with a sample. The estimate is not below that time."""
        self._precise_at = -math.inf
        """The arrival of the last sample with a short round trip, unless another contradicts it."""
        self._lock = ProcessLocalLock()

    def record_sample(self, server_time_ns: int, sent_at: float) -> None:
        """Records the `Recall-Time` of a request that was sent at `sent_at`."""
        with self._lock:
            now = self._monotonic_clock()
            is_precise = now - sent_at <= MAX_PRECISE_ROUND_TRIP_S
            # A slow or reordered sample only bounds the time.
            if self._estimate and (not is_precise or sent_at < self._requested_at):
                expected_ns = self._estimate_time(now)
                upper_bound_ns = server_time_ns + round((now - sent_at) * 1e9)
                server_time_ns = min(max(expected_ns, server_time_ns), upper_bound_ns)
                if server_time_ns != expected_ns:
                    self._precise_at = -math.inf
            if is_precise:
                self._precise_at = now
            self._estimate = server_time_ns, now
            self._requested_at = max(self._requested_at, sent_at)

    def covers_call(self, started_at: float, requires_new_sample: bool) -> bool:
        """Whether the estimate has reached the replicas' time at `started_at`.

        Unless `requires_new_sample` is set, it may lag by `MAX_PRECISE_ROUND_TRIP_S`.
        """
        with self._lock:
            is_precise = self._monotonic_clock() - self._precise_at <= MAX_SAMPLE_AGE_S
            return self._requested_at >= started_at or (is_precise and not requires_new_sample)

    def _estimate_time(self, now: float) -> int:
        assert self._estimate, "`synchronize_clock` has succeeded"
        server_time_ns, updated_at = self._estimate
        return server_time_ns + round((now - updated_at) * 1e9)

    def draw_timestamp(self, token_timestamp_ns: int, previous_timestamp_ns: int) -> int:
        """Returns the time, raised above the session's token and above its previous key."""
        now_ns = self._estimate_time(self._monotonic_clock())
        timestamp_ns = max(now_ns, token_timestamp_ns + TIMESTAMP_STEP_NS)
        # Unlike a token, a key sets no clock forward, so a replica refuses one that is far ahead.
        if previous_timestamp_ns >= timestamp_ns + MAX_CLOCK_ERROR_NS:
            return timestamp_ns
        return max(timestamp_ns, previous_timestamp_ns + TIMESTAMP_STEP_NS)
