"""The memories that represent an item.

The primary memory `0:KEY` has the value as JSON text, and the first vector. Each further vector
is a memory `N/VERSION` without text. One batch writes them all, with one random `version`.
Concurrent writes of a key can leave vectors of the losing version. No put reuses their ids, so
deleting them cannot remove a vector that another region writes meanwhile.
"""

import json
import secrets
from collections.abc import Sequence
from typing import Any

from langgraph.store.base import PutOp

from recallstore import BatchOperation, Delete, Embedding, Memory, Put
from recallstore._inputs import encode_json
from recallstore._limits import MAX_BATCH_OPERATIONS, MAX_METADATA_BYTES
from recallstore.langgraph._expiry import TTL_KEY, build_vector_id, compute_expiry
from recallstore.langgraph._filters import build_filter_metadata, compute_digest
from recallstore.langgraph._value_types import decode_value, encode_types

IS_PRIMARY = {"vector_index": 0}
IS_SECONDARY = {"vector_index": {"$gt": 0}}


def build_assistant(store_name: str, namespace: tuple[str, ...]) -> str:
    """Labels have no dots, so the final dot makes a prefix match whole labels."""
    return ".".join((store_name, *namespace, ""))


def parse_namespace(assistant: str) -> tuple[str, ...]:
    return tuple(assistant.split(".")[1:-1])


def build_primary_id(key: str) -> str:
    return f"0:{key}"


def parse_item_fields(primary: Memory) -> dict[str, Any]:
    return {
        "namespace": parse_namespace(primary.assistant),
        "key": primary.id.partition(":")[2],
        "value": decode_value(primary.text, primary.metadata.get("types", "")),
        "created_at": primary.created_at,
        "updated_at": primary.updated_at,
    }


def build_json_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(fields := dict(pairs)) < len(pairs):
        raise ValueError('value has two keys that are equal in JSON, such as 1 and "1"')
    return fields


def plan_write(
    op: PutOp, vectors: Sequence[Embedding], stored: list[Memory]
) -> list[BatchOperation]:
    """Returns the operations that replace `stored`, the current memories of `op.key`.

    The deletes of further vectors come last, because only they need not be atomic with the rest.
    """
    primary_id = build_primary_id(op.key)
    operations: dict[str, BatchOperation] = {
        id: Delete(id) for id in (primary_id, *(memory.id for memory in stored))
    }
    if op.value is None:
        return list(operations.values())

    if len(vectors) > MAX_BATCH_OPERATIONS:
        raise ValueError(
            f"the value of key {op.key!r} has {len(vectors)} indexed texts, "
            f"but must have at most {MAX_BATCH_OPERATIONS}"
        )
    text = encode_json(dict(op.value))
    metadata: dict[str, Any] = build_filter_metadata(
        json.loads(text, object_pairs_hook=build_json_object)
    ) | {
        "key": compute_digest(op.key),
        "version": secrets.token_urlsafe(12),
        "vector_count": len(vectors),
    }
    if types := encode_types(op.value):
        metadata["types"] = types
    if op.ttl is not None:
        metadata[TTL_KEY] = op.ttl
    if len(vectors) > 1:
        metadata["primary_id"] = primary_id
    if len(encode_json(metadata)) > MAX_METADATA_BYTES:
        raise ValueError(
            f"the value of key {op.key!r} has {len(metadata['digests'])} fields outside arrays, "
            f"whose filter data exceeds {MAX_METADATA_BYTES} bytes"
        )
    created_at = next((memory.created_at for memory in stored if memory.id == primary_id), None)
    expires_at = None if op.ttl is None else compute_expiry(op.ttl)
    for index in range(max(1, len(vectors))):
        id = primary_id if index == 0 else build_vector_id(index, metadata["version"])
        operations[id] = Put(
            id,
            text if index == 0 else "",
            metadata=metadata | {"vector_index": index},
            embedding=vectors[index] if vectors else None,
            created_at=created_at,
            expires_at=expires_at,
        )
    return sorted(operations.values(), key=lambda operation: isinstance(operation, Delete))
