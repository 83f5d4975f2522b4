"""A vector store for mem0. Needs the extra `recallstore[mem0]`."""

import functools
import sys
from typing import Any, Self

from mem0 import AsyncMemory
from mem0.utils.factory import VectorStoreFactory
from mem0.vector_stores.configs import VectorStoreConfig
from pydantic import BaseModel, ConfigDict, Field

from recallstore import Client
from recallstore._cancellation import propagate_cancellation
from recallstore.mem0._store import RecallMem0Store, UserErasure

__all__ = ["RecallMem0Config", "RecallMem0Store", "UserErasure", "register_provider"]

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
    parent_collection_name: str | None = None
    """Set in the copy from which mem0 creates the store of a collection's entities."""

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
    wrap_async_writes()


@functools.cache
def wrap_async_writes() -> None:
    """`AsyncMemory` calls a vector store in threads, which it does not tell of a cancellation."""
    for name in ASYNC_WRITE_METHODS:
        setattr(AsyncMemory, name, propagate_cancellation(getattr(AsyncMemory, name)))
