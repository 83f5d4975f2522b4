"""mem0's vector store interface."""

import builtins
import contextlib
import uuid
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime
from typing import Any, TypeVar

from mem0.vector_stores.base import VectorStoreBase

from recallstore import (
    UNSET,
    Client,
    Delete,
    Embedding,
    Memory,
    PreconditionFailedError,
    UnavailableError,
    Update,
)
from recallstore._adapter_reads import (
    create_cluster_reader,
    list_newest_memories,
    wait_for_all_members,
)
from recallstore._batches import write_groups, write_operations, write_puts
from recallstore._inputs import JsonObject
from recallstore._keywords import convert_to_keywords
from recallstore._limits import MAX_K
from recallstore._partial_writes import report_partial_writes
from recallstore._write_times import WriteTime
from recallstore.mem0._bulk_deletes import current_bulk_delete
from recallstore.mem0._bulk_loads import BulkLoader
from recallstore.mem0._entity_links import (
    build_separate_entity,
    embed_entity,
    is_unlinked,
    list_new_links,
    merge_link_keys,
    plan_entity_delete,
    plan_link_removal,
    split_new_links,
    unlinked_id,
)
from recallstore.mem0._expiry import add_expiry, compute_expiry
from recallstore.mem0._failed_inserts import record_insert, stored_ids
from recallstore.mem0._filters import translate_filter
from recallstore.mem0._layout import (
    ENTITY_COLLECTION_SUFFIX,
    Layout,
    build_prefix,
    list_collections,
    open_entity_layouts,
)
from recallstore.mem0._payloads import Payload, plan_update, requested_keys
from recallstore.mem0._scopes import check_scope, normalize_user_id

MAX_UPDATE_ATTEMPTS = 10

M = TypeVar("M", bound=Memory)


@dataclass
class Record:
    id: str
    payload: dict[str, Any]
    score: float | None


@dataclass(frozen=True)
class UserErasure:
    """What `RecallMem0Store.erase_user` removed. All counts are 0 for an unknown user."""

    memory_count: int
    entity_count: int
    reference_count: int
    """The locators, and the records that tied the user to an agent or a run."""
    unreached_replicas: list[str] = field(default_factory=list)
    """The members that were out of contact. References that only they hold remain."""


