"""A fixed sequence of faults: a region is cut off, then an index and a disk are lost."""

import asyncio
import time

from tools.blackbox.driver.faults import DETECTION_TIME_S, partition_links
from tools.harness.cluster import Cluster
from tools.harness.replica import Replica


async def run_story(cluster: Cluster, partition_s: float, interval_s: float) -> None:
    """`interval_s` is the time without a fault before and after each step."""
    region = cluster.get_region(cluster.replicas[-1].region)
    await asyncio.sleep(interval_s)
    with partition_links(cluster, cluster.get_boundary_links(region)):
        await asyncio.sleep(max(partition_s, DETECTION_TIME_S))
        await asyncio.gather(*(wait_for_local_write(cluster, each) for each in cluster.replicas))
        await cluster.wait_until_unreachable(region[0], cluster.replicas[0])
        inside, outside = [
            (await cluster.wait_until_ready(replica))["watermark"]
            for replica in (region[0], cluster.replicas[0])
        ]
    backlog = sum(max(0, sequence - inside.get(origin, 0)) for origin, sequence in outside.items())
    await measure_recovery(cluster, f"{region[0].region} rejoined {backlog} entries behind")
    await asyncio.sleep(interval_s)

    for replica, subdirectory in ((region[0], "index"), (cluster.replicas[0], "")):
        entry_count = sum((await cluster.wait_until_ready(replica))["watermark"].values())
        await cluster.restart_without_data(replica, subdirectory)
        loss = f"{replica.name} lost its {subdirectory or 'disk'} at {entry_count} entries"
        await measure_recovery(cluster, loss)
        await asyncio.sleep(interval_s)


async def wait_for_local_write(cluster: Cluster, replica: Replica) -> None:
    initial = await cluster.wait_until_ready(replica)
    origin = initial["origin"]
    await cluster.wait_for_status(
        replica,
        "local write",
        lambda status: status["watermark"].get(origin, 0) > initial["watermark"].get(origin, 0),
    )


async def measure_recovery(cluster: Cluster, description: str) -> None:
    start_time = time.monotonic()
    await cluster.wait_until_replicated()
    replicated_s = time.monotonic() - start_time
    await asyncio.gather(*map(cluster.wait_for_rebuild, cluster.replicas))
    indexed_s = time.monotonic() - start_time
    times = f"all caught up after {replicated_s:.1f} s, indexes complete after {indexed_s:.1f} s"
    print(f"{description}: {times}", flush=True)
    await asyncio.gather(*map(cluster.record_audit, cluster.replicas))
