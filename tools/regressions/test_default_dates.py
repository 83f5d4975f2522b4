"""Default dates follow the median of the members' wall clocks."""

import asyncio
import time
from datetime import datetime

from tools.blackbox.harness.faults import partition_links
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ApiClient, run_cluster

UPTIME_S = 6


@mark_known_issue("a link's first heartbeat replaces a precise sample", is_deterministic=False)
async def test_reconnected_replica_with_fast_clock_stores_no_future_date(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        client, (fast, *peers) = ApiClient(cluster), cluster.replicas
        links = cluster.get_boundary_links([fast])
        for link in links:
            cluster.network.set_delay(link, 0.05)
        await cluster.restart_with_clocks([fast], 3600)
        await cluster.wait_until_connected()
        # The error of a date is at most the uptime.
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
        with check_promise():
            for memory in memories:
                lead_s = datetime.fromisoformat(memory["updated_at"]).timestamp() - time.time()
                assert lead_s < 1
