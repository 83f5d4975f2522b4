"""Writes many records into a collection that has no other writer.

`insert` reads each id, and writes the references twice so that they survive a concurrent erasure.
That takes up to six sequential requests for a record. A load needs at most one, and runs many at
once (journal/moving-in.md).
"""

import dataclasses
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

import numpy

from recallstore import Client, Embedding, Put, RefusedError
from recallstore._batches import pack_batches
from recallstore._inputs import JsonObject
from recallstore.mem0._layout import Layout
from recallstore.mem0._scopes import check_scope

CHUNK_SIZE = 10_000
"""The records that are grouped by assistant at once. With 1,536 dimensions they take 60 MB."""
THREAD_COUNT = 16


class SourceRecord(NamedTuple):
    id: str
    vector: Embedding
    payload: dict[str, Any]


class BulkLoader:
    def __init__(self, client: Client, layout: Layout) -> None:
        self._client = client
        self._layout = layout

    def load_records(self, records: Iterable[SourceRecord]) -> int:
        """Returns their number. A list by the latest update has the order of `records`."""
        puts, record_count = self._plan_puts(records), 0
        while chunk := list(itertools.islice(puts, CHUNK_SIZE)):
            payloads = {put.id: payload for put, payload in chunk}
            partitions = defaultdict(list)
            for put, payload in chunk:
                partitions[self._layout.get_partition(payload)].append(put)
            # The references go first, so that an interruption leaves no memory without them.
            self._write_puts(self._layout.plan_references(payloads))
            self._write_puts(partitions)
            record_count += len(chunk)
        return record_count

    def _plan_puts(self, records: Iterable[SourceRecord]) -> Iterator[tuple[Put, JsonObject]]:
        stored_partitions, start = self._layout.fetch_locators(), datetime.now(UTC)
        for index, (id, vector, payload) in enumerate(records):
            try:
                check_scope(payload, None)
            except ValueError as error:
                raise ValueError(f"record {id!r} cannot be copied: {error}") from None
            partition = self._layout.get_partition(payload)
            if stored_partitions.get(id, partition) != partition:
                raise ValueError(f"record {id!r} is already stored for another user, agent or run")
            put = self._layout.build_put(id, numpy.asarray(vector, "f4"), payload)
            time = start - timedelta(microseconds=index)
            yield dataclasses.replace(put, created_at=time, updated_at=time), payload

    def _write_puts(self, puts_by_assistant: dict[str, list[Put]]) -> None:
        batches = (
            (assistant, batch)
            for assistant, puts in puts_by_assistant.items()
            for batch in pack_batches([put] for put in puts)
        )
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            # The first error cancels the batches that have not started.
            list(executor.map(lambda pair: self._write_batch(*pair), batches))

    def _write_batch(self, assistant: str, batch: list[Put]) -> None:
        try:
            self._client.write_batch(assistant, batch)
        except RefusedError as error:
            error.add_note(f"The batch of {assistant!r} has the ids {[put.id for put in batch]}.")
            raise
