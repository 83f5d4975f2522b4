"""A session's token, kept complete under concurrent requests."""

import threading

from recallstore._inputs import encode_header


class SessionToken:
    """A list of opaque tokens, which a replica merges.

    Concurrent requests return tokens of which none includes the others. A response replaces the
    parts that its request sent, so the remaining parts come from requests that were all in flight
    at one instant. Their number is therefore at most the client's `max_concurrency`.
    """

    def __init__(self, text: str = "") -> None:
        parts = text.strip().split(",")
        self.parts = tuple(encode_header("token", part) for part in parts if part)
        self._lock = threading.Lock()

    def merge_response(self, sent_parts: tuple[bytes, ...], received: bytes) -> None:
        replaced = {*sent_parts, received}
        with self._lock:
            self.parts = (*[part for part in self.parts if part not in replaced], received)
