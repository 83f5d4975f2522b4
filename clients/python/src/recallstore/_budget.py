"""Limits additional attempts, so that a slow cluster does not get a multiple of its load.

Like all routing state, it has no lock, since a race between threads affects only latency.
"""

import enum

# The part of a balance above its burst count decays by this factor in each second. So a busy client
# can save what it earns in ten seconds, which covers the detection of a paused replica.
DECAY_FACTOR = 0.9


class AttemptReason(enum.Enum):
    """Each reason has its own budget, so none can starve another."""

    SILENT_REPLICA = enum.auto()
    """A hedge, because the replica answers no request."""
    SLOW_REQUEST = enum.auto()
    """A hedge, although the replica answers other requests."""
    OVERLOAD_RETRY = enum.auto()
    """Another round starts after a refusal for lack of capacity."""
    TOKEN_RETRY = enum.auto()
    """The request continues in a region that has answered `behind_token`."""


# The burst count, and the attempts that one request earns.
LIMITS = {
    AttemptReason.SILENT_REPLICA: (500, 0.05),
    AttemptReason.SLOW_REQUEST: (50, 0.01),
    AttemptReason.OVERLOAD_RETRY: (500, 0.05),
    AttemptReason.TOKEN_RETRY: (100, 0.01),
}


class AttemptBudgets:
    def __init__(self, now: float) -> None:
        self._balances = {reason: float(limits[0]) for reason, limits in LIMITS.items()}
        self._updated_at = now
        self._request_count = 0
        """The requests that the balances do not include yet."""

    def record_request(self, now: float) -> None:
        self._request_count += 1
        if now - self._updated_at >= 1:
            self._update_balances(now)

    def try_withdraw_attempt(self, reason: AttemptReason, now: float) -> bool:
        self._update_balances(now)
        if is_allowed := self._balances[reason] >= 1:
            self._balances[reason] -= 1
        return is_allowed

    def _update_balances(self, now: float) -> None:
        lost_share = 1 - DECAY_FACTOR ** max(now - self._updated_at, 0)
        request_count, self._request_count, self._updated_at = self._request_count, 0, now
        for reason, (burst_count, attempts_per_request) in LIMITS.items():
            surplus = max(self._balances[reason] - burst_count, 0)
            self._balances[reason] += request_count * attempts_per_request - surplus * lost_share
