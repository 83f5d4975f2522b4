"""Runs the main job on many machines or on this one, or runs the steady-state benchmark."""

import argparse
import secrets
import signal
import tempfile
import threading
from pathlib import Path

from tools.peak import plan as plans
from tools.peak.growth import read_growth_events
from tools.peak.node import Node
from tools.peak.plan import PLAN_FILE_NAME, REGION_COUNT, Fault, Plan
from tools.peak.revocation import measure_revocation
from tools.peak.steady_state import run_steady_state
from tools.peak.summary import Run
from tools.peak.tables import Tables

BUILD_DIRECTORY = "target/release"
LOOPBACK = "127.0.0.1"
# The balance after a growth is that of the last seconds of the traffic.
BALANCE_SECONDS = 60


def parse_window(text: str) -> range:
    start, _, end = text.partition("-")
    return range(int(start), int(end))


def parse_program(text: str) -> Path:
    """Returns an absolute path, because `Path` drops the `./` that prevents a search of PATH."""
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text} is no file")
    return Path(text).absolute()


def create_stop_event() -> threading.Event:
    """Returns an event that SIGINT and SIGTERM set, so that a run can save its results."""
    event = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: event.set())
    return event


def list_generator_options(arguments: argparse.Namespace) -> list[str]:
    return [
        f"--threads={arguments.threads}",
        f"--load-batch-size={arguments.load_batch_size}",
        f"--verify-assistants-one-in={arguments.verify_assistants_one_in}",
        f"--verify-one-in={arguments.verify_one_in}",
        f"--verify-max-writes={arguments.verify_max_writes}",
        *arguments.generator_options,
    ]


def create_plan(arguments: argparse.Namespace) -> None:
    shard_count, faults = arguments.shards, arguments.faults
    if any(fault.kind == "partition" for fault in faults):
        raise SystemExit("no node injects a partition; cut the network, and pass it to `summary`")
    options = [
        f"--regions={REGION_COUNT}",
        f"--replicas-per-region={arguments.replicas_per_region}",
    ]
    options.append(f"--base-port={arguments.base_port}")
    options += [f"--hosts={','.join(arguments.hosts)}"] if arguments.hosts else []
    # Release 0.4.0 has no such option.
    options += [f"--shards={shard_count}"] if shard_count > 1 else []
    limit_mb = arguments.memory_limit_mb
    if limit_mb is None:
        limit_mb = plans.compute_memory_limit_mb(arguments.memories, shard_count)
    members = plans.create_cluster(arguments.binary, arguments.cluster, *options)
    new_hosts = arguments.new_hosts or [member.host for member in members]
    plan = Plan(
        run_name=secrets.token_hex(4),
        members=members,
        new_members=plans.predict_new_members(members, new_hosts) if arguments.grow_at else [],
        growth_start_seconds=arguments.grow_at or 0,
        generator_hosts=arguments.generator_hosts,
        memory_count=arguments.memories,
        steps=arguments.steps,
        memory_limit_mb=limit_mb,
        tuning=plans.compute_tuning(arguments.memories, arguments.tuning),
        faults=faults,
        generator_options=list_generator_options(arguments),
    )
    plan.check_faults(faults)
    plan.list_steps()
    plan.save(arguments.cluster / PLAN_FILE_NAME)


def run_node(arguments: argparse.Namespace) -> None:
    paths = arguments.cluster, arguments.results, arguments.binary, arguments.generator
    node = Node(*paths, arguments.data_directory, arguments.keep_data, create_stop_event())
    node.run_host(arguments.host)


def run_locally(arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="recallstore-", dir=arguments.data_directory) as path:
        arguments.data_directory, arguments.cluster = Path(path), Path(path) / "cluster"
        arguments.generator_hosts = [LOOPBACK] * arguments.generators
        create_plan(arguments)
        print(f"The cluster's directory is {arguments.cluster}.", flush=True)
        run_node(arguments)


