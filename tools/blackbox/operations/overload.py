"""Sends one replica more than it can store. The usual checkers verify each recorded outcome."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator

from tools.blackbox.driver.faults import FaultInjector
from tools.blackbox.driver.probes import (
    LARGE_TEXT_BYTES,
    send_write,
    wait_for_read,
    wait_for_write,
)
from tools.harness.cluster import Cluster
from tools.harness.recording import Json
from tools.harness.replica import Replica

REFUSAL_COUNT = 10
# Three times the memory budget of `fill_queue`, which no queue or backlog may exceed.
MAX_REQUEST_COUNT = 800


async def fill_queue(injector: FaultInjector) -> bool:
    """The queue cannot advance while the disk is blocked, so a refusal did not wait for it."""
    cluster, target = injector.cluster, await prepare_target(injector)
    assert target.disk is not None
    async with override_tuning(cluster, target, {"memory_budget_mb": 16, "tail_bytes": 16 << 20}):
        with target.disk.block_writes():
            await send_until_refused(cluster, target, "overloaded", concurrency=200)
        await injector.sleep_interval(1.0)
    return True


async def starve_compaction(injector: FaultInjector) -> bool:
    cluster, target = injector.cluster, await prepare_target(injector)
    tuning = {"compaction_bytes_per_second": 1, "tail_bytes": 4 << 20}
    async with override_tuning(cluster, target, tuning):
        await send_until_refused(cluster, target, "index_backlog", concurrency=20)
        await wait_for_read(cluster, target)
        await injector.sleep_interval(1.0)
    return True


async def prepare_target(injector: FaultInjector) -> Replica:
    """A repair or a rebuild could not finish during the overload, and may refuse requests."""
    await injector.wait_for_repairs()
    await injector.cluster.wait_for_rebuild(injector.target)
    return injector.target


@contextlib.asynccontextmanager
async def override_tuning(cluster: Cluster, replica: Replica, tuning: Json) -> AsyncIterator[None]:
    replica.set_tuning(cluster.options.tuning | tuning)
    await cluster.restart_replica(replica)
    await wait_for_write(cluster, replica)
    yield
    replica.set_tuning(cluster.options.tuning)
    await cluster.restart_replica(replica)


async def send_until_refused(
    cluster: Cluster, replica: Replica, code: str, concurrency: int
) -> None:
    counts: Counter[str] = Counter()
    while counts[code] < REFUSAL_COUNT and counts.total() < MAX_REQUEST_COUNT:
        puts = (
            send_write(cluster, replica, text_bytes=LARGE_TEXT_BYTES) for _ in range(concurrency)
        )
        counts.update(event["code"] for event in await asyncio.gather(*puts))
    cluster.recorder.record_control(
        "overload", replica=replica.name, code=code, result_counts=counts
    )
