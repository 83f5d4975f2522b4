"""Injects a plan's faults into one replica, and restarts it after any other exit."""

import contextlib
import shutil
import signal
import threading
import time
from pathlib import Path

from tools.peak.connection import ReplicaConnection, read_admin_key
from tools.peak.plan import Fault, Member, Plan
from tools.peak.replica_process import ReplicaProcess

POLL_INTERVAL_SECONDS = 1
# tools/bench/src/start_barrier.rs has the same value.
START_MARGIN_SECONDS = 3
DELETED_SUBDIRECTORIES = {"wipe": ".", "delete-index": "index"}


class Supervisor:
    def __init__(
        self, member: Member, process: ReplicaProcess, stop_event: threading.Event
    ) -> None:
        self.unexpected_exits: list[tuple[float, int]] = []
        """The Unix time and the status of each exit that no fault has caused."""
        self._member = member
        self._process = process
        self._stop_event = stop_event

    def run_until_stopped(self, plan: Plan, cluster: Path) -> None:
        faults = [fault for fault in plan.faults if fault.affects_member(self._member)]
        if faults and (start_time := self._wait_for_start_time(plan, cluster)):
            for fault in sorted(faults, key=lambda fault: fault.start_seconds):
                if self._supervise_until(start_time + fault.start_seconds):
                    self._inject_fault(fault, start_time + fault.end_seconds)
        self._supervise_until(float("inf"))

    def _supervise_until(self, deadline: float) -> bool:
        """Returns false once the run is stopped."""
        while not self._stop_event.wait(min(POLL_INTERVAL_SECONDS, deadline - time.time())):
            # A signal to the whole process group can end the replica just before it sets the event.
            if (status := self._process.poll_exit_status()) is not None:
                if self._stop_event.wait(POLL_INTERVAL_SECONDS):
                    break
                self.unexpected_exits.append((time.time(), status))
                print(f"{self._member.name} exited with status {status}", flush=True)
                self._process.start()
            if time.time() >= deadline:
                return True
        return False

    def _wait_for_start_time(self, plan: Plan, cluster: Path) -> int | None:
        """Reads the memories in which the generators announce that they have finished loading."""
        connection = ReplicaConnection(self._member.url, cluster / "ca.crt", timeout_seconds=5)
        path, count = f"/v1/assistants/bench-run-{plan.run_name}/list", len(plan.generator_hosts)
        while self._supervise_until(time.time() + POLL_INTERVAL_SECONDS):
            with contextlib.suppress(OSError):
                page = connection.fetch_json(
                    "POST", path, read_admin_key(cluster), {"limit": count}
                )
                if len(page["memories"]) == count:
                    return (
                        max(int(each["text"]) for each in page["memories"]) + START_MARGIN_SECONDS
                    )
        return None

    def _inject_fault(self, fault: Fault, end_time: float) -> None:
        if fault.kind == "pause":
            self._process.send_signal(signal.SIGSTOP)
            self._stop_event.wait(end_time - time.time())
            self._process.send_signal(signal.SIGCONT)
            return
        self._process.kill()
        if subdirectory := DELETED_SUBDIRECTORIES.get(fault.kind):
            shutil.rmtree((self._process.data_directory / subdirectory).resolve())
        if not self._stop_event.wait(end_time - time.time()):
            self._process.start()
