"""mem0's deletes and updates that meet refusals, partitions or other writers."""

import asyncio
import contextlib
import contextvars
import threading
import uuid

import pytest
from mem0 import AsyncMemory, Memory

from clients.python.tests.test_mem0 import install_scripted_models
from recallstore import Prefix, RecallstoreError
from recallstore.mem0 import register_provider
from recallstore.mem0._entity_links import plan_link_removal
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.partitions import partition_regions, wait_for_later_time
from tools.regressions.python_client import open_python_client
from tools.regressions.support import DIMENSION, ApiClient

pytestmark = pytest.mark.asyncio(loop_scope="module")

REGION_COUNT = 2
SCOPE = {"user_id": "ada"}


class ConstantEmbedder:
    def embed(self, text, memory_action=None):
        return [1.0] * DIMENSION

    def embed_batch(self, texts, memory_action=None):
        return [self.embed(text, memory_action) for text in texts]


class ActionDependentEmbedder(ConstantEmbedder):
    def embed(self, text, memory_action=None):
        return [float(memory_action == "update")] + [1.0] * (DIMENSION - 1)


@pytest.fixture
def open_memory(module_cluster, monkeypatch):
    """Returns a function that opens this test's collection through one replica."""
    register_provider()
    install_scripted_models(monkeypatch)
    collection_name = uuid.uuid4().hex

    def open_memory(replica, memory_class=Memory, api_key=None):
        client = open_python_client(module_cluster, replica, api_key)
        options = {"client": client, "collection_name": collection_name}
        store = {"provider": "recallstore", "config": options}
        memory = memory_class.from_config({"vector_store": store, "history_db_path": ":memory:"})
        memory.embedding_model = ConstantEmbedder()
        return memory

    return open_memory


def add_text(memory, text, **options):
    return memory.add(text, infer=False, **SCOPE, **options)["results"][0]["id"]


async def test_async_delete_all_reports_refused_deletes(module_cluster, open_memory):
    replica = module_cluster.replicas[0]
    memory = open_memory(replica)
    memory_id = add_text(memory, "tea")
    read_key = (await ApiClient(module_cluster).create_api_key(replica, "read"))["key"]
    await module_cluster.wait_until_replicated()
    response = None
    with contextlib.suppress(RecallstoreError):
        response = await open_memory(replica, AsyncMemory, read_key).delete_all(**SCOPE)
    assert memory.get(memory_id)
    with check_promise():
        assert response is None


async def test_delete_all_in_partition_raises_or_removes_earlier_match(module_cluster, open_memory):
    local, _, remote, _ = module_cluster.replicas
    memory, response = open_memory(local), None
    async with partition_regions(module_cluster):
        memory_id = add_text(open_memory(remote), "tea")
        await wait_for_later_time(module_cluster, local, remote)
        await module_cluster.wait_until_unreachable(local, remote)
        with contextlib.suppress(RecallstoreError):
            response = memory.delete_all(**SCOPE)
    with check_promise():
        assert response is None or memory.get(memory_id) is None


async def update_across_partition(cluster, memories, memory_id, earlier_update, later_update):
    """`memories` use the first and the last replica."""
    async with partition_regions(cluster):
        memories[0].update(memory_id, **earlier_update)
        await wait_for_later_time(cluster, cluster.replicas[-1], cluster.replicas[0])
        memories[1].update(memory_id, **later_update)


@pytest.fixture
def memories(module_cluster, open_memory):
    return [open_memory(module_cluster.replicas[index]) for index in (0, -1)]


async def test_later_update_to_stale_value_wins(module_cluster, memories):
    memory_id = add_text(memories[0], "tea", metadata={"consent": "no"})
    updates = [{"metadata": {"consent": value}} for value in ("yes", "no")]
    await update_across_partition(module_cluster, memories, memory_id, *updates)
    with check_promise():
        assert memories[0].get(memory_id)["metadata"]["consent"] == "no"


async def test_metadata_update_keeps_concurrent_text(module_cluster, memories):
    for memory in memories:
        memory.embedding_model = ActionDependentEmbedder()
    memory_id = add_text(memories[0], "tea")
    updates = {"text": "coffee"}, {"metadata": {"pinned": True}}
    await update_across_partition(module_cluster, memories, memory_id, *updates)
    with check_promise():
        assert memories[0].get(memory_id)["memory"] == "coffee"


