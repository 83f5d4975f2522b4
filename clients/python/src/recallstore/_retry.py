"""Idempotency keys. A key contains its write's timestamp, so all its attempts are one write."""

import secrets
from collections.abc import Callable

from recallstore._inputs import encode_header
from recallstore._steps import Headers

KEY_PREFIX = "recallstore-v2."


def generate_key(timestamp_ns: int) -> str:
    return f"{KEY_PREFIX}{timestamp_ns}.{secrets.token_hex(16)}"


class WriteAttempts:
    def __init__(self, key: str | None, draw_timestamp: Callable[[int], int]) -> None:
        self.key = key or ""
        self.in_doubt_count = 0
        """The attempts that were started and not refused."""
        self.token_timestamp_ns = 0
        """The timestamp of the token that every attempt sends."""
        self._is_generated = key is None
        self._draw_timestamp = draw_timestamp

    def can_change_key(self) -> bool:
        return self._is_generated and self.in_doubt_count == 0

    def has_opaque_key(self) -> bool:
        return not self._is_generated and not self.key.lstrip('"').startswith(KEY_PREFIX)

    def start_attempt(self, required_timestamp: str | None) -> Headers:
        """`required_timestamp` comes from an `invalid_timestamp` of the previous attempt."""
        is_first = False
        if self.can_change_key():
            is_first = required_timestamp is None
            timestamp_ns = int(required_timestamp or self._draw_timestamp(self.token_timestamp_ns))
            self.key = generate_key(timestamp_ns)
        self.in_doubt_count += 1
        headers = [(b"Idempotency-Key", encode_header("idempotency_key", self.key))]
        if is_first:
            headers.append((b"Recall-First-Attempt", b"true"))
        return headers
