"""`compact --wait` confirmed an erasure while dead content was in a file, or could return."""

import asyncio
import contextlib
import shutil
from collections import Counter

import pytest

from tools.regressions.entry_loss import lose_entries_with_rows, lose_unflushed_entry
from tools.regressions.mock_replica import serve_mock_replica
from tools.regressions.support import ApiClient, purge_replicas, run_cli, run_cluster

SECRET = "the door code is 4711"


def find_secret(cluster):
    return [
        f"{replica.name}/{name}"
        for replica in cluster.replicas
        for name in replica.find_files(SECRET.encode())
    ]


async def test_an_update_of_a_lagging_member_is_erased_everywhere(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        (eraser, neighbour, patcher, _), client = cluster.replicas, ApiClient(cluster)
        await client.put_memory(eraser, "door", SECRET)
        await cluster.wait_until_replicated()
        cluster.network.silence_links(cluster.get_boundary_links([eraser, neighbour]))
        await client.erase_assistant(eraser)
        command = asyncio.create_task(run_cli(cluster, eraser, "compact", "--wait"))
        # A command that does not wait for all members has confirmed the eraser's region by now.
        await asyncio.wait([command], timeout=3)
        await client.patch_memory(patcher, "door", {"metadata_patch": {"seen": True}})
        cluster.network.heal_links()
        result = await command
        assert result.returncode == 0, result.stderr
        assert find_secret(cluster) == []


async def test_the_files_of_a_killed_restore_are_erased(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        (writer, restored), client = cluster.replicas, ApiClient(cluster)
        await client.put_memory(writer, "door", SECRET)
        await cluster.wait_until_replicated()
        await restored.kill()
        directory = restored.data_directory
        shutil.copytree(directory / "log", directory / "restore.partial/log")
        await cluster.restart_replica(restored)
        await client.erase_assistant(writer)
        result = await run_cli(cluster, writer, "compact", "--wait")
        assert result.returncode == 0, result.stderr
        assert find_secret(cluster) == []


async def test_the_temporary_files_of_failed_jobs_are_erased(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster)
        await client.put_memory(replica, "door", SECRET)
        # A job leaves such a file if its removal fails too.
        for directory in "log", "index":
            (replica.data_directory / directory / f"{0:016x}-{1:016x}.tmp").write_text(SECRET)
        await client.erase_assistant(replica)
        result = await run_cli(cluster, replica, "compact", "--wait")
        assert result.returncode == 0, result.stderr
        assert find_secret(cluster) == []


async def test_a_removed_replica_among_the_urls_delays_no_erasure(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        (replica, _, removed), client = cluster.replicas, ApiClient(cluster)
        path = f"/v1/cluster/members/{removed.name}/remove"
        await client.send_until_ok(replica, "POST", path, {"name": removed.name, "mode": "drain"})
        await client.put_memory(replica, "door", SECRET)
        await client.erase_assistant(replica)
        url = f"--url={cluster.transport.endpoints.urls[removed.name]}"
        result = await run_cli(cluster, replica, "compact", "--wait", "--wait-timeout=60", url)
        assert result.returncode == 0, result.stderr
        assert f"{removed.name} was removed" in result.stderr
        assert find_secret(cluster) == []


async def test_a_removed_replica_that_is_cut_off_delays_no_erasure(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        (removed, replica, _), client = cluster.replicas, ApiClient(cluster)
        cluster.network.reset_links(cluster.get_boundary_links([removed]))
        path = f"/v1/cluster/members/{removed.name}/remove"

        async def is_removed():
            body = {"name": removed.name, "mode": "force"}
            return (await client.send_until_final(replica, "POST", path, body)).code == "ok"

        # The removal is refused until all members have noticed the partition.
        await cluster.wait_until("the forced removal", is_removed)
        url = f"--url={cluster.transport.endpoints.urls[removed.name]}"
        result = await run_cli(cluster, replica, "compact", "--wait", url)
        assert result.returncode == 0, result.stderr
        assert f"{removed.name} was removed" in result.stderr


class MockMembers:
    """Members with scripted statuses. The compaction of r1-2 ends after that of r1-1."""

    def __init__(self, status):
        self.statuses = {
            name: status | {"name": name, "origin": f"{name}.{1:016x}", "compaction": None}
            for name in ("r1-1", "r1-2", "r1-3")
        }
        self.peer_template = status["peers"][0]
        self.names, self.urls = ["r1-1", "r1-2"], {}
        self.compaction_counts = Counter()
        self.losses = []
        self.has_first_finished = False
        self.after_first_compaction = lambda: None

    def build_response(self, name, path):
        if path != "/v1/status":
            self.compaction_counts[name] += path == "/v1/compact"
            return {"ok": True, "losses": self.losses, "members": [], "removed": []}
        peers = [self.peer_template | {"name": each, "url": self.urls[each]} for each in self.names]
        status = self.statuses[name] | {"peers": [each for each in peers if each["name"] != name]}
        if self.compaction_counts[name] and not self.has_first_finished:
            if name != "r1-1":
                return status | {"compaction": {"done_bytes": 0, "total_bytes": 1}}
            self.has_first_finished = True
            self.after_first_compaction()
        return status

    async def run_compact(self, cluster):
        async with contextlib.AsyncExitStack() as stack:
            for name in self.statuses:
                server = serve_mock_replica(lambda path, name=name: self.build_response(name, path))
                self.urls[name] = await stack.enter_async_context(server)
            return await run_cli(cluster, None, "compact", "--wait", f"--url={self.urls['r1-1']}")


@pytest.fixture
async def cluster(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        yield cluster


@pytest.fixture
async def members(cluster):
    return MockMembers(await cluster.wait_until_ready(cluster.replicas[0]))


async def test_a_member_that_restarts_after_its_compaction_compacts_again(cluster, members):
    status = members.statuses["r1-1"]
    members.after_first_compaction = lambda: status.update(origin=f"r1-1.{2:016x}")
    result = await members.run_compact(cluster)
    assert (result.returncode, members.compaction_counts["r1-1"]) == (0, 2), result.stderr


async def test_a_member_that_is_added_meanwhile_is_compacted(cluster, members):
    members.after_first_compaction = lambda: members.names.append("r1-3")
    result = await members.run_compact(cluster)
    assert (result.returncode, members.compaction_counts["r1-3"]) == (0, 1), result.stderr


@pytest.mark.parametrize("lose_entry", [lose_entries_with_rows, lose_unflushed_entry])
async def test_content_that_a_lost_put_had_overwritten_is_not_confirmed(cluster, lose_entry):
    client, writer = ApiClient(cluster), cluster.replicas[0]
    await purge_replicas(cluster)
    for text in (SECRET, "redacted text"):
        await client.put_memory(writer, "code", text)
    await lose_entry(cluster, "redacted text")
    result = await run_cli(cluster, writer, "compact", "--wait")
    assert find_secret(cluster)
    assert (result.returncode, result.stdout.count("not confirmed")) == (1, 2), result.stderr
    assert "may have left deleted or overwritten content" in result.stderr

    await client.put_memory(writer, "code", "redacted again")
    result = await run_cli(cluster, writer, "compact", "--wait")
    assert (result.returncode, find_secret(cluster)) == (0, []), result.stderr


async def test_only_a_loss_that_can_have_left_content_prevents_the_confirmation(cluster, members):
    loss = {
        "id": "lost-entry",
        "origin": members.statuses["r1-1"]["origin"],
        "first_sequence": 2,
        "last_sequence": 2,
        "message": "an entry was lost",
    }
    for operation, assistant, memory_id, is_verified, is_superseded, expected_status in [
        ("delete", "ada", "code", True, False, 1),
        ("erase", "ada", None, True, False, 1),
        (None, None, None, False, False, 1),
        ("delete", "ada", "code", False, True, 0),
        ("add", "ada", "code", True, False, 0),
        ("add", "ada", "code", False, False, 1),
        ("delete", None, None, True, False, 0),
    ]:
        names = {"op": operation, "assistant": assistant, "memory_id": memory_id}
        members.losses = [loss | names | {"verified": is_verified, "superseded": is_superseded}]
        result = await members.run_compact(cluster)
        assert result.returncode == expected_status, (members.losses, result.stderr)
        assert ("loss lost-entry may have left" in result.stderr) == bool(expected_status)
