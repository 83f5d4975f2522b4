"""A replica whose disk blocks all writes."""

from tools.blackbox.tests.scenario import MIB, require_loop_mounts
from tools.regressions.support import ApiClient, purge_replicas, run_cluster


async def test_replica_answers_while_compaction_closes_a_segment(tmp_path):
    require_loop_mounts()
    tuning = {"memory_budget_mb": 16, "tail_bytes": MIB}
    async with run_cluster(tmp_path, tuning=tuning, loop_disk_bytes=512 * MIB) as cluster:
        blocked, _, peer = cluster.replicas
        client = ApiClient(cluster)
        await purge_replicas(cluster)
        await client.put_memory(blocked, "drink", "tea")
        await cluster.wait_until_replicated()

        with blocked.disk.block_writes():
            await cluster.start_compaction(blocked)
            # Each change of a peer's state publishes a snapshot, as the closing of a segment does.
            with peer.pause_process():
                await cluster.wait_until_unreachable(blocked, peer)
            await cluster.wait_for_ready_peers(blocked)
            assert (await client.get_memory(blocked, "drink"))["text"] == "tea"
