"""A backup with `--allow-stale` lacks a corrupt delete that the other replicas hold."""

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
