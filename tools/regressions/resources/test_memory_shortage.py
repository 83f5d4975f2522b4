"""Reads that failed with ENOMEM counted as damage, so the repairs removed intact entries."""

import asyncio

from tools.regressions.failing_reads import build_read_fault_prefix
from tools.regressions.support import ApiClient, purge_replicas, run_cluster

MEMORY_IDS = [f"m{index}" for index in range(5)]
FAILED_READ_COUNT = 24


async def test_memory_shortage_on_all_replicas_is_no_damage(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, fault_path = ApiClient(cluster), tmp_path / "fault"
        prefix = build_read_fault_prefix(fault_path, "ENOMEM")
        for replica in cluster.replicas:
            replica.command_prefix = prefix
            await cluster.restart_replica(replica)
        for memory_id in MEMORY_IDS:
            await client.put_memory(cluster.replicas[0], memory_id, "text")
        await purge_replicas(cluster)

        fault_path.touch()
        async with asyncio.TaskGroup() as tasks:
            for replica in cluster.replicas:
                tasks.create_task(client.send_once(replica, "POST", "/v1/audit"))
            await cluster.wait_until(
                "failed reads", lambda: fault_path.stat().st_size >= FAILED_READ_COUNT
            )
            fault_path.unlink()

        for replica in cluster.replicas:
            status = await cluster.wait_until_ready(replica)
            assert status["counters"]["damage_found_count"] == 0
            assert await client.list_ids(replica) == MEMORY_IDS
