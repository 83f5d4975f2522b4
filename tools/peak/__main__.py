"""Runs one role of the twelve-machine benchmark, or the steady-state benchmark."""

import argparse
import signal
from pathlib import Path

from tools.peak import roles
from tools.peak.summary import Run

BUILD_DIRECTORY = Path("target/release")


def parse_window(text: str) -> range:
    start, _, end = text.partition("-")
    return range(int(start), int(end))


def print_summary(arguments: argparse.Namespace) -> None:
    run = Run(arguments.results)
    if arguments.timeline:
        run.print_timeline(arguments.timeline)
    start, end = min(arguments.warmup_seconds, run.duration_seconds // 2), run.duration_seconds
    for window in arguments.windows or [range(start, end), range((start + end) // 2, end)]:
        run.print_window(window, arguments.by_replica)
    run.print_verification()


def add_replica_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument
    add_option("--binary", type=Path, default=BUILD_DIRECTORY / "recallstore", help="the server")
    add_option("--data-directory", type=Path, default=Path("/var/tmp"), help="selects the disk")
    add_option("--memory-limit-mb", type=int, default=1317, help="page cache included; 0 for none")
    add_option("--tuning", nargs="+", default=[], metavar="KEY=NUMBER", help="for replica.toml")


def add_generator_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument
    add_option("--generator", type=Path, default=BUILD_DIRECTORY / "recallstore-bench")
    add_option("--memories", type=int, default=4_000_000, help="of all generators together")
    add_option("--steps", default="20000x20,50000x20,85000x620", help="RATExSECONDS,... in total")
    add_option("--threads", type=int, default=4, help="of this generator")
    add_option("--verify-one-in", type=int, default=100, help="answers")
    add_option("generator_options", nargs="*", help="after --, for `recallstore-bench generate`")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.peak", description=__doc__)
    commands = parser.add_subparsers(required=True)
    init, replica, generator, steady_state, summary = (
        commands.add_parser(name, help=text, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        for name, text in [
            ("init", "create the configuration of twelve replicas"),
            ("replica", "run and sample one of them"),
            ("generator", "load and send one generator's share"),
            ("steady-state", "run and sample one replica, with its peer and its generator"),
            ("summary", "print the figures of a finished run"),
        ]
    )
    for command in (init, replica, generator):
        command.add_argument("--cluster", type=Path, required=True, help="the configuration")
    for command in (replica, generator, steady_state, summary):
        command.add_argument("--results", type=Path, required=True, help="a directory for one run")

    init.set_defaults(run=roles.run_init_role)
    init.add_argument("--binary", type=Path, default=BUILD_DIRECTORY / "recallstore")
    init.add_argument("--hosts", required=True, help="HOST,... of the twelve replicas")

    replica.set_defaults(run=roles.run_replica_role)
    replica.add_argument("--index", type=int, required=True, help="from 0 to 11")
    replica.add_argument("--keep-data", action="store_true", help="restart with the earlier data")
    add_replica_options(replica)

    generator.set_defaults(run=roles.run_generator_role)
    generator.add_argument("--index", type=int, required=True, help="the first third are in r1")
    generator.add_argument("--count", type=int, default=9, help="number of generators")
    add_generator_options(generator)

    steady_state.set_defaults(run=roles.run_steady_state)
    steady_state.add_argument("--peer-directory", type=Path, default=Path("/dev/shm"), help="tmpfs")
    steady_state.add_argument("--base-port", type=int, default=7600, help="the first of four")
    add_replica_options(steady_state)
    add_generator_options(steady_state)

    summary.set_defaults(run=print_summary)
    summary.add_argument("--warmup-seconds", type=int, default=60, help="omitted by default")
    summary.add_argument("--windows", nargs="+", type=parse_window, metavar="START-END")
    summary.add_argument("--timeline", type=int, metavar="SECONDS", help="step, of at least 10")
    summary.add_argument("--by-replica", action="store_true", help="also list each replica")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    # An exception lets the roles stop their processes and remove their files.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if "results" in arguments:
        arguments.results.mkdir(parents=True, exist_ok=True)
    arguments.run(arguments)


if __name__ == "__main__":
    main()
