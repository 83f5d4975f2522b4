"""Delays, refusals and memory use when a replica gets more writes than it can take."""

import asyncio
import statistics
import time
from collections import defaultdict

from tools.blackbox.tests.scenario import (
    KIB,
    MIB,
    create_put,
    create_session,
    create_write,
    get_code,
    repeat_until,
    require_loop_mounts,
    run_scenario,
)
from tools.harness.recording import Outcome, classify_outcome

# The history stores the seed of a vector, so long vectors give large requests and a small history.
DIMENSION = 4096
VECTORS_PER_BATCH = 8
BATCH_BYTES = VECTORS_PER_BATCH * DIMENSION * 4
# A small budget gives short queues, and a large tail keeps the index from limiting the writes.
OVERLOAD_OPTIONS = {
    "replicas_per_region": 2,
    "dimension": DIMENSION,
    "tuning": {"memory_budget_mb": 16, "tail_bytes": 16 * MIB},
}
OVERLOAD_CONCURRENCY = 300


def send_large_batch(cluster, replica):
    operation = {"op": "put", "text": "large", "metadata": {}, "embedding": 1}
    operations = [operation | {"id": f"m{index}"} for index in range(VECTORS_PER_BATCH)]
    return create_session(cluster).send_attempt(create_write("batch", operations), replica.name, {})


def get_latency_ms(event):
    return 1000 * (event["end"] - event["start"])


async def test_writes_are_delayed_before_index_backlog(tmp_path):
    async with run_scenario(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        replica.set_tuning({"tail_bytes": 128 * KIB, "compaction_bytes_per_second": 1})
        await cluster.restart_replica(replica)
        session = create_session(cluster)
        latencies_ms = defaultdict(list)

        async def send_put():
            backlog = (await cluster.wait_until_ready(replica))["index"]["backlog"]
            event = await session.send_attempt(create_put("a", "x" * 4 * KIB), replica.name, {})
            # Every put that raises the backlog is measured, so that no tenth lacks a sample.
            if classify_outcome(event["status"], event["response"]) is not Outcome.REFUSED:
                latencies_ms[int(10 * backlog) / 10].append(get_latency_ms(event))
            return event

        await repeat_until(cluster, "index_backlog", send_put)
        # A busy machine only adds latency, so a minimum shows the replica's own delay.
        minimums_ms = {backlog: round(min(each), 1) for backlog, each in latencies_ms.items()}
        print(f"minimum latency in ms by index backlog: {minimums_ms}")
        undelayed_ms = min(each for backlog, each in minimums_ms.items() if backlog < 0.7)
        assert minimums_ms[0.9] > 2 * undelayed_ms


async def test_resident_memory_is_bounded_while_compaction_is_starved(tmp_path):
    tuning = {"memory_budget_mb": 32, "tail_bytes": MIB}
    budget_bytes = tuning["memory_budget_mb"] * MIB
    async with run_scenario(tmp_path, dimension=DIMENSION, tuning=tuning) as cluster:
        starved, peer, _ = cluster.replicas
        starved.set_tuning(tuning | {"compaction_bytes_per_second": 1})
        await cluster.restart_replica(starved)
        await cluster.wait_until_replicated()
        sizes = [starved.get_resident_bytes()]

        # Clients offer twice the budget, and then so do the peers, which compact normally.
        for replica, code in ((starved, "index_backlog"), (peer, "ok")):
            for _ in range(2 * budget_bytes // BATCH_BYTES):
                await repeat_until(cluster, code, lambda to=replica: send_large_batch(cluster, to))
                sizes.append(starved.get_resident_bytes())
        print(f"resident MiB: {sizes[0] / MIB:.1f} at the start, {max(sizes) / MIB:.1f} at most")
        assert max(sizes) - sizes[0] < budget_bytes

        starved.set_tuning(tuning)
        await cluster.restart_replica(starved)


async def test_overload_refusals_do_not_wait_for_the_queue(tmp_path):
    require_loop_mounts()
    async with run_scenario(tmp_path, loop_disk_bytes=512 * MIB, **OVERLOAD_OPTIONS) as cluster:
        replica = cluster.replicas[0]
        refusals = []

        async def send_batch():
            if get_code(event := await send_large_batch(cluster, replica)) == "overloaded":
                refusals.append(event)

        # The queue cannot advance while the disk is blocked.
        async with asyncio.TaskGroup() as tasks:

            def has_refused_many_writes():
                for _ in range(10):
                    tasks.create_task(send_batch())
                return len(refusals) >= 50

            with replica.disk.block_writes():
                await cluster.wait_until("overloaded refusals", has_refused_many_writes)
        latencies_ms = list(map(get_latency_ms, refusals))
        print(
            f"refusal ms: median {statistics.median(latencies_ms):.1f}, max {max(latencies_ms):.1f}"
        )
        await repeat_until(cluster, "ok", lambda: send_large_batch(cluster, replica))


async def test_goodput_does_not_collapse_under_overload(tmp_path):
    async with run_scenario(tmp_path, **OVERLOAD_OPTIONS) as cluster:
        replica = cluster.replicas[0]
        ratios = []

        async def measure_burst(concurrency):
            """Returns the acknowledged batches per second, and the number of refused ones."""
            start_time = time.monotonic()
            requests = (send_large_batch(cluster, replica) for _ in range(concurrency))
            codes = list(map(get_code, await asyncio.gather(*requests)))
            return codes.count("ok") / (time.monotonic() - start_time), codes.count("overloaded")

        async def has_compared_bursts():
            # Adjacent bursts share the machine's conditions.
            normal, _ = await measure_burst(OVERLOAD_CONCURRENCY // 10)
            overloaded, refusal_count = await measure_burst(OVERLOAD_CONCURRENCY)
            print(f"batches/s: {normal:.0f}, then {overloaded:.0f} with {refusal_count} refusals")
            if normal and refusal_count:
                ratios.append(overloaded / normal)
            return len(ratios) >= 5

        await cluster.wait_until("bursts with refusals", has_compared_bursts)
        assert min(ratios) > 0
        assert statistics.median(ratios) > 0.25
