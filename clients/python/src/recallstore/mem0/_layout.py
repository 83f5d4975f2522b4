"""Where a collection keeps its memories, and how it finds them again.

| Assistant, after `mem0/COLLECTION/` | Content |
| `memories/KEY/VALUE` | The memories whose first scope key is KEY: a partition |
| `locators/NN` | For each memory id with that hash, the name of its partition |
| `locators` | The same for the memories that releases before 0.5.0 added |
| `partitions/KEY/VALUE` | The names of the other partitions that have had this scope value |
| `entities/...` | The same for the entities that mem0 extracts from the memories |

Locators and partition names are the references of a memory. They are written before it, so that an
erasure which removes the memory can list them. They are written again after it, at the memory's own
time, and an erasure deletes them at the time of its erase. So they survive if the memory does.
"""

import contextlib
import itertools
import logging
import zlib
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable
from datetime import datetime, timedelta
from typing import NamedTuple
from urllib.parse import quote, unquote

from recallstore import (
    Client,
    Delete,
    Embedding,
    Memory,
    PreconditionFailedError,
    Prefix,
    Put,
    RecallstoreError,
    RefusedError,
    Scope,
    SessionWriteLostError,
    Update,
)
from recallstore._adapter_reads import create_update_reader
from recallstore._batches import write_at_time, write_groups, write_operations
from recallstore._inputs import JsonObject
from recallstore._limits import MAX_NAMED_ASSISTANTS
from recallstore._locks import ProcessLocalLock
from recallstore._write_times import WriteTime, last_write_time
from recallstore.mem0._filters import SCOPE_KEYS, get_required_value
from recallstore.mem0._payloads import split_payload

ROOT_PREFIX = "mem0/"
ENTITY_COLLECTION_SUFFIX = "_entities"
MAX_RECENT_RESULTS = 20_000
LOCATOR_ASSISTANT_COUNT = 64
"""A shard split cannot divide one assistant. `recallstore export` has the same number and hash."""
LOCATOR_EXPIRY_DELAY = timedelta(hours=1)
"""A locator expires this long after its memory, because another shard's clocks decide that."""


class PartitionErasure(NamedTuple):
    partition: str
    time: WriteTime
    memory_count: int


def list_scopes(fields: JsonObject) -> list[str]:
    """Returns `KEY/VALUE` for each scope key that a payload or a filter fixes."""
    values = {key: get_required_value(fields, key) for key in SCOPE_KEYS}
    return [f"{key}/{value}" for key, value in values.items() if value is not None]


def build_prefix(collection_name: str) -> str:
    return f"{ROOT_PREFIX}{quote(collection_name, safe='')}/"


def build_locator_assistant(prefix: str, id: str) -> str:
    return f"{prefix}locators/{zlib.crc32(id.encode()) % LOCATOR_ASSISTANT_COUNT:02}"


def list_collections(client: Client) -> list[str]:
    return sorted({unquote(name.split("/")[1]) for name in client.list_assistants(ROOT_PREFIX)})


def open_entity_layouts(
    client: Client, collection_name: str, *, require_legacy_access: bool
) -> list["Layout"]:
    """Returns the layouts that hold the entities of a collection. The first takes new ones.

    Version 0.1.0 stored entities beside their collection, which a key for its prefix cannot access.
    With such a key they are left out, unless `require_legacy_access` is set.
    """
    prefixes = [build_prefix(collection_name) + "entities/"]
    legacy_prefix = build_prefix(collection_name + ENTITY_COLLECTION_SUFFIX)
    try:
        if any(client.list_assistants(legacy_prefix, page_size=1)):
            prefixes.append(legacy_prefix)
    except RefusedError as error:
        if error.code != "forbidden":
            raise
        if require_legacy_access:
            raise PermissionError(
                f"nothing was erased, because the API key does not cover {legacy_prefix!r}, where "
                "release 0.1.0 stored entities; use a key that does, or set "
                "require_legacy_access=False if that prefix is empty"
            ) from error
    return [Layout(client, prefix) for prefix in prefixes]


