"""An erasure and a cluster audit while other faults occur, and a rolling restart."""

import asyncio
from collections import defaultdict

from tools.blackbox.driver.cluster_audit import record_cluster_audit
from tools.blackbox.driver.faults import FaultInjector
from tools.blackbox.driver.probes import wait_for_write
from tools.harness.cluster import combine_watermarks
from tools.harness.file_scan import find_markers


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
    await injector.wait_for_repairs()
    await injector.run_disrupted(record_cluster_audit(injector.cluster, injector.target))
    return True


async def restart_in_turn(injector: FaultInjector) -> bool:
    await injector.cluster.restart_in_turn()
    return True
