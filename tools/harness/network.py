"""TCP proxies on every peer link. They run in child processes, controlled by shared memory."""

import asyncio
import contextlib
import ctypes
import functools
import itertools
import multiprocessing
import socket
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from multiprocessing.synchronize import Lock

from tools.harness.recording import Recorder

LOOPBACK = "127.0.0.1"
UNLIMITED_BYTES = 1 << 62
PROXIES_PER_PROCESS = 16
POLL_INTERVAL_S = 0.05
CHUNK_BYTES = 64 << 10
LIMITED_CHUNK_BYTES = 8 << 10
# A proxy that wakes late can use this much of the bottleneck's idle time.
BURST_S = 0.05
# Heartbeats keep a control connection from being idle for this long.
MIN_IDLE_S = 0.5

Link = tuple[str, str]
"""One direction of traffic: (sender, receiver), whichever of them dialed."""


class LinkState(ctypes.Structure):
    _fields_ = (
        ("byte_limit", ctypes.c_int64),
        ("reset_count", ctypes.c_int64),
        ("is_reset", ctypes.c_bool),
        ("forwarded_bytes", ctypes.c_int64),
        ("blocked_count", ctypes.c_int64),
        ("delay_s", ctypes.c_double),
        ("is_limited", ctypes.c_bool),
        ("idle_drop_time", ctypes.c_double),
    )


@dataclass
class Bottleneck:
    """The bandwidth that all connections of the limited links share, across proxy processes."""

    bytes_per_second: ctypes.c_double
    busy_until: ctypes.c_double
    lock: Lock

    async def transmit_bytes(self, byte_count: int) -> None:
        with self.lock:
            start = max(self.busy_until.value, time.monotonic() - BURST_S)
            end = self.busy_until.value = start + byte_count / self.bytes_per_second.value
        await asyncio.sleep(end - time.monotonic())


@dataclass
class Proxy:
    """Forwards the connections that one replica dials to one peer."""

    listener: socket.socket
    target_port: int
    outbound_index: int
    inbound_index: int


class Network:
    def __init__(self, peer_ports: Mapping[str, int], recorder: Recorder | None = None) -> None:
        self._recorder = recorder
        self.peer_ports = dict(peer_ports)
        # The two directions of a pair are adjacent, so that one process updates their counters.
        pairs = itertools.combinations(peer_ports, 2)
        self.links: list[Link] = [link for a, b in pairs for link in ((a, b), (b, a))]
        context = multiprocessing.get_context("spawn")
        states = context.RawArray(LinkState, len(self.links))
        self._states: dict[Link, LinkState] = dict(zip(self.links, states, strict=True))
        self.heal_links()
        rate, busy_until = (context.RawValue(ctypes.c_double) for _ in range(2))
        self._bottleneck = Bottleneck(rate, busy_until, context.Lock())
        self.proxy_ports: dict[Link, int] = {}
        proxies = []
        for index, link in enumerate(self.links):
            listener = socket.create_server((LOOPBACK, 0))
            self.proxy_ports[link] = listener.getsockname()[1]
            proxies.append(Proxy(listener, peer_ports[link[1]], index, index ^ 1))
        self._processes = []
        for index in range(0, len(proxies), PROXIES_PER_PROCESS):
            arguments = (proxies[index : index + PROXIES_PER_PROCESS], states, self._bottleneck)
            self._processes.append(context.Process(target=run_proxies, args=arguments, daemon=True))
            self._processes[-1].start()
        for proxy in proxies:
            proxy.listener.close()

    def set_delay(self, link: Link, delay_s: float) -> None:
        self._states[link].delay_s = delay_s

    def rename_endpoint(self, old_name: str, new_name: str) -> None:
        """Assigns the peer port and the proxies of `old_name` to `new_name`."""
        names = {old_name: new_name}
        self.links = [(names.get(a, a), names.get(b, b)) for a, b in self.links]
        self._states = dict(zip(self.links, self._states.values(), strict=True))
        self.proxy_ports = dict(zip(self.links, self.proxy_ports.values(), strict=True))
        self.peer_ports[new_name] = self.peer_ports.pop(old_name)

    def silence_links(self, links: Iterable[Link], after_bytes: int = 0) -> None:
        """Holds data and closes until the heal, as TCP does when packets are dropped."""
        for link in self._record_state(links, "cut"):
            state = self._states[link]
            state.byte_limit = state.forwarded_bytes + after_bytes
            state.is_reset = False

    def reset_links(self, links: Iterable[Link]) -> None:
        for link in self._record_state(links, "cut"):
            self._states[link].byte_limit = 0
            self._states[link].is_reset = True
            self._states[link].reset_count += 1

    def drop_idle_connections(self, links: Iterable[Link]) -> None:
        """As in a firewall, each existing connection discards all bytes once it has been idle."""
        for link in links:
            self._states[link].idle_drop_time = time.monotonic()

    def heal_links(self, links: Iterable[Link] | None = None) -> None:
        for link in self._record_state(self.links if links is None else links, "reachable"):
            state = self._states[link]
            state.byte_limit = UNLIMITED_BYTES
            state.is_reset = False

    def _record_state(self, links: Iterable[Link], state: str) -> list[Link]:
        links = list(links)
        if self._recorder:
            self._recorder.record_control("reachability", links=links, state=state)
        return links

    @contextlib.contextmanager
    def limit_bandwidth(self, links: list[Link], bytes_per_second: float) -> Iterator[None]:
        """All connections of `links` share the rate, as on one line between two sites."""
        self._bottleneck.bytes_per_second.value = bytes_per_second
        for link in links:
            self._states[link].is_limited = True
        yield
        for link in links:
            self._states[link].is_limited = False

    def get_forwarded_bytes(self, links: Iterable[Link] | None = None) -> int:
        return sum(self._states[link].forwarded_bytes for link in links or self.links)

    def get_blocked_count(self) -> int:
        return sum(state.blocked_count for state in self._states.values())

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.join()


