"""A region that is cut off during its catch-up serves as any cut-off region does."""

import asyncio
import contextlib
import os

from langgraph.store.base import BaseStore

from recallstore import Client, RefusedError
from recallstore.langgraph import RecallStore
from tools.blackbox.tests.scenario import KIB, isolate_region
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import DIMENSION, ApiClient, kill_replicas, run_cluster


def list_refused_writes(endpoints, replicas):
    urls = [endpoints.urls[replica.name] for replica in replicas]
    client = Client(urls, api_key=endpoints.api_key, timeout=30)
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


@contextlib.asynccontextmanager
async def interrupt_catch_up(tmp_path):
    """Yields a cluster and its cut-off replicas, which lack the delete of the memory `drink`."""
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        restarted = cluster.get_region("r2")
        await client.put_memory(writer, "drink", "tea")
        await cluster.wait_until_replicated()
        await kill_replicas(restarted)
        for index in range(20):
            await client.put_memory(writer, f"m{index}", "", {"a": os.urandom(16 * KIB).hex()})
        await client.delete_memory(writer, "drink")
        with cluster.network.limit_bandwidth(cluster.get_inbound_links(restarted), 40 * KIB):
            for replica in restarted:
                replica.start()
                await cluster.wait_for_peer_state(replica, writer, "ready")
            with isolate_region(cluster, "r2"):
                for replica in restarted:
                    await client.put_memory(replica, "food", "rice")
                yield cluster, restarted


async def test_region_with_an_interrupted_catch_up_takes_writes_that_read(tmp_path):
    async with interrupt_catch_up(tmp_path) as (cluster, restarted):
        client, replica, endpoints = ApiClient(cluster), restarted[0], cluster.transport.endpoints
        assert not await asyncio.to_thread(list_refused_writes, endpoints, restarted)
        for method, path, body in [
            ("PATCH", "memories/food", {"metadata_patch": {"course": "main"}}),
            ("POST", "import", {"memories": [{"id": "seat", "text": "window"}]}),
            ("POST", "delete", {"filter": {"course": "main"}}),
        ]:
            await client.send_until_ok(replica, method, path, body)


@mark_known_issue("a cut-off region serves what it has", is_deterministic=False)
async def test_region_with_an_interrupted_catch_up_serves_no_deleted_memory(tmp_path):
    async with interrupt_catch_up(tmp_path) as (cluster, restarted):
        response = await ApiClient(cluster).send_once(restarted[0], "GET", "memories/drink")
        with check_promise():
            assert response.code != "ok"
