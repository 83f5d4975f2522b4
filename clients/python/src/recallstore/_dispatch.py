"""Runs the attempts of one request until one is final: failover, backoff and outcomes."""

import logging
import random
import time
from collections.abc import Callable

import msgspec

from recallstore._clock import ServerClock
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
UNAVAILABLE = "unavailable"
OVERLOAD_CODES = {"overloaded", "index_backlog", "rate_limited"}
# These concern one session or one assistant, and not the replica's health.
REQUEST_SPECIFIC_CODES = {"behind_token", "invalid_timestamp", "repairing"}

logger = logging.getLogger("recallstore")


class Request(msgspec.Struct):
    method: bytes
    target: str
    assistant: str = ""
    """Selects the replica within a region."""
    body: bytes | None = None
    headers: Headers = msgspec.field(default_factory=list)
    write: WriteAttempts | None = None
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
        self.server_clock = ServerClock(clock)

    def dispatch_request(self, request: Request) -> Steps[tuple[Envelope, bytes]]:
        """Returns the final response with a token: a success, an absent memory or a lost write."""
        deadline = self._clock() + self._timeout_s
        if request.write:
            yield from self.synchronize_clock()
        return (yield from self._run_attempts(request, deadline))

    def synchronize_clock(self) -> Steps[None]:
        if not self.server_clock.has_recent_sample():
            yield from self._run_attempts(TIME_REQUEST, self._clock() + self._timeout_s)

    def _run_attempts(self, request: Request, deadline: float) -> Steps[tuple[Envelope, bytes]]:
        write = request.write
        router = self._write_router if write else self._read_router
        attempt_timeout_s = LONG_ATTEMPT_TIMEOUT_S if request.is_long else ATTEMPT_TIMEOUT_S
        backoff_s = INITIAL_BACKOFF_S
        failed_addresses: set[Address] = set()
        reported = address = required_timestamp = None

        while (now := self._clock()) < deadline:
            address = address or router.select_replica(request.assistant, failed_addresses, now)
            assert address is not None
            headers = [self._authorization, *request.headers]
            if write:
                headers += write.start_attempt(required_timestamp)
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
            if write and outcome.outcome != "refused":
                write.is_in_doubt = True
            # A replica's explanation is more useful than another's connection error.
            if reported is None or outcome.code != UNAVAILABLE:
                reported = outcome
            required_timestamp = outcome.timestamp
            if write and required_timestamp and write.can_change_key():
                continue
            # A replica that holds the attempt in doubt accepts its timestamp.
            if not (outcome.retryable or (write and required_timestamp and write.is_in_doubt)):
                break
            if isinstance(result, NoResponse) and result.is_timeout:
                attempt_timeout_s *= 2
            # A key's limit is not to be evaded.
            if outcome.code != "rate_limited":
                failed_addresses.add(address)
                if outcome.code not in REQUEST_SPECIFIC_CODES:
                    router.record_failure(address, self._clock())
                address = None

            delay_s = 0.0
            if is_round_finished := len(failed_addresses) == self._replica_count:
                failed_addresses.clear()
            if is_round_finished or outcome.code in OVERLOAD_CODES:
                delay_s = backoff_s * random.SystemRandom().uniform(0.5, 1)
                backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)
            # An attempt with almost no time left would turn a refusal into an unknown outcome.
            if deadline - self._clock() - delay_s < self._timeout_s / 10:
                break
            if delay_s:
                yield Sleep(delay_s)

        reported = reported or ErrorDetail(UNAVAILABLE, "no attempt was sent", "refused", True)
        if write and write.is_in_doubt:
            message = f"the outcome of the write is unknown: {reported.message}"
            raise UnknownOutcomeError(message, write.key)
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
                self.server_clock.record_sample(int(value))
                # A refusal has the time too, so a key that may not read the status can write.
                if request is TIME_REQUEST:
                    return Envelope(), b""
        try:
            envelope = msgspec.json.decode(result.body, type=Envelope)
        except (msgspec.DecodeError, UnicodeDecodeError):
            envelope = Envelope()
        # A write in doubt ends as unknown and keeps its token, so that the next call reports a 410.
        is_in_doubt = request.write is not None and request.write.is_in_doubt
        if envelope.token and result.status in ((200,) if is_in_doubt else (200, 404, 410)):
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
