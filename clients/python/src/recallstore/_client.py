"""The blocking and the asynchronous client: the operations of `Session` on a transport."""

import copy
import dataclasses
import functools
import inspect
import math
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, get_args

from recallstore._dispatch import Dispatcher
from recallstore._embedding import Embed, EmbeddingPlan
from recallstore._inputs import Durability
from recallstore._session import Page, Session
from recallstore._settings import FilePath, Urls, load_settings
from recallstore._steps import Steps, T
from recallstore._token import SessionToken
from recallstore._transport import AsyncTransport, BlockingTransport, TransportOptions

P = ParamSpec("P")
Transport = TypeVar("Transport", BlockingTransport, AsyncTransport)


class BaseClient(Generic[Transport]):
    _transport_type: type[Transport]

    def __init__(
        self,
        urls: Urls | None = None,
        api_key: str | None = None,
        *,
        directory: FilePath | None = None,
        region: str | None = None,
        direct_routing: bool = False,
        ca_file: FilePath | None = None,
        token: str = "",
        durability: Durability = "replica",
        timeout: float = 10.0,
        max_concurrency: int = 32,
        embed: Embed | None = None,
    ) -> None:
        """Creates a client without contacting a replica.

        Args:
            urls: Replica URLs, nearest first, or a mapping from each region to its URLs.
                The default is `RECALLSTORE_URL`, or else the members in `directory`.
            api_key: The default is `RECALLSTORE_API_KEY`, or else the admin key in `directory`.
            directory: A local cluster. The default is `RECALLSTORE_DIR`, or else `./cluster`.
            region: The region to prefer. The default is the first.
            direct_routing: Whether to send each request straight to a member of its shard, whose
                URL must be reachable. Otherwise the replicas at `urls` forward it.
            ca_file: The cluster's `ca.crt`. The default is `RECALLSTORE_CA_CERT`, or else the one
                in `directory`, or else the system's certificate store.
            token: The token of a session to continue.
            durability: Where a write's second copy must be: on any `replica` or in another
                `region`.
            timeout: Seconds for one request with all of its attempts.
            max_concurrency: The number of calls in flight. Others wait for up to `timeout`.
            embed: Returns an embedding for each text of a list. It is applied to the `text` of each
                write and search that has no `embedding`.
        """
        if not 0 < timeout < math.inf:
            raise ValueError(f"timeout is {timeout}, but must be positive and finite")
        if max_concurrency < 1:
            raise ValueError(f"max_concurrency is {max_concurrency}, but must be at least 1")
        settings = load_settings(urls, api_key, directory, region, ca_file, direct_routing)
        self._session = Session(Dispatcher(settings, timeout), SessionToken(token), durability)
        options = TransportOptions(settings.authority, max_concurrency, timeout)
        self._transport: Transport = self._transport_type(options)
        self._owns_transport = True
        self._embed = embed

    @property
    def token(self) -> str:
        """The session's state. A client that starts from it sees all writes of this session."""
        return self._session.export_token()

    def create_session(self, token: str = "") -> Self:
        """Returns a client that has its own `token` and shares this client's connections."""
        client = copy.copy(self)
        client._session = dataclasses.replace(self._session, token=SessionToken(token))
        client._owns_transport = False
        return client


def set_return_annotation(method: Callable[..., Any], iterator_type: Any = None) -> None:
    """Makes `help` show the result of `method`, instead of the `Steps` of the operation it wraps.

    With `iterator_type`, the result is such an iterator over the items of the operation's `Page`.
    """
    signature = inspect.signature(method)
    result_type = get_args(signature.return_annotation)[-1]
    if iterator_type is not None:
        result_type = iterator_type[get_args(result_type)]
    vars(method)["__signature__"] = signature.replace(return_annotation=result_type)


