"""The repair and the recovery of a lost entry must keep all other writes."""

import asyncio
import contextlib

import pytest

from tools.blackbox.driver.faults import partition_links
from tools.blackbox.tests.scenario import KIB, isolate_region
from tools.regressions.entry_loss import (
    corrupt_entries,
    create_backup,
    list_losses,
    lose_entries_with_rows,
    lose_unflushed_entry,
    recover_lost_entries,
    restore_replica,
    wait_for_loss,
)
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import (
    ASSISTANT,
    ApiClient,
    kill_replicas,
    purge_replicas,
    run_cluster,
)

PREVIOUS_TEXT = "previous version"
LOST_TEXT = "lost version"
PATCH = {"metadata_patch": {"pinned": True}}
COMPACTING_TUNING = {"segment_bytes": 16 * KIB, "history_retention_seconds": 1}
REPLICATION_DELAY_S = 0.5


async def put_two_versions(cluster):
    await purge_replicas(cluster)
    for text in (PREVIOUS_TEXT, LOST_TEXT):
        await ApiClient(cluster).put_memory(cluster.replicas[0], "drink", text)
    await cluster.wait_until_replicated()


async def write_concurrent_updates(cluster):
    """Sets `LOST_TEXT` in r1 and applies `PATCH` in r2."""
    editor, _, patcher, _ = cluster.replicas
    client = ApiClient(cluster)
    await client.put_memory(editor, "drink", PREVIOUS_TEXT)
    await purge_replicas(cluster)
    with isolate_region(cluster, "r2"):
        await client.commit_batch(editor, [{"op": "update", "id": "drink", "text": LOST_TEXT}])
        await client.patch_memory(patcher, "drink", PATCH)
    await cluster.wait_until_replicated()


async def compact_unrelated_memory(cluster):
    """Overwrites another assistant's memory, and waits until its old versions are removed."""
    client, writer = ApiClient(cluster, "bob"), cluster.replicas[0]
    # The first memory stays live, so that the current segment has too little garbage for a rewrite.
    for memory_id in ["live"] + ["overwritten"] * 14:
        await client.put_memory(writer, memory_id, "x" * 60_000)

    async def is_compacted():
        request = ("GET", "memories/overwritten/trace")
        traces = [await client.send_until_ok(replica, *request) for replica in cluster.replicas]
        return all(len(trace["history"]) < 13 for trace in traces)

    await cluster.wait_until("removal of an overwritten version", is_compacted)


async def delay_replication(cluster, sender, receiver):
    link = (sender.name, receiver.name)
    cluster.network.set_delay(link, REPLICATION_DELAY_S)
    # Only a new connection gets the delay.
    with partition_links(cluster, [link], is_reset=True):
        await cluster.wait_until_unreachable(sender, receiver)
    await cluster.wait_until_connected()


async def check_patch_survives(cluster):
    await cluster.wait_until_replicated()
    memory = await ApiClient(cluster).get_memory(cluster.replicas[0], "drink")
    with check_promise():
        assert memory is not None
        assert memory["metadata"] == PATCH["metadata_patch"]


async def assert_text_is_recovered(cluster):
    await cluster.wait_until_replicated()
    for replica in cluster.replicas:
        assert (await ApiClient(cluster).get_memory(replica, "drink"))["text"] == LOST_TEXT
        assert (await ApiClient(cluster).send_until_ok(replica, "POST", "/v1/audit"))["ok"]


async def check_patch_is_refused_or_survives(cluster, replica):
    response = await ApiClient(cluster).send_once(replica, "PATCH", "memories/drink", PATCH)
    if not response.is_retryable:
        assert response.code == "ok"
        await check_patch_survives(cluster)


async def test_repair_keeps_intact_previous_version(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=COMPACTING_TUNING) as cluster:
        writer = cluster.replicas[0]
        await put_two_versions(cluster)
        await compact_unrelated_memory(cluster)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        memory = await ApiClient(cluster).get_memory(writer, "drink")
        if memory:
            assert memory["text"] == PREVIOUS_TEXT
        else:
            # On a slow machine, compaction can remove that version first.
            assert not all(each.find_in_log(PREVIOUS_TEXT.encode()) for each in cluster.replicas)


@mark_known_issue("a skip from a peer does not name its memory", is_deterministic=False)
async def test_repair_on_refilled_replica_keeps_intact_previous_version(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=COMPACTING_TUNING) as cluster:
        await put_two_versions(cluster)
        await compact_unrelated_memory(cluster)
        for replica in cluster.replicas:
            await replica.kill()
            await replica.delete_data()
            replica.set_tuning({"history_retention_seconds": 3600})
            replica.start()
            await cluster.wait_until_replicated()
            await cluster.wait_until_ready(replica)
        is_stored = all(each.find_in_log(PREVIOUS_TEXT.encode()) for each in cluster.replicas)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        memory = await ApiClient(cluster).get_memory(cluster.replicas[0], "drink")
        with check_promise():
            assert memory or not is_stored


