"""A request that decides a write from the held state waits for all that its session has read."""

import json

import pytest

from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.known_issues import check_promise
from tools.regressions.support import DIMENSION, ApiClient, purge_replicas, run_cluster

PATCH = ("PATCH", "memories/m", {"metadata_patch": {"pinned": True}})


async def import_memory(client, replica, text):
    body = {"memories": [{"id": "m", "text": text, "metadata": {"kind": "note"}}]}
    return await client.commit_write(replica, "POST", "import", body)


async def send_until_ready(client, replica, *request, **options):
    """Returns the code of the first response that is final or `behind_token`."""
    response = None

    async def is_decided():
        nonlocal response
        response = await client.send_once(replica, *request, **options)
        return response.code == "behind_token" or not response.is_retryable

    await client.cluster.wait_until(f"a decision on {request}", is_decided)
    return response.code


async def test_requests_wait_for_an_imported_memory_that_their_session_read(tmp_path):
    requests = [
        PATCH,
        ("POST", "delete", {"filter": {"kind": "note"}}),
        ("POST", "import", {"memories": [{"id": "m", "text": "second"}]}),
        ("GET", "memories/m", None),
    ]
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        with isolate_region(cluster, "r2"):
            await import_memory(client, local, "first")
            token = (await client.get_memory(local, "m"))["token"]
            options = {"token": token, "read_for_update": "true"}
            codes = [await send_until_ready(client, remote, *each, **options) for each in requests]
            assert codes == ["behind_token"] * len(requests)

            assert await client.get_memory(remote, "m", token=token) is None
            await client.put_memory(remote, "other", "a put never waits", token=token)
            await client.delete_memory(remote, "other", token=token)
        await client.commit_write(remote, *PATCH, token=token)


