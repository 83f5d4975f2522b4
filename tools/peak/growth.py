"""Doubles the cluster of a run with `cluster grow`, while its traffic continues."""

import contextlib
import json
import shutil
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from tools.peak.connection import ReplicaConnection
from tools.peak.generator import kill_on_event
from tools.peak.plan import Member, Plan
from tools.peak.start_time import wait_for_start_time

GROWTH_FILE_NAME = "growth.events"
POLL_INTERVAL_SECONDS = 1


@dataclass
class GrowthCommand:
    """Works in a copy of the cluster's directory, so that no machine has to send files.

    Each new replica's machine prepares the growth when the traffic starts. All get the same names
    and ports, because no member is added until all of them run.
    """

    plan: Plan
    cluster: Path
    binary: Path
    directory: Path
    stop_event: threading.Event

    def prepare_replicas(self) -> bool:
        """Writes the new replicas' directories. Returns false if the run is stopped first."""
        if self._wait_for_start_time() is None:
            return False
        subprocess.run([*self._build_command(), "--prepare"], check=True, stdout=subprocess.DEVNULL)
        return True

    def grow_cluster(self, output_file: Path) -> None:
        """Saves each line that the command prints, with its time, as it arrives."""
        start_time = self._wait_for_start_time()
        if start_time is None:
            return
        if self.stop_event.wait(start_time + self.plan.growth_start_seconds - time.time()):
            return
        if not all(map(self._wait_until_running, self.plan.new_members)):
            return
        with (
            output_file.open("w") as output,
            subprocess.Popen(
                self._build_command(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ) as process,
        ):

            def save_event(text: str) -> None:
                print(json.dumps([time.time(), text]), file=output, flush=True)

            assert process.stdout
            arguments = (process, self.stop_event)
            threading.Thread(target=kill_on_event, args=arguments, daemon=True).start()
            for line in process.stdout:
                save_event(line.rstrip())
            save_event(f"exit status {process.wait()}")

    def _wait_until_running(self, member: Member) -> bool:
        connection = ReplicaConnection(member.url, self.cluster / "ca.crt", timeout_seconds=5)
        while True:
            with contextlib.suppress(OSError):
                connection.send_request("GET", "/healthz")
                return True
            if self.stop_event.wait(POLL_INTERVAL_SECONDS):
                return False

    def _wait_for_start_time(self) -> int | None:
        def pause() -> bool:
            return not self.stop_event.wait(POLL_INTERVAL_SECONDS)

        return wait_for_start_time(self.plan, self.cluster, self.plan.members[0].url, pause)

    def _build_command(self) -> list[str | Path]:
        shutil.rmtree(self.directory, ignore_errors=True)
        shutil.copytree(self.cluster, self.directory)
        hosts_file = self.directory / "new-hosts"
        lines = (f"{member.region} {member.host}\n" for member in self.plan.new_members)
        hosts_file.write_text("".join(lines))
        options = [f"--dir={self.directory}", f"--hosts-file={hosts_file}", "--all", "--json"]
        return [self.binary, "cluster", "grow", *options]


def read_growth_events(results: Path) -> list[tuple[float, str]]:
    lines = (line for path in results.rglob(GROWTH_FILE_NAME) for line in path.open())
    return [(event[0], event[1]) for event in map(json.loads, lines)]
