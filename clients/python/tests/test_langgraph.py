import json
import random
from typing import TypedDict

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from langgraph.graph import START, StateGraph
from langgraph.runtime import Runtime
from langgraph.store.base import (
    GetOp,
    InvalidNamespaceError,
    ListNamespacesOp,
    MatchCondition,
    PutOp,
    SearchOp,
)
from langgraph.store.memory import InMemoryStore

from clients.python.tests.proxies import PROXIES, without_proxies
from recallstore import Client, Prefix, Put
from recallstore.langgraph import RecallStore
from tools.harness.local_cluster import DIMENSION

INDEX = {"dims": DIMENSION, "embed": DeterministicFakeEmbedding(size=DIMENSION), "fields": ["text"]}
LABELS = ["a", "ab", "a-b", "ü/%"]
KEYS = ["", "k", "1:k", "..", "2020-01-01T00:00:00Z", "2020-01-01T01:00:00+01:00"]
SIMPLE_VALUES = [None, 0, 1, 1.0, True, "1", "x", 2**70, [], ["x"], [1, [True]], *KEYS[-2:]]
VALUES = [*SIMPLE_VALUES, {}, {"a": 1}, {"a": 1.0, "b": None}, {"b": None, "a": True}, [{"a": 1}]]
NUMBERS = [-1, 0, True, 1.5, "2", "inf", 10]
FIELDS = ["a", "b", "a.b", "ü"]


@pytest.fixture
def store(client, assistant):
    return RecallStore(client, name=assistant, index=INDEX)


class Reference(InMemoryStore):
    """`InMemoryStore` without the namespaces and vectors of removed and replaced items."""

    def apply_puts(self, ops):
        for op in ops:
            self.batch([op._replace(value=None)])
            self.batch([op])

    def run_read(self, op):
        for namespace in [namespace for namespace, items in self._data.items() if not items]:
            del self._data[namespace]
        return self.batch([op])[0]


class OperationGenerator(random.Random):
    def draw_namespace(self, min_length, labels=LABELS):
        weights = [6] + [1] * (len(labels) - 1)
        return tuple(self.choices(labels, weights, k=self.randint(min_length, min_length + 2)))

    def draw_fields(self):
        return {field: self.choice(VALUES) for field in self.sample(FIELDS, 3)}

    def draw_put(self):
        value = self.draw_fields() | {
            "nested": self.choice([self.draw_fields(), "x"]),
            "number": self.choice(NUMBERS),
            "text": str(self.random()),
            "parts": [str(self.random()) for _ in range(self.randrange(6))],
        }
        index = self.choice([None, False, ["$"], ["parts[*]"], ["text", "parts[*]"], ["absent"]])
        value = self.choice([value, value, value, None])
        return PutOp(self.draw_namespace(1), self.choice(KEYS), value, index)

    def draw_filter(self):
        field = self.choice(FIELDS)
        comparison = {self.choice(["$eq", "$ne"]): self.choice(VALUES)}
        filters = [
            {},
            {field: self.choice(SIMPLE_VALUES)},
            {field: comparison},
            {field: self.choice([{}, {"a": 1}, {"b": None}])},
            {"nested": {field: comparison}},
            {"number": {self.choice(["$gt", "$gte", "$lt", "$lte"]): self.choice(NUMBERS)}},
        ]
        return self.choice(filters) | self.choice([{}, {}, self.choice(filters)])

    def draw_operation(self):
        limit, offset = self.choice([0, 1, 3, 10, 1200]), self.choice([0, 0, 1, 4])
        kind = self.choice(["put", "put", "get", "search", "search", "search", "list"])
        if kind == "put":
            return self.draw_put()
        if kind == "get":
            return GetOp(self.draw_namespace(1), self.choice(KEYS))
        if kind == "search":
            query = self.choice([None, str(self.random())])
            return SearchOp(self.draw_namespace(0), self.draw_filter(), limit, offset, query)
        conditions = tuple(
            MatchCondition(match_type, self.draw_namespace(0, [*LABELS, "*", "*"]))
            for match_type in self.sample(["prefix", "suffix"], self.randrange(3))
        )
        return ListNamespacesOp(conditions, self.choice([None, 1, 2]), limit, offset)


def get_content(item):
    return item and (item.namespace, item.key, item.value)


def compute_expected_page(store, reference, op):
    """LangGraph leaves the order of items without a score open, so the store's order is used."""
    items = reference.run_read(op._replace(offset=0, limit=10_000))
    order = [(item.namespace, item.key) for item in store.search((), limit=10_000)]
    items.sort(key=lambda item: (-(item.score or -2), order.index((item.namespace, item.key))))
    return items[op.offset : op.offset + op.limit]


