"""One replica's process, which can be stopped and started again."""

import contextlib
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from tools.peak.cgroup import create_memory_cgroup
from tools.peak.sampler import Sampler


class ReplicaProcess:
    def __init__(self, command: list[str | Path], directory: Path, log_file: Path) -> None:
        self.data_directory = directory / "data"
        self._ca_file = directory / "ca.crt"
        self._command = command
        self._log_file = log_file
        self.start()

    def start(self) -> None:
        with self._log_file.open("a") as log:
            self._process = subprocess.Popen(self._command, stdout=log, stderr=log)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def send_signal(self, number: signal.Signals) -> None:
        self._process.send_signal(number)

    def poll_exit_status(self) -> int | None:
        return self._process.poll()

    def create_sampler(self, url: str, api_key: str = "") -> Sampler:
        return Sampler(lambda: self._process.pid, url, self._ca_file, self.data_directory, api_key)


@contextlib.contextmanager
def start_replica(
    binary: Path,
    source: Path,
    directory: Path,
    log_file: Path,
    tuning: list[str],
    memory_limit_mb: int,
) -> Iterator[ReplicaProcess]:
    """Copies the configuration in `source` to `directory`, and serves with the data there."""
    shutil.copytree(source, directory, dirs_exist_ok=True)
    with (directory / "replica.toml").open("a") as config:
        print("", "[tuning]", *tuning, sep="\n", file=config)
    command: list[str | Path] = [binary, "serve", "--config", directory / "replica.toml"]
    with contextlib.ExitStack() as stack:
        if memory_limit_mb:
            # The replica reads its limit when it starts, so it must be in the group by then.
            group = stack.enter_context(create_memory_cgroup(source.name, memory_limit_mb))
            command = ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', group, *command]
        process = ReplicaProcess(command, directory, log_file)
        stack.callback(process.kill)
        yield process
