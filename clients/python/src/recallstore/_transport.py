"""Performs steps, with blocking calls or with asyncio.

httpcore2 sends a path as it is, follows no redirect, reads no proxy variable and never repeats a
request that it has sent. A higher-level client would resolve the memory id `..` to another route.
"""

import asyncio
import os
import ssl
import threading
from collections import defaultdict
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar, cast

import httpcore2

from recallstore._attempt_groups import TaskAttemptGroup, ThreadAttemptGroup
from recallstore._authority import AuthorityFile
from recallstore._cancellation import raise_if_cancelled
from recallstore._errors import UnavailableError
from recallstore._settings import Address
from recallstore._steps import Attempt, NoResponse, Response, Steps, T
from recallstore._threads import DaemonThreadPool

HTTP_ERRORS = (
    httpcore2.TimeoutException,
    httpcore2.NetworkError,
    httpcore2.RemoteProtocolError,
    ssl.SSLError,
)

Connection = TypeVar("Connection", httpcore2.HTTPConnection, httpcore2.AsyncHTTPConnection)


@dataclass(frozen=True)
class TransportOptions:
    authority: AuthorityFile | None
    max_concurrency: int
    timeout_s: float

    def build_queue_error(self) -> UnavailableError:
        return UnavailableError(
            f"the call waited {self.timeout_s} s for other calls to end; "
            f"max_concurrency is {self.max_concurrency}",
            "unavailable",
        )


class ConnectionPool(Generic[Connection]):
    """The idle connections. httpcore2's own pool visits all of them twice for each request."""

    def __init__(self, connection_type: type[Connection], options: TransportOptions) -> None:
        self._connection_type: type[Connection] = connection_type
        self._authority = options.authority
        self._idle: dict[Address, list[Connection]] = defaultdict(list)

    def take_connection(self, address: Address) -> Connection:
        try:
            return self._idle[address].pop()
        except IndexError:
            origin = build_url(address, b"/").origin
            ssl_context = self._authority.load_context() if self._authority else None
            return self._connection_type(origin, ssl_context=ssl_context)

    def release_connection(self, address: Address, connection: Connection) -> None:
        if connection.is_available():
            self._idle[address].append(connection)

    def take_all_connections(self) -> list[Connection]:
        idle, self._idle = self._idle, defaultdict(list)
        return [connection for connections in idle.values() for connection in connections]


def build_url(address: Address, target: bytes) -> httpcore2.URL:
    return httpcore2.URL(scheme=address.scheme, host=address.host, port=address.port, target=target)


def build_request_arguments(attempt: Attempt) -> dict[str, Any]:
    return {
        "method": attempt.method,
        "url": build_url(attempt.address, attempt.target),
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


class ProcessPools(NamedTuple):
    connections: ConnectionPool[httpcore2.HTTPConnection]
    calls: threading.Semaphore
    threads: DaemonThreadPool


class BlockingTransport:
    def __init__(self, options: TransportOptions) -> None:
        self._options = options
        # A forked process that shared a connection could read its parent's response.
        self._pools: dict[int, ProcessPools] = {}

    def run_steps(self, steps: Steps[T]) -> T:
        raise_if_cancelled()
        _, semaphore, threads = self._get_pools()
        if not semaphore.acquire(timeout=self._options.timeout_s):
            raise self._options.build_queue_error()
        attempts = ThreadAttemptGroup(self.send_attempt, threads)
        try:
            step = next(steps)
            while True:
                # The check follows the choice of a key, so every sent key precedes a cancellation.
                raise_if_cancelled()
                completion = attempts.wait_for_completion(step)
                raise_if_cancelled()
                step = steps.send(completion)
        except StopIteration as stop:
            return cast(T, stop.value)
        finally:
            steps.close()
            attempts.abandon_all_except(())
            semaphore.release()

    def send_attempt(self, attempt: Attempt) -> Response | NoResponse:
        pool = self._get_pools().connections
        while True:
            connection = pool.take_connection(attempt.address)
            try:
                response = connection.request(**build_request_arguments(attempt))
            except httpcore2.ConnectionNotAvailable:
                continue  # The replica has closed this idle connection, and nothing was sent.
            except HTTP_ERRORS as error:
                return convert_error(error)
            finally:
                pool.release_connection(attempt.address, connection)
            return Response(response.status, response.headers, response.content)

    def close(self) -> None:
        pool = self._get_pools().connections
        for connection in pool.take_all_connections():
            connection.close()

    def _get_pools(self) -> ProcessPools:
        if (process_id := os.getpid()) not in self._pools:
            pool = ConnectionPool(httpcore2.HTTPConnection, self._options)
            semaphore = threading.Semaphore(self._options.max_concurrency)
            self._pools.setdefault(process_id, ProcessPools(pool, semaphore, DaemonThreadPool()))
        return self._pools[process_id]


class AsyncTransport:
    def __init__(self, options: TransportOptions) -> None:
        self._options = options
        self._attempt_tasks: set[asyncio.Task[None]] = set()
        # A connection works only in the process and the event loop that opened it.
        self._pools: dict[
            tuple[int, asyncio.AbstractEventLoop],
            tuple[ConnectionPool[httpcore2.AsyncHTTPConnection], asyncio.Semaphore],
        ] = {}

    async def run_steps(self, steps: Steps[T]) -> T:
        _, semaphore = self._get_pool()
        try:
            async with asyncio.timeout(self._options.timeout_s if semaphore.locked() else None):
                await semaphore.acquire()
        except TimeoutError:
            raise self._options.build_queue_error() from None
        attempts = TaskAttemptGroup(self.send_attempt, self._attempt_tasks)
        try:
            step = next(steps)
            while True:
                step = steps.send(await attempts.wait_for_completion(step))
        except StopIteration as stop:
            return cast(T, stop.value)
        finally:
            steps.close()
            attempts.abandon_all_except(())
            semaphore.release()

    async def send_attempt(self, attempt: Attempt) -> Response | NoResponse:
        pool, _ = self._get_pool()
        while True:
            connection = pool.take_connection(attempt.address)
            try:
                response = await connection.request(**build_request_arguments(attempt))
            except httpcore2.ConnectionNotAvailable:
                continue  # The replica has closed this idle connection, and nothing was sent.
            except HTTP_ERRORS as error:
                return convert_error(error)
            finally:
                pool.release_connection(attempt.address, connection)
            return Response(response.status, response.headers, response.content)

    async def aclose(self) -> None:
        loop = asyncio.get_running_loop()
        tasks = [task for task in list(self._attempt_tasks) if task.get_loop() is loop]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        pool, _ = self._get_pool()
        for connection in pool.take_all_connections():
            await connection.aclose()

    def _get_pool(self) -> tuple[ConnectionPool[httpcore2.AsyncHTTPConnection], asyncio.Semaphore]:
        if (key := (os.getpid(), asyncio.get_running_loop())) not in self._pools:
            for process_id, loop in list(self._pools):
                if loop.is_closed():
                    self._pools.pop((process_id, loop), None)
            pool = ConnectionPool(httpcore2.AsyncHTTPConnection, self._options)
            self._pools[key] = pool, asyncio.Semaphore(self._options.max_concurrency)
        return self._pools[key]
