"""Reads and updates on replicas that cannot reach the members with newer data."""

from tools.blackbox.driver.faults import partition_links
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.member_changes import REFUSAL_TIMEOUT_S, is_acknowledged
from tools.regressions.partitions import partition_regions
from tools.regressions.process_checkpoint import read_files, revert_files
from tools.regressions.support import (
    ApiClient,
    kill_replicas,
    poll_until,
    purge_replicas,
    run_cluster,
)


async def test_isolated_replica_stops_serving_revoked_key(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path) as cluster:
        client, (member, _, isolated) = ApiClient(cluster), cluster.replicas
        key = await client.create_api_key(member, "read")
        await client.put_memory(member, "card", "card number")
        await cluster.wait_until_replicated()
        cluster.network.reset_links(cluster.get_boundary_links([isolated]))
        await cluster.wait_until_unreachable(isolated, member)
        await client.erase_assistant(member)
        await client.revoke_api_key(member, key["id"])
        readers = client, ApiClient(cluster, api_key=key["key"])

        async def assert_reads_fail():
            responses = [await each.send_once(isolated, "GET", "memories/card") for each in readers]
            assert [response.code for response in responses] == 2 * ["no_peer"]

        await wait_for_promise(assert_reads_fail)
        assert (await client.send_once(isolated, "GET", "/readyz")).status == 503
        cluster.network.heal_links()
        responses = [
            await each.send_until_final(isolated, "GET", "memories/card") for each in readers
        ]
        assert [response.code for response in responses] == ["not_found", "unauthorized"]


@mark_known_issue("a write is readable before it has a second copy", is_deterministic=False)
async def test_write_that_was_read_survives_loss_of_one_disk(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        client, (member, _, isolated) = ApiClient(cluster), cluster.replicas
        with partition_links(cluster, cluster.get_boundary_links([isolated])):
            await client.send_once(isolated, "PUT", "memories/drink", {"text": "tea"})
            was_read = await is_acknowledged(cluster, isolated, "GET", "memories/drink")
            await isolated.kill()
            memory = await client.get_memory(member, "drink")
        with check_promise():
            assert memory or not was_read


async def test_update_on_old_disks_survives_version_that_its_session_has_read(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, region, writer = ApiClient(cluster), cluster.get_region("r1"), cluster.replicas[2]
        await client.put_memory(writer, "drink", "tea")
        await cluster.wait_until_replicated()
        snapshots = {}
        for replica in region:
            with replica.pause_process():
                snapshots[replica] = read_files(replica.data_directory)
        await client.put_memory(writer, "drink", "coffee")
        await purge_replicas(cluster)
        token = (await client.get_memory(writer, "drink"))["token"]

        async def try_patch_memory():
            request = "PATCH", "memories/drink", {"metadata_patch": {"pinned": True}}
            return (await client.send_once(region[0], *request, token=token)).code == "ok"

        async with partition_regions(cluster):
            await kill_replicas(region)
            for replica in region:
                revert_files(replica.data_directory, snapshots[replica])
                replica.start()
            is_patched = await poll_until(try_patch_memory, REFUSAL_TIMEOUT_S)
        memory = await client.get_memory(writer, "drink")
        with check_promise():
            assert not is_patched or memory["metadata"] == {"pinned": True}
