"""Two regions of two replicas each, while the links between the regions are cut."""

import contextlib
from pathlib import Path

import pytest
import pytest_asyncio
from langchain_core.embeddings import DeterministicFakeEmbedding
from langgraph.store.base import ListNamespacesOp, SearchOp

from clients.python.tests.interception import (
    build_refusal,
    intercept_attempts,
    is_write,
    redirect_attempt,
)
from recallstore import (
    Client,
    EntryId,
    Prefix,
    RefusedError,
    SessionWriteLostError,
    UnavailableError,
    UnknownOutcomeError,
)
from recallstore._steps import NoResponse
from recallstore.langchain import RecallVectorStore
from recallstore.langgraph import RecallStore
from recallstore.mem0 import RecallMem0Store, UserErasure
from tools.harness.cluster import ClusterOptions, start_cluster
from tools.harness.local_cluster import BINARY, DIMENSION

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


async def test_langchain_delete_by_filter_is_false_in_a_partition(cluster, clients, assistant):
    embeddings = DeterministicFakeEmbedding(size=DIMENSION)
    store = RecallVectorStore(embeddings, client=clients[0], assistant=assistant)
    async with partition_regions(cluster):
        await cluster.wait_until_unreachable(cluster.replicas[0], cluster.replicas[-1])
        assert store.delete(filter={"n": 1}) is False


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


async def test_garbage_collection_keeps_vectors_whose_item_a_replica_lacks(
    cluster, clients, assistant
):
    def read_primaries_in_other_region(send_attempt, attempt):
        if attempt.target.startswith(b"/v1/assistants/") and not is_write(attempt) and not results:
            results.append(send_attempt(redirect_attempt(attempt, clients[1])))
            return results[0]
        return send_attempt(attempt)

    index = {"embed": DeterministicFakeEmbedding(size=DIMENSION), "fields": ["texts[*]"]}
    writer, collector = (
        RecallStore(clients[0].create_session(), name=assistant, index=index) for _ in range(2)
    )
    results = []
    async with partition_regions(cluster):
        writer.put(NAMESPACE, "key", THREE_TEXTS)
        with intercept_attempts(clients[0], read_primaries_in_other_region):
            assert collector.collect_garbage() == 0
    assert results
    assert count_memories(clients[1], assistant) == 3


async def test_mem0_decides_no_write_from_a_state_older_than_its_reads(cluster, clients, assistant):
    endpoints, vector = cluster.transport.endpoints, [1.0] * DIMENSION
    async with partition_regions(cluster):
        RecallMem0Store(clients[0], assistant).insert([vector], [{"user_id": "ada"}], ["m"])
        reader = clients[0].create_session()
        assert RecallMem0Store(reader, assistant).get("m")
        url = endpoints.urls["r2-1"]
        with Client(url, endpoints.api_key, token=reader.token, timeout=1) as lagging_client:
            store = RecallMem0Store(lagging_client, assistant)
            for call_method in (store.get, store.delete):
                with pytest.raises(UnavailableError):
                    call_method("m")
        # The cut-off region still takes the session's adds.
        store = RecallMem0Store(clients[1].create_session(reader.token), assistant)
        store.insert([vector], [{"user_id": "ada"}], ["added"])


async def test_reset_erases_nothing_while_a_member_is_unreached(cluster, clients, assistant):
    endpoints = cluster.transport.endpoints
    first, second = (RecallMem0Store(client, assistant) for client in clients)
    first.insert([[1.0] * DIMENSION], [{"user_id": "bob"}], ["first"])
    async with partition_regions(cluster):
        second.insert([[1.0] * DIMENSION], [{"user_id": "ada"}], ["second"])
        with (
            Client(endpoints.urls["r1-1"], endpoints.api_key, timeout=2) as client,
            pytest.raises(RefusedError),
        ):
            RecallMem0Store(client, assistant).reset()
    assert all(map(first.get, ["first", "second"]))


async def test_erase_user_waits_for_the_references_that_other_members_hold(
    cluster, clients, assistant
):
    def fetch_watermarks_in_other_region(send_attempt, attempt):
        is_overview = attempt.target == b"/v1/cluster"
        result = send_attempt(redirect_attempt(attempt, clients[is_overview]))
        if b"partitions" in attempt.target:
            cluster.network.heal_links()
        return result

    first, second = (RecallMem0Store(client, assistant) for client in clients)
    async with partition_regions(cluster):
        second.insert([[1.0] * DIMENSION], [{"user_id": "ada", "run_id": "run"}])
        with intercept_attempts(clients[0], fetch_watermarks_in_other_region):
            assert first.erase_user("ada").reference_count == 2
    assert list(clients[0].list_assistants(f"mem0/{assistant}")) == []


async def test_unknown_put_does_not_override_a_later_update(cluster, clients, assistant):
    def commit_in_other_region(send_attempt, attempt):
        if not is_write(attempt):
            return send_attempt(attempt)
        if committed_attempts:
            return build_refusal("forbidden", 403)
        result = send_attempt(redirect_attempt(attempt, second))
        if isinstance(result, NoResponse) or result.status != 200:
            return result
        committed_attempts.append(attempt)
        return NoResponse("injected loss", was_sent=True)

    (first, second), committed_attempts = clients, []
    first.put_memory(assistant, "m", "initial")
    async with partition_regions(cluster):
        with intercept_attempts(first, commit_in_other_region), pytest.raises(UnknownOutcomeError):
            first.put_memory(assistant, "m", "earlier")
        first.create_session(first.token).update_memory(assistant, "m", text="later")
    assert second.get_memory(assistant, "m").text == "later"


async def test_late_attempt_with_an_opaque_key_undoes_no_later_write(cluster, clients, assistant):
    def delay_first_write(send_attempt, attempt):
        if is_write(attempt) and not delayed_attempts:
            delayed_attempts.append(attempt)
            return NoResponse("injected delay", was_sent=True)
        return send_attempt(attempt)

    (first, second), delayed_attempts = clients, []
    async with partition_regions(cluster):
        with intercept_attempts(first, delay_first_write):
            first.erase_assistant(assistant, idempotency_key="opaque")
        first.put_memory(assistant, "m", "later")
        # The token moves the second region's clock past the put.
        second.create_session(first.token).delete_memory(assistant, "other")
        second._transport.send_attempt(redirect_attempt(delayed_attempts[0], second))
    assert second.get_memory(assistant, "m")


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
