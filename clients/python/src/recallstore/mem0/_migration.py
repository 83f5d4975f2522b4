"""Copies a mem0 store of another provider, with its ids, payloads and vectors."""

import itertools
import json
from collections.abc import Callable, Iterator
from typing import Any

from mem0 import Memory

from recallstore.mem0._bulk_loads import SourceRecord
from recallstore.mem0._entity_links import LIST_KEY
from recallstore.mem0._store import RecallMem0Store

PAGE_SIZE = 500
MAX_LINK_COUNT = 1400
"""About this many links fit in an entity. mem0 gives one with so many a boost below 0.001."""

Pages = Iterator[list[SourceRecord]]


def read_qdrant_pages(store: Any) -> Pages:
    offset = None
    while True:
        points, offset = store.client.scroll(
            store.collection_name, limit=PAGE_SIZE, offset=offset, with_vectors=True
        )
        # Beside a sparse vector for keywords, the dense one has the empty name.
        yield [
            SourceRecord(
                str(point.id),
                point.vector[""] if isinstance(point.vector, dict) else point.vector,
                point.payload,
            )
            for point in points
        ]
        if offset is None:
            return


def read_chroma_pages(store: Any) -> Pages:
    for offset in range(0, store.collection.count(), PAGE_SIZE):
        page = store.collection.get(
            include=["embeddings", "metadatas"], limit=PAGE_SIZE, offset=offset
        )
        yield list(map(SourceRecord, page["ids"], page["embeddings"], page["metadatas"]))


def read_pgvector_pages(store: Any) -> Pages:
    store._ensure_collection()
    table = '"{}"'.format(store.collection_name.replace('"', '""').replace("%", "%%"))
    query = (
        f"SELECT id::text, vector::text, payload::text FROM {table} "
        "WHERE %(last)s::uuid IS NULL OR id > %(last)s::uuid "
        f"ORDER BY {table}.id LIMIT {PAGE_SIZE}"
    )
    last_id = None
    while True:
        with store._get_cursor() as cursor:
            cursor.execute(query, {"last": last_id})
            rows = cursor.fetchall()
        if not rows:
            return
        yield [SourceRecord(id, json.loads(vector), json.loads(text)) for id, vector, text in rows]
        last_id = rows[-1][0]


PAGE_READERS: dict[str, Callable[[Any], Pages]] = {
    "qdrant": read_qdrant_pages,
    "chroma": read_chroma_pages,
    "pgvector": read_pgvector_pages,
}


def copy_memories(source: Memory, target: Memory) -> int:
    """Copies the memories and entities of `source` to `target`, and returns the memory count.

    Stop the writers of both first: a repeated copy overwrites what was changed in `target`.

    Afterwards, `get_all` has the order of Qdrant or Chroma, and from pgvector that of the ids. A
    search has the scores of an exact cosine search, whereas Chroma scores by distance. An entity
    keeps its first 1,400 links.
    """
    provider = source.config.vector_store.provider
    if provider not in PAGE_READERS:
        raise ValueError(
            f"source has provider {provider!r}, but must have one of {[*PAGE_READERS]}"
        )
    if not isinstance(target.vector_store, RecallMem0Store):
        raise ValueError("target must have the provider 'recallstore'")
    read_pages = PAGE_READERS[provider]
    memories = itertools.chain.from_iterable(read_pages(source.vector_store))
    memory_count = target.vector_store._create_bulk_loader().load_records(memories)
    entities = itertools.chain.from_iterable(read_pages(source.entity_store))
    target.entity_store._create_bulk_loader().load_records(map(truncate_links, entities))
    return memory_count


def truncate_links(entity: SourceRecord) -> SourceRecord:
    if len(ids := entity.payload.get(LIST_KEY) or ()) <= MAX_LINK_COUNT:
        return entity
    return entity._replace(payload=entity.payload | {LIST_KEY: ids[:MAX_LINK_COUNT]})
