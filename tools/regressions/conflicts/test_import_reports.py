"""The conflict reports of an id that two cut-off regions create, with updates of its embedding."""

import pytest

from tools.regressions.known_issues import check_promise
from tools.regressions.partitions import partition_regions, wait_for_later_time
from tools.regressions.support import DIMENSION, ApiClient, purge_replicas

pytestmark = pytest.mark.asyncio(loop_scope="module")

REGION_COUNT = 2
EMBEDDINGS = {"tea": [1.0] * DIMENSION, "coffee": [-1.0] * DIMENSION}
# A hash orders the two texts, so one of these has the greater text first.
TEXT_ORDERS = [("tea", "coffee"), ("coffee", "tea")]


async def import_text(client, replica, text, memory_id="drink"):
    memory = {"id": memory_id, "text": text, "metadata": {"source": text}}
    await client.commit_write(replica, "POST", "import", {"memories": [memory]})


async def update_embedding(client, replica, text, memory_id="drink"):
    update = {"op": "update", "id": memory_id, "embedding": EMBEDDINGS[text]}
    [receipt] = (await client.commit_batch(replica, [update]))["receipts"]
    return receipt


async def import_with_embedding_updates(client, texts):
    """Each region imports one of `texts` and updates its embedding. Returns the updates by text."""
    writers, receipts = client.cluster.replicas[::2], {}
    for replica, text in zip(writers, texts, strict=True):
        await wait_for_later_time(client.cluster, replica, writers[0])
        await import_text(client, replica, text)
        receipts[text] = get_entry_id(await update_embedding(client, replica, text))
    return receipts


def get_entry_id(entry):
    return entry["origin"], entry["sequence"]


async def list_conflicts(client, field, memory_id="drink"):
    """Returns the entry ids of the loser and the winner of each conflict in `field`."""
    replica = client.cluster.replicas[0]
    trace = await client.send_until_ok(replica, "GET", f"memories/{memory_id}/trace")
    conflicts = [each for each in trace["conflicts"] if field in each["fields"]]
    return [(get_entry_id(each["lost"]), get_entry_id(each["winner"])) for each in conflicts]


@pytest.mark.parametrize("texts", TEXT_ORDERS, ids="-".join)
async def test_embedding_update_loses_with_its_imported_text(module_cluster, texts):
    client = ApiClient(module_cluster, f"embedding-{texts[0]}")
    async with partition_regions(module_cluster):
        updates = await import_with_embedding_updates(client, texts)
    memory = await client.get_memory(module_cluster.replicas[0], "drink?include_embedding=true")
    assert memory["embedding"] == EMBEDDINGS[memory["text"]]
    [lost_text] = set(texts) - {memory["text"]}
    conflicts = await list_conflicts(client, "embedding")
    assert (updates[lost_text], updates[memory["text"]]) in conflicts
    assert updates[memory["text"]] not in dict(conflicts)


async def test_imports_are_not_reported_as_lost_to_each_other(module_cluster):
    clients = [ApiClient(module_cluster, f"cycle-{texts[0]}") for texts in TEXT_ORDERS]
    async with partition_regions(module_cluster):
        for client, texts in zip(clients, TEXT_ORDERS, strict=True):
            await import_with_embedding_updates(client, texts)
            put = {"op": "put", "id": "drink", "text": "water", "embedding": EMBEDDINGS["tea"]}
            await client.commit_batch(module_cluster.replicas[2], [put])
    for client in clients:
        conflicts = await list_conflicts(client, "text")
        assert conflicts
        with check_promise():
            assert not [(lost, winner) for lost, winner in conflicts if (winner, lost) in conflicts]


async def test_text_and_metadata_come_from_one_import(module_cluster):
    client, (first, second) = ApiClient(module_cluster, "mixture"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        await import_text(client, first, "tea")
        await update_embedding(client, first, "tea")
        created_at = (await client.get_memory(first, "drink"))["created_at"]
        await wait_for_later_time(module_cluster, second, first)
        await import_text(client, second, "coffee")
        await client.patch_memory(second, "drink", {"metadata_patch": {"pinned": True}})
    memory = await client.get_memory(first, "drink")
    assert (memory["text"], memory["metadata"]["pinned"]) == ("tea", True)
    with check_promise():
        assert (memory["metadata"]["source"], memory["created_at"]) == ("tea", created_at)
    for field in ("text", "metadata", "created_at"):
        [((lost_origin, _), _)] = await list_conflicts(client, field)
        assert lost_origin.startswith(second.name), f"the live {field} is reported as lost"
    # The index merges the entries by itself, and an erasure stores the merge.
    for _ in range(2):
        query = {"keywords": "tea", "filter": {"source": "tea", "$created_at": created_at}}
        found = await client.send_until_ok(second, "POST", "search", query)
        assert len(found["results"]) == 1
        await purge_replicas(module_cluster)
    assert (await client.get_memory(second, "drink"))["etag"] == memory["etag"]


async def test_created_at_comes_from_the_import_that_was_replaced(module_cluster):
    client, (first, second) = ApiClient(module_cluster, "replaced"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        await import_text(client, first, "water")
        original = await client.get_memory(first, "drink")
        replacement = {"id": "drink", "text": "tea", "replaces": original["etag"]}
        await client.commit_write(first, "POST", "import", {"memories": [replacement]})
        await wait_for_later_time(module_cluster, second, first)
        await import_text(client, second, "coffee")
        await client.patch_memory(second, "drink", {"metadata_patch": {"pinned": True}})
    memory = await client.get_memory(first, "drink")
    assert (memory["text"], memory["metadata"]) == ("tea", {"pinned": True})
    assert memory["created_at"] == original["created_at"]


async def test_erase_hides_later_import_of_cut_off_region(module_cluster):
    client, (first, second) = ApiClient(module_cluster, "erased"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        await client.erase_assistant(first)
        await wait_for_later_time(module_cluster, second, first)
        for memory_id in ("drink", "food"):
            await import_text(client, second, "tea", memory_id)
        await update_embedding(client, second, "tea")
    for replica in module_cluster.replicas:
        assert await client.list_ids(replica) == []
        assert (await client.send_until_ok(replica, "POST", "/v1/audit"))["ok"]
    assert len(await list_conflicts(client, "text", "food")) == 1


async def add_and_import_concurrently(client):
    """The add gets an update of its embedding, and the import a later patch. Returns the memory."""
    first, second = client.cluster.replicas[::2]
    async with partition_regions(client.cluster):
        body = {"text": "tea", "metadata": {"source": "tea"}}
        memory_id = (await client.commit_write(first, "POST", "memories", body))["id"]
        await update_embedding(client, first, "tea", memory_id)
        await wait_for_later_time(client.cluster, second, first)
        await import_text(client, second, "coffee", memory_id)
        await client.patch_memory(second, memory_id, {"metadata_patch": {"pinned": True}})
    return await client.get_memory(first, memory_id)


async def test_live_text_of_add_is_not_reported_as_lost_to_import(module_cluster):
    client = ApiClient(module_cluster, "report")
    memory = await add_and_import_concurrently(client)
    conflicts = await list_conflicts(client, "text", memory["id"])
    expected = module_cluster.replicas[2 if memory["text"] == "tea" else 0].name
    with check_promise():
        assert [origin.partition(".")[0] for (origin, _), _ in conflicts] == [expected]


async def test_text_and_metadata_come_from_one_creation(module_cluster):
    memory = await add_and_import_concurrently(ApiClient(module_cluster, "fields"))
    with check_promise():
        assert memory["metadata"]["source"] == memory["text"]
