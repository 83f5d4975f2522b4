"""Conflicts that only a trace showed, and date filters that silently matched nothing."""

import pytest

from tools.regressions.partitions import partition_regions, wait_for_later_time
from tools.regressions.support import ApiClient

pytestmark = pytest.mark.asyncio(loop_scope="module")

REGION_COUNT = 2


async def list_operations(client, memory_id):
    """Returns the operations of each loser and winner, which the trace and the list must share."""
    replica = client.cluster.replicas[0]
    paths = f"memories/{memory_id}/trace", f"/v1/conflicts?assistant={client.assistant}"
    traced, listed = [
        sorted((each["lost"]["op"], each["winner"]["op"]) for each in response["conflicts"])
        for response in [await client.send_until_ok(replica, "GET", path) for path in paths]
    ]
    assert traced == listed
    return listed


async def test_update_that_a_late_delete_undoes_after_an_erase_is_listed(module_cluster):
    client, replica = ApiClient(module_cluster, "late"), module_cluster.replicas[0]
    await client.put_memory(replica, "m", "tea")
    key = await client.create_timestamped_key(replica)
    await client.patch_memory(replica, "m", {"metadata_patch": {"pinned": True}})
    await client.erase_assistant(replica)
    await client.delete_memory(replica, "m", idempotency_key=key)
    assert await list_operations(client, "m") == [("update", "delete")]


async def test_import_that_loses_to_a_repeated_add_is_listed(module_cluster):
    client, (first, second) = ApiClient(module_cluster, "add"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        request = "POST", "memories", {"text": "tea"}
        key = await client.create_timestamped_key(first)
        memory_id = (await client.commit_write(first, *request, idempotency_key=key))["id"]
        await wait_for_later_time(module_cluster, second, first)
        body = {"memories": [{"id": memory_id, "text": "coffee"}]}
        await client.commit_write(second, "POST", "import", body)
        await client.commit_write(second, *request, idempotency_key=key)
    assert (await client.get_memory(first, memory_id))["text"] == "tea"
    assert await list_operations(client, memory_id) == [("add", "add")]


async def test_date_filter_matches_a_day_and_refuses_other_text(module_cluster):
    client, replica = ApiClient(module_cluster, "date"), module_cluster.replicas[0]
    body = {"text": "tea", "created_at": "2020-01-10T15:00:00Z"}
    await client.commit_write(replica, "PUT", "memories/m", body)
    day, other = [
        await client.send_until_final(replica, "POST", "list", {"filter": {"$created_at": value}})
        for value in ("2020-01-10", "banana")
    ]
    assert (len(day.body["memories"]), other.status) == (1, 400)
