"""Runs batches of LangGraph's operations."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from langgraph.store.base import (
    BaseStore,
    GetOp,
    IndexConfig,
    Item,
    ListNamespacesOp,
    MatchCondition,
    Op,
    PutOp,
    Result,
    SearchItem,
    SearchOp,
    TTLConfig,
    ensure_embeddings,
    get_text_at_path,
    tokenize_path,
    validate_op_namespace,
)

from recallstore import Client, Embedding, Memory, Prefix
from recallstore._adapter_reads import create_update_reader
from recallstore._batches import write_groups
from recallstore._cancellation import propagate_cancellation
from recallstore._keywords import convert_to_keywords
from recallstore._limits import MAX_BATCH_OPERATIONS, MAX_FILTER_VALUES
from recallstore._partial_writes import report_partial_writes
from recallstore.langgraph._expiry import check_ttl, try_refresh_items
from recallstore.langgraph._filters import compute_digest
from recallstore.langgraph._items import (
    IS_PRIMARY,
    build_assistant,
    build_primary_id,
    parse_item_fields,
    parse_namespace,
    plan_write,
)
from recallstore.langgraph._orphans import delete_orphans, try_delete_orphans
from recallstore.langgraph._search import Query, search_items

Namespace = tuple[str, ...]


@dataclass(frozen=True)
class Batch:
    ops: list[Op]
    puts: dict[Namespace, dict[str, PutOp]]
    """The last put of each key."""
    queries: list[str]
    documents: list[str]


class RecallStore(BaseStore):
    """Keeps each namespace as an assistant whose name starts with `name` and a dot.

    `index` configures search by meaning, as it does for LangGraph's own stores. With `hybrid`,
    a query also ranks the items by the words of their values, or without `index` only by those.
    `ttl` sets `default_ttl` and `refresh_on_read`. The replicas delete expired items themselves.
    A refresh grants 5% more than the TTL, so that most reads need no write. If that write fails, as
    with a read key, the read still succeeds.

    Keywords match the JSON of the whole value, in which a word directly after a line break or tab
    is not found. Of concurrent puts, one wins whole. A value may have the types of JSON, tuples,
    and `datetime` with a time zone. `offset + limit` is at most 10,000 with a query.

    The results differ from those of `InMemoryStore` in these cases:

    - Items without a score are ordered by their latest update, and `offset` applies to them too.
    - A namespace without items is not listed.
    - Replacing an item keeps its `created_at`, and replaces all of its vectors.
    - A range filter on a field that is not a number does not match, instead of raising.
    - An embedding that is all zero is omitted, and a `dims` that differs from the model's raises.
    - A filter supports an object inside an array only under `$eq` or `$ne`.
    """

    supports_ttl = True

    def __init__(
        self,
        client: Client,
        *,
        name: str = "langgraph",
        index: IndexConfig | None = None,
        hybrid: bool = False,
        ttl: TTLConfig | None = None,
    ) -> None:
        if not name or "." in name:
            raise ValueError(f"name is {name!r}, but must be non-empty and without dots")
        check_ttl((ttl or {}).get("default_ttl"))
        self.ttl_config = ttl
        self._client = client
        self._name = name
        self._is_hybrid = hybrid
        self._indexed_fields = (index or {}).get("fields") or ["$"]
        self._dimension = (index or {}).get("dims")
        self.embeddings = ensure_embeddings(index.get("embed")) if index else None

    def batch(self, ops: Iterable[Op]) -> list[Result]:
        batch = self._prepare_batch(ops)
        if self.embeddings is None:
            return self._run_batch(batch, [], [])
        queries = [self.embeddings.embed_query(query) for query in batch.queries]
        documents = self.embeddings.embed_documents(batch.documents) if batch.documents else []
        return self._run_batch(batch, queries, documents)

    @propagate_cancellation
    async def abatch(self, ops: Iterable[Op]) -> list[Result]:
        batch = self._prepare_batch(ops)
        if (model := self.embeddings) is None:
            return await asyncio.to_thread(self._run_batch, batch, [], [])
        queries = await asyncio.gather(*map(model.aembed_query, batch.queries))
        documents = await model.aembed_documents(batch.documents) if batch.documents else []
        return await asyncio.to_thread(self._run_batch, batch, queries, documents)

    @report_partial_writes()
    def collect_garbage(self, namespace_prefix: Namespace = ()) -> int:
        """Deletes the vectors of puts that lost to a concurrent write, and returns their count."""
        validate_operation(SearchOp(namespace_prefix))
        return delete_orphans(self._client, Prefix(build_assistant(self._name, namespace_prefix)))

    def _prepare_batch(self, ops: Iterable[Op]) -> Batch:
        ops = list(ops)
        puts: dict[Namespace, dict[str, PutOp]] = defaultdict(dict)
        for op in ops:
            validate_operation(op)
            if isinstance(op, PutOp):
                puts[op.namespace][op.key] = op
        if self.embeddings is None:
            return Batch(ops, puts, [], [])
        queries = {op.query for op in ops if isinstance(op, SearchOp) and op.query}
        final_puts = (op for by_key in puts.values() for op in by_key.values())
        documents = {text for op in final_puts for text in self._extract_texts(op)}
        return Batch(ops, puts, sorted(queries), sorted(documents))

    def _extract_texts(self, op: PutOp) -> list[str]:
        if self.embeddings is None or op.value is None or op.index is False:
            return []
        paths = self._indexed_fields if op.index is None else map(tokenize_path, op.index)
        return sorted({text for path in paths for text in get_text_at_path(op.value, path)})

    def _run_batch(
        self, batch: Batch, queries: list[list[float]], documents: list[list[float]]
    ) -> list[Result]:
        query_vectors = self._select_vectors(batch.queries, queries)
        document_vectors = self._select_vectors(batch.documents, documents)
        # As in `InMemoryStore`, the reads of a batch precede its writes.
        results = [self._run_read(op, query_vectors) for op in batch.ops]
        with report_partial_writes():
            for namespace, puts in batch.puts.items():
                self._write_items(build_assistant(self._name, namespace), puts, document_vectors)
        return results

    def _select_vectors(self, texts: list[str], vectors: list[list[float]]) -> dict[str, Embedding]:
        """Leaves out the vectors that are all zero, which have no cosine."""
        for vector in vectors:
            if self._dimension not in (None, len(vector)):
                raise ValueError(
                    f"dims is {self._dimension}, but the model returned {len(vector)} values"
                )
        return {text: vector for text, vector in zip(texts, vectors, strict=True) if any(vector)}

    def _run_read(self, op: Op, query_vectors: dict[str, Embedding]) -> Result:
        if isinstance(op, GetOp):
            assistant = build_assistant(self._name, op.namespace)
            primary = self._client.get_memory(assistant, build_primary_id(op.key))
            if primary and op.refresh_ttl:
                try_refresh_items(self._client, [primary])
            return Item(**parse_item_fields(primary)) if primary else None
        if isinstance(op, SearchOp):
            scope = Prefix(build_assistant(self._name, op.namespace_prefix))
            embedding = query_vectors.get(op.query or "")
            keywords = convert_to_keywords(op.query) if self._is_hybrid else None
            query = None if embedding is None and keywords is None else Query(embedding, keywords)
            matches = search_items(self._client, scope, op, query)
            if op.refresh_ttl:
                try_refresh_items(self._client, (each.primary for each in matches))
            return [SearchItem(**parse_item_fields(each), score=score) for each, score in matches]
        if isinstance(op, ListNamespacesOp):
            return self._list_namespaces(op)
        return None

    def _list_namespaces(self, op: ListNamespacesOp) -> list[Namespace]:
        conditions = op.match_conditions or ()
        path = next((tuple(each.path) for each in conditions if each.match_type == "prefix"), ())
        literal_prefix = path[: path.index("*")] if "*" in path else path
        assistants: dict[Namespace, list[str]] = defaultdict(list)
        for assistant in self._client.list_assistants(build_assistant(self._name, literal_prefix)):
            namespace = parse_namespace(assistant)
            if all(matches_condition(namespace, condition) for condition in conditions):
                assistants[namespace[: op.max_depth]].append(assistant)
        # Assistants order by bytes, which differs from the order of tuples.
        namespaces = (each for each in sorted(assistants) if self._has_items(assistants[each]))
        return list(itertools.islice(namespaces, op.offset, op.offset + op.limit))

    def _has_items(self, assistants: list[str]) -> bool:
        """Also collects each assistant that turns out to hold only orphans."""
        for assistant in assistants:
            if any(self._client.list_memories(assistant, filter=IS_PRIMARY, limit=1)):
                return True
            try_delete_orphans(self._client, assistant)
        return False

    def _write_items(
        self, assistant: str, puts: dict[str, PutOp], vectors: dict[str, Embedding]
    ) -> None:
        stored: dict[str, list[Memory]] = defaultdict(list)
        digests = list(map(compute_digest, puts))
        # A put copies `created_at`, so it must see every item that the session has read.
        reader = create_update_reader(self._client)
        for start in range(0, len(digests), MAX_FILTER_VALUES):
            filter = {"key": {"$in": digests[start : start + MAX_FILTER_VALUES]}}
            for memory in reader.list_memories(assistant, filter=filter):
                stored[memory.metadata["key"]].append(memory)
        plans = [
            plan_write(
                op,
                [vectors[text] for text in self._extract_texts(op) if text in vectors],
                stored[digest],
            )
            for digest, op in zip(digests, puts.values(), strict=True)
        ]
        groups = (
            operations[start : start + MAX_BATCH_OPERATIONS]
            for operations in plans
            for start in range(0, len(operations), MAX_BATCH_OPERATIONS)
        )
        write_groups(self._client, assistant, groups)


def validate_operation(op: Op) -> None:
    if not isinstance(op, Op):
        raise TypeError(f"an operation has the unknown type {type(op).__name__}")
    validate_op_namespace(op)
    if isinstance(op, PutOp):
        check_ttl(op.ttl)
    if isinstance(op, SearchOp | ListNamespacesOp) and min(op.offset, op.limit) < 0:
        raise ValueError(f"offset is {op.offset} and limit is {op.limit}; neither may be negative")


def matches_condition(namespace: Namespace, condition: MatchCondition) -> bool:
    step = {"prefix": 1, "suffix": -1}[condition.match_type]
    pairs = zip(namespace[::step], condition.path[::step], strict=False)
    return len(namespace) >= len(condition.path) and all(
        pattern in ("*", label) for label, pattern in pairs
    )
