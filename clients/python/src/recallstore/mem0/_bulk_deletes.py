"""Reports the memories that `Memory.delete_all` leaves, for which mem0 returns a success."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field

from recallstore import Client, PartialWriteError
from recallstore._adapter_reads import create_cluster_reader
from recallstore._partial_writes import report_partial_writes


@dataclass
class BulkDelete:
    remaining_count: int = 0
    """The length of the last list. mem0 lists and deletes until a list is empty or repeats."""
    unreached_replicas: list[str] = field(default_factory=list)
    reader: Client | None = None

    def open_reader(self, client: Client, prefix: str) -> Client:
        if self.reader is None:
            self.reader, self.unreached_replicas = create_cluster_reader(client, prefix)
        return self.reader


current_bulk_delete: ContextVar[BulkDelete | None] = ContextVar("current_bulk_delete", default=None)


@contextlib.contextmanager
def report_incomplete_delete(*args: object, **kwargs: object) -> Iterator[None]:
    context_token = current_bulk_delete.set(delete := BulkDelete())
    try:
        with report_partial_writes():
            yield
    finally:
        current_bulk_delete.reset(context_token)
    if delete.remaining_count:
        raise PartialWriteError(
            f"the deletes of at least {delete.remaining_count} memories failed; mem0 logs why"
        )
    if delete.unreached_replicas:
        raise PartialWriteError(
            f"memories that only {', '.join(delete.unreached_replicas)} hold were not deleted; "
            "repeat the call when those members are reachable"
        )
