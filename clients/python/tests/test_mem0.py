import itertools
import json
from urllib.parse import unquote

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from mem0 import AsyncMemory, Memory
from mem0.embeddings.base import EmbeddingBase
from mem0.utils.factory import EmbedderFactory, LlmFactory

from clients.python.tests.local_cluster import DIMENSION
from recallstore import RefusedError
from recallstore.mem0 import RecallMem0Store, register_provider

VECTOR = [1.0] * DIMENSION


class PositiveEmbedder(EmbeddingBase):
    """All scores exceed mem0's threshold, and equal texts score highest."""

    def embed(self, text, memory_action=None):
        values = DeterministicFakeEmbedding(size=DIMENSION).embed_query(text)
        return [abs(value) + 0.5 for value in values]


class ScriptedModel:
    def generate_response(self, messages, **options):
        return json.dumps({"memory": [{"text": "Likes tea"}, {"text": "Lives in Oslo"}]})


def install_scripted_models(monkeypatch):
    monkeypatch.setattr(EmbedderFactory, "create", lambda *arguments: PositiveEmbedder())
    monkeypatch.setattr(LlmFactory, "create", lambda *arguments: ScriptedModel())


@pytest.fixture
def config(client, assistant, monkeypatch):
    register_provider()
    install_scripted_models(monkeypatch)
    options = {"client": client, "collection_name": assistant}
    return {
        "vector_store": {"provider": "recallstore", "config": options},
        "history_db_path": ":memory:",
    }


@pytest.fixture
def memory(config):
    return Memory.from_config(config)


@pytest.fixture
def store(client, assistant):
    return RecallMem0Store(client, assistant)


def list_texts(response):
    return sorted(result["memory"] for result in response["results"])


def test_memory_adds_searches_gets_updates_and_deletes(config):
    memory = Memory.from_config(config)
    tea, oslo = memory.add("Tea in Oslo", user_id="u1", metadata={"topic": "home"})["results"]
    assert memory.add("Tea in Oslo", user_id="u1")["results"] == []
    memory.add("Tea in Oslo", user_id="u2")
    results = memory.search("Likes tea", filters={"user_id": "u1"})["results"]
    assert [result["id"] for result in results] == [tea["id"], oslo["id"]]

    # A new instance has seen no search result, so it must find the memory by its id alone.
    memory = Memory.from_config(config)
    memory.update(tea["id"], "Likes coffee")
    updated = memory.get(tea["id"])
    assert (updated["memory"], updated["metadata"]) == ("Likes coffee", {"topic": "home"})
    best = memory.search("Likes coffee", filters={"user_id": "u1"})["results"][0]
    assert (best["id"], best["score"]) == (tea["id"], pytest.approx(1))

    memory.delete(tea["id"])
    assert memory.get(tea["id"]) is None
    assert list_texts(memory.get_all(filters={"user_id": "u1"})) == ["Lives in Oslo"]
    memory.delete_all(user_id="u1")
    assert memory.get(oslo["id"]) is None
    assert list_texts(memory.get_all(filters={"user_id": "u2"})) == ["Likes tea", "Lives in Oslo"]


async def test_async_memory_adds_searches_and_deletes(config):
    memory = AsyncMemory.from_config(config)
    await memory.add("Tea in Oslo", user_id="u1", run_id="r1")
    assert len(list_texts(await memory.search("tea", filters={"run_id": "r1"}))) == 2
    await memory.delete_all(run_id="r1")
    assert list_texts(await memory.get_all(filters={"user_id": "u1"})) == []


def test_every_subset_of_the_scope_keys_selects_its_memories(memory):
    scopes = [
        {
            key: value
            for key, value in zip(("user_id", "agent_id", "run_id"), values, strict=True)
            if value
        }
        for values in itertools.product([None, "x", "x/ü"], repeat=3)
    ][1:]
    for scope in scopes:
        memory.add(str(scope), infer=False, **scope)
    for filters in scopes:
        expected = sorted(str(scope) for scope in scopes if filters.items() <= scope.items())
        assert list_texts(memory.search("query", filters=filters)) == expected
        assert list_texts(memory.get_all(filters=filters)) == expected
    memory.delete_all(agent_id="x")
    remaining = sorted(record.payload["data"] for record in memory.vector_store.list()[0])
    assert remaining == sorted(str(scope) for scope in scopes if scope.get("agent_id") != "x")


