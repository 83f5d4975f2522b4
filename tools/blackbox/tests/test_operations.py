"""Operators' tasks in states that random faults rarely reach."""

import asyncio
import subprocess

from tools.blackbox.driver.faults import FaultInjector, partition_links
from tools.blackbox.operations.backups import Backups
from tools.blackbox.operations.membership import MEMBERS_PATH, Membership
from tools.blackbox.tests.scenario import run_scenario
from tools.harness.ports import find_free_ports
from tools.harness.recording import STATUS_NO_RESPONSE
from tools.harness.replica import Replica

UNKNOWN_OUTCOME_EXIT_CODE = 4


class UndisruptedInjector(FaultInjector):
    async def run_disrupted(self, step, *participants):
        return await step


async def test_late_export_has_the_delete_of_a_rewritten_memory(tmp_path):
    tuning = {"history_retention_seconds": 1}
    async with run_scenario(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        injector = UndisruptedInjector(cluster, seed=1, interval_s=0.05)
        await Backups(injector).restore_after_compaction()


async def test_new_member_completes_a_lost_removal(tmp_path):
    async with run_scenario(tmp_path) as cluster:
        membership = Membership(FaultInjector(cluster, seed=1, interval_s=0))
        survivor, coordinator, dead = cluster.replicas
        cluster.has_unlisted_entries = True
        await cluster.wait_until_replicated()
        await cluster.stop_removed_replica(dead)
        for replica in cluster.replicas:
            await cluster.wait_until_unreachable(replica, dead)

        async def has_logged_removal():
            await cluster.restart_replica(survivor)
            await cluster.wait_until_connected()
            # Until the peer timeout, the survivor counts as ready, but it receives nothing.
            with partition_links(cluster, cluster.get_boundary_links([survivor]), is_reset=False):
                assert not await membership.send_change(coordinator, "force", {"name": dead.name})
                await survivor.kill()
            return (await cluster.send_until_accepted(coordinator, "GET", MEMBERS_PATH))["removed"]

        await cluster.wait_until("unconfirmed removal", has_logged_removal)
        root = survivor.directory.parent
        new = Replica(cluster.binary, root / "r1-4", "r1", cluster.recorder)
        command = [cluster.binary, "cluster", "add", new.name, "--region=r1", "--timeout=1"]
        command += [
            f"--dir={root}",
            f"--replica={coordinator.name}",
            f"--port={find_free_ports(2)}",
        ]

        async def has_unknown_outcome():
            return await asyncio.to_thread(subprocess.call, command) == UNKNOWN_OUTCOME_EXIT_CODE

        await cluster.wait_until("unconfirmed addition", has_unknown_outcome)
        addition = {"kind": "add", "name": new.name, "replica": coordinator.name, "response": {}}
        cluster.recorder.record_control(
            "member_change", **addition, is_unsafe=False, status=STATUS_NO_RESPONSE
        )
        await coordinator.kill()
        await coordinator.delete_data()
        await cluster.restart_replica(survivor)
        await cluster.restart_replica(coordinator)
        # No ready replica is left, so R4 needs a second disk that is not empty.
        dead.start()
        await cluster.wait_until_replicated()
        await dead.kill()

        with new.edit_config() as config:
            member = config["members"][-1]
        await membership.repeat_change(survivor, "add", member)
        await cluster.start_added_replica(new, member["url"])
        await membership.record_members()
        await membership.repeat_change(new, "force", {"name": dead.name})
        await membership.record_members()
