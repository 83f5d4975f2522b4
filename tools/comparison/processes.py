"""Server processes that end with the benchmark."""

import random
import signal
import socket
import subprocess
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path

HOST = "127.0.0.1"
# Below the ephemeral range, so that no outgoing connection takes a port before its node starts.
PORT_RANGE = range(10_000, 11_900)
START_TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.05

Command = Sequence[str]


def find_free_ports(count: int) -> list[int]:
    ports = []
    for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
        with suppress(OSError), socket.create_server((HOST, port)):
            ports.append(port)
        if len(ports) == count:
            return ports
    raise RuntimeError(f"fewer than {count} ports are free in {PORT_RANGE}")


@dataclass
class Nodes:
    """The nodes of one cluster, the primary first. Closing `exit_stack` stops them."""

    exit_stack: ExitStack
    directory: Path
    stop_signal: signal.Signals
    user: str | None = None
    ports: list[int] = field(default_factory=list)
    processes: list[subprocess.Popen[bytes]] = field(default_factory=list)

    @property
    def log_path(self) -> Path:
        return self.directory / "servers.log"

    def start_process(self, command: Command) -> subprocess.Popen[bytes]:
        with self.log_path.open("a") as log:
            return subprocess.Popen(
                command, cwd=self.directory, user=self.user, stdout=log, stderr=log
            )

    def build_error(self, message: str) -> RuntimeError:
        return RuntimeError(f"{message}; the log ends with:\n{self.log_path.read_text()[-1000:]}")

    def run_command(self, command: Command) -> None:
        if exit_code := self.start_process(command).wait():
            raise self.build_error(f"{command[0]} exited with code {exit_code}")

    def start_node(self, command: Command, port: int) -> None:
        process = self.exit_stack.enter_context(self.start_process(command))
        self.exit_stack.callback(process.send_signal, self.stop_signal)
        self.ports.append(port)
        self.processes.append(process)

    def wait_for_output(self, command: Command, text: str, count: int) -> None:
        """Repeats `command` until its output contains `text` `count` times."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while subprocess.run(command, capture_output=True, text=True).stdout.count(text) != count:
            if any(process.poll() is not None for process in self.processes):
                raise self.build_error("a node exited")
            if time.monotonic() > deadline:
                raise self.build_error(f"the nodes are not ready after {START_TIMEOUT_SECONDS} s")
            time.sleep(POLL_INTERVAL_SECONDS)

    def list_bench_arguments(self) -> list[str]:
        addresses = [f"--address={HOST}:{port}" for port in self.ports]
        return addresses + [f"--pid={process.pid}" for process in self.processes]
