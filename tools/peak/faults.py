"""Injects a plan's faults into one replica, and restarts it after any other exit."""

import contextlib
import shutil
import signal
import threading
import time
from pathlib import Path

from tools.peak.plan import Fault, Member, Plan
from tools.peak.replica_process import ReplicaProcess
from tools.peak.start_time import wait_for_start_time
from tools.peak.vector_ids import VectorIdSample

POLL_INTERVAL_SECONDS = 1
DELETED_SUBDIRECTORIES = {"wipe": ".", "delete-index": "index"}


class Supervisor:
    def __init__(
        self, member: Member, process: ReplicaProcess, stop_event: threading.Event
    ) -> None:
        self.unexpected_exits: list[tuple[float, int]] = []
        """The Unix time and the status of each exit that no fault has caused."""
        self.vector_id_checks: list[tuple[int, int]] = []
        """For each rebuild, the vector ids that were compared and those that had changed."""
        self._member = member
        self._process = process
        self._stop_event = stop_event

    def run_until_stopped(self, plan: Plan, cluster: Path) -> None:
        faults = [fault for fault in plan.faults if fault.affects_member(self._member)]
        # A new member does not answer until it is added.
        url = (self._member if self._member in plan.members else plan.members[0]).url
        if faults and (start_time := wait_for_start_time(plan, cluster, url, self._pause)):
            for fault in sorted(faults, key=lambda fault: fault.start_seconds):
                if not self._supervise_until(start_time + fault.start_seconds):
                    break
                sample = None
                if fault.kind == "delete-index":
                    sample = VectorIdSample.fetch(self._member.url, cluster)
                self._inject_fault(fault, start_time + fault.end_seconds)
                if sample:
                    self._check_vector_ids(sample)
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

    def _check_vector_ids(self, sample: VectorIdSample) -> None:
        """Waits until the replica has rebuilt its index, and compares `sample` with it."""
        while self._pause():
            with contextlib.suppress(OSError):  # The replica is still starting.
                status = sample.connection.fetch_json("GET", "/v1/status", sample.api_key)
                if status["state"] == "ready" and not status["rebuild"]:
                    self.vector_id_checks.append(sample.compare_again())
                    return

    def _pause(self) -> bool:
        return self._supervise_until(time.time() + POLL_INTERVAL_SECONDS)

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
