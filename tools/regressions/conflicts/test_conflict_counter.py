"""The conflict counter includes the conflicts that are decided late."""

import pytest

from tools.regressions.known_issues import mark_known_issue
from tools.regressions.partitions import connect_regions, partition_regions, wait_for_later_time
from tools.regressions.support import ApiClient

pytestmark = pytest.mark.asyncio(loop_scope="module")

REGION_COUNT = 3


async def fetch_conflict_count(cluster, replica):
    return (await cluster.wait_until_ready(replica))["counters"]["conflict_count"]


TOO_MANY = mark_known_issue("only 1,024 memories wait for missing entries", is_deterministic=False)


@pytest.mark.parametrize(
    ("restarts", "memory_count"), [(False, 1), (True, 1), pytest.param(False, 1200, marks=TOO_MANY)]
)
async def test_undecided_conflict_is_counted(
    module_cluster, wait_for_promise, restarts, memory_count
):
    cluster, client = (
        module_cluster,
        ApiClient(module_cluster, f"counter-{restarts}-{memory_count}"),
    )
    first, second, third = cluster.replicas[::2]
    waiting_file = first.data_directory / "log" / "conflicts"

    async def has_waiting_file(expected):
        return waiting_file.exists() == expected

    async def put_drinks(replica, text, **options):
        puts = [{"op": "put", "id": f"drink{index}", "text": text} for index in range(memory_count)]
        for start in range(0, memory_count, 1000):
            await client.commit_batch(replica, puts[start : start + 1000], **options)

    await cluster.wait_until("decided conflicts", lambda: has_waiting_file(False))
    start_count = 0 if restarts else await fetch_conflict_count(cluster, first)
    async with partition_regions(cluster):
        await put_drinks(first, "tea")
        # The conflict of "tea" and "coffee" stays undecided until this entry arrives.
        token = (await client.put_memory(third, "seat", "window"))["token"]
        await wait_for_later_time(cluster, third, first)
        await put_drinks(third, "juice")
        await wait_for_later_time(cluster, second, third)
        await put_drinks(second, "coffee", token=token)
        await connect_regions(cluster, "r1", "r2")
        await cluster.wait_until("undecided conflict", lambda: has_waiting_file(True))
        if restarts:
            await first.terminate()
            first.start()
            await cluster.wait_until_ready(first)

    async def assert_conflicts_are_counted():
        assert await fetch_conflict_count(cluster, first) == start_count + 2 * memory_count

    await wait_for_promise(assert_conflicts_are_counted)
