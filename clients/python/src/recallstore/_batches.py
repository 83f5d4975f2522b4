"""Splits the adapters' writes, which may be of any size, into batches."""

from collections.abc import Iterable, Sequence

from recallstore._client import Client
from recallstore._inputs import BatchOperation
from recallstore._limits import BATCH_SIZE


def write_groups(
    client: Client, assistant: str, groups: Iterable[Sequence[BatchOperation]]
) -> None:
    """Writes `groups` in order, and each of them atomically."""
    batch: list[BatchOperation] = []
    for group in groups:
        if len(batch) + len(group) > BATCH_SIZE:
            client.write_batch(assistant, batch)
            batch = []
        batch += group
    client.write_batch(assistant, batch)


def write_operations(client: Client, assistant: str, operations: Iterable[BatchOperation]) -> None:
    write_groups(client, assistant, ([operation] for operation in operations))
