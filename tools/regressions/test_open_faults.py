"""Known issues of conflict reports, ETags, shards and memory. Each test is expected to fail."""

import asyncio

from tools.harness.ports import reserve_ports
from tools.harness.sharded_cluster import run_sharded_cluster
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.partitions import partition_regions, wait_for_later_time
from tools.regressions.support import ApiClient, purge_replicas, run_cluster


@mark_known_issue("each side of a partition must take writes")
async def test_etag_has_one_winner_in_a_partition(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, writers = ApiClient(cluster), cluster.replicas[::2]
        etag = (await client.put_memory(writers[0], "n", "0"))["etag"]
        async with partition_regions(cluster):
            request = "PATCH", "memories/n", {"text": "1"}
            results = [await client.send_until_final(to, *request, if_match=etag) for to in writers]
        with check_promise():
            assert [result.code for result in results].count("ok") == 1


@mark_known_issue("a cut-off region must serve what it has")
async def test_cut_off_region_serves_no_erased_memory(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, (first, second) = ApiClient(cluster), cluster.replicas[::2]
        await client.put_memory(first, "m", "tea")
        async with partition_regions(cluster):
            await client.erase_assistant(first)
            response = await client.send_once(second, "GET", "memories/m")
        with check_promise():
            assert response.code != "ok"


@mark_known_issue("a refill lacks the first erase, and its ages start at zero")
async def test_trace_on_a_refilled_replica_reports_no_loss_to_a_later_erase(tmp_path):
    options = {"region_count": 2, "replicas_per_region": 2}
    async with run_cluster(tmp_path, **options, tuning={"history_retention_seconds": 3}) as cluster:
        client, (first, second) = ApiClient(cluster), cluster.replicas[::2]
        async with partition_regions(cluster):
            await client.put_memory(first, "m", "tea")
            erase = await client.erase_assistant(first)
            await wait_for_later_time(cluster, second, first)
            await client.erase_assistant(second)

        async def is_erase_removed():
            await purge_replicas(cluster)
            path = f"/v1/log/{erase['origin']}"
            pages = [await client.send_until_ok(each, "GET", path) for each in cluster.replicas]
            return all(entry["op"] != "erase" for page in pages for entry in page["entries"])

        await cluster.wait_until("the removal of the first erase", is_erase_removed)
        await cluster.restart_without_data(first)
        trace = await client.send_until_ok(first, "GET", "memories/m/trace")
        with check_promise():
            assert trace["conflicts"] == []


@mark_known_issue("a rebuild has memory that the budget does not count", is_deterministic=False)
async def test_index_rebuild_stays_within_a_small_memory_budget(tmp_path):
    budget_mib = 64
    async with run_cluster(tmp_path, replicas_per_region=2, dimension=384) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        for batch_index in range(60):
            adds = [{"op": "add", "text": f"note {batch_index} {index}"} for index in range(1000)]
            await client.commit_batch(replica, adds)
        replica.set_tuning({"memory_budget_mb": budget_mib})
        await cluster.restart_without_data(replica, "index")
        rebuild, peak_bytes = asyncio.create_task(cluster.wait_for_rebuild(replica)), 0
        while not rebuild.done():
            peak_bytes = max(peak_bytes, replica.get_resident_bytes())
            await asyncio.sleep(0.005)
        await rebuild
        with check_promise():
            assert peak_bytes <= budget_mib << 20


@mark_known_issue("each side of a partition registers the name with the members that it reaches")
async def test_two_shards_do_not_add_one_name_in_a_partition(tmp_path):
    async with run_sharded_cluster(tmp_path, ["m"], region_count=1) as cluster:
        cluster.network.reset_links(cluster.get_boundary_links(cluster.list_members("s0")))
        statuses = []
        with reserve_ports(2) as port:
            member = {"name": "added", "region": "r1", "url": f"http://127.0.0.1:{port}"}
            member["peer_address"] = f"127.0.0.1:{port + 1}"
            for shard_id in ("s0", "s1"):
                request = "POST", "/v1/cluster/members", member | {"initial_shard_id": shard_id}
                status, _ = await cluster.send_request(cluster.list_members(shard_id)[0], *request)
                statuses.append(status)
        with check_promise():
            assert statuses != [200, 200]