class RecallMem0Store(VectorStoreBase):  # type: ignore[misc]
    """Keeps each user's memories in one assistant, whose name starts with `mem0/COLLECTION/`.

    A memory without `user_id` belongs to its agent, or else to its run. A search with only
    `agent_id` or `run_id` reads the assistants that have had it, or from 100 of those the whole
    collection. `RecallMem0Config` describes the options.

    In a filter, `"*"` requires the key to exist, and `ne` and `nin` match a missing key. An update
    writes only the text and the metadata keys that its caller sets, so concurrent updates of
    different fields all survive. Setting a key to `None` writes all keys.

    `recallstore export` adds the locator of a memory that is written during the export. `POST
    /v1/export` does not, so its callers must export the locators again at the end.
    """

    def __init__(
        self,
        client: Client,
        collection_name: str = "mem0",
        embedding_model_dims: int | None = None,
        parent_collection_name: str | None = None,
        require_legacy_access: bool = True,
        keep_expired: bool = False,
        keyword_search: bool = True,
    ) -> None:
        self._has_keyword_search = keyword_search
        self._keep_expired = keep_expired
        self.embedding_model_dims = embedding_model_dims
        self._client = client
        self._parent_collection_name = parent_collection_name
        self._require_legacy_access = require_legacy_access
        self.create_col(collection_name)

    def create_col(
        self, name: str, vector_size: int | None = None, distance: str = "cosine"
    ) -> None:
        """Selects the collection `name`, which needs no creation."""
        if distance.lower() != "cosine":
            raise ValueError(f"distance is {distance!r}, but must be 'cosine'")
        self.collection_name = name
        self._layouts: builtins.list[Layout] = []

    def insert(
        self,
        vectors: Sequence[Embedding],
        payloads: Sequence[JsonObject] | None = None,
        ids: Sequence[str] | None = None,
    ) -> None:
        ids = ids or [str(uuid.uuid4()) for _ in vectors]
        # mem0 treats its entities as optional.
        with record_insert(() if self._get_entity_owner() else ids):
            self._insert_memories(vectors, payloads or [{} for _ in vectors], ids)

    def _insert_memories(
        self, vectors: Sequence[Embedding], payloads: Sequence[JsonObject], ids: Sequence[str]
    ) -> None:
        layout = self._open_layouts()[0]
        operations = defaultdict(list)
        stored = stored_ids.get({})
        for id, vector, payload in zip(ids, vectors, payloads, strict=True):
            # An add must not wait for reads from a region that is now cut off.
            check_scope(payload, self._find_memory(id, for_update=False))
            operation = layout.build_put(id, vector, payload)
            # mem0 repeats a failed insert, and a second put would undo a delete of the first.
            if id not in stored:
                operations[layout.get_partition(payload)].append(operation)
        if len(set(ids)) < len(ids):
            raise ValueError(f"ids has {len(ids)} elements, but only {len(set(ids))} distinct ones")
        payloads_by_id = dict(zip(ids, payloads, strict=True))
        layout.write_locators({id: payloads_by_id[id] for id in ids if id not in stored})
        with report_partial_writes():
            for partition, puts in operations.items():
                stored.update(write_puts(self._client, partition, puts))
            payloads_by_time: dict[WriteTime, dict[str, JsonObject]] = defaultdict(dict)
            for id, payload in payloads_by_id.items():
                payloads_by_time[stored[id]][id] = payload
            for time, batch_payloads in payloads_by_time.items():
                layout.renew_references(batch_payloads, time)

    def _create_bulk_loader(self) -> BulkLoader:
        return BulkLoader(self._client, self._open_layouts()[0])

    def search(
        self, query: str, vectors: Embedding, top_k: int = 5, filters: JsonObject | None = None
    ) -> builtins.list[Record]:
        return self._search_records(top_k, filters, embedding=vectors)

    def keyword_search(
        self, query: str, top_k: int = 5, filters: JsonObject | None = None
    ) -> builtins.list[Record]:
        """Returns raw BM25 scores, which mem0 normalizes itself."""
        keywords = convert_to_keywords(query)
        if not (self._has_keyword_search and keywords):
            return []
        return self._search_records(top_k, filters, keywords=keywords)

    def _search_records(
        self,
        top_k: int,
        filters: JsonObject | None,
        *,
        embedding: Embedding | None = None,
        keywords: str | None = None,
    ) -> builtins.list[Record]:
        if top_k > MAX_K:
            raise ValueError(
                f"the search needs {top_k} candidates, but the limit is {MAX_K}; "
                f"pass Memory.search a top_k of at most {MAX_K // 4}"
            )
        filter = translate_filter(filters or {})
        memories = []
        for layout in self._open_layouts():
            scope = layout.select_partitions(filters or {}, self._client)
            response = self._client.search_memories(
                scope, embedding=embedding, keywords=keywords, k=top_k, filter=filter
            )
            layout.record_results(response.results)
            memories += self._remove_unlinked(layout, response.results)
        hits = [(memory.bm25_score or memory.score, memory) for memory in memories]
        hits.sort(key=lambda hit: hit[0], reverse=True)
        return [self._to_record(memory, score) for score, memory in hits[:top_k]]

    def list(
        self, filters: JsonObject | None = None, top_k: int | None = None
    ) -> builtins.list[builtins.list[Record]]:
        """Returns the matches, the latest update first, inside the outer list that mem0 expects."""
        bulk_delete = None if self._get_entity_owner() else current_bulk_delete.get()
        reader = (
            bulk_delete.open_reader(self._client, self._get_name_prefix())
            if bulk_delete
            else self._client
        )
        filter = translate_filter(filters or {})
        memories = []
        for layout in self._open_layouts():
            scope = layout.select_partitions(filters or {}, reader)
            found = list_newest_memories(reader, scope, filter, top_k)
            layout.record_results(found)
            memories += self._remove_unlinked(layout, found)
        memories.sort(key=lambda memory: memory.updated_at, reverse=True)
        if bulk_delete:
            bulk_delete.remaining_count = len(memories)
        return [[self._to_record(memory) for memory in memories[:top_k]]]

    def get(self, vector_id: str) -> Record | None:
        memory = self._find_memory(vector_id)
        return self._to_record(memory) if memory else None

    def update(
        self, vector_id: str, vector: Embedding | None = None, payload: JsonObject | None = None
    ) -> None:
        """Replaces the vector, the payload, or both. A concurrent delete wins.

        Of a payload that was read from this store and then edited, only the edits are written.
        """
        if self._try_remove_link(vector_id):
            return
        keys = None if self._get_entity_owner() else requested_keys.get()
        if payload is not None and self._get_entity_owner():
            payload = split_new_links(payload, vector_id)
            if list_new_links(payload) and (embed := embed_entity.get()):
                if not self._try_add_links(vector_id, payload):
                    self.insert([embed(payload["data"])], [build_separate_entity(payload)])
                return
        for attempt_number in range(1, MAX_UPDATE_ATTEMPTS + 1):
            if (memory := self._find_memory(vector_id)) is None:
                raise ValueError(f"there is no memory with id {vector_id!r}")
            if payload is not None:
                check_scope(payload, memory)
            try:
                update = plan_update(memory, vector, payload, keys)
                update = add_expiry(update, self._compute_expiry(payload or {}))
                if memory.expires_at and update.expires_at not in (UNSET, memory.expires_at):
                    self._open_layouts()[0].clear_locator_expiry(vector_id)
                write_operations(self._client, memory.assistant, [update])
                return
            except PreconditionFailedError:
                if attempt_number == MAX_UPDATE_ATTEMPTS:
                    raise

    @report_partial_writes()
    def delete(self, vector_id: str) -> None:
        if self._try_remove_link(vector_id):
            return
        for layout in self._open_layouts():
            if memory := layout.find_memory(vector_id):
                write_operations(self._client, memory.assistant, [Delete(vector_id)])
                layout.delete_locator(vector_id)

    @report_partial_writes()
    def erase_user(self, user_id: str | int | uuid.UUID) -> UserErasure:
        """Removes all records of `user_id`. A repeated call completes one that has failed."""
        scope = {"user_id": normalize_user_id(user_id)}
        layouts = self._open_layouts_for_erasure()
        erasures = [layout.erase_partition(scope) for layout in layouts]
        reader, unreached_replicas = create_cluster_reader(self._client, self._get_name_prefix())
        reference_count = sum(
            layout.delete_references(erasure, reader)
            for layout, erasure in zip(layouts, erasures, strict=True)
        )
        return UserErasure(
            memory_count=erasures[0].memory_count,
            entity_count=sum(each.memory_count for each in erasures[1:]),
            reference_count=reference_count,
            unreached_replicas=sorted(unreached_replicas),
        )

    def list_cols(self) -> builtins.list[str]:
        return list_collections(self._client)

    def col_info(self) -> dict[str, str]:
        return {"name": self.collection_name, "distance": "cosine"}

    @report_partial_writes()
    def delete_col(self) -> None:
        # mem0 resets the entities only if this process has used them.
        layouts = self._open_layouts_for_erasure()[::-1]
        # An unreached member's memories would stay, but lose their references.
        reader = wait_for_all_members(self._client, self._get_name_prefix())
        # The memories go first, so that an interruption leaves none without its locator.
        for layout in layouts:
            layout.erase_memories(reader)
        reader = wait_for_all_members(self._client, self._get_name_prefix())
        erasures = [each for layout in layouts for each in layout.erase_collection(reader)]
        # A memory that was added meanwhile may have lost its references.
        reader = wait_for_all_members(self._client, self._get_name_prefix())
        erasures += [each for layout in layouts for each in layout.erase_memories(reader)]
        # The references of such a memory may also be later than the erase of their assistants.
        late_erasures = [
            (layout, erasure)
            for layout in layouts
            for erasure in erasures
            if layout.has_partition(erasure.partition)
        ]
        if late_erasures:
            reader = wait_for_all_members(self._client, self._get_name_prefix())
        for layout, erasure in late_erasures:
            layout.delete_references(erasure, reader)

    def reset(self) -> None:
        self.delete_col()

    def _try_remove_link(self, entity_id: str) -> bool:
        """Returns whether mem0's update or delete of `entity_id` is the removal of a link."""
        if not self._get_entity_owner() or (memory_id := unlinked_id.get()) is None:
            return False
        for layout in self._open_layouts():
            for _ in range(MAX_UPDATE_ATTEMPTS):
                try:
                    self._remove_link(layout, entity_id, memory_id, needs_etag=True)
                    break
                except PreconditionFailedError:
                    continue
                except UnavailableError:
                    self._remove_link(layout, entity_id, memory_id, needs_etag=False)
                    break
            else:
                self._remove_link(layout, entity_id, memory_id, needs_etag=False)
        return True

    def _remove_link(
        self, layout: Layout, entity_id: str, memory_id: str, *, needs_etag: bool
    ) -> None:
        """Without `needs_etag`, the patch of a link succeeds despite contention or a slow link."""
        if entity := layout.find_memory(entity_id):
            batch = plan_link_removal(entity, memory_id)
            if not needs_etag and isinstance(patch := batch[-1], Update):
                batch = [replace(patch, if_match="*")]
            write_groups(self._client, entity.assistant, [batch])
            if isinstance(batch[-1], Delete):
                layout.delete_locator(entity_id)
            elif patched := self._client.get_memory(entity.assistant, entity_id):
                self._remove_unlinked(layout, [patched])

    def _try_add_links(self, entity_id: str, payload: JsonObject) -> bool:
        """Returns whether the entity has got the new links, and no concurrent delete can win."""
        for _ in range(MAX_UPDATE_ATTEMPTS):
            if (entity := self._find_memory(entity_id)) is None:
                break
            update = replace(plan_update(entity, None, payload, None), if_match=entity.etag)
            with contextlib.suppress(PreconditionFailedError):
                write_operations(self._client, entity.assistant, [update])
                response = self._client.search_memories(
                    entity.assistant, embedding=entity.embedding, k=1
                )
                # An acknowledged delete has two copies, so one unreached member cannot hide it.
                return len(response.unreached_replicas) < 2
        return False

    def _remove_unlinked(self, layout: Layout, memories: Sequence[M]) -> builtins.list[M]:
        """Returns `memories` without the entities that have no link, and tries to delete those."""
        remaining = []
        for memory in memories:
            if self._get_entity_owner() and is_unlinked(memory):
                layout.try_delete_record(memory, plan_entity_delete(memory))
            else:
                remaining.append(memory)
        return remaining

    def _compute_expiry(self, payload: JsonObject) -> datetime | None:
        return None if self._keep_expired else compute_expiry(payload)

    def _to_record(self, memory: Memory, score: float | None = None) -> Record:
        if self._get_entity_owner():
            memory = merge_link_keys(memory)
        return Record(memory.id, Payload.from_memory(memory), score)

    def _get_entity_owner(self) -> str | None:
        """Returns the collection whose entities this store holds, if it holds entities."""
        parent = self._parent_collection_name
        is_owner = parent is not None and self.collection_name == parent + ENTITY_COLLECTION_SUFFIX
        return parent if is_owner else None

    def _get_name_prefix(self) -> str:
        """Returns what the assistants of all layouts start with, those of release 0.1.0 too."""
        return build_prefix(self._get_entity_owner() or self.collection_name).removesuffix("/")

    def _open_layouts(self) -> builtins.list[Layout]:
        """Returns the layouts that hold this store's records. The first takes new ones."""
        if not self._layouts:
            if (owner := self._get_entity_owner()) is None:
                prefix = build_prefix(self.collection_name)
                self._layouts = [Layout(self._client, prefix, self._compute_expiry)]
            else:
                self._layouts = open_entity_layouts(
                    self._client, owner, require_legacy_access=False
                )
        return self._layouts

    def _open_layouts_for_erasure(self) -> builtins.list[Layout]:
        """Returns the layouts of this store's records, followed by those of their entities."""
        owner = self._get_entity_owner()
        entity_layouts = open_entity_layouts(
            self._client,
            self.collection_name if owner is None else owner,
            require_legacy_access=self._require_legacy_access,
        )
        return [*self._open_layouts(), *entity_layouts] if owner is None else entity_layouts

    def _find_memory(self, id: str, *, for_update: bool = True) -> Memory | None:
        memories = (each.find_memory(id, for_update=for_update) for each in self._open_layouts())
        return next(filter(None, memories), None)
