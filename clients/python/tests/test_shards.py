"""The client, the MCP server and the adapters on a cluster with several shards."""

import contextlib
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from mem0 import Memory

from clients.python.tests.interception import build_refusal, intercept_attempts, is_write
from clients.python.tests.local_cluster import BINARY, DIMENSION, start_cluster
from clients.python.tests.test_mem0 import install_scripted_models
from recallstore import Client, Prefix
from recallstore._steps import NoResponse
from recallstore._token import SessionToken, get_shard_id, select_parts
from recallstore.langchain import RecallVectorStore
from recallstore.langgraph import RecallStore
from recallstore.mem0 import RecallMem0Store, register_provider

# They divide the mem0 collection `app` in three, and the LangGraph store `store` in two.
BOUNDARIES = ["mem0/app/m", "mem0/app/memories/user_id/m", "store.m"]
SHARD_IDS = ["s00", "s01", "s10", "s11"]
PREFIXES = ["a", "mem0/app/m-", "n", "z"]
EMBEDDINGS = DeterministicFakeEmbedding(size=DIMENSION)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shards") / "cluster"
    with start_cluster(directory, boundaries=BOUNDARIES) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    """Its one URL stands for a load balancer, behind which the members' URLs are unreachable."""
    with Client(cluster.urls["r1-1"], cluster.read_key(), timeout=60) as client:
        yield client


@pytest.fixture
def assistants(assistant):
    """Returns one name in each shard."""
    return [prefix + assistant for prefix in PREFIXES]


