import pytest_asyncio

from tools.harness.binary import get_binary
from tools.harness.cluster import ClusterOptions, start_cluster


# The peer links pass through proxies on the event loop, so a test must not block it.
@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def cluster(tmp_path_factory):
    binary = get_binary()
    options = ClusterOptions(binary, region_count=3, replicas_per_region=1, dimension=4)
    async with start_cluster(tmp_path_factory.mktemp("cluster"), options) as cluster:
        yield cluster
