"""Default dates follow the median of the members' wall clocks."""

import asyncio
import time
from datetime import datetime

from tools.blackbox.driver.faults import partition_links
from tools.harness.wall_clock import build_clock_prefix
from tools.regressions.support import ApiClient, run_cluster

UPTIME_S = 6


async def test_reconnected_replica_with_fast_clock_stores_no_future_date(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        client, (fast, *peers) = ApiClient(cluster), cluster.replicas
        links = cluster.get_boundary_links([fast])
        for link in links:
            cluster.network.set_delay(link, 0.05)
        await cluster.restart_with_clocks([fast], 3600)
        await cluster.wait_until_connected()
        # Only the uptime bounds the delay of a first heartbeat.
        await asyncio.sleep(UPTIME_S)

        async def put_after_delay(index):
            await asyncio.sleep(0.03 * index)
            await client.send_once(fast, "PUT", f"memories/{index}", {"text": "tea"})

        with partition_links(cluster, links, is_reset=True):
            for peer in peers:
                await cluster.wait_until_unreachable(fast, peer)
        await asyncio.gather(*map(put_after_delay, range(50)))
        await cluster.wait_until_replicated()
        memories = (await client.send_until_ok(fast, "POST", "list", {"limit": 50}))["memories"]
        for memory in memories:
            lead_s = datetime.fromisoformat(memory["updated_at"]).timestamp() - time.time()
            assert lead_s < 1


async def test_update_after_leap_second_is_not_dated_before_creation(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, (first, second) = ApiClient(cluster), cluster.replicas
        await client.put_memory(first, "seat", "window")
        # Both wall clocks step back by 1 s, and are then 60 ms apart.
        first.command_prefix = build_clock_prefix(tmp_path, -0.97)
        second.command_prefix = build_clock_prefix(tmp_path, -1.03)
        await cluster.restart_in_turn()
        token = (await client.put_memory(first, "drink", "tea"))["token"]
        # Dates are ordered only if their writes are further apart than the clocks.
        await asyncio.sleep(0.2)
        patch = {"metadata_patch": {"pinned": True}}
        token = (await client.patch_memory(second, "drink", patch, token=token))["token"]
        memory = await client.get_memory(second, "drink", token=token)
        dates = [datetime.fromisoformat(memory[name]) for name in ("created_at", "updated_at")]
        assert dates[0] <= dates[1]
