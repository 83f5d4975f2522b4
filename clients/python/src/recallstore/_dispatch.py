"""Decides when and where the attempts of a request are sent: failover, hedging and backoff.

The rules are those of the Rust client. They affect only latency and load, since `_retry` makes any
sequence of attempts safe.
"""

import contextlib
import functools
import logging
import math
import random
import time
from collections.abc import Callable

import msgspec

from recallstore._budget import AttemptBudgets, AttemptReason
from recallstore._clock import ServerClock
from recallstore._endpoint import UNAVAILABLE, Availability, Endpoint
from recallstore._errors import (
    PreconditionFailedError,
    RecallstoreError,
    RefusedError,
    UnavailableError,
    UnknownOutcomeError,
)
from recallstore._health import ATTEMPT_TIMEOUT_S, RequestClass
from recallstore._request import TIME_REQUEST, Answer, Request
from recallstore._responses import ErrorDetail, ShardsResponse
from recallstore._routing import hash_assistant
from recallstore._settings import Settings
from recallstore._shard_router import ReplicaSet, ShardRouter
from recallstore._steps import Attempt, NoResponse, Response, Steps, Wait
from recallstore._token import get_shard_id, select_parts, select_shard_parts
from recallstore._unresolved import UnresolvedWrites

# It exceeds the 4 s after which a replica refuses a write with an ETag that has not got its lock.
INITIAL_SOCKET_TIMEOUT_S = 5.0
INITIAL_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0
# How often a request that has no budget for a hedge checks its replica again.
HEDGE_POLL_INTERVAL_S = 0.05
# After this many `wrong_shard` refusals, a call lets the configured URLs forward its request.
MAX_REDIRECT_COUNT = 2
# The call that reloads the shard map continues without it after this time.
MAP_TIMEOUT_S = 1.0

logger = logging.getLogger("recallstore")


class CorrectableRefusalError(Exception):
    """Ends a `Dispatch` whose request must go to another shard, or with further token parts.

    The pending attempts stay in doubt, so the next ones of a write keep its key.
    """

    def __init__(self, detail: ErrorDetail) -> None:
        super().__init__(detail)
        self.detail = detail


