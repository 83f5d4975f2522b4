"""Acknowledged writes that only a removed or forgotten member holds."""

from tools.blackbox.driver.faults import partition_links
from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.entry_loss import list_losses
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.member_changes import (
    is_acknowledged,
    try_remove_member,
    try_start_new_member,
)
from tools.regressions.support import ApiClient, kill_replicas, run_cli, run_cluster

REMOVAL_TIMEOUT_S = 1


async def try_put_memory(cluster, replica):
    return await is_acknowledged(cluster, replica, "PUT", "memories/drink", {"text": "tea"})


@mark_known_issue("the entries of a removed replica that returns are discarded without a report")
async def test_write_of_forcibly_removed_region_arrives_or_is_reported(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        member, _, writer, _ = cluster.replicas
        client = ApiClient(cluster)
        with isolate_region(cluster, "r2"):
            await client.put_memory(writer, "drink", "tea")
            for replica in cluster.get_region("r2"):
                await cluster.run_until_success(
                    member, "cluster", "remove", replica.name, "--mode=force"
                )

        async def assert_write_is_held_or_reported():
            assert await client.get_memory(member, "drink") or await list_losses(cluster, member)

        await wait_for_promise(assert_write_is_held_or_reported)


async def test_removed_region_reports_its_writes_and_a_backup_recovers_them(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        member, restored, *removed = cluster.replicas
        client, backup_path = ApiClient(cluster), tmp_path / "removed.backup"
        await client.put_memory(removed[0], "seat", "window")
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            await client.put_memory(removed[0], "drink", "tea")
            await client.delete_memory(removed[0], "seat")
            for replica in removed:
                await cluster.run_until_success(
                    member, "cluster", "remove", replica.name, "--mode=force"
                )
        cluster.replicas = [member, restored]

        async def are_writes_reported():
            responses = [await client.send_once(each, "GET", "memories/drink") for each in removed]
            return all("lack 2 of its log entries" in str(each.body) for each in responses)

        await cluster.wait_until("reports of the removed replicas", are_writes_reported)
        await cluster.run_until_success(
            removed[1], "backup", "create", str(backup_path), "--allow-stale"
        )
        await cluster.wait_until_replicated()
        await restored.kill()
        await restored.delete_data()
        config_argument = f"--config={restored.directory / 'replica.toml'}"
        result = await run_cli(cluster, None, "restore", "replica", backup_path, config_argument)
        assert result.returncode == 0, result.stderr
        restored.start()
        await cluster.wait_until_replicated()
        assert await client.list_ids(member) == ["drink"]


async def test_restore_refuses_backup_that_removes_the_remaining_members(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        restored, member, source, _ = cluster.replicas
        backup_path = str(tmp_path / "removed.backup")
        await kill_replicas([restored, member])
        await cluster.run_until_success(source, "cluster", "remove", member.name, "--mode=force")
        await cluster.run_until_success(source, "backup", "create", backup_path, "--allow-stale")
        await restored.delete_data()
        config_argument = f"--config={restored.config_path}"
        result = await run_cli(cluster, None, "restore", "replica", backup_path, config_argument)
        assert result.returncode == 1, result
        assert f"removes {member.name}" in result.stderr, result


# The first removal succeeds only within the 2 s in which the silent `writer` counts as ready.
async def test_removal_of_unreachable_members_keeps_acknowledged_write(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        member, _, writer, second_copy = cluster.replicas
        await second_copy.kill()
        for replica in cluster.replicas[:3]:
            await cluster.wait_until_unreachable(replica, second_copy)
        # The confirmation follows the report of `writer` that it has lost `second_copy`.
        await ApiClient(cluster).put_memory(member, "seat", "window", durability="region")
        links = cluster.get_boundary_links([writer, second_copy])
        with partition_links(cluster, links):
            await try_remove_member(cluster, second_copy, "unreachable", REMOVAL_TIMEOUT_S)
            # A start waits for 10 s for silent members.
            cluster.network.reset_links(links)
            second_copy.start()
            await ApiClient(cluster).put_memory(writer, "drink", "tea")
            for replica in cluster.get_region("r1"):
                await cluster.wait_until_unreachable(replica, writer)
            await try_remove_member(cluster, writer, "unreachable", REMOVAL_TIMEOUT_S)

        async def assert_write_is_held():
            assert await ApiClient(cluster).get_memory(member, "drink")

        await wait_for_promise(assert_write_is_held)


@mark_known_issue("a member is a second copy before all hold its addition", is_deterministic=False)
async def test_read_does_not_silently_miss_write_of_forgotten_member(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        writer, peer, uninformed = older_members = list(cluster.replicas)
        await uninformed.kill()
        if not (added := await try_start_new_member(cluster, "r1-4")):
            return
        await peer.kill()
        is_written = await try_put_memory(cluster, writer)
        await kill_replicas([writer, added])
        await writer.delete_data()
        await peer.delete_data()
        for replica in older_members:
            replica.start()
        response = await ApiClient(cluster).send_until_final(uninformed, "GET", "memories/drink")
        with check_promise():
            assert not is_written or response.code == "ok" or "unreached_replicas" in response.body
