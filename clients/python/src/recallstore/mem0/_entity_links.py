"""Stores each new link of an entity as a metadata key, so that concurrent adds merge.

mem0 appends to a list that it has read, and of concurrent writes of one key only one survives.
"""

import copy
import json
from collections.abc import Sequence

from msgspec.structs import replace

from recallstore import Memory
from recallstore._inputs import JsonObject
from recallstore.mem0._payloads import Payload

LIST_KEY = "linked_memory_ids"
LINK_PREFIX = "link:"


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
