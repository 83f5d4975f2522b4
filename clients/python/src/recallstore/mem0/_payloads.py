"""Converts between mem0's payloads and memories, and finds the fields that an update changes."""

import contextlib
import hashlib
import json
import math
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from typing import Any, Self

from recallstore import UNSET, Embedding, Memory, Update
from recallstore._inputs import JsonObject, encode_json

MAX_EMBEDDING_NOISE = 0.03
"""The relative distance up to which two embeddings of one text count as those of one model."""
TEXT_KEYS = frozenset({"data", "hash", "text_lemmatized"})

requested_keys: ContextVar[set[str] | None] = ContextVar("requested_keys", default=None)
"""The keys of the payload that the caller of the current `Memory.update` has set."""


@contextlib.contextmanager
def record_requested_keys(*args: Any, **kwargs: Any) -> Iterator[None]:
    """mem0 passes a store the whole payload, which does not show a key that is set to its value."""
    names = ("memory_id", "text", "metadata", "expiration_date", "data")
    arguments = dict(zip(names, args, strict=False)) | kwargs
    keys = {*(arguments.get("metadata") or ()), *arguments.keys() & {"expiration_date"}}
    if arguments.get("text") is not None or arguments.get("data") is not None:
        keys |= TEXT_KEYS
    context_token = requested_keys.set(keys)
    try:
        yield
    finally:
        requested_keys.reset(context_token)


class Payload(dict[str, Any]):
    """A payload that remembers its stored content.

    mem0 updates a memory by editing a payload that it has read, or a deep copy of it. Writing all
    of that payload back would undo each update that another client has made since the read.
    """

    memory_id: str | None = None
    stored_json: str

    @classmethod
    def from_memory(cls, memory: Memory) -> Self:
        payload = cls(memory.metadata | ({"data": memory.text} if memory.text else {}))
        # A replacement of all keys can merge with a concurrent text. mem0 drops adds by this hash.
        if payload.keys() >= TEXT_KEYS:
            payload["hash"] = hashlib.md5(memory.text.encode(), usedforsecurity=False).hexdigest()
        payload.memory_id, payload.stored_json = memory.id, encode_json(payload)
        return payload


def split_payload(payload: JsonObject) -> tuple[str, dict[str, Any]]:
    """Returns the text and the metadata from which `Payload` restores `payload`."""
    metadata = dict(payload)
    has_text = isinstance(payload.get("data"), str) and payload["data"]
    return metadata.pop("data") if has_text else "", metadata


def plan_update(
    current: Memory, vector: Embedding | None, payload: JsonObject | None, keys: set[str] | None
) -> Update:
    """Writes only the changes and `keys` of an edited `Payload`, and all of any other payload."""
    embedding = UNSET if vector is None else vector
    if payload is None:
        return Update(current.id, embedding=embedding)
    text, metadata = split_payload(payload)
    if isinstance(payload, Payload) and payload.memory_id == current.id:
        read_text, read_metadata = split_payload(json.loads(payload.stored_json))
        changes = {
            key: value
            for key, value in metadata.items()
            if key not in read_metadata or encode_json(value) != encode_json(read_metadata[key])
        }
        if keys is not None:
            changes = {
                key: metadata[key]
                for key in metadata
                if key in keys or (key in changes and key not in TEXT_KEYS)
            }
        removed_keys = read_metadata.keys() - metadata.keys()
        if changes or removed_keys or text != read_text:
            fields = plan_metadata(current, changes, removed_keys)
            # mem0 embeds the text again even if it changes only the metadata.
            if keys is None:
                is_text_set = text == current.text and is_new_vector(vector, current)
            else:
                is_text_set = "data" in keys
            if text != read_text or is_text_set:
                fields |= {"text": text, "embedding": embedding}
            return Update(current.id, **fields)
    # A replica refuses text without its vector.
    keeps_text = vector is None and text == current.text
    return Update(
        current.id, text=None if keeps_text else text, metadata=metadata, embedding=embedding
    )


def plan_metadata(
    current: Memory, changes: dict[str, Any], removed_keys: set[str]
) -> dict[str, Any]:
    """Returns the fields of an `Update`."""
    if all(value is not None for value in changes.values()):
        return {"metadata_patch": changes | dict.fromkeys(sorted(removed_keys)) or None}
    # A patch removes a key that is null, so only a replacement can store that value.
    kept = {key: value for key, value in current.metadata.items() if key not in removed_keys}
    return {"metadata": kept | changes, "if_match": current.etag}


def is_new_vector(vector: Embedding | None, current: Memory) -> bool:
    if vector is None:
        return False
    values = vector if isinstance(vector, Sequence) else vector.astype("f8")
    if current.embedding is None or len(values) != len(current.embedding):
        return True
    return math.dist(values, current.embedding) > MAX_EMBEDDING_NOISE * math.hypot(*values)
