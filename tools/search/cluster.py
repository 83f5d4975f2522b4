"""Two local replicas, of which the first can be restarted with cold caches."""

import contextlib
import os
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from recallstore import Client

DIMENSION = 384
NAMES = ("r1-1", "r1-2")
READY_TIMEOUT_S = 300


class ReplicaPair:
    def __init__(self, binary: Path, directory: Path, base_port: int) -> None:
        self.url = f"http://127.0.0.1:{base_port}"
        self.key = (directory / "admin.key").read_text().strip()
        self._binary = binary
        self._directory = directory
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def create_client(self) -> Client:
        """Returns a client that reaches only the first replica."""
        return Client([self.url], self.key, timeout=READY_TIMEOUT_S)

    def start_replica(self, name: str) -> None:
        command = [str(self._binary), "serve", f"--config={self._directory / name}/replica.toml"]
        with (self._directory / f"{name}.log").open("ab") as output:
            self._processes[name] = subprocess.Popen(command, stdout=output, stderr=output)

    def stop_replica(self, name: str) -> None:
        if process := self._processes.pop(name, None):
            process.terminate()
            process.wait()

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_S
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError), urllib.request.urlopen(f"{self.url}/readyz"):
                return
            time.sleep(0.05)
        raise TimeoutError(f"{self.url} is not ready after {READY_TIMEOUT_S} s")

    def restart_with_cold_caches(self) -> None:
        self.stop_replica(NAMES[0])
        for path in (self._directory / NAMES[0] / "data").glob("*/*"):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self.start_replica(NAMES[0])
        self.wait_until_ready()

    def read_cpu_seconds(self) -> float:
        """Returns the CPU time of the first replica, to the nanosecond."""
        # This is the clock id that clock_getcpuclockid returns on Linux.
        return time.clock_gettime((~self._processes[NAMES[0]].pid << 3) | 2)

    def count_stored_bytes(self, subdirectory: str) -> int:
        paths = (self._directory / NAMES[0] / "data" / subdirectory).iterdir()
        return sum(path.stat().st_size for path in paths)


@contextlib.contextmanager
def start_pair(
    binary: Path, parent_directory: Path | None, base_port: int, tuning: list[str]
) -> Iterator[ReplicaPair]:
    """Each element of `tuning` is `KEY=NUMBER`."""
    with tempfile.TemporaryDirectory(dir=parent_directory) as temporary_directory:
        directory = Path(temporary_directory) / "cluster"
        options = [f"--dir={directory}", "--regions=1", f"--base-port={base_port}"]
        subprocess.run([binary, "cluster", "init", *options], check=True, capture_output=True)
        pair = ReplicaPair(binary, directory, base_port)
        try:
            for name in NAMES:
                with (directory / name / "replica.toml").open("a") as config:
                    config.write("\n".join(["", "[tuning]", *tuning, ""]))
                pair.start_replica(name)
            pair.wait_until_ready()
            yield pair
        finally:
            for name in NAMES:
                pair.stop_replica(name)
