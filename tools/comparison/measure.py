"""Runs the load generator against a new cluster of one system."""

import argparse
import json
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from tools.comparison import postgres, redis
from tools.comparison.results import Report

PEERS = {"postgres": postgres.start_cluster, "redis": redis.start_cluster}
DEFAULT_RATES = {
    "recallstore": "5000,10000,20000,40000,85000,120000",
    "postgres": "2500,5000,10000,20000,30000,40000",
    "redis": "2500,5000,10000,20000,30000,40000",
}


def merge_options(defaults: list[str], overrides: list[str]) -> list[str]:
    """Keeps the last `--name=value` of each name."""
    return list({option.partition("=")[0]: option for option in defaults + overrides}.values())


def run_benchmark(benchmark: str, system: str, arguments: argparse.Namespace) -> Iterator[Report]:
    """`benchmark` is a command of the load generator, and `system` a value of `--systems`."""
    print(f"{benchmark}: {system}", file=sys.stderr)
    name, *words = shlex.split(system)
    overrides = [word for word in words if word.startswith("--")]
    settings = [word for word in words if word not in overrides]
    options = ["--json", f"--seed={arguments.seed}", f"--verify-one-in={arguments.verify_one_in}"]
    if benchmark == "run":
        region_count, replicas_per_region = arguments.regions, arguments.replicas_per_region
        options += [
            f"--memories={arguments.memories}",
            f"--rate={arguments.rates or DEFAULT_RATES[name]}",
            f"--seconds={arguments.seconds}",
            f"--warmup-seconds={arguments.warmup_seconds}",
        ]
    else:
        # One node answers, and further idle nodes would only add their timers to its cost.
        region_count, replicas_per_region = 1, 2
        options += [f"--sizes={arguments.sizes}", "--seconds=2"]

    with ExitStack() as exit_stack:
        directory = exit_stack.enter_context(
            tempfile.TemporaryDirectory(prefix=f"{name}-", dir=arguments.data_directory.resolve())
        )
        if name in PEERS:
            node_count = region_count * replicas_per_region
            nodes = PEERS[name](exit_stack, Path(directory), node_count, settings)
            command = [name, benchmark, *nodes.list_bench_arguments()]
        else:
            command = [
                benchmark,
                f"--regions={region_count}",
                f"--replicas-per-region={replicas_per_region}",
                f"--data-directory={directory}",
                *(f"--tuning={setting}" for setting in settings),
            ]
        command = [str(arguments.bench_binary), *command, *merge_options(options, overrides)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            for line in process.stdout or []:
                yield {"system": system, **json.loads(line)}
        if process.returncode:
            raise RuntimeError(f"the load generator exited with code {process.returncode}")
