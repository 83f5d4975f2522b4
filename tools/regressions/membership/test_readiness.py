"""A replica that has started serves no deleted memory, and reports an unfinished refill."""

import os

import pytest

from tools.blackbox.tests.scenario import KIB, isolate_region
from tools.regressions.entry_loss import corrupt_entries
from tools.regressions.support import (
    ApiClient,
    kill_replicas,
    poll_until,
    purge_replicas,
    run_cli,
    run_cluster,
)

TWO_PAIRS = {"region_count": 2, "replicas_per_region": 2}
# Above the contact timeout of 1 s, and far below the 10 s after which a region counts as cut off.
OBSERVATION_S = 3


async def is_memory_served(cluster, replica, memory_id):
    async def has_memory():
        response = await ApiClient(cluster).send_once(replica, "GET", f"memories/{memory_id}")
        return response.code == "ok"

    await cluster.wait_for_status(replica, "status", bool)
    return await poll_until(has_memory, OBSERVATION_S)


async def test_connection_reset_does_not_end_catch_up(tmp_path):
    async with run_cluster(tmp_path, **TWO_PAIRS) as cluster:
        writer, restarted = cluster.replicas[0], cluster.get_region("r2")
        client, reader = ApiClient(cluster), restarted[0]
        await client.put_memory(writer, "phone", "555-0100")
        await cluster.wait_until_replicated()
        await kill_replicas(restarted)
        for index in range(20):
            await client.put_memory(writer, f"m{index}", "", {"a": os.urandom(16 * KIB).hex()})
        await client.delete_memory(writer, "phone")
        with cluster.network.limit_bandwidth(cluster.get_inbound_links(restarted), 40 * KIB):
            for replica in restarted:
                replica.start()
                await cluster.wait_for_peer_state(replica, writer, "ready")
            with isolate_region(cluster, "r2"):
                assert not await is_memory_served(cluster, reader, "phone")
        await cluster.wait_until_replicated()


async def test_commands_warn_until_the_backlog_of_a_heal_has_arrived(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, **TWO_PAIRS) as cluster:
        writer, region = cluster.replicas[0], cluster.get_region("r2")
        client, reader = ApiClient(cluster), region[0]
        cluster.network.reset_links(cluster.get_boundary_links(region))
        await cluster.wait_until_unreachable(reader, writer)
        for index in range(20):
            await client.put_memory(writer, f"m{index}", "", {"a": os.urandom(16 * KIB).hex()})
        await client.put_memory(writer, "phone", "555-0100", {"kind": "contact"})
        with cluster.network.limit_bandwidth(cluster.get_inbound_links(region), 40 * KIB):
            cluster.network.heal_links()
            await cluster.wait_for_ready_peers(reader)
            for arguments, complete_output in [
                (("export", "--assistant=ada"), "555-0100"),
                (("delete", "ada", '--filter={"kind": "contact"}', "--json"), '"deleted_count":1'),
            ]:
                result = await run_cli(cluster, reader, *arguments)
                is_warned = writer.name in result.stderr
                is_complete = complete_output in result.stdout.replace(" ", "")
                assert is_warned or result.returncode or is_complete, result
        await cluster.wait_until_replicated()

        async def assert_all_members_are_reached():
            page = await client.send_until_ok(reader, "POST", "list", {"limit": 1})
            assert "unreached_replicas" not in page

        await wait_for_promise(assert_all_members_are_reached)


async def test_start_waits_for_slow_handshakes(tmp_path):
    async with run_cluster(tmp_path, **TWO_PAIRS) as cluster:
        writer, restarted = cluster.replicas[0], cluster.get_region("r2")
        client = ApiClient(cluster)
        await client.put_memory(writer, "phone", "555-0100")
        await cluster.wait_until_replicated()
        await kill_replicas(restarted)
        await client.delete_memory(writer, "phone")
        for link in cluster.get_boundary_links(restarted):
            cluster.network.set_delay(link, 0.3)
        for replica in restarted:
            replica.start()
        assert not await is_memory_served(cluster, restarted[0], "phone")
        await cluster.wait_until_replicated()


