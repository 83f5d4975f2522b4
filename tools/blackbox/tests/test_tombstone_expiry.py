"""A history in which tombstones are dropped under load."""

from tools.blackbox.checks.report import check_history
from tools.blackbox.driver.horizon import wait_for_drop
from tools.blackbox.driver.observer import observe_cluster
from tools.blackbox.tests.scenario import run_load, wait_for_results
from tools.harness.binary import get_binary
from tools.harness.cluster import ClusterOptions

TUNING = {
    "history_retention_seconds": 3,
    "min_key_lifetime_seconds": 3,
    "tombstone_retention_seconds": 4,
}


async def test_no_memory_returns_after_its_tombstone_is_dropped(tmp_path):
    options = ClusterOptions(get_binary(), dimension=16, tuning=TUNING)
    async with (
        observe_cluster(tmp_path, options) as cluster,
        run_load(cluster, operations_per_second=50, tenant_count=2) as load,
    ):
        await wait_for_results(cluster, load, "write", count=100)
        await wait_for_drop(cluster)
        for replica, subdirectory in zip(cluster.replicas, ("", "index", "rows"), strict=True):
            await cluster.wait_until_replicated()
            await cluster.restart_without_data(replica, subdirectory)
            await wait_for_results(cluster, load, "read", replica=replica)
    report = check_history(tmp_path / "history")
    print(report.format_text())
    assert not report.violations
    assert report.counts["total", "traces_after_a_drop"] >= len(cluster.replicas)
