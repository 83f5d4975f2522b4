"""What requests see of an expired memory, before and after its delete."""

import json

import pytest

from tools.regressions.expiry.support import (
    FAR_FUTURE,
    fetch_trace,
    format_expiry,
    put_expiring,
    sleep_past,
    wait_until_deleted,
)
from tools.regressions.partitions import partition_regions
from tools.regressions.support import DIMENSION, ApiClient, purge_replicas, run_cli

REGION_COUNT = 2
pytestmark = pytest.mark.asyncio(loop_scope="module")
SEARCHES = [{"text": "tea"}, {"keywords": "tea"}, {"text": "tea", "keywords": "tea"}]


async def assert_visible_ids(client, replica, expected):
    """Sends every kind of read, for the assistant and for its prefix."""
    scopes = [("", {}), ("/v1/", {"assistant_prefix": client.assistant})]
    for base, scope in scopes:
        for query in SEARCHES:
            page = await client.send_until_ok(replica, "POST", base + "search", query | scope)
            assert sorted(hit["id"] for hit in page["results"]) == expected, query
            assert page["skipped_count"] == 0
        for order in ("id", "newest"):
            body = {"order": order} | scope
            page = await client.send_until_ok(replica, "POST", base + "list", body)
            assert sorted(memory["id"] for memory in page["memories"]) == expected
        for body in ({}, {"filter": {"missing": {"$exists": False}}}):
            page = await client.send_until_ok(replica, "POST", base + "count", body | scope)
            assert page["count"] == len(expected)
    body = {"filter": {"missing": {"$exists": False}}, "dry_run": True}
    deletion = await client.send_until_ok(replica, "POST", "delete", body)
    assert deletion["deleted_count"] == len(expected)
    page = await client.send_until_ok(replica, "GET", f"/v1/assistants?prefix={client.assistant}")
    assert page["assistants"] == [client.assistant] * bool(expected)
    export = await run_cli(client.cluster, replica, "export", "--assistant", client.assistant)
    assert [json.loads(line)["id"] for line in export.stdout.splitlines()] == expected, export


@pytest.mark.parametrize("is_indexed", [False, True])
async def test_every_read_omits_a_memory_that_has_expired_and_is_not_deleted(
    module_cluster, is_indexed
):
    client, replica = ApiClient(module_cluster, f"reads-{is_indexed}"), module_cluster.replicas[0]
    await put_expiring(client, replica, "kept", FAR_FUTURE)
    await put_expiring(client, replica, "expired", FAR_FUTURE)
    await assert_visible_ids(client, replica, ["expired", "kept"])
    # The partition prevents the delete.
    async with partition_regions(module_cluster):
        expires_at = format_expiry(0.3)
        await client.patch_memory(replica, "expired", {"expires_at": expires_at})
        if is_indexed:
            await module_cluster.post_until_accepted(replica, "/v1/index/rebuild")
            await module_cluster.wait_for_rebuild(replica)
        await sleep_past(expires_at)
        await assert_visible_ids(client, replica, ["kept"])
        assert await client.get_memory(replica, "expired") is None
        update = await client.send_until_final(
            replica, "PATCH", "memories/expired", {"expires_at": None}
        )
        assert update.status == 412
        trace = await fetch_trace(client, replica, "expired")
        assert (trace["current"]["op"], trace["expired_at"]) == ("update", expires_at)
        await client.patch_memory(replica, "kept", {"expires_at": expires_at})
        await assert_visible_ids(client, replica, [])
    for member in module_cluster.replicas:
        await wait_until_deleted(client, member, "expired")
    trace = await fetch_trace(client, replica, "expired")
    assert (trace["current"]["expires_at"], trace["conflicts"]) == (expires_at, [])


async def test_new_memories_are_found_after_all_have_expired(module_cluster):
    client, replica = ApiClient(module_cluster, "renewed"), module_cluster.replicas[1]
    fields = {"op": "put", "text": "green tea", "expires_at": (expires_at := format_expiry(0.5))}
    await client.commit_batch(replica, [fields | {"id": f"m{index}"} for index in range(500)])
    await sleep_past(expires_at)
    await client.put_memory(replica, "m7", "black tea")
    await assert_visible_ids(client, replica, ["m7"])
    await purge_replicas(module_cluster)
    await put_expiring(client, replica, "m8", FAR_FUTURE)
    await assert_visible_ids(client, replica, ["m7", "m8"])


async def test_a_put_without_an_expiry_outlives_the_old_time(module_cluster):
    client, replica = ApiClient(module_cluster, "replaced"), module_cluster.replicas[0]
    expires_at = format_expiry(1.5)
    for memory_id in ("cleared", "control", "put", "updated"):
        await put_expiring(client, replica, memory_id, expires_at)
    await client.put_memory(replica, "put", "black tea")
    await client.patch_memory(replica, "cleared", {"expires_at": None})
    await client.commit_batch(replica, [{"op": "update", "id": "updated", "text": "black tea"}])
    await wait_until_deleted(client, replica, "control")
    await purge_replicas(module_cluster)
    await assert_visible_ids(client, replica, ["cleared", "put"])
    assert "expires_at" not in await client.get_memory(replica, "put")


async def test_a_purge_removes_the_text_of_what_has_expired(module_cluster):
    client, replica = ApiClient(module_cluster, "purged"), module_cluster.replicas[3]
    await put_expiring(client, replica, "code", format_expiry(-1), text="the door code is 4711")
    await module_cluster.run_until_success(replica, "compact", "--wait")
    assert [each.find_files(b"door code is 4711") for each in module_cluster.replicas] == [[]] * 4


async def test_a_put_needs_no_embedding_after_the_old_one_has_expired(module_cluster):
    client, replica = ApiClient(module_cluster, "embedded"), module_cluster.replicas[0]
    body = {"text": "tea", "embedding": [1] * DIMENSION, "expires_at": format_expiry(-1)}
    await client.commit_write(replica, "PUT", "memories/drink", body)
    await client.put_memory(replica, "drink", "tea")


@pytest.mark.parametrize(
    "time", ["tomorrow", "2030-01-01", "2030-01-01T00:00:00", "2030-02-30T00:00:00Z", "", 60, True]
)
async def test_an_invalid_time_is_refused_with_the_name_of_its_field(module_cluster, time):
    client, replica = ApiClient(module_cluster, "invalid"), module_cluster.replicas[0]
    body = {"text": "tea", "expires_at": time}
    requests = [
        ("POST", "memories", body),
        ("PUT", "memories/drink", body),
        ("PATCH", "memories/drink", {"expires_at": time}),
        ("POST", "batch", {"operations": [body | {"op": "add"}]}),
    ]
    for request in requests:
        response = await client.send_until_final(replica, *request)
        assert response.status == 400, response
        assert "expires_at" in response.body["error"]["message"]
