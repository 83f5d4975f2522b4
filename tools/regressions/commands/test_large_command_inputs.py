"""One large memory or line ended a whole backup or import."""

import json

from tools.regressions.support import ASSISTANT, ApiClient, run_cli, run_cluster


async def test_a_backup_includes_a_merge_of_many_patched_keys(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        (first, neighbour, remote, _), client = cluster.replicas, ApiClient(cluster)
        await client.put_memory(first, "counters", "counters")
        await cluster.wait_until_replicated()
        cluster.network.silence_links(cluster.get_boundary_links([first, neighbour]))
        for replica in first, remote:
            patch = {f"{replica.region}/{index}": 0 for index in range(1500)}
            await client.patch_memory(replica, "counters", {"metadata_patch": patch})
        cluster.network.heal_links()
        await cluster.run_until_success(first, "compact", "--wait")
        arguments = "backup", "create", tmp_path / "backup", "--allow-stale", "--json"
        result = await run_cli(cluster, first, *arguments)
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout)["memory_count"] == 1


async def test_an_import_skips_an_oversized_line(tmp_path):
    texts = "first", "x" * (33 << 20), "last"
    lines = "".join(json.dumps({"assistant": ASSISTANT, "text": text}) + "\n" for text in texts)
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        arguments = "import", "-", "--skip-invalid", "--json"
        result = await run_cli(cluster, cluster.replicas[0], *arguments, stdin=lines + "{\n")
        assert "line 2 has more than" in result.stderr
        assert "line 4: " in result.stderr
        assert (result.returncode, json.loads(result.stdout)["imported_count"]) == (1, 2)
