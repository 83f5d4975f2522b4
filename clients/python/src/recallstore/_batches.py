"""Splits the adapters' writes, which may be of any size, into batches."""

import dataclasses
from collections.abc import Iterable, Sequence

from recallstore._client import Client
from recallstore._inputs import BatchOperation
from recallstore._limits import BATCH_SIZE


def create_adapter_writer(client: Client) -> Client:
    """Returns a client of the same session whose writes lose only to concurrent ones.

    The frameworks have no receipts, in which a write could report that it was superseded.
    """
    writer = client.create_session()
    writer._session = dataclasses.replace(client._session, requires_new_time_sample=True)
    return writer


def write_groups(
    client: Client, assistant: str, groups: Iterable[Sequence[BatchOperation]]
) -> None:
    """Writes `groups` in order, and each of them atomically."""
    writer = create_adapter_writer(client)
    batch: list[BatchOperation] = []
    for group in groups:
        if len(batch) + len(group) > BATCH_SIZE:
            writer.write_batch(assistant, batch)
            batch = []
        batch += group
    writer.write_batch(assistant, batch)


def write_operations(client: Client, assistant: str, operations: Iterable[BatchOperation]) -> None:
    write_groups(client, assistant, ([operation] for operation in operations))
