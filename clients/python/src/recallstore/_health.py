"""What recent requests say about a replica. The rules are those of the Rust client.

A request costs several times as much on a replica that has not cached its assistant. So a stall
causes only hedges, and assistants move only after a failure or a long silence.
"""

import enum
import math

from recallstore._budget import AttemptReason

# An attempt this old counts as lost. It exceeds the server's default acknowledgement timeout.
ATTEMPT_TIMEOUT_S = 3.0
MIN_HEDGE_DELAY_S = 0.02
MIN_LONG_HEDGE_DELAY_S = 1.0
# The least hedge delay before the first answer. It covers connecting to another region.
INITIAL_HEDGE_DELAY_S = 0.3
# A replica is avoided once its silence exceeds its hedge delay by this multiple of the minimum.
SILENCE_DELAY_FACTOR = 16
# If a replica answers other requests, a late one is hedged after this multiple of the hedge delay.
RESPONSIVE_DELAY_FACTOR = 5
INITIAL_AVOIDANCE_S = 0.2
MAX_AVOIDANCE_S = 3.2
# Each unanswered attempt holds a connection, so a stalled replica gets only about this many.
MAX_UNANSWERED_COUNT = 32


class RequestClass(enum.IntEnum):
    """Requests with similar latency. A replica with a slow disk or no peer still answers reads."""

    READ = 0
    WRITE = 1
    LONG = 2


class Health:
    """The state of one replica for one `RequestClass`. An infinite time means never."""

    def __init__(self, request_class: RequestClass) -> None:
        is_long = request_class is RequestClass.LONG
        self.min_hedge_delay_s = MIN_LONG_HEDGE_DELAY_S if is_long else MIN_HEDGE_DELAY_S
        self.hedge_delay_s = max(self.min_hedge_delay_s, INITIAL_HEDGE_DELAY_S)
        self._mean_latency_s: float | None = None
        self.record_answer()

    def record_answer(self) -> None:
        """Ends the silence and the avoidance."""
        self._silent_since = self._avoided_since = self._next_probe_at = math.inf
        self._avoidance_period_s = INITIAL_AVOIDANCE_S
        self._unanswered_count = 0

    def record_attempt(self, now: float) -> None:
        """An attempt on an avoided replica counts as its probe, if one is due."""
        self._silent_since = min(self._silent_since, now)
        self._unanswered_count += 1
        if now >= self._next_probe_at:
            self._avoidance_period_s = min(2 * self._avoidance_period_s, MAX_AVOIDANCE_S)
            self._next_probe_at = now + self._avoidance_period_s

    def record_latency(self, latency_s: float) -> None:
        # The cap keeps one outlier from disabling hedges.
        sample_s, mean_s = min(latency_s, self.hedge_delay_s), self._mean_latency_s
        self._mean_latency_s = mean_s = sample_s if mean_s is None else (7 * mean_s + sample_s) / 8
        self.hedge_delay_s = self.min_hedge_delay_s + 1.5 * mean_s

    def start_avoidance(self, start: float) -> None:
        if start < self._avoided_since:
            self._avoided_since, self._next_probe_at = start, start + INITIAL_AVOIDANCE_S

    def is_avoided(self, now: float) -> bool:
        margin_s = min(SILENCE_DELAY_FACTOR * self.min_hedge_delay_s, ATTEMPT_TIMEOUT_S)
        if now - self._silent_since >= self.hedge_delay_s + margin_s:
            # This process may have been stalled itself, so it first gets time to read its sockets.
            self.start_avoidance(now + self.min_hedge_delay_s)
        return now >= self._avoided_since

    def is_available(self, now: float) -> bool:
        """Whether the replica is not avoided, or a probe is due."""
        # A race with `record_answer` can leave an avoidance without a probe.
        return not (self.is_avoided(now) and now < self._next_probe_at < math.inf)

    def is_backlogged(self, now: float) -> bool:
        """Whether a further attempt would only open a connection and then be hedged."""
        return (
            self._unanswered_count >= MAX_UNANSWERED_COUNT
            and now - self._silent_since >= self.hedge_delay_s
            and not self.is_avoided(now)
        )

    def plan_hedge(self, started_at: float, now: float) -> tuple[float, AttemptReason]:
        """Returns when and why to hedge the attempt from `started_at`, as far as is known `now`."""
        earliest = started_at + self.min_hedge_delay_s
        if self.is_avoided(now):
            return earliest, AttemptReason.SILENT_REPLICA
        silent_at = min(self._silent_since, now) + self.hedge_delay_s
        slow_at = started_at + RESPONSIVE_DELAY_FACTOR * self.hedge_delay_s
        if silent_at <= max(slow_at, now):
            return max(silent_at, earliest), AttemptReason.SILENT_REPLICA
        return slow_at, AttemptReason.SLOW_REQUEST
