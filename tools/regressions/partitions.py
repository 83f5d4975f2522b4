"""Partitions between regions, and the order of writes across them."""

import contextlib

from tools.regressions.support import ApiClient


def cut_off_regions(cluster, *regions):
    for region in regions:
        cluster.network.reset_links(cluster.get_boundary_links(cluster.get_region(region)))


async def connect_regions(cluster, *regions):
    """Heals only the links among `regions`, and waits until these hold the same entries."""
    side = [replica for region in regions for replica in cluster.get_region(region)]
    names = {replica.name for replica in side}
    cluster.network.heal_links(link for link in cluster.get_links() if names.issuperset(link))
    await cluster.wait_until_replicated(side)


@contextlib.asynccontextmanager
async def partition_regions(cluster):
    """Cuts off every region. All replicas have converged before and after the block."""
    await cluster.wait_until_replicated()
    await cluster.wait_until_connected()
    cut_off_regions(cluster, *{replica.region for replica in cluster.replicas})
    try:
        yield
    finally:
        cluster.network.heal_links()
    await cluster.wait_until_replicated()
    await cluster.wait_until_connected()


async def wait_for_later_time(cluster, replica, reference):
    """Afterwards, writes on `replica` are ordered after the earlier ones on `reference`."""

    async def fetch_time(source):
        await cluster.wait_until_ready(source)
        return (await ApiClient(cluster).send_until_final(source, "GET", "/v1/status")).server_time

    async def is_later():
        return await fetch_time(replica) > reference_time

    reference_time = await fetch_time(reference)
    await cluster.wait_until(f"later time on {replica.name}", is_later)
