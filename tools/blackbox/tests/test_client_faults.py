"""Late attempts, and a replica without peers."""

import signal

from tools.blackbox.harness.faults import partition_links
from tools.blackbox.tests.scenario import (
    create_put,
    create_session,
    get_code,
    get_until,
    repeat_until,
    run_scenario,
    write_until,
)


async def test_late_attempt_does_not_undo_the_write_after_its_retry(tmp_path):
    async with run_scenario(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        late_replica, _, retry_replica, _ = cluster.replicas
        session = create_session(cluster)
        write = create_put("a", "first")
        with partition_links(cluster, cluster.get_boundary_links(cluster.get_region("r1"))):
            # A distant deadline lets the late attempt commit instead of being refused.
            bounds = {"not_after": cluster.transport.get_cluster_time_ns() + 9 * 10**9}
            retry = await session.send_write(write, [retry_replica.name] * 1000, in_doubt=bounds)
            assert get_code(retry) == "ok"
            await write_until(cluster, retry_replica, create_put("a", "second"), session=session)
            late_session, late_bounds = create_session(cluster), bounds | {"is_late": True}
            await repeat_until(
                cluster,
                "ok",
                lambda: late_session.send_attempt(write, late_replica.name, late_bounds),
            )

            expired = {"not_after": cluster.transport.get_cluster_time_ns() - 10**9}
            await repeat_until(
                cluster,
                "not_after_exceeded",
                lambda: session.send_attempt(
                    create_put("a", "expired"), late_replica.name, expired
                ),
            )
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:
            assert (await get_until(cluster, replica, "a"))["text"] == "second"


async def test_attempt_without_bounds_is_refused_after_a_pause(tmp_path):
    async with run_scenario(tmp_path) as cluster:
        paused, other, _ = cluster.replicas
        session = create_session(cluster)
        write = create_put("a", "first")
        paused.send_signal(signal.SIGSTOP)
        await cluster.wait_until_unreachable(other, paused)
        assert get_code(await session.send_attempt(write, paused.name, {})) == "no_response"
        await write_until(cluster, other, write, session=session)
        await write_until(cluster, other, create_put("a", "second"), session=session)
        await cluster.resume_replica(paused)
        await write_until(cluster, paused, create_put("b", "after the queued attempt"))
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:
            assert (await get_until(cluster, replica, "a"))["text"] == "second"


async def test_isolated_replica_refuses_writes_and_serves_reads(tmp_path):
    async with run_scenario(tmp_path) as cluster:
        isolated, *peers = cluster.replicas
        session = create_session(cluster)
        await write_until(cluster, isolated, create_put("a", "before"), session=session)
        with partition_links(cluster, cluster.get_boundary_links([isolated])):
            for peer in peers:
                await cluster.wait_until_unreachable(isolated, peer)
            await write_until(cluster, isolated, create_put("a", "refused"), "no_peer")
            await write_until(cluster, peers[0], create_put("a", "during"), session=session)
            assert (await get_until(cluster, isolated, "a"))["text"] == "before"
            await get_until(cluster, isolated, "a", "behind_token", session)
        assert (await get_until(cluster, isolated, "a", session=session))["text"] == "during"
