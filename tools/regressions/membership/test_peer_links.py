"""Links form over slow paths, and form again after a firewall has dropped a connection."""

import asyncio

from tools.harness.network import MIN_IDLE_S
from tools.regressions.support import ApiClient, run_cluster


async def test_replication_resumes_after_idle_connections_are_dropped(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        writer, reader = cluster.replicas[0], cluster.replicas[-1]
        client = ApiClient(cluster)
        cluster.network.drop_idle_connections(cluster.get_boundary_links(cluster.get_region("r1")))
        # The idle time is the fault.
        await asyncio.sleep(2 * MIN_IDLE_S)
        await client.put_memory(writer, "drink", "tea")
        await cluster.wait_until_replicated()
        assert await client.get_memory(reader, "drink")


async def test_link_forms_at_round_trip_above_one_second(tmp_path):
    async with run_cluster(tmp_path, region_count=3, replicas_per_region=1) as cluster:
        writer, _, distant = cluster.replicas
        client = ApiClient(cluster)
        await distant.kill()
        await client.put_memory(writer, "drink", "tea")
        for link in cluster.get_boundary_links([distant]):
            cluster.network.set_delay(link, 0.8)
        distant.start()
        await cluster.wait_until_replicated()
        assert await client.get_memory(distant, "drink")
