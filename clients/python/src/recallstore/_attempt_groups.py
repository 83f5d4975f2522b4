"""Runs the concurrent attempts of one call, on threads or as asyncio tasks."""

import asyncio
import contextlib
import functools
import queue
import threading
from collections import deque
from collections.abc import Awaitable, Callable, Collection

from recallstore._steps import Attempt, Completion, NoResponse, Response, Wait
from recallstore._threads import DaemonThreadPool

# An exception is a defect or an invalid argument, and is raised again in the caller.
Result = Response | NoResponse | Exception


class AttemptGroup:
    """Passes each result either to the caller or to its attempt's `handle_late_result`."""

    def __init__(self) -> None:
        self._awaited: Collection[Attempt] = ()
        self._results: deque[tuple[Attempt, Result]] = deque()
        self._lock = threading.Lock()

    def abandon_all_except(self, attempts: Collection[Attempt]) -> list[Attempt]:
        """Returns those of `attempts` that are new."""
        with self._lock:
            new_attempts = [attempt for attempt in attempts if attempt not in self._awaited]
            self._awaited, results, self._results = attempts, self._results, deque()
        for attempt, result in results:
            self._deliver_result(attempt, result)
        return new_attempts

    def _deliver_result(self, attempt: Attempt, result: Result) -> None:
        with self._lock:
            if attempt in self._awaited:
                self._results.append((attempt, result))
                return
        if not isinstance(result, Exception):
            attempt.handle_late_result(result)

    def _take_completion(self) -> Completion | None:
        if not self._results:
            return None
        attempt, result = self._results.popleft()
        if isinstance(result, Exception):
            raise result
        return attempt, result


class ThreadAttemptGroup(AttemptGroup):
    """A socket's timeout restarts with each byte, so only another thread can keep a deadline."""

    def __init__(
        self,
        send_attempt: Callable[[Attempt], Response | NoResponse],
        threads: DaemonThreadPool,
    ) -> None:
        super().__init__()
        self._send_attempt = send_attempt
        self._threads = threads
        self._wakeups: queue.SimpleQueue[None] = queue.SimpleQueue()

    def wait_for_completion(self, step: Wait) -> Completion | None:
        for attempt in self.abandon_all_except(step.attempts):
            self._threads.start_job(functools.partial(self._run_attempt, attempt))
        if not self._results:
            with contextlib.suppress(queue.Empty):
                self._wakeups.get(timeout=min(step.timeout_s, threading.TIMEOUT_MAX))
        return self._take_completion()

    def _run_attempt(self, attempt: Attempt) -> None:
        try:
            result: Result = self._send_attempt(attempt)
        except Exception as error:
            result = error
        self._deliver_result(attempt, result)
        self._wakeups.put(None)


class TaskAttemptGroup(AttemptGroup):
    """`tasks` holds each task until it ends, because the event loop has only a weak reference."""

    def __init__(
        self,
        send_attempt: Callable[[Attempt], Awaitable[Response | NoResponse]],
        tasks: set[asyncio.Task[None]],
    ) -> None:
        super().__init__()
        self._send_attempt = send_attempt
        self._tasks = tasks
        self._wakeup = asyncio.Event()

    async def wait_for_completion(self, step: Wait) -> Completion | None:
        loop = asyncio.get_running_loop()
        for attempt in self.abandon_all_except(step.attempts):
            task = loop.create_task(self._run_attempt(attempt))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        if not self._results:
            self._wakeup.clear()
            timer = loop.call_later(step.timeout_s, self._wakeup.set)
            try:
                await self._wakeup.wait()
            finally:
                timer.cancel()
        return self._take_completion()

    async def _run_attempt(self, attempt: Attempt) -> None:
        try:
            result: Result = await self._send_attempt(attempt)
        except Exception as error:
            result = error
        self._deliver_result(attempt, result)
        self._wakeup.set()
