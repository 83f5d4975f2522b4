"""Measures recallstore, PostgreSQL and Redis in turn, on the same data and traffic."""

import argparse
import json
import random
import sys
from pathlib import Path

from tools.comparison.measure import DEFAULT_RATES, run_benchmark
from tools.comparison.plot import write_plot
from tools.comparison.results import group_rate_results
from tools.comparison.table import format_table

BENCHMARKS = ["search-cost", "run"]


def parse_system(text: str) -> str:
    if text.partition(" ")[0] not in DEFAULT_RATES:
        raise argparse.ArgumentTypeError(f"{text!r} must start with one of {list(DEFAULT_RATES)}")
    return text


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/compare-peers",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add_option = parser.add_argument
    add_option(
        "--systems",
        nargs="+",
        type=parse_system,
        default=list(DEFAULT_RATES),
        help="each may carry options of the load generator and server settings, "
        "such as 'redis --scan-limit=0 hz=1 async.appendonly=yes'",
    )
    add_option("--benchmarks", nargs="+", choices=BENCHMARKS, default=BENCHMARKS, help="to run")
    add_option("--regions", type=int, default=3, help="number of regions")
    add_option("--replicas-per-region", type=int, default=4, help="nodes in each region")
    add_option("--memories", type=int, default=200_000, help="memories to load first")
    add_option("--rates", help=f"operations/s for every system, instead of {DEFAULT_RATES}")
    add_option("--seconds", type=int, default=10, help="measured seconds at each rate")
    add_option("--warmup-seconds", type=int, default=2, help="seconds before each measurement")
    add_option("--sizes", default="100,3000,30000", help="assistant sizes for search-cost")
    add_option("--verify-one-in", type=int, default=5, help="sampling interval of the verifier")
    add_option("--seed", type=int, default=random.getrandbits(32), help="random unless given")
    add_option("--data-directory", type=Path, default="/var/tmp", help="must not be on tmpfs")
    add_option(
        "--bench-binary",
        type=Path,
        default="target/release/recallstore-bench",
        help="built with the feature peers, beside the recallstore binary",
    )
    add_option("--reports", type=Path, default="target/peers.jsonl", help="raw JSON lines")
    add_option("--plot", type=Path, default="target/peers.svg", help="SVG file to write")
    add_option("--render-only", action="store_true", help="read --reports instead of measuring")
    arguments = parser.parse_args()
    if arguments.regions * arguments.replicas_per_region < 2:
        parser.error("--regions times --replicas-per-region must be at least 2")
    return arguments


def write_reports(arguments: argparse.Namespace) -> list[str]:
    """Returns the failures. A failure does not discard the other systems' results."""
    failures = []
    with arguments.reports.open("w") as file:
        for benchmark in arguments.benchmarks:
            for system in arguments.systems:
                try:
                    for report in run_benchmark(benchmark, system, arguments):
                        print(json.dumps(report), file=file, flush=True)
                except RuntimeError as error:
                    failures.append(f"{benchmark} failed for {system}: {error}")
    return failures


def main() -> None:
    arguments = parse_arguments()
    failures = [] if arguments.render_only else write_reports(arguments)
    reports = [json.loads(line) for line in arguments.reports.read_text().splitlines()]
    print(format_table(reports), flush=True)
    if group_rate_results(reports):
        write_plot(reports, arguments.plot)
    if failures:
        sys.exit("\n".join(failures))


if __name__ == "__main__":
    main()
