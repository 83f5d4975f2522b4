import itertools
import json
import uuid
from urllib.parse import unquote

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from mem0 import AsyncMemory, Memory
from mem0.embeddings.base import EmbeddingBase
from mem0.utils.factory import EmbedderFactory, LlmFactory

from clients.python.tests.proxies import without_proxies
from recallstore import Client, Prefix, Put, RefusedError
from recallstore.mem0 import RecallMem0Store, UserErasure, register_provider
from tools.harness.local_cluster import DIMENSION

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


@pytest.fixture
def _scripted_entities(monkeypatch):
    def extract_entities(text):
        return [("PROPER", city) for city in ("Oslo", "Lima") if city in text]

    monkeypatch.setattr("mem0.memory.main.extract_entities", extract_entities)
    monkeypatch.setattr(
        "mem0.memory.main.extract_entities_batch", lambda texts: list(map(extract_entities, texts))
    )


def find_best_cosine(memory, text, user_id):
    """mem0's own score also includes BM25, so this asks the vector store."""
    vector = PositiveEmbedder().embed(text)
    best = memory.vector_store.search(text, vector, filters={"user_id": user_id})[0]
    return best.id, best.score


def write_legacy_entity(client, collection_name, user_id, memory_id):
    """Writes the records of an entity as version 0.1.0 of the adapter did."""
    prefix = f"mem0/{collection_name}_entities/"
    partition, id = f"{prefix}memories/user_id/{user_id}", f"entity-of-{memory_id}"
    metadata = {"user_id": user_id, "agent_id": "agent", "linked_memory_ids": [memory_id]}
    client.write_batch(prefix + "locators", [Put(id, partition, embedding=None)])
    client.write_batch(prefix + "partitions/agent_id/agent", [Put(partition, "", embedding=None)])
    client.write_batch(
        partition, [Put(id, "Lima", metadata=metadata, embedding=PositiveEmbedder().embed("Lima"))]
    )


def list_records(client, collection_name):
    records = client.list_memories(Prefix(f"mem0/{collection_name}"))
    return [str((each.assistant, each.id, each.text, each.metadata)) for each in records]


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
    assert best["id"] == tea["id"]
    assert find_best_cosine(memory, "Likes coffee", "u1") == (tea["id"], pytest.approx(1))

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


@without_proxies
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


@without_proxies
def test_search_reads_only_the_partitions_of_its_scope(store, assistant, sent_attempts):
    payloads = [{"user_id": f"u{index}", "agent_id": "shared"} for index in range(101)]
    payloads[1]["run_id"] = "run"
    store.insert([VECTOR] * 101, payloads)
    prefix = f"mem0/{assistant}/memories"

    sent_attempts.clear()
    assert len(store.search("", VECTOR, 1000, {"user_id": "u1", "agent_id": "shared"})) == 1
    targets = {unquote(attempt.target) for attempt in sent_attempts}
    assert targets == {f"/v1/assistants/-/search?assistant={prefix}/user_id/u1"}

    assert len(store.search("", VECTOR, 1000, {"run_id": "run"})) == 1
    assistants = json.loads(sent_attempts[-1].body)["assistants"]
    assert assistants == [f"{prefix}/run_id/run", f"{prefix}/user_id/u1"]

    assert len(store.search("", VECTOR, 1000, {"agent_id": "shared"})) == 101


def test_filter_operators(memory):
    metadatas = {
        "a": {"rank": 1, "topic": "Green tea", "day": "2024-01-01T12:00:00+00:00"},
        "b": {"rank": 2, "topic": "coffee", "day": "2024-01-01T12:00:00-05:00"},
        "c": {"rank": 3, "app.env": "prod"},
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
        ({"app.env": "prod"}, "c"),
        ({"app.env": {"ne": "prod"}}, "ab"),
    ]:
        filters = {"user_id": "u1"} | filters
        assert list_texts(memory.search("query", filters=filters)) == list(expected), filters
        assert list_texts(memory.get_all(filters=filters)) == list(expected), filters


def test_entities_are_separate_from_memories_and_take_payload_updates(memory):
    memory.add("text", user_id="u1", run_id="r1", infer=False)
    entities, payload = memory.entity_store, {"data": "Oslo", "user_id": "u1"}
    entities.insert([VECTOR], [payload | {"removed": True}], ["e"])
    entities.update("e", payload=payload | {"linked_memory_ids": ["m"]})
    (record,) = entities.search("", VECTOR, 500, {"user_id": "u1"})
    assert (record.payload, record.score) == (
        payload | {"linked_memory_ids": ["m"]},
        pytest.approx(1),
    )
    assert [record.payload["data"] for record in memory.vector_store.list()[0]] == ["text"]


