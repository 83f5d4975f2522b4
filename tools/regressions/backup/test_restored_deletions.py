"""A restore with exported deletions removed a live memory, or returned an erased one."""

import asyncio

import pytest

from tools.harness.ports import find_free_ports
from tools.regressions.support import ApiClient, format_timestamped_key, run_cli, run_cluster

# The incarnation of the restored deletions was random, and so was the result of each restore.
RESTORE_COUNT = 3


async def run_backup_command(cluster, replica, *arguments):
    await cluster.run_until_success(replica, "backup", *arguments)


async def list_restored_texts(directory, backup, deletions):
    directory.mkdir()
    options = {"replicas_per_region": 2, "backup": backup, "deletions": deletions}
    async with run_cluster(directory, **options) as cluster:
        page = await ApiClient(cluster).send_until_ok(cluster.replicas[0], "POST", "list", {})
        return [memory["text"] for memory in page["memories"]]


def create_replacement(memory_id, text):
    return [{"op": "delete", "id": memory_id}, {"op": "put", "id": memory_id, "text": text}]


async def test_the_delete_of_a_repeated_batch_spares_the_put_of_that_batch(tmp_path):
    backup, deletions = tmp_path / "backup", tmp_path / "deletions"
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        (first, neighbour, remote, _), client = cluster.replicas, ApiClient(cluster)
        cluster.network.reset_links(cluster.get_boundary_links([first, neighbour]))
        await client.put_memory(first, "food", "deleted after the backup")
        key, batch = await client.create_timestamped_key(first), create_replacement("drink", "tea")
        await client.commit_batch(first, batch, idempotency_key=key)
        await run_backup_command(cluster, first, "create", backup)
        await client.commit_batch(remote, batch, idempotency_key=key)
        await client.commit_batch(first, create_replacement("food", "written after the backup"))
        cluster.network.heal_links()
        await cluster.wait_until_replicated()
        await run_backup_command(cluster, first, "export-deletions", deletions, "--since", backup)
    for index in range(RESTORE_COUNT):
        assert await list_restored_texts(tmp_path / str(index), backup, deletions) == ["tea"]


async def test_a_restore_resolves_equal_timestamps_as_the_cluster_did(tmp_path):
    backup, deletions = tmp_path / "backup", tmp_path / "deletions"
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, statuses = ApiClient(cluster), {}
        for replica in cluster.replicas:
            statuses[replica] = await cluster.wait_until_ready(replica)
        ranked = sorted(statuses, key=lambda replica: statuses[replica]["origin"].split(".")[1])
        writer = ranked[-1]
        deleter = next(replica for replica in ranked if replica.region != writer.region)
        cluster.network.reset_links(cluster.get_boundary_links(cluster.get_region(writer.region)))
        time_ns = (await client.send_until_final(writer, "GET", "/v1/status")).server_time
        put_key, delete_key = (format_timestamped_key(time_ns) for _ in range(2))
        await client.put_memory(writer, "drink", "tea", idempotency_key=put_key)
        await run_backup_command(cluster, writer, "create", backup)
        await client.delete_memory(deleter, "drink", idempotency_key=delete_key)
        cluster.network.heal_links()
        await cluster.wait_until_replicated()
        assert await client.get_memory(deleter, "drink")
        await run_backup_command(cluster, writer, "export-deletions", deletions, "--since", backup)
    assert await list_restored_texts(tmp_path / "restored", backup, deletions) == ["tea"]


@pytest.mark.parametrize("has_peer_urls", [True, False])
async def test_an_export_after_a_heal_waits_for_an_earlier_erase(tmp_path, has_peer_urls):
    backup, deletions = tmp_path / "backup", tmp_path / "deletions"
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        (source, neighbour, eraser, _), client = cluster.replicas, ApiClient(cluster)
        if not has_peer_urls:
            with source.edit_config() as config:
                for member in config["members"][1:]:
                    member["url"] = f"http://127.0.0.1:{find_free_ports(1)}"
            await cluster.restart_replica(source)
        await client.put_memory(source, "drink", "tea")
        await cluster.wait_until_replicated()
        await run_backup_command(cluster, source, "create", backup)
        links = cluster.get_boundary_links([source, neighbour])
        cluster.network.reset_links(links)
        await cluster.wait_until_unreachable(source, eraser)
        for index in range(40):
            await ApiClient(cluster, "filler").put_memory(eraser, str(index), "x" * 60_000)
        await client.erase_assistant(eraser)
        with cluster.network.limit_bandwidth(links, 300_000):
            cluster.network.heal_links()
            await cluster.wait_for_ready_peers(source)
            arguments = "backup", "export-deletions", deletions, "--since", backup
            command = asyncio.create_task(run_cli(cluster, source, *arguments))
            await asyncio.wait([command], timeout=2)
        result = await command
        # A stall of the machine ends the contact with a peer, which is a partition for the command.
        while "cannot reach" in result.stderr:
            await cluster.wait_for_ready_peers(source)
            result = await run_cli(cluster, source, *arguments)
        assert result.returncode == 0, result
        assert "has 1 deletions" in result.stdout, result
