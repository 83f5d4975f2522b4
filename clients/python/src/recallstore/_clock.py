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
        self._upper_bound = 0, 0.0
        """A time that the replicas had not passed, and the monotonic time of the same instant."""
        self._upper_bound_expires_at = -math.inf
        self._lock = ProcessLocalLock()

    def record_sample(self, server_time_ns: int, sent_at: float, *, is_write: bool) -> None:
        """Records the `Recall-Time` of a request that was sent at `sent_at`."""
        with self._lock:
            now = self._monotonic_clock()
            is_precise = now - sent_at <= MAX_PRECISE_ROUND_TRIP_S
            if server_time_ns > self._compute_upper_bound(now):
                self._upper_bound_expires_at = -math.inf
            # A write waits for the time of its key, so its sample would raise each bound further.
            is_renewal = not is_write and now > self._upper_bound_expires_at
            if (is_precise and is_renewal) or server_time_ns < self._compute_upper_bound(sent_at):
                self._upper_bound = server_time_ns, sent_at
                self._upper_bound_expires_at = now + MAX_SAMPLE_AGE_S if is_precise else -math.inf
            # A slow or reordered sample only bounds the time.
            if self._estimate and (not is_precise or sent_at < self._requested_at):
                expected_ns = self._estimate_time(now)
                upper_bound_ns = server_time_ns + round((now - sent_at) * 1e9)
                server_time_ns = min(max(expected_ns, server_time_ns), upper_bound_ns)
            self._estimate = server_time_ns, now
            self._requested_at = max(self._requested_at, sent_at)

    def covers_call(self, started_at: float, requires_new_sample: bool) -> bool:
        """Whether a key can reach the replicas' time at `started_at` without a further sample.

        Unless `requires_new_sample` is set, it may exceed the time by `MAX_PRECISE_ROUND_TRIP_S`.
        """
        with self._lock:
            has_bound = self._monotonic_clock() <= self._upper_bound_expires_at
            return self._requested_at >= started_at or (has_bound and not requires_new_sample)

    def compute_min_timestamp(self, started_at: float) -> int:
        """Returns what a key must exceed to follow all writes before the call at `started_at`."""
        with self._lock:
            return 0 if self._requested_at >= started_at else self._compute_upper_bound(started_at)

    def _compute_upper_bound(self, now: float) -> int:
        server_time_ns, sent_at = self._upper_bound
        return server_time_ns + round((now - sent_at) * 1e9)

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
