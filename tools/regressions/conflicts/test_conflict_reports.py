"""Conflict lists, traces and the conflict counter name exactly the writes that lost."""

import pytest

from tools.regressions.known_issues import check_promise
from tools.regressions.partitions import connect_regions, partition_regions, wait_for_later_time
from tools.regressions.support import DIMENSION, ApiClient, poll_until, run_cluster

pytestmark = pytest.mark.asyncio(loop_scope="module")

REGION_COUNT = 2


async def list_conflicts(client, replica):
    path = f"/v1/conflicts?assistant={client.assistant}"
    return (await client.send_until_ok(replica, "GET", path))["conflicts"]


async def fetch_conflict_count(cluster, replica):
    return (await cluster.wait_until_ready(replica))["counters"]["conflict_count"]


def get_entry_id(entry):
    return entry["origin"], entry["sequence"]


async def test_late_put_is_not_reported_as_winner(module_cluster):
    client, replica = ApiClient(module_cluster, "late"), module_cluster.replicas[0]
    delete_key = await client.create_timestamped_key(replica)
    earlier_key = await client.create_timestamped_key(replica)
    later_key = await client.create_timestamped_key(replica)
    await client.erase_assistant(replica)
    late_put = await client.put_memory(replica, "drink", "coffee", idempotency_key=later_key)
    assert late_put["superseded"]
    await client.put_memory(replica, "drink", "tea", idempotency_key=earlier_key)
    await client.delete_memory(replica, "drink", idempotency_key=delete_key)
    await module_cluster.wait_until_replicated()
    winners = [get_entry_id(each["winner"]) for each in await list_conflicts(client, replica)]
    assert winners
    with check_promise():
        assert get_entry_id(late_put) not in winners


async def test_late_delete_of_erased_put_loses_nothing(module_cluster):
    client, replica = ApiClient(module_cluster, "late-delete"), module_cluster.replicas[0]
    delete_key, put_key = [await client.create_timestamped_key(replica) for _ in range(2)]
    await client.erase_assistant(replica)
    await client.put_memory(replica, "drink", "tea", idempotency_key=put_key)
    delete = await client.delete_memory(replica, "drink", idempotency_key=delete_key)
    losers = [get_entry_id(each["lost"]) for each in await list_conflicts(client, replica)]
    with check_promise():
        assert not delete.get("superseded")
        assert get_entry_id(delete) not in losers


async def test_report_of_erased_write_outlasts_later_put(module_cluster):
    client, (eraser, writer) = ApiClient(module_cluster, "erased"), module_cluster.replicas[::2]
    async with partition_regions(module_cluster):
        receipt = await client.put_memory(writer, "drink", "tea")
        await wait_for_later_time(module_cluster, eraser, writer)
        await client.erase_assistant(eraser)
    await module_cluster.wait_until("conflict report", lambda: list_conflicts(client, eraser))
    await client.put_memory(eraser, "drink", "coffee")
    await module_cluster.wait_until_replicated()
    losers = [get_entry_id(each["lost"]) for each in await list_conflicts(client, eraser)]
    with check_promise():
        assert get_entry_id(receipt) in losers


async def test_current_version_in_trace_equals_merged_memory(module_cluster):
    client, (first, second) = ApiClient(module_cluster, "merged"), module_cluster.replicas[::2]
    etag = (await client.put_memory(first, "drink", "tea"))["etag"]
    async with partition_regions(module_cluster):
        await client.patch_memory(first, "drink", {"text": "coffee"}, if_match=etag)
        await client.patch_memory(second, "drink", {"metadata_patch": {"pinned": True}})
    trace = await client.send_until_ok(first, "GET", "memories/drink/trace")
    current, stored = (
        (trace[name]["text"], trace[name]["metadata"]) for name in ("current", "stored")
    )
    assert current == ("coffee", {"pinned": True})
    assert stored in [("coffee", {}), ("tea", {"pinned": True})]


async def test_retried_write_is_counted_once(tmp_path):
    async with run_cluster(tmp_path, region_count=3, replicas_per_region=2) as cluster:
        client, (*losers, winner) = ApiClient(cluster), cluster.replicas[::2]

        async def has_count(minimum):
            return await fetch_conflict_count(cluster, winner) >= minimum

        # Each attempt is the first to meet the winner in one of the rounds.
        for count, region in enumerate(("r1", "r2"), 1):
            async with partition_regions(cluster):
                key = await client.create_timestamped_key(losers[0])
                for replica in losers:
                    await wait_for_later_time(cluster, replica, losers[0])
                    await client.put_memory(replica, region, "tea", idempotency_key=key)
                await wait_for_later_time(cluster, winner, losers[1])
                await client.put_memory(winner, region, "coffee")
                await connect_regions(cluster, region, "r3")
                await cluster.wait_until("counted conflict", lambda count=count: has_count(count))
        await poll_until(lambda: has_count(3), 3)
        assert len(await list_conflicts(client, winner)) == 2
        conflict_count = await fetch_conflict_count(cluster, winner)
        with check_promise():
            assert conflict_count == 2


async def test_batch_with_an_opaque_key_is_not_reported_as_lost_to_itself(tmp_path):
    update = {"op": "update", "id": "m", "embedding": [1.0] * DIMENSION}
    updates = [update, update | {"text": "coffee"}]
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, writers = ApiClient(cluster), cluster.replicas[::2]
        await client.put_memory(writers[0], "m", "tea")
        async with partition_regions(cluster):
            for replica in writers:
                await wait_for_later_time(cluster, replica, writers[0])
                await client.commit_batch(replica, updates, idempotency_key="opaque")
        trace = await client.send_until_ok(writers[0], "GET", "memories/m/trace")
        assert trace["conflicts"] == []
