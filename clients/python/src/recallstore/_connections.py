"""Connections that carry one request at a time, and raise the exceptions of httpcore2.

A timeout limits each wait for the network. A failed or interrupted request closes its connection.
"""

import asyncio
import select
import socket
import ssl
import sys
from typing import Self, cast

import aiohappyeyeballs
import httpcore2

from recallstore._http import ResponseParser
from recallstore._settings import Address
from recallstore._steps import Response

READ_BUFFER_BYTES = 64 << 10
# How long one address of a host is tried alone, as RFC 8305 recommends.
HAPPY_EYEBALLS_DELAY_S = 0.25


def is_readable(descriptor: int) -> bool:
    if sys.platform == "win32":
        return bool(select.select([descriptor], [], [], 0)[0])
    # On other systems, `select` refuses descriptors above 1,023.
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    return bool(poller.poll(0))


class BlockingConnection:
    def __init__(self, address: Address, context: ssl.SSLContext | None, timeout_s: float) -> None:
        host = address.host.decode()
        self._stream = httpcore2.SyncBackend().connect_tcp(host, address.get_port(), timeout_s)
        if context:
            self._stream = self._stream.start_tls(context, host, timeout_s)
        self._descriptor: int = self._stream.get_extra_info("socket").fileno()
        self._parser = ResponseParser()
        self.is_open = True

    def is_stale(self) -> bool:
        """Whether the replica has closed this idle connection."""
        return is_readable(self._descriptor)

    def send_request(self, request: bytes, timeout_s: float) -> Response:
        is_reusable = False
        try:
            try:
                self._stream.write(request, timeout_s)
                is_sent = True
            except httpcore2.WriteError:
                # A proxy can refuse a request, and close the connection, before the body's end.
                is_sent = False
            response = None
            while response is None:
                response = self._parser.parse_data(self._stream.read(READ_BUFFER_BYTES, timeout_s))
            is_reusable = is_sent and self._parser.is_reusable
            return response
        finally:
            if not is_reusable:
                self.close()

    def close(self) -> None:
        self.is_open = False
        self._stream.close()


async def connect_socket(host: str, port: int) -> socket.socket:
    try:
        # An IP address must not wait for a thread of the loop's executor.
        infos = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        infos = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return await aiohappyeyeballs.start_connection(
        infos, happy_eyeballs_delay=HAPPY_EYEBALLS_DELAY_S
    )


class AsyncConnection(asyncio.BufferedProtocol):
    """Reads only during a request, so a forked copy of the event loop cannot take a response."""

    _tcp_transport: asyncio.Transport
    _transport: asyncio.Transport
    """The TLS layer, if there is one."""
    _timer: asyncio.TimerHandle

    def __init__(self) -> None:
        self.is_open = True
        self._loop = asyncio.get_running_loop()
        self._parser = ResponseParser()
        self._buffer = memoryview(bytearray(READ_BUFFER_BYTES))
        self._response: asyncio.Future[Response | Exception] | None = None
        self._progressed_at = 0.0
        self._unsent_byte_count = 0

    @classmethod
    async def connect(
        cls, address: Address, context: ssl.SSLContext | None, timeout_s: float
    ) -> Self:
        self, host = cls(), address.host.decode()
        try:
            async with asyncio.timeout(timeout_s):
                tcp_socket = await connect_socket(host, address.get_port())
                transport, _ = await self._loop.create_connection(lambda: self, sock=tcp_socket)
                self._transport = self._tcp_transport = transport
                if context:
                    tls = await self._loop.start_tls(transport, self, context, server_hostname=host)
                    self._transport = cast(asyncio.Transport, tls)
        except TimeoutError:
            raise httpcore2.ConnectTimeout("timed out") from None
        except OSError as error:
            raise httpcore2.ConnectError(str(error)) from None
        if not self.is_open or self._tcp_transport.is_closing():
            self.close()
            raise httpcore2.ConnectError("the connection closed before the request")
        return self

    def is_stale(self) -> bool:
        """Whether the replica has closed this idle connection."""
        transport = self._tcp_transport
        if not self.is_open or transport.is_closing():
            return True
        return is_readable(transport.get_extra_info("socket").fileno())

    async def send_request(self, request: bytes, timeout_s: float) -> Response:
        is_reusable = False
        self._response = self._loop.create_future()
        self._progressed_at = self._loop.time()
        self._timer = self._loop.call_later(timeout_s, self._check_progress, timeout_s)
        try:
            self._transport.write(request)
            self._unsent_byte_count = self._tcp_transport.get_write_buffer_size()
            self._tcp_transport.resume_reading()
            result = await self._response
            if isinstance(result, Exception):
                raise result
            is_reusable = self.is_open and self._parser.is_reusable and not self._has_unsent_bytes()
            return result
        finally:
            self._response = None
            self._timer.cancel()
            if is_reusable:
                self._tcp_transport.pause_reading()
            else:
                self.close()

    def close(self) -> None:
        """The socket closes in the loop's next iteration."""
        self.is_open = False
        if not self._loop.is_closed():
            self._tcp_transport.abort()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._progressed_at = self._loop.time()
        self._parse_data(self._buffer[:nbytes])

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        if exc:
            self._finish_request(httpcore2.ReadError(str(exc)))
        else:
            self._parse_data(b"")

    def _parse_data(self, data: bytes | memoryview) -> None:
        if self._response is None or self._response.done():
            self.is_open = False  # The data answers no request.
            return
        try:
            if response := self._parser.parse_data(data):
                self._finish_request(response)
        except httpcore2.RemoteProtocolError as error:
            self._finish_request(error)

    def _has_unsent_bytes(self) -> bool:
        return self._tcp_transport.get_write_buffer_size() > 0

    def _check_progress(self, timeout_s: float) -> None:
        now, unsent_byte_count = self._loop.time(), self._tcp_transport.get_write_buffer_size()
        if unsent_byte_count < self._unsent_byte_count:
            self._progressed_at, self._unsent_byte_count = now, unsent_byte_count
        if (remaining_s := self._progressed_at + timeout_s - now) > 0:
            self._timer = self._loop.call_later(remaining_s, self._check_progress, timeout_s)
        else:
            self._finish_request(httpcore2.ReadTimeout("timed out"))

    def _finish_request(self, result: Response | Exception) -> None:
        if self._response and not self._response.done():
            self._response.set_result(result)
