"""mem0's vector store interface."""

import builtins
import uuid
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from mem0.vector_stores.base import VectorStoreBase

from recallstore import UNSET, Client, Embedding, Memory, Put
from recallstore._batches import write_operations
from recallstore._inputs import JsonObject
from recallstore._limits import MAX_K
from recallstore.mem0._filters import translate_filter
from recallstore.mem0._layout import Layout, check_scope_values, list_collections, list_scopes


@dataclass
class Record:
    id: str
    payload: dict[str, Any]
    score: float | None


def to_record(memory: Memory, score: float | None = None) -> Record:
    return Record(
        memory.id, memory.metadata | ({"data": memory.text} if memory.text else {}), score
    )


def split_payload(payload: JsonObject) -> tuple[str, dict[str, Any]]:
    """Returns the text and the metadata from which `to_record` restores `payload`."""
    metadata = dict(payload)
    has_text = isinstance(payload.get("data"), str) and payload["data"]
    return metadata.pop("data") if has_text else "", metadata


def check_scope(payload: JsonObject, stored: Memory | None) -> None:
    check_scope_values(payload)
    # A move between partitions could not be atomic.
    if stored and list_scopes(stored.metadata) != list_scopes(payload):
        raise ValueError(f"the user_id, agent_id and run_id of memory {stored.id!r} cannot change")


class RecallMem0Store(VectorStoreBase):  # type: ignore[misc]
    def __init__(
        self, client: Client, collection_name: str = "mem0", embedding_model_dims: int | None = None
    ) -> None:
        self.embedding_model_dims = embedding_model_dims
        self._client = client
        self.create_col(collection_name)

    def create_col(
        self, name: str, vector_size: int | None = None, distance: str = "cosine"
    ) -> None:
        """Selects the collection `name`, which needs no creation."""
        if distance.lower() != "cosine":
            raise ValueError(f"distance is {distance!r}, but must be 'cosine'")
        self.collection_name = name
        self._layout = Layout(self._client, name)

    def insert(
        self,
        vectors: Sequence[Embedding],
        payloads: Sequence[JsonObject] | None = None,
        ids: Sequence[str] | None = None,
    ) -> None:
        ids = ids or [str(uuid.uuid4()) for _ in vectors]
        payloads = payloads or [{} for _ in vectors]
        operations = defaultdict(list)
        for id, vector, payload in zip(ids, vectors, payloads, strict=True):
            check_scope(payload, self._layout.find_memory(id))
            text, metadata = split_payload(payload)
            operation = Put(id, text, metadata=metadata, embedding=vector)
            operations[self._layout.get_partition(payload)].append(operation)
        if len(set(ids)) < len(ids):
            raise ValueError(f"ids has {len(ids)} elements, but only {len(set(ids))} distinct ones")
        self._layout.write_locators(dict(zip(ids, payloads, strict=True)))
        for partition, puts in operations.items():
            write_operations(self._client, partition, puts)

    def search(
        self, query: str, vectors: Embedding, top_k: int = 5, filters: JsonObject | None = None
    ) -> builtins.list[Record]:
        if top_k > MAX_K:
            raise ValueError(
                f"the search needs {top_k} candidates, but the limit is {MAX_K}; "
                f"pass Memory.search a top_k of at most {MAX_K // 4}"
            )
        filter = translate_filter(filters or {})
        scope = self._layout.select_partitions(filters or {})
        response = self._client.search_memories(scope, embedding=vectors, k=top_k, filter=filter)
        self._layout.record_results(response.results)
        return [to_record(memory, memory.score) for memory in response.results]

    def list(
        self, filters: JsonObject | None = None, top_k: int | None = None
    ) -> builtins.list[builtins.list[Record]]:
        """Returns the matches, the latest update first, inside the outer list that mem0 expects."""
        filter = translate_filter(filters or {})
        scope = self._layout.select_partitions(filters or {})
        memories = [*self._client.list_memories(scope, filter=filter, order="newest", limit=top_k)]
        self._layout.record_results(memories)
        return [[to_record(memory) for memory in memories]]

    def get(self, vector_id: str) -> Record | None:
        memory = self._layout.find_memory(vector_id)
        return to_record(memory) if memory else None

    def update(
        self, vector_id: str, vector: Embedding | None = None, payload: JsonObject | None = None
    ) -> None:
        """Replaces the vector, the whole payload, or both. A concurrent delete wins."""
        if (memory := self._layout.find_memory(vector_id)) is None:
            raise ValueError(f"there is no memory with id {vector_id!r}")
        text, metadata = None, None
        if payload is not None:
            check_scope(payload, memory)
            text, metadata = split_payload(payload)
        self._client.update_memory(
            memory.assistant,
            vector_id,
            # A replica refuses text without its vector.
            text=None if vector is None and text == memory.text else text,
            metadata=metadata,
            embedding=UNSET if vector is None else vector,
        )

    def delete(self, vector_id: str) -> None:
        if memory := self._layout.find_memory(vector_id):
            self._client.delete_memory(memory.assistant, vector_id)
            self._layout.delete_locator(vector_id)

    def list_cols(self) -> builtins.list[str]:
        return list_collections(self._client)

    def col_info(self) -> dict[str, str]:
        return {"name": self.collection_name, "distance": "cosine"}

    def delete_col(self) -> None:
        self._layout.erase_collection()

    def reset(self) -> None:
        self.delete_col()
