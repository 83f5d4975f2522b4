"""Reports the failed inserts that `Memory.add` catches and leaves out of its result."""

import contextlib
from collections.abc import Iterable, Iterator, Sequence
from contextvars import ContextVar

from recallstore import PartialWriteError, UnknownOutcomeError
from recallstore._write_times import WriteTime

insert_errors: ContextVar[dict[str, Exception | None]] = ContextVar("insert_errors")
"""For each memory id of the current `Memory.add`, why its insert failed, or `None`."""
stored_ids: ContextVar[dict[str, WriteTime]] = ContextVar("stored_ids")
"""The time of each of its acknowledged memories, by id. An insert can still fail after that."""


def may_have_written(error: Exception | None) -> bool:
    return error is None or isinstance(error, PartialWriteError | UnknownOutcomeError)


@contextlib.contextmanager
def record_insert(ids: Sequence[str]) -> Iterator[None]:
    errors = insert_errors.get({})
    try:
        yield
    except Exception as error:
        # The refusal of a retry says nothing about the first insert.
        errors |= {id: error for id in ids if id not in errors or may_have_written(error)}
        raise
    errors |= dict.fromkeys(ids)


@contextlib.contextmanager
def report_failed_inserts(*args: object, **kwargs: object) -> Iterator[None]:
    errors: dict[str, Exception | None] = {}
    stored: dict[str, WriteTime] = {}
    errors_token, stored_token = insert_errors.set(errors), stored_ids.set(stored)
    try:
        yield
    except Exception:
        raise_partial_write(errors, stored)
        raise
    finally:
        insert_errors.reset(errors_token)
        stored_ids.reset(stored_token)
    raise_partial_write(errors, stored)


def raise_partial_write(errors: dict[str, Exception | None], stored: Iterable[str]) -> None:
    """Raises if an insert has failed, unless mem0's own error is right that nothing was stored."""
    failures = {id: error for id, error in errors.items() if error}
    if failures and any(map(may_have_written, errors.values())):
        cause = next(iter(failures.values()))
        raise PartialWriteError(
            f"the add stored the memories {sorted(stored)}, "
            f"but the inserts of {list(failures)} failed: {cause}"
        ) from cause