@pytest.mark.parametrize(("seed", "urls"), list(enumerate(["direct", *PROXIES])), indirect=["urls"])
async def test_random_batches_agree_with_the_in_memory_store(store, seed):
    rng, reference = OperationGenerator(seed), Reference(index=INDEX)
    answered_types = set()
    for batch_index in range(80):
        ops = [rng.draw_operation() for _ in range(rng.randint(1, 6))]
        expected_results = [
            compute_expected_page(store, reference, op)
            if isinstance(op, SearchOp)
            else (None if isinstance(op, PutOp) else reference.run_read(op))
            for op in ops
        ]
        results = await store.abatch(ops) if batch_index % 2 else store.batch(ops)
        reference.apply_puts(op for op in ops if isinstance(op, PutOp))
        for op, actual, expected in zip(ops, results, expected_results, strict=True):
            if isinstance(op, SearchOp):
                assert list(map(get_content, actual)) == list(map(get_content, expected)), op
                expected_scores = pytest.approx([item.score for item in expected], abs=1e-6)
                assert [item.score for item in actual] == expected_scores, op
            elif isinstance(op, GetOp):
                assert get_content(actual) == get_content(expected), op
            else:
                assert actual == expected, op
            if actual:
                answered_types.add(type(op))
    assert answered_types == {GetOp, SearchOp, ListNamespacesOp}


def test_replacement_keeps_created_at_and_lists_first(client, assistant):
    store = RecallStore(client, name=assistant)
    store.put(("a",), "first", {})
    original = store.get(("a",), "first")
    store.put(("b",), "second", {})
    store.batch([PutOp(("a",), "first", None), PutOp(("a",), "first", {"version": 2})])
    newest, oldest = store.search((), query="ignored without an index")
    assert (newest.value, newest.score, oldest.key) == ({"version": 2}, None, "second")
    assert newest.created_at == original.created_at < newest.updated_at


def test_vectors_of_a_concurrently_replaced_version_are_ignored(store, client, assistant):
    store.put(("a",), "k", {"parts": ["x", "y", "z"]}, index=["parts[*]"])
    _, *further_vectors = client.list_memories(Prefix(assistant), include_embedding=True)
    store.put(("a",), "k", {"text": "new"})
    store.put(("a",), "other", {"text": "other"})
    expected = [(item.key, item.score) for item in store.search((), query="z", limit=2)]
    # A replica that lacked the first version would not have deleted these.
    for memory in further_vectors:
        operation = Put(memory.id, "", metadata=memory.metadata, embedding=memory.embedding)
        client.write_batch(memory.assistant, [operation])
    assert [(item.key, item.score) for item in store.search((), query="z", limit=2)] == expected
    store.delete(("a",), "k")
    assert [memory.id for memory in client.list_memories(Prefix(assistant))] == ["0:other"]


@without_proxies
def test_read_key_ignores_the_orphans_that_it_cannot_delete(
    cluster, urls, store, client, assistant
):
    store.put(("a",), "k", {"parts": ["x", "y", "z"]}, index=["parts[*]"])
    client.delete_memory(f"{assistant}.a.", "0:k")
    options = ["--json", "--role=read", f"--prefix={assistant}"]
    key = json.loads(cluster.run_command("keys", "create", *options))["key"]
    with Client(urls, key, token=client.token, timeout=60) as reader:
        reads = [SearchOp((), query="z"), ListNamespacesOp()]
        assert RecallStore(reader, name=assistant, index=INDEX).batch(reads) == [[], []]
    assert store.collect_garbage(("b",)) == 0
    assert store.collect_garbage(("a",)) == 2


@pytest.mark.parametrize(
    ("op", "error_type", "message"),
    [
        (SearchOp((), {"a": {"$in": [1]}}), ValueError, "unknown operator"),
        (SearchOp((), {"a": {"$gt": "text"}}), ValueError, "must be a number"),
        (SearchOp((), {"a": [{"b": 1}]}), NotImplementedError, "inside an array"),
        (SearchOp((), limit=10_001, query="text"), ValueError, "at most 10000"),
        (SearchOp((), offset=-1), ValueError, "negative"),
        (PutOp(("a",), "k", {}, ttl=-5), ValueError, "ttl is -5"),
        (PutOp(("a.b",), "k", {}), InvalidNamespaceError, "periods"),
        (PutOp(("a",), "k", {str(key): 1 for key in range(2000)}), ValueError, "2000 fields"),
    ],
)
@without_proxies
def test_unsupported_operation_is_an_error(store, op, error_type, message):
    with pytest.raises(error_type, match=message):
        store.batch([PutOp(("a",), "other", {}), op])
    assert store.list_namespaces() == []


class State(TypedDict):
    user: str
    message: str
    recalled: list[str]


def recall_and_remember(state: State, runtime: Runtime):
    namespace = ("users", state["user"])
    items = runtime.store.search(namespace, query=state["message"], limit=1)
    runtime.store.put(namespace, state["message"], {"text": state["message"]})
    return {"recalled": [item.value["text"] for item in items]}


async def test_compiled_graph_remembers_across_invocations(store):
    builder = StateGraph(State).add_node("memory", recall_and_remember).add_edge(START, "memory")
    graph = builder.compile(store=store)
    assert graph.invoke({"user": "u1", "message": "tea"})["recalled"] == []
    assert graph.invoke({"user": "u1", "message": "trains"})["recalled"] == ["tea"]
    assert (await graph.ainvoke({"user": "u1", "message": "trains"}))["recalled"] == ["trains"]
    assert graph.invoke({"user": "u", "message": "tea"})["recalled"] == []
