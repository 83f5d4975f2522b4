"""The framing of responses and the reuse of connections, against a scripted TCP server."""

import asyncio
import contextlib
import functools

import pytest

from recallstore._settings import parse_address
from recallstore._steps import Attempt, NoResponse
from recallstore._transport import AsyncTransport, BlockingTransport, TransportOptions

OK = b"HTTP/1.1 200 OK\r\n"
COMPLETE = OK + b"Content-Length: 4\r\n\r\nbody"
CHUNKED = OK + b"Transfer-Encoding: chunked\r\n\r\n1\r\nb\r\n3\r\nody\r\n"


class Server:
    """Answers each request with `pieces`. `None` closes the connection."""

    def __init__(self, pieces, delay_s):
        self.pieces, self.delay_s = pieces, delay_s
        self.heads, self.writers = [], []

    async def handle_connection(self, reader, writer):
        self.writers.append(writer)
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                self.heads.append(await reader.readuntil(b"\r\n\r\n"))
                for piece in self.pieces:
                    if piece is None:
                        writer.close()
                        return
                    writer.write(piece)
                    await asyncio.sleep(self.delay_s)


@pytest.fixture(params=[BlockingTransport, AsyncTransport])
def start_server(request):
    @contextlib.asynccontextmanager
    async def start_scripted_server(*pieces, delay_s=0):
        server, transport = Server(pieces, delay_s), request.param(TransportOptions(None, 1, 60))
        is_async = isinstance(transport, AsyncTransport)
        send = transport.send_attempt
        send = send if is_async else functools.partial(asyncio.to_thread, send)
        listener = await asyncio.start_server(server.handle_connection, "127.0.0.1", 0)
        server.port = listener.sockets[0].getsockname()[1]
        address = parse_address(f"http://127.0.0.1:{server.port}")

        def send_attempt(target=b"/", headers=(), body=None, timeout_s=60):
            return send(Attempt(address, b"POST", target, list(headers), body, timeout_s, print))

        server.send_attempt, server.listener = send_attempt, listener
        try:
            yield server
        finally:
            await transport.aclose() if is_async else transport.close()
            listener.close()
            for writer in server.writers:
                writer.close()

    return start_scripted_server


@pytest.mark.parametrize(
    ("pieces", "connection_count"),
    [
        ([COMPLETE], 1),
        ([bytes([byte]) for byte in COMPLETE], 1),
        ([CHUNKED, b"0\r\n\r\n"], 1),
        ([b"HTTP/1.1 103 Early Hints\r\nLink: x\r\n\r\n", COMPLETE], 1),
        ([OK + b"Connection: close\r\nContent-Length: 4\r\n\r\nbody"], 2),
        ([b"HTTP/1.0 200 OK\r\n\r\nbo", b"dy", None], 2),
        ([COMPLETE + b"garbage"], 2),
        ([COMPLETE + COMPLETE.replace(b"body", b"evil")], 2),
        ([COMPLETE + OK], 2),
    ],
)
async def test_connection_is_reused_only_after_a_clean_response(
    start_server, pieces, connection_count
):
    async with start_server(*pieces) as server:
        for _ in range(2):
            response = await server.send_attempt()
            assert (response.status, response.body) == (200, b"body")
            assert not response.find_header(b"link")
        assert len(server.writers) == connection_count


@pytest.mark.parametrize(
    "pieces",
    [
        [None],
        [OK, None],
        [COMPLETE[:-1], None],
        [CHUNKED, None],
        [b"SSH-2.0\r\n"],
        [OK, b"Name: " + b"x" * (200 << 10)],
    ],
)
async def test_incomplete_or_invalid_response_leaves_the_outcome_unknown(start_server, pieces):
    async with start_server(*pieces) as server:
        result = await server.send_attempt()
        assert isinstance(result, NoResponse)
        assert (result.was_sent, result.is_timeout, len(server.heads)) == (True, False, 1)


async def test_idle_connection_that_the_server_closed_is_replaced(start_server):
    async with start_server(COMPLETE) as server:
        await server.send_attempt()
        server.writers[0].close()
        await server.writers[0].wait_closed()
        assert (await server.send_attempt()).body == b"body"


async def test_refused_connection_is_not_sent(start_server):
    async with start_server() as server:
        server.listener.close()
        assert not (await server.send_attempt()).was_sent


async def test_connection_is_not_reused_after_a_timeout(start_server):
    async with start_server() as server:
        result = await server.send_attempt(timeout_s=1)
        assert (result.was_sent, result.is_timeout) == (True, True)
        server.pieces = [COMPLETE]
        assert (await server.send_attempt()).body == b"body"
        assert len(server.writers) == 2


async def test_socket_timeout_restarts_with_each_byte(start_server):
    async with start_server(*(bytes([byte]) for byte in COMPLETE), delay_s=0.06) as server:
        assert (await server.send_attempt(timeout_s=2)).body == b"body"


async def test_request_has_its_host_and_length(start_server):
    async with start_server(COMPLETE) as server:
        await server.send_attempt(b"/a/..?b", [(b"Name", b"value")], b"")
        expected = b"POST /a/..?b HTTP/1.1\r\nHost: 127.0.0.1:%d\r\nName: value\r\n" % server.port
        assert server.heads == [expected + b"Content-Length: 0\r\n\r\n"]


@pytest.mark.parametrize(("target", "value"), [(b"/ a", b"v"), (b"/\n", b"v"), (b"/", b"v\rA: b")])
async def test_request_that_would_break_its_framing_is_not_sent(start_server, target, value):
    async with start_server(COMPLETE) as server:
        with pytest.raises(ValueError, match="line break"):
            await server.send_attempt(target, [(b"Name", value)])
        assert not server.writers
