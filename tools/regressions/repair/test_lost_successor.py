"""A compacted version stays current, because the entry that superseded it is lost."""

import asyncio

import pytest

from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.entry_loss import (
    accept_losses,
    corrupt_entries,
    corrupt_headers,
    wait_for_loss,
)
from tools.regressions.known_issues import mark_known_issue
from tools.regressions.support import ApiClient, kill_replicas, purge_replicas, run_cli, run_cluster


async def assert_intact_memory_is_served(cluster):
    first = cluster.replicas[0]
    await accept_losses(cluster, first)
    results = []
    for replica in cluster.replicas:
        response = await ApiClient(cluster).send_once(replica, "POST", "search", {"text": "window"})
        assert response.code == "ok", response.body
        results.append(response.body["results"])
    assert results[0] == results[1]
    assert "seat" in [memory["id"] for memory in results[0]]
    backup = await run_cli(cluster, first, "backup", "create", cluster.directory / "cluster.backup")
    assert backup.returncode == 0, backup.stderr


async def test_assistant_is_served_after_region_is_lost_during_heal(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        survivor = cluster.replicas[0]
        first, second = lost = cluster.get_region("r2")
        client = ApiClient(cluster)
        await client.put_memory(survivor, "seat", "window")
        with cluster.network.limit_bandwidth(cluster.get_boundary_links(lost), 300_000):
            with isolate_region(cluster, "r2"):
                origin = (await client.put_memory(first, "drink", "tea"))["origin"]
                # The successor is behind this backlog, which takes 10 s to cross the link.
                for _ in range(10):
                    operations = [{"op": "add", "text": "x" * 60_000}] * 5
                    await ApiClient(cluster, "filler").commit_batch(second, operations)
                await client.put_memory(second, "drink", "coffee")
                await cluster.wait_until_replicated(lost)
                await asyncio.gather(*map(cluster.compact_log, lost))
            await cluster.wait_for_status(
                survivor, "compacted put", lambda status: status["watermark"].get(origin)
            )
            await kill_replicas(lost)
        for replica in lost:
            cluster.replicas.remove(replica)
            await cluster.run_until_success(
                survivor, "cluster", "remove", replica.name, "--mode=force"
            )
        await wait_for_promise(lambda: assert_intact_memory_is_served(cluster))


async def lose_entry_and_rows(cluster, corrupt_log=corrupt_entries):
    await kill_replicas(cluster.replicas)
    corrupt_log(cluster.replicas, "lost version")
    for replica in cluster.replicas:
        for path, size in replica.get_file_sizes("rows").items():
            replica.flip_bit_at(path, size - 1)
        replica.start()
    await wait_for_loss(cluster)


async def test_replicas_agree_after_entry_and_its_row_are_lost(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        purged = cluster.replicas[0]
        client = ApiClient(cluster)
        await client.put_memory(purged, "seat", "window")
        await purge_replicas(cluster)
        for text in ("previous version", "lost version"):
            await client.put_memory(purged, "drink", text)
        await cluster.wait_until_replicated()
        await cluster.compact_log(purged)
        await lose_entry_and_rows(cluster)
        await wait_for_promise(lambda: assert_intact_memory_is_served(cluster))


ILLEGIBLE_NAME = mark_known_issue("a loss without a name has no row key", is_deterministic=False)


@pytest.mark.parametrize("is_legible", [True, pytest.param(False, marks=ILLEGIBLE_NAME)])
async def test_replicas_agree_after_loss_behind_removed_version(
    tmp_path, wait_for_promise, is_legible
):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, compacted = ApiClient(cluster), cluster.replicas[0]
        compacted.set_tuning({"history_retention_seconds": 1})
        await cluster.restart_replica(compacted)
        for text in ("previous version", "lost version"):
            await client.put_memory(compacted, "drink", text)

        async def is_previous_version_removed():
            await cluster.compact_log(compacted)
            return not (await client.send_until_ok(compacted, "GET", "memories/drink/trace"))[
                "history"
            ]

        await cluster.wait_until("removal of the previous version", is_previous_version_removed)
        await lose_entry_and_rows(cluster, corrupt_entries if is_legible else corrupt_headers)

        async def assert_replicas_agree():
            first, second = [await client.list_ids(replica) for replica in cluster.replicas]
            assert first == second == ["drink"]

        await wait_for_promise(assert_replicas_agree)
