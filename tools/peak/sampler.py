"""Records a replica's metrics beside the kernel's counters for its process and its disk."""

import collections
import contextlib
import json
import os
import re
import ssl
import sys
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 5
SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

Sample = dict[str, float]


class Sampler:
    def __init__(self, process_id: int, url: str, ca_file: Path, data_directory: Path) -> None:
        self._process = Path("/proc") / str(process_id)
        self._url = url
        self._data_directory = data_directory
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca_file)),
        )

    def record_samples(self, output_file: Path, is_running: Callable[[], bool]) -> None:
        """Appends a line of JSON at each multiple of the interval, so all replicas' times agree."""
        with output_file.open("a") as output:
            while is_running():
                time.sleep(SAMPLE_INTERVAL_SECONDS - time.time() % SAMPLE_INTERVAL_SECONDS)
                try:
                    sample = self._fetch_metrics() | self._read_process() | self._read_disk()
                except OSError as error:
                    print(f"no sample at {time.time():.0f}: {error}", file=sys.stderr)
                else:
                    print(json.dumps(sample), file=output, flush=True)

    def _fetch_metrics(self) -> Sample:
        with self._opener.open(f"{self._url}/metrics", timeout=4) as response:
            pairs = re.findall(r"^recallstore_(.+) (\S+)$", response.read().decode(), re.MULTILINE)
        return {name: float(value) for name, value in pairs if float(value)}

    def _read_process(self) -> Sample:
        sample: Sample = collections.defaultdict(float)
        sample["time"] = time.time()
        sample["cpu_seconds"] = read_cpu_seconds(self._process)
        sample["steal_seconds"] = int(Path("/proc/stat").read_text().split()[8]) / TICKS_PER_SECOND
        for kib in re.findall(r"RssAnon:\s+(\d+)", (self._process / "status").read_text()):
            sample["anonymous_bytes"] = int(kib) << 10
        for thread in (self._process / "task").iterdir():
            with contextlib.suppress(OSError):  # The thread may have ended.
                name = (thread / "comm").read_text().rstrip("-0123456789\n")
                sample[f"thread {name}"] += read_cpu_seconds(thread)
        return sample

    def _read_disk(self) -> Sample:
        device = self._data_directory.stat().st_dev
        stat_file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        fields = [int(field) for field in stat_file.read_text().split()]
        sample: Sample = collections.defaultdict(float)
        sample["disk_reads"] = fields[0]
        sample["disk_read_bytes"] = fields[2] * SECTOR_BYTES
        sample["disk_read_seconds"] = fields[3] / 1000
        sample["disk_written_bytes"] = fields[6] * SECTOR_BYTES
        for path in self._data_directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):  # Compaction may have removed the file.
                part = path.relative_to(self._data_directory).parts[0]
                sample[f"stored {part}"] += path.stat().st_blocks * SECTOR_BYTES
        return sample


def read_cpu_seconds(directory: Path) -> float:
    """Returns the user and system time of the process or thread at `directory` in /proc."""
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
