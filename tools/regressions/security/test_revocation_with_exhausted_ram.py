"""A revocation follows a write that the only peer has no RAM for."""

import asyncio

from tools.regressions.resources.test_memory_limit import (
    TUNING,
    cgroup_root,  # noqa: F401
    set_memory_limit,
    store_deleted_ids,
)
from tools.regressions.support import ApiClient, run_cluster


async def test_revocation_passes_after_ram_is_exhausted_under_load(tmp_path, cgroup_root):  # noqa: F811
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, peer = ApiClient(cluster), cluster.replicas[1]
        key = await client.create_api_key(peer, "read")
        id_bytes = await store_deleted_ids(cluster, cgroup_root)
        await cluster.wait_until_connected()

        async def is_add_refused():
            response = await client.send_once(peer, "POST", "memories", {"text": "tea"})
            return response.code == "index_backlog"

        async def add_until_refused():
            while not await is_add_refused():
                pass

        writers = asyncio.gather(*(add_until_refused() for _ in range(4)))
        set_memory_limit(cgroup_root, int(2 * id_bytes))
        await asyncio.wait_for(writers, cluster.options.timeout_s)
        await client.revoke_api_key(peer, key["id"])
        await cluster.wait_until_replicated()
        await cluster.wait_until("further refusal of an add", is_add_refused)
        reader = ApiClient(cluster, api_key=key["key"])
        for replica in cluster.replicas:
            assert (await reader.send_until_final(replica, "GET", "memories/live")).status == 401