@contextlib.contextmanager
def pause_replica(cluster, name):
    os.kill(cluster.process_ids[name], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(cluster.process_ids[name], signal.SIGCONT)


def list_shard_ids(token):
    return sorted(get_shard_id(part) for part in token.encode().split(b","))


def test_concurrent_calls_keep_one_part_for_each_shard(cluster, assistants):
    with Client(directory=cluster.directory, timeout=60) as client, ThreadPoolExecutor(8) as pool:
        assert len(client._session.dispatcher.regions[0]) == len(cluster.urls)
        list(pool.map(lambda index: client.add_memory(assistants[index % 4], "tea"), range(80)))
        response = client.create_session(client.token).search_memories(assistants, "tea", k=100)
        assert len(response.results) == 80
        assert (response.watermark, sorted(response.shard_watermarks)) == ({}, SHARD_IDS)
        assert len(list(client.list_memories(assistants, page_size=7))) == 80
        assert list_shard_ids(client.token) == SHARD_IDS


def test_omitted_parts_are_sent_once_a_replica_requires_them(client, assistants, monkeypatch):
    def lose_first_write(send_attempt, attempt):
        if is_write(attempt):
            keys.append(dict(attempt.headers)[b"Idempotency-Key"])
            if len(keys) == 1:
                return NoResponse("injected loss", was_sent=True)
        result = send_attempt(attempt)
        statuses.append(result.status)
        return result

    for name in assistants:
        client.put_memory(name, "m", "tea")
    monkeypatch.setattr("recallstore._token.MAX_RECENT_PARTS_BYTES", 0)
    monkeypatch.setattr("recallstore._request.MAX_TOKEN_BYTES", 0)
    keys, statuses = [], []
    with intercept_attempts(client, lose_first_write):
        client.update_memory(assistants[1], "m", text="green tea")
        assert (statuses[-2:], len(set(keys))) == ([409, 200], 1)
        assert len(client.search_memories(assistants, "tea").results) == 4
        assert statuses[-2:] == [409, 200]
    assert list_shard_ids(client.token) == SHARD_IDS


def test_selection_has_the_latest_part_and_a_placeholder_for_each_omitted_shard():
    parts = [b"AA" + b"x" * 150 + f".s{index:09b}".encode() for index in range(300)]
    parts[5] = b"fw" + parts[5][2:]
    token = SessionToken(b",".join(parts).decode())
    selected = select_parts(token.parts, {get_shard_id(parts[7])})
    assert sorted(map(get_shard_id, selected)) == sorted(map(get_shard_id, parts))
    assert {parts[5], parts[7], parts[-1], b".s000001001"} <= set(selected)
    assert sum(len(part) for part in selected if part in parts) <= 6000
    token.merge_response(selected, b",".join(selected).replace(parts[7], b"new.s000000111"))
    assert token.parts == (*parts[:7], *parts[8:], b"new.s000000111")
    with pytest.raises(ValueError, match="placeholder"):
        SessionToken(b",".join(selected).decode())


def test_forwarded_refusal_does_not_make_the_client_avoid_the_forwarder(cluster, assistant):
    def refuse_first_attempt(send_attempt, attempt):
        urls.append(attempt.address.url)
        if len(urls) > 1:
            return send_attempt(attempt)
        headers = [(b"recall-forwarded", b"true")]
        return msgspec.structs.replace(build_refusal("no_peer", 503), headers=headers)

    first, second, urls = cluster.urls["r1-1"], cluster.urls["r1-2"], []
    with (
        Client([first, second], cluster.read_key(), timeout=60) as client,
        intercept_attempts(client, refuse_first_attempt),
    ):
        client.get_memory(assistant, "m")
        assert urls[:2] == [first, second]
        endpoint = client._session.dispatcher.regions[0][0]
        assert not any(health.is_avoided(time.monotonic()) for health in endpoint.health)


def test_mcp_server_works_through_a_replica_of_another_shard(cluster, assistants):
    def call_tool(id, name, **arguments):
        send_message(id=id, method="tools/call", params={"name": name, "arguments": arguments})
        return json.loads(json.loads(process.stdout.readline())["result"]["content"][0]["text"])

    def send_message(**fields):
        print(json.dumps({"jsonrpc": "2.0", **fields}), file=process.stdin, flush=True)

    with subprocess.Popen(
        [BINARY, "mcp", f"--assistant={assistants[3]}", "--timeout=60"],
        env=cluster.build_environment([cluster.urls["r1-1"]]),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        identity = {"name": "test", "version": "1"}
        options = {"protocolVersion": "2024-11-05", "capabilities": {}, "clientInfo": identity}
        send_message(id=0, method="initialize", params=options)
        process.stdout.readline()
        send_message(method="notifications/initialized")
        id = call_tool(1, "add_memory", text="Prefers green tea")["id"]
        assert [each["id"] for each in call_tool(2, "search_memories", query="tea")["results"]] == [
            id
        ]


def test_langgraph_store_spans_two_shards(client):
    index = {"dims": DIMENSION, "embed": EMBEDDINGS, "fields": ["text"]}
    store = RecallStore(client, name="store", index=index)
    for user in ("ada", "zoe"):
        store.put((user, "notes"), "drink", {"text": f"tea of {user}"})
    assert store.list_namespaces() == [("ada", "notes"), ("zoe", "notes")]
    results = store.search((), query="tea of zoe")
    assert [item.namespace[0] for item in results] == ["zoe", "ada"]
    store.delete(("zoe", "notes"), "drink")
    assert [item.namespace[0] for item in store.search(())] == ["ada"]


def test_langchain_delete_needs_only_the_members_of_its_own_shard(cluster, client, assistants):
    store = RecallVectorStore(EMBEDDINGS, client=client, assistant=assistants[3])
    store.add_texts(["tea", "coffee", "milk"], [{"number": number} for number in range(3)])
    with pause_replica(cluster, "r1-6"):
        assert store.delete(filter={"number": 0})
    assert sorted(each.page_content for each in store.similarity_search("tea")) == [
        "coffee",
        "milk",
    ]


def test_mem0_collection_spans_three_shards(cluster, client, monkeypatch):
    register_provider()
    install_scripted_models(monkeypatch)
    options = {"client": client, "collection_name": "app"}
    config = {"vector_store": {"provider": "recallstore", "config": options}}
    memory = Memory.from_config(config | {"history_db_path": ":memory:"})
    ids = {
        user: memory.add(f"{user} likes tea", user_id=user, run_id="run", infer=False)["results"][
            0
        ]["id"]
        for user in ("ada", "bob", "zoe")
    }
    assert memory.get(ids["zoe"])["memory"] == "zoe likes tea"
    assert len(memory.search("tea", filters={"run_id": "run"})["results"]) == 3
    memory.delete_all(user_id="bob")
    assert memory.get(ids["bob"]) is None

    store = RecallMem0Store(client, "app")
    # The paused member belongs to the shard of zoe's memories, and not to that of the client's URL.
    with pause_replica(cluster, "r1-7"):
        erasure = store.erase_user("ada")
    assert (erasure.memory_count, erasure.unreached_replicas) == (1, ["r1-7"])
    store.reset()
    assert list(client.list_memories(Prefix("mem0/app/"))) == []
