"""A replica near its memory limit. It reads a mock cgroup, so that the kernel kills nothing."""

import functools
import re
import subprocess

import aiohttp
import pytest

from tools.blackbox.tests.scenario import MIB
from tools.regressions.resources.test_memory_bounds import fetch_map_and_filter_bytes
from tools.regressions.support import ApiClient, purge_replicas, run_cluster

TUNING = {"memory_budget_mb": 64}


@pytest.fixture
def cgroup_root(tmp_path):
    """The root of a mock hierarchy, with the directory that cgroup v1 has for the controller."""
    root = tmp_path / "cgroup"
    (root / "memory").mkdir(parents=True)
    result = subprocess.run([*build_mount_prefix(root), "true"], capture_output=True, text=True)
    if result.returncode:
        pytest.skip(result.stderr)
    return root


def build_mount_prefix(cgroup_root):
    script = 'mount --bind "$0" /sys/fs/cgroup && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, str(cgroup_root)]


def set_memory_limit(cgroup_root, limit_bytes):
    for name in ("memory.max", "memory/memory.limit_in_bytes"):
        (cgroup_root / name).write_text(str(limit_bytes))


async def store_deleted_ids(cluster, cgroup_root):
    """Moves the first replica into the mock cgroup, and returns the RAM that its ids take."""
    limited = cluster.replicas[0]
    limited.command_prefix = build_mount_prefix(cgroup_root)
    await cluster.restart_replica(limited)
    await ApiClient(cluster).put_memory(limited, "live", "tea")
    for start in range(0, 5000, 1000):
        deletes = [{"op": "delete", "id": str(index)} for index in range(start, start + 1000)]
        await ApiClient(cluster).commit_batch(limited, deletes)
    await purge_replicas(cluster)
    return await fetch_map_and_filter_bytes(cluster, limited)


async def is_add_refused(cluster, replica, cause):
    response = await ApiClient(cluster).send_once(replica, "POST", "memories", {"text": "new"})
    return response.code == "overloaded" and cause in response.body["error"]["message"]


async def test_new_ids_are_refused_while_stored_ids_fill_the_memory(tmp_path, cgroup_root):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, (limited, peer) = ApiClient(cluster), cluster.replicas
        id_bytes = await store_deleted_ids(cluster, cgroup_root)
        is_refused = functools.partial(is_add_refused, cluster, limited, "RAM for new memory ids")
        set_memory_limit(cgroup_root, int(3.5 * id_bytes))
        await cluster.wait_until("refusal of a new id", is_refused)
        await client.put_memory(limited, "live", "coffee")
        await client.delete_memory(limited, "live")
        await client.erase_assistant(limited)
        await client.put_memory(peer, "foreign", "tea")
        await cluster.wait_until("further refusal of a new id", is_refused)
        set_memory_limit(cgroup_root, 1024 * MIB)
        await client.put_memory(limited, "new", "tea")


@pytest.mark.parametrize("replica_count", [2, 3])
async def test_entries_of_peers_wait_while_stored_ids_exhaust_the_memory(
    tmp_path, cgroup_root, replica_count
):
    async with run_cluster(tmp_path, replicas_per_region=replica_count, tuning=TUNING) as cluster:
        client, (limited, peer, *_) = ApiClient(cluster), cluster.replicas
        key = await client.create_api_key(peer, "read")
        id_bytes = await store_deleted_ids(cluster, cgroup_root)
        await cluster.wait_until_connected()
        set_memory_limit(cgroup_root, int(2 * id_bytes))

        async def is_write_refused(replica, cause):
            return cause in str((await client.send_once(replica, "DELETE", "memories/live")).body)

        await cluster.wait_until("refusal", lambda: is_write_refused(limited, "RAM"))
        await client.revoke_api_key(peer, key["id"])
        if replica_count == 2:
            await cluster.wait_until("backlog", lambda: is_write_refused(peer, "index_backlog"))
        else:
            await client.put_memory(peer, "foreign", "tea")
            await cluster.wait_for_status(
                limited, "staleness", lambda status: status["state"] == "catching_up"
            )
        set_memory_limit(cgroup_root, 1024 * MIB)
        await client.put_memory(peer, "later", "tea")
        await cluster.wait_until_replicated()
        assert await client.get_memory(limited, "later")