def print_summary(arguments: argparse.Namespace) -> None:
    run = Run(arguments.results)
    plan_file = next(arguments.results.rglob(PLAN_FILE_NAME), None)
    start, end = min(arguments.warmup_seconds, run.duration_seconds // 2), run.duration_seconds
    windows = arguments.windows or [range(start, end), range((start + end) // 2, end)]
    if plan_file:
        plan = Plan.load(plan_file)
        plan.check_faults(arguments.faults)
        if len(run.generators) < len(plan.generator_hosts):
            raise SystemExit(f"{arguments.results} lacks the report of at least one generator")
        # The first half of each step warms the caches and lets compaction start.
        windows = arguments.windows or [each[len(each) // 2 :] for _, each in plan.list_steps()]
        tables = Tables(run, plan)
        tables.print_machines()
        tables.print_traffic(windows)
        tables.print_steal_classes(windows)
        tables.print_phases(plan.faults + arguments.faults)
        tables.print_growth(read_growth_events(arguments.results))
        if plan.new_members:
            tables.print_balance(range(max(end - BALANCE_SECONDS, 0), end))
        tables.print_incidents()
    if arguments.timeline:
        run.print_timeline(arguments.timeline)
    for window in windows:
        run.print_window(window, arguments.by_replica)
    try:
        run.print_verification()
    finally:
        if plan_file:
            run.print_vector_id_checks(plan)


def add_workload_options(parser: argparse.ArgumentParser, memory_limit_mb: int | None) -> None:
    add_option = parser.add_argument
    add_option("--memories", type=int, default=4_000_000, help="of all generators together")
    add_option("--steps", default="20000x20,50000x20,85000x620", help="RATExSECONDS,... in total")
    add_option("--threads", type=int, default=4, help="of each generator")
    add_option("--load-batch-size", type=int, default=4, help="memories in one request")
    add_option("--verify-assistants-one-in", type=int, default=10, help="assistants")
    add_option("--verify-one-in", type=int, default=10, help="answers of those assistants")
    add_option("--verify-max-writes", type=int, default=200_000, help="of one assistant")
    add_option(
        "--memory-limit-mb",
        type=int,
        default=memory_limit_mb,
        help="page cache included; 0 for none; None means 96 MiB and 320 bytes for each memory",
    )
    add_option("--tuning", nargs="+", default=[], metavar="KEY=NUMBER", help="for replica.toml")
    add_option("--base-port", type=int, default=7600, help="each replica takes two ports")
    add_option("generator_options", nargs="*", help="after --, for `recallstore-bench generate`")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.peak", description=__doc__)
    commands = parser.add_subparsers(required=True)
    init, node, local, revocation, steady_state, summary = (
        commands.add_parser(name, help=text, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        for name, text in [
            ("init", "create the configuration and the plan of a run on many machines"),
            ("node", "run and sample what the plan assigns to one machine"),
            ("local", "create a plan, and run all of it on this machine"),
            ("revocation", "time the revocation of a key in a running cluster"),
            ("steady-state", "run and sample one replica, with its peer and its generator"),
            ("summary", "print the figures of a finished run"),
        ]
    )
    for command in (init, node, revocation):
        command.add_argument("--cluster", type=Path, required=True, help="the configuration")
    for command in (node, local, steady_state, summary):
        command.add_argument("--results", type=Path, required=True, help="a directory for one run")
    for command in (init, node, local, steady_state):
        command.add_argument(
            "--binary", type=parse_program, default=f"{BUILD_DIRECTORY}/recallstore"
        )
    for command in (node, local, steady_state):
        command.add_argument(
            "--generator", type=parse_program, default=f"{BUILD_DIRECTORY}/recallstore-bench"
        )
        command.add_argument(
            "--data-directory", type=Path, default=Path("/var/tmp"), help="the disk"
        )
    for command in (init, local):
        command.add_argument("--shards", type=int, default=1, help="number of shards")
        command.add_argument("--replicas-per-region", type=int, default=2, help="of each shard")
        command.add_argument("--grow-at", type=int, metavar="SECOND", help="double the cluster")
    for command in (init, local, summary):
        command.add_argument(
            "--fault",
            dest="faults",
            type=Fault.parse,
            action="append",
            default=[],
            metavar="KIND:TARGET@START+SECONDS",
            help=f"may be repeated; KIND is one of {', '.join(plans.FAULT_KINDS)}",
        )

    init.set_defaults(run=create_plan)
    init.add_argument("--hosts", nargs="+", required=True, help="of each replica, by region")
    init.add_argument("--generator-hosts", nargs="+", required=True, help="likewise")
    init.add_argument("--new-hosts", nargs="+", help="likewise, for --grow-at")
    add_workload_options(init, None)

    node.set_defaults(run=run_node)
    node.add_argument("--host", required=True, help="this machine's name in the plan")
    node.add_argument("--keep-data", action="store_true", help="restart with the earlier data")

    local.set_defaults(run=run_locally, hosts=[], new_hosts=[], host=LOOPBACK, keep_data=False)
    local.add_argument("--generators", type=int, default=REGION_COUNT, help="number of processes")
    add_workload_options(local, 0)

    revocation.set_defaults(run=lambda arguments: measure_revocation(arguments.cluster))

    steady_state.set_defaults(
        run=lambda each: run_steady_state(each, list_generator_options(each), create_stop_event())
    )
    steady_state.add_argument("--peer-directory", type=Path, default=Path("/dev/shm"), help="tmpfs")
    add_workload_options(steady_state, 1317)

    summary.set_defaults(run=print_summary)
    summary.add_argument("--warmup-seconds", type=int, default=60, help="omitted in a steady state")
    summary.add_argument("--windows", nargs="+", type=parse_window, metavar="START-END")
    summary.add_argument("--timeline", type=int, metavar="SECONDS", help="step, of at least 10")
    summary.add_argument("--by-replica", action="store_true", help="also list each replica")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if "results" in arguments:
        arguments.results.mkdir(parents=True, exist_ok=True)
    arguments.run(arguments)


if __name__ == "__main__":
    main()
