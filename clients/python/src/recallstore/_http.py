"""HTTP/1.1 messages, without I/O. httptools wraps llhttp, the parser of Node.js."""

import functools

import httpcore2
import httptools

from recallstore._settings import Address
from recallstore._steps import Attempt, Headers, Response

MAX_RESPONSE_HEAD_BYTES = 100 << 10
CACHED_ADDRESS_COUNT = 4096


@functools.lru_cache(CACHED_ADDRESS_COUNT)
def build_host_header(address: Address) -> bytes:
    host = b"[%b]" % address.host if b":" in address.host else address.host
    return b"Host: %b:%d" % (host, address.port) if address.port else b"Host: %b" % host


def encode_request(attempt: Attempt) -> bytes:
    lines = [
        b"%b %b%b HTTP/1.1" % (attempt.method, attempt.address.path_prefix, attempt.target),
        build_host_header(attempt.address),
        *map(b": ".join, attempt.headers),
    ]
    if attempt.body is not None:
        lines.append(b"Content-Length: %d" % len(attempt.body))
    text = b"".join(lines)
    if b"\r" in text or b"\n" in text or b" " in attempt.target:
        raise ValueError("a request's target has whitespace, or one of its headers a line break")
    lines += b"", attempt.body or b""
    return b"\r\n".join(lines)


class ResponseParser:
    """Parses the responses of one connection. httptools calls the methods that start with `on_`."""

    def __init__(self) -> None:
        self.is_reusable = False
        """Whether the last response permits another request, and no data has followed it."""
        self._headers: Headers = []
        self._chunks: list[bytes] = []
        self._head_byte_count = 0
        self._has_head = False
        self._response: Response | None = None
        self._parser = httptools.HttpResponseParser(self)

    def parse_data(self, data: bytes | memoryview) -> Response | None:
        """Returns the response once it is complete. Empty `data` is the end of the stream."""
        if not data:
            return self._finish_at_end_of_stream()
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self.is_reusable = False
            if self._response is None:
                raise httpcore2.RemoteProtocolError(f"invalid HTTP response: {error}") from None
        response, self._response = self._response, None
        if response:
            self._head_byte_count = 0
        elif not self._has_head:
            self._head_byte_count += len(data)
            if self._head_byte_count > MAX_RESPONSE_HEAD_BYTES:
                message = f"the response's headers exceed {MAX_RESPONSE_HEAD_BYTES} bytes"
                raise httpcore2.RemoteProtocolError(message)
        return response

    def _finish_at_end_of_stream(self) -> Response:
        """Only a body without a length or chunks ends with its connection."""
        names = {name.lower() for name, _ in self._headers}
        if not self._has_head or names & {b"content-length", b"transfer-encoding"}:
            raise httpcore2.RemoteProtocolError("the connection closed before the response ended")
        return Response(self._parser.get_status_code(), self._headers, b"".join(self._chunks))

    def on_message_begin(self) -> None:
        self.is_reusable = False

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers.append((name, value))

    def on_headers_complete(self) -> None:
        self._has_head = True

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)

    def on_message_complete(self) -> None:
        status = self._parser.get_status_code()
        # A status below 200 is an interim response, and a second final one answers no request.
        if status >= 200 and self._response is None:
            self._response = Response(status, self._headers, b"".join(self._chunks))
            self.is_reusable = self._parser.should_keep_alive()
        self._headers, self._chunks, self._has_head = [], [], False
