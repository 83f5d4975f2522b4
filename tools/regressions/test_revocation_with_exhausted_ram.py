"""A revocation follows a write that the only peer has no RAM for."""

import asyncio

from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ApiClient, run_cluster
from tools.regressions.test_memory_limit import (
    TUNING,
    cgroup_root,  # noqa: F401
    set_memory_limit,
    store_deleted_ids,
)


@mark_known_issue("a waiting write blocks the revocation behind it", is_deterministic=False)
async def test_revocation_passes_after_ram_is_exhausted_under_load(tmp_path, cgroup_root):  # noqa: F811
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, peer = ApiClient(cluster), cluster.replicas[1]
        key = await client.create_api_key(peer, "read")
        id_bytes = await store_deleted_ids(cluster, cgroup_root)
        await cluster.wait_until_connected()

        async def add_until_failure():
            while (await client.send_once(peer, "POST", "memories", {"text": "tea"})).code == "ok":
                pass

        writers = asyncio.gather(*(add_until_failure() for _ in range(4)))
        set_memory_limit(cgroup_root, int(2 * id_bytes))
        await writers
        path = f"/v1/keys/{key['id']}/revoke"
        response = await client.send_once(peer, "POST", path, {"id": key["id"]})
        with check_promise():
            assert response.code == "ok"
