"""Runs an audit that compares all members."""

from tools.harness.cluster import Cluster
from tools.harness.replica import Replica

AUDIT_PATH = "/v1/cluster/audit"


async def record_cluster_audit(cluster: Cluster, coordinator: Replica) -> None:
    """Repeats the audit until one has covered every member, and records each result."""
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

    await cluster.wait_until("complete cluster audit", has_result)
