"""The steady-state benchmark: one replica that does the work of one member of twelve."""

import argparse
import contextlib
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.peak.generator import run_generator
from tools.peak.plan import compute_tuning, create_cluster
from tools.peak.replica_process import ReplicaProcess, start_replica


def run_steady_state(
    arguments: argparse.Namespace, generator_options: list[str], stop_event: threading.Event
) -> None:
    def start_member(name: str, directory: Path, memory_limit_mb: int) -> ReplicaProcess:
        log_file = arguments.results / f"{name}.log"
        tuning = compute_tuning(arguments.memories, arguments.tuning)
        return stack.enter_context(
            start_replica(
                arguments.binary, cluster / name, directory, log_file, tuning, memory_limit_mb
            )
        )

    with contextlib.ExitStack() as stack:
        disk, tmpfs = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="recallstore-", dir=path)))
            for path in (arguments.data_directory, arguments.peer_directory)
        )
        cluster = disk / "cluster"
        options = ["--regions=2", "--replicas-per-region=1", f"--base-port={arguments.base_port}"]
        # Members with the same host would divide the measured replica's memory limit.
        members = create_cluster(arguments.binary, cluster, *options, "--hosts=127.0.0.1,127.0.0.2")
        start_member("r1-1", tmpfs, 0)
        process = start_member("r2-1", disk, arguments.memory_limit_mb)
        sample_file = arguments.results / "r2-1.samples"
        for path in (sample_file, sample_file.with_suffix(".progress")):
            path.unlink(missing_ok=True)
        executor = stack.enter_context(ThreadPoolExecutor())
        stack.callback(stop_event.set)
        options = [f"--memories={arguments.memories}", f"--steps={arguments.steps}"]
        generator = executor.submit(
            run_generator,
            arguments.generator,
            cluster,
            members,
            options + generator_options,
            arguments.results / "generator.load.gz",
            stop_event,
        )
        process.create_sampler(members[1].url).record_samples(
            sample_file, lambda: process.poll_exit_status() is None and not generator.done()
        )
        if (status := process.poll_exit_status()) is not None:
            raise SystemExit(f"the replica exited with status {status}")
        generator.result()
