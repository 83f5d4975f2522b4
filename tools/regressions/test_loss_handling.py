"""Backups and the runbook for lost entries, after read errors or a lost removal."""

import asyncio
import json

from tools.regressions.entry_loss import corrupt_entries, create_backup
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


@mark_known_issue("exported deletions have no record of a corrupt delete", is_deterministic=False)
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
    (tmp_path / "restored").mkdir()
    options = {"replicas_per_region": 2, "backup": backup_path, "deletions": deletions_path}
    async with run_cluster(tmp_path / "restored", **options) as cluster:
        response = await ApiClient(cluster).send_once(cluster.replicas[0], "GET", "memories/card")
        status = await cluster.fetch_status(cluster.replicas[0])
        with check_promise():
            assert response.code != "ok", f"lost_entry_count={status['lost_entry_count']}"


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