@pytest.mark.parametrize("is_copied", [False, True], ids=["empty", "copied"])
async def test_refill_waits_for_the_holder_of_the_last_copy(tmp_path, is_copied):
    async with run_cluster(tmp_path, **TWO_PAIRS) as cluster:
        wiped, holder, *others = cluster.replicas
        client = ApiClient(cluster)
        await client.put_memory(wiped, "drink", "tea")
        await cluster.wait_until_replicated()
        await wiped.kill()
        await wiped.save_copy()
        wiped.start()
        cluster.network.reset_links(cluster.get_boundary_links(others))
        await client.put_memory(wiped, "phone", "555-0100")
        await kill_replicas([wiped, holder])
        await (wiped.restore_copy() if is_copied else wiped.delete_data())
        cluster.network.heal_links()
        # The later starts follow a process that was ready, without and then with a commit.
        for should_write in (False, True, False):
            await cluster.restart_replica(wiped)
            if should_write:
                await client.put_memory(wiped, "food", "rice")
            await cluster.wait_until_replicated([wiped, *others])
            assert (await cluster.wait_until_ready(wiped))["lag"] > 0
            await cluster.wait_until(
                "removal of the marker", lambda: not (wiped.data_directory / "log/filling").exists()
            )

        async def is_removal_refused_for_refill():
            path, body = f"/v1/cluster/members/{holder.name}/remove", {"name": holder.name}
            response = await client.send_once(
                others[0], "POST", path, body | {"mode": "unreachable"}
            )
            assert response.code != "ok"
            return "new disks" in response.body["error"]["message"]

        await cluster.wait_until("refused removal", is_removal_refused_for_refill)
        holder.start()
        await cluster.wait_for_status(wiped, "lag of 0", lambda status: status["lag"] == 0)
        assert await client.get_memory(wiped, "phone")


@pytest.mark.parametrize("is_copied", [True, False], ids=["copied", "original"])
async def test_copied_data_directories_are_no_regional_majority(tmp_path, is_copied):
    async with run_cluster(tmp_path, **TWO_PAIRS) as cluster:
        region, client = cluster.get_region("r1"), ApiClient(cluster)
        await client.put_memory(region[0], "phone", "555-0100")
        await cluster.wait_until_replicated()
        for replica in region:
            await replica.kill()
            await replica.save_copy()
            replica.start()
        await client.delete_memory(region[0], "phone")
        await cluster.wait_until_replicated()
        await kill_replicas(cluster.replicas)
        for replica in region:
            if is_copied:
                await replica.restore_copy()
            replica.start()
        if is_copied:
            assert not await is_memory_served(cluster, region[0], "phone")
            for replica in cluster.get_region("r2"):
                replica.start()
        assert await client.get_memory(region[0], "phone") is None


async def test_replica_with_salvaged_delete_refuses_reads_and_takes_puts(tmp_path):
    async with run_cluster(tmp_path, **TWO_PAIRS) as cluster:
        damaged, holder = cluster.get_region("r1")
        client = ApiClient(cluster)
        await client.put_memory(damaged, "phone", "555-0100")
        key = await client.create_api_key(damaged, "write")
        await purge_replicas(cluster)
        with isolate_region(cluster, "r1"):
            await client.put_memory(damaged, "corrupt", "corrupt text")
            await client.delete_memory(damaged, "phone")
            await client.revoke_api_key(damaged, key["id"])
            await kill_replicas([damaged, holder])
        corrupt_entries([damaged], "corrupt text")
        damaged.start()
        await client.put_memory(damaged, "drink", "tea")
        revoked_client = ApiClient(cluster, api_key=key["key"])
        responses = [
            await client.send_once(damaged, "GET", "memories/phone"),
            await client.send_once(
                damaged, "PATCH", "memories/phone", {"metadata_patch": {"a": 1}}
            ),
            await revoked_client.send_once(damaged, "PUT", "memories/food", {"text": "rice"}),
        ]
        assert [response.status for response in responses] == [503] * 3
        holder.start()
        assert await client.get_memory(damaged, "phone") is None
