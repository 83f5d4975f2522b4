"""The order of an erase in a cut-off region that has restarted with wrong wall clocks."""

import asyncio

import pytest

from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ASSISTANT, ApiClient, kill_replicas, run_cluster

DOWNTIME_S = 4


async def restart_first_region(cluster, clock_offsets_s, downtime_s=0):
    first, second = region = cluster.get_region("r1")
    # A cut-off region with empty logs cannot become ready.
    await ApiClient(cluster, "bob").put_memory(first, "seat", "window")
    await cluster.wait_until(
        "saved clocks", lambda: all(any(each.data_directory.glob("log/*.clock")) for each in region)
    )
    await kill_replicas(region)
    await asyncio.sleep(downtime_s)
    for replica, offset_s in zip(region, clock_offsets_s, strict=True):
        replica.clock_offset_s = offset_s
        replica.start()
    await cluster.wait_until_ready(first)
    await cluster.wait_for_peer_state(first, second, "ready")


async def try_erase_assistant(client, replica):
    """Returns whether the erase was acknowledged. A retryable refusal keeps the promise."""
    response = await client.send_once(replica, "POST", "erase", {"assistant": ASSISTANT})
    assert response.code == "ok" or response.is_retryable, response
    return response.code == "ok"


async def test_erase_keeps_later_write_after_restart_with_fast_clocks(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        eraser, _, writer, _ = cluster.replicas
        client = ApiClient(cluster)
        with isolate_region(cluster, "r1"):
            await restart_first_region(cluster, (600, 600))
            await try_erase_assistant(client, eraser)
            await client.put_memory(writer, "later", "tea")
        await cluster.wait_until_replicated()
        memory_ids = await client.list_ids(writer)
        assert memory_ids == ["later"]


@pytest.mark.parametrize(
    "clock_offsets_s", [(-600, -600), (0, 1 - DOWNTIME_S)], ids=["both_reset", "one_slow"]
)
async def test_erase_removes_earlier_write_after_restart_with_slow_clocks(
    tmp_path, clock_offsets_s
):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        eraser, _, writer, _ = cluster.replicas
        client = ApiClient(cluster)
        with isolate_region(cluster, "r1"):
            await restart_first_region(cluster, clock_offsets_s, DOWNTIME_S)
            await client.put_memory(writer, "earlier", "tea")
            # Only writes that are more than a message's delay apart have a promised order.
            await asyncio.sleep(1)
            is_erased = await try_erase_assistant(client, eraser)
        await cluster.wait_until_replicated()
        memory_ids = await client.list_ids(writer)
        assert not is_erased or memory_ids == []


@mark_known_issue("a put is dated by an unconfirmed fast clock")
async def test_erase_removes_earlier_write_of_region_with_fast_clocks(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        writer, _, eraser, _ = cluster.replicas
        client = ApiClient(cluster)
        with isolate_region(cluster, "r1"):
            await restart_first_region(cluster, (600, 600))
            await client.put_memory(writer, "earlier", "tea")
            await client.erase_assistant(eraser)
        await cluster.wait_until_replicated()
        memory_ids = await client.list_ids(writer)
        with check_promise():
            assert memory_ids == []
