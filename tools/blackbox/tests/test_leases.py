"""Memories that expire and are extended during faults."""

import os

from tools.blackbox.driver.faults import FaultInjector
from tools.blackbox.driver.leases import LeaseCheck
from tools.blackbox.driver.observer import observe_cluster
from tools.harness.binary import get_binary
from tools.harness.cluster import ClusterOptions

FAULTS = ["partition_region", "kill", "compact", "delete_index"]
# Small files, so that there are runs to flush, merge and corrupt.
TUNING = {"tail_bytes": 32 << 10, "segment_bytes": 128 << 10, "scrub_bytes_per_second": 8 << 20}


async def test_a_lease_lasts_until_its_last_extension_and_is_then_deleted(tmp_path):
    """`LEASE_FAULT_SECONDS=600` runs all faults for that long, with `LEASE_SEED`."""
    duration_s, seed = (int(os.getenv(f"LEASE_{name}", "0")) for name in ("FAULT_SECONDS", "SEED"))
    options = ClusterOptions(
        get_binary(),
        region_count=2,
        replicas_per_region=2,
        dimension=16,
        region_delay_s=0.03,
        tuning=TUNING,
    )
    async with observe_cluster(tmp_path, options) as cluster:
        check, injector = LeaseCheck(cluster, seed), FaultInjector(cluster, seed, interval_s=1.0)
        async with check.run_sessions(24):
            await injector.run_schedule(None if duration_s else FAULTS, duration_s)
        await check.check_final_state()
    print(check.counts)
    assert all(check.counts[name] for name in ("extended", "visible", "hidden", "kept", "deleted"))
