"""`delete --filter` must get past its first round, and must end under concurrent updates."""

import asyncio
import json

from tools.regressions.support import ASSISTANT, ApiClient, run_cli, run_cluster

CONDITION = {"kind": "note"}
DELETE_ARGUMENTS = "delete", ASSISTANT, f"--filter={json.dumps(CONDITION)}", "--timeout=60"


async def test_filter_delete_continues_after_the_first_round(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        record = {"assistant": ASSISTANT, "text": "tea", "metadata": CONDITION}
        lines = "\n".join(json.dumps(record | {"id": str(index)}) for index in range(10_001))
        result = await run_cli(cluster, replica, "import", "-", "--timeout=60", stdin=lines)
        result.check_returncode()
        key = (await run_cli(cluster, replica, "idempotency-key")).stdout.strip()
        result = await run_cli(cluster, replica, *DELETE_ARGUMENTS, f"--idempotency-key={key}")
        remaining_ids = await ApiClient(cluster).list_ids(replica)
        assert (result.returncode, remaining_ids) == (0, []), result.stderr


async def test_filter_delete_removes_a_match_that_is_updated_during_each_wait(tmp_path):
    options = {"region_count": 2, "replicas_per_region": 2, "region_delay_s": 0.4}
    async with run_cluster(tmp_path, timeout_s=60, **options) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(replica, "m", "tea", CONDITION)

        async def update_until_deleted():
            request = "PATCH", "memories/m", {"metadata_patch": {"pinned": True}}
            while (await client.send_once(replica, *request)).code != "precondition_failed":
                await asyncio.sleep(0.1)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(update_until_deleted())
            (await run_cli(cluster, replica, *DELETE_ARGUMENTS)).check_returncode()
        assert await client.list_ids(replica) == []


async def test_dry_run_names_the_members_whose_writes_have_not_arrived(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (local, _, remote, _) = ApiClient(cluster), cluster.replicas
        links = cluster.get_inbound_links(cluster.get_region("r1"))
        put = {"op": "put", "text": "tea " * 2000, "metadata": CONDITION}
        with cluster.network.limit_bandwidth(links, 400_000):
            await client.commit_batch(remote, [put | {"id": str(index)} for index in range(900)])
            body = {"filter": CONDITION, "dry_run": True}
            response = await client.send_until_ok(local, "POST", "delete", body)
        unreached_names = response.get("unreached_replicas", [])
        assert response["deleted_count"] == 900 or remote.name in unreached_names
