"""A cut-off region takes writes if its disks are current, and serves nothing if they are not."""

import asyncio
import itertools

from tools.blackbox.driver.faults import DETECTION_TIME_S, FaultInjector, partition_links
from tools.blackbox.driver.probes import wait_for_write

REFILL_STEP_BYTES = 8 << 10


async def isolate_region(injector: FaultInjector) -> bool:
    """Every replica must acknowledge a write, also after the cut-off region has restarted."""
    cluster = injector.cluster
    region = cluster.get_region(injector.target.region)
    await injector.wait_for_repairs()
    with partition_links(cluster, cluster.get_boundary_links(region)):
        await injector.sleep_interval(DETECTION_TIME_S)
        await asyncio.gather(*(wait_for_write(cluster, each) for each in cluster.replicas))
        await asyncio.gather(*(replica.kill() for replica in region))
        await asyncio.gather(*map(cluster.restart_replica, region))
        await asyncio.gather(*(wait_for_write(cluster, each) for each in region))
    return True


async def interrupt_refill(injector: FaultInjector) -> bool:
    """Wipes a region, and restarts it cut off when it has fetched only a part of the log."""
    cluster = injector.cluster
    region = cluster.get_region(injector.target.region)
    await injector.wait_for_repairs()
    running = list(cluster.replicas)
    for replica in region:
        await replica.kill()
        running.remove(replica)
        # Each write that `replica` confirmed has another copy, which now leaves the region.
        await cluster.wait_until_replicated(running)
    links = cluster.get_boundary_links(region)
    cluster.network.silence_links(links)
    await asyncio.gather(*map(cluster.restart_without_data, region))

    # The steps grow, since a replica applies a batch of any size only when all of it has arrived.
    step_sizes = itertools.count(REFILL_STEP_BYTES, REFILL_STEP_BYTES // 8)

    async def advance_refill() -> bool:
        cluster.network.silence_links(links, after_bytes=next(step_sizes))
        statuses = await cluster.fetch_statuses(region)
        return all(any(status.get("durable", {}).values()) for status in statuses)

    await cluster.wait_until(f"start of the refill of {region[0].region}", advance_refill)
    with partition_links(cluster, links, is_reset=True):
        await asyncio.gather(*map(cluster.restart_replica, region))
        await injector.sleep_interval(DETECTION_TIME_S)
    return True