async def test_update_waits_for_an_exported_memory(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        with isolate_region(cluster, "r2"):
            await client.put_memory(local, "m", "first")
            export = await client.send_until_ok(
                local, "POST", "/v1/export", {"assistants": [client.assistant]}
            )
            token = json.loads(export["invalid_json"].splitlines()[0])["token"]
            assert await send_until_ready(client, remote, *PATCH, token=token) == "behind_token"


async def test_update_waits_for_the_removal_that_a_list_showed(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        local, _, remote, _ = cluster.replicas
        # A removal that the first purge has compacted has its own test below.
        await purge_replicas(cluster)
        deleted, erased = clients = [ApiClient(cluster, name) for name in ("deleted", "erased")]
        for client in clients:
            await client.put_memory(local, "m", "first")
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            await deleted.delete_memory(local, "m")
            await erased.erase_assistant(local)
            for client in clients:
                await assert_update_waits_after_scans(client, local, remote)


@pytest.mark.parametrize("later_count", [15, 16, 100])
async def test_put_without_embedding_is_refused_after_its_session_wrote_one(tmp_path, later_count):
    put = {"op": "put", "text": "first", "embedding": [1.0] * DIMENSION}
    memory_ids = ["m", *(f"later-{index}" for index in range(later_count))]
    request = "PUT", "memories/m", {"text": "second"}
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        with isolate_region(cluster, "r2"):
            batch = await client.commit_batch(local, [put | {"id": each} for each in memory_ids])
            code = await send_until_ready(client, remote, *request, token=batch["token"])
        with check_promise():
            assert code == "behind_token"
        response = await client.send_until_final(remote, *request, token=batch["token"])
        assert response.code == "embedding_mismatch"


@pytest.mark.parametrize("read", [("GET", "memories/m"), ("POST", "list", {})], ids=["get", "list"])
async def test_put_without_embedding_is_refused_after_its_session_read_one(tmp_path, read):
    body = {"text": "first", "embedding": [1.0] * DIMENSION}
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        requests = [("PUT", f"memories/{id}", {"text": "second"}) for id in ("m", "other")]
        with isolate_region(cluster, "r2"):
            await client.commit_write(local, "PUT", "memories/m", body)
            token = (await client.send_until_ok(local, *read))["token"]
            codes = [
                await send_until_ready(client, remote, *each, token=token) for each in requests
            ]
        assert codes == ["behind_token", "ok"]
        response = await client.send_until_final(remote, *requests[0], token=token)
        assert response.code == "embedding_mismatch"


async def test_erase_ends_the_wait_for_client_embeddings_of_only_its_assistant(tmp_path):
    body = {"text": "first", "embedding": [1.0] * DIMENSION}
    request = "PUT", "memories/m", {"text": "second"}
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        local, _, remote, _ = cluster.replicas
        clients, token = [ApiClient(cluster, name) for name in ("erased", "kept")], None
        with isolate_region(cluster, "r2"):
            for client in clients:
                receipt = await client.commit_write(local, "PUT", "memories/m", body, token=token)
                token = receipt["token"]
            token = (await clients[0].erase_assistant(local, token=token))["token"]
            codes = [
                await send_until_ready(each, remote, *request, token=token) for each in clients
            ]
        assert codes == ["ok", "behind_token"]


async def test_cut_off_region_takes_valid_puts_of_a_session_with_client_embeddings(tmp_path):
    put = {"op": "put", "text": "first", "embedding": [1.0] * DIMENSION}
    memory_ids = ["deleted", "recreated", "replaced"]
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        with isolate_region(cluster, "r2"):
            batch = await client.commit_batch(local, [put | {"id": each} for each in memory_ids])
            token = (await client.delete_memory(local, "deleted", token=batch["token"]))["token"]
            operations = [
                {"op": "put", "id": "deleted", "text": "second"},
                {"op": "put", "id": "other", "text": "second"},
                {"op": "delete", "id": "recreated"},
                {"op": "put", "id": "recreated", "text": "second"},
                put | {"id": "replaced"},
            ]
            request = "POST", "batch", {"operations": operations}
            assert await send_until_ready(client, remote, *request, token=token) == "ok"


async def test_delete_by_filter_waits_for_the_put_that_kept_a_memory_out_of_its_list(tmp_path):
    body = {"filter": {"kind": "draft"}}
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(local, "m", "first", {"kind": "draft"})
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            await client.put_memory(local, "m", "second", {"kind": "final"})
            token = (await client.send_until_ok(local, "POST", "list", body))["token"]
            code = await send_until_ready(client, remote, "POST", "delete", body, token=token)
        assert code == "behind_token"


async def test_update_after_a_prefix_scan_waits_for_no_other_assistant(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(local, "m", "first")
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            await ApiClient(cluster, "other").put_memory(local, "m", "first")
            assert await patch_after_prefix_scan(client, local, remote) == "ok"


@pytest.mark.parametrize("is_erase", [True, False], ids=["erase", "delete"])
async def test_update_waits_for_a_compacted_removal_that_a_prefix_scan_showed(tmp_path, is_erase):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(local, "m", "first")
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            await (client.erase_assistant(local) if is_erase else client.delete_memory(local, "m"))
            await cluster.compact_log(local)
            await assert_update_waits_after_scans(client, local, remote)


async def assert_update_waits_after_scans(client, reader, writer):
    for path, body in [
        ("list", {}),
        ("search", {"text": "first"}),
        ("/v1/list", {"assistant_prefix": client.assistant}),
    ]:
        token = (await client.send_until_ok(reader, "POST", path, body))["token"]
        code = await send_until_ready(client, writer, *PATCH, token=token)
        assert code == "behind_token", (client.assistant, path)


async def patch_after_prefix_scan(client, reader, writer):
    body = {"assistant_prefix": client.assistant}
    token = (await client.send_until_ok(reader, "POST", "/v1/list", body))["token"]
    return await send_until_ready(client, writer, *PATCH, token=token)


async def test_update_waits_for_the_winner_of_a_returned_conflict(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(local, "m", "first")
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            earlier_key = await client.create_timestamped_key(local)
            winner = await client.put_memory(local, "m", "winner")
            await client.put_memory(local, "m", "loser", idempotency_key=earlier_key)
            response = await client.send_until_ok(local, "GET", "/v1/conflicts")
            assert response["conflicts"][0]["winner"]["sequence"] == winner["sequence"]
            code = await send_until_ready(client, remote, *PATCH, token=response["token"])
        assert code == "behind_token"
