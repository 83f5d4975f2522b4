"""A vector store for mem0. Needs the extra `recallstore[mem0]`."""

import contextvars
import copy
import functools
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager
from types import SimpleNamespace
from typing import Any, Self

from mem0 import AsyncMemory, Memory
from mem0.utils.factory import VectorStoreFactory
from mem0.vector_stores.configs import VectorStoreConfig
from pydantic import BaseModel, ConfigDict, Field, model_validator

from recallstore import Client
from recallstore._cancellation import propagate_cancellation
from recallstore._partial_writes import report_lost_write
from recallstore.mem0._bulk_deletes import report_incomplete_delete
from recallstore.mem0._entity_links import record_embedder, record_unlinked_id
from recallstore.mem0._failed_inserts import report_failed_inserts
from recallstore.mem0._migration import copy_memories
from recallstore.mem0._payloads import record_requested_keys
from recallstore.mem0._store import RecallMem0Store, UserErasure

__all__ = [
    "RecallMem0Config",
    "RecallMem0Store",
    "UserErasure",
    "copy_memories",
    "register_provider",
]

PROVIDER = "recallstore"
ASYNC_WRITE_METHODS = ("add", "update", "delete", "delete_all", "reset")


class RecallMem0Config(BaseModel):
    model_config = ConfigDict(arbitrary_types_allowed=True, extra="forbid")

    client: Client = Field(default_factory=lambda: Client())
    collection_name: str = "mem0"
    embedding_model_dims: int | None = None
    """Accepted as for other providers. The cluster fixes the dimension."""
    require_legacy_access: bool = True
    """Whether an erasure fails if the API key does not cover the entities of release 0.1.0."""
    keep_expired: bool = False
    """Whether a memory stays stored after its `expiration_date`, for mem0's `show_expired`."""
    keyword_search: bool = True
    """Whether mem0 gets keyword scores to add to its cosines. Some providers have none."""
    parent_collection_name: str | None = None
    """Set in the copy from which mem0 creates the store of a collection's entities."""

    @model_validator(mode="before")
    @classmethod
    def check_option_names(cls, options: object) -> object:
        # pydantic's own error would print the value, which may be an API key.
        if isinstance(options, dict) and (names := options.keys() - cls.model_fields.keys()):
            raise TypeError(
                f"config has the unknown options {sorted(names)}; "
                "pass a URL and an API key as client=Client(urls, api_key)"
            )
        return options

    def __deepcopy__(self, memo: dict[int, Any] | None = None) -> Self:
        # mem0 copies the configuration for its other collections, which must share the session.
        return self.model_copy(update={"parent_collection_name": self.collection_name})


def register_provider() -> None:
    """Makes `recallstore` a valid `provider` in the `vector_store` section of mem0's config."""
    # mem0 has no plugin interface: it looks a provider up in two tables and one package.
    VectorStoreFactory.provider_to_class[PROVIDER] = f"{__name__}.{RecallMem0Store.__name__}"
    config_names = VectorStoreConfig.__private_attributes__["_provider_configs"].default
    config_names[PROVIDER] = RecallMem0Config.__name__
    sys.modules[f"mem0.configs.vector_stores.{PROVIDER}"] = sys.modules[__name__]
    wrap_write_methods()


def wrap_method(
    name: str,
    create_context: Callable[..., AbstractContextManager[None]],
    *,
    passes_self: bool = False,
) -> None:
    """Runs the method `name` of both of mem0's classes in a context that gets its arguments."""
    blocking_method, async_method = getattr(Memory, name), getattr(AsyncMemory, name)

    @functools.wraps(blocking_method)
    def run_blocking_call(self: object, *args: object, **kwargs: object) -> object:
        with create_context(*[self] * passes_self, *args, **kwargs):
            return blocking_method(self, *args, **kwargs)

    @functools.wraps(async_method)
    async def run_async_call(self: object, *args: object, **kwargs: object) -> object:
        with create_context(*[self] * passes_self, *args, **kwargs):
            return await async_method(self, *args, **kwargs)

    setattr(Memory, name, run_blocking_call)
    setattr(AsyncMemory, name, run_async_call)


def wrap_entity_boosts() -> None:
    """mem0 searches entities in a thread pool, which lacks the context of the enclosing call."""
    compute_boosts = Memory._compute_entity_boosts

    @functools.wraps(compute_boosts)
    def compute_boosts_in_context(self: Memory, *args: object, **kwargs: object) -> object:
        if not isinstance(self.vector_store, RecallMem0Store):
            return compute_boosts(self, *args, **kwargs)
        store = self.entity_store
        context = contextvars.copy_context()

        def search_entities(*args: object, **kwargs: object) -> object:
            return context.copy().run(store.search, *args, **kwargs)

        # Other threads share `self`, so only a copy may get this call's context.
        memory = copy.copy(self)
        memory._entity_store = SimpleNamespace(search=search_entities)
        return compute_boosts(memory, *args, **kwargs)

    Memory._compute_entity_boosts = compute_boosts_in_context


@functools.cache
def wrap_write_methods() -> None:
    """The wrappers affect no other provider."""
    wrap_method("add", report_failed_inserts)
    wrap_method("update", record_requested_keys)
    for name in ("add", "update"):
        wrap_method(name, record_embedder, passes_self=True)
    wrap_method("delete_all", report_incomplete_delete)
    # These methods catch the errors of some requests.
    for name in ("add", "search", "update", "delete", "delete_all"):
        wrap_method(name, report_lost_write)
    # These methods are private, so a later release of mem0 may lack them.
    if hasattr(Memory, "_compute_entity_boosts"):
        wrap_entity_boosts()
    if all(hasattr(each, "_remove_memory_from_entity_store") for each in (Memory, AsyncMemory)):
        wrap_method("_remove_memory_from_entity_store", record_unlinked_id)
    # `AsyncMemory` calls a vector store in threads, which it does not tell of a cancellation.
    for name in ASYNC_WRITE_METHODS:
        setattr(AsyncMemory, name, propagate_cancellation(getattr(AsyncMemory, name)))
