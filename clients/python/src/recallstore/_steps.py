"""The interface between the client's logic, which does no I/O, and a transport.

The logic is a generator of steps. A transport performs each step and sends back its result.
"""

from collections.abc import Callable, Generator
from typing import TypeVar

from msgspec import Struct

from recallstore._settings import Address

T = TypeVar("T")
Headers = list[tuple[bytes, bytes]]


class Response(Struct, frozen=True):
    status: int
    headers: Headers
    body: bytes

    def find_header(self, lowercase_name: bytes) -> bytes:
        """Returns an empty value for an absent header."""
        return next((value for name, value in self.headers if name.lower() == lowercase_name), b"")

    def parse_integer_header(self, lowercase_name: bytes) -> int | None:
        value = self.find_header(lowercase_name)
        return int(value) if value.isdigit() else None


class NoResponse(Struct, frozen=True):
    cause: str
    was_sent: bool
    """False only if no byte of the request left the client."""
    is_timeout: bool = False


class Attempt(Struct, eq=False):
    """One HTTP request, which is sent at most once."""

    address: Address
    method: bytes
    target: bytes
    headers: Headers
    body: bytes | None
    timeout_s: float
    handle_late_result: Callable[[Response | NoResponse], object]
    """Receives the result if the attempt is abandoned, on any thread."""


class Wait(Struct, frozen=True):
    """The step that returns the first completion among `attempts`, or `None` after `timeout_s`.

    The transport starts the attempts that are new, and abandons those that are no longer listed.
    An abandoned attempt continues, which keeps its connection and shows when a stall ends.
    """

    attempts: tuple[Attempt, ...]
    timeout_s: float


Completion = tuple[Attempt, Response | NoResponse]
Steps = Generator[Wait, Completion | None, T]
