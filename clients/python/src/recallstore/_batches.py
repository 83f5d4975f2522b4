"""Splits the adapters' writes, which may be of any size, into batches."""

import dataclasses
from collections.abc import Iterable, Sequence

from recallstore._client import Client
from recallstore._inputs import BatchOperation, encode_fields, encode_json
from recallstore._limits import BATCH_SIZE, MAX_BODY_BYTES

# Covers an operation's `op`, and the body's own keys.
OPERATION_OVERHEAD_BYTES = 32


def create_adapter_writer(client: Client) -> Client:
    """Returns a client of the same session whose writes lose only to concurrent ones.

    The frameworks have no receipts, in which a write could report that it was superseded.
    """
    writer = client.create_session()
    writer._session = dataclasses.replace(client._session, requires_new_time_sample=True)
    return writer


def count_encoded_bytes(operation: BatchOperation) -> int:
    return len(encode_json(encode_fields(operation)).encode()) + OPERATION_OVERHEAD_BYTES


def write_groups(
    client: Client, assistant: str, groups: Iterable[Sequence[BatchOperation]]
) -> None:
    """Writes `groups` in order, and each of them atomically."""
    writer = create_adapter_writer(client)
    batch: list[BatchOperation] = []
    byte_count = 0
    for group in groups:
        group_bytes = sum(map(count_encoded_bytes, group))
        if len(batch) + len(group) > BATCH_SIZE or byte_count + group_bytes > MAX_BODY_BYTES:
            writer.write_batch(assistant, batch)
            batch, byte_count = [], 0
        batch += group
        byte_count += group_bytes
    writer.write_batch(assistant, batch)


def write_operations(client: Client, assistant: str, operations: Iterable[BatchOperation]) -> None:
    write_groups(client, assistant, ([operation] for operation in operations))
