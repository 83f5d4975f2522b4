"""`--allow-stale` once saved the first replica that answered, even if its disk was empty."""

import json

from tools.regressions.support import ApiClient, kill_replicas, run_cli, run_cluster


async def test_stale_backup_takes_the_replica_with_the_most_entries(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        wiped, survivor = cluster.replicas
        await ApiClient(cluster).put_memory(survivor, "m", "text")
        await kill_replicas(cluster.replicas)
        await wiped.delete_data()
        cluster.network.reset_links(cluster.get_boundary_links([survivor]))
        for replica in cluster.replicas:
            replica.start()
            await cluster.wait_for_status(replica, "a status", bool)

        urls = ",".join(cluster.transport.endpoints.urls.values())
        options = ("--allow-stale", "--json", f"--url={urls}")
        result = await run_cli(cluster, None, "backup", "create", tmp_path / "backup", *options)
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout)["memory_count"] == 1

        async def has_refused_backup():
            request = ("POST", "/v1/backups", {"allow_stale": True})
            return (await ApiClient(cluster).send_once(survivor, *request)).is_retryable

        await cluster.wait_until("the limit of open backups", has_refused_backup)
        result = await run_cli(cluster, None, "backup", "create", tmp_path / "second", *options)
        assert result.returncode == 3, result.stderr
        assert not (tmp_path / "second").exists()
