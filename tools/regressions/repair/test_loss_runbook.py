"""The runbook for lost entries must keep the acknowledged writes that were not lost."""

import pytest

from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.entry_loss import (
    accept_losses,
    create_backup,
    list_losses,
    lose_entries_with_rows,
    lose_unflushed_entry,
    recover_lost_entries,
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
LATER_TEXT = "later version"
OPERATION_CODES = {"delete": 4, "erase": 5}


def corrupt_removal(replica, operation, byte_count):
    """Corrupts `byte_count` bytes of the checksum of the only entry with `operation`."""
    for path in {path for path, _ in replica.find_in_log(ASSISTANT.encode())}:
        content = path.read_bytes()
        # The cluster id follows the magic number of a file, and the checksum of an entry.
        offset = content.find(content[8:16] + bytes([OPERATION_CODES[operation]]), 16)
        if offset > 0:
            for index in range(byte_count):
                replica.flip_bit_at(path, offset - 4 + index)


async def lose_unflushed_removal(cluster, operation, byte_count=1):
    await cluster.wait_until_replicated()
    await kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        corrupt_removal(replica, operation, byte_count)
        replica.start()
    await wait_for_loss(cluster)


async def repeat_listed_removals(cluster):
    """Follows steps 3 and 4 of the runbook."""
    client, replica = ApiClient(cluster), cluster.replicas[0]
    for loss in await list_losses(cluster, replica):
        if loss["op"] == "delete" and not loss["superseded"]:
            await client.delete_memory(replica, loss["memory_id"])
        if loss["op"] == "erase" and not loss["superseded"]:
            await client.erase_assistant(replica)
    await accept_losses(cluster, replica)


@pytest.mark.parametrize("lose_entry", [lose_entries_with_rows, lose_unflushed_entry])
async def test_recovered_put_keeps_later_update(tmp_path, lose_entry):
    async with run_cluster(tmp_path) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        await purge_replicas(cluster)
        for text in (PREVIOUS_TEXT, LOST_TEXT):
            await client.put_memory(writer, "drink", text)
        backup_path = await create_backup(cluster)
        await lose_entry(cluster, LOST_TEXT)
        etag = (await client.get_memory(writer, "drink"))["etag"]
        receipt = await client.patch_memory(writer, "drink", {"text": LATER_TEXT}, if_match=etag)
        await cluster.wait_until_replicated()
        await recover_lost_entries(cluster, cluster.replicas[-1], backup_path)
        await cluster.wait_until_replicated()
        memory = await client.get_memory(writer, "drink", token=receipt["token"])
        with check_promise():
            assert memory["text"] == LATER_TEXT


@pytest.mark.parametrize("is_batch", [False, True])
async def test_lost_delete_is_superseded_by_following_put(tmp_path, is_batch):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        await purge_replicas(cluster)
        await client.put_memory(writer, "drink", PREVIOUS_TEXT)
        delete = {"op": "delete", "id": "drink"}
        put = {"op": "put", "id": "drink", "text": LATER_TEXT}
        for operations in [[delete, put]] if is_batch else [[delete], [put]]:
            await client.commit_batch(writer, operations)
        await lose_unflushed_removal(cluster, "delete")
        await repeat_listed_removals(cluster)
        with check_promise():
            assert await client.list_ids(writer) == ["drink"]


UNCERTAIN_ERASE = mark_known_issue("an operator's repeat of an erase has a new time")


@pytest.mark.parametrize("byte_count", [1, pytest.param(2, marks=UNCERTAIN_ERASE)])
async def test_repeat_of_lost_erase_keeps_later_memories(tmp_path, byte_count):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        await purge_replicas(cluster)
        await client.put_memory(writer, "erased", PREVIOUS_TEXT)
        await client.erase_assistant(writer)
        await client.put_memory(writer, "later", LATER_TEXT)
        await lose_unflushed_removal(cluster, "erase", byte_count)
        await repeat_listed_removals(cluster)
        with check_promise():
            assert await client.list_ids(writer) == ["later"]


LOCAL_REPAIR = mark_known_issue("a repair reads only its own log", is_deterministic=False)


@pytest.mark.parametrize("is_purged", [False, pytest.param(True, marks=LOCAL_REPAIR)])
async def test_repair_keeps_previous_version_that_peers_store(
    tmp_path, wait_for_promise, is_purged
):
    async with run_cluster(tmp_path) as cluster:
        client, (purged, *others) = ApiClient(cluster), cluster.replicas
        await purge_replicas(cluster)
        for text in (PREVIOUS_TEXT, LOST_TEXT):
            await client.put_memory(purged, "drink", text)
        await cluster.wait_until_replicated()
        if is_purged:
            await cluster.compact_log(purged)
        # The purge has flushed the row, so only that replica writes a successor.
        await lose_unflushed_entry(cluster, LOST_TEXT)
        assert all(replica.find_in_log(PREVIOUS_TEXT.encode()) for replica in others)

        async def assert_previous_version_is_served():
            assert (await client.get_memory(purged, "drink") or {}).get("text") == PREVIOUS_TEXT

        await wait_for_promise(assert_previous_version_is_served)


async def test_repair_does_not_restore_version_before_lost_delete(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        await purge_replicas(cluster)
        await client.put_memory(writer, "drink", PREVIOUS_TEXT)
        await client.delete_memory(writer, "drink")
        await client.put_memory(writer, "drink", LOST_TEXT)
        await lose_unflushed_removal(cluster, "delete")
        await repeat_listed_removals(cluster)
        await lose_entries_with_rows(cluster, LOST_TEXT)
        with check_promise():
            assert await client.list_ids(writer) == []


@pytest.mark.parametrize("has_update", [False, True])
async def test_lost_delete_is_not_superseded_by_earlier_update(tmp_path, has_update):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        await purge_replicas(cluster)
        put = {"op": "put", "id": "drink", "text": PREVIOUS_TEXT}
        updates = [{"op": "update", "id": "drink", "text": LATER_TEXT}] if has_update else []
        await client.commit_batch(writer, [put, *updates, {"op": "delete", "id": "drink"}])
        await lose_unflushed_removal(cluster, "delete")
        await repeat_listed_removals(cluster)
        with check_promise():
            assert await client.list_ids(writer) == []


@mark_known_issue("a loss without a row has no successor", is_deterministic=False)
async def test_unflushed_loss_does_not_return_version_before_lost_delete(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        await purge_replicas(cluster)
        await client.put_memory(writer, "drink", PREVIOUS_TEXT)
        await client.delete_memory(writer, "drink")
        await client.put_memory(writer, "drink", LOST_TEXT)
        await lose_unflushed_removal(cluster, "delete")
        await repeat_listed_removals(cluster)
        await lose_unflushed_entry(cluster, LOST_TEXT)
        with check_promise():
            assert await client.list_ids(writer) == []


@mark_known_issue("a put without a successor is merged only once", is_deterministic=False)
async def test_recovered_put_keeps_update_of_absent_region(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (writer, restored, updater, _) = ApiClient(cluster), cluster.replicas
        await purge_replicas(cluster)
        for text in (PREVIOUS_TEXT, LOST_TEXT):
            await client.put_memory(writer, "drink", text)
        backup_path = await create_backup(cluster)
        await lose_unflushed_entry(cluster, LOST_TEXT)
        with isolate_region(cluster, "r2"):
            await client.commit_batch(
                updater, [{"op": "update", "id": "drink", "text": LATER_TEXT}]
            )
            await recover_lost_entries(cluster, restored, backup_path)
        await cluster.wait_until_replicated()

        async def assert_update_survives():
            assert (await client.get_memory(updater, "drink"))["text"] == LATER_TEXT

        await wait_for_promise(assert_update_survives)
