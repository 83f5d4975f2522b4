"""Deleted and erased ids leave after the tombstone retention, and no old disk revives a memory."""

import asyncio
import contextlib
import re
import urllib.request

from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.support import ApiClient, kill_replicas, run_cli, run_cluster

TUNING = {
    "history_retention_seconds": 1,
    "min_key_lifetime_seconds": 1,
    "tombstone_retention_seconds": 4,
}
# The delay lets a test cut the regions apart while a checkpoint is in transit.
DISTANT_REGIONS = {"region_count": 2, "replicas_per_region": 2, "region_delay_s": 0.4}
DELETED_ID = "id-of-a-deleted-memory"


async def fetch_metric(cluster, replica, name):
    def read_text():
        with urllib.request.urlopen(
            f"{cluster.transport.endpoints.urls[replica.name]}/metrics"
        ) as response:
            return response.read().decode()

    match = re.search(rf"^recallstore_{name}\S* (\S+)$", await asyncio.to_thread(read_text), re.M)
    return match and float(match[1])


async def delete_until_dropped(cluster):
    await ApiClient(cluster).delete_memory(cluster.replicas[0], DELETED_ID)
    await cluster.wait_until_replicated()
    for replica in cluster.replicas:
        await cluster.wait_until(
            f"drop on {replica.name}", lambda each=replica: not each.find_files(DELETED_ID.encode())
        )


@contextlib.asynccontextmanager
async def isolate_region_without_checkpoint(cluster):
    """Cuts region r2 off while it lacks a checkpoint that names a new horizon."""
    first, last = cluster.replicas[0], cluster.replicas[-1]
    await cluster.wait_until("horizon", lambda: fetch_metric(cluster, last, "horizon_age_seconds"))

    async def fetch_watermark(replica):
        return (await cluster.wait_until_ready(replica))["watermark"]

    async def has_new_checkpoint():
        # Only checkpoints are written.
        return await fetch_watermark(first) != await fetch_watermark(last)

    def has_one_ready_peer(status):
        return [peer["state"] for peer in status["peers"]].count("ready") == 1

    while True:
        await cluster.wait_until("checkpoint", has_new_checkpoint)
        with isolate_region(cluster, "r2"):
            await cluster.wait_for_status(last, "partition", has_one_ready_peer)
            if await has_new_checkpoint():
                yield
                return


async def wait_until_obsolete(cluster, replica, expected_text="obsolete disk"):
    await cluster.wait_for_status(
        replica,
        "obsolete disk",
        lambda status: expected_text in (status.get("refusal_cause") or ""),
    )


async def test_a_delete_is_dropped_and_an_import_then_creates_its_id(tmp_path):
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        client, (first, second, third) = ApiClient(cluster), cluster.replicas
        await client.put_memory(first, DELETED_ID, "tea")
        await client.put_memory(first, "kept", "coffee")
        await delete_until_dropped(cluster)

        async def has_no_tombstones():
            return await fetch_metric(cluster, first, "tombstones") == 0

        await cluster.wait_until("merge of the rows", has_no_tombstones)
        assert await fetch_metric(cluster, first, "horizon_age_seconds") > 4
        await cluster.restart_without_data(third)
        assert await client.list_ids(third) == ["kept"]

        body = {"memories": [{"id": DELETED_ID, "text": "water"}]}
        assert (await client.send_until_ok(second, "POST", "import", body))["outcomes"] == [
            "created"
        ]
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:
            assert (await client.get_memory(replica, DELETED_ID))["text"] == "water"
            assert (await cluster.post_until_accepted(replica, "/v1/audit"))["violations"] == []


async def test_the_ids_of_an_erased_assistant_are_dropped_and_an_import_stays_refused(tmp_path):
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        client, (first, second, third) = ApiClient(cluster), cluster.replicas
        await client.put_memory(first, DELETED_ID, "tea")
        await client.commit_batch(first, [{"op": "add", "text": "coffee"}] * 1000)
        await client.erase_assistant(first)
        await client.put_memory(first, "kept", "milk")
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:

            async def has_no_tombstones(each=replica):
                is_stored = each.find_files(DELETED_ID.encode())
                return not is_stored and await fetch_metric(cluster, each, "tombstones") == 0

            await cluster.wait_until(f"drop on {replica.name}", has_no_tombstones)
            assert await fetch_metric(cluster, replica, "id_memory_bytes") < 5000
        await cluster.restart_without_data(third)

        body = {"memories": [{"id": DELETED_ID, "text": "water"}]}
        for replica in cluster.replicas:
            response = await client.send_until_ok(replica, "POST", "import", body)
            assert response["outcomes"] == ["erased"]
            assert await client.list_ids(replica) == ["kept"]
            assert (await cluster.post_until_accepted(replica, "/v1/audit"))["violations"] == []
        await client.put_memory(second, DELETED_ID, "juice")
        await cluster.wait_until_replicated()
        assert (await client.get_memory(third, DELETED_ID))["text"] == "juice"


async def test_a_disk_from_before_the_horizon_is_refused(tmp_path):
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        client, (first, second, old) = ApiClient(cluster), cluster.replicas
        await client.put_memory(first, DELETED_ID, "tea")
        await cluster.wait_until_replicated()
        await old.kill()
        await old.save_copy()
        old.start()
        await delete_until_dropped(cluster)

        await old.kill()
        await old.restore_copy()
        old.start()
        await wait_until_obsolete(cluster, old)
        assert (await client.send_once(old, "GET", f"memories/{DELETED_ID}")).code == "catching_up"
        result = await run_cli(
            cluster, old, "backup", "create", str(tmp_path / "old.backup"), "--allow-stale"
        )
        assert result.returncode == 0, result.stderr
        await cluster.restart_without_data(second)
        assert await client.list_ids(second) == []
        await cluster.restart_without_data(old)
        assert await client.list_ids(old) == []