class Dispatcher:
    """The state that all sessions of a client share."""

    def __init__(
        self, settings: Settings, timeout_s: float, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self.authorization = (b"Authorization", settings.authorization)
        self.timeout_s = timeout_s
        self.clock = clock
        self.regions = [list(map(Endpoint, group)) for group in settings.address_groups]
        self.configured = ReplicaSet(self.regions)
        self.router = (
            ShardRouter(self.configured, settings.region) if settings.direct_routing else None
        )
        self.budgets = AttemptBudgets(clock())
        self.server_clock = ServerClock(clock)
        self.unresolved_writes = UnresolvedWrites(clock)

    def dispatch_request(self, request: Request, started_at: float) -> Steps[Answer]:
        """Returns the final response with a token: a success, an absent memory or a lost write.

        The timeout counts from `started_at`, the start of the call.
        """
        self.budgets.record_request(self.clock())
        if request.write:
            yield from self.synchronize_clock(started_at, request.requires_new_time_sample)
            request.write.min_timestamp_ns = self.server_clock.compute_min_timestamp(started_at)
        required_ids = set(
            map(get_shard_id, request.token_parts if request.sends_all_parts else ())
        )
        replicas, redirect_count = (yield from self._find_replicas(request)), 0
        while True:
            if replicas.shard:
                request.sent_parts = select_shard_parts(request.token_parts, replicas.shard.id)
            else:
                request.sent_parts = select_parts(request.token_parts, required_ids)
            try:
                dispatch = Dispatch(self, replicas, request, started_at + self.timeout_s)
                return (yield from dispatch.run_attempts())
            except CorrectableRefusalError as error:
                required_ids.update(error.detail.shard_ids)
                if self.router and replicas.shard:
                    self.router.apply_redirect(replicas.shard.id, error.detail.owners)
                    route = self.router.find_replicas(request.assistant, request.is_prefix)
                    redirect_count += 1
                    is_usable = route is not replicas and redirect_count < MAX_REDIRECT_COUNT
                    replicas = route if route and is_usable else self.configured

    def _find_replicas(self, request: Request) -> Steps[ReplicaSet]:
        """One caller at a time reloads the map when that is due, and no other waits for it."""
        if not self.router or not request.assistant or request.sends_all_parts:
            return self.configured
        if self.router.try_start_reload(now := self.clock()):
            # The requests of many clients spread over the nearest region.
            reload = Request(b"GET", "/v1/shards", request.assistant, tokenless_type=ShardsResponse)
            deadline = now + min(MAP_TIMEOUT_S, self.timeout_s / 4)
            with contextlib.suppress(RefusedError):
                _, body = yield from Dispatch(
                    self, self.configured, reload, deadline
                ).run_attempts()
                shards = msgspec.json.decode(body, type=ShardsResponse).shards
                self.router.finish_reload(shards, self.clock())
        return self.router.find_replicas(request.assistant, request.is_prefix) or self.configured

    def synchronize_clock(self, started_at: float, requires_new_sample: bool) -> Steps[None]:
        if not self.server_clock.covers_call(started_at, requires_new_sample):
            deadline = started_at + self.timeout_s
            yield from Dispatch(self, self.configured, TIME_REQUEST, deadline).run_attempts()

    def record_result(
        self, request: Request, endpoint: Endpoint, result: Response | NoResponse, *, is_late: bool
    ) -> Answer | ErrorDetail:
        """Parses `result`, and records what it says about the replica."""
        now, request_class = self.clock(), request.get_class()
        if isinstance(result, Response):
            percent = result.parse_integer_header(b"recall-warmup")
            endpoint.warmup_sample = 100 if percent is None else percent, now
        outcome = request.parse_result(endpoint.address, result)
        if isinstance(outcome, ErrorDetail):
            # The replica may have recovered since it left an abandoned attempt unanswered.
            if not (is_late and isinstance(result, NoResponse) and result.is_timeout):
                endpoint.record_error(request_class, outcome, now)
        # Writes need no warm cache, so they leave a replica whose receipts are all late.
        elif not is_late or request_class is RequestClass.READ:
            endpoint.health[request_class].record_answer()
        return outcome


class Dispatch:
    """The attempts of one request."""

    def __init__(
        self, dispatcher: Dispatcher, replicas: ReplicaSet, request: Request, deadline: float
    ) -> None:
        self._dispatcher = dispatcher
        self._replicas = replicas
        self._request = request
        self._class = request.get_class()
        self._assistant_hash = hash_assistant(request.assistant)
        self._deadline = deadline
        self._pending: dict[Attempt, tuple[Endpoint, float]] = {}
        """The endpoint and the start of each attempt in flight, oldest first."""
        self._failed: set[Endpoint] = set()
        """The endpoints that failed in the current round."""
        self._has_met_overload = False
        self._is_last_round = False
        self._next_attempt_at = -math.inf
        """It is infinite if only the end of a pending attempt can lead to another one."""
        self._is_retry_due = True
        """Whether the next attempt replaces one that ended, as opposed to being a hedge."""
        self._can_retry = True
        self._hedge_count = 0
        self._backoff_s = INITIAL_BACKOFF_S
        self._socket_timeout_s = INITIAL_SOCKET_TIMEOUT_S
        self._error: ErrorDetail | None = None
        """The most informative error so far."""

    def run_attempts(self) -> Steps[Answer]:
        try:
            while (now := self._dispatcher.clock()) < self._deadline:
                # An attempt with almost no time left would turn a refusal into an unknown outcome.
                remaining_s = self._deadline - self._next_attempt_at
                if self._error and remaining_s < self._dispatcher.timeout_s / 10:
                    self._next_attempt_at = math.inf
                if now >= self._next_attempt_at:
                    self._handle_timer(now)
                    continue
                if not self._pending and self._next_attempt_at == math.inf:
                    break
                timeout_s = min(self._next_attempt_at, self._deadline) - now
                completion = yield Wait(tuple(self._pending), timeout_s)
                if completion and (answer := self._handle_completion(*completion)):
                    return answer
        finally:
            for attempt, (endpoint, _) in self._pending.items():
                endpoint.limits[self._class].in_flight.discard(attempt)
        raise self._build_exception()

    def _handle_timer(self, now: float) -> None:
        """Starts the next attempt, or decides when to consider it again."""
        endpoint, availability = self._select_endpoint(now)
        if endpoint and not self._is_retry_due:
            self._consider_hedge(endpoint, availability, now)
        elif endpoint:
            self._start_attempt(endpoint, self._has_met_overload, now)
        else:
            self._finish_round(now)

    def _select_endpoint(self, now: float) -> tuple[Endpoint | None, Availability]:
        """Returns the first of the most suitable candidates, or `None` at the end of a round."""
        excluded = self._failed.union(endpoint for endpoint, _ in self._pending.values())
        selected, best = None, Availability.AVOIDED
        order = self._replicas.iterate_failover_order(self._assistant_hash)
        for rank, endpoint in enumerate(order):
            is_displaced = self._has_met_overload and self._is_retry_due
            if endpoint in excluded or (
                is_displaced and not endpoint.limits[self._class].accepts_displaced_request(now)
            ):
                continue
            availability = endpoint.get_availability(
                self._class, self._assistant_hash, rank == 0, now
            )
            if endpoint in self._replicas.forwarders:
                availability = max(availability, Availability.FORWARDING)
            if availability is Availability.READY and not self._try_bypass_stall(endpoint, now):
                return endpoint, availability
            if selected is None or availability < best:
                selected, best = endpoint, availability
        # After a refusal, a forwarder would get the same one, and waiting for a replica that is
        # probably down would only delay the caller.
        if best >= Availability.FORWARDING and (self._has_met_overload or self._is_last_round):
            return None, best
        return selected, best

    def _try_bypass_stall(self, endpoint: Endpoint, now: float) -> bool:
        """Whether to send the hedge without its original, which would need a further connection."""
        budgets, reason = self._dispatcher.budgets, AttemptReason.SILENT_REPLICA
        is_backlogged = endpoint.health[self._class].is_backlogged(now)
        return is_backlogged and budgets.try_withdraw_attempt(reason, now)

    def _start_attempt(
        self, endpoint: Endpoint, is_displaced: bool, now: float, timestamp: str | None = None
    ) -> None:
        request = self._request
        health, limit = endpoint.health[self._class], endpoint.limits[self._class]
        if not limit.has_capacity(is_displaced, now):
            message = f"{endpoint.address.url} is overloaded, so the request was not sent"
            self._handle_error(endpoint, now, ErrorDetail("overloaded", message, "refused", True))
            return
        token_headers, body = request.encode_token()
        headers = [self._dispatcher.authorization, *request.headers, *token_headers]
        headers.append((b"X-Request-Id", request.request_id.encode()))
        if request.write:
            headers += request.write.start_attempt(timestamp)
        if self._replicas.is_member(endpoint):
            headers.append((b"Recall-Direct", b"true"))
        if is_displaced:
            headers.append((b"Recall-Displaced", b"true"))
        attempt = Attempt(
            endpoint.address,
            request.method,
            request.target.encode(),
            headers,
            body,
            min(self._socket_timeout_s, self._deadline - now),
            functools.partial(self._dispatcher.record_result, request, endpoint, is_late=True),
        )
        self._pending[attempt] = endpoint, now
        limit.in_flight.add(attempt)
        health.record_attempt(now)
        # The delay grows, so that a uniformly slow cluster gets few additional requests.
        later_delay_s = health.hedge_delay_s * (1 << min(self._hedge_count, 8))
        delay_s = later_delay_s if self._hedge_count else health.min_hedge_delay_s
        self._is_retry_due, self._next_attempt_at = False, now + delay_s

    def _consider_hedge(self, endpoint: Endpoint, availability: Availability, now: float) -> None:
        """Copies the request to `endpoint` if its newest attempt is late."""
        late_endpoint, started_at = next(reversed(self._pending.values()))
        health = late_endpoint.health[self._class]
        due_at, reason = health.plan_hedge(started_at, now)
        is_lost = now - started_at >= ATTEMPT_TIMEOUT_S
        if now < due_at:
            self._next_attempt_at = due_at
        elif health.is_avoided(now) and availability is not Availability.AVOIDED:
            self._start_attempt(endpoint, False, now)
        elif is_lost or self._dispatcher.budgets.try_withdraw_attempt(reason, now):
            self._hedge_count += 1
            self._start_attempt(endpoint, not is_lost, now)
        else:
            self._next_attempt_at = now + HEDGE_POLL_INTERVAL_S

    def _finish_round(self, now: float) -> None:
        if self._failed and not self._is_last_round and self._try_withdraw_retry(now):
            self._failed.clear()
            self._has_met_overload = False
            self._next_attempt_at = now + self._backoff_s * random.SystemRandom().uniform(0.5, 1)
            self._backoff_s = min(2 * self._backoff_s, MAX_BACKOFF_S)
        elif self._failed and self._pending:
            # The replica of a pending attempt may have stopped, and then the request must move.
            self._is_retry_due, self._next_attempt_at = False, now + HEDGE_POLL_INTERVAL_S
        else:
            self._next_attempt_at = math.inf

    def _try_withdraw_retry(self, now: float) -> bool:
        """A write in doubt needs no budget, unless a pending attempt can still show its outcome."""
        return (
            not self._has_met_overload
            or (not self._pending and self._request.is_in_doubt())
            or self._dispatcher.budgets.try_withdraw_attempt(AttemptReason.OVERLOAD_RETRY, now)
        )

    def _handle_completion(self, attempt: Attempt, result: Response | NoResponse) -> Answer | None:
        now, write = self._dispatcher.clock(), self._request.write
        endpoint, started_at = self._pending.pop(attempt)
        limit = endpoint.limits[self._class]
        limit.in_flight.discard(attempt)
        if isinstance(result, Response):
            time_ns = result.parse_integer_header(b"recall-time")
            if time_ns is not None:
                self._dispatcher.server_clock.record_sample(
                    time_ns, started_at, is_write=bool(write)
                )
        outcome = self._dispatcher.record_result(self._request, endpoint, result, is_late=False)
        if not isinstance(outcome, ErrorDetail):
            endpoint.health[self._class].record_latency(now - started_at)
            limit.record_answer()
            return outcome
        logger.debug("an attempt on %s failed with %s", endpoint.address.url, outcome.code)
        # One overloaded shard must not limit the requests that the endpoint forwards to others.
        if outcome.code == "overloaded" and not outcome.is_forwarded:
            limit.record_refusal(now)
        if isinstance(result, NoResponse) and result.is_timeout:
            self._socket_timeout_s *= 2
        if write and outcome.outcome == "refused":
            write.in_doubt_count -= 1
        is_redirect = outcome.code == "wrong_shard" and self._replicas.is_member(endpoint)
        sent_parts = self._request.sent_parts
        if is_redirect or any(f".{id}".encode() in sent_parts for id in outcome.shard_ids):
            raise CorrectableRefusalError(outcome)
        if write and outcome.timestamp and write.can_change_key() and now < self._deadline:
            self._start_attempt(endpoint, False, now, outcome.timestamp)
        else:
            self._handle_error(endpoint, started_at, outcome)
        return None

    def _handle_error(self, endpoint: Endpoint, started_at: float, error: ErrorDetail) -> None:
        """Schedules the next attempt, if one can succeed."""
        now, is_in_doubt = self._dispatcher.clock(), self._request.is_in_doubt()
        # A replica that holds the attempt in doubt accepts its timestamp.
        if error.retryable or (error.timestamp and is_in_doubt):
            self._exclude_endpoints(endpoint, error.code, now)
            # A replica's explanation is more useful than another's connection error.
            if self._can_retry and (self._error is None or error.code != UNAVAILABLE):
                self._error = error
        else:
            self._error, self._can_retry = error, False
            # A pending attempt of a write may still be acknowledged, so it is awaited.
            if not is_in_doubt:
                raise self._build_exception()
        self._is_retry_due = True
        # A pending hedge has already replaced the attempt.
        has_hedge = any(start > started_at for _, start in self._pending.values())
        if not self._can_retry:
            self._next_attempt_at = math.inf
        elif not has_hedge or self._next_attempt_at == math.inf:
            self._next_attempt_at = now

    def _exclude_endpoints(self, endpoint: Endpoint, code: str, now: float) -> None:
        """Excludes the endpoints that would repeat the error `code` from the current round."""
        replicas, budgets = self._replicas, self._dispatcher.budgets
        self._failed.add(endpoint)
        if code in ("overloaded", "index_backlog"):
            self._has_met_overload = True
        elif code == "rate_limited":
            # The limit is meant for this key, so the round ends instead of moving its load.
            self._failed.update(*replicas.regions, replicas.forwarders)
        elif code == "behind_token" and not budgets.try_withdraw_attempt(
            AttemptReason.TOKEN_RETRY, now
        ):
            # During a partition, many sessions wait in vain. They then try each region only once.
            self._failed.update(replicas.find_region(endpoint))
            self._is_last_round = not self._request.is_in_doubt()

    def _build_exception(self) -> RecallstoreError:
        exception = self._convert_error()
        exception.request_id = self._request.request_id
        return exception

    def _convert_error(self) -> RecallstoreError:
        error = self._error
        if error is None:
            urls = ", ".join(attempt.address.url for attempt in self._pending)
            message = f"no response from {urls}" if urls else "no attempt was sent"
            error = ErrorDetail(UNAVAILABLE, message, "refused", True)
        if self._request.write and self._request.is_in_doubt():
            message = f"the outcome of the write is unknown: {error.message}"
            return UnknownOutcomeError(message, self._request.write.key)
        if error.retryable:
            summary = f"no replica served the request within {self._dispatcher.timeout_s} s"
            return UnavailableError(f"{summary}: {error.message}", error.code)
        if error.code == "precondition_failed":
            return PreconditionFailedError(error.message, error.code)
        return RefusedError(error.message, error.code)
