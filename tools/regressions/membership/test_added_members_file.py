"""`replica.members` must name the members that the cluster has, and no others."""

import shutil

import pytest

from tools.regressions.membership.test_member_changes import MEMBERS_PATH, describe_absent_member
from tools.regressions.support import ApiClient, kill_replicas, run_cli, run_cluster


async def list_peer_names(cluster, replica):
    status = await cluster.wait_for_status(replica, "status", bool)
    return [peer["name"] for peer in status["peers"]]


async def test_restored_cluster_ignores_added_members_of_earlier_cluster(tmp_path):
    backup, saved_file = tmp_path / "backup", tmp_path / "replica.members"
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, client = cluster.replicas[1], ApiClient(cluster)
        await client.put_memory(replica, "drink", "tea")
        await cluster.run_until_success(replica, "backup", "create", backup)
        await client.send_until_ok(replica, "POST", MEMBERS_PATH, describe_absent_member("r1-3"))
        path = replica.directory / "replica.members"
        await cluster.wait_until("file of added members", path.exists)
        shutil.copy(path, saved_file)

    (directory := tmp_path / "restored").mkdir()
    async with run_cluster(directory, replicas_per_region=2, backup=backup) as cluster:
        first, second = cluster.replicas
        # A host of the old cluster: `data` was moved away, and the new files were copied.
        await kill_replicas([second])
        await second.delete_data()
        shutil.copy(saved_file, second.directory)
        second.start()
        assert await list_peer_names(cluster, second) == [first.name]


async def test_lost_addition_ends_on_all_replicas_or_on_none(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        origin, peer = cluster.replicas
        client, links = ApiClient(cluster), cluster.get_boundary_links([origin])
        await client.put_memory(origin, "drink", "tea")
        await cluster.wait_until_replicated()
        await cluster.wait_until_connected()
        cluster.network.silence_links(links)
        response = await client.send_once(
            origin, "POST", MEMBERS_PATH, describe_absent_member("r1-3")
        )
        assert response.code == "replication_timeout"
        await origin.kill()
        await peer.kill()
        await origin.delete_data()
        cluster.network.heal_links()
        for replica in cluster.replicas:
            replica.start()
        names = [await list_peer_names(cluster, replica) for replica in cluster.replicas]
        assert names == [[peer.name], [origin.name]]


async def test_lost_removal_keeps_the_added_member(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        origin, peer = cluster.replicas
        client, path = ApiClient(cluster), origin.directory / "replica.members"
        await client.send_until_ok(origin, "POST", MEMBERS_PATH, describe_absent_member("r1-3"))
        await cluster.wait_until("file of added members", path.exists)
        with peer.pause_process():
            body = {"name": "r1-3", "mode": "force"}
            response = await client.send_once(origin, "POST", f"{MEMBERS_PATH}/r1-3/remove", body)
            # On a slow machine, `origin` can notice the pause before the request arrives.
            assert response.code in ("replication_timeout", "no_peer")
            await origin.kill()
            await origin.delete_data()
            origin.start()
            assert await list_peer_names(cluster, origin) == [peer.name, "r1-3"]


@pytest.mark.parametrize(("intact", "corrupt"), [('"r1"', '"r3"'), ('"r1-3"', '"r1-7"')])
async def test_corrupt_members_file_changes_no_member(tmp_path, intact, corrupt):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster)
        member = describe_absent_member("r1-3") | {"region": "r1"}
        await client.send_until_ok(replica, "POST", MEMBERS_PATH, member)
        path = replica.directory / "replica.members"
        await cluster.wait_until("file of added members", path.exists)
        await replica.kill()
        content = path.read_text()
        assert intact in content
        path.write_text(content.replace(intact, corrupt))
        replica.start()
        status = await cluster.wait_until_ready(replica)
        regions = {peer["name"]: peer["region"] for peer in status["peers"]}
        assert regions == {"r1-2": "r1", "r1-3": "r1"}
        await cluster.wait_until("rewritten file", lambda: path.read_text() == content)


async def test_restore_refuses_backup_that_removes_added_member(tmp_path):
    backup = tmp_path / "backup"
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        (source, target), client = cluster.replicas, ApiClient(cluster)
        await client.send_until_ok(source, "POST", MEMBERS_PATH, describe_absent_member("r1-3"))
        path = target.directory / "replica.members"
        await cluster.wait_until("file of added members", path.exists)
        content = path.read_text()
        await cluster.run_until_success(source, "cluster", "remove", "r1-3", "--mode=force")
        await cluster.run_until_success(source, "backup", "create", backup)
        await target.kill()
        await target.delete_data()
        # A member beyond a partition would have kept this file.
        path.write_text(content)
        arguments = ("restore", "replica", backup, "--config", target.config_path)
        assert "removes r1-3" in (await run_cli(cluster, None, *arguments)).stderr
        path.write_text(content.partition("[[members]]")[0] + "members = []")
        result = await run_cli(cluster, None, *arguments)
        assert result.returncode == 0, result.stderr
