"""The interface between the client's logic, which does no I/O, and a transport.

The logic is a generator of steps. A transport performs each step and sends back its result.
"""

from collections.abc import Generator
from typing import TypeVar

from msgspec import Struct

from recallstore._settings import Address

T = TypeVar("T")
Headers = list[tuple[bytes, bytes]]


class Attempt(Struct, frozen=True):
    """The step that sends one HTTP request, at most once."""

    address: Address
    method: bytes
    target: bytes
    headers: Headers
    body: bytes | None
    timeout_s: float


class Sleep(Struct, frozen=True):
    duration_s: float


class Response(Struct, frozen=True):
    status: int
    headers: Headers
    body: bytes


class NoResponse(Struct, frozen=True):
    cause: str
    was_sent: bool
    """False only if no byte of the request left the client."""
    is_timeout: bool = False


Steps = Generator[Attempt | Sleep, Response | NoResponse | None, T]
