"""The client, the MCP server and the adapters on a cluster with several shards."""

import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from mem0 import Memory

from clients.python.tests.interception import build_refusal, intercept_attempts, is_write
from clients.python.tests.test_mem0 import install_scripted_models
from recallstore import Client, Prefix, RefusedError
from recallstore._steps import NoResponse, Response
from recallstore._token import MAX_TOKEN_BYTES, SessionToken, get_shard_id, select_parts
from recallstore.langchain import RecallVectorStore
from recallstore.langgraph import RecallStore
from recallstore.mem0 import RecallMem0Store, register_provider
from tools.harness.local_cluster import BINARY, DIMENSION, start_cluster

# They divide the mem0 collection `app` in three, and the LangGraph store `store` in two.
BOUNDARIES = ["mem0/app/m", "mem0/app/memories/user_id/m", "store.m", "\ufef5"]
SHARD_IDS = ["s000", "s001", "s01", "s10", "s11"]
PREFIXES = ["a", "mem0/app/m-", "n", "z", "😀"]
EMBEDDINGS = DeterministicFakeEmbedding(size=DIMENSION)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shards") / "cluster"
    with start_cluster(directory, replicas_per_region=3, boundaries=BOUNDARIES) as cluster:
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


@pytest.fixture
def direct_client(cluster):
    options = {"region": "r1", "direct_routing": True, "timeout": 60}
    with Client(cluster.urls["r1-1"], cluster.read_key(), **options) as client:
        yield client


def build_map_response(id, start, end, url):
    members = [{"name": "r1-9", "region": "r1", "url": url}]
    shards = [{"id": id, "start": start, "end": end, "members": members}]
    return Response(200, [], json.dumps({"shard_id": "s", "shards": shards}).encode())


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
        list(pool.map(lambda index: client.add_memory(assistants[index % 5], "tea"), range(80)))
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
        assert len(client.search_memories(assistants, "tea").results) == 5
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


def test_direct_client_reaches_the_owner_of_each_name(cluster, direct_client, assistants):
    def record_attempt(send_attempt, attempt):
        result = send_attempt(attempt)
        if b"Recall-Direct" in dict(attempt.headers):
            assert dict(attempt.headers).get(b"Recall-Token", b"").count(b",") <= 1
            assert result.status != 421
            shard_ids[name].add(result.find_header(b"recall-shard").decode())
        return result

    # In UTF-16 order, the emoji would precede the last boundary.
    names = [*assistants[:3], "مرحبا", "\ufef5", "😀"]
    shard_ids = {name: set() for name in names}
    with intercept_attempts(direct_client, record_attempt):
        for name in names:
            direct_client.put_memory(name, "m", "tea")
    assert list(shard_ids.values()) == [{id} for id in [*SHARD_IDS, SHARD_IDS[-1]]]
    assert len(direct_client.search_memories(Prefix("mem0/"), "tea").shard_watermarks) == 3


def test_redirect_outlasts_an_older_map(cluster, direct_client, assistants, monkeypatch):
    def answer_with_old_map(send_attempt, attempt):
        targets.append(attempt.target)
        if attempt.target == b"/v1/shards":
            return build_map_response("s", "", None, cluster.urls["r1-2"])
        result = send_attempt(attempt)
        statuses.append(result.status)
        return result

    monkeypatch.setattr("recallstore._shard_router.MIN_RELOAD_INTERVAL_S", 0)
    targets, statuses = [], []
    with intercept_attempts(direct_client, answer_with_old_map):
        for _ in range(4):
            assert direct_client.get_memory(assistants[2], "m") is None
    assert (statuses.count(421), targets.count(b"/v1/shards")) == (1, 2)


def test_concurrent_redirects_share_one_request_for_the_map(cluster, direct_client, assistants):
    def answer_with_old_map(send_attempt, attempt):
        if attempt.target == b"/v1/shards":
            times.append(time.monotonic())
            return build_map_response("s", "", None, cluster.urls["r1-2"])
        return send_attempt(attempt)

    times = []
    with intercept_attempts(direct_client, answer_with_old_map), ThreadPoolExecutor(16) as pool:
        list(
            pool.map(lambda index: direct_client.get_memory(assistants[index % 5], "m"), range(99))
        )
    assert times
    assert all(last - first >= 1 for first, last in itertools.pairwise(times))


def test_omitted_range_and_removed_member_are_forwarded(direct_client, assistants):
    def answer_with_faulty_map(send_attempt, attempt):
        if attempt.target == b"/v1/shards":
            return build_map_response("s11", BOUNDARIES[-1], None, removed_url)
        return send_attempt(attempt)

    with socket.socket() as reserved, intercept_attempts(direct_client, answer_with_faulty_map):
        reserved.bind(("127.0.0.1", 0))
        removed_url = f"http://127.0.0.1:{reserved.getsockname()[1]}"
        for name in assistants:
            direct_client.put_memory(name, "m", "tea")
            assert direct_client.get_memory(name, "m").text == "tea"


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
    with pause_replica(cluster, "r1-7"):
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
    with pause_replica(cluster, "r1-8"):
        erasure = store.erase_user("ada")
    assert (erasure.memory_count, erasure.unreached_replicas) == (1, ["r1-8"])
    store.reset()
    assert list(client.list_memories(Prefix("mem0/app/"))) == []


def test_invalid_token_is_reported_once_for_all_shards(client, direct_client, assistants):
    """Each part has a wrong signature, as after a new token key."""
    for name in assistants:
        client.put_memory(name, "m", "tea")
    parts = [
        part[:14] + part[14:].swapcase().replace(".S", ".s") for part in client.token.split(",")
    ]
    session = direct_client.create_session(",".join(parts))
    with pytest.raises(RefusedError, match="was not issued"):
        session.count_memories(assistants[0])
    for name in assistants:
        session.count_memories(name)


def test_scan_sends_the_parts_of_concurrent_scans_without_merging_them_first(client, assistants):
    def record_target(send_attempt, attempt):
        targets.add(attempt.target)
        return send_attempt(attempt)

    sessions, targets = [client.create_session() for _ in range(60)], set()
    for session in sessions:
        session.put_memory(assistants[0], "m", "tea")
        session.count_memories(assistants)
    session = client.create_session(",".join(session.token for session in sessions))
    assert len(session.token) > MAX_TOKEN_BYTES
    with intercept_attempts(session, record_target):
        assert session.count_memories(assistants) == 1
    assert (targets, list_shard_ids(session.token)) == ({b"/v1/count"}, SHARD_IDS)
