"""One memory that several cut-off regions create by an import, or by attempts of one add."""

import pytest

from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.partitions import (
    connect_regions,
    cut_off_regions,
    partition_regions,
    wait_for_later_time,
)
from tools.regressions.support import DIMENSION, ApiClient, purge_replicas

pytestmark = pytest.mark.asyncio(loop_scope="module")

REGION_COUNT = 3


async def import_memory(client, replica, **fields):
    memory = {"id": "drink", "text": replica.name, **fields}
    await client.send_until_ok(replica, "POST", "import", {"memories": [memory]})


async def test_import_whose_text_is_gone_is_reported_as_its_loser(module_cluster):
    client, (first, second, _) = ApiClient(module_cluster, "mixture"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        for replica in (first, second):
            await wait_for_later_time(module_cluster, replica, first)
            metadata = {"source": replica.name}
            await import_memory(client, replica, metadata=metadata, embedding=[1.0] * DIMENSION)
        update = {"op": "update", "id": "drink", "embedding": [-1.0] * DIMENSION}
        await client.commit_batch(first, [update])
        await wait_for_later_time(module_cluster, second, first)
        await client.patch_memory(second, "drink", {"metadata_patch": {"pinned": True}})
    memory = await client.get_memory(first, "drink")
    trace = await client.send_until_ok(first, "GET", "memories/drink/trace")
    origins = [each["lost"]["origin"] for each in trace["conflicts"] if "text" in each["fields"]]
    loser_names = {origin.partition(".")[0] for origin in origins}
    with check_promise():
        assert loser_names == {first.name, second.name} - {memory["text"]}


async def test_erasure_keeps_text_of_concurrently_imported_memory(module_cluster):
    client, writers = ApiClient(module_cluster, "erasure"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        for index, replica in enumerate(writers):
            await wait_for_later_time(module_cluster, replica, writers[index - 1])
            await import_memory(client, replica)
            await client.patch_memory(replica, "drink", {"metadata_patch": {replica.name: True}})
        await connect_regions(module_cluster, "r1", "r2")
        cut_off_regions(module_cluster, "r1")
        await connect_regions(module_cluster, "r2", "r3")
        # r3 now holds every write of a client.
        expected = await client.get_memory(writers[2], "drink")
        await module_cluster.compact_log(writers[0])
    actual = await client.get_memory(writers[2], "drink")
    with check_promise():
        assert (actual["text"], actual["etag"]) == (expected["text"], expected["etag"])


async def test_replacing_import_keeps_embedding_update_of_added_memory(module_cluster):
    client, (first, second, _) = ApiClient(module_cluster, "added"), module_cluster.replicas[::2]
    embedding = [1.0] * DIMENSION
    async with partition_regions(module_cluster):
        added = await client.commit_write(first, "POST", "memories", {"text": "tea"})
        memory_id = added["id"]
        await client.patch_memory(
            first, memory_id, {"embedding": embedding}, if_match=added["etag"]
        )
        await import_memory(client, second, id=memory_id)
        etag = (await client.get_memory(second, memory_id))["etag"]
        await import_memory(client, second, id=memory_id, text="coffee", replaces=etag)
    memory = await client.get_memory(first, f"{memory_id}?include_embedding=true")
    with check_promise():
        assert memory["embedding"] == embedding


async def repeat_add(client, first, second):
    """Returns the memory as each replica has it after its own attempt."""
    memories = []
    for replica in (first, second):
        await wait_for_later_time(client.cluster, replica, first)
        request = "POST", "memories", {"text": "tea"}
        receipt = await client.commit_write(replica, *request, idempotency_key="opaque")
        memories.append(await client.get_memory(replica, receipt["id"], token=receipt["token"]))
    return memories


async def test_attempts_of_add_with_one_etag_have_equal_dates(module_cluster):
    client, (first, second, _) = ApiClient(module_cluster, "etag"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        earlier, later = await repeat_add(client, first, second)
    with check_promise():
        assert earlier["etag"] != later["etag"] or earlier["created_at"] == later["created_at"]


async def test_update_of_repeated_add_keeps_earliest_created_at(module_cluster):
    client, (first, second, _) = ApiClient(module_cluster, "dates"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        earlier, later = await repeat_add(client, first, second)
        patch = await client.patch_memory(second, later["id"], {"metadata_patch": {"pinned": True}})
    memory = await client.get_memory(first, earlier["id"])
    assert memory["created_at"] == earlier["created_at"]
    assert memory["etag"] != patch["etag"]

    await purge_replicas(module_cluster)
    query = {"filter": {"$created_at": {"$lt": later["created_at"]}}}
    for replica in (first, second):
        page = await client.send_until_ok(replica, "POST", "list", query)
        search = await client.send_until_ok(replica, "POST", "search", query | {"text": "tea"})
        for [each] in (page["memories"], search["results"]):
            assert (each["created_at"], each["etag"]) == (memory["created_at"], memory["etag"])
        scope = {"assistants": [client.assistant]}
        export = await client.send_until_ok(replica, "POST", "/v1/export", scope)
        assert memory["created_at"] in export["invalid_json"]
        assert (await client.send_until_ok(replica, "POST", "/v1/audit"))["ok"]
    await client.patch_memory(second, memory["id"], {"text": "coffee"}, if_match=memory["etag"])
    assert (await client.get_memory(second, memory["id"]))["created_at"] == memory["created_at"]


async def repeat_import(client, first, second):
    """Returns the memory as each replica has it after its own attempt."""
    memories = []
    for replica in (first, second):
        await wait_for_later_time(client.cluster, replica, first)
        await import_memory(client, replica, text="tea")
        memories.append(await client.get_memory(replica, "drink"))
    return memories


async def test_etag_of_each_attempt_of_import_covers_its_dates_and_allows_replacement(
    module_cluster,
):
    client, (first, second, _) = ApiClient(module_cluster, "import"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        earlier, later = await repeat_import(client, first, second)
    assert earlier["created_at"] < later["created_at"]
    assert earlier["etag"] != later["etag"]
    assert (await client.get_memory(second, "drink"))["etag"] == earlier["etag"]

    # The second replacement names a state that the first one has replaced.
    for text in ("coffee", "water"):
        await import_memory(client, second, text=text, replaces=later["etag"])
        memory = await client.get_memory(second, "drink")
        assert (memory["text"], memory["created_at"]) == ("coffee", earlier["created_at"])


@mark_known_issue("the revision of a replacing import does not cover its default date")
async def test_attempts_of_replacing_import_with_one_etag_have_equal_dates(module_cluster):
    client, (first, second, _) = ApiClient(module_cluster, "replace"), module_cluster.replicas[::2]
    await import_memory(client, first)
    etag, memories = (await client.get_memory(first, "drink"))["etag"], []
    async with partition_regions(module_cluster):
        for replica in (first, second):
            await wait_for_later_time(module_cluster, replica, first)
            await import_memory(client, replica, text="tea", replaces=etag)
            memories.append(await client.get_memory(replica, "drink"))
    earlier, later = memories
    with check_promise():
        assert earlier["etag"] != later["etag"] or earlier["updated_at"] == later["updated_at"]


async def test_updated_import_keeps_created_at_against_different_import(module_cluster):
    client, (first, second, _) = ApiClient(module_cluster, "loser"), module_cluster.replicas[::2]
    dates = {}
    async with partition_regions(module_cluster):
        for replica in (first, second):
            await wait_for_later_time(module_cluster, replica, first)
            await import_memory(client, replica)
            dates[replica.name] = (await client.get_memory(replica, "drink"))["created_at"]
        await client.patch_memory(second, "drink", {"metadata_patch": {"pinned": True}})
    memory = await client.get_memory(first, "drink")
    assert (memory["text"], memory["created_at"]) == (second.name, dates[second.name])

    await purge_replicas(module_cluster)
    query = {"filter": {"$created_at": {"$gt": dates[first.name]}}}
    for replica in (first, second):
        [each] = (await client.send_until_ok(replica, "POST", "list", query))["memories"]
        assert (each["created_at"], each["etag"]) == (memory["created_at"], memory["etag"])
        assert (await client.send_until_ok(replica, "POST", "/v1/audit"))["ok"]


async def test_erasure_keeps_created_at_of_repeated_import_after_different_one(module_cluster):
    client, (first, second, third) = (
        ApiClient(module_cluster, "three"),
        module_cluster.replicas[::2],
    )
    async with partition_regions(module_cluster):
        await import_memory(client, third, text="coffee")
        for previous, replica in [(third, first), (first, second)]:
            await wait_for_later_time(module_cluster, replica, previous)
            await import_memory(client, replica, text="tea")
            await client.patch_memory(replica, "drink", {"metadata_patch": {replica.name: True}})
        await connect_regions(module_cluster, "r1", "r2")
        cut_off_regions(module_cluster, "r1")
        await connect_regions(module_cluster, "r2", "r3")
        # r3 now holds every write of a client.
        expected = await client.get_memory(third, "drink")
        await module_cluster.compact_log(first)
    actual = await client.get_memory(third, "drink")
    with check_promise():
        assert (actual["created_at"], actual["etag"]) == (expected["created_at"], expected["etag"])