@pytest.mark.usefixtures("_scripted_entities")
@pytest.mark.parametrize("memory_type", [Memory, AsyncMemory])
async def test_entities_rank_memories_with_a_key_for_the_collection(
    cluster, urls, config, assistant, memory_type
):
    async def resolve_result(result):
        return await result if memory_type is AsyncMemory else result

    options = ["--json", "--role=write", f"--prefix=mem0/{assistant}/"]
    key = json.loads(cluster.run_command("keys", "create", *options))["key"]
    with Client(urls, key, timeout=60) as client:
        config["vector_store"]["config"] |= {"client": client, "require_legacy_access": False}
        memory = memory_type.from_config(config)
        await resolve_result(memory.add("Tea in Oslo", user_id="u1"))
        response = await resolve_result(
            memory.search("Oslo", filters={"user_id": "u1"}, explain=True)
        )
        boosts = {
            each["memory"]: each["score_details"]["entity_boost"] for each in response["results"]
        }
        assert boosts == {"Lives in Oslo": pytest.approx(0.5), "Likes tea": 0}
        assert memory.vector_store.erase_user("u1") == UserErasure(2, 1, 3)


@pytest.mark.usefixtures("_scripted_entities")
def test_legacy_entities_are_searched_updated_deleted_and_reset(config, client, assistant):
    def list_links():
        records = memory.entity_store.search("", VECTOR, 10, {"agent_id": "agent"})
        return sorted((each.payload["data"], each.payload["linked_memory_ids"]) for each in records)

    scope = {"user_id": "u1", "agent_id": "agent"}
    (lima,) = Memory.from_config(config).add("Born in Lima", infer=False, **scope)["results"]
    write_legacy_entity(client, assistant, "u1", lima["id"])
    memory = Memory.from_config(config)
    tea, oslo = memory.add("Tea in Oslo", **scope)["results"]
    memory.update(tea["id"], "Likes tea from Lima")
    assert list_links() == [("Lima", [lima["id"], tea["id"]]), ("Oslo", [oslo["id"]])]
    memory.delete(lima["id"])
    memory.delete(tea["id"])
    assert list_links() == [("Oslo", [oslo["id"]])]

    write_legacy_entity(client, assistant, "u1", oslo["id"])
    assert assistant in memory.vector_store.list_cols()
    Memory.from_config(config).reset()
    assert list_records(client, assistant) == []


@pytest.mark.usefixtures("_scripted_entities")
def test_erase_user_removes_and_counts_all_records_of_one_user(memory, store, client, assistant):
    for user_id in ("user-x", "user-y", "user-"):
        tea, _ = memory.add("text", user_id=user_id, agent_id="agent", run_id="run")["results"]
        write_legacy_entity(client, assistant, user_id, tea["id"])
    # The reference of this run outlives its only memory.
    memory.add("text", user_id="user-x", run_id="deleted", infer=False)
    memory.delete_all(run_id="deleted")
    expected = [record for record in list_records(client, assistant) if "user-x" not in record]

    assert store.erase_user("user") == UserErasure(0, 0, 0)
    assert store.erase_user("user-x") == UserErasure(
        memory_count=2, entity_count=2, reference_count=10
    )
    assert list_records(client, assistant) == expected


@pytest.mark.parametrize("user_id", ["ada\n", "\u00a0ada ", 0, uuid.UUID(int=7)])
@without_proxies
def test_erase_user_takes_the_ids_that_mem0_takes(memory, store, client, assistant, user_id):
    memory.add("text", user_id=user_id, infer=False)
    assert store.erase_user(user_id) == UserErasure(1, 0, 1)
    assert list_records(client, assistant) == []


@without_proxies
def test_ids_that_cannot_be_erased_are_refused(store):
    for user_id in (None, "", " ", " * "):
        with pytest.raises(ValueError, match="user_id is"):
            store.erase_user(user_id)
    with pytest.raises(ValueError, match="whitespace"):
        store.insert([VECTOR], [{"user_id": "ada "}])


@without_proxies
def test_erasure_fails_if_the_key_does_not_cover_legacy_entities(
    cluster, urls, config, client, assistant
):
    write_legacy_entity(client, assistant, "ada", "m")
    options = ["--json", "--role=write", f"--prefix=mem0/{assistant}/"]
    key = json.loads(cluster.run_command("keys", "create", *options))["key"]
    with Client(urls, key, timeout=60) as restricted_client:
        config["vector_store"]["config"]["client"] = restricted_client
        memory = Memory.from_config(config)
        memory.add("text", user_id="ada", infer=False)
        for erase in (
            lambda: memory.vector_store.erase_user("ada"),
            memory.entity_store.reset,
            memory.reset,
        ):
            with pytest.raises(PermissionError, match=f"mem0/{assistant}_entities/"):
                erase()
        assert list_texts(memory.get_all(filters={"user_id": "ada"})) == ["text"]


