"""Additions and removals of members that meet partitions, restarts, full disks or new disks."""

import asyncio
import shutil

import pytest

from tools.blackbox.driver.faults import partition_links
from tools.blackbox.tests.scenario import isolate_region
from tools.harness.network import LOOPBACK
from tools.harness.ports import find_free_ports
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.member_changes import (
    start_new_member,
    try_remove_member,
)
from tools.regressions.support import (
    ApiClient,
    kill_replicas,
    poll_until,
    purge_replicas,
    run_cli,
    run_cluster,
)

MEMBERS_PATH = "/v1/cluster/members"
# Above the 1 s for which new disks wait for the greeting of an unlisted member.
HANDSHAKE_DELAY_S = 2
# A replica without a link greets each member every 0.3 s.
OBSERVATION_S = 2


def describe_absent_member(name):
    address = f"{LOOPBACK}:{find_free_ports(1)}"
    return {"name": name, "region": "r1", "url": f"http://{address}", "peer_address": address}


@pytest.mark.parametrize(
    "keeps_member_files",
    [
        True,
        pytest.param(
            False, marks=mark_known_issue("no file names the added member", is_deterministic=False)
        ),
    ],
)
async def test_new_disks_wait_for_paused_member_that_they_do_not_list(tmp_path, keeps_member_files):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, originals = ApiClient(cluster), list(cluster.replicas)
        await client.put_memory(originals[0], "drink", "tea")
        added = await start_new_member(cluster, "r2-1", "r2")
        await cluster.wait_until_replicated()
        paths = [replica.directory / "replica.members" for replica in originals]
        await cluster.wait_until("files of added members", lambda: all(p.exists() for p in paths))
        await kill_replicas(originals)
        for replica, path in zip(originals, paths, strict=True):
            await replica.delete_data()
            if not keeps_member_files:
                path.unlink()
        with added.pause_process():
            for replica in originals:
                replica.start()
            await cluster.wait_for_status(originals[0], "status", bool)
            read = client.send_until_final(originals[0], "GET", "memories/drink")
            read_task = asyncio.create_task(read)
            await asyncio.sleep(HANDSHAKE_DELAY_S)
        response = await read_task
        with check_promise():
            assert response.code == "ok" or "unreached_replicas" in response.body


