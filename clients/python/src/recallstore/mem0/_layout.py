"""Where a collection keeps its memories, and how it finds them again.

| Assistant, after `mem0/COLLECTION/` | Content |
| `memories/KEY/VALUE` | The memories whose first scope key is KEY: a partition |
| `locators` | For each memory id, the name of its partition |
| `partitions/KEY/VALUE` | The names of the other partitions that have had this scope value |

Locators and partition names are written before their memory, so they are harmless if that fails.
"""

import threading
from collections import OrderedDict, defaultdict
from collections.abc import Iterable
from urllib.parse import quote, unquote

from recallstore import Client, Memory, Prefix, Put, Scope
from recallstore._batches import write_operations
from recallstore._inputs import JsonObject
from recallstore._limits import MAX_NAMED_ASSISTANTS
from recallstore.mem0._filters import WILDCARD, get_required_value

ROOT_PREFIX = "mem0/"
SCOPE_KEYS = ("user_id", "agent_id", "run_id")
MAX_RECENT_RESULTS = 20_000


def list_scopes(fields: JsonObject) -> list[str]:
    """Returns `KEY/VALUE` for each scope key that a payload or a filter fixes."""
    values = {key: get_required_value(fields, key) for key in SCOPE_KEYS}
    return [f"{key}/{value}" for key, value in values.items() if value is not None]


def check_scope_values(payload: JsonObject) -> None:
    for key in SCOPE_KEYS:
        if payload.get(key) != get_required_value(payload, key):
            raise ValueError(
                f"{key} is {payload[key]!r}, but must be a string other than {WILDCARD!r}"
            )


def list_collections(client: Client) -> list[str]:
    return sorted({unquote(name.split("/")[1]) for name in client.list_assistants(ROOT_PREFIX)})


class Layout:
    def __init__(self, client: Client, collection_name: str) -> None:
        self._client = client
        self._prefix = f"{ROOT_PREFIX}{quote(collection_name, safe='')}/"
        self._memories_prefix = self._prefix + "memories/"
        self._partitions_prefix = self._prefix + "partitions/"
        self._locators = self._prefix + "locators"
        self._recent_results: OrderedDict[str, str] = OrderedDict()
        self._lock = threading.Lock()

    def get_partition(self, payload: JsonObject) -> str:
        return self._memories_prefix + next(iter(list_scopes(payload)), "unscoped")

    def write_locators(self, payloads: dict[str, JsonObject]) -> None:
        """`payloads` maps the id of each memory that is about to be written to its payload."""
        locators = [Put(id, self.get_partition(payloads[id]), embedding=None) for id in payloads]
        write_operations(self._client, self._locators, locators)
        partitions = defaultdict(set)
        for payload in payloads.values():
            for scope in list_scopes(payload)[1:]:
                partitions[scope].add(self.get_partition(payload))
        for scope, names in partitions.items():
            operations = (Put(name, "", embedding=None) for name in names)
            write_operations(self._client, self._partitions_prefix + scope, operations)

    def delete_locator(self, id: str) -> None:
        self._client.delete_memory(self._locators, id)

    def record_results(self, memories: Iterable[Memory]) -> None:
        """Keeps `memories` addressable, as another session's memory can precede its locator."""
        with self._lock:
            for memory in memories:
                self._recent_results[memory.id] = memory.assistant
                self._recent_results.move_to_end(memory.id)
                if len(self._recent_results) > MAX_RECENT_RESULTS:
                    self._recent_results.popitem(last=False)

    def find_memory(self, id: str) -> Memory | None:
        locator = self._client.get_memory(self._locators, id)
        partition = locator.text if locator else self._recent_results.get(id)
        return self._client.get_memory(partition, id) if partition else None

    def select_partitions(self, filters: JsonObject) -> Scope:
        """Returns the partitions that can have a match of `filters`."""
        scopes = list_scopes(filters)
        if get_required_value(filters, "user_id") is not None:
            return self._memories_prefix + scopes[0]
        # A run usually spans fewer partitions than an agent.
        for scope in reversed(scopes):
            assistant = self._partitions_prefix + scope
            others = list(self._client.list_memories(assistant, limit=MAX_NAMED_ASSISTANTS))
            if len(others) < MAX_NAMED_ASSISTANTS:
                return [self._memories_prefix + scope, *(other.id for other in others)]
        return Prefix(self._memories_prefix)

    def erase_collection(self) -> None:
        # The memories go first, so that an interruption leaves none without its locator.
        for prefix in (self._memories_prefix, self._prefix):
            for assistant in self._client.list_assistants(prefix):
                self._client.erase_assistant(assistant)
