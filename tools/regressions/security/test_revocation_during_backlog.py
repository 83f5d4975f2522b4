"""A key can be revoked while its writes keep the index backlog full."""

import os

from tools.blackbox.tests.scenario import KIB
from tools.regressions.support import ApiClient, run_cluster

STALLED_INDEX = {"tail_bytes": 128 * KIB, "compaction_bytes_per_second": 1}


def create_adds(byte_count):
    return [
        {"op": "add", "text": "", "metadata": {"padding": os.urandom(16 * KIB).hex()}}
        for _ in range(byte_count // (32 * KIB))
    ]


async def wait_until_key_is_refused(client, replica):
    async def is_refused():
        response = await client.send_once(replica, "GET", "memories/drink")
        # After a scheduling delay of 2 s, a replica refuses every key until it has caught up.
        return response.status == 401 or "is catching up" in str(response.body)

    await client.cluster.wait_until(f"refusal of the key on {replica.name}", is_refused)


async def test_revocation_passes_full_backlog(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=STALLED_INDEX) as cluster:
        replica, root = cluster.replicas[0], ApiClient(cluster)
        key = await root.create_api_key(replica, "write")
        tenant = ApiClient(cluster, api_key=key["key"])
        # Beyond five tails, a replica applies no writes of its peers either.
        await tenant.commit_batch(replica, create_adds(6 * STALLED_INDEX["tail_bytes"]))
        await root.revoke_api_key(replica, key["id"])
        for each in cluster.replicas:
            await wait_until_key_is_refused(tenant, each)
            assert (await cluster.wait_until_ready(each))["index"]["backlog"] > 1.25


async def test_revocation_takes_effect_behind_unapplied_writes(tmp_path):
    async with run_cluster(tmp_path, region_count=3, replicas_per_region=1) as cluster:
        writer, _, stalled = cluster.replicas
        root = ApiClient(cluster)
        key = await root.create_api_key(writer, "write")
        tenant = ApiClient(cluster, api_key=key["key"])
        stalled.set_tuning(STALLED_INDEX)
        await cluster.restart_replica(stalled)
        await tenant.commit_batch(stalled, create_adds(6 * STALLED_INDEX["tail_bytes"]))
        cluster.network.reset_links(cluster.get_boundary_links([stalled]))
        await tenant.put_memory(writer, "drink", "tea")
        await root.revoke_api_key(writer, key["id"])
        cluster.network.heal_links()
        await wait_until_key_is_refused(tenant, stalled)
        await cluster.wait_for_status(stalled, "lag", lambda status: status["lag"] == 2)
        listing = await root.send_once(stalled, "GET", "/v1/keys")
        assert listing.code == "catching_up", listing.body