async def test_repair_keeps_intact_concurrent_update(tmp_path):
    options = {"region_count": 2, "replicas_per_region": 2, "tuning": COMPACTING_TUNING}
    async with run_cluster(tmp_path, **options) as cluster:
        await write_concurrent_updates(cluster)
        await compact_unrelated_memory(cluster)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        await check_patch_survives(cluster)


async def test_update_during_repair_is_refused_or_survives(tmp_path):
    tuning = {"scrub_bytes_per_second": 1}
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        repairer, updater = cluster.replicas
        client = ApiClient(cluster)
        await put_two_versions(cluster)
        await delay_replication(cluster, repairer, updater)
        # The search caches the entry, so that the update does not read the corrupt copy.
        await client.send_until_ok(updater, "POST", "search", {"text": LOST_TEXT})
        with repairer.pause_process(), updater.pause_process():
            corrupt_entries(cluster.replicas, LOST_TEXT)

        async def has_loss():
            await client.send_once(repairer, "POST", "/v1/audit")
            return await list_losses(cluster, repairer)

        await cluster.wait_until("declared loss", has_loss)
        await check_patch_is_refused_or_survives(cluster, updater)


LATE_MERGE = mark_known_issue("an update is merged only after its arrival", is_deterministic=False)


@pytest.mark.parametrize("is_immediate", [False, pytest.param(True, marks=LATE_MERGE)])
async def test_update_survives_while_its_holders_await_repairs(
    tmp_path, wait_for_promise, is_immediate
):
    async with run_cluster(tmp_path) as cluster:
        *holders, repairer = cluster.replicas
        client = ApiClient(cluster)
        await put_two_versions(cluster)
        # After a flush and a restart, `repairer` has the entry's row, and no copy in RAM.
        await cluster.compact_log(repairer)
        await cluster.restart_replica(repairer)
        await cluster.wait_until_replicated()
        with partition_links(cluster, cluster.get_boundary_links([repairer]), is_reset=True):
            receipt = await client.patch_memory(holders[0], "drink", PATCH)
            await kill_replicas(holders)
            with repairer.pause_process():
                corrupt_entries(cluster.replicas, LOST_TEXT)
            await client.send_once(repairer, "POST", "/v1/audit")
        for replica in holders:
            replica.start()
        if not is_immediate:
            await wait_for_loss(cluster)
        await cluster.wait_for_status(
            repairer,
            "arrival of the update",
            lambda status: status["watermark"].get(receipt["origin"], 0) >= receipt["sequence"],
        )
        if is_immediate:
            memory = await client.get_memory(repairer, "drink")
            with check_promise():
                assert memory
                assert memory["metadata"] == PATCH["metadata_patch"]
        await wait_for_promise(lambda: check_patch_survives(cluster))


