"""Tells a machine without a generator when the traffic starts."""

import contextlib
from collections.abc import Callable
from pathlib import Path

from tools.peak.connection import ReplicaConnection, read_admin_key
from tools.peak.plan import Plan

# tools/bench/src/start_barrier.rs has the same value.
START_MARGIN_SECONDS = 3


def wait_for_start_time(
    plan: Plan, cluster: Path, url: str, pause: Callable[[], bool]
) -> int | None:
    """Reads the memories in which the generators announce that they have finished loading.

    It calls `pause` before each attempt, and returns `None` once that returns false.
    """
    connection = ReplicaConnection(url, cluster / "ca.crt", timeout_seconds=5)
    path, count = f"/v1/assistants/bench-run-{plan.run_name}/list", len(plan.generator_hosts)
    while pause():
        with contextlib.suppress(OSError):
            page = connection.fetch_json("POST", path, read_admin_key(cluster), {"limit": count})
            if len(page["memories"]) == count:
                return max(int(each["text"]) for each in page["memories"]) + START_MARGIN_SECONDS
    return None