async def test_removal_of_expiration_keeps_hash_of_concurrent_text(module_cluster, memories):
    # The scripted model extracts this fact, which mem0 drops if a memory has its hash.
    fact = "Likes tea"
    memory_id = add_text(memories[0], fact, expiration_date="2099-01-01")
    updates = {"text": "Likes coffee"}, {"expiration_date": None}
    await update_across_partition(module_cluster, memories, memory_id, *updates)
    assert memories[0].get(memory_id)["memory"] == "Likes coffee"
    added = memories[0].add(fact, **SCOPE)["results"]
    with check_promise():
        assert fact in [result["memory"] for result in added]


@pytest.fixture
def add_fact(monkeypatch):
    """Returns a function that adds one memory with the entity Oslo, and returns its id."""
    monkeypatch.setattr(
        "mem0.memory.main.extract_entities_batch", lambda texts: [[("PROPER", "Oslo")]] * len(texts)
    )

    def add_fact(memory, text):
        memory.llm.generate_response = lambda **_: f'{{"memory": [{{"text": "{text}"}}]}}'
        [result] = memory.add(text, **SCOPE)["results"]
        return result["id"]

    return add_fact


def list_links(memory, entity_count=1):
    """A link that was added in a partition is also in an entity record of its own."""
    [entities] = memory.entity_store.list(SCOPE)
    assert [entity.payload["data"] for entity in entities] == ["Oslo"] * entity_count
    return sorted({id for entity in entities for id in entity.payload["linked_memory_ids"]})


async def test_concurrent_adds_keep_their_entity_links(module_cluster, memories, add_fact):
    memory_ids = [add_fact(memories[0], "Lives in Oslo")]
    async with partition_regions(module_cluster):
        memory_ids += map(add_fact, memories, ["Works in Oslo", "Studied in Oslo"])
    assert list_links(memories[0], entity_count=3) == sorted(memory_ids)
    memories[0].delete(memory_ids.pop())
    assert list_links(memories[0], entity_count=2) == sorted(memory_ids)


@pytest.mark.parametrize("method", ["delete", "update", "async_delete"])
@pytest.mark.parametrize("removed_index", [0, 1])
async def test_removal_keeps_entity_link_of_concurrent_add(
    module_cluster, open_memory, memories, add_fact, method, removed_index
):
    # The first link is stored in the list, and the second as a key.
    memory_ids = [add_fact(memories[0], text) for text in ("In Oslo", "From Oslo")]
    removed_id = memory_ids.pop(removed_index)
    async with partition_regions(module_cluster):
        memory_ids.append(add_fact(memories[1], "Works in Oslo"))
        await wait_for_later_time(module_cluster, *module_cluster.replicas[::3])
        if method == "delete":
            memories[0].delete(removed_id)
        elif method == "update":
            memories[0].update(removed_id, "likes tea")
        else:
            memory = open_memory(module_cluster.replicas[0], AsyncMemory)
            # mem0 removes links only once it has opened the store of its entities.
            assert memory.entity_store
            await memory.delete(removed_id)
    assert list_links(memories[0], entity_count=2) == sorted(memory_ids)


async def test_removal_of_last_link_keeps_entity_of_add_after_its_list(
    module_cluster, memories, add_fact, monkeypatch
):
    memory, added_ids = memories[0], []
    removed_id = add_fact(memory, "In Oslo")
    delete_entity = memory.entity_store.delete

    def add_before_delete(vector_id):
        added_ids.append(contextvars.Context().run(add_fact, memory, "Works in Oslo"))
        delete_entity(vector_id)

    monkeypatch.setattr(memory.entity_store, "delete", add_before_delete)
    memory.delete(removed_id)
    assert list_links(memory) == added_ids


def has_stored_entity(memory):
    """Reads past the adapter, whose list would delete an entity without a link."""
    store = memory.vector_store
    scope = Prefix(f"mem0/{store.collection_name}/entities/memories/")
    return any(store._client.list_memories(scope))


async def test_concurrent_deletes_of_all_links_remove_entity(module_cluster, memories, add_fact):
    memory_ids = [add_fact(memories[0], text) for text in ("In Oslo", "From Oslo")]
    # mem0 removes links only once it has opened the store of its entities.
    assert memories[1].entity_store
    async with partition_regions(module_cluster):
        for memory, memory_id in zip(memories, memory_ids, strict=True):
            memory.delete(memory_id)
    assert memories[0].entity_store.list(SCOPE) == [[]]
    assert not has_stored_entity(memories[0])