async def test_a_longer_history_retention_admits_no_attempt_below_a_dropped_delete(tmp_path):
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        client, first = ApiClient(cluster), cluster.replicas[0]
        request = first, "PUT", f"memories/{DELETED_ID}", {"text": "tea"}
        key = await client.create_timestamped_key(first)
        await client.send_until_final(*request, idempotency_key=key)
        await delete_until_dropped(cluster)

        for replica in cluster.replicas:
            replica.set_tuning(TUNING | {"history_retention_seconds": 3600})
        await cluster.restart_in_turn()
        await cluster.restart_without_data(first)
        repeat = await client.send_until_final(*request, idempotency_key=key)
        assert repeat.code == "invalid_timestamp"
        assert await client.list_ids(first) == []


async def test_a_recent_backup_restores_and_an_old_one_needs_a_new_cluster(tmp_path):
    old_backup, new_backup = tmp_path / "old.backup", tmp_path / "new.backup"
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        client, (first, _, restored) = ApiClient(cluster), cluster.replicas

        async def restore_replica(backup):
            await restored.delete_data()
            arguments = "restore", "replica", backup, "--config", restored.config_path
            (await run_cli(cluster, None, *arguments)).check_returncode()
            restored.start()

        await client.put_memory(first, DELETED_ID, "tea")
        await client.put_memory(first, "kept", "coffee")
        await cluster.run_until_success(first, "backup", "create", old_backup)
        await delete_until_dropped(cluster)
        export = "backup", "export-deletions", tmp_path / "deletions", "--since"
        # A replica has at most eight open backups, so each refused export must close its own.
        for _ in range(9):
            result = await run_cli(cluster, first, *export, old_backup)
            assert result.returncode != 0
            assert "take a new backup" in result.stderr

        # The horizon stays while a member is down.
        await restored.kill()
        await restore_replica(old_backup)
        await wait_until_obsolete(cluster, restored)
        await restored.kill()
        await cluster.run_until_success(first, "backup", "create", new_backup)
        await cluster.run_until_success(first, *export, new_backup)
        await restore_replica(new_backup)
        assert await client.list_ids(restored) == ["kept"]

    for backup, expected_ids in (old_backup, [DELETED_ID, "kept"]), (new_backup, ["kept"]):
        (directory := tmp_path / backup.stem).mkdir()
        async with run_cluster(directory, replicas_per_region=2, backup=backup) as cluster:
            assert sorted(await ApiClient(cluster).list_ids(cluster.replicas[1])) == expected_ids


async def test_a_cluster_without_a_current_disk_is_restored_from_a_stale_backup(tmp_path):
    backup = tmp_path / "stale.backup"
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        client, first = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(first, DELETED_ID, "tea")
        await delete_until_dropped(cluster)
        await client.put_memory(first, "kept", "coffee")
        await cluster.wait_until_replicated()
        await kill_replicas(cluster.replicas)
        for replica in cluster.replicas:
            # A log without this marker has the clean time zero, which is below its own horizon.
            for marker in list(replica.data_directory.rglob("*.clean")):
                marker.unlink()
            replica.start()
        for replica in cluster.replicas:
            await wait_until_obsolete(cluster, replica)
        await cluster.run_until_success(first, "backup", "create", backup, "--allow-stale")

    (directory := tmp_path / "restored").mkdir()
    async with run_cluster(directory, backup=backup, tuning=TUNING) as cluster:
        client = ApiClient(cluster)
        # A drop needs a later horizon, which no obsolete disk would accept.
        await client.put_memory(cluster.replicas[0], DELETED_ID, "water")
        await delete_until_dropped(cluster)
        for replica in cluster.replicas:
            assert await client.list_ids(replica) == ["kept"]


async def test_an_import_that_is_repeated_across_a_partition_undoes_no_update(tmp_path):
    async with run_cluster(tmp_path, tuning=TUNING, **DISTANT_REGIONS) as cluster:
        client, first, second = ApiClient(cluster), cluster.replicas[0], cluster.replicas[-1]
        body = {"memories": [{"id": "drink", "text": "tea"}]}
        async with isolate_region_without_checkpoint(cluster):
            await client.send_until_ok(second, "POST", "import", body)
            await client.patch_memory(second, "drink", {"metadata_patch": {"pinned": True}})
            await client.send_until_ok(first, "POST", "import", body)
        await cluster.wait_until_replicated()
        memory = await client.get_memory(first, "drink")
        assert memory["metadata"] == {"pinned": True}


async def test_an_add_that_is_repeated_across_a_partition_undoes_no_erase(tmp_path):
    async with run_cluster(tmp_path, tuning=TUNING, **DISTANT_REGIONS) as cluster:
        client, first, second = ApiClient(cluster), cluster.replicas[0], cluster.replicas[-1]
        add = "POST", "memories", {"text": "tea"}
        async with isolate_region_without_checkpoint(cluster):
            await client.send_until_ok(second, *add, idempotency_key="opaque")
            await client.erase_assistant(second)
            await client.send_until_ok(first, *add, idempotency_key="opaque")
        await cluster.wait_until_replicated()
        memory_ids = await client.list_ids(first)
        assert memory_ids == []
