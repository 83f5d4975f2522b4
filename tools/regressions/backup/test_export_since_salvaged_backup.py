"""A backup with `--allow-stale` lacks a corrupt delete that the other replicas hold."""

from tools.regressions.entry_loss import corrupt_entries
from tools.regressions.support import ApiClient, kill_replicas, run_cluster


def corrupt_last_header_before(replica, text):
    """Makes the header illegible of the entry that precedes the one with `text`."""
    [(path, offset)] = replica.find_in_log(text.encode())
    content = path.read_bytes()
    cluster_id = content[8:16]
    start = content.rindex(cluster_id, 0, content.rindex(cluster_id, 0, offset))
    with path.open("r+b") as file:
        file.seek(start + len(cluster_id))
        file.write(b"\xff" * 20)


async def test_export_has_delete_that_salvaged_backup_lacks(tmp_path):
    backup, deletions = tmp_path / "backup", tmp_path / "deletions"
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        (survivor, peer), client = cluster.replicas, ApiClient(cluster)
        await client.put_memory(survivor, "drink", "tea")
        await client.delete_memory(survivor, "drink")
        await client.put_memory(survivor, "food", "noodles")
        await kill_replicas(cluster.replicas)
        corrupt_last_header_before(survivor, "noodles")
        survivor.start()
        await cluster.run_until_success(survivor, "backup", "create", backup, "--allow-stale")
        peer.start()
        await cluster.wait_until_replicated()
        arguments = ("backup", "export-deletions", deletions, "--since", backup)
        await cluster.run_until_success(peer, *arguments)

    (directory := tmp_path / "restored").mkdir()
    options = {"replicas_per_region": 2, "backup": backup, "deletions": deletions}
    async with run_cluster(directory, **options) as cluster:
        memory = await ApiClient(cluster).get_memory(cluster.replicas[0], "drink")
        assert memory is None


async def test_second_restore_keeps_deletions(tmp_path):
    """A cluster that was restored with deletions has the origins that an export derives."""
    backups = [tmp_path / f"backup-{index}" for index in range(2)]
    deletions = [tmp_path / f"deletions-{index}" for index in range(2)]
    directories = [tmp_path / f"cluster-{index}" for index in range(3)]
    for directory in directories:
        directory.mkdir()
    async with run_cluster(directories[0], replicas_per_region=2) as cluster:
        writer, client = cluster.replicas[0], ApiClient(cluster)
        for memory_id in ("early", "late", "kept", "last"):
            await client.put_memory(writer, memory_id, f"text of {memory_id}")
        await client.put_memory(writer, "corrupt", "corrupt text")
        await client.delete_memory(writer, "early")
        await cluster.run_until_success(writer, "backup", "create", backups[0])
        await client.delete_memory(writer, "late")
        arguments = ("backup", "export-deletions", deletions[0], "--since", backups[0])
        await cluster.run_until_success(writer, *arguments)

    options = {"replicas_per_region": 2, "backup": backups[0], "deletions": deletions[0]}
    async with run_cluster(directories[1], **options) as cluster:
        (survivor, peer), client = cluster.replicas, ApiClient(cluster)
        await cluster.wait_until_replicated()
        await kill_replicas(cluster.replicas)
        corrupt_entries([survivor], "corrupt text")
        survivor.start()
        await cluster.run_until_success(survivor, "backup", "create", backups[1], "--allow-stale")
        peer.start()
        await cluster.wait_until_replicated()
        await client.delete_memory(peer, "last")
        arguments = ("backup", "export-deletions", deletions[1], "--since", backups[1])
        await cluster.run_until_success(peer, *arguments)

    options = {"replicas_per_region": 2, "backup": backups[1], "deletions": deletions[1]}
    async with run_cluster(directories[2], **options) as cluster:
        for replica in cluster.replicas:
            assert set(await ApiClient(cluster).list_ids(replica)) - {"corrupt"} == {"kept"}
