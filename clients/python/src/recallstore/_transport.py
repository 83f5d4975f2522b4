"""Performs steps, with blocking calls or with asyncio.

A path is sent as it is, no redirect is followed, no proxy variable is read, and no request that was
sent is repeated. A higher-level client would resolve the memory id `..` to another route.
"""

import asyncio
import os
import ssl
import threading
from collections import defaultdict
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar, cast

import httpcore2

from recallstore._attempt_groups import TaskAttemptGroup, ThreadAttemptGroup
from recallstore._authority import AuthorityFile
from recallstore._cancellation import raise_if_cancelled
from recallstore._connections import AsyncConnection, BlockingConnection
from recallstore._errors import UnavailableError
from recallstore._http import encode_request
from recallstore._settings import Address
from recallstore._steps import Attempt, NoResponse, Response, Steps, T
from recallstore._threads import DaemonThreadPool

HTTP_ERRORS = (
    httpcore2.TimeoutException,
    httpcore2.NetworkError,
    httpcore2.RemoteProtocolError,
    ssl.SSLError,
)

Connection = TypeVar("Connection", BlockingConnection, AsyncConnection)


@dataclass(frozen=True)
class TransportOptions:
    authority: AuthorityFile | None
    max_concurrency: int
    timeout_s: float

    def load_tls_context(self, address: Address) -> ssl.SSLContext | None:
        if address.scheme != b"https":
            return None
        authority = self.authority
        context = authority.load_context() if authority else httpcore2.default_ssl_context()
        context.set_alpn_protocols(["http/1.1"])
        return context

    def build_queue_error(self) -> UnavailableError:
        return UnavailableError(
            f"the call waited {self.timeout_s} s for other calls to end; "
            f"max_concurrency is {self.max_concurrency}",
            "unavailable",
        )


class ConnectionPool(Generic[Connection]):
    """The idle connections."""

    def __init__(self) -> None:
        self._idle: dict[Address, list[Connection]] = defaultdict(list)

    def take_connection(self, address: Address) -> Connection | None:
        while True:
            try:
                connection = self._idle[address].pop()
            except IndexError:
                return None
            if not connection.is_stale():
                return connection
            connection.close()

    def release_connection(self, address: Address, connection: Connection) -> None:
        if connection.is_open:
            self._idle[address].append(connection)

    def take_all_connections(self) -> list[Connection]:
        idle, self._idle = self._idle, defaultdict(list)
        return [connection for connections in idle.values() for connection in connections]


def convert_error(error: Exception) -> NoResponse:
    return NoResponse(
        cause=str(error) or type(error).__name__,
        was_sent=not isinstance(error, httpcore2.ConnectError | httpcore2.ConnectTimeout),
        is_timeout=isinstance(error, httpcore2.TimeoutException),
    )


class ProcessPools(NamedTuple):
    connections: ConnectionPool[BlockingConnection]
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
        pool, request = self._get_pools().connections, encode_request(attempt)
        address, timeout_s = attempt.address, attempt.timeout_s
        try:
            connection = pool.take_connection(address) or BlockingConnection(
                address, self._options.load_tls_context(address), timeout_s
            )
            response = connection.send_request(request, timeout_s)
        except HTTP_ERRORS as error:
            return convert_error(error)
        pool.release_connection(address, connection)
        return response

    def close(self) -> None:
        pool = self._get_pools().connections
        for connection in pool.take_all_connections():
            connection.close()

    def _get_pools(self) -> ProcessPools:
        if (process_id := os.getpid()) not in self._pools:
            pool = ConnectionPool[BlockingConnection]()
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
            tuple[ConnectionPool[AsyncConnection], asyncio.Semaphore],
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
        (pool, _), request = self._get_pool(), encode_request(attempt)
        address, timeout_s = attempt.address, attempt.timeout_s
        try:
            connection = pool.take_connection(address) or await AsyncConnection.connect(
                address, self._options.load_tls_context(address), timeout_s
            )
            response = await connection.send_request(request, timeout_s)
        except HTTP_ERRORS as error:
            return convert_error(error)
        pool.release_connection(address, connection)
        return response

    async def aclose(self) -> None:
        loop = asyncio.get_running_loop()
        tasks = [task for task in list(self._attempt_tasks) if task.get_loop() is loop]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        pool, _ = self._get_pool()
        for connection in pool.take_all_connections():
            connection.close()
        await asyncio.sleep(0)

    def _get_pool(self) -> tuple[ConnectionPool[AsyncConnection], asyncio.Semaphore]:
        if (key := (os.getpid(), asyncio.get_running_loop())) not in self._pools:
            for process_id, loop in list(self._pools):
                if loop.is_closed():
                    self._pools.pop((process_id, loop), None)
            pool = ConnectionPool[AsyncConnection]()
            self._pools[key] = pool, asyncio.Semaphore(self._options.max_concurrency)
        return self._pools[key]
