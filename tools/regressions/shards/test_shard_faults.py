"""Sessions that use several shards through any replica, while replicas and links fail."""

import asyncio
import contextlib
import random

import pytest

from tools.harness.sharded_cluster import run_sharded_cluster
from tools.regressions.shard_history import Memory, Read, Session, Write
from tools.regressions.support import poll_until

SESSION_COUNT = 8
REQUEST_INTERVAL_S = 0.02
# It exceeds the 2 s after which a replica counts a silent peer as unreachable.
FAULT_DURATION_S = 3


async def wait_for_progress(sessions):
    targets = [len(session.reads) + 5 for session in sessions]
    pairs = list(zip(sessions, targets, strict=True))
    assert await poll_until(lambda: all(len(each.reads) >= count for each, count in pairs), 120)


async def restart_replicas(cluster, names, *, deletes_data=False):
    await asyncio.gather(*(cluster.replicas[name].kill() for name in names))
    for name in names:
        if deletes_data:
            await cluster.replicas[name].delete_data()
        cluster.replicas[name].start()


async def inject_faults(cluster, sessions):
    await wait_for_progress(sessions)
    for side in cluster.list_members("s1"), cluster.list_members(region="r1"):
        cluster.network.silence_links(cluster.get_boundary_links(side))
        await asyncio.sleep(FAULT_DURATION_S)
        cluster.network.heal_links()
        await wait_for_progress(sessions)
    with cluster.replicas["r1-1"].pause_process():
        await asyncio.sleep(FAULT_DURATION_S)
    await wait_for_progress(sessions)
    await restart_replicas(cluster, cluster.list_members("s0"))
    await wait_for_progress(sessions)
    await restart_replicas(cluster, ["r2-2"], deletes_data=True)
    await wait_for_progress(sessions)


async def test_reads_of_several_shards_are_exact_under_faults(tmp_path):
    async with run_sharded_cluster(tmp_path, ["m"]) as cluster, asyncio.TaskGroup() as tasks:
        stop = asyncio.Event()
        sessions = [
            Session(cluster, [f"a{index}", f"m{index}"], random.Random(index))
            for index in range(SESSION_COUNT)
        ]
        runs = [tasks.create_task(s.run_workload(stop, REQUEST_INTERVAL_S)) for s in sessions]
        await inject_faults(cluster, sessions)
        stop.set()
        await asyncio.gather(*runs)
        await cluster.wait_until_converged()
        for name in cluster.replicas:
            assert (await cluster.wait_for_success(name, "POST", "/v1/audit"))["ok"]
        # Every write that was acknowledged must be in these reads, which have the session's token.
        for session in sessions:
            for name in cluster.replicas:
                await session.search_until_answered(name)
    assert [violation for session in sessions for violation in session.find_violations()] == []


@pytest.mark.parametrize(
    ("has_token", "ids", "expected_violation"),
    [
        (True, ["old", "new"], None),
        (True, ["old", "new", "unknown"], None),
        (False, ["old", "deleted"], None),
        (True, ["old"], "lacks"),
        (False, ["old"], "lacks"),
        (False, ["old", "deleted", "new"], "has Memory"),
        (True, ["old", "new", "deleted"], "has Memory"),
        (True, ["old", "new", "refused"], "has Memory"),
        (True, ["old", "new", "new"], "repeated or foreign"),
        (True, ["old", "new", "foreign"], "repeated or foreign"),
    ],
)
def test_checker_finds_planted_answers(has_token, ids, expected_violation):
    def build_write(sequence):
        return Write(200, {"origin": "r1-1.0", "sequence": sequence}, sequence)

    session = Session(None, ["a"], random.Random(0))
    session.memories = {
        "old": Memory("a", "s0", build_write(1)),
        "deleted": Memory("a", "s0", build_write(2), build_write(3)),
        "new": Memory("a", "s0", build_write(4)),
        "refused": Memory("a", "s0", Write(503, {}, 5)),
        "unknown": Memory("a", "s0", Write(504, {}, 6)),
    }
    session.reads = [Read("search", 7, has_token, ids, {"s0": {"r1-1.0": 2}})]
    violations = list(session.find_violations())
    assert [expected_violation in each for each in violations] == [True] * bool(expected_violation)


