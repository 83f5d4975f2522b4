"""Keeps a call with several requests from hiding the outcome of one of them."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass
from typing import NoReturn

from recallstore._errors import PartialWriteError, RefusedError, SessionWriteLostError


@dataclass
class CallOutcomes:
    acknowledged_count: int = 0
    unknown_count: int = 0
    lost_write_error: SessionWriteLostError | None = None

    def raise_refusal(self, error: Exception) -> NoReturn:
        """Raises `error`, which means that nothing was written, only if that is true."""
        if not (self.acknowledged_count or self.unknown_count):
            raise error
        unknown = f" and {self.unknown_count} had an unknown outcome" if self.unknown_count else ""
        raise PartialWriteError(
            f"the call failed after {self.acknowledged_count} of its writes had succeeded"
            f"{unknown}: {error}"
        ) from error


active_calls: ContextVar[tuple[CallOutcomes, ...]] = ContextVar("active_calls", default=())
"""The enclosing calls. They are mutable, because a thread gets a copy of the context."""


def record_write(*, is_acknowledged: bool) -> None:
    for outcomes in active_calls.get():
        outcomes.acknowledged_count += is_acknowledged
        outcomes.unknown_count += not is_acknowledged


def record_lost_write(error: SessionWriteLostError) -> None:
    for outcomes in active_calls.get():
        outcomes.lost_write_error = error


@contextlib.contextmanager
def collect_outcomes() -> Iterator[CallOutcomes]:
    outcomes = CallOutcomes()
    context_token = active_calls.set((*active_calls.get(), outcomes))
    try:
        yield outcomes
    finally:
        active_calls.reset(context_token)


@contextlib.contextmanager
def report_partial_writes() -> Iterator[None]:
    with collect_outcomes() as outcomes:
        try:
            yield
        except (RefusedError, ValueError, TypeError) as error:
            outcomes.raise_refusal(error)


@contextlib.contextmanager
def report_lost_write(*args: object, **kwargs: object) -> Iterator[None]:
    """Raises the session's only report of a lost write, also if the enclosed code has caught it."""
    with collect_outcomes() as outcomes:
        try:
            yield
        except Exception:
            if outcomes.lost_write_error is None:
                raise
        if outcomes.lost_write_error:
            outcomes.raise_refusal(outcomes.lost_write_error)
