"""The client's sessions, cursors and routes while their shard splits."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients.python.tests.interception import intercept_attempts, is_write
from recallstore import Client, Prefix
from recallstore._steps import NoResponse
from tools.harness.local_cluster import start_cluster

# In UTF-16 order, the emoji would precede the boundary.
BOUNDARY = "t/\ufef5"
ASSISTANTS = ["t/ada", "t/مرحبا", BOUNDARY, "t/😀"]


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path / "cluster", replicas_per_region=4) as cluster:
        yield cluster


@pytest.fixture(params=[False, True], ids=["forwarded", "direct"])
def client(request, cluster):
    options = {"region": "r1", "direct_routing": True} if request.param else {}
    with Client(cluster.urls["r1-1"], cluster.read_key(), timeout=60, **options) as client:
        yield client


def test_session_and_cursor_continue_through_a_split(cluster, client):
    for assistant, index in itertools.product(ASSISTANTS, range(4)):
        client.put_memory(assistant, str(index), "tea", metadata={"is_even": index % 2 == 0})
    memories = client.list_memories(Prefix("t/"), filter={"is_even": True}, page_size=1)
    listed = [next(memories)]
    with ThreadPoolExecutor() as pool:
        split = pool.submit(cluster.split_shard, "s", BOUNDARY)
        for round_index in itertools.count():
            is_finished = split.done()
            for assistant in ASSISTANTS:
                client.put_memory(assistant, "round", str(round_index))
                assert client.get_memory(assistant, "round").text == str(round_index)
            assert len(client.search_memories(Prefix("t/"), "tea", k=100).results) == 20
            if is_finished:
                break
    split.result()
    keys = [(memory.assistant, memory.id) for memory in [*listed, *memories]]
    assert keys == list(itertools.product(ASSISTANTS, ["0", "2"]))
    assert client.search_memories(Prefix("t/"), "tea").shard_watermarks.keys() == {"s0", "s1"}


def test_write_whose_response_was_lost_before_a_split_is_stored_once(cluster, client):
    def lose_first_response(send_attempt, attempt):
        result = send_attempt(attempt)
        if not is_write(attempt) or splits:
            return result
        splits.append(cluster.split_shard("s", BOUNDARY))
        return NoResponse("the test has dropped the response", was_sent=True)

    splits = []
    with intercept_attempts(client, lose_first_response):
        receipt = client.add_memory("t/😀", "tea")
    assert splits[0]["phase"] == "complete"
    [memory] = client.list_memories("t/😀")
    assert (memory.id, memory.origin, memory.sequence) == (
        receipt.id,
        receipt.origin,
        receipt.sequence,
    )