async def test_forwarder_passes_a_whole_region_that_refuses_writes(tmp_path):
    """The forwarder reaches all members of `s1`, but the three of its own region have no peer."""
    async with run_sharded_cluster(tmp_path, ["m"], replicas_per_region=3) as cluster:
        members, refusing = set(cluster.list_members("s1")), cluster.list_members("s1", "r1")
        links = [link for link in cluster.network.links if members.issuperset(link)]
        cluster.network.reset_links(link for link in links if not set(link).isdisjoint(refusing))
        path, body = "/v1/assistants/zoe/memories", {"text": "tea"}
        for name in refusing:
            while (await cluster.send_request(name, "POST", path, body))[0] != 503:
                await asyncio.sleep(0.05)
        receipt = await cluster.wait_for_success("r1-1", "POST", path, body)
        assert receipt["origin"].startswith("r2-")


async def test_removed_replica_forwards_nothing(tmp_path):
    async with run_sharded_cluster(tmp_path, ["m"], 1, replicas_per_region=3) as cluster:
        removal = {"name": "r1-6"}
        await cluster.wait_for_success("r1-2", "POST", "/v1/cluster/members/r1-6/remove", removal)
        for path, body in [
            ("/v1/assistants/ada/memories", {"text": "tea"}),
            ("/v1/count", {"assistants": "all"}),
        ]:
            status, response = await cluster.send_request("r1-6", "POST", path, body)
            assert status == 503
            assert "removed from the cluster" in response["error"]["message"]


async def test_updates_with_an_etag_do_not_wait_for_the_backlog_of_a_heal(tmp_path):
    """The versions are behind a backlog that takes 10 minutes to reach r2."""
    async with run_sharded_cluster(tmp_path, ["m"]) as cluster:
        links = cluster.get_boundary_links(cluster.list_members(region="r1"))
        cluster.network.reset_links(links)
        puts = [{"op": "put", "id": str(index), "text": "x" * 60_000} for index in range(20)]
        for _ in range(50):
            body = {"operations": puts}
            await cluster.wait_for_success("r1-1", "POST", "/v1/assistants/bulk/batch", body)
        etags = {}
        for path in (f"/v1/assistants/a{index}/memories/m" for index in range(8)):
            receipt = await cluster.wait_for_success("r1-1", "PUT", path, {"text": "tea"})
            etags[path] = receipt["etag"]

        with cluster.network.limit_bandwidth(links, 100_000):
            cluster.network.heal_links()
            await cluster.wait_for_ready_peers("r1-1")
            for path, etag in etags.items():
                body, headers = {"text": "coffee"}, {"If-Match": etag}
                receipt = await cluster.wait_for_success("r1-1", "PATCH", path, body, headers)
                assert receipt["origin"].startswith("r1-")


async def test_large_forwarded_batch_crosses_a_slow_link(tmp_path):
    puts = [{"op": "put", "id": str(index), "text": "x" * 60_000} for index in range(50)]
    async with run_sharded_cluster(tmp_path, ["m"], region_count=1) as cluster:
        links = cluster.get_boundary_links(cluster.list_members("s0"))
        request = "POST", "/v1/assistants/zoe/batch", {"operations": puts}
        with cluster.network.limit_bandwidth(links, 500_000):
            status, _ = await cluster.send_request(cluster.list_members("s0")[0], *request)
        assert status == 200


async def test_connected_shard_refuses_a_key_that_was_revoked_during_its_pause(tmp_path):
    async with run_sharded_cluster(tmp_path, ["h", "p"], region_count=1) as cluster:
        revoking, connected, cut_off = (cluster.list_members(each["id"]) for each in cluster.shards)
        key = await cluster.wait_for_success(revoking[0], "POST", "/v1/keys", {"role": "read"})
        headers = {"Authorization": f"Bearer {key['key']}"}
        request = "POST", "/v1/assistants/kim/list", {}, headers
        await cluster.wait_for_success(connected[0], *request)

        def pause_replicas(stack, names):
            for name in names:
                stack.enter_context(cluster.replicas[name].pause_process())

        with contextlib.ExitStack() as later_resumption:
            pause_replicas(later_resumption, connected)
            with contextlib.ExitStack() as earlier_resumption:
                pause_replicas(earlier_resumption, cut_off)
                links = cluster.get_boundary_links(revoking)
                cluster.network.reset_links(links)
                path = f"/v1/keys/{key['id']}/revoke"
                await cluster.wait_for_success(revoking[0], "POST", path, {"id": key["id"]})
                # Only a pause of over 2 s starts a catch-up.
                await asyncio.sleep(2.5)
            for name in cut_off:
                await cluster.wait_for_success(name, "POST", "/v1/assistants/zoe/list", {})
            cluster.network.heal_links(link for link in links if set(link).isdisjoint(cut_off))
        statuses = []
        for name in connected:
            await cluster.wait_for_success(name, "POST", "/v1/assistants/kim/list", {})
            statuses.append((await cluster.send_request(name, *request))[0])
        assert statuses == [401, 401]