@pytest.mark.parametrize("key", ["user_id", "agent_id", "run_id"])
@without_proxies
def test_wildcard_is_refused_as_an_id(memory, key):
    memory.add("text", user_id="x", agent_id="x", run_id="x", infer=False)
    for call in [
        lambda: memory.add("text", infer=False, **{key: "*"}),
        lambda: memory.search("text", filters={key: "*"}),
        lambda: memory.search("text", filters={"agent_id": "x", "OR": [{key: "*"}]}),
        lambda: memory.get_all(filters={key: " * "}),
        lambda: memory.delete_all(**{key: "*"}),
    ]:
        with pytest.raises(ValueError, match=f"{key} is '\\*'"):
            call()
    assert list_texts(memory.get_all(filters={key: "x"})) == ["text"]


@pytest.mark.parametrize("topic", ["drinks", None])
@pytest.mark.parametrize("step", [1, -1])
@without_proxies
def test_update_keeps_one_that_was_made_after_its_read(config, monkeypatch, topic, step):
    def embed_after_other_update(text, memory_action):
        other_memory.update(id, **other_update)
        return PositiveEmbedder().embed(text)

    updates = [{"text": "coffee", "metadata": {"rank": 2}}, {"metadata": {"topic": topic}}]
    update, other_update = updates[::step]
    memory, other_memory = Memory.from_config(config), Memory.from_config(config)
    id = memory.add("tea", user_id="u1", metadata={"rank": 1}, infer=False)["results"][0]["id"]
    # mem0 embeds the text between its read and its write.
    monkeypatch.setattr(memory.embedding_model, "embed", embed_after_other_update)
    memory.update(id, **update)
    (result,) = other_memory.search("coffee", filters={"user_id": "u1"})["results"]
    assert (result["memory"], result["metadata"]) == ("coffee", {"rank": 2, "topic": topic})
    assert find_best_cosine(other_memory, "coffee", "u1") == (id, pytest.approx(1))


def test_update_stores_the_vector_of_another_model(memory, monkeypatch):
    id = memory.add("tea", user_id="u1", infer=False)["results"][0]["id"]
    monkeypatch.setattr(memory.embedding_model, "embed", lambda *arguments: VECTOR)
    memory.update(id, "tea")
    assert memory.vector_store.search("", VECTOR)[0].score == pytest.approx(1)


def test_locator_of_a_failed_insert_is_harmless(store):
    with pytest.raises(RefusedError, match="dimension"):
        store.insert([[1.0]], [{"user_id": "u1", "run_id": "r1"}], ["m"])
    assert (store.get("m"), store.list(), store.list({"run_id": "r1"})) == (None, [[]], [[]])
    store.insert([VECTOR], [{"user_id": "u2"}], ["m"])
    assert store.get("m").payload == {"user_id": "u2"}


def test_locators_are_spread_over_assistants(store, client):
    ids = [str(index) for index in range(40)]
    store.insert([VECTOR] * len(ids), [{"user_id": "u1"}] * len(ids), ids)
    prefix = f"mem0/{store.collection_name}/"
    assert len(list(client.list_assistants(prefix + "locators/"))) > 20
    assert all(map(RecallMem0Store(client, store.collection_name).get, ids))
    assert store.erase_user("u1").reference_count == len(ids)
    assert list(client.list_assistants(prefix)) == []


def test_locators_of_release_0_4_0_are_read_and_removed(store, client):
    prefix = f"mem0/{store.collection_name}/"
    partition = prefix + "memories/user_id/u1"
    for id in ("deleted", "erased"):
        locator = Put(id, partition, metadata={"partition": partition}, embedding=None)
        client.write_batch(prefix + "locators", [locator])
        client.put_memory(partition, id, "tea", metadata={"user_id": "u1"}, embedding=VECTOR)
    store.update("deleted", VECTOR, {"user_id": "u1", "data": "coffee"})
    assert store.get("deleted").payload["data"] == "coffee"
    store.delete("deleted")
    assert [each.id for each in client.list_memories(Prefix(prefix))] == ["erased"] * 2
    store.erase_user("u1")
    assert list(client.list_assistants(prefix)) == []


def test_memory_whose_locator_has_not_arrived_is_deleted(memory, client, assistant):
    memory.add("text", user_id="u1", infer=False)
    [locators] = client.list_assistants(f"mem0/{assistant}/locators")
    client.erase_assistant(locators)
    memory.delete_all(user_id="u1")
    assert memory.vector_store.list() == [[]]


def test_request_that_cannot_be_answered_exactly_is_an_error(memory, store):
    with pytest.raises(ValueError, match="at most 250"):
        memory.search("query", filters={"user_id": "u1"}, top_k=251)
    with pytest.raises(ValueError, match="regex"):
        memory.get_all(filters={"user_id": "u1", "topic": {"regex": "a"}})
    store.insert([VECTOR], [{"user_id": "u1"}], ["m"])
    with pytest.raises(ValueError, match="cannot change"):
        store.update("m", payload={"user_id": "u2"})
    with pytest.raises(ValueError, match="cannot change"):
        store.insert([VECTOR], [{"user_id": "u2"}], ["m"])
