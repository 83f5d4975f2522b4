"""Records a replica's metrics beside the kernel's counters for its process and its disk."""

import collections
import contextlib
import json
import os
import re
import time
from collections.abc import Callable
from pathlib import Path

from tools.peak.connection import ReplicaConnection

SAMPLE_INTERVAL_SECONDS = 5
SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# The columns of the first line of /proc/stat.
MACHINE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROGRESS_METRICS = ("ready", "applied_entries", "replication_lag_entries", "index_backlog_ratio")
SHARD_PHASES = ("proposed", "activated", "detached", "complete")

Sample = dict[str, float]


class Sampler:
    """Writes lines of JSON at whole seconds, so that all replicas' times agree.

    `NAME.progress` gets a short one every second, also while the replica does not answer.
    `NAME.samples` gets all counters at each multiple of `SAMPLE_INTERVAL_SECONDS`.
    """

    def __init__(
        self,
        get_process_id: Callable[[], int],
        url: str,
        ca_file: Path,
        data_directory: Path,
        api_key: str = "",
    ) -> None:
        """With an `api_key`, the progress also has the phase of a split."""
        self._api_key = api_key
        self._get_process_id = get_process_id
        self._connection = ReplicaConnection(url, ca_file, timeout_seconds=2)
        self._data_directory = data_directory

    def record_samples(self, sample_file: Path, is_running: Callable[[], bool]) -> None:
        progress_file = sample_file.with_suffix(".progress")
        with sample_file.open("a") as samples, progress_file.open("a") as progress_output:
            next_sample_time = 0.0
            while is_running():
                metrics: Sample = {}
                with contextlib.suppress(OSError):  # The progress then has `is_answering` 0.
                    metrics = self._fetch_metrics()
                progress = self._read_progress(metrics)
                print(json.dumps(progress), file=progress_output, flush=True)
                if metrics and (now := progress["time"]) >= next_sample_time:
                    next_sample_time = now - now % SAMPLE_INTERVAL_SECONDS + SAMPLE_INTERVAL_SECONDS
                    with contextlib.suppress(OSError):  # The process may have ended.
                        sample = metrics | self._read_process() | self._read_disk() | read_network()
                        print(json.dumps(sample), file=samples, flush=True)
                time.sleep(1 - time.time() % 1)

    @property
    def _process(self) -> Path:
        return Path("/proc") / str(self._get_process_id())

    def _fetch_metrics(self) -> Sample:
        _, body = self._connection.send_request("GET", "/metrics")
        pairs = re.findall(r"^recallstore_(.+) (\S+)$", body.decode(), re.MULTILINE)
        # The zero of a link that is down is the only one that matters.
        return {name: float(value) for name, value in pairs if float(value) or "reachable" in name}

    def _read_progress(self, metrics: Sample) -> Sample:
        progress = {"time": time.time(), "is_answering": float(bool(metrics))}
        progress |= {name: metrics.get(name, 0) for name in PROGRESS_METRICS}
        progress["is_rebuilding"] = float(metrics.get("rebuild_progress_ratio", 0) < 1)
        links = [value for name, value in metrics.items() if name.startswith("peer_reachable")]
        progress["unreachable_peer_count"] = links.count(0)
        with contextlib.suppress(OSError):
            progress["cpu_seconds"] = read_cpu_seconds(self._process)
        if metrics and self._api_key:
            with contextlib.suppress(OSError):
                status = self._connection.fetch_json("GET", "/v1/status", self._api_key)
                progress["shard_depth"] = len(status["shard_id"]) - 1
                progress["shard_phase"] = SHARD_PHASES.index(status["shard_phase"]) + 1
        return progress | read_machine_seconds()

    def _read_process(self) -> Sample:
        sample: Sample = collections.defaultdict(float)
        sample["time"] = time.time()
        sample["cpu_seconds"] = read_cpu_seconds(self._process)
        sample["steal_seconds"] = read_machine_seconds()["steal"]
        sample["major_faults"] = int(read_stat_fields(self._process)[9])
        for kib in re.findall(r"RssAnon:\s+(\d+)", (self._process / "status").read_text()):
            sample["anonymous_bytes"] = int(kib) << 10
        for thread in (self._process / "task").iterdir():
            with contextlib.suppress(OSError):  # The thread may have ended.
                name = (thread / "comm").read_text().rstrip("-0123456789\n")
                sample[f"thread {name}"] += read_cpu_seconds(thread)
                waited_ns = (thread / "schedstat").read_text().split()[1]
                sample[f"run_queue {name}"] += int(waited_ns) / 1e9
                for count in re.findall(r"syscw: (\d+)", (thread / "io").read_text()):
                    sample[f"write_calls {name}"] += int(count)
        return sample

    def _read_disk(self) -> Sample:
        device = self._data_directory.stat().st_dev
        stat_file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        # A tmpfs has no device.
        fields = list(map(int, stat_file.read_text().split())) if os.major(device) else [0] * 17
        sample: Sample = collections.defaultdict(float)
        sample["disk_reads"] = fields[0]
        sample["disk_read_bytes"] = fields[2] * SECTOR_BYTES
        sample["disk_read_seconds"] = fields[3] / 1000
        sample["disk_written_bytes"] = fields[6] * SECTOR_BYTES
        sample["disk_flushes"] = fields[15]
        for path in self._data_directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):  # Compaction may have removed the file.
                part = path.relative_to(self._data_directory).parts[0]
                sample[f"stored {part}"] += path.stat().st_blocks * SECTOR_BYTES
        return sample


def read_stat_fields(directory: Path) -> list[str]:
    """Returns the fields after the name of the process or thread at `directory` in /proc."""
    return (directory / "stat").read_text().rpartition(")")[2].split()


def read_cpu_seconds(directory: Path) -> float:
    """Returns the user and system time of the process or thread at `directory` in /proc."""
    fields = read_stat_fields(directory)
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def read_network() -> Sample:
    """Returns the TCP segments that this machine has sent again."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    counts = dict(zip(names, values, strict=True))
    return {"network_retransmissions": int(counts["RetransSegs"])}


def read_machine_seconds() -> Sample:
    """Returns the time that all cores have spent in each of `MACHINE_STATES`."""
    with Path("/proc/stat").open() as file:
        ticks = file.readline().split()[1:]
    pairs = zip(MACHINE_STATES, ticks, strict=False)
    return {state: int(count) / TICKS_PER_SECOND for state, count in pairs}
