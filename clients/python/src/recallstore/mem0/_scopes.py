"""Validates the `user_id`, `agent_id` and `run_id` of a payload."""

from recallstore import Memory
from recallstore._inputs import JsonObject
from recallstore.mem0._filters import SCOPE_KEYS, check_scope_value
from recallstore.mem0._layout import list_scopes


def check_scope(payload: JsonObject, stored: Memory | None) -> None:
    for key in SCOPE_KEYS:
        if payload.get(key) is not None:
            check_scope_value(key, payload[key])
    # `erase_user` could not reach an id that `Memory` would have trimmed.
    user_id = payload.get("user_id")
    if stored is None and user_id is not None and user_id != normalize_user_id(user_id):
        raise ValueError(f"user_id is {user_id!r}, but must not start or end with whitespace")
    # A move between partitions could not be atomic.
    if stored and list_scopes(stored.metadata) != list_scopes(payload):
        raise ValueError(f"the user_id, agent_id and run_id of memory {stored.id!r} cannot change")


def normalize_user_id(user_id: object) -> str:
    """Returns the id under which mem0's `Memory` stores the records of `user_id`."""
    trimmed_id = str(user_id).strip()
    if user_id is None or not trimmed_id:
        raise ValueError(f"user_id is {user_id!r}, but must not be empty")
    check_scope_value("user_id", trimmed_id)
    return trimmed_id
