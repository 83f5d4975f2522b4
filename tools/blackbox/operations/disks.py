"""A disk that stays full, and corruption of every copy of an entry."""

import asyncio
import time

from tools.blackbox.checks.disks import STALE_READ_LIMIT_S
from tools.blackbox.driver.faults import FaultInjector
from tools.blackbox.driver.probes import LARGE_TEXT_BYTES, try_read, wait_for_write
from tools.blackbox.operations.overload import prepare_target, send_until_refused
from tools.harness.cluster import Cluster
from tools.harness.recording import Json, Watermark, is_covered
from tools.harness.replica import Replica


async def fill_disk(injector: FaultInjector) -> bool:
    cluster, target = injector.cluster, await prepare_target(injector)
    assert target.disk is not None
    await asyncio.to_thread(target.disk.fill_free_space)
    await send_until_refused(cluster, target, "disk_full", concurrency=10)
    await observe_stall(cluster, target, injector.rng.uniform(1, 10))
    await asyncio.to_thread(target.disk.release_space)
    await wait_for_write(cluster, target)
    return True


async def observe_stall(cluster: Cluster, replica: Replica, duration_s: float) -> None:
    """Offers `replica` entries that do not fit, until `duration_s` after it fails `/readyz`."""
    assert replica.disk is not None
    peer = next(each for each in cluster.replicas if each is not replica)
    offered: Watermark = {}
    start, unready_time = time.monotonic(), None
    while time.monotonic() < (unready_time or start + STALE_READ_LIMIT_S) + duration_s:
        if is_covered(offered, (await cluster.fetch_status(replica)).get("watermark", {})):
            # The log had preallocated space, or a merge has freed some.
            await asyncio.to_thread(replica.disk.fill_free_space)
            receipt = (await wait_for_write(cluster, peer, text_bytes=LARGE_TEXT_BYTES))["response"]
            offered = {receipt["origin"]: receipt["sequence"]}
            start, unready_time = time.monotonic(), None
        status, _ = await cluster.transport.send_request(replica.name, "GET", "/readyz")
        unready_time = (unready_time or time.monotonic()) if status == 503 else None
        await try_read(cluster, replica)
        await asyncio.sleep(0.05)
    cluster.recorder.record_control(
        "stall", replica=replica.name, start=start, unready_time=unready_time, watermark=offered
    )


async def corrupt_all_copies(injector: FaultInjector) -> bool:
    """The checkers verify that the load's entries around the corrupt one survive."""
    cluster = injector.cluster
    await injector.wait_for_repairs()
    memory_id = f"corrupt-{injector.rng.getrandbits(64)}"
    event = await wait_for_write(cluster, injector.target, "put", memory_id)
    await injector.sleep_interval()
    await cluster.wait_until_replicated()
    await cluster.wait_until_recorded(injector.target)
    # A running replica could repair its copy from one that is still intact.
    await asyncio.gather(*(replica.kill() for replica in cluster.replicas))
    destroy_entry(cluster, cluster.replicas, event["operations"][0]["text"], event["response"])
    for replica in cluster.replicas:
        await cluster.restart_replica(replica)
    await injector.run_disrupted(wait_for_loss(cluster))
    await accept_loss(cluster, event["response"])
    return True


def destroy_entry(cluster: Cluster, holders: list[Replica], text: str, receipt: Json) -> None:
    """Flips a bit of `text` in the logs of `holders`, which are stopped."""
    for replica in holders:
        if not (copies := replica.find_in_log(text.encode())):
            raise RuntimeError(f"the log of {replica.name} does not have the text {text!r}")
        for path, offset in copies:
            replica.flip_bit_at(path, offset)
    cluster.has_unlisted_entries = True
    cluster.recorder.record_control(
        "destroyed_entry", origin=receipt["origin"], sequence=receipt["sequence"]
    )


async def wait_for_loss(cluster: Cluster) -> None:
    for replica in cluster.replicas:
        await cluster.wait_for_status(replica, "lost entry", lambda each: each["lost_entry_count"])
    await cluster.wait_until_replicated()
    cluster.recorder.record_control("loss_declared")


async def accept_loss(cluster: Cluster, *receipts: Json) -> None:
    """Records what each replica reports before and after the operator's acceptance."""
    # An audit also reports a corrupt copy, until its replica has rewritten that segment.
    for replica in cluster.replicas:
        await cluster.wait_for_status(
            replica, "repair", lambda status: not status["counters"]["damage_pending_count"]
        )
    entry_ids = [(receipt["origin"], receipt["sequence"]) for receipt in receipts]
    losses = await record_loss_reports(cluster, entry_ids)
    body = {"ids": [loss["id"] for loss in losses]}
    await cluster.send_until_accepted(cluster.replicas[0], "POST", "/v1/losses/accept", body)
    origin = (await cluster.wait_until_ready(cluster.replicas[0]))["origin"]
    for _ in losses:
        cluster.recorder.record_control("unlisted_entry", origin=origin)
    await record_loss_reports(cluster, [])


async def record_loss_reports(cluster: Cluster, entry_ids: list[tuple[str, int]]) -> list[Json]:
    await cluster.wait_until_replicated()
    losses: list[Json] = []
    for replica in cluster.replicas:
        losses = (await cluster.send_until_accepted(replica, "GET", "/v1/losses"))["losses"]
        cluster.recorder.record_control(
            "loss_report",
            replica=replica.name,
            unaccepted_entry_ids=entry_ids,
            losses=losses,
            lost_entry_count=(await cluster.wait_until_ready(replica))["lost_entry_count"],
            audit=await cluster.post_until_accepted(replica, "/v1/audit"),
        )
    return losses
