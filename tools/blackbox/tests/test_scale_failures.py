"""The three failures that appear at scale: starved compaction, a long replay, and a rebuild."""

import asyncio
import random

import pytest

from tools.blackbox.driver.faults import SLOW_LINK_BYTES_PER_SECOND, partition_links
from tools.blackbox.driver.probes import write_large_batch
from tools.blackbox.tests.scenario import (
    KIB,
    MIB,
    add_memories,
    create_put,
    isolate_region,
    run_load,
    run_scenario,
    wait_for_results,
    write_until,
)


async def test_starved_compaction_refuses_writes_and_recovers(tmp_path):
    tail_bytes = 128 * KIB
    tuning = {"tail_bytes": tail_bytes, "compaction_bytes_per_second": 20 * KIB}
    async with run_scenario(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        unflushed_sizes = []
        async with run_load(
            cluster, weights={"batch": 4, "put": 2, "delete": 1, "search": 3}
        ) as load:

            async def has_refused_many_writes():
                statuses = filter(None, await cluster.fetch_statuses())
                unflushed_sizes.extend(status["index"]["unflushed_bytes"] for status in statuses)
                return load.count_results("write", "index_backlog") >= 500

            await cluster.wait_until("index_backlog refusals", has_refused_many_writes)
            await wait_for_results(cluster, load, "read")

        # Refusals start at four tails. One more is allowed for writes that were already admitted.
        assert max(unflushed_sizes) <= 5 * tail_bytes
        for replica in cluster.replicas:
            await cluster.wait_for_status(
                replica, "recovery", lambda status: status["index"]["backlog"] < 0.7
            )
            await write_until(cluster, replica, create_put("a", "after the backlog"))


async def test_long_partition_heals_despite_kills_during_replay(tmp_path):
    backlog_count = 1000
    async with run_scenario(
        tmp_path, region_count=2, replicas_per_region=2, tuning={"tail_bytes": 512 * KIB}
    ) as cluster:
        source, _, receiver, _ = cluster.replicas
        links = cluster.get_boundary_links(cluster.get_region("r1"))
        origin = (await cluster.wait_until_ready(source))["origin"]

        async def get_position(replica):
            return (await cluster.wait_until_ready(replica))["watermark"].get(origin, 0)

        async def replay_part_of_backlog():
            """Byte allowances keep the replay unfinished, however fast the machine is."""
            initial_position = await get_position(receiver)

            async def try_advancing():
                cluster.network.silence_links(links, after_bytes=32 * KIB)
                return await get_position(receiver) > initial_position

            await cluster.wait_until("replay progress", try_advancing)
            assert await get_position(receiver) < await get_position(source)

        async with run_load(cluster, operations_per_second=100) as load:
            with partition_links(cluster, links, is_reset=True):
                for replica in (source, receiver):
                    await add_memories(cluster, replica, backlog_count)
                for replica in cluster.replicas:
                    await wait_for_results(cluster, load, "write", count=5, replica=replica)
            cluster.network.silence_links(links)
            for replica in (source, receiver):
                await replay_part_of_backlog()
                await cluster.restart_replica(replica)
                await wait_for_results(cluster, load, "write", count=5, replica=replica)
            cluster.network.heal_links()
            await cluster.wait_until_replicated()

        await cluster.wait_until_replicated()
        await cluster.wait_until("idle links", lambda: are_links_idle(cluster))


async def test_replay_does_not_cause_index_backlog_refusals(tmp_path):
    async with run_scenario(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        receivers = cluster.get_region("r2")
        for replica in receivers:
            # Compaction is slower than the replay, but far faster than the local writes.
            replica.set_tuning({"tail_bytes": MIB, "compaction_bytes_per_second": 2 * MIB})
            await cluster.restart_replica(replica)
        await cluster.wait_until_replicated()
        names = tuple(replica.name for replica in receivers)
        async with run_load(
            cluster, replicas=names, operations_per_second=50, weights={"put": 1}
        ) as load:
            with partition_links(cluster, cluster.get_boundary_links(receivers), is_reset=True):
                await add_memories(cluster, cluster.replicas[0], 8000)
            await cluster.wait_until_replicated()
            await wait_for_results(cluster, load, "write")
    assert load.count_results("write", "index_backlog") == 0


async def test_backlog_crosses_a_slow_link_once(tmp_path):
    async with run_scenario(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        sources, network = cluster.get_region("r1"), cluster.network
        links = cluster.get_inbound_links(cluster.get_region("r2"))

        async def fetch_log_bytes():
            await cluster.wait_until_replicated(sources)
            return (await cluster.wait_until_ready(sources[0]))["counters"]["log_bytes"]

        await cluster.wait_until_replicated()
        with network.limit_bandwidth(links, SLOW_LINK_BYTES_PER_SECOND):
            with isolate_region(cluster, "r2"):
                initial_log_bytes = await fetch_log_bytes()
                for source in sources:
                    await write_large_batch(cluster, source, 2 * MIB)
                backlog_bytes = await fetch_log_bytes() - initial_log_bytes
                initial_link_bytes = network.get_forwarded_bytes(links)
            await cluster.wait_until_replicated()
        link_bytes = network.get_forwarded_bytes(links) - initial_link_bytes
        print(f"{link_bytes / backlog_bytes:.3f} times the backlog of {backlog_bytes} bytes")
        assert link_bytes <= 1.1 * backlog_bytes


async def are_links_idle(cluster):
    """Whether one second passes without a frame, and with no more bytes than heartbeats need."""

    async def fetch_frame_bytes():
        statuses = [await cluster.wait_until_ready(replica) for replica in cluster.replicas]
        return sum(status["counters"]["sent_frame_bytes"] for status in statuses)

    frame_bytes = await fetch_frame_bytes()
    byte_limit = cluster.network.get_forwarded_bytes() + 4 * KIB * len(cluster.network.links)
    await asyncio.sleep(1)
    return (
        cluster.network.get_forwarded_bytes() < byte_limit
        and await fetch_frame_bytes() == frame_bytes
    )


@pytest.mark.parametrize("damage", ["deleted", "corrupted"])
async def test_index_rebuild_survives_a_kill(tmp_path, damage):
    tuning = {
        "tail_bytes": 512 * KIB,
        "segment_bytes": 256 * KIB,
        "compaction_bytes_per_second": 256 * KIB,
        "scrub_bytes_per_second": 64 * MIB,
    }
    async with run_scenario(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        replica = cluster.replicas[0]
        await add_memories(cluster, replica, 2000)
        await cluster.wait_for_status(
            replica, "flush", lambda status: status["index"]["backlog"] < 0.25
        )
        reads = {
            "weights": {"search": 3, "list": 1},
            "replicas": (replica.name,),
            "tenant_count": 16,
        }
        async with run_load(cluster, **reads) as load:
            await wait_for_results(cluster, load, "read", count=100)
            await replica.kill()
            if damage == "deleted":
                await replica.delete_data("index")
            else:
                for path, size in replica.get_file_sizes("index").items():
                    assert replica.flip_bit({path: size}, random.Random(0))

            # At this rate the rebuild cannot finish before the kill.
            replica.set_tuning(tuning | {"compaction_bytes_per_second": KIB})
            await cluster.restart_replica(replica)
            await cluster.wait_for_status(replica, "rebuild", lambda status: status["rebuild"])
            await wait_for_results(cluster, load, "read", count=100)
            assert (await cluster.wait_until_ready(replica))["rebuild"]

            replica.set_tuning(tuning)
            await cluster.restart_replica(replica)
            await cluster.wait_for_status(
                replica,
                "rebuild progress",
                lambda status: not status["rebuild"] or status["rebuild"]["done_bytes"],
            )
            await cluster.restart_replica(replica)
            await cluster.wait_until_ready(replica)
            await cluster.wait_for_rebuild(replica)
            await wait_for_results(cluster, load, "read")
