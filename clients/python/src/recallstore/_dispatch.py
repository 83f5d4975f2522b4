"""Runs the attempts of one request until one is final: failover, backoff and outcomes."""

import logging
import math
import random
import time
from collections.abc import Callable

import msgspec

from recallstore._errors import (
    PreconditionFailedError,
    RefusedError,
    UnavailableError,
    UnknownOutcomeError,
)
from recallstore._responses import Envelope, ErrorDetail
from recallstore._retry import WriteAttempts
from recallstore._routing import Router
from recallstore._settings import Address, Settings
from recallstore._steps import Attempt, Headers, NoResponse, Response, Sleep, Steps

ATTEMPT_TIMEOUT_S = 1.0
LONG_ATTEMPT_TIMEOUT_S = 4.0
INITIAL_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0
# A logical clock that is ahead stands still, so an older sample could give a refused bound.
MAX_TIME_SAMPLE_AGE_S = 5.0
UNAVAILABLE = "unavailable"
OVERLOAD_CODES = {"overloaded", "index_backlog", "rate_limited"}
# These concern one session or one assistant, and not the replica's health.
REQUEST_SPECIFIC_CODES = {"behind_token", "repairing"}

logger = logging.getLogger("recallstore")


class Request(msgspec.Struct):
    method: bytes
    target: str
    assistant: str = ""
    """Selects the replica within a region."""
    body: bytes | None = None
    headers: Headers = msgspec.field(default_factory=list)
    idempotency_key: str | None = None
    """Set for a write, and only for a write."""
    is_long: bool = False


TIME_REQUEST = Request(b"GET", "/v1/status")


class Dispatcher:
    """The state that all sessions of a client share."""

    def __init__(
        self, settings: Settings, timeout_s: float, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._authorization = (b"Authorization", settings.authorization)
        self._timeout_s = timeout_s
        self._clock = clock
        self._replica_count = len({each for group in settings.address_groups for each in group})
        # A replica with a full disk or no peer still answers reads.
        self._read_router = Router(settings.address_groups)
        self._write_router = Router(settings.address_groups)
        self._time_sample = (0, -math.inf)
        """The last `Recall-Time` and the value of `clock` at its arrival."""

    def dispatch_request(self, request: Request) -> Steps[tuple[Envelope, bytes]]:
        """Returns the final response, which is a success or reports an absent memory."""
        deadline = self._clock() + self._timeout_s
        if request.idempotency_key and not self._has_server_time():
            yield from self._run_attempts(TIME_REQUEST, deadline)
        return (yield from self._run_attempts(request, deadline))

    def _run_attempts(self, request: Request, deadline: float) -> Steps[tuple[Envelope, bytes]]:
        router = self._write_router if request.idempotency_key else self._read_router
        attempts = WriteAttempts()
        attempt_timeout_s = LONG_ATTEMPT_TIMEOUT_S if request.is_long else ATTEMPT_TIMEOUT_S
        backoff_s = INITIAL_BACKOFF_S
        failed_addresses: set[Address] = set()
        reported = None

        while (now := self._clock()) < deadline:
            address = router.select_replica(request.assistant, failed_addresses, now)
            assert address is not None
            headers = [self._authorization, *request.headers]
            bounds = None
            if request.idempotency_key:
                bounds = attempts.compute_bounds(self._estimate_server_time_ns())
                headers += bounds.to_headers()
            timeout_s = min(attempt_timeout_s, deadline - now)
            result = yield Attempt(
                address, request.method, request.target.encode(), headers, request.body, timeout_s
            )
            assert result is not None
            outcome = self._parse_result(request, address, result)
            if not isinstance(outcome, ErrorDetail):
                router.record_answer(address)
                return outcome

            logger.debug("an attempt on %s failed with %s", address.url, outcome.code)
            if outcome.outcome != "refused":
                attempts.latest_in_doubt = bounds
            # A replica's explanation is more useful than another's connection error.
            if reported is None or outcome.code != UNAVAILABLE:
                reported = outcome
            if not outcome.retryable:
                break
            if isinstance(result, NoResponse) and result.is_timeout:
                attempt_timeout_s *= 2
            # A key's limit is not to be evaded, and an expired window has corrected the estimate.
            keeps_replica = outcome.code == "rate_limited" or (
                outcome.code == "not_after_exceeded" and attempts.widen_window()
            )
            if not keeps_replica:
                failed_addresses.add(address)
                if outcome.code not in REQUEST_SPECIFIC_CODES:
                    router.record_failure(address, self._clock())

            delay_s = 0.0
            if attempts.latest_in_doubt:
                delay_s = attempts.compute_start_delay_ns(self._estimate_server_time_ns()) / 1e9
            if is_round_finished := len(failed_addresses) == self._replica_count:
                failed_addresses.clear()
            if is_round_finished or outcome.code in OVERLOAD_CODES:
                delay_s = max(delay_s, backoff_s * random.SystemRandom().uniform(0.5, 1))
                backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)
            # An attempt with almost no time left would turn a refusal into an unknown outcome.
            if deadline - self._clock() - delay_s < self._timeout_s / 10:
                break
            if delay_s:
                yield Sleep(delay_s)

        reported = reported or ErrorDetail(UNAVAILABLE, "no attempt was sent", "refused", True)
        if request.idempotency_key and attempts.latest_in_doubt:
            message = f"the outcome of the write is unknown: {reported.message}"
            raise UnknownOutcomeError(message, request.idempotency_key)
        raise self._build_refusal(reported)

    def _parse_result(
        self, request: Request, address: Address, result: Response | NoResponse
    ) -> tuple[Envelope, bytes] | ErrorDetail:
        if isinstance(result, NoResponse):
            summary = "no response from" if result.was_sent else "cannot connect to"
            message = f"{summary} {address.url}: {result.cause}"
            return ErrorDetail(
                UNAVAILABLE, message, "unknown" if result.was_sent else "refused", True
            )
        for name, value in result.headers:
            if name.lower() == b"recall-time" and value.isdigit():
                self._time_sample = int(value), self._clock()
                # A refusal has the time too, so a key that may not read the status can write.
                if request is TIME_REQUEST:
                    return Envelope(), b""
        try:
            envelope = msgspec.json.decode(result.body, type=Envelope)
        except (msgspec.DecodeError, UnicodeDecodeError):
            envelope = Envelope()
        if envelope.token and result.status in (200, 404):
            return envelope, result.body
        # The error page of a proxy does not prove that the replica refused the request.
        message = f"invalid response with HTTP status {result.status} from {address.url}"
        return envelope.error or ErrorDetail(UNAVAILABLE, message, "unknown", True)

    def _build_refusal(self, error: ErrorDetail) -> RefusedError:
        if error.retryable:
            message = f"no replica served the request within {self._timeout_s} s: {error.message}"
            return UnavailableError(message, error.code)
        if error.code == "precondition_failed":
            return PreconditionFailedError(error.message, error.code)
        return RefusedError(error.message, error.code)

    def _has_server_time(self) -> bool:
        return self._clock() - self._time_sample[1] <= MAX_TIME_SAMPLE_AGE_S

    def _estimate_server_time_ns(self) -> int:
        server_time_ns, received_at = self._time_sample
        return server_time_ns + round((self._clock() - received_at) * 1e9)
