"""The programs that a run starts: the configuration, the replicas and the generators."""

import argparse
import contextlib
import gzip
import shutil
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.peak.cgroup import create_memory_cgroup
from tools.peak.sampler import Sampler

REGION_COUNT = 3
REPLICAS_PER_REGION = 4
# The default of one hour, scaled down like the data.
RETENTION_TUNING = "history_retention_seconds=36"


def read_members(cluster_directory: Path) -> list[dict[str, str]]:
    return list(tomllib.loads((cluster_directory / "r1-1/replica.toml").read_text())["members"])


def create_cluster(binary: Path, directory: Path, *options: str) -> None:
    subprocess.run([binary, "cluster", "init", "--dir", directory, *options], check=True)


@contextlib.contextmanager
def start_replica(
    arguments: argparse.Namespace, source: Path, directory: Path, memory_limit_mb: int | None
) -> Iterator["subprocess.Popen[bytes]"]:
    """Copies the configuration in `source` to `directory`, and serves with the data there."""
    shutil.copytree(source, directory, dirs_exist_ok=True)
    with (directory / "replica.toml").open("a") as config:
        print("", "[tuning]", RETENTION_TUNING, *arguments.tuning, sep="\n", file=config)
    command = [arguments.binary, "serve", "--config", directory / "replica.toml"]
    with contextlib.ExitStack() as stack:
        if memory_limit_mb:
            # The replica reads its limit when it starts, so it must be in the group by then.
            group = stack.enter_context(create_memory_cgroup(memory_limit_mb))
            command = ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', group, *command]
        log = stack.enter_context((arguments.results / f"{source.name}.log").open("a"))
        process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        stack.callback(process.kill)
        yield process


def run_generator(arguments: argparse.Namespace, cluster: Path, name: str, *options: str) -> None:
    urls = ",".join(member["url"] for member in read_members(cluster))
    command = [arguments.generator, "generate", f"--url={urls}", f"--ca-cert={cluster}/ca.crt"]
    command += [f"--memories={arguments.memories}", f"--steps={arguments.steps}"]
    command += ["--load-batch-size=4", f"--verify-one-in={arguments.verify_one_in}"]
    command += [f"--threads={arguments.threads}", *options, *arguments.generator_options]
    environment = {"RECALLSTORE_API_KEY": (cluster / "admin.key").read_text().strip()}
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=False)
    (arguments.results / f"{name}.load.gz").write_bytes(gzip.compress(result.stdout))
    result.check_returncode()


def run_init_role(arguments: argparse.Namespace) -> None:
    topology = [f"--regions={REGION_COUNT}", f"--replicas-per-region={REPLICAS_PER_REGION}"]
    create_cluster(arguments.binary, arguments.cluster, *topology, f"--hosts={arguments.hosts}")


def run_replica_role(arguments: argparse.Namespace) -> None:
    member = read_members(arguments.cluster)[arguments.index]
    source = arguments.cluster / member["name"]
    directory = arguments.data_directory / f"recallstore-peak-{member['name']}"
    if directory.exists() and not arguments.keep_data:
        shutil.rmtree(directory)
    with start_replica(arguments, source, directory, arguments.memory_limit_mb) as process:
        sampler = Sampler(process.pid, member["url"], source / "ca.crt", directory / "data")
        output_file = arguments.results / f"{member['name']}.samples"
        sampler.record_samples(output_file, lambda: process.poll() is None)
    raise SystemExit(f"replica {member['name']} exited with status {process.returncode}")


def run_generator_role(arguments: argparse.Namespace) -> None:
    run_generator(
        arguments,
        arguments.cluster,
        f"generator-{arguments.index}",
        f"--generators={arguments.count}",
        f"--region={arguments.index * REGION_COUNT // arguments.count}",
        f"--replicas-per-region={REPLICAS_PER_REGION}",
    )


def run_steady_state(arguments: argparse.Namespace) -> None:
    with contextlib.ExitStack() as stack:
        disk, tmpfs = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="recallstore-", dir=path)))
            for path in (arguments.data_directory, arguments.peer_directory)
        )
        cluster = disk / "cluster"
        options = ["--regions=2", "--replicas-per-region=1", f"--base-port={arguments.base_port}"]
        # Members with the same host would divide the measured replica's memory limit.
        create_cluster(arguments.binary, cluster, *options, "--hosts=127.0.0.1,127.0.0.2")
        stack.enter_context(start_replica(arguments, cluster / "r1-1", tmpfs, None))
        process = stack.enter_context(
            start_replica(arguments, cluster / "r2-1", disk, arguments.memory_limit_mb)
        )
        url = read_members(cluster)[1]["url"]
        sampler = Sampler(process.pid, url, cluster / "ca.crt", disk / "data")
        output_file = arguments.results / "r2-1.samples"
        output_file.unlink(missing_ok=True)
        executor = stack.enter_context(ThreadPoolExecutor())
        generator = executor.submit(run_generator, arguments, cluster, "generator")
        sampler.record_samples(output_file, lambda: process.poll() is None and not generator.done())
        if process.returncode is not None:
            raise SystemExit(f"the replica exited with status {process.returncode}")
        generator.result()
