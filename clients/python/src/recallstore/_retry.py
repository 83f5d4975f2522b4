"""Idempotency keys. All attempts with one key and timestamp are one write."""

import copy
import secrets
from collections.abc import Callable

from recallstore._inputs import encode_header
from recallstore._steps import Headers

KEY_PREFIX = "recallstore-v2."


def generate_key(timestamp_ns: int) -> str:
    return f"{KEY_PREFIX}{timestamp_ns}.{secrets.token_hex(16)}"


def parse_key_timestamp(key: str) -> int | None:
    """Returns `None` if `key` is opaque, and 0 if it is malformed, which a replica refuses."""
    if not (unquoted := key.lstrip(' "')).startswith(KEY_PREFIX):
        return None
    digits = unquoted.removeprefix(KEY_PREFIX).partition(".")[0]
    return int(digits) if digits.isdecimal() else 0


class WriteAttempts:
    def __init__(self, key: str | None, draw_timestamp: Callable[[int, str | None], int]) -> None:
        key_timestamp_ns = None if key is None else parse_key_timestamp(key)
        self.key = key or ""
        self.timestamp_ns = key_timestamp_ns or 0
        self.in_doubt_count = 0
        """The attempts that were started and not refused."""
        self.token_timestamp_ns = 0
        """The timestamp of the token that every attempt sends."""
        self.min_timestamp_ns = 0
        """Bounds the timestamps of the writes that were acknowledged before the call."""
        self._is_generated = key is None
        self._has_fixed_timestamp = key_timestamp_ns is not None
        self._is_opaque = key is not None and key_timestamp_ns is None
        self._draw_timestamp = draw_timestamp

    def build_repeat(self) -> "WriteAttempts":
        """Returns the state of another call that is the same write."""
        repeat = copy.copy(self)
        repeat.in_doubt_count, repeat._has_fixed_timestamp = 0, True
        return repeat

    def can_change_key(self) -> bool:
        return not self._has_fixed_timestamp and self.in_doubt_count == 0

    def has_opaque_key(self) -> bool:
        return self._is_opaque

    def start_attempt(self, required_timestamp: str | None) -> Headers:
        """`required_timestamp` comes from an `invalid_timestamp` of the previous attempt."""
        is_first = False
        if self.can_change_key():
            is_first = required_timestamp is None
            preceding_ns = max(self.token_timestamp_ns, self.min_timestamp_ns)
            self.timestamp_ns = self._draw_timestamp(preceding_ns, required_timestamp)
            if self._is_generated:
                self.key = generate_key(self.timestamp_ns)
        headers = [(b"Idempotency-Key", encode_header("idempotency_key", self.key))]
        self.in_doubt_count += 1
        if self._is_opaque:
            headers.append((b"Recall-Key-Time", b"%d" % self.timestamp_ns))
        if is_first:
            headers.append((b"Recall-First-Attempt", b"true"))
        return headers
