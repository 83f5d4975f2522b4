"""Stores each new link of an entity as a metadata key, so that concurrent adds merge.

mem0 appends to a list that it has read, and of concurrent writes of one key only one survives.
An entity's delete beats a concurrent link, so both have an ETag. Where that cannot exclude the
delete, as in a partition, the link also gets an entity record of its own. A link's removal has an
ETag too, so that one of several concurrent removals finds the last link and deletes the entity.
"""

import contextlib
import copy
import json
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from typing import Any

from msgspec.structs import replace

from recallstore import Delete, Embedding, Memory, Update
from recallstore._inputs import JsonObject
from recallstore.mem0._payloads import Payload

LIST_KEY = "linked_memory_ids"
LINK_PREFIX = "link:"

unlinked_id: ContextVar[str | None] = ContextVar("unlinked_id", default=None)
"""The memory whose links mem0 is removing from its entities."""
embed_entity: ContextVar[Callable[[str], Embedding] | None] = ContextVar("embed", default=None)
"""Embeds a name as the current call of mem0 does."""


@contextlib.contextmanager
def record_embedder(memory: Any, *args: object, **kwargs: object) -> Iterator[None]:
    """mem0 passes no vector with a link, and the entity that has one may have been deleted."""
    context_token = embed_entity.set(lambda name: memory.embedding_model.embed(name, "add"))
    try:
        yield
    finally:
        embed_entity.reset(context_token)


@contextlib.contextmanager
def record_unlinked_id(memory_id: str, *args: object, **kwargs: object) -> Iterator[None]:
    """mem0 passes a store only the remaining links, which lack those of concurrent adds."""
    context_token = unlinked_id.set(memory_id)
    try:
        yield
    finally:
        unlinked_id.reset(context_token)


def plan_entity_delete(entity: Memory) -> list[Update | Delete]:
    """Returns a batch that fails if `entity` has changed. Only an update can have an ETag."""
    return [Update(entity.id, metadata={}, if_match=entity.etag), Delete(entity.id)]


def plan_link_removal(entity: Memory, memory_id: str) -> list[Update | Delete]:
    """Changes no other link's key, and deletes `entity` only if it has no other link."""
    if set(merge_link_keys(entity).metadata.get(LIST_KEY, ())) <= {memory_id}:
        return plan_entity_delete(entity)
    patch: dict[str, Any] = {LINK_PREFIX + memory_id: None}
    if memory_id in (listed_ids := entity.metadata.get(LIST_KEY, ())):
        patch[LIST_KEY] = [id for id in listed_ids if id != memory_id]
    return [Update(entity.id, metadata_patch=patch, if_match=entity.etag)]


def is_unlinked(entity: Memory) -> bool:
    """Whether concurrent removals have taken all links, each leaving `entity` to the other."""
    return not merge_link_keys(entity).metadata.get(LIST_KEY, True)


def merge_link_keys(entity: Memory) -> Memory:
    """Returns `entity` with all of its links in the list that mem0 reads."""
    metadata = dict(entity.metadata)
    keys = [key for key in metadata if key.startswith(LINK_PREFIX)]
    if not keys:
        return entity
    for key in keys:
        del metadata[key]
    ids = [*metadata.get(LIST_KEY, ()), *(key.removeprefix(LINK_PREFIX) for key in keys)]
    return replace(entity, metadata=metadata | {LIST_KEY: list(dict.fromkeys(ids))})


def list_new_links(payload: JsonObject | None) -> list[str]:
    """Returns the links that `split_new_links` has turned into keys of `payload`."""
    return [key.removeprefix(LINK_PREFIX) for key in payload or () if key.startswith(LINK_PREFIX)]


def build_separate_entity(payload: JsonObject) -> JsonObject:
    """Returns the payload of a new entity with the name and only the new links of `payload`."""
    fields = {key: value for key, value in payload.items() if not key.startswith(LINK_PREFIX)}
    return fields | {LIST_KEY: list_new_links(payload)}


def split_new_links(payload: JsonObject, entity_id: str) -> JsonObject:
    """Returns `payload` with a key for each link that was appended since it was read."""
    if not isinstance(payload, Payload) or payload.memory_id != entity_id:
        return payload
    read_ids = json.loads(payload.stored_json).get(LIST_KEY, [])
    ids: Sequence[str] = payload.get(LIST_KEY, [])
    if not set(read_ids) <= set(ids):
        # Only a replacement of all keys removes both forms of a link.
        return dict(payload)
    edited = copy.copy(payload)
    if new_ids := sorted(set(ids) - set(read_ids)):
        edited |= {LIST_KEY: read_ids} | {LINK_PREFIX + id: 1 for id in new_ids}
    return edited
