"""Requests that affect many memories: an online rebuild and a large delete by filter."""

from tools.blackbox.checks.reads import DELETE_MATCH_LIMIT
from tools.blackbox.tests.scenario import (
    KIB,
    add_memories,
    create_put,
    create_session,
    create_write,
    get_until,
    run_load,
    run_scenario,
    wait_for_results,
    write_until,
)


async def test_online_rebuild_keeps_serving_exact_answers(tmp_path):
    tuning = {"tail_bytes": 512 * KIB, "segment_bytes": 256 * KIB}
    async with run_scenario(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        replica = cluster.replicas[0]
        await add_memories(cluster, replica, 2000)
        replica.set_tuning(tuning | {"compaction_bytes_per_second": 512 * KIB})
        await cluster.restart_replica(replica)
        async with run_load(
            cluster, replicas=(replica.name,), tenant_count=16, operations_per_second=100
        ) as load:
            await wait_for_results(cluster, load, "read", count=100)

            async def has_served_during_rebuild():
                await cluster.post_until_accepted(replica, "/v1/index/rebuild")
                for event_type in ("read", "write"):
                    await wait_for_results(cluster, load, event_type)
                is_rebuilding = (await cluster.wait_until_ready(replica))["rebuild"]
                await cluster.wait_for_rebuild(replica)
                return is_rebuilding

            await cluster.wait_until("requests during a rebuild", has_served_during_rebuild)
            await wait_for_results(cluster, load, "read", count=50)


async def test_delete_by_filter_stops_at_its_match_limit(tmp_path):
    async with run_scenario(tmp_path, replicas_per_region=2) as cluster:
        session = create_session(cluster)
        await write_until(cluster, cluster.replicas[0], create_put("a", "no match"))
        operation = {"op": "add", "text": "match", "metadata": {"kind": "old"}, "embedding": None}
        for _ in range(2 * DELETE_MATCH_LIMIT // 1000):
            batch = create_write("batch", [operation] * 1000)
            await write_until(cluster, cluster.replicas[0], batch, session=session)

        # The second request has exactly as many matches as the limit.
        for replica, has_more in zip(cluster.replicas, (True, False), strict=True):
            await cluster.wait_until_replicated()
            deletion = create_write("delete_by_filter", [], filter={"kind": "old"})
            response = await write_until(cluster, replica, deletion, session=session)
            repeat = await write_until(cluster, replica, deletion, session=session)
            for each in (response, repeat):
                assert (each["deleted_count"], each["has_more"]) == (DELETE_MATCH_LIMIT, has_more)
        await get_until(cluster, cluster.replicas[0], "a", session=session)
