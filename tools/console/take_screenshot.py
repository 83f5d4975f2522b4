"""Writes docs/console.png: a cluster under load, in a partition that follows an earlier heal."""

import asyncio
import io
import tempfile
from pathlib import Path

from PIL import Image

from tools.blackbox.driver.workload import Workload, WorkloadOptions
from tools.console.browser import launch_browser, submit_key
from tools.harness.cluster import Cluster, ClusterOptions, start_cluster

OUTPUT_PATH = Path(__file__).parents[2] / "docs/console.png"
OPERATION_WEIGHTS = {"search": 60.0, "add": 25.0}
PHASE_DURATION_S = 15


async def capture_partition(cluster: Cluster) -> bytes:
    endpoints = cluster.transport.endpoints
    workload = Workload(
        cluster.transport,
        cluster.recorder,
        WorkloadOptions(replicas=("r1-1", "r1-2"), weights=OPERATION_WEIGHTS),
    )
    async with launch_browser() as browser, workload.run_in_background():
        page = await browser.new_page(viewport={"width": 1280, "height": 720})
        await page.goto(endpoints.urls["r1-1"] + "/ui")
        await submit_key(page, endpoints.api_key)
        for region in ("r2", "r3"):
            cluster.network.heal_links()
            await asyncio.sleep(PHASE_DURATION_S)
            cluster.network.reset_links(cluster.get_boundary_links(cluster.get_region(region)))
            await asyncio.sleep(PHASE_DURATION_S)
        return await page.screenshot(full_page=True)


async def write_screenshot() -> None:
    options = ClusterOptions(region_count=3, replicas_per_region=2)
    with tempfile.TemporaryDirectory() as directory:
        async with start_cluster(Path(directory), options) as cluster:
            image = Image.open(io.BytesIO(await capture_partition(cluster)))
    image.convert("RGB").quantize(method=Image.Quantize.MAXCOVERAGE).save(
        OUTPUT_PATH, optimize=True
    )


if __name__ == "__main__":
    asyncio.run(write_screenshot())
