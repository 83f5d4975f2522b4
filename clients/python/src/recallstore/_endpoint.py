"""One replica as the client sees it: its health and its capacity."""

import enum
import math

from recallstore._health import Health, RequestClass
from recallstore._responses import ErrorDetail
from recallstore._settings import Address

UNAVAILABLE = "unavailable"
# After these refusals, the replica still serves other requests.
REQUEST_SPECIFIC_CODES = {
    "behind_token",
    "invalid_timestamp",
    "repairing",
    "rate_limited",
    "overloaded",
    "wrong_shard",
}
# Each refusal lowers the concurrency limit by one, and this many answers raise it by one.
ANSWERS_PER_REFUSAL = 20
MIN_CONCURRENCY_LIMIT = 4
CONCURRENCY_LIMIT_DURATION_S = 5.0
# For this long after a refusal, a replica gets no request that another was too busy for.
DISPLACEMENT_DELAY_S = 0.5
# A client whose assistants are all outside the share of a `Recall-Warmup` header gets no newer one.
WARMUP_SAMPLE_LIFETIME_S = 2.0


class Availability(enum.IntEnum):
    """How suitable an endpoint is for a request, from best to worst."""

    READY = 0
    WARMING = 1
    FORWARDING = 2
    AVOIDED = 3


class ConcurrencyLimit:
    """Limits the attempts in flight to a replica that has recently answered `overloaded`."""

    def __init__(self) -> None:
        self.in_flight: set[object] = set()
        """Unlike a counter, a set stays exact when threads race."""
        self._limit = math.inf
        self._refused_at = -math.inf

    def has_capacity(self, is_displaced: bool, now: float) -> bool:
        """A displaced request finds cold caches, so it may use only half of the limit."""
        required_limit = (len(self.in_flight) + 1) * (2 if is_displaced else 1)
        return self._get_limit(now) >= required_limit

    def accepts_displaced_request(self, now: float) -> bool:
        """Whether the replica has capacity to spare. Under a general overload none has."""
        return now >= self._refused_at + DISPLACEMENT_DELAY_S and self.has_capacity(True, now)

    def record_answer(self) -> None:
        self._limit += 1 / ANSWERS_PER_REFUSAL

    def record_refusal(self, now: float) -> None:
        """The refused attempt must have left `in_flight`."""
        self._limit = max(min(self._get_limit(now) - 1, len(self.in_flight)), MIN_CONCURRENCY_LIMIT)
        self._refused_at = now

    def _get_limit(self, now: float) -> float:
        return self._limit if now < self._refused_at + CONCURRENCY_LIMIT_DURATION_S else math.inf


class Endpoint:
    def __init__(self, address: Address) -> None:
        self.address = address
        # Both lists are indexed by `RequestClass`.
        self.health = [Health(request_class) for request_class in RequestClass]
        self.limits = [ConcurrencyLimit() for _ in RequestClass]
        self.warmup_sample = (100, -math.inf)
        """The `Recall-Warmup` header of the last response, and its arrival."""

    def get_availability(
        self, request_class: RequestClass, assistant_hash: int, is_preferred: bool, now: float
    ) -> Availability:
        if not self.health[request_class].is_available(now):
            return Availability.AVOIDED
        percent, received_at = self.warmup_sample
        # A warming replica takes only assistants that prefer it. Otherwise the first one to return
        # would get the load of its whole region.
        percentile = (assistant_hash * 100) >> 32 if is_preferred else 99
        if percentile < percent or now - received_at >= WARMUP_SAMPLE_LIFETIME_S:
            return Availability.READY
        return Availability.WARMING

    def record_error(self, request_class: RequestClass, error: ErrorDetail, now: float) -> None:
        if error.code == UNAVAILABLE:
            for health in self.health:
                health.start_avoidance(now)
        elif (
            error.retryable and not error.is_forwarded and error.code not in REQUEST_SPECIFIC_CODES
        ):
            self.health[request_class].start_avoidance(now)
        else:
            self.health[request_class].record_answer()
