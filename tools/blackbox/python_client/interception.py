"""Observes the client's HTTP requests, and delays or loses some of them."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import cast

import msgspec
import orjson

from recallstore import AsyncClient, Client
from recallstore._steps import Attempt, NoResponse, Response, Steps, T
from recallstore._transport import AsyncTransport, BlockingTransport
from tools.blackbox.driver.session import TIMESTAMPED_KEY_PREFIX
from tools.harness.recording import STATUS_NO_RESPONSE, STATUS_NOT_SENT, Json

# Of a delay, and of a lost response, by attempt index.
FAULT_PROBABILITIES = {0: 0.08, 1: 0.3, 2: 0.15}
DELAYS_S = (0, 0.02, 0.1, 0.2, 0.6)
TIME_TARGET = b"/v1/status"
LOST = NoResponse("injected loss", was_sent=True)
DELAYED = NoResponse("injected delay", was_sent=True)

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
    unknown_calls: dict[bytes, "Call"] = field(repr=False)
    """The workload's calls with an unknown outcome, by key. An update may repeat their writes."""
    merged_sessions: list[tuple[str, float | None]]
    """The sessions whose tokens the caller's got from such repeats, up to which time if bounded."""
    started_at: float = field(default_factory=time.monotonic)
    idempotency_key: bytes = b""
    """That of the latest attempt."""
    events: list[Json] = field(default_factory=list)
    """One for each attempt whose result the client used. The caller records them."""
    delayed_count: int = 0
    """The other attempts: those that were delayed here, and those that the client abandoned."""
    loop: asyncio.AbstractEventLoop = field(default_factory=asyncio.get_running_loop)
    finished: asyncio.Event = field(default_factory=asyncio.Event)

    def count_attempts(self) -> int:
        return len(self.events) + self.delayed_count

    def find_repeated_call(self, attempt: Attempt) -> "Call | None":
        call = self.unknown_calls.get(get_idempotency_key(attempt))
        return None if call is self else call

    def draw_fault(self, attempt: Attempt) -> bool:
        if self.find_repeated_call(attempt):
            return False
        is_write = self.fields["type"] == "write" and attempt.target != TIME_TARGET
        return is_write and self.rng.random() < FAULT_PROBABILITIES.get(self.count_attempts(), 0)

    def observe_steps(self, steps: Steps[T], send: SendAttempt) -> Steps[T]:
        """Passes `steps` through, and describes every attempt that they start."""
        pending: dict[Attempt, tuple[float, Future[Result]]] = {}
        repeats: dict[Attempt, Future[Result]] = {}
        try:
            step = next(steps)
            while True:
                for attempt in step.attempts:
                    if attempt in pending or attempt in repeats or attempt.target == TIME_TARGET:
                        continue
                    if repeated_call := self.find_repeated_call(attempt):
                        repeats[attempt] = self._observe_repeat(repeated_call, attempt, send)
                    else:
                        self.idempotency_key = get_idempotency_key(attempt)
                        pending[attempt] = time.monotonic(), capture_late_result(attempt)
                completion = yield step
                if completion and completion[0] in repeats:
                    repeats[completion[0]].set_result(completion[1])
                if completion and completion[0] in pending:
                    attempt, result = completion
                    start, future = pending.pop(attempt)
                    if result is DELAYED:
                        future.set_result(result)
                        self._abandon_attempt(attempt, start, future, send)
                    else:
                        self.events.append(self._build_event(attempt, start, result))
                step = steps.send(completion)
        except StopIteration as stop:
            return cast(T, stop.value)
        finally:
            steps.close()
            if self.fields["type"] == "write":
                for attempt, (start, future) in pending.items():
                    self._abandon_attempt(attempt, start, future, send)

    def _observe_repeat(self, call: "Call", attempt: Attempt, send: SendAttempt) -> Future[Result]:
        """Records `attempt` as a late attempt of the earlier `call`."""
        future = capture_late_result(attempt)
        session = call._abandon_attempt(attempt, time.monotonic(), future, send)
        merged = {*call.fields["merged_sessions"], (call.fields["session"], call.started_at)}
        self.merged_sessions += [*merged.difference(self.merged_sessions), (session, None)]
        return future

    def _abandon_attempt(
        self, attempt: Attempt, start: float, future: Future[Result], send: SendAttempt
    ) -> str:
        """Returns the name of the session under which the attempt is recorded."""
        self.delayed_count += 1
        session = f"{self.fields['key']}.late{self.count_attempts()}"

        async def record_late_event() -> None:
            sent_at, result = start, await asyncio.wrap_future(future)
            if result is DELAYED:
                await asyncio.sleep(self.rng.choice(DELAYS_S))
                sent_at, result = time.monotonic(), await send(attempt)
            event = self._build_event(attempt, sent_at, result)
            await self.finished.wait()
            event["session"] = session
            self.record_event(event | {"token_session": self.fields["session"]})

        self.loop.call_soon_threadsafe(self.tasks.create_task, record_late_event())
        return session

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


def get_idempotency_key(attempt: Attempt) -> bytes:
    return dict(attempt.headers).get(b"Idempotency-Key", b"")


def capture_late_result(attempt: Attempt) -> Future[Result]:
    future: Future[Result] = Future()
    handle_late_result, attempt.handle_late_result = attempt.handle_late_result, future.set_result
    future.add_done_callback(lambda _: handle_late_result(future.result()))
    return future


def describe_result(result: Result) -> Json:
    if isinstance(result, Response):
        return {"status": result.status, "response": orjson.loads(result.body)}
    return {"status": STATUS_NO_RESPONSE if result.was_sent else STATUS_NOT_SENT, "response": {}}


class InterceptedAsyncTransport(AsyncTransport):
    async def run_steps(self, steps: Steps[T]) -> T:
        return await super().run_steps(
            current_call.get().observe_steps(steps, self._deliver_attempt)
        )

    async def send_attempt(self, attempt: Attempt) -> Result:
        if current_call.get().draw_fault(attempt):
            return DELAYED
        result = await self._deliver_attempt(attempt)
        return LOST if current_call.get().draw_fault(attempt) else result

    async def _deliver_attempt(self, attempt: Attempt) -> Result:
        return await super().send_attempt(current_call.get().add_watermark_parameter(attempt))


class InterceptedBlockingTransport(BlockingTransport):
    def run_steps(self, steps: Steps[T]) -> T:
        def deliver_late(attempt: Attempt) -> Awaitable[Result]:
            return asyncio.to_thread(self._deliver_attempt, attempt)

        return super().run_steps(current_call.get().observe_steps(steps, deliver_late))

    def send_attempt(self, attempt: Attempt) -> Result:
        if current_call.get().draw_fault(attempt):
            return DELAYED
        result = self._deliver_attempt(attempt)
        return LOST if current_call.get().draw_fault(attempt) else result

    def _deliver_attempt(self, attempt: Attempt) -> Result:
        return super().send_attempt(current_call.get().add_watermark_parameter(attempt))


class InterceptedAsyncClient(AsyncClient):
    _transport_type = InterceptedAsyncTransport


class InterceptedClient(Client):
    _transport_type = InterceptedBlockingTransport
