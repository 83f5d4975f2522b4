"""Backups and the runbook for lost entries, after read errors or a lost removal."""

import asyncio
import json
import shutil

from tools.regressions.entry_loss import (
    accept_losses,
    corrupt_entries,
    corrupt_headers,
    create_backup,
    list_losses,
    lose_unflushed_entry,
    wait_for_loss,
)
from tools.regressions.failing_reads import build_read_fault_prefix
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ApiClient, kill_replicas, purge_replicas, run_cli, run_cluster


async def test_stale_backup_uses_intact_replica(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        client, damaged, fault_path = ApiClient(cluster), cluster.replicas[-1], tmp_path / "fault"
        damaged.command_prefix = build_read_fault_prefix(fault_path, "EIO", path_part="/log/")
        await cluster.restart_replica(damaged)
        await client.put_memory(cluster.replicas[0], "drink", "tea")
        await purge_replicas(cluster)
        fault_path.touch()
        await client.send_once(damaged, "POST", "/v1/audit")
        urls = ",".join(cluster.transport.endpoints.urls.values())
        arguments = ("backup", "create", tmp_path / "backup", "--allow-stale", "--json")
        result = await run_cli(cluster, None, *arguments, f"--url={urls}")
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout)["memory_count"] == 1, result.stderr


async def test_exported_deletions_cover_corrupt_delete(tmp_path):
    deletions_path = tmp_path / "deletions"
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, survivor = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(cluster.replicas[1], "card", "card number")
        backup_path = await create_backup(cluster)
        await client.delete_memory(survivor, "card")
        await client.put_memory(survivor, "drink", "tea")
        await kill_replicas(cluster.replicas)
        corrupt_entries([survivor], f"{survivor.name}adacard")
        survivor.start()
        arguments = ("export-deletions", deletions_path, f"--since={backup_path}", "--allow-stale")
        await cluster.run_until_success(survivor, "backup", *arguments, "--timeout=2")
    await assert_restored_card_is_refused(tmp_path, backup_path, deletions_path)


def run_restored_cluster(directory, backup_path, deletions_path):
    directory.mkdir()
    return run_cluster(
        directory, replicas_per_region=2, backup=backup_path, deletions=deletions_path
    )


async def assert_restored_card_is_refused(tmp_path, backup_path, deletions_path):
    """Also follows the runbook for lost entries, which must end the refusal."""
    async with run_restored_cluster(tmp_path / "refusing", backup_path, deletions_path) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        assert (await client.send_once(replica, "GET", "memories/card")).code == "repairing"
        await client.delete_memory(replica, "card")
        await accept_losses(cluster, replica)
        assert await client.get_memory(replica, "card") is None


async def lose_delete_of_card(cluster):
    """Returns the receipt of the put, and a backup from before the delete."""
    client, writer = ApiClient(cluster), cluster.replicas[0]
    receipt = await client.put_memory(cluster.replicas[1], "card", "card number")
    backup_path = await create_backup(cluster)
    await client.delete_memory(writer, "card")
    await lose_unflushed_entry(cluster, f"{writer.name}adacard")
    return receipt, backup_path


async def test_exported_deletions_cover_lost_delete_until_its_acceptance(tmp_path):
    first_path, second_path = tmp_path / "first.deletions", tmp_path / "second.deletions"
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        _, backup_path = await lose_delete_of_card(cluster)
        arguments = ("backup", "export-deletions", f"--since={backup_path}")
        await cluster.run_until_success(replica, *arguments, first_path)
        await ApiClient(cluster).delete_memory(replica, "card")
        await accept_losses(cluster, replica)
        shutil.copy(first_path, second_path)
        await cluster.run_until_success(replica, *arguments, second_path)
    await assert_restored_card_is_refused(tmp_path, backup_path, first_path)
    async with run_restored_cluster(tmp_path / "serving", backup_path, second_path) as cluster:
        assert await ApiClient(cluster).get_memory(cluster.replicas[0], "card") is None


async def test_restore_refuses_purged_version_whose_superseder_is_lost(tmp_path):
    deletions_path = tmp_path / "deletions"
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(cluster.replicas[1], "card", "card number")
        backup_path = await create_backup(cluster)
        await client.delete_memory(writer, "card")
        await client.put_memory(writer, "drink", "tea")
        await purge_replicas(cluster)
        await kill_replicas(cluster.replicas)
        corrupt_headers(cluster.replicas, f"{writer.name}adacard")
        for replica in cluster.replicas:
            for path, size in replica.get_file_sizes("rows").items():
                replica.flip_bit_at(path, size - 1)
            replica.start()

        async def has_both_losses():
            return len(await list_losses(cluster, writer) or []) == 2

        await cluster.wait_until("loss of the purged version", has_both_losses)
        await wait_for_loss(cluster)
        await accept_losses(cluster, writer)
        arguments = ("backup", "export-deletions", deletions_path, f"--since={backup_path}")
        await cluster.run_until_success(writer, *arguments)
    await assert_restored_card_is_refused(tmp_path, backup_path, deletions_path)


async def test_added_memory_stays_unreadable_after_loss_of_its_delete(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, (writer, peer) = ApiClient(cluster), cluster.replicas
        await purge_replicas(cluster)
        await client.commit_batch(peer, [{"op": "add", "text": "card number"}])
        await cluster.wait_until_replicated()
        [memory_id] = await client.list_ids(writer)
        # This delete is the last entry of the log, and ends with the generation zero.
        await client.delete_memory(writer, memory_id)
        await lose_unflushed_entry(cluster, f"{writer.name}ada")
        assert (await client.send_once(writer, "GET", f"memories/{memory_id}")).code == "repairing"


async def test_log_does_not_serve_memory_whose_delete_is_lost(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        receipt, _ = await lose_delete_of_card(cluster)
        request = ("GET", f"/v1/log/{receipt['origin']}")
        assert (await client.send_once(replica, *request)).code == "repairing"
        await accept_losses(cluster, replica)
        assert (await client.send_until_ok(replica, *request))["entries"]


@mark_known_issue("a loss without a name refuses no read", is_deterministic=False)
async def test_memory_stays_unreadable_after_illegible_loss_of_its_delete(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, (writer, peer) = ApiClient(cluster), cluster.replicas
        await client.put_memory(peer, "card", "card number")
        await client.delete_memory(writer, "card")
        await cluster.wait_until_replicated()
        await kill_replicas(cluster.replicas)
        corrupt_headers(cluster.replicas, f"{writer.name}adacard")
        for replica in cluster.replicas:
            replica.start()
        await wait_for_loss(cluster)
        response = await client.send_once(writer, "GET", "memories/card")
        with check_promise():
            assert response.code != "ok"


async def test_memory_returns_after_read_errors_in_all_segments(tmp_path, wait_for_promise):
    fault_duration_s = 6
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, reader, fault_path = ApiClient(cluster), cluster.replicas[0], tmp_path / "fault"
        prefix = build_read_fault_prefix(fault_path, "EIO", path_part=".log")
        for replica in cluster.replicas:
            replica.command_prefix = prefix
        await cluster.restart_in_turn()
        await client.put_memory(reader, "drink", "tea")
        await purge_replicas(cluster)
        fault_path.touch()
        for _ in range(fault_duration_s):
            for replica in cluster.replicas:
                await client.send_once(replica, "POST", "/v1/audit")
            await asyncio.sleep(1)
        fault_path.unlink()

        async def assert_memory_is_readable():
            assert (await client.send_once(reader, "GET", "memories/drink")).code == "ok"

        await wait_for_promise(assert_memory_is_readable)