def wrap_blocking_call(
    operation: Callable[Concatenate[Session, P], Steps[T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(operation)
    def run_call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        if self._embed is not None:
            args, kwargs = EmbeddingPlan(operation, args, kwargs).run_blocking(self._embed)
        return self._transport.run_steps(operation(self._session, *args, **kwargs))

    set_return_annotation(run_call)
    return run_call


def wrap_blocking_listing(
    operation: Callable[Concatenate[Session, P], Steps[Page[T]]],
) -> Callable[Concatenate["Client", P], Iterator[T]]:
    @functools.wraps(operation)
    def iterate_items(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        steps: Steps[Page[T]] | None = operation(self._session, *args, **kwargs)
        while steps:
            page = self._transport.run_steps(steps)
            yield from page.items
            steps = page.fetch_next() if page.fetch_next else None

    set_return_annotation(iterate_items, Iterator)
    return iterate_items


def wrap_async_call(
    operation: Callable[Concatenate[Session, P], Steps[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    @functools.wraps(operation)
    async def run_call(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        if self._embed is not None:
            args, kwargs = await EmbeddingPlan(operation, args, kwargs).run_async(self._embed)
        return await self._transport.run_steps(operation(self._session, *args, **kwargs))

    set_return_annotation(run_call)
    return run_call


def wrap_async_listing(
    operation: Callable[Concatenate[Session, P], Steps[Page[T]]],
) -> Callable[Concatenate["AsyncClient", P], AsyncIterator[T]]:
    @functools.wraps(operation)
    async def iterate_items(
        self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs
    ) -> AsyncIterator[T]:
        steps: Steps[Page[T]] | None = operation(self._session, *args, **kwargs)
        while steps:
            page = await self._transport.run_steps(steps)
            for item in page.items:
                yield item
            steps = page.fetch_next() if page.fetch_next else None

    set_return_annotation(iterate_items, AsyncIterator)
    return iterate_items


class Client(BaseClient[BlockingTransport]):
    """A session that sees its own writes on every replica. Threads may share it.

    Every write also takes `idempotency_key` and `durability`. In metadata and filters, NumPy values
    become numbers and lists, and a `datetime` with a time zone becomes an RFC 3339 string.

    A call is also sent to the next replica if its own is silent for about 20 ms. After about 350 ms
    or a failure, that replica's assistants move until it answers again. The logger `recallstore`
    reports each failed attempt at level `DEBUG`.

    Before any session of this client updates an id, the client repeats an earlier put of that id
    whose outcome is unknown. If that put shares a batch with a delete, or a delete by filter has
    followed it, the update raises `UnavailableError` until the caller repeats the write. The client
    remembers such writes for an hour, up to 64 MiB.
    """

    _transport_type = BlockingTransport

    add_memory = wrap_blocking_call(Session.add_memory)
    put_memory = wrap_blocking_call(Session.put_memory)
    update_memory = wrap_blocking_call(Session.update_memory)
    delete_memory = wrap_blocking_call(Session.delete_memory)
    write_batch = wrap_blocking_call(Session.write_batch)
    delete_matching = wrap_blocking_call(Session.delete_matching)
    erase_assistant = wrap_blocking_call(Session.erase_assistant)
    get_memory = wrap_blocking_call(Session.get_memory)
    trace_memory = wrap_blocking_call(Session.trace_memory)
    search_memories = wrap_blocking_call(Session.search_memories)
    count_memories = wrap_blocking_call(Session.count_memories)
    list_memories = wrap_blocking_listing(Session.list_memories)
    list_assistants = wrap_blocking_listing(Session.list_assistants)
    list_conflicts = wrap_blocking_listing(Session.list_conflicts)
    create_idempotency_key = wrap_blocking_call(Session.create_idempotency_key)

    def close(self) -> None:
        """Closes the connections, unless this client is from `create_session`."""
        if self._owns_transport:
            self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class AsyncClient(BaseClient[AsyncTransport]):
    """A session that sees its own writes on every replica. asyncio tasks may share it."""

    _transport_type = AsyncTransport

    add_memory = wrap_async_call(Session.add_memory)
    put_memory = wrap_async_call(Session.put_memory)
    update_memory = wrap_async_call(Session.update_memory)
    delete_memory = wrap_async_call(Session.delete_memory)
    write_batch = wrap_async_call(Session.write_batch)
    delete_matching = wrap_async_call(Session.delete_matching)
    erase_assistant = wrap_async_call(Session.erase_assistant)
    get_memory = wrap_async_call(Session.get_memory)
    trace_memory = wrap_async_call(Session.trace_memory)
    search_memories = wrap_async_call(Session.search_memories)
    count_memories = wrap_async_call(Session.count_memories)
    list_memories = wrap_async_listing(Session.list_memories)
    list_assistants = wrap_async_listing(Session.list_assistants)
    list_conflicts = wrap_async_listing(Session.list_conflicts)
    create_idempotency_key = wrap_async_call(Session.create_idempotency_key)

    async def aclose(self) -> None:
        """Closes the connections, unless this client is from `create_session`."""
        if self._owns_transport:
            await self._transport.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()
