"""A revocation, a rate limit or an overload meets a request that is waiting or repeated."""

import asyncio
import contextlib
from urllib.parse import urlsplit

from orjson import Fragment

from tools.regressions.support import ASSISTANT, ApiClient, format_timestamped_key, run_cluster

OPTIONS = {"replicas_per_region": 2, "tuning": {"memory_budget_mb": 64}}
OVERSIZED_BODY_BYTES = 8_000_000
# T1 covers only a ready replica, and a stall of the machine ends the readiness.
REPEAT_CODES = {"ok", "replication_timeout", "catching_up"}


@contextlib.asynccontextmanager
async def block_oversized_requests(cluster, replica, api_key):
    """Occupies the tenant's only slot for an oversized request with a slow upload."""
    url = urlsplit(cluster.transport.endpoints.urls[replica.name])
    reader, writer = await asyncio.open_connection(url.hostname, url.port)
    writer.write(
        f"POST /v1/assistants/{ASSISTANT}/batch HTTP/1.1\r\nHost: {url.netloc}\r\n"
        f"Authorization: Bearer {api_key}\r\nContent-Length: {OVERSIZED_BODY_BYTES}\r\n"
        "Expect: 100-continue\r\n\r\n".encode()
    )
    # The replica reserves the memory before it asks for the body.
    assert b"100 Continue" in await reader.readline()

    async def send_padding():
        while not writer.is_closing():
            writer.write(b" " * 40_000)
            await asyncio.sleep(0.5)

    upload = asyncio.create_task(send_padding())
    try:
        yield
    finally:
        upload.cancel()
        writer.close()


async def test_waiting_requests_of_a_revoked_key_miss_later_writes(tmp_path):
    async with run_cluster(tmp_path, **OPTIONS) as cluster:
        replica, admin = cluster.replicas[0], ApiClient(cluster)
        key = await admin.create_api_key(replica, "write", assistant=ASSISTANT)
        tenant = ApiClient(cluster, api_key=key["key"])
        # The body is small enough to be received, and its filter then waits for memory.
        body = {"filter": Fragment('{"kind":' + " " * 600_000 + '"later"}')}
        async with block_oversized_requests(cluster, replica, key["key"]):
            requests = [
                asyncio.create_task(tenant.send_once(replica, "POST", route, body))
                for route in ("list", "list", "delete")
            ]
            await asyncio.wait(requests, timeout=1)
            await admin.revoke_api_key(replica, key["id"])
            await admin.put_memory(replica, "note", "after the revocation", {"kind": "later"})
        responses = await asyncio.gather(*requests)
        assert [each.body for each in responses if each.body.get("memories")] == []
        assert await admin.get_memory(replica, "note")
        # Only a stall of the test lets the wait for memory expire.
        assert all(each.code == "unauthorized" or each.is_retryable for each in responses)


async def test_a_submitted_write_does_not_commit_after_its_key_is_revoked(tmp_path):
    async with run_cluster(tmp_path, **OPTIONS) as cluster:
        replica, admin = cluster.replicas[0], ApiClient(cluster)
        for _ in range(5):
            key = await admin.create_api_key(replica, "write", assistant=ASSISTANT)
            tenant = ApiClient(cluster, api_key=key["key"])
            now_ns = (await admin.send_until_final(replica, "GET", "/v1/status")).server_time
            # The submitted write waits for the time of its key.
            options = {"idempotency_key": format_timestamped_key(now_ns + 490_000_000)}
            put = asyncio.create_task(
                tenant.send_once(replica, "PUT", "memories/early", {"text": "tea"}, **options)
            )
            await asyncio.wait([put], timeout=0.05)
            await admin.revoke_api_key(replica, key["id"])
            later = await admin.put_memory(replica, "later", "coffee")
            response = await put
            if response.code == "ok":
                assert response.body["sequence"] < later["sequence"]
            else:
                assert response.code == "unauthorized" or response.is_retryable


async def test_a_scoped_admin_can_retry_the_revocation_of_an_unreplicated_key(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        creator, neighbour, remote, _ = cluster.replicas
        admin_key = await ApiClient(cluster).create_api_key(creator, "admin", assistant=ASSISTANT)
        admin = ApiClient(cluster, api_key=admin_key["key"])
        await cluster.wait_until_replicated()
        cluster.network.silence_links(cluster.get_boundary_links([creator, neighbour]))
        key_id = (await admin.create_api_key(creator, "read", assistant=ASSISTANT))["id"]
        request = "POST", f"/v1/keys/{key_id}/revoke", {"id": key_id}
        assert (await admin.send_once(remote, *request)).is_retryable
        cluster.network.heal_links()
        await admin.commit_write(remote, *request)


async def test_a_rate_limit_refuses_only_a_write_without_a_stored_attempt(tmp_path):
    async with run_cluster(tmp_path, **OPTIONS) as cluster:
        replica = cluster.replicas[0]
        key = await ApiClient(cluster).create_api_key(replica, "admin", rate_limit=1)
        client = ApiClient(cluster, api_key=key["key"])

        async def send_burst(request, keys):
            attempts = (client.send_once(replica, *request, idempotency_key=key) for key in keys)
            return {response.code for response in await asyncio.gather(*attempts)}

        for request in (
            ("POST", "memories", {"text": "tea"}),
            ("POST", "/v1/keys", {"role": "read"}),
        ):
            await client.commit_write(replica, *request, idempotency_key="stored")
            assert await send_burst(request, ["stored"] * 50) <= REPEAT_CODES
            assert "rate_limited" in await send_burst(request, map(str, range(50)))


async def test_an_overload_does_not_refuse_a_committed_write(tmp_path):
    async with run_cluster(tmp_path, **OPTIONS) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster)
        request = "POST", "memories", {"text": Fragment(" " * OVERSIZED_BODY_BYTES + '"tea"')}
        receipt = await client.commit_write(replica, *request, idempotency_key="stored")
        async with block_oversized_requests(cluster, replica, cluster.transport.endpoints.api_key):
            response = await client.send_once(replica, *request, idempotency_key="stored")
        assert response.code in REPEAT_CODES
        repeat = await client.commit_write(replica, *request, idempotency_key="stored")
        assert (repeat["id"], repeat["replayed"]) == (receipt["id"], True)
