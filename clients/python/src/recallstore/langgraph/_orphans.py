"""Garbage collection of orphans: the further vectors of a put that lost to a concurrent write.

A put becomes visible as a whole. So if a vector was read, and a later read that waits for it finds
no primary memory of its version, that version is superseded. Only an import writes it in parts.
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
        # A primary that has expired here may have been extended elsewhere, with its vectors.
        for vector in (each for each in page if each.expires_at is None):
            by_assistant[vector.assistant].append(vector)
        for assistant, candidates in by_assistant.items():
            if orphans := select_orphans(client, assistant, candidates):
                write_operations(client, assistant, (Delete(orphan.id) for orphan in orphans))
                deleted_count += len(orphans)
    return deleted_count


def select_orphans(client: Client, assistant: str, vectors: list[Memory]) -> list[Memory]:
    vectors_by_version = defaultdict(list)
    for vector in select_without_primary(client, assistant, vectors):
        vectors_by_version[vector.metadata["version"]].append(vector)
    groups = vectors_by_version.values()
    candidates = [each for group in groups if not precedes_primary(client, group) for each in group]
    # A traced primary may have been imported after the first list.
    return candidates and select_without_primary(client, assistant, candidates)


def precedes_primary(client: Client, vectors: list[Memory]) -> bool:
    """Whether an import may still write the primary memory of `vectors`, which have one version.

    Otherwise the write that superseded their version is later than they are.
    """
    # Releases before 0.4.0 stored no `primary_id`.
    if (primary_id := vectors[0].metadata.get("primary_id")) is None:
        return False
    reader, assistant = create_update_reader(client), vectors[0].assistant
    if (primary := reader.trace_memory(assistant, primary_id)) is None:
        return True
    last_ids = {each.origin: each.id for each in sorted(vectors, key=lambda each: each.sequence)}
    traces = (reader.trace_memory(assistant, id) for id in last_ids.values())
    primary_timestamp = int(primary.current.timestamp)
    return any(trace and int(trace.current.timestamp) > primary_timestamp for trace in traces)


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