def test_search_reads_only_the_partitions_of_its_scope(store, assistant, sent_attempts):
    payloads = [{"user_id": f"u{index}", "agent_id": "shared"} for index in range(101)]
    payloads[1]["run_id"] = "run"
    store.insert([VECTOR] * 101, payloads)
    prefix = f"mem0/{assistant}/memories"

    sent_attempts.clear()
    assert len(store.search("", VECTOR, 1000, {"user_id": "u1", "agent_id": "shared"})) == 1
    targets = {unquote(attempt.target) for attempt in sent_attempts}
    assert targets == {f"/v1/assistants/{prefix}/user_id/u1/search"}

    assert len(store.search("", VECTOR, 1000, {"run_id": "run"})) == 1
    assistants = json.loads(sent_attempts[-1].body)["assistants"]
    assert assistants == [f"{prefix}/run_id/run", f"{prefix}/user_id/u1"]

    assert len(store.search("", VECTOR, 1000, {"agent_id": "shared"})) == 101


def test_filter_operators(memory):
    metadatas = {
        "a": {"rank": 1, "topic": "Green tea", "day": "2024-01-01T12:00:00+00:00"},
        "b": {"rank": 2, "topic": "coffee", "day": "2024-01-01T12:00:00-05:00"},
        "c": {"rank": 3},
    }
    for text, metadata in metadatas.items():
        memory.add(text, user_id="u1", metadata=metadata, infer=False)
        memory.add(text.upper(), user_id="u2", metadata=metadata, infer=False)
    for filters, expected in [
        ({"rank": {"eq": 2}}, "b"),
        ({"rank": {"gt": 1, "lte": 2}}, "b"),
        ({"rank": [1, 3]}, "ac"),
        ({"rank": {"nin": [1]}}, "bc"),
        ({"topic": {"ne": "coffee"}}, "ac"),
        ({"topic": "*"}, "ab"),
        ({"topic": {"contains": "green"}}, ""),
        ({"topic": {"icontains": "green"}}, "a"),
        ({"day": {"gte": "2024-01-01T15:00:00Z"}}, "b"),
        ({"data": "c"}, "c"),
        ({"AND": [{"rank": {"gte": 2}}, {"rank": {"lt": 3}}]}, "b"),
        ({"OR": [{"rank": 3}, {"topic": "coffee"}, {"user_id": "u2"}]}, "bc"),
        ({"NOT": [{"rank": 3}, {"topic": "coffee"}]}, "a"),
        ({"user_id": "*", "rank": 1}, "Aa"),
    ]:
        filters = {"user_id": "u1"} | filters
        assert list_texts(memory.search("query", filters=filters)) == list(expected), filters
        assert list_texts(memory.get_all(filters=filters)) == list(expected), filters


def test_entity_collection_is_separate_and_takes_payload_updates(memory, client, assistant):
    memory.add("text", user_id="u1", run_id="r1", infer=False)
    entities, payload = memory.entity_store, {"data": "Oslo", "user_id": "u1"}
    entities.insert([VECTOR], [payload | {"removed": True}], ["e"])
    entities.update("e", payload=payload | {"linked_memory_ids": ["m"]})
    memory.vector_store.reset()
    (record,) = entities.search("", VECTOR, 500, {"user_id": "u1"})
    assert (record.payload, record.score) == (
        payload | {"linked_memory_ids": ["m"]},
        pytest.approx(1),
    )
    assert {assistant, f"{assistant}_entities"} - set(entities.list_cols()) == {assistant}
    memory.reset()
    assert list(client.list_assistants(f"mem0/{assistant}")) == []


def test_locator_of_a_failed_insert_is_harmless(store):
    with pytest.raises(RefusedError, match="dimension"):
        store.insert([[1.0]], [{"user_id": "u1", "run_id": "r1"}], ["m"])
    assert (store.get("m"), store.list(), store.list({"run_id": "r1"})) == (None, [[]], [[]])
    store.insert([VECTOR], [{"user_id": "u2"}], ["m"])
    assert store.get("m").payload == {"user_id": "u2"}


def test_memory_whose_locator_has_not_arrived_is_deleted(memory, client, assistant):
    memory.add("text", user_id="u1", infer=False)
    client.erase_assistant(f"mem0/{assistant}/locators")
    memory.delete_all(user_id="u1")
    assert memory.vector_store.list() == [[]]


def test_request_that_cannot_be_answered_exactly_is_an_error(memory, store):
    with pytest.raises(ValueError, match="at most 250"):
        memory.search("query", filters={"user_id": "u1"}, top_k=251)
    with pytest.raises(ValueError, match="regex"):
        memory.get_all(filters={"user_id": "u1", "topic": {"regex": "a"}})
    with pytest.raises(ValueError, match="other than '\\*'"):
        memory.add("text", user_id="*", infer=False)
    store.insert([VECTOR], [{"user_id": "u1"}], ["m"])
    with pytest.raises(ValueError, match="cannot change"):
        store.update("m", payload={"user_id": "u2"})
    with pytest.raises(ValueError, match="cannot change"):
        store.insert([VECTOR], [{"user_id": "u2"}], ["m"])