def run_proxies(
    proxies: list[Proxy], states: "ctypes.Array[LinkState]", bottleneck: Bottleneck
) -> None:
    async def serve_until_orphaned() -> None:
        for proxy in proxies:
            directions = states[proxy.outbound_index], states[proxy.inbound_index]
            handler = functools.partial(proxy_connection, proxy, bottleneck, *directions)
            await asyncio.start_server(handler, sock=proxy.listener)
        parent = multiprocessing.parent_process()
        assert parent is not None
        await asyncio.to_thread(parent.join)

    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve_until_orphaned())


async def proxy_connection(
    proxy: Proxy,
    bottleneck: Bottleneck,
    outbound: LinkState,
    inbound: LinkState,
    dialer_reader: asyncio.StreamReader,
    dialer_writer: asyncio.StreamWriter,
) -> None:
    writers = [dialer_writer]
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(raise_on_reset(outbound, inbound))
            # A TCP handshake needs both directions.
            await wait_for_allowance(outbound)
            await wait_for_allowance(inbound)
            target_reader, target_writer = await asyncio.open_connection(
                LOOPBACK, proxy.target_port
            )
            writers.append(target_writer)
            for reader, writer, state in (
                (dialer_reader, target_writer, outbound),
                (target_reader, dialer_writer, inbound),
            ):
                queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(maxsize=256)
                tasks.create_task(receive_chunks(reader, queue, state, bottleneck))
                tasks.create_task(send_chunks(queue, writer, state))
    except* OSError:
        pass
    finally:
        for writer in writers:
            if outbound.is_reset or inbound.is_reset:
                writer.transport.abort()
            else:
                writer.close()


async def raise_on_reset(outbound: LinkState, inbound: LinkState) -> None:
    while not (outbound.is_reset or inbound.is_reset):
        await asyncio.sleep(POLL_INTERVAL_S)
    outbound.blocked_count += 1
    raise ConnectionResetError


async def wait_for_allowance(state: LinkState) -> int:
    while (allowed_bytes := int(state.byte_limit - state.forwarded_bytes)) <= 0:
        state.blocked_count += 1
        await asyncio.sleep(POLL_INTERVAL_S)
    return allowed_bytes


async def receive_chunks(
    reader: asyncio.StreamReader,
    queue: asyncio.Queue[tuple[float, bytes]],
    state: LinkState,
    bottleneck: Bottleneck,
) -> None:
    delay_s = state.delay_s
    with contextlib.suppress(OSError):
        while chunk := await reader.read(LIMITED_CHUNK_BYTES if state.is_limited else CHUNK_BYTES):
            if state.is_limited:
                await bottleneck.transmit_bytes(len(chunk))
            await queue.put((time.monotonic() + delay_s, chunk))
    await queue.put((time.monotonic() + delay_s, b""))


async def send_chunks(
    queue: asyncio.Queue[tuple[float, bytes]], writer: asyncio.StreamWriter, state: LinkState
) -> None:
    initial_reset_count = state.reset_count
    start_time = previous_due_time = time.monotonic()
    while True:
        due_time, chunk = await queue.get()
        if start_time < state.idle_drop_time and due_time > previous_due_time + MIN_IDLE_S:
            while chunk:
                _, chunk = await queue.get()
        previous_due_time = due_time
        if (remaining_s := due_time - time.monotonic()) > 0:
            await asyncio.sleep(remaining_s)
        if not chunk:
            await wait_for_allowance(state)
            raise ConnectionAbortedError
        while chunk:
            byte_count = min(len(chunk), await wait_for_allowance(state))
            # `raise_on_reset` can miss a reset that is shorter than `POLL_INTERVAL_S`.
            if state.reset_count != initial_reset_count:
                raise ConnectionResetError
            state.forwarded_bytes += byte_count
            writer.write(chunk[:byte_count])
            chunk = chunk[byte_count:]
            await writer.drain()
