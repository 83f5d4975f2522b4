"""Two regions of two replicas each, while the links between the regions are cut."""

import contextlib
from pathlib import Path

import pytest
import pytest_asyncio
from langchain_core.embeddings import DeterministicFakeEmbedding
from langgraph.store.base import ListNamespacesOp, SearchOp

from clients.python.tests.local_cluster import BINARY, DIMENSION
from recallstore import Client, EntryId, Prefix, SessionWriteLostError
from recallstore.langgraph import RecallStore
from recallstore.mem0 import RecallMem0Store, UserErasure
from tools.blackbox.harness.cluster import ClusterOptions, start_cluster

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def cluster(tmp_path_factory):
    options = ClusterOptions(
        Path(BINARY), region_count=2, replicas_per_region=2, dimension=DIMENSION
    )
    async with start_cluster(tmp_path_factory.mktemp("partitions"), options) as cluster:
        yield cluster


@pytest.fixture
def clients(cluster):
    endpoints = cluster.transport.endpoints
    with (
        Client(endpoints.urls["r1-1"], endpoints.api_key, timeout=60) as first,
        Client(endpoints.urls["r2-1"], endpoints.api_key, timeout=60) as second,
    ):
        yield first, second


@contextlib.asynccontextmanager
async def partition_regions(cluster):
    await cluster.wait_until_replicated()
    cluster.network.reset_links(cluster.get_boundary_links(cluster.get_region("r2")))
    try:
        yield
    finally:
        cluster.network.heal_links()
    await cluster.wait_until_connected()
    await cluster.wait_until_replicated()


def get_entry_id(write):
    return EntryId(write.origin, write.sequence)


async def test_concurrent_updates_merge_and_the_loser_is_reported(cluster, clients, assistant):
    first, second = clients
    first.put_memory(assistant, "merged", "tea")
    async with partition_regions(cluster):
        edit = first.update_memory(assistant, "merged", text="coffee")
        patch = second.update_memory(assistant, "merged", metadata_patch={"pinned": True})
        puts = [client.put_memory(assistant, "conflicting", "text") for client in clients]
    for client in clients:
        memory = client.get_memory(assistant, "merged")
        assert (memory.text, memory.metadata) == ("coffee", {"pinned": True})
        fields = client.trace_memory(assistant, "merged").fields
        assert fields.text == get_entry_id(edit)
        assert fields.metadata_keys == {"pinned": get_entry_id(patch)}

        (conflict,) = client.list_conflicts(assistant, page_size=1)
        assert conflict in client.list_conflicts()
        assert {get_entry_id(conflict.lost), get_entry_id(conflict.winner)} == set(
            map(get_entry_id, puts)
        )
        (loser,) = client.trace_memory(assistant, conflict.id).history
        assert loser.lost_to == get_entry_id(conflict.winner)


async def test_concurrent_edits_of_a_mem0_payload_merge(cluster, clients, assistant):
    old_vector, new_vector = [1.0] * DIMENSION, [-1.0] * DIMENSION
    stores = [RecallMem0Store(client, assistant) for client in clients]
    stores[0].insert([old_vector], [{"data": "tea", "hash": 1}], ["m"])
    edits = [(new_vector, {"data": "coffee", "hash": 2}), (old_vector, {"pinned": True})]
    async with partition_regions(cluster):
        for store, (vector, changes) in zip(stores, edits, strict=True):
            payload = store.get("m").payload
            payload.update(changes)
            store.update("m", vector, payload)
    for store in stores:
        (record,) = store.search("", new_vector)
        assert record.payload == {"data": "coffee", "hash": 2, "pinned": True}
        assert record.score == pytest.approx(1)


async def test_erase_user_names_the_replicas_that_it_could_not_cover(cluster, clients, assistant):
    first, second = (RecallMem0Store(client, assistant) for client in clients)
    async with partition_regions(cluster):
        second.insert([[1.0] * DIMENSION], [{"user_id": "ada", "run_id": "run"}])
        for replica in cluster.get_region("r2"):
            await cluster.wait_until_unreachable(cluster.replicas[0], replica)
        assert first.erase_user("ada") == UserErasure(0, 0, 0, ["r2-1", "r2-2"])
    assert first.erase_user("ada") == UserErasure(memory_count=0, entity_count=0, reference_count=2)
    assert list(clients[0].list_assistants(f"mem0/{assistant}")) == []


NAMESPACE = ("users", "ada")
THREE_TEXTS = {"texts": ["tea", "coffee", "water"]}


@pytest_asyncio.fixture(loop_scope="module")
async def stores_with_orphans(cluster, clients, assistant):
    """The second region has deleted a LangGraph item without having seen its three vectors."""
    index = {"embed": DeterministicFakeEmbedding(size=DIMENSION), "fields": ["texts[*]"]}
    first, second = (RecallStore(client, name=assistant, index=index) for client in clients)
    async with partition_regions(cluster):
        first.put(NAMESPACE, "key", THREE_TEXTS)
        second.delete(NAMESPACE, "key")
    assert first.get(NAMESPACE, "key") is None
    assert count_memories(clients[0], assistant) == 2
    return first, second


def count_memories(client, prefix):
    return len(list(client.list_memories(Prefix(prefix))))


@pytest.mark.parametrize("read", [SearchOp(NAMESPACE, query="tea"), ListNamespacesOp()])
async def test_reads_collect_orphaned_vectors(stores_with_orphans, clients, assistant, read):
    assert stores_with_orphans[0].batch([read]) == [[]]
    assert count_memories(clients[0], assistant) == 0


async def test_garbage_collection_keeps_the_vectors_of_a_concurrent_put(
    cluster, stores_with_orphans, clients, assistant
):
    first, second = stores_with_orphans
    async with partition_regions(cluster):
        first.put(NAMESPACE, "key", THREE_TEXTS)
        assert second.collect_garbage() == 2
    assert second.collect_garbage() == 0
    assert count_memories(clients[1], assistant) == 3
    for text in THREE_TEXTS["texts"]:
        assert [item.score for item in second.search(NAMESPACE, query=text)] == [pytest.approx(1)]


async def test_write_that_was_lost_with_its_region_is_raised_once(cluster, clients, assistant):
    first, second = clients
    first.put_memory(assistant, "m", "replicated")
    async with partition_regions(cluster):
        second.put_memory(assistant, "m", "lost")
        for replica in cluster.get_region("r2"):
            await replica.kill()
            await replica.delete_data()
        for replica in cluster.get_region("r2"):
            replica.start()
    with pytest.raises(SessionWriteLostError):
        second.get_memory(assistant, "m")
    assert second.get_memory(assistant, "m").text == "replicated"
