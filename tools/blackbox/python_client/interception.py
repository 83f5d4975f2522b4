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
from tools.blackbox.harness.session import TIMESTAMPED_KEY_PREFIX
from tools.blackbox.recording import STATUS_NO_RESPONSE, STATUS_NOT_SENT, Json

# Of a delay, and of a lost response, by attempt index.
FAULT_PROBABILITIES = {0: 0.08, 1: 0.3, 2: 0.15}
DELAYS_S = (0, 0.02, 0.1, 0.2, 0.6)
TIME_TARGET = b"/v1/status"
LOST = NoResponse("injected loss", was_sent=True)

Result = Response | NoResponse
SendAttempt = Callable[[Attempt], Awaitable[Result]]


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

    def try_delay_attempt(self, attempt: Attempt, send: SendAttempt) -> bool:
        """Returns true if `attempt` is to arrive after the client has abandoned it."""
        if is_delayed := self._draw_fault(attempt):
            self.delayed_count += 1
            delivery = self._deliver_late(attempt, send, self.count_attempts())
            self.loop.call_soon_threadsafe(self.tasks.create_task, delivery)
        return is_delayed

    def observe_result(self, attempt: Attempt, start: float, result: Result) -> Result:
        """Returns `result`, or loses it."""
        result = LOST if self._draw_fault(attempt) else result
        if attempt.target != TIME_TARGET:
            self.events.append(self._build_event(attempt, start, result))
        return result

    def _draw_fault(self, attempt: Attempt) -> bool:
        is_write = self.fields["type"] == "write" and attempt.target != TIME_TARGET
        return is_write and self.rng.random() < FAULT_PROBABILITIES.get(self.count_attempts(), 0)

    async def _deliver_late(self, attempt: Attempt, send: SendAttempt, attempt_number: int) -> None:
        await asyncio.sleep(self.rng.choice(DELAYS_S))
        event = self._build_event(attempt, time.monotonic(), await send(attempt))
        await self.finished.wait()
        event["session"] = f"{event['key']}.late{attempt_number}"
        self.record_event(event | {"token_session": self.fields["session"]})

    def _build_event(self, attempt: Attempt, start: float, result: Result) -> Json:
        event = self.fields | {"replica": self.replica_names[attempt.address.url]}
        if event["type"] == "write":
            headers = dict(attempt.headers)
            key = event["idempotency_key"] = headers[b"Idempotency-Key"].decode()
            event["timestamp"] = int(key.removeprefix(TIMESTAMPED_KEY_PREFIX).partition(".")[0])
            event["token"] = headers.get(b"Recall-Token", b"").decode()
            event["is_first_attempt"] = b"Recall-First-Attempt" in headers
        return event | {"start": start, "end": time.monotonic()} | describe_result(result)

    def add_watermark_parameter(self, attempt: Attempt) -> Attempt:
        if self.fields["type"] == "write" and self.fields["kind"] != "delete_by_filter":
            return attempt
        query = (b"&" if b"?" in attempt.target else b"?") + b"full_watermark=true"
        return msgspec.structs.replace(attempt, target=attempt.target + query)


current_call: ContextVar[Call] = ContextVar("current_call")


def describe_result(result: Result) -> Json:
    if isinstance(result, Response):
        return {"status": result.status, "response": orjson.loads(result.body)}
    return {"status": STATUS_NO_RESPONSE if result.was_sent else STATUS_NOT_SENT, "response": {}}


class InterceptedAsyncTransport(AsyncTransport):
    async def send_attempt(self, attempt: Attempt) -> Result:
        call = current_call.get()
        if call.try_delay_attempt(attempt, self._deliver_attempt):
            return LOST
        return call.observe_result(attempt, time.monotonic(), await self._deliver_attempt(attempt))

    async def _deliver_attempt(self, attempt: Attempt) -> Result:
        return await super().send_attempt(current_call.get().add_watermark_parameter(attempt))


class InterceptedBlockingTransport(BlockingTransport):
    def send_attempt(self, attempt: Attempt) -> Result:
        call = current_call.get()
        if call.try_delay_attempt(
            attempt, lambda each: asyncio.to_thread(self._deliver_attempt, each)
        ):
            return LOST
        return call.observe_result(attempt, time.monotonic(), self._deliver_attempt(attempt))

    def _deliver_attempt(self, attempt: Attempt) -> Result:
        return super().send_attempt(current_call.get().add_watermark_parameter(attempt))


class InterceptedAsyncClient(AsyncClient):
    _transport_type = InterceptedAsyncTransport


class InterceptedClient(Client):
    _transport_type = InterceptedBlockingTransport
