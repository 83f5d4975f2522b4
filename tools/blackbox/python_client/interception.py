"""Observes the client's HTTP requests, and delays or loses some of them."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from dataclasses import dataclass, field

import msgspec
import orjson

from recallstore import AsyncClient, Client
from recallstore._steps import Attempt, NoResponse, Response
from recallstore._transport import AsyncTransport, BlockingTransport
from tools.blackbox.harness.session import OPTION_HEADERS
from tools.blackbox.recording import STATUS_NO_RESPONSE, STATUS_NOT_SENT, Json

# For a write's first attempts. Consecutive faults are what `Recall-Replay-After` exists for.
FAULT_PROBABILITIES = {0: 0.15, 1: 0.5, 2: 0.3}
DELAYS_S = (0, 0.02, 0.1, 0.2, 0.6)
LOST = NoResponse("injected loss", was_sent=True)

SendAttempt = Callable[[Attempt], Awaitable[Response | NoResponse]]


@dataclass
class Call:
    """The attempts of one call of the client."""

    fields: Json
    """What the caller asked for, which the checkers compare with the results."""
    replica_names: dict[str, str]
    rng: random.Random
    tasks: asyncio.TaskGroup
    record_event: Callable[[Json], None]
    events: list[Json] = field(default_factory=list)
    """One for each attempt that was not delayed. The caller records them."""
    delayed_count: int = 0
    loop: asyncio.AbstractEventLoop = field(default_factory=asyncio.get_running_loop)
    finished: asyncio.Event = field(default_factory=asyncio.Event)

    def count_attempts(self) -> int:
        return len(self.events) + self.delayed_count

    async def intercept_attempt(self, attempt: Attempt, send: SendAttempt) -> Response | NoResponse:
        if attempt.target == b"/v1/status":
            return await send(attempt)
        probability = FAULT_PROBABILITIES.get(self.count_attempts(), 0)
        has_fault = self.fields["type"] == "write" and self.rng.random() < probability
        if has_fault and self.rng.random() < 0.5:
            self.delayed_count += 1
            self.tasks.create_task(self._deliver_late(attempt, send, self.count_attempts()))
            return LOST
        result, event = await self._deliver_attempt(attempt, send)
        if has_fault:
            result, event = LOST, event | describe_result(LOST)
        self.events.append(event)
        return result

    async def _deliver_late(self, attempt: Attempt, send: SendAttempt, attempt_number: int) -> None:
        await asyncio.sleep(self.rng.choice(DELAYS_S))
        _, event = await self._deliver_attempt(attempt, send)
        await self.finished.wait()
        is_late = attempt_number < self.count_attempts()
        self.record_event(
            event | {"session": f"{event['key']}.{event['start']}", "is_late": is_late}
        )

    async def _deliver_attempt(
        self, attempt: Attempt, send: SendAttempt
    ) -> tuple[Response | NoResponse, Json]:
        event = self.fields | {"replica": self.replica_names[attempt.address.url]}
        headers = dict(attempt.headers)
        for name in ("not_after", "after", "replay_after"):
            if value := headers.get(OPTION_HEADERS[name].encode()):
                event[name] = int(value)
        # The checker of T2 exempts writes without bounds.
        assert ("not_after" in event) == (event["type"] == "write"), event
        if event["type"] == "read" or event["kind"] == "delete_by_filter":
            query = (b"&" if b"?" in attempt.target else b"?") + b"full_watermark=true"
            attempt = msgspec.structs.replace(attempt, target=attempt.target + query)
        event["start"] = time.monotonic()
        result = await send(attempt)
        return result, event | {"end": time.monotonic()} | describe_result(result)


current_call: ContextVar[Call] = ContextVar("current_call")


def describe_result(result: Response | NoResponse) -> Json:
    if isinstance(result, Response):
        return {"status": result.status, "response": orjson.loads(result.body)}
    return {"status": STATUS_NO_RESPONSE if result.was_sent else STATUS_NOT_SENT, "response": {}}


class InterceptedAsyncTransport(AsyncTransport):
    async def send_attempt(self, attempt: Attempt) -> Response | NoResponse:
        return await current_call.get().intercept_attempt(attempt, super().send_attempt)


class InterceptedBlockingTransport(BlockingTransport):
    def send_attempt(self, attempt: Attempt) -> Response | NoResponse:
        call, send_blocking = current_call.get(), super().send_attempt
        exchange = call.intercept_attempt(
            attempt, lambda each: asyncio.to_thread(send_blocking, each)
        )
        return asyncio.run_coroutine_threadsafe(exchange, call.loop).result()


class InterceptedAsyncClient(AsyncClient):
    _transport_type = InterceptedAsyncTransport


class InterceptedClient(Client):
    _transport_type = InterceptedBlockingTransport
