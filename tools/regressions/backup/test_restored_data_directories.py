"""A restored cluster started with the earlier cluster's data, or with none."""

import asyncio
import shutil
import subprocess

import pytest

from tools.harness.binary import get_binary
from tools.regressions.support import ApiClient, run_cluster


async def read_start_outcome(cluster, replica):
    """Returns the line in which a new process of `replica` listens or gives up."""
    arguments = cluster.binary, "serve", "--config", replica.config_path
    process = await asyncio.create_subprocess_exec(*arguments, stderr=asyncio.subprocess.PIPE)
    line = b""
    async for line in process.stderr:
        if b"listens on" in line:
            process.kill()
            break
    await process.wait()
    return line.decode()


@pytest.mark.parametrize("has_restored_log", [False, True])
async def test_a_restored_cluster_refuses_old_data(tmp_path, has_restored_log):
    backup, old_data = tmp_path / "backup", tmp_path / "old-data"
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster)
        await client.put_memory(replica, "drink", "tea")
        await cluster.run_until_success(replica, "backup", "create", backup)
        await client.erase_assistant(replica)
        await replica.kill()
        shutil.copytree(replica.data_directory, old_data)

    (directory := tmp_path / "restored").mkdir()
    async with run_cluster(directory, replicas_per_region=2, backup=backup) as cluster:
        replica = cluster.replicas[1]
        await replica.kill()
        if not has_restored_log:
            await replica.delete_data()
        shutil.copytree(old_data, replica.data_directory, dirs_exist_ok=True)
        assert "another restored_at" in await read_start_outcome(cluster, replica)

        await cluster.restart_without_data(replica)
        await cluster.wait_until_replicated()
        await cluster.restart_in_turn()
        assert await ApiClient(cluster).get_memory(replica, "drink")


def test_no_empty_cluster_replaces_a_killed_restore(tmp_path):
    (tmp_path / "restore.partial").mkdir()
    command = [get_binary(), "cluster", "init", f"--dir={tmp_path}"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "a restore that has not finished" in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["restore.partial"]
