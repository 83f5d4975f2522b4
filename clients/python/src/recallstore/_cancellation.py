"""Passes the cancellation of a coroutine to the blocking calls that it runs in threads.

Such a thread outlives its coroutine. Its next attempt would get a new timestamp, and so undo the
writes that were made after the cancellation.
"""

import asyncio
import contextlib
import functools
import threading
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextvars import ContextVar
from typing import Any, ParamSpec

from recallstore._steps import T

P = ParamSpec("P")


class CancellationEvent(threading.Event):
    def __init__(self) -> None:
        super().__init__()
        self.callbacks: list[Callable[[], None]] = []


cancellation_events: ContextVar[tuple[CancellationEvent, ...]] = ContextVar(
    "cancellation_events", default=()
)


def propagate_cancellation(
    function: Callable[P, Awaitable[T]],
) -> Callable[P, Coroutine[Any, Any, T]]:
    """The threads of `function` must run in copies of its context, as with `asyncio.to_thread`."""

    @functools.wraps(function)
    async def run_call(*args: P.args, **kwargs: P.kwargs) -> T:
        event = CancellationEvent()
        context_token = cancellation_events.set((*cancellation_events.get(), event))
        try:
            return await function(*args, **kwargs)
        except asyncio.CancelledError:
            event.set()
            for callback in event.callbacks.copy():
                callback()
            raise
        finally:
            cancellation_events.reset(context_token)

    return run_call


@contextlib.contextmanager
def call_on_cancellation(callback: Callable[[], None]) -> Iterator[None]:
    """Runs `callback` before a cancelled coroutine ends, while this thread may still be blocked."""
    events = cancellation_events.get()
    for event in events:
        event.callbacks.append(callback)
    try:
        yield
    finally:
        for event in events:
            event.callbacks.remove(callback)


def raise_if_cancelled() -> None:
    if any(event.is_set() for event in cancellation_events.get()):
        raise asyncio.CancelledError
