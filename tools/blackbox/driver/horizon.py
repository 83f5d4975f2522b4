"""Waits for the expiry of tombstones, and stops it."""

import uuid

from tools.blackbox.driver.cluster_audit import record_cluster_audit
from tools.blackbox.driver.session import Session, Write
from tools.harness.cluster import DEFAULT_TUNING, Cluster

ASSISTANT = "horizon-probe"


async def wait_for_drop(cluster: Cluster) -> bool:
    """Deletes a new id, and waits until no replica has that tombstone in its trace."""
    memory_id = uuid.uuid4().hex
    session = Session(f"horizon.{memory_id}", cluster.transport, cluster.recorder)
    write = Write("delete", ASSISTANT, memory_id, [{"op": "delete", "id": memory_id}])
    names = [replica.name for replica in cluster.replicas]

    async def try_deleting() -> bool:
        return bool((await session.send_write(write, names))["status"] == 200)

    async def is_dropped() -> bool:
        for name in names:
            event = await session.send_read("trace", name, [ASSISTANT], {"id": memory_id})
            if event["status"] != 404:
                return False
        return True

    await cluster.wait_until(f"delete of {memory_id}", try_deleting)
    await cluster.wait_until(f"drop of the tombstone of {memory_id}", is_dropped)
    return True


async def stop_checkpoints(cluster: Cluster) -> None:
    """Restarts all replicas with the default retention, so that their watermarks stay constant."""
    # The restarts would hide a difference between the replicas that exists only in RAM.
    await cluster.wait_until_replicated()
    await record_cluster_audit(cluster, cluster.replicas[0])
    name = "tombstone_retention_seconds"
    for replica in cluster.replicas:
        replica.set_tuning(cluster.options.tuning | {name: DEFAULT_TUNING[name]})
    await cluster.wait_until_replicated()
    await cluster.restart_in_turn()
