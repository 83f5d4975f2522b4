"""One `recallstore serve` process and its files."""

import asyncio
import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

import tomli_w

from tools.harness.disk import LoopDisk
from tools.harness.recording import Json, Recorder
from tools.harness.wall_clock import build_clock_prefix

DATA_DIRECTORY = "disk/data"

SIGNAL_STATES = {signal.SIGKILL: "stopped", signal.SIGSTOP: "paused", signal.SIGCONT: "reachable"}


class Replica:
    def __init__(self, binary: Path, directory: Path, region: str, recorder: Recorder) -> None:
        self.name = directory.name
        self.region = region
        self.directory = directory
        self.config_path = directory / "replica.toml"
        self.data_directory = directory / DATA_DIRECTORY
        self.disk: LoopDisk | None = None
        self.clock_offset_s = 0
        """The error of the wall clock, from the next start on."""
        self.has_ready_peer = False
        """Whether it starts with that error beside a ready peer, so that no clock may move."""
        self.command_prefix: list[str] = []
        """The arguments before the binary, from the next start on."""
        self._binary = binary
        self._copy_directory = directory / "old-data"
        self.output_path = directory.parent.parent / f"{self.name}.log"
        self._recorder = recorder
        self._process: subprocess.Popen[bytes] | None = None
        self._is_killed = False

    @contextlib.contextmanager
    def edit_config(self) -> Iterator[Json]:
        """Changes apply at the next start."""
        config = tomllib.loads(self.config_path.read_text())
        yield config
        # A process that has just started may be reading the file.
        temporary_path = self.config_path.with_suffix(".partial")
        temporary_path.write_text(tomli_w.dumps(config))
        temporary_path.replace(self.config_path)

    def set_tuning(self, tuning: Json) -> None:
        with self.edit_config() as config:
            config["tuning"] = tuning

    def start(self) -> None:
        assert self._process is None, f"{self.name} is already running"
        self._is_killed = False
        self._recorder.record_control(
            "start",
            replica=self.name,
            clock_offset_s=self.clock_offset_s,
            has_ready_peer=self.has_ready_peer,
        )
        self._record_state("reachable")
        command = build_clock_prefix(self.directory.parent, self.clock_offset_s)
        command += self.command_prefix
        command += [str(self._binary), "serve", "--config", str(self.config_path)]
        with self.output_path.open("ab") as output:
            self._process = subprocess.Popen(command, stdout=output, stderr=output)

    def send_signal(self, number: signal.Signals) -> None:
        assert self._process is not None, f"{self.name} is not running"
        self._record_state(SIGNAL_STATES.get(number))
        self._process.send_signal(number)
        self._is_killed |= number == signal.SIGKILL

    def _record_state(self, state: str | None) -> None:
        if state:
            self._recorder.record_control("reachability", links=[(self.name, None)], state=state)

    @contextlib.contextmanager
    def pause_process(self) -> Iterator[None]:
        assert self._process is not None, f"{self.name} is not running"
        self.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        try:
            yield
        finally:
            self.send_signal(signal.SIGCONT)

    def get_process(self) -> subprocess.Popen[bytes]:
        assert self._process is not None, f"{self.name} is not running"
        return self._process

    def get_resident_bytes(self) -> int:
        """Leaves out mapped files, whose pages the kernel can reclaim."""
        return self._read_status_bytes("RssAnon")

    def get_peak_resident_bytes(self) -> int:
        return self._read_status_bytes("VmHWM")

    def _read_status_bytes(self, field_name: str) -> int:
        status = Path(f"/proc/{self.get_process().pid}/status").read_text()
        [kibibytes] = re.findall(rf"{field_name}:\s*(\d+) kB", status)
        return int(kibibytes) << 10

    def raise_if_exited(self) -> None:
        if self._process is None or self._is_killed:
            return
        if (exit_code := self._process.poll()) is not None:
            raise RuntimeError(f"{self.name} exited with {exit_code}; see {self.output_path}")

    async def kill(self) -> None:
        process, self._process = self._process, None
        if process is None:
            return
        self._record_state("stopped")
        process.kill()
        exit_code = await asyncio.to_thread(process.wait)
        self._recorder.record_control("exit", replica=self.name, exit_code=exit_code)

    async def terminate(self) -> None:
        """Stops the process as a supervisor does, and raises unless it exits with status 0."""
        process, self._process = self._process, None
        assert process is not None, f"{self.name} is not running"
        self._record_state("stopped")
        process.terminate()
        if exit_code := await asyncio.to_thread(process.wait):
            raise RuntimeError(f"{self.name} exited with {exit_code} after SIGTERM")

    async def delete_data(self, subdirectory: str = "") -> None:
        await asyncio.to_thread(shutil.rmtree, self.data_directory / subdirectory)

    async def save_copy(self) -> None:
        await asyncio.to_thread(shutil.copytree, self.data_directory, self._copy_directory)

    async def restore_copy(self) -> None:
        await self.delete_data()
        await asyncio.to_thread(shutil.move, self._copy_directory, self.data_directory)
        if self.disk:
            # An old disk holds durable data, which a later power loss must not drop.
            await asyncio.to_thread(self.disk.sync)

    def get_file_sizes(self, subdirectory: str) -> dict[Path, int]:
        sizes = {}
        for path in sorted((self.data_directory / subdirectory).glob("*")):
            try:
                if size := path.stat().st_size:
                    sizes[path] = size
            except FileNotFoundError:
                continue  # A merge removed the file after the listing.
        return sizes

    def read_files(self) -> Iterator[tuple[str, bytes]]:
        """Yields the name and content of the output file and of each data file.

        The scan restarts if a listed file is missing, because its content may have a new name.
        """
        while True:
            with contextlib.suppress(FileNotFoundError):
                paths = [path for path in self.data_directory.rglob("*") if not path.is_dir()]
                contents = {path: path.read_bytes() for path in paths}
                break
        contents[self.output_path] = self.output_path.read_bytes()
        for path, content in contents.items():
            yield f"{path.parent.name}/{path.name}", content

    def find_files(self, pattern: bytes) -> list[str]:
        return [name for name, content in self.read_files() if pattern in content]

    def flip_bit(self, file_sizes: dict[Path, int], rng: random.Random) -> bool:
        """Flips a uniformly drawn bit. Returns False if its byte no longer exists."""
        if not file_sizes:
            return False
        [path] = rng.choices(list(file_sizes), list(file_sizes.values()))
        return self.flip_bit_at(path, rng.randrange(file_sizes[path]), rng.randrange(8))

    def find_in_log(self, pattern: bytes) -> list[tuple[Path, int]]:
        """Returns each log file that has `pattern`, with its offset."""
        offsets = ((path, path.read_bytes().find(pattern)) for path in self.get_file_sizes("log"))
        return [(path, offset) for path, offset in offsets if offset >= 0]

    def flip_bit_at(self, path: Path, offset: int, bit: int = 0) -> bool:
        try:
            with path.open("r+b", buffering=0) as file:
                if not (original := os.pread(file.fileno(), 1, offset)):
                    return False
                os.pwrite(file.fileno(), bytes([original[0] ^ (1 << bit)]), offset)
                os.fsync(file.fileno())
        except FileNotFoundError:
            return False
        file_name = str(path.relative_to(self.data_directory))
        self._recorder.record_control("flip", replica=self.name, file=file_name, offset=offset)
        return True
