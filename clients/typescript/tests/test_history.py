"""Injects faults while history.ts records and checks the writes of several sessions."""

import asyncio
import json
import os
from pathlib import Path
from subprocess import PIPE

from clients.python.tests.proxies import start_balancer
from tools.harness.cluster import ClusterOptions, start_cluster

SCRIPT = Path(__file__).parents[1] / "build/history.js"
OPTIONS = ClusterOptions(region_count=2, replicas_per_region=2, dimension=16, region_delay_s=0.01)
# A replica notices a silent peer after 2 s.
FAULT_DURATION_S = 3


async def inject_faults(cluster):
    first, second, third, _ = cluster.replicas
    for side in [[first], cluster.get_region(third.region)]:
        await asyncio.sleep(1)
        cluster.network.silence_links(cluster.get_boundary_links(side))
        await asyncio.sleep(FAULT_DURATION_S)
        cluster.network.heal_links()
    await cluster.restart_replica(second)
    await cluster.wait_until_ready(second)
    with third.pause_process():
        await asyncio.sleep(FAULT_DURATION_S)


async def check_history(directory):
    async with start_cluster(directory, OPTIONS) as cluster:
        urls, api_key = cluster.transport.endpoints.urls, cluster.transport.endpoints.api_key
        with start_balancer(directory, urls.values(), "/") as balancer_url:
            description = {"apiKey": api_key, "urls": urls, "balancerUrl": balancer_url}
            environment = os.environ | {"RECALLSTORE_TEST_CLUSTER": json.dumps(description)}
            process = await asyncio.create_subprocess_exec(
                "node", SCRIPT, env=environment, stdin=PIPE, stdout=PIPE
            )
            try:
                await inject_faults(cluster)
                process.stdin.write(b"stop\n")
                print("outcomes:", await process.stdout.readline())
                await cluster.wait_until_connected()
                await cluster.wait_until_replicated()
                process.stdin.close()
                assert await process.wait() == 0
            finally:
                if process.returncode is None:
                    process.kill()


def test_history_of_sessions_under_faults(tmp_path):
    asyncio.run(check_history(tmp_path))
