"""An erasure and a cluster audit while other faults occur, and a rolling restart."""

import asyncio
from collections import defaultdict

from tools.blackbox.driver.faults import FaultInjector
from tools.blackbox.driver.probes import wait_for_write
from tools.harness.cluster import combine_watermarks
from tools.harness.file_scan import find_markers

AUDIT_PATH = "/v1/cluster/audit"


async def erase_content(injector: FaultInjector) -> bool:
    """Records which content each replica's files still have after `compact --wait`."""
    cluster, coordinator = injector.cluster, injector.target
    await injector.wait_for_repairs()  # A flipped bit can turn one marker into another.
    # Even before the clients' first write, each scan then has a live marker to find.
    await wait_for_write(cluster, coordinator)
    await cluster.wait_until_replicated()
    watermarks = [await cluster.fetch_synced_watermark(replica) for replica in cluster.replicas]
    start_watermark = combine_watermarks(max, watermarks)
    arguments = "compact", "--wait", f"--wait-timeout={cluster.options.timeout_s:.0f}"
    await injector.run_disrupted(cluster.run_until_success(coordinator, *arguments), coordinator)
    for replica in cluster.replicas:
        tenants: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
        for marker, file_name in (await asyncio.to_thread(find_markers, replica)).items():
            tenants[marker.partition(":")[0]][file_name].append(marker)
        if not tenants:
            return False  # The scan cannot read the stored format, as it missed live content too.
        for tenant, files in tenants.items():
            event = {"replica": replica.name, "watermark": start_watermark, "files": files}
            cluster.recorder.record_event(tenant, {"type": "file_scan", **event})
    return True


async def audit_cluster(injector: FaultInjector) -> bool:
    cluster, coordinator = injector.cluster, injector.target
    started_at = None

    async def has_result() -> bool:
        nonlocal started_at
        status, audit = await cluster.transport.send_request(coordinator.name, "GET", AUDIT_PATH)
        if status not in (200, 404):
            return False
        if started_at and audit.get("started_at") == started_at:
            if audit["state"] == "running":
                return False
            cluster.recorder.record_control("cluster_audit", replica=coordinator.name, audit=audit)
            if audit["state"] != "incomplete":
                return True
        # A restart of the coordinator forgets the audit, and a fault can make it skip a member.
        body = {"bytes_per_second": 1 << 30}
        audit = await cluster.send_until_accepted(coordinator, "POST", AUDIT_PATH, body)
        started_at = audit["started_at"]
        return False

    await injector.wait_for_repairs()
    await injector.run_disrupted(cluster.wait_until("complete cluster audit", has_result))
    return True


async def restart_in_turn(injector: FaultInjector) -> bool:
    await injector.cluster.restart_in_turn()
    return True
