"""Reduces one replica's samples and log to a small file, so that hundreds can be collected."""

import collections
import itertools
import json
import lzma
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

from tools.peak.sampler import Sample

SUFFIX = ".replica.xz"
# The samples keep the series that the summary prints.
KEPT_SERIES = re.compile(
    r"time$|cpu_seconds$|steal_seconds$|anonymous_bytes$|thread |disk_(read|written|flushes)"
    r"|stored |requests_total|request_errors_total|call_retries|device_read|memory_used"
    r"|cache_capacity"
    r"|run_queue (request|commit|peer)|write_calls commit|network_|major_faults|replication_.*bytes"
    r'|request_duration_seconds_bucket.*"(search|add)"'
)
# Values are stored as differences of integers, in hundredths, or for bytes in units of 100 kB.
SCALE, BYTES_SCALE = 100, 1e-5
MAX_MESSAGE_COUNT = 20
LAST_LINE_COUNT = 20


@dataclass
class ReplicaReport:
    samples: list[Sample]
    progress: list[Sample]
    core_count: int = 0
    processor: str = ""
    unexpected_exits: list[tuple[float, int]] = field(default_factory=list)
    vector_id_checks: list[tuple[int, int]] = field(default_factory=list)
    shard_id: str = ""
    """The shard that the replica served last. Release 0.4.0 reports none."""
    warning_counts: dict[str, int] = field(default_factory=dict)
    """The most frequent warnings and errors of the log, with `N` for each number."""
    last_log_lines: list[str] = field(default_factory=list)

    @classmethod
    def from_sample_file(cls, sample_file: Path) -> Self:
        samples, progress = (
            read_lines(sample_file),
            read_lines(sample_file.with_suffix(".progress")),
        )
        shard_ids = re.findall(
            r'shard_info{shard="(\w+)"', " ".join(samples[-1] if samples else [])
        )
        return cls(samples, progress, shard_id="".join(shard_ids))

    @classmethod
    def load(cls, path: Path) -> Self:
        fields = json.loads(lzma.decompress(path.read_bytes()))
        return cls(
            **fields | {name: decode_columns(fields[name]) for name in ("samples", "progress")}
        )

    def add_log(self, log_file: Path) -> None:
        counts: collections.Counter[str] = collections.Counter()
        last_lines: collections.deque[str] = collections.deque(maxlen=LAST_LINE_COUNT)
        with log_file.open(errors="replace") as lines:
            for line in lines:
                last_lines.append(line[:300].rstrip())
                if match := re.match(r"\S+\s+((?:WARN|ERROR) .{0,120})", line):
                    counts[re.sub(r"\w*\d[\w.]*", "N", match[1])] += 1
        self.warning_counts = dict(counts.most_common(MAX_MESSAGE_COUNT))
        self.last_log_lines = list(last_lines)

    def save(self, path: Path) -> None:
        kept = [
            {name: value for name, value in sample.items() if KEPT_SERIES.match(name)}
            for sample in self.samples
        ]
        columns = {"samples": encode_columns(kept), "progress": encode_columns(self.progress)}
        text = json.dumps(vars(self) | columns, separators=(",", ":"))
        # The results may be copied at any time.
        path.with_suffix(".partial").write_bytes(lzma.compress(text.encode(), preset=2))
        path.with_suffix(".partial").replace(path)


def read_lines(path: Path) -> list[Sample]:
    """Omits a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def get_scale(name: str) -> float:
    return BYTES_SCALE if "bytes" in name or name.startswith("stored ") else SCALE


def encode_columns(samples: list[Sample]) -> dict[str, Any]:
    columns = {}
    for name in {name: None for sample in samples for name in sample}:
        values = [0, *(round(sample.get(name, 0) * get_scale(name)) for sample in samples)]
        columns[name] = [last - first for first, last in itertools.pairwise(values)]
    return columns


def decode_columns(columns: dict[str, list[int]]) -> list[Sample]:
    decoded = [
        [value / get_scale(name) for value in itertools.accumulate(differences)]
        for name, differences in columns.items()
    ]
    return [dict(zip(columns, row, strict=True)) for row in zip(*decoded, strict=True)]
