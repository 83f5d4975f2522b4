"""Keeps a call with several requests from reporting that it wrote nothing, if it did."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

from recallstore._errors import PartialWriteError, RefusedError

acknowledged_write_count = ContextVar("acknowledged_write_count", default=0)


@contextlib.contextmanager
def report_partial_writes() -> Iterator[None]:
    initial_count = acknowledged_write_count.get()
    try:
        yield
    except (RefusedError, ValueError, TypeError) as error:
        if write_count := acknowledged_write_count.get() - initial_count:
            message = f"the call failed after {write_count} of its writes had succeeded: {error}"
            raise PartialWriteError(message) from error
        raise