async def fetch_metric(cluster, replica, name):
    url = f"{cluster.transport.endpoints.urls[replica.name]}/metrics"
    async with aiohttp.request("GET", url, raise_for_status=True) as response:
        return float(re.search(rf"(?m)^recallstore_{name}\S* (\S+)", await response.text())[1])


async def test_replicas_in_one_cgroup_divide_its_limit(tmp_path, tmp_path_factory, cgroup_root):
    limit_bytes = 1024 * MIB
    set_memory_limit(cgroup_root, limit_bytes)
    # The configuration of one cluster shows only two of the four replicas.
    async with (
        run_cluster(tmp_path, replicas_per_region=2) as cluster,
        run_cluster(tmp_path_factory.mktemp("other"), replicas_per_region=2) as other_cluster,
    ):
        replica = cluster.replicas[0]
        replica.command_prefix = build_mount_prefix(cgroup_root)
        await cluster.restart_replica(replica)
        await cluster.wait_until_ready(replica)

        async def wait_for_cache_capacity(min_bytes, max_bytes):
            async def is_in_range():
                capacity_bytes = await fetch_metric(cluster, replica, "cache_capacity_bytes")
                return min_bytes < capacity_bytes < max_bytes

            await cluster.wait_until(f"cache capacity below {max_bytes}", is_in_range)

        await wait_for_cache_capacity(limit_bytes / 4, limit_bytes / 2)
        process_ids = [each.get_process().pid for each in cluster.replicas + other_cluster.replicas]
        for name in ("cgroup.procs", "memory/cgroup.procs"):
            (cgroup_root / name).write_text("\n".join(map(str, process_ids)))
        await wait_for_cache_capacity(0, limit_bytes / 4)
        previous_bytes = await fetch_metric(cluster, replica, "memory_budget_bytes")
        await cluster.restart_replica(replica)
        await cluster.wait_until_ready(replica)
        assert await fetch_metric(cluster, replica, "memory_budget_bytes") < previous_bytes * 2 / 3


async def test_search_whose_results_exceed_the_memory_limit_is_refused(tmp_path, cgroup_root):
    set_memory_limit(cgroup_root, 160 * MIB)
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, limited = ApiClient(cluster), cluster.replicas[0]
        limited.command_prefix = build_mount_prefix(cgroup_root)
        await cluster.restart_replica(limited)
        metadata = {str(index): "x" * 65_000 for index in range(63)}
        for index in range(8):
            memory = {"id": str(index), "text": f"tea {index}", "metadata": metadata}
            await client.send_until_ok(limited, "POST", "import", {"memories": [memory]})
        await cluster.wait_until_replicated()
        response = await client.send_until_final(limited, "POST", "search", {"text": "tea"})
        assert response.code == "invalid_request"
        assert "48 MiB" in response.body["error"]["message"]
        for replica, k in [(limited, 1), (cluster.replicas[1], 8)]:
            page = await client.send_until_ok(replica, "POST", "search", {"text": "tea", "k": k})
            assert len(page["results"]) == k


async def test_freed_memory_is_returned_near_the_limit(tmp_path, cgroup_root):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, limited = ApiClient(cluster), cluster.replicas[0]
        # Without any decay, only the check of the limit can return freed pages.
        environment = ["env", "_RJEM_MALLOC_CONF=dirty_decay_ms:-1"]
        limited.command_prefix = build_mount_prefix(cgroup_root) + environment
        await cluster.restart_replica(limited)
        await client.put_memory(limited, "large", "x" * 60_000)
        # The last update fails, so that all memory of the batch is freed.
        ids = ["large"] * 500 + ["absent"]
        updates = [{"op": "update", "id": each, "metadata_patch": {"a": 1}} for each in ids]
        response = await client.send_until_final(limited, "POST", "batch", {"operations": updates})
        assert response.code == "precondition_failed"
        max_bytes = limited.get_resident_bytes() - 16 * MIB
        set_memory_limit(cgroup_root, 8 * MIB)
        await cluster.wait_until(
            "return of pages", lambda: limited.get_resident_bytes() < max_bytes
        )
