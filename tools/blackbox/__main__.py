"""Drives real replicas under load and faults, and checks the history against each promise."""

import argparse
import asyncio
import random
import shutil
import sys
import tempfile
from pathlib import Path

from tools.blackbox.checks.report import check_history
from tools.blackbox.driver.drill import Drill, check_restore
from tools.blackbox.driver.faults import FaultInjector
from tools.blackbox.driver.keys import KeyWorkload
from tools.blackbox.driver.loaded_run import RunOptions, Schedule, record_run
from tools.blackbox.driver.story import run_story
from tools.blackbox.driver.workload import READ_WEIGHTS, WRITE_WEIGHTS, Workload, WorkloadOptions
from tools.blackbox.operations.catalog import add_operations
from tools.harness.binary import DEFAULT_BINARY
from tools.harness.cluster import Cluster, ClusterOptions
from tools.harness.disk import probe_loop_mounts


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tools.blackbox", description=__doc__)
    parser.set_defaults(keys=False, operations=False)
    commands = parser.add_subparsers(dest="command", required=True)
    check = commands.add_parser("check", help="check the history of an earlier run")
    check.add_argument("output", type=Path, help="the output directory of that run")

    add = add_run_parser(commands, "run", "check a history of random faults").add_argument
    add("--duration", type=float, default=0, help="seconds of faults; each runs at least once")
    add("--faults", nargs="+", metavar="NAME", help="the faults to inject; otherwise all")
    add("--keys", action="store_true", help="also create, use and revoke API keys")
    add("--operations", action="store_true", help="add operators' tasks and overload to the faults")
    summary = "check a history in which a region is cut off, then an index and a disk are lost"
    add = add_run_parser(commands, "story", summary).add_argument
    add("--partition", type=float, default=5, help="seconds for which the region is cut off")
    summary = "check a history of an operator's routine tasks, then restore its backup"
    add_run_parser(commands, "drill", summary).set_defaults(disk_gib=0, rate=150)
    arguments = parser.parse_args()
    if arguments.command == "story" and min(arguments.regions, arguments.replicas_per_region) < 2:
        parser.error("story needs --regions and --replicas-per-region of at least 2")
    return arguments


def add_run_parser(
    commands: "argparse._SubParsersAction[argparse.ArgumentParser]", name: str, summary: str
) -> argparse.ArgumentParser:
    parser = commands.add_parser(
        name, help=summary, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=DEFAULT_BINARY, help="the recallstore executable")
    add("--output", type=Path, help="a new directory to keep; otherwise kept only on failure")
    add("--seed", type=int, default=random.getrandbits(32), help="seed of faults and requests")
    add("--regions", type=int, default=2, help="number of regions")
    add("--replicas-per-region", type=int, default=2, help="number of replicas in each region")
    add("--dimension", type=int, default=384, help="length of an embedding")
    add("--region-delay-ms", type=float, default=15, help="one-way delay between regions")
    add("--fault-interval", type=float, default=0.6, help="mean seconds between steps of a fault")
    add("--rate", type=float, default=300, help="target operations per second, in total")
    add("--clients", type=int, default=1, help="number of client processes")
    add("--python-client", action="store_true", help="send the load through clients/python")
    add("--sessions", type=int, default=48, help="concurrent sessions per client process")
    add("--tenants", type=int, default=8, help="number of groups of three assistants")
    add("--disk-gib", type=int, default=1, help="size of each loop disk; 0 uses plain directories")
    add("--tail-kib", type=int, default=512, help="tail size; also scales segments and the scrub")
    add("--timeout", type=float, default=120, help="seconds allowed for recovery from a fault")
    add("--retention", type=int, default=20, help="the replicas' history_retention_seconds")
    add("--tombstone-retention", type=int, help="in seconds; keys then expire after --retention")
    return parser


def build_schedule(arguments: argparse.Namespace) -> Schedule:
    interval_s = arguments.fault_interval
    if arguments.command == "story":
        return lambda cluster: run_story(cluster, arguments.partition, interval_s)
    if arguments.command == "drill":
        return lambda cluster: Drill(cluster, arguments.seed, interval_s).run_steps()

    async def run_faults(cluster: Cluster) -> None:
        injector = FaultInjector(cluster, arguments.seed, interval_s)
        if arguments.operations:
            add_operations(injector)
        schedule = injector.run_schedule(arguments.faults, arguments.duration)
        if arguments.keys:
            schedule = KeyWorkload(cluster, arguments.seed).run_during(schedule)
        await schedule

    return run_faults


def load_workload_type(arguments: argparse.Namespace) -> type[Workload]:
    if not arguments.python_client:
        return Workload
    # Other runs import no code of the product.
    from tools.blackbox.python_client.workload import PythonWorkload

    return PythonWorkload


def build_run_options(arguments: argparse.Namespace) -> RunOptions:
    disk_bytes = arguments.disk_gib << 30
    if disk_bytes and (reason := probe_loop_mounts()):
        print(f"WARNING: power loss is not tested, because {reason}")
        disk_bytes = 0
    tuning = {
        "tail_bytes": arguments.tail_kib << 10,
        "segment_bytes": arguments.tail_kib << 12,
        "scrub_bytes_per_second": arguments.tail_kib << 14,
        "reserved_disk_bytes": 16 << 20,
        "history_retention_seconds": arguments.retention,
    }
    if arguments.tombstone_retention:
        tuning["tombstone_retention_seconds"] = arguments.tombstone_retention
        tuning["min_key_lifetime_seconds"] = arguments.retention
    return RunOptions(
        ClusterOptions(
            binary=arguments.binary,
            region_count=arguments.regions,
            replicas_per_region=arguments.replicas_per_region,
            dimension=arguments.dimension,
            region_delay_s=arguments.region_delay_ms / 1000,
            loop_disk_bytes=disk_bytes,
            timeout_s=arguments.timeout,
            has_spare_endpoints=arguments.operations,
            tuning=tuning,
        ),
        WorkloadOptions(
            seed=arguments.seed,
            session_count=arguments.sessions,
            operations_per_second=arguments.rate / arguments.clients,
            tenant_count=arguments.tenants,
            region_durability_ratio=0.05 if arguments.regions > 1 else 0.0,
        ),
        client_count=arguments.clients,
        workload_type=load_workload_type(arguments),
    )


def main() -> int:
    arguments = parse_arguments()
    directory = (arguments.output or Path(tempfile.mkdtemp(prefix="blackbox-"))).resolve()
    if arguments.command != "check":
        directory.mkdir(parents=True, exist_ok=not arguments.output)
        print(f"seed {arguments.seed}, output in {directory}", flush=True)
        options = build_run_options(arguments)
        asyncio.run(record_run(directory, options, build_schedule(arguments)))
        if arguments.command == "drill":
            asyncio.run(check_restore(directory, options.cluster))
    report = check_history(directory / "history")
    report.require_progress(READ_WEIGHTS | WRITE_WEIGHTS)
    if arguments.keys:
        report.require_key_progress()
    print(report.format_text())
    if report.violations:
        return 1
    if not arguments.output:
        shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
