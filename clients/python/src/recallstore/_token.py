"""A session's token, kept complete under concurrent requests."""

import base64
import binascii
import bisect
import itertools

from recallstore._inputs import encode_header
from recallstore._locks import ProcessLocalLock
from recallstore._steps import Headers

# By default, nginx accepts four buffers of 8 KiB for the headers, and no line that exceeds one.
MAX_LINE_BYTES = 2000
# Half of the limit for all headers of a request.
MAX_TOKEN_BYTES = 16 << 10


class SessionToken:
    """A list of tokens, which a replica merges.

    Concurrent requests return tokens of which none includes the others. A response replaces the
    parts that its request sent, so the remaining parts come from requests that were all in flight
    at one instant. Their number is therefore at most the client's `max_concurrency`.
    """

    def __init__(self, text: str = "") -> None:
        parts = text.strip().split(",")
        self.parts = tuple(encode_header("token", part) for part in parts if part)
        self.drawn_timestamp_ns = 0
        """That of the session's latest key, which no token has if the write is unacknowledged."""
        self._lock = ProcessLocalLock()

    def merge_response(self, sent_parts: tuple[bytes, ...], received: bytes) -> None:
        replaced = {*sent_parts, received}
        with self._lock:
            self.parts = (*[part for part in self.parts if part not in replaced], received)

    def discard_parts(self, refused_parts: tuple[bytes, ...]) -> None:
        with self._lock:
            self.parts = tuple(part for part in self.parts if part not in refused_parts)


def count_sendable_parts(parts: tuple[bytes, ...]) -> int:
    """Returns how many of the first `parts` fit in one request. A merge needs at least two."""
    sizes = list(itertools.accumulate(len(part) + 1 for part in parts))
    return max(2, bisect.bisect_right(sizes, MAX_TOKEN_BYTES))


def build_token_headers(parts: tuple[bytes, ...]) -> Headers:
    parts_per_line = max(1, MAX_LINE_BYTES // (max(map(len, parts)) + 1))
    starts = range(0, len(parts), parts_per_line)
    return [(b"Recall-Token", b",".join(parts[start : start + parts_per_line])) for start in starts]


def find_latest_timestamp(parts: tuple[bytes, ...]) -> int:
    return max(map(decode_timestamp, parts), default=0)


def decode_timestamp(token: bytes) -> int:
    """Returns the newest timestamp of the session, which is the token's first LEB128 integer."""
    try:
        prefix = base64.urlsafe_b64decode(token[:16] + b"==")
    except binascii.Error:
        return 0  # The replica refuses this token with `invalid_token`.
    timestamp_ns = 0
    for index, byte in enumerate(prefix):
        timestamp_ns |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            break
    return timestamp_ns
