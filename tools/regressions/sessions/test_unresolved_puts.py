"""The client's repeat of an unknown or cancelled put before an update."""

import asyncio
import contextlib
import zlib

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from langchain_core.embeddings import DeterministicFakeEmbedding

import recallstore
from recallstore.langchain import RecallVectorStore
from tools.harness.ports import find_free_ports
from tools.regressions.partitions import partition_regions
from tools.regressions.support import ASSISTANT, DIMENSION, ApiClient, run_cluster

EMBEDDINGS = DeterministicFakeEmbedding(size=DIMENSION)


@contextlib.asynccontextmanager
async def serve_proxy(route_request):
    """Yields the URL. `route_request` gets a body, and a function that forwards it to a URL."""

    async def handle_request(request):
        body = await request.read()

        async def forward_request(url):
            async with session.request(
                request.method, url + request.raw_path, data=body, headers=request.headers
            ) as response:
                content = await response.read()
                return web.Response(status=response.status, body=content, headers=response.headers)

        return await route_request(body, forward_request)

    async with (
        aiohttp.ClientSession() as session,
        RawTestServer(handle_request, port=find_free_ports(1)) as server,
    ):
        yield f"http://{server.host}:{server.port}"


async def test_cancelled_adapter_put_keeps_the_next_update(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        endpoints, api = cluster.transport.endpoints, ApiClient(cluster)
        await api.put_memory(cluster.replicas[0], "drink", "water")
        is_committed = asyncio.Event()

        async def route_request(body, forward_request):
            """The put reaches r2-1, whose response is lost. All other requests go to r1-1."""
            if b"green tea" in body and not is_committed.is_set():
                response = await forward_request(endpoints.urls["r2-1"])
                if response.status != 200:
                    return response
                is_committed.set()
                await asyncio.Future()
            return await forward_request(endpoints.urls["r1-1"])

        async with serve_proxy(route_request) as url, partition_regions(cluster):
            with recallstore.Client(url, endpoints.api_key, timeout=60) as client:
                store = RecallVectorStore(EMBEDDINGS, client=client, assistant=ASSISTANT)
                put = asyncio.create_task(store.aadd_texts(["green tea"], ids=["drink"]))
                await is_committed.wait()
                await asyncio.sleep(0.5)
                put.cancel()
                await asyncio.wait([put])
                patch = {"pinned": True}
                receipt = await asyncio.to_thread(
                    client.update_memory, ASSISTANT, "drink", metadata_patch=patch
                )
                assert not receipt.superseded
        memory = await api.get_memory(cluster.replicas[0], "drink")
        assert memory["metadata"] == patch


async def test_update_creates_no_match_of_an_earlier_filter_delete(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        endpoints, is_failing = cluster.transport.endpoints, False
        error_statuses = iter([502])

        async def route_request(body, forward_request):
            if is_failing and body:
                # The first status leaves the outcome unknown, and the second ends the retries.
                return web.Response(status=next(error_statuses, 413))
            return await forward_request(endpoints.urls["r1-1"])

        def run_calls(client):
            nonlocal is_failing
            store = RecallVectorStore(EMBEDDINGS, client=client, assistant=ASSISTANT)
            store.add_texts(["water", "bread"], ids=["drink", "other"])
            is_failing, condition = True, {"source": "upload"}
            with pytest.raises(recallstore.UnknownOutcomeError):
                store.add_texts(["tea", "private"], [{}, condition], ids=["drink", "secret"])
            is_failing = False
            assert store.delete(filter=condition)
            patch = {"pinned": True}
            client.update_memory(ASSISTANT, "other", metadata_patch=patch)
            with pytest.raises(recallstore.UnavailableError, match="put the memory again"):
                client.update_memory(ASSISTANT, "drink", metadata_patch=patch)
            store.add_texts(["tea"], ids=["drink"])
            client.update_memory(ASSISTANT, "drink", metadata_patch=patch)
            return [memory.id for memory in client.list_memories(ASSISTANT, filter=condition)]

        async with serve_proxy(route_request) as url:
            with recallstore.Client(url, endpoints.api_key, timeout=60) as client:
                matching_ids = await asyncio.to_thread(run_calls, client)
        assert matching_ids == []


@pytest.mark.parametrize("other_id_count", [0, 20])
async def test_unknown_put_undoes_no_update_of_a_client_with_its_token(tmp_path, other_id_count):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        endpoints, api, local = cluster.transport.endpoints, ApiClient(cluster), cluster.replicas[0]
        await api.put_memory(local, "drink", "water")
        await api.put_memory(local, "food", "rice")
        ids = ["drink", *map(str, range(other_id_count))]
        patch = {"metadata_patch": {"pinned": True}}
        error_statuses = iter([502])

        async def route_request(body, forward_request):
            """r2-1 stores the put. The first status hides that, and the second ends the retries."""
            response = await forward_request(endpoints.urls["r2-1"])
            is_stored = body and response.status == 200
            return web.Response(status=next(error_statuses, 413)) if is_stored else response

        def send_unknown_put(url):
            with recallstore.Client(url, endpoints.api_key, timeout=60) as client:
                with pytest.raises(recallstore.UnknownOutcomeError):
                    client.write_batch(ASSISTANT, [recallstore.Put(id, "tea") for id in ids])
                return client.token

        async with serve_proxy(route_request) as url, partition_regions(cluster):
            token = await asyncio.to_thread(send_unknown_put, url)
            # The token of a response names that put too.
            token = (await api.get_memory(local, "food", token=token))["token"]
            update = await api.send_once(local, "PATCH", "memories/drink", patch, token=token)
            other = await api.send_once(local, "PATCH", "memories/food", patch, token=token)
        assert (update.code, other.code) == ("no_peer", "no_peer" if other_id_count else "ok")
        with recallstore.Client(endpoints.urls["r1-1"], endpoints.api_key, token=token) as client:
            await asyncio.to_thread(client.update_memory, ASSISTANT, "drink", **patch)
        memory = await api.get_memory(local, "drink")
        assert (memory["text"], memory["metadata"]) == ("tea", {"pinned": True})

        # A replica that holds the put needs no other member, also for an id that it did not write.
        async with partition_regions(cluster):
            await api.patch_memory(local, "food", patch, token=token)


async def test_put_in_transit_undoes_no_update_of_its_session(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        api, (local, remote) = ApiClient(cluster), cluster.replicas[::2]
        tokens = {id: (await api.put_memory(local, id, "water"))["token"] for id in ("a", "b")}
        await cluster.wait_until_replicated()
        await cluster.wait_until_connected()
        put_key = await api.create_timestamped_key(local)
        for id in tokens:
            id_hash = zlib.crc32(f"{ASSISTANT}\0{id}".encode())
            tokens[id] += f",AA~{put_key.split('.')[1]}~{id_hash}"
        patch = {"metadata_patch": {"pinned": True}}
        # An update is acknowledged if that put never arrives.
        await api.patch_memory(local, "b", patch, token=tokens["b"])

        options = {"token": tokens["a"], "idempotency_key": await api.create_timestamped_key(local)}
        links = cluster.get_boundary_links(cluster.get_region("r1"))
        with cluster.network.limit_bandwidth(links, 100_000):
            # The backlog delays the update, so the put arrives on a replica that lacks it.
            puts = [{"op": "put", "id": str(index), "text": "x" * 60_000} for index in range(60)]
            await ApiClient(cluster, "bulk").commit_batch(local, puts)
            update = await api.send_once(local, "PATCH", "memories/a", patch, **options)
            await api.put_memory(remote, "a", "tea", idempotency_key=put_key)
        await cluster.wait_until_replicated()
        if update.code != "ok":
            assert update.code == "replication_timeout"
            await api.patch_memory(local, "a", patch, **options)
        memory = await api.get_memory(local, "a")
        assert (memory["text"], memory["metadata"]) == ("tea", {"pinned": True})
