"""Keeps a call with several requests from reporting that it wrote nothing, if it did."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass

from recallstore._errors import PartialWriteError, RefusedError


@dataclass
class WriteCounts:
    acknowledged: int = 0
    unknown: int = 0


active_counts: ContextVar[tuple[WriteCounts, ...]] = ContextVar("active_counts", default=())
"""Those of the enclosing calls. They are mutable, because a thread gets a copy of the context."""


def record_write(*, is_acknowledged: bool) -> None:
    for counts in active_counts.get():
        counts.acknowledged += is_acknowledged
        counts.unknown += not is_acknowledged


@contextlib.contextmanager
def report_partial_writes() -> Iterator[None]:
    counts = WriteCounts()
    context_token = active_counts.set((*active_counts.get(), counts))
    try:
        yield
    except (RefusedError, ValueError, TypeError) as error:
        if counts.acknowledged or counts.unknown:
            unknown = f" and {counts.unknown} had an unknown outcome" if counts.unknown else ""
            raise PartialWriteError(
                f"the call failed after {counts.acknowledged} of its writes had succeeded"
                f"{unknown}: {error}"
            ) from error
        raise
    finally:
        active_counts.reset(context_token)
