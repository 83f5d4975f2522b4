"""Runs the replicas and the generators that a plan assigns to one machine."""

import contextlib
import os
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from tools.peak import replica_report
from tools.peak.connection import read_admin_key
from tools.peak.faults import Supervisor
from tools.peak.generator import run_generator
from tools.peak.growth import GROWTH_FILE_NAME, GrowthCommand
from tools.peak.plan import PLAN_FILE_NAME, REGION_COUNT, Member, Plan
from tools.peak.replica_process import start_replica
from tools.peak.replica_report import ReplicaReport

# The results of a machine that is lost are at most this old.
REPORT_INTERVAL_SECONDS = 60
# The replicas' last samples must show the state after the generators' last writes.
FINAL_SAMPLE_SECONDS = 2


@dataclass
class Node:
    cluster: Path
    results: Path
    binary: Path
    generator: Path
    data_directory: Path
    keeps_data: bool = False
    stop_event: threading.Event = field(default_factory=threading.Event)

    def run_host(self, host: str) -> None:
        """Returns when `stop_event` is set, or once all generators of `host` have finished.

        If other hosts have generators, its replicas keep running until `stop_event` is set.
        """
        plan = Plan.load(self.cluster / PLAN_FILE_NAME)
        members = [member for member in plan.members + plan.new_members if member.host == host]
        indexes = [index for index, each in enumerate(plan.generator_hosts) if each == host]
        if not members and not indexes:
            raise SystemExit(f"--host is {host!r}, which has no replica or generator in the plan")
        if 0 in indexes:
            plan.save(self.results / PLAN_FILE_NAME)
        growths = []
        with ThreadPoolExecutor(len(members) + len(indexes) + 1) as executor:
            replicas = [executor.submit(self._run_replica, plan, member) for member in members]
            generators = [executor.submit(self._run_generator, plan, index) for index in indexes]
            if plan.new_members and 0 in indexes:
                command = self._create_growth_command(plan, "growth")
                growths = [executor.submit(command.grow_cluster, self.results / GROWTH_FILE_NAME)]
            ends_with_generators = not members or len(indexes) == len(plan.generator_hosts)
            while not self.stop_event.wait(0.2):
                has_finished = ends_with_generators and all(
                    each.done() for each in generators + growths
                )
                if has_finished or any(each.done() for each in replicas):
                    time.sleep(FINAL_SAMPLE_SECONDS)
                    self.stop_event.set()
        for future in replicas + generators + growths:
            future.result()

    def _create_growth_command(self, plan: Plan, name: str) -> GrowthCommand:
        directory = self.data_directory / f"recallstore-peak-{name}-cluster"
        return GrowthCommand(plan, self.cluster, self.binary, directory, self.stop_event)

    def _run_generator(self, plan: Plan, index: int) -> None:
        count, shard_count = len(plan.generator_hosts), plan.count_shards()
        region_index = index * REGION_COUNT // count
        options = [
            f"--memories={plan.memory_count}",
            f"--steps={plan.steps}",
            f"--shards={shard_count}",
            *(["--routing=direct"] if plan.new_members else []),
            f"--replicas-per-region={len(plan.members) // shard_count // REGION_COUNT}",
            f"--generators={count}",
            f"--index={index}",
            f"--run-name={plan.run_name}",
            f"--region={region_index}",
            *plan.generator_options,
        ]
        output_file = self.results / f"generator-{index}.load.gz"
        region = plan.members[region_index * len(plan.members) // REGION_COUNT].region
        run_generator(
            self.generator,
            self.cluster,
            plan.members,
            options,
            output_file,
            self.stop_event,
            region,
        )

    def _run_replica(self, plan: Plan, member: Member) -> None:
        directory = self.data_directory / f"recallstore-peak-{member.name}"
        if directory.exists() and not self.keeps_data:
            shutil.rmtree(directory)
        source = self.cluster / member.name
        if member in plan.new_members:
            command = self._create_growth_command(plan, member.name)
            if not command.prepare_replicas():
                return
            source = command.directory / member.name
        sample_file, log_file = directory / "replica.samples", directory / "replica.log"

        def save_report() -> None:
            report = ReplicaReport.from_sample_file(sample_file)
            report.core_count, report.processor = os.cpu_count() or 1, read_processor_name()
            report.unexpected_exits = supervisor.unexpected_exits
            report.vector_id_checks = supervisor.vector_id_checks
            report.add_log(log_file)
            report.save(self.results / f"{member.name}{replica_report.SUFFIX}")

        with contextlib.ExitStack() as stack:
            tuning, limit_mb = plan.tuning, plan.memory_limit_mb
            process = stack.enter_context(
                start_replica(self.binary, source, directory, log_file, tuning, limit_mb)
            )
            supervisor = Supervisor(member, process, self.stop_event)
            sampler = process.create_sampler(
                member.url, read_admin_key(self.cluster) if plan.new_members else ""
            )
            executor = stack.enter_context(ThreadPoolExecutor(2))
            stack.callback(self.stop_event.set)
            futures = [
                executor.submit(supervisor.run_until_stopped, plan, self.cluster),
                executor.submit(
                    sampler.record_samples, sample_file, lambda: not self.stop_event.is_set()
                ),
            ]
            while not self.stop_event.wait(REPORT_INTERVAL_SECONDS):
                save_report()
                if any(future.done() for future in futures):
                    self.stop_event.set()
            save_report()
            for future in futures:
                future.result()


def read_processor_name() -> str:
    names = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return str(next(iter(names), "unknown"))
