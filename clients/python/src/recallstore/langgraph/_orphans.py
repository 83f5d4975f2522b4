"""Garbage collection of orphans: the further vectors of a put that lost to a concurrent write.

A put becomes visible as a whole. So if a vector was read, and a later read that waits for it finds
no primary memory of its version, that version is superseded for good.
"""

import itertools
import logging
from collections import defaultdict
from collections.abc import Iterable

from recallstore import Client, Delete, Memory, RecallstoreError, Scope, SessionWriteLostError
from recallstore._adapter_reads import create_update_reader
from recallstore._batches import write_operations
from recallstore._limits import BATCH_SIZE
from recallstore.langgraph._items import IS_PRIMARY, IS_SECONDARY


def list_primaries(client: Client, scope: Scope, versions: Iterable[str]) -> list[Memory]:
    filter = {**IS_PRIMARY, "version": {"$in": list(versions)}}
    return list(client.list_memories(scope, filter=filter))


def delete_orphans(client: Client, scope: Scope, versions: list[str] | None = None) -> int:
    """Deletes the orphans in `scope`, or only those of `versions`, and returns their count."""
    filter = IS_SECONDARY if versions is None else {**IS_SECONDARY, "version": {"$in": versions}}
    vectors = client.list_memories(scope, filter=filter)
    deleted_count = 0
    while page := list(itertools.islice(vectors, BATCH_SIZE)):
        by_assistant = defaultdict(list)
        for vector in page:
            by_assistant[vector.assistant].append(vector)
        for assistant, candidates in by_assistant.items():
            if orphans := select_orphans(client, assistant, candidates):
                write_operations(client, assistant, (Delete(orphan.id) for orphan in orphans))
                deleted_count += len(orphans)
    return deleted_count


def select_orphans(client: Client, assistant: str, vectors: list[Memory]) -> list[Memory]:
    candidates = select_without_primary(client, assistant, vectors)
    # An import can write a vector before its primary. Releases before 0.4.0 stored no `primary_id`.
    primary_ids = {vector.metadata.get("primary_id") for vector in candidates}
    unwritten_ids = {id for id in primary_ids if id and client.trace_memory(assistant, id) is None}
    candidates = [
        each for each in candidates if each.metadata.get("primary_id") not in unwritten_ids
    ]
    # A traced primary may have been imported after the first list.
    return candidates and select_without_primary(client, assistant, candidates)


def select_without_primary(client: Client, assistant: str, vectors: list[Memory]) -> list[Memory]:
    versions = {vector.metadata["version"] for vector in vectors}
    primaries = list_primaries(create_update_reader(client), assistant, versions)
    current_versions = {primary.metadata["version"] for primary in primaries}
    return [vector for vector in vectors if vector.metadata["version"] not in current_versions]


def try_delete_orphans(client: Client, scope: Scope, versions: list[str] | None = None) -> None:
    """Runs within a read, which must also succeed with a read key or while writes fail."""
    try:
        delete_orphans(client, scope, versions)
    except SessionWriteLostError:
        # The session reports a lost write only once.
        raise
    except RecallstoreError as error:
        logging.getLogger("recallstore").info("orphans in %r were not deleted: %s", scope, error)