def build_reference(id: str, text: str, partition: str, expires_at: datetime | None = None) -> Put:
    """Returns a record that names `partition` in its metadata too, because that is indexed."""
    return Put(id, text, metadata={"partition": partition}, embedding=None, expires_at=expires_at)


def build_reference_filter(partition: str) -> JsonObject:
    """Matches the references to `partition`, and all of version 0.1.0, which have no metadata."""
    return {"$or": [{"partition": partition}, {"partition": {"$exists": False}}]}


class Layout:
    def __init__(
        self,
        client: Client,
        prefix: str,
        compute_expiry: Callable[[JsonObject], datetime | None] = lambda payload: None,
    ) -> None:
        self._compute_expiry = compute_expiry
        self._client = client
        self._update_reader = create_update_reader(client)
        self._prefix = prefix
        self._memories_prefix = self._prefix + "memories/"
        self._partitions_prefix = self._prefix + "partitions/"
        self._legacy_locators = self._prefix + "locators"
        self._recent_results: OrderedDict[str, str] = OrderedDict()
        self._lock = ProcessLocalLock()

    def get_partition(self, payload: JsonObject) -> str:
        return self._memories_prefix + next(iter(list_scopes(payload)), "unscoped")

    def build_put(self, id: str, vector: Embedding, payload: JsonObject) -> Put:
        text, metadata = split_payload(payload)
        expires_at = self._compute_expiry(payload)
        return Put(id, text, metadata=metadata, embedding=vector, expires_at=expires_at)

    def fetch_locators(self) -> dict[str, str]:
        """Returns the partition of each stored memory, by id."""
        locators = self._client.list_memories(Prefix(self._legacy_locators))
        return {locator.id: locator.text for locator in locators}

    def plan_references(self, payloads: dict[str, JsonObject]) -> dict[str, list[Put]]:
        """Returns the references of the memories in `payloads`, by assistant."""
        references: dict[str, dict[str, Put]] = defaultdict(dict)
        for id, payload in payloads.items():
            name = self.get_partition(payload)
            locators = build_locator_assistant(self._prefix, id)
            expires_at = self._compute_expiry(payload)
            references[locators][id] = build_reference(
                id, name, name, expires_at and expires_at + LOCATOR_EXPIRY_DELAY
            )
            for scope in list_scopes(payload)[1:]:
                references[self._partitions_prefix + scope][name] = build_reference(name, "", name)
        return {assistant: list(puts.values()) for assistant, puts in references.items()}

    def write_locators(self, payloads: dict[str, JsonObject]) -> None:
        """`payloads` maps the id of each memory that is about to be written to its payload."""
        for assistant, puts in self.plan_references(payloads).items():
            write_operations(self._client, assistant, puts)

    def renew_references(self, payloads: dict[str, JsonObject], time: WriteTime) -> None:
        """`payloads` maps the id of each memory that was written at `time` to its payload."""
        is_removed = False
        for assistant, puts in self.plan_references(payloads).items():
            receipts = write_at_time(self._client, assistant, puts, time)
            is_removed |= any(
                receipt.superseded and not self._client.get_memory(assistant, put.id)
                for put, receipt in zip(puts, receipts, strict=False)
            )
        # A reset erases only the partitions that it lists, so a delayed memory can outlive it.
        if is_removed:
            self.write_locators(
                {
                    id: payload
                    for id, payload in payloads.items()
                    if self._client.get_memory(self.get_partition(payload), id)
                }
            )

    def clear_locator_expiry(self, id: str) -> None:
        """Call before a memory's expiry changes. Concurrent dates could merge differently here."""
        with contextlib.suppress(PreconditionFailedError):
            assistant = build_locator_assistant(self._prefix, id)
            write_operations(self._client, assistant, [Update(id, expires_at=None)])

    def delete_locator(self, id: str) -> None:
        """A locator without its memory is harmless, so a failure is only logged."""
        try:
            self._client.delete_memory(build_locator_assistant(self._prefix, id), id)
            if self._client.get_memory(self._legacy_locators, id):
                self._client.delete_memory(self._legacy_locators, id)
        except RecallstoreError as error:
            logging.getLogger("recallstore").info("the locator of %r remains: %s", id, error)

    def try_delete_record(self, memory: Memory, batch: list[Update | Delete]) -> None:
        """Runs within a read, which must also succeed with a read key or while writes fail."""
        try:
            write_groups(self._client, memory.assistant, [batch])
        except SessionWriteLostError:
            # The session reports a lost write only once.
            raise
        except RecallstoreError as error:
            logging.getLogger("recallstore").info("the record %r remains: %s", memory.id, error)
        else:
            self.delete_locator(memory.id)

    def record_results(self, memories: Iterable[Memory]) -> None:
        """Keeps `memories` addressable, as another session's memory can precede its locator."""
        with self._lock:
            for memory in memories:
                self._recent_results[memory.id] = memory.assistant
                self._recent_results.move_to_end(memory.id)
                if len(self._recent_results) > MAX_RECENT_RESULTS:
                    self._recent_results.popitem(last=False)

    def find_memory(self, id: str, *, for_update: bool = True) -> Memory | None:
        client = self._update_reader if for_update else self._client
        assistants = build_locator_assistant(self._prefix, id), self._legacy_locators
        locator = next(filter(None, (client.get_memory(each, id) for each in assistants)), None)
        partition = locator.text if locator else self._recent_results.get(id)
        return client.get_memory(partition, id, include_embedding=True) if partition else None

    def select_partitions(self, filters: JsonObject, reader: Client) -> Scope:
        """Returns the partitions that can have a match of `filters`."""
        scopes = list_scopes(filters)
        if get_required_value(filters, "user_id") is not None:
            return self._memories_prefix + scopes[0]
        # A run usually spans fewer partitions than an agent.
        for scope in reversed(scopes):
            assistant = self._partitions_prefix + scope
            others = list(reader.list_memories(assistant, limit=MAX_NAMED_ASSISTANTS))
            if len(others) < MAX_NAMED_ASSISTANTS:
                return [self._memories_prefix + scope, *(other.id for other in others)]
        return Prefix(self._memories_prefix)

    def erase_partition(self, scope: JsonObject) -> PartitionErasure:
        return self._erase_assistant(self.get_partition(scope))

    def delete_references(self, erasure: PartitionErasure, reader: Client) -> int:
        """Returns their number. `reader` must see all that was written before `erasure`."""
        partition, deleted_count = erasure.partition, 0

        def delete_ids(assistant: str, ids: Iterable[str]) -> int:
            receipts = write_at_time(self._client, assistant, map(Delete, ids), erasure.time)
            return sum(not receipt.superseded for receipt in receipts)

        filter = build_reference_filter(partition)
        assistants = reader.list_assistants(self._partitions_prefix)
        # There is an assistant for each run, so one scan of the whole prefix could time out.
        while names := list(itertools.islice(assistants, MAX_NAMED_ASSISTANTS)):
            for reference in reader.list_memories(names, filter=filter):
                if reference.id == partition:
                    deleted_count += delete_ids(reference.assistant, [partition])
        scope, ids = Prefix(self._legacy_locators), defaultdict(list)
        for locator in reader.list_memories(scope, filter={**filter, "$text": partition}):
            ids[locator.assistant].append(locator.id)
        return deleted_count + sum(itertools.starmap(delete_ids, ids.items()))

    def erase_collection(self, reader: Client) -> list[PartitionErasure]:
        """Erases all assistants, including those of the entities."""
        return list(map(self._erase_assistant, reader.list_assistants(self._prefix)))

    def erase_memories(self, reader: Client) -> list[PartitionErasure]:
        return list(map(self._erase_assistant, reader.list_assistants(self._memories_prefix)))

    def has_partition(self, assistant: str) -> bool:
        return assistant.startswith(self._memories_prefix)

    def _erase_assistant(self, assistant: str) -> PartitionErasure:
        memory_count = self._client.erase_assistant(assistant).erased_count
        return PartitionErasure(assistant, last_write_time.get(), memory_count)
