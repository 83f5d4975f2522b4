"""Splits the adapters' writes, which may be of any size, into batches."""

import dataclasses
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import TypeVar

from recallstore._client import Client
from recallstore._inputs import BatchOperation, Delete, Put, encode_fields, encode_json
from recallstore._limits import BATCH_SIZE, MAX_BODY_BYTES
from recallstore._responses import Receipt
from recallstore._token import SessionToken, count_surplus_parts
from recallstore._write_times import WriteTime, last_write_time

Operation = TypeVar("Operation", bound=BatchOperation)

# Covers an operation's `op`, and the body's own keys.
OPERATION_OVERHEAD_BYTES = 32
MAX_TOKEN_PART_COUNT = 8


def create_adapter_writer(client: Client) -> Client:
    """Returns a client of the same session whose writes lose only to concurrent ones.

    The frameworks have no receipts, in which a write could report that it was superseded.
    """
    writer = client.create_session()
    writer._session = dataclasses.replace(client._session, requires_new_time_sample=True)
    return writer


def count_encoded_bytes(operation: BatchOperation) -> int:
    return len(encode_json(encode_fields(operation)).encode()) + OPERATION_OVERHEAD_BYTES


def pack_batches(groups: Iterable[Sequence[Operation]]) -> Iterator[list[Operation]]:
    """Keeps the order of `groups`, and splits none of them."""
    batch: list[Operation] = []
    byte_count = 0
    for group in groups:
        group_bytes = sum(map(count_encoded_bytes, group))
        is_full = len(batch) + len(group) > BATCH_SIZE or byte_count + group_bytes > MAX_BODY_BYTES
        if batch and is_full:
            yield batch
            batch, byte_count = [], 0
        batch += group
        byte_count += group_bytes
    if batch:
        yield batch


def write_groups(
    client: Client, assistant: str, groups: Iterable[Sequence[BatchOperation]]
) -> None:
    """Writes `groups` in order, and each of them atomically."""
    writer = create_adapter_writer(client)
    for batch in pack_batches(groups):
        writer.write_batch(assistant, batch)


def write_operations(client: Client, assistant: str, operations: Iterable[BatchOperation]) -> None:
    write_groups(client, assistant, ([operation] for operation in operations))


def write_puts(
    client: Client, assistant: str, puts: Iterable[Put]
) -> Iterator[tuple[str, WriteTime]]:
    """Yields the id and the time of each put, once its batch is acknowledged."""
    for batch in pack_batches([put] for put in puts):
        create_adapter_writer(client).write_batch(assistant, batch)
        yield from zip((put.id for put in batch), itertools.repeat(last_write_time.get()))


def write_at_time(
    client: Client, assistant: str, operations: Iterable[Put | Delete], time: WriteTime
) -> list[Receipt]:
    """Writes `operations` as if they had arrived at `time`, so they lose to all later writes."""
    receipts = []
    for batch in pack_batches([operation] for operation in operations):
        writer = client.create_session(time.token)
        key = time.generate_key(is_put=any(isinstance(each, Put) for each in batch))
        receipts += writer.write_batch(assistant, batch, idempotency_key=key)
        for part in set(writer._session.token.parts).difference(SessionToken(time.token).parts):
            client._session.token.merge_response((), part)
        # Each batch adds a part, and only a request of the session itself merges them.
        if count_surplus_parts(client._session.token.parts) >= MAX_TOKEN_PART_COUNT:
            client.get_memory(assistant, batch[0].id)
    return receipts