@mark_known_issue("each side keeps the name for the other link, and no client runs at the heal")
async def test_deletes_in_a_partition_leave_no_stored_entity(module_cluster, memories, add_fact):
    memory_ids = [add_fact(memories[0], text) for text in ("In Oslo", "From Oslo")]
    assert memories[1].entity_store
    async with partition_regions(module_cluster):
        for memory, memory_id in zip(memories, memory_ids, strict=True):
            memory.delete(memory_id)
    with check_promise():
        assert not has_stored_entity(memories[0])


async def test_concurrent_deletes_in_connected_regions_leave_no_stored_entity(
    module_cluster, memories, add_fact, monkeypatch
):
    memory_ids = [add_fact(memories[0], text) for text in ("In Oslo", "From Oslo")]
    assert memories[1].entity_store
    await module_cluster.wait_until_replicated()
    barrier, unplanned_ids = threading.Barrier(2, timeout=60), set(memory_ids)

    def plan_together(entity, memory_id):
        if memory_id in unplanned_ids:
            unplanned_ids.remove(memory_id)
            barrier.wait()
        return plan_link_removal(entity, memory_id)

    monkeypatch.setattr("recallstore.mem0._store.plan_link_removal", plan_together)
    links = module_cluster.get_boundary_links(module_cluster.get_region("r1"))
    with contextlib.ExitStack() as delays:
        for link in links:
            module_cluster.network.set_delay(link, 0.15)
            delays.callback(module_cluster.network.set_delay, link, 0)
        pairs = zip(memories, memory_ids, strict=True)
        await asyncio.gather(*(asyncio.to_thread(memory.delete, id) for memory, id in pairs))
    await module_cluster.wait_until_replicated()
    assert not unplanned_ids
    assert not has_stored_entity(memories[0])


@pytest.mark.parametrize("has_etag", [True, False])
async def test_delete_during_a_removal_of_the_other_link_removes_entity(
    memories, add_fact, monkeypatch, has_etag
):
    memory = memories[0]
    first_id, second_id = (add_fact(memory, text) for text in ("In Oslo", "From Oslo"))
    assert has_stored_entity(memory)
    if not has_etag:
        # The removal after the last attempt has no ETag, and so is not planned again.
        monkeypatch.setattr("recallstore.mem0._store.MAX_UPDATE_ATTEMPTS", 0)

    def delete_after_plan(entity, memory_id):
        operation = plan_link_removal(entity, memory_id)
        if memory_id == first_id and memory.get(second_id):
            contextvars.Context().run(memory.delete, second_id)
        return operation

    monkeypatch.setattr("recallstore.mem0._store.plan_link_removal", delete_after_plan)
    memory.delete(first_id)
    assert not has_stored_entity(memory)


async def test_removal_of_last_link_keeps_link_of_concurrent_add(
    module_cluster, memories, add_fact
):
    removed_id = add_fact(memories[0], "In Oslo")
    async with partition_regions(module_cluster):
        added_id = add_fact(memories[1], "Works in Oslo")
        memories[0].delete(removed_id)
    assert list_links(memories[0]) == [added_id]
    memories[0].delete(added_id)
    assert not has_stored_entity(memories[0])


async def test_removal_of_last_link_keeps_link_of_add_after_its_plan(
    memories, add_fact, monkeypatch
):
    memory, added_ids = memories[0], []
    removed_id = add_fact(memory, "In Oslo")

    def add_after_plan(entity, memory_id):
        if not added_ids:
            added_ids.append(contextvars.Context().run(add_fact, memory, "Works in Oslo"))
        return plan_link_removal(entity, memory_id)

    monkeypatch.setattr("recallstore.mem0._store.plan_link_removal", add_after_plan)
    memory.delete(removed_id)
    [[entity]] = memory.entity_store.list(SCOPE)
    assert entity.payload["linked_memory_ids"] == added_ids


async def test_add_keeps_its_link_if_the_entity_is_deleted_after_its_search(
    memories, add_fact, monkeypatch
):
    memory = memories[0]
    removed_id = add_fact(memory, "In Oslo")
    update_entity = memory.entity_store.update

    def delete_before_update(**arguments):
        contextvars.Context().run(memory.delete, removed_id)
        update_entity(**arguments)

    monkeypatch.setattr(memory.entity_store, "update", delete_before_update)
    added_id = add_fact(memory, "Works in Oslo")
    assert list_links(memory) == [added_id]
