"""The conflict counter includes the conflicts that are decided late."""

import pytest

from tools.regressions.partitions import connect_regions, partition_regions, wait_for_later_time
from tools.regressions.support import ApiClient

pytestmark = pytest.mark.asyncio(loop_scope="module")

REGION_COUNT = 3


async def fetch_conflict_count(cluster, replica):
    return (await cluster.wait_until_ready(replica))["counters"]["conflict_count"]


@pytest.mark.parametrize("restarts", [False, True])
async def test_undecided_conflict_is_counted(module_cluster, wait_for_promise, restarts):
    cluster, client = module_cluster, ApiClient(module_cluster, f"counter-{restarts}")
    first, second, third = cluster.replicas[::2]
    waiting_file = first.data_directory / "log" / "conflicts"

    async def has_waiting_file(expected):
        return waiting_file.exists() == expected

    await cluster.wait_until("decided conflicts", lambda: has_waiting_file(False))
    start_count = 0 if restarts else await fetch_conflict_count(cluster, first)
    async with partition_regions(cluster):
        await client.put_memory(first, "drink", "tea")
        # The conflict of "tea" and "coffee" stays undecided until this entry arrives.
        token = (await client.put_memory(third, "seat", "window"))["token"]
        await wait_for_later_time(cluster, third, first)
        await client.put_memory(third, "drink", "juice")
        await wait_for_later_time(cluster, second, third)
        await client.put_memory(second, "drink", "coffee", token=token)
        await connect_regions(cluster, "r1", "r2")
        await cluster.wait_until("undecided conflict", lambda: has_waiting_file(True))
        if restarts:
            await first.terminate()
            first.start()
            await cluster.wait_until_ready(first)

    async def assert_conflicts_are_counted():
        assert await fetch_conflict_count(cluster, first) == start_count + 2

    await wait_for_promise(assert_conflicts_are_counted)
