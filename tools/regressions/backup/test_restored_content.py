"""A restore returns no erased content, and changes no memory."""

import json

import pytest

from tools.regressions.entry_loss import create_backup
from tools.regressions.partitions import partition_regions, wait_for_later_time
from tools.regressions.support import (
    ASSISTANT,
    ApiClient,
    purge_replicas,
    run_cli,
    run_cluster,
)


def run_restored_cluster(parent_directory, backup_path, **options):
    (directory := parent_directory / "restored").mkdir()
    return run_cluster(directory, replicas_per_region=2, backup=backup_path, **options)


async def wait_for_purge_marker(cluster, replica):
    async def has_marker():
        return any(replica.data_directory.glob("log/*.erased"))

    await cluster.wait_until("purge marker", has_marker)


async def test_restored_replica_removes_erased_text(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(replica, "card", "card number")
        backup_path = await create_backup(cluster)
        await client.erase_assistant(replica)
        await purge_replicas(cluster)
        await replica.kill()
        await replica.delete_data()
        arguments = "restore", "replica", backup_path, "--config", replica.config_path
        (await run_cli(cluster, None, *arguments)).check_returncode()
        replica.start()
        await cluster.wait_until_replicated()

        async def assert_text_is_gone():
            assert not replica.find_files(b"card number")

        await wait_for_promise(assert_text_is_gone)


@pytest.mark.parametrize("is_incremental", [False, True])
async def test_repeated_import_after_restore_returns_no_erased_memory(tmp_path, is_incremental):
    lines_path, deletions_path = tmp_path / "memories.jsonl", tmp_path / "deletions"
    lines_path.write_text(json.dumps({"assistant": ASSISTANT, "id": "card", "text": "number"}))
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(replica, "drink", "tea")
        backup_path = await create_backup(cluster)
        await cluster.run_until_success(replica, "import", lines_path)
        arguments = ("backup", "export-deletions", deletions_path, f"--since={backup_path}")
        if is_incremental:
            await cluster.run_until_success(replica, *arguments)
        await client.erase_assistant(replica)
        if is_incremental:
            await purge_replicas(cluster)
        await cluster.run_until_success(replica, *arguments)
    async with run_restored_cluster(tmp_path, backup_path, deletions=deletions_path) as cluster:
        replica = cluster.replicas[0]
        result = await run_cli(cluster, replica, "import", lines_path)
        assert result.returncode == 0 or "erased" in result.stderr, result.stderr
        await cluster.wait_until_replicated()
        assert await ApiClient(cluster).list_ids(replica) == []


async def test_exports_from_two_regions_cover_erased_import(tmp_path):
    lines_path, deletions_path = tmp_path / "memories.jsonl", tmp_path / "deletions"
    lines_path.write_text(json.dumps({"assistant": ASSISTANT, "id": "card", "text": "number"}))
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (importer, eraser) = ApiClient(cluster), cluster.replicas[::2]
        await client.put_memory(importer, "drink", "tea")
        backup_path = await create_backup(cluster)
        arguments = ("backup", "export-deletions", deletions_path, f"--since={backup_path}")
        async with partition_regions(cluster):
            await cluster.run_until_success(importer, "import", lines_path)
            await cluster.run_until_success(importer, *arguments)
            await wait_for_later_time(cluster, eraser, importer)
            await client.erase_assistant(eraser)
            await cluster.run_until_success(eraser, *arguments)
        assert await client.list_ids(importer) == []
        await cluster.run_until_success(importer, *arguments)
    async with run_restored_cluster(tmp_path, backup_path, deletions=deletions_path) as cluster:
        result = await run_cli(cluster, cluster.replicas[0], "import", lines_path)
        assert result.returncode == 0 or "erased" in result.stderr, result.stderr
        assert await ApiClient(cluster).list_ids(cluster.replicas[0]) == []


async def test_restore_keeps_origin_of_merged_memory(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, writers = ApiClient(cluster), cluster.replicas[::2]
        await client.put_memory(writers[0], "drink", "tea")
        await purge_replicas(cluster)
        async with partition_regions(cluster):
            for replica in writers:
                await client.patch_memory(replica, "drink", {"metadata_patch": {replica.name: 1}})
        expected = await client.get_memory(writers[0], "drink")
        backup_path = await create_backup(cluster)
    async with run_restored_cluster(tmp_path, backup_path) as cluster:
        await wait_for_purge_marker(cluster, cluster.replicas[0])
        actual = await ApiClient(cluster).get_memory(cluster.replicas[0], "drink")
    assert (actual["origin"], actual["sequence"]) == (expected["origin"], expected["sequence"])
