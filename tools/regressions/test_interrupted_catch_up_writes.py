"""A region that is cut off during its catch-up must take an adapter's writes."""

import asyncio
import os

from langgraph.store.base import BaseStore

from recallstore import Client, RefusedError
from recallstore.langgraph import RecallStore
from tools.blackbox.tests.scenario import KIB, isolate_region
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import DIMENSION, ApiClient, kill_replicas, run_cluster


def list_refused_writes(endpoints, replicas):
    urls = [endpoints.urls[replica.name] for replica in replicas]
    client = Client(urls, api_key=endpoints.api_key, timeout=2)
    index = {"embed": lambda texts: [[1.0] * DIMENSION for _ in texts], "dims": DIMENSION}
    stores: dict[str, BaseStore] = {
        "plain": RecallStore(client),
        "indexed": RecallStore(client, index=index),
    }
    refusals = []
    for name, store in stores.items():
        for action, arguments in [(store.put, [{"text": "tea"}]), (store.delete, [])]:
            try:
                action(("users", name), "drink", *arguments)
            except RefusedError as error:
                refusals.append((name, action.__name__, str(error)))
    return refusals


@mark_known_issue("adapters read before they write", is_deterministic=False)
async def test_langgraph_writes_in_a_region_with_an_interrupted_catch_up(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, writer, restarted = (
            ApiClient(cluster),
            cluster.replicas[0],
            cluster.get_region("r2"),
        )
        await client.put_memory(writer, "drink", "tea")
        await cluster.wait_until_replicated()
        await kill_replicas(restarted)
        for index in range(20):
            await client.put_memory(writer, f"m{index}", "", {"a": os.urandom(16 * KIB).hex()})
        with cluster.network.limit_bandwidth(cluster.get_inbound_links(restarted), 40 * KIB):
            for replica in restarted:
                replica.start()
                await cluster.wait_for_peer_state(replica, writer, "ready")
            with isolate_region(cluster, "r2"):
                for replica in restarted:
                    await client.put_memory(replica, "food", "rice")
                endpoints = cluster.transport.endpoints
                refusals = await asyncio.to_thread(list_refused_writes, endpoints, restarted)
        with check_promise():
            assert not refusals, refusals
