"""Expiry during partitions and with wrong clocks, and in backups and exports."""

import asyncio

from tools.regressions.expiry.support import (
    FAR_FUTURE,
    fetch_trace,
    format_expiry,
    put_expiring,
    sleep_past,
    wait_until_deleted,
)
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.partitions import partition_regions, wait_for_later_time
from tools.regressions.support import ApiClient, purge_replicas, run_cli, run_cluster


async def test_an_extension_and_a_put_survive_the_expiry_in_another_region(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        (sweeper, _, remote, _), client = cluster.replicas, ApiClient(cluster)
        await purge_replicas(cluster)
        expires_at = format_expiry(4)
        for memory_id in ("cleared", "expired", "extended", "renewed"):
            await put_expiring(client, sweeper, memory_id, expires_at)
        async with partition_regions(cluster):
            await client.patch_memory(remote, "extended", {"expires_at": FAR_FUTURE})
            await client.patch_memory(remote, "cleared", {"expires_at": None})
            # A concurrent update of another field does not undo the extension.
            update = {"op": "update", "id": "extended", "text": "black tea"}
            await client.commit_batch(sweeper, [update])
            await sleep_past(expires_at)
            await client.put_memory(remote, "renewed", "white tea")
            assert await client.list_ids(sweeper) == []
            purge = await run_cli(cluster, sweeper, "compact")
            assert purge.returncode == 0, purge
            status = await cluster.wait_for_status(
                sweeper, "purge", lambda each: not each["compaction"]
            )
            assert status["expired_content_remains"]
        await wait_until_deleted(client, sweeper, "expired")
        await purge_replicas(cluster)
        for replica in cluster.replicas:
            assert await client.list_ids(replica) == ["cleared", "extended", "renewed"]
            memory = await client.get_memory(replica, "extended")
            assert (memory["text"], memory["expires_at"]) == ("black tea", FAR_FUTURE)


async def test_puts_that_race_with_the_deletes_of_their_expired_versions_stay(tmp_path):
    async with run_cluster(
        tmp_path, region_count=2, replicas_per_region=2, region_delay_s=0.1
    ) as cluster:
        (sweeper, _, remote, _), client = cluster.replicas, ApiClient(cluster)
        await purge_replicas(cluster)
        ids = [f"m{index:03}" for index in range(150)]
        fields = {"op": "put", "text": "green tea", "expires_at": format_expiry(-1)}
        await client.commit_batch(sweeper, [fields | {"id": each} for each in [*ids, "z"]])
        await wait_for_later_time(cluster, remote, sweeper)
        for memory_id in ids:
            await client.put_memory(remote, memory_id, "black tea")
            await asyncio.sleep(0.02)
        await wait_until_deleted(client, remote, "z")
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:
            assert await client.list_ids(replica) == ids
        page = await client.send_until_ok(sweeper, "GET", "/v1/conflicts")
        assert [each for each in page["conflicts"] if "delete" in str(each)] == []


async def test_frequent_puts_of_one_expired_id_delay_no_other_delete(tmp_path):
    async with run_cluster(
        tmp_path, region_count=2, replicas_per_region=2, region_delay_s=0.3
    ) as cluster:
        sweeper, client = cluster.replicas[0], ApiClient(cluster)
        await purge_replicas(cluster)
        earlier, later = format_expiry(-2), format_expiry(-1)
        await put_expiring(client, sweeper, "frequent", earlier)
        await put_expiring(client, sweeper, "expired", later)

        async def put_and_check_delete():
            await put_expiring(client, sweeper, "frequent", earlier)
            return (await fetch_trace(client, sweeper, "expired"))["current"]["op"] == "delete"

        await cluster.wait_until("delete beside the frequent puts", put_and_check_delete)


async def test_the_shortest_key_lifetime_allows_deletes_across_regions(tmp_path):
    tuning = {"history_retention_seconds": 1, "min_key_lifetime_seconds": 1}
    async with run_cluster(
        tmp_path, region_count=2, replicas_per_region=2, region_delay_s=0.15, tuning=tuning
    ) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster)
        await put_expiring(client, replica, "expired", format_expiry(-1))
        await wait_until_deleted(client, replica, "expired")


@mark_known_issue("the delete is backdated by the key lifetime of the member that writes it")
async def test_a_late_put_survives_the_delete_of_a_member_with_a_shorter_key_lifetime(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        (sweeper, _, remote, _), client = cluster.replicas, ApiClient(cluster)
        sweeper.set_tuning({"history_retention_seconds": 1, "min_key_lifetime_seconds": 1})
        await cluster.restart_replica(sweeper)
        async with partition_regions(cluster):
            await put_expiring(client, remote, "renewed", format_expiry(-1))
            key = await client.create_timestamped_key(remote)
            # The key becomes older than the backdated delete.
            await asyncio.sleep(3)
        await wait_until_deleted(client, remote, "renewed")
        put = await client.send_until_final(
            remote, "PUT", "memories/renewed", {"text": "black tea"}, idempotency_key=key
        )
        with check_promise():
            assert put.code == "invalid_timestamp" or await client.get_memory(remote, "renewed")


async def test_one_correct_clock_prevents_an_early_delete(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        (*fast, correct), client = cluster.replicas, ApiClient(cluster)
        await put_expiring(client, correct, "later", format_expiry(600))
        await cluster.wait_until_replicated()
        await cluster.restart_with_clocks(fast, 3600)
        await cluster.wait_until_connected()
        # A sweep then waits at "later", whose time only the fast clocks have reached.
        await asyncio.sleep(3)
        await put_expiring(client, correct, "expired", format_expiry(-1))
        await wait_until_deleted(client, correct, "expired")
        purge = await run_cli(cluster, correct, "compact", "--wait")
        assert "keeps expired memories" in purge.stderr, purge
        assert (await fetch_trace(client, correct, "later"))["current"]["op"] == "put"
        await cluster.restart_with_clocks(fast, 0)
        for replica in cluster.replicas:
            assert await client.list_ids(replica) == ["later"]


async def test_a_restore_and_an_import_keep_each_expiry(tmp_path):
    backup, times = tmp_path / "backup", {"never": None, "late": FAR_FUTURE}

    async def list_times(client, replica):
        page = await client.send_until_ok(replica, "POST", "list", {})
        return {memory["id"]: memory.get("expires_at") for memory in page["memories"]}

    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster)
        times["soon"] = format_expiry(8)
        for memory_id, expires_at in times.items():
            await put_expiring(client, replica, memory_id, expires_at)
        await cluster.run_until_success(replica, "backup", "create", backup)
        export = await run_cli(cluster, replica, "export", "--assistant", client.assistant)
        lines = export.stdout.replace('"ada"', '"copy"')
        for _ in range(2):
            result = await run_cli(cluster, replica, "import", "-", stdin=lines)
            assert result.returncode == 0, result
        assert await list_times(ApiClient(cluster, "copy"), replica) == times
    (tmp_path / "restored").mkdir()
    async with run_cluster(tmp_path / "restored", replicas_per_region=2, backup=backup) as cluster:
        replica, client = cluster.replicas[1], ApiClient(cluster)
        await wait_until_deleted(client, replica, "soon")
        trace = await fetch_trace(client, replica, "soon")
        assert trace["current"]["expires_at"] == times.pop("soon")
        assert await list_times(client, replica) == times
