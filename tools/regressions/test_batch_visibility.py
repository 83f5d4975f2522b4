"""An update that arrives before the batch that it read does not expose a part of that batch."""

import os

import pytest

from tools.blackbox.tests.scenario import KIB
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ApiClient, run_cluster

AFTER_RESTART = pytest.param(
    True, marks=mark_known_issue("a restart forgets missing parents", is_deterministic=False)
)


async def put_pair(client, replica, text):
    operations = [{"op": "put", "id": memory_id, "text": text} for memory_id in "ab"]
    return await client.commit_batch(replica, operations)


@pytest.mark.parametrize("is_restarted", [False, AFTER_RESTART], ids=["running", "restarted"])
async def test_later_update_does_not_expose_half_of_batch(tmp_path, is_restarted):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        updater, writer, *remote = cluster.replicas
        client, reader = ApiClient(cluster), remote[0]
        await put_pair(client, writer, "old")
        await cluster.wait_until_replicated()

        async def assert_texts_are_equal():
            response = await client.send_once(reader, "POST", "list", {})
            with check_promise():
                if not response.is_retryable:
                    assert len({memory["text"] for memory in response.body["memories"]}) == 1

        # The batch waits behind a backlog of its origin, which the update overtakes.
        with cluster.network.limit_bandwidth(cluster.get_inbound_links(remote), 60 * KIB):
            for index in range(60):
                metadata = {"padding": os.urandom(16 * KIB).hex()}
                await ApiClient(cluster, "filler").put_memory(writer, f"m{index}", "", metadata)
            token = (await put_pair(client, writer, "new"))["token"]
            patch = {"metadata_patch": {"pinned": True}}
            update = await client.patch_memory(updater, "a", patch, token=token)
            await cluster.wait_for_status(
                reader,
                "update",
                lambda status: status["watermark"].get(update["origin"], 0) >= update["sequence"],
            )
            await assert_texts_are_equal()
            cluster.network.reset_links(cluster.get_boundary_links(remote))
            await cluster.wait_until_unreachable(reader, writer)
        if is_restarted:
            await cluster.restart_replica(reader)
            await cluster.wait_until_ready(reader)
        await assert_texts_are_equal()
        await client.delete_memory(reader, "unrelated")
        cluster.network.heal_links()
        assert (await client.get_memory(reader, "b"))["text"] == "new"