async def test_new_disks_do_not_wait_for_added_member_after_its_removal(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        originals = list(cluster.replicas)
        paths = [replica.directory / "replica.members" for replica in originals]

        def count_listing_files():
            return sum(path.exists() and "r1-3" in path.read_text() for path in paths)

        member = describe_absent_member("r1-3")
        await ApiClient(cluster).send_until_ok(originals[0], "POST", MEMBERS_PATH, member)
        await cluster.wait_until("recorded addition", lambda: count_listing_files() == 2)
        await cluster.run_until_success(originals[0], "cluster", "remove", "r1-3", "--mode=force")
        await cluster.wait_until("recorded removal", lambda: count_listing_files() == 0)
        await kill_replicas(originals)
        for replica in originals:
            await replica.delete_data()
            replica.start()
        await ApiClient(cluster).put_memory(originals[0], "drink", "tea")


async def replace_region(cluster, region):
    """Adds two members, and stops those of the earlier ones whose drain is acknowledged."""
    originals = cluster.get_region(region)
    for number in (3, 4):
        await start_new_member(cluster, f"{region}-{number}", region)
        await cluster.wait_until_replicated()
    for replica in originals:
        await cluster.wait_until_replicated()
        await cluster.wait_until_connected()
        result = await run_cli(cluster, cluster.replicas[-1], "cluster", "remove", replica.name)
        if result.returncode == 0:
            await cluster.stop_removed_replica(replica)


async def test_drains_on_both_sides_of_partition_keep_one_cluster(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, survivors = ApiClient(cluster), []
        await client.put_memory(cluster.replicas[0], "drink", "tea")
        await cluster.wait_until_replicated()
        await kill_replicas(cluster.replicas)
        # The links of added members have no proxies, so the two sides run in turn.
        for region, replicas in [(name, cluster.get_region(name)) for name in ("r1", "r2")]:
            cluster.replicas = replicas
            for replica in replicas:
                replica.start()
            await cluster.wait_until_connected()
            await client.put_memory(replicas[0], region, "text")
            # Each side has its own copy of the cluster's directory.
            for replica in survivors:
                shutil.move(replica.directory, tmp_path)
            await replace_region(cluster, region)
            for replica in survivors:
                shutil.move(tmp_path / replica.name, replica.directory)
            await kill_replicas(cluster.replicas)
            survivors += cluster.replicas
        cluster.replicas = survivors
        for replica in survivors:
            replica.start()
        await asyncio.gather(*map(cluster.wait_until_ready, survivors))

        async def assert_sides_have_converged():
            assert await client.list_ids(survivors[0]) == ["drink", "r1", "r2"]

        await wait_for_promise(assert_sides_have_converged)


async def test_removed_replica_stays_out_of_service_after_restart(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        client, member, removed = ApiClient(cluster), cluster.replicas[0], cluster.get_region("r2")
        await client.put_memory(member, "drink", "tea")
        await cluster.wait_until_replicated()
        await kill_replicas(removed)
        for replica in removed:
            await cluster.wait_until(
                "removal", lambda replica=replica: try_remove_member(cluster, replica, "force")
            )
        await client.delete_memory(member, "drink")
        for replica in cluster.get_region("r1"):
            await cluster.wait_for_status(replica, "removals", lambda each: len(each["peers"]) == 1)
        for replica in removed:
            replica.start()
        await cluster.wait_until(
            "reports of the removals",
            lambda: all((each.data_directory / "log/removed").exists() for each in removed),
        )

        async def is_refused_for_removal():
            response = await client.send_once(removed[0], "GET", "memories/drink")
            assert response.code != "ok"
            return "was removed" in str(response.body)

        with isolate_region(cluster, "r2"):
            await kill_replicas(removed)
            for replica in removed:
                replica.start()
            await cluster.wait_for_peer_state(*removed, "catching_up")
            await cluster.wait_until("refusal for the removal", is_refused_for_removal)


@pytest.mark.parametrize("is_listed", [False, True], ids=["unlisted", "listed"])
async def test_new_disk_copies_no_erased_text_from_drained_replica(tmp_path, is_listed):
    async with run_cluster(tmp_path, replicas_per_region=4) as cluster:
        client, (drained, replaced, member, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(drained, "card", "card number")
        await cluster.wait_until_replicated()
        await cluster.run_until_success(member, "cluster", "remove", drained.name)
        cluster.replicas.remove(drained)
        await client.delete_memory(member, "card")
        await purge_replicas(cluster)
        await replaced.kill()
        await replaced.delete_data()
        with replaced.edit_config() as config:
            config["members"] = [
                each for each in config["members"] if is_listed or each["name"] != drained.name
            ]
        with partition_links(cluster, cluster.get_boundary_links([replaced]), is_reset=True):
            replaced.start()
            await cluster.wait_for_status(replaced, "status", bool)
            assert not await poll_until(lambda: replaced.find_files(b"card number"), OBSERVATION_S)
        await cluster.wait_until_replicated()
        assert not replaced.find_files(b"card number")


async def test_delete_succeeds_on_full_peer_after_addition(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, (writer, full) = ApiClient(cluster), cluster.replicas
        await client.put_memory(writer, "drink", "tea")
        full.set_tuning({"reserved_disk_bytes": 4 * shutil.disk_usage(tmp_path).total})
        await cluster.restart_replica(full)
        await client.delete_memory(writer, "seat")
        await client.send_once(writer, "POST", MEMBERS_PATH, describe_absent_member("r1-3"))

        async def assert_delete_succeeds():
            assert (await client.send_once(writer, "DELETE", "memories/drink")).code == "ok"

        await wait_for_promise(assert_delete_succeeds)


async def test_conflicting_addition_of_acknowledged_name_is_refused(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        for number in range(3, 33):
            member = describe_absent_member(f"r1-{number}")
            await client.send_until_ok(replica, "POST", MEMBERS_PATH, member)
            conflicting = member | {"region": "r2"}
            response = await client.send_once(replica, "POST", MEMBERS_PATH, conflicting)
            assert response.code != "ok"
        member = describe_absent_member("r1-33")
        bodies = member, member | {"region": "r2"}
        responses = await asyncio.gather(
            *(client.send_until_final(replica, "POST", MEMBERS_PATH, body) for body in bodies)
        )
        assert sorted(response.status for response in responses) == [200, 412]


async def test_cluster_audit_fails_without_added_member(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        for index in range(8):
            operations = [{"op": "add", "text": "x" * 60_000, "embedding": None}] * 10
            await ApiClient(cluster, f"user-{index}").commit_batch(replica, operations)
        arguments = "audit", "--cluster", "--member-timeout=2"
        await cluster.run_until_success(replica, *arguments, "--detach", "--rate=1")
        await client.send_until_ok(replica, "POST", MEMBERS_PATH, describe_absent_member("r1-3"))
        result = await run_cli(cluster, replica, *arguments)
        assert result.returncode != 0, result.stdout


async def test_new_disk_that_lists_only_drained_replica_copies_no_erased_text(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, (replaced, drained) = ApiClient(cluster), cluster.replicas
        await client.put_memory(drained, "card", "card number")
        added = [await start_new_member(cluster, name, "r1") for name in ("r1-3", "r1-4")]
        await cluster.wait_until_replicated()
        await cluster.run_until_success(replaced, "cluster", "remove", drained.name)
        cluster.replicas.remove(drained)
        await client.delete_memory(replaced, "card")
        await kill_replicas([replaced, *added])
        await replaced.delete_data()
        replaced.start()
        await cluster.wait_for_status(replaced, "status", bool)
        assert not await poll_until(lambda: replaced.find_files(b"card number"), OBSERVATION_S)