async def test_recovered_update_keeps_concurrent_patch(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        await write_concurrent_updates(cluster)
        backup_path = await create_backup(cluster)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        await recover_lost_entries(cluster, cluster.replicas[-1], backup_path)
        await check_patch_survives(cluster)
        await assert_text_is_recovered(cluster)


async def test_update_during_recovery_is_refused_or_survives(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        updater, peer, restored = cluster.replicas
        await put_two_versions(cluster)
        backup_path = await create_backup(cluster)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        for receiver in (updater, peer):
            cluster.network.set_delay((restored.name, receiver.name), REPLICATION_DELAY_S)
        await recover_lost_entries(cluster, restored, backup_path)
        await check_patch_is_refused_or_survives(cluster, updater)
        await assert_text_is_recovered(cluster)


async def test_recovered_put_stays_below_delete_of_same_batch(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        writer, restored = cluster.replicas
        client = ApiClient(cluster)
        await purge_replicas(cluster)
        put = {"op": "put", "id": "drink", "text": LOST_TEXT}
        await client.commit_batch(writer, [put, {"op": "delete", "id": "drink"}])
        backup_path = await create_backup(cluster)
        await lose_unflushed_entry(cluster, LOST_TEXT)
        await recover_lost_entries(cluster, restored, backup_path)
        await cluster.wait_until_replicated()
        memory_ids = await client.list_ids(writer)
        with check_promise():
            assert memory_ids == []


async def test_recovered_add_is_not_hidden_by_earlier_erase(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        writer, restored = cluster.replicas
        client = ApiClient(cluster)
        token = (await client.erase_assistant(writer))["token"]
        await client.commit_batch(writer, [{"op": "add", "text": LOST_TEXT}], token=token)
        expected_ids = await client.list_ids(writer)
        await purge_replicas(cluster)
        backup_path = await create_backup(cluster)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        await recover_lost_entries(cluster, restored, backup_path)
        await cluster.wait_until_replicated()
        assert len(expected_ids) == 1
        for replica in cluster.replicas:
            assert await client.list_ids(replica) == expected_ids


async def lose_successor_deletes(cluster):
    """Corrupts each delete of "drink" on all replicas, and waits until one is repeated."""
    client, writer = ApiClient(cluster), cluster.replicas[0]

    async def get_current_entry_id():
        current = (await client.send_until_ok(writer, "GET", "memories/drink/trace"))["current"]
        return current["origin"], current["sequence"]

    async def is_repeated():
        for replica in cluster.replicas:
            await client.send_once(replica, "POST", "/v1/audit")
        return await get_current_entry_id() != lost_id

    await purge_replicas(cluster)
    lost_id = await get_current_entry_id()
    with contextlib.ExitStack() as stack:
        for replica in cluster.replicas:
            stack.enter_context(replica.pause_process())
            while replica.find_in_log(f"{ASSISTANT}drink".encode()):
                corrupt_entries([replica], f"{ASSISTANT}drink")
    await cluster.wait_until("repeat of the delete", is_repeated)
    await wait_for_loss(cluster)


async def test_put_is_recovered_after_loss_of_its_successor(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        writer, restored = cluster.replicas
        await ApiClient(cluster).put_memory(writer, "drink", LOST_TEXT)
        await purge_replicas(cluster)
        backup_path = await create_backup(cluster)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        await lose_successor_deletes(cluster)
        await recover_lost_entries(cluster, restored, backup_path)
        await assert_text_is_recovered(cluster)


@mark_known_issue("a rewritten declaration names no successor", is_deterministic=False)
async def test_put_is_recovered_after_loss_of_its_loss_record(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, (writer, restored) = ApiClient(cluster), cluster.replicas
        await client.put_memory(writer, "drink", LOST_TEXT)
        await purge_replicas(cluster)
        backup_path = await create_backup(cluster)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        await purge_replicas(cluster)
        with writer.pause_process(), restored.pause_process():
            corrupt_entries(cluster.replicas, '"declared"')

        async def is_rewritten():
            for replica in cluster.replicas:
                await client.send_once(replica, "POST", "/v1/audit")
            return all(replica.find_in_log(b'"declared"') for replica in cluster.replicas)

        await cluster.wait_until("rewrite of the loss record", is_rewritten)
        await wait_for_loss(cluster)
        await restore_replica(cluster, restored, backup_path)
        restored.start()
        await cluster.wait_until_replicated()

        async def assert_put_is_recovered():
            assert (await client.get_memory(writer, "drink") or {}).get("text") == LOST_TEXT

        await wait_for_promise(assert_put_is_recovered)


async def test_put_is_recovered_after_loss_of_later_update(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, (writer, restored) = ApiClient(cluster), cluster.replicas
        await put_two_versions(cluster)
        backup_path = await create_backup(cluster)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        await client.patch_memory(writer, "drink", {"metadata_patch": {"note": "patched value"}})
        await purge_replicas(cluster)
        backup_path = backup_path.rename(tmp_path / "first.backup")
        second_backup_path = await create_backup(cluster)

        async def is_absent():
            await lose_entries_with_rows(cluster, "patched value")
            return await client.get_memory(writer, "drink") is None

        await cluster.wait_until("loss of the update", is_absent)
        await restore_replica(cluster, restored, backup_path)
        restored.start()
        await cluster.wait_until_replicated()

        async def assert_put_is_recovered():
            assert (await client.get_memory(writer, "drink") or {}).get("text") == LOST_TEXT

        await wait_for_promise(assert_put_is_recovered)
        await cluster.wait_until_replicated()
        await recover_lost_entries(cluster, restored, second_backup_path)
        await assert_text_is_recovered(cluster)
        assert (await client.get_memory(writer, "drink"))["metadata"] == {"note": "patched value"}


async def test_exported_deletions_include_delete_before_lost_put(tmp_path):
    deletions_path = tmp_path / "cluster.deletions"
    tuning = {"history_retention_seconds": 1}
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        writer = cluster.replicas[0]
        client = ApiClient(cluster)
        await client.put_memory(writer, "drink", PREVIOUS_TEXT)
        backup_path = await create_backup(cluster)
        await client.delete_memory(writer, "drink")
        await client.put_memory(writer, "drink", LOST_TEXT)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        # No response shows that an entry has reached the retention.
        await asyncio.sleep(3 * tuning["history_retention_seconds"])
        await purge_replicas(cluster)
        arguments = ("backup", "export-deletions", deletions_path, "--since", backup_path)
        await cluster.run_until_success(writer, *arguments)

    (tmp_path / "restored").mkdir()
    options = {"replicas_per_region": 2, "backup": backup_path, "deletions": deletions_path}
    async with run_cluster(tmp_path / "restored", **options) as cluster:
        memory_ids = await ApiClient(cluster).list_ids(cluster.replicas[0])
        with check_promise():
            assert memory_ids == []
