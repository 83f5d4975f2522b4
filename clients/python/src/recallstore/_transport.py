"""Performs steps, with blocking calls or with asyncio.

httpcore2 sends a path as it is, follows no redirect, reads no proxy variable and never repeats a
request that it has sent. A higher-level client would resolve the memory id `..` to another route.
"""

import asyncio
import os
import ssl
import threading
import time
from dataclasses import dataclass
from typing import Any, cast

import httpcore2

from recallstore._errors import UnavailableError
from recallstore._steps import Attempt, NoResponse, Response, Sleep, Steps, T

KEEPALIVE_S = 15.0
HTTP_ERRORS = (httpcore2.TimeoutException, httpcore2.NetworkError, httpcore2.RemoteProtocolError)


@dataclass(frozen=True)
class TransportOptions:
    ssl_context: ssl.SSLContext | None
    max_concurrency: int
    timeout_s: float

    def build_pool_arguments(self) -> dict[str, Any]:
        # Calls queue at a semaphore instead, before their timestamp window starts.
        return {
            "ssl_context": self.ssl_context,
            "max_connections": None,
            "keepalive_expiry": KEEPALIVE_S,
        }

    def build_queue_error(self) -> UnavailableError:
        return UnavailableError(
            f"the call waited {self.timeout_s} s for other calls to end; "
            f"max_concurrency is {self.max_concurrency}",
            "unavailable",
        )


def build_request_arguments(attempt: Attempt) -> dict[str, Any]:
    _, scheme, host, port = attempt.address
    return {
        "method": attempt.method,
        "url": httpcore2.URL(scheme=scheme, host=host, port=port, target=attempt.target),
        "headers": attempt.headers,
        "content": attempt.body,
        "extensions": {"timeout": dict.fromkeys(("connect", "write", "read"), attempt.timeout_s)},
    }


def convert_error(error: Exception) -> NoResponse:
    return NoResponse(
        cause=str(error) or type(error).__name__,
        was_sent=not isinstance(error, httpcore2.ConnectError | httpcore2.ConnectTimeout),
        is_timeout=isinstance(error, httpcore2.TimeoutException),
    )


class BlockingTransport:
    def __init__(self, options: TransportOptions) -> None:
        self._options = options
        # A forked process that shared a connection could read its parent's response.
        self._pools: dict[int, tuple[httpcore2.ConnectionPool, threading.Semaphore]] = {}

    def run_steps(self, steps: Steps[T]) -> T:
        _, semaphore = self._get_pool()
        if not semaphore.acquire(timeout=self._options.timeout_s):
            raise self._options.build_queue_error()
        try:
            step = next(steps)
            while True:
                if isinstance(step, Sleep):
                    time.sleep(step.duration_s)
                    step = next(steps)
                else:
                    step = steps.send(self.send_attempt(step))
        except StopIteration as stop:
            return cast(T, stop.value)
        finally:
            semaphore.release()

    def send_attempt(self, attempt: Attempt) -> Response | NoResponse:
        pool, _ = self._get_pool()
        try:
            response = pool.request(**build_request_arguments(attempt))
        except HTTP_ERRORS as error:
            return convert_error(error)
        return Response(response.status, response.headers, response.content)

    def close(self) -> None:
        pool, _ = self._get_pool()
        pool.close()

    def _get_pool(self) -> tuple[httpcore2.ConnectionPool, threading.Semaphore]:
        if (process_id := os.getpid()) not in self._pools:
            pool = httpcore2.ConnectionPool(**self._options.build_pool_arguments())
            semaphore = threading.Semaphore(self._options.max_concurrency)
            self._pools.setdefault(process_id, (pool, semaphore))
        return self._pools[process_id]


class AsyncTransport:
    def __init__(self, options: TransportOptions) -> None:
        self._options = options
        # A connection works only in the event loop that opened it.
        self._pools: dict[
            asyncio.AbstractEventLoop, tuple[httpcore2.AsyncConnectionPool, asyncio.Semaphore]
        ] = {}

    async def run_steps(self, steps: Steps[T]) -> T:
        _, semaphore = self._get_pool()
        try:
            async with asyncio.timeout(self._options.timeout_s if semaphore.locked() else None):
                await semaphore.acquire()
        except TimeoutError:
            raise self._options.build_queue_error() from None
        try:
            step = next(steps)
            while True:
                if isinstance(step, Sleep):
                    await asyncio.sleep(step.duration_s)
                    step = next(steps)
                else:
                    step = steps.send(await self.send_attempt(step))
        except StopIteration as stop:
            return cast(T, stop.value)
        finally:
            semaphore.release()

    async def send_attempt(self, attempt: Attempt) -> Response | NoResponse:
        pool, _ = self._get_pool()
        try:
            response = await pool.request(**build_request_arguments(attempt))
        except HTTP_ERRORS as error:
            return convert_error(error)
        return Response(response.status, response.headers, response.content)

    async def aclose(self) -> None:
        pool, _ = self._get_pool()
        await pool.aclose()

    def _get_pool(self) -> tuple[httpcore2.AsyncConnectionPool, asyncio.Semaphore]:
        if (loop := asyncio.get_running_loop()) not in self._pools:
            for other_loop in list(self._pools):
                if other_loop.is_closed():
                    self._pools.pop(other_loop, None)
            pool = httpcore2.AsyncConnectionPool(**self._options.build_pool_arguments())
            self._pools[loop] = pool, asyncio.Semaphore(self._options.max_concurrency)
        return self._pools[loop]
