"""What a run consists of: its machines, its traffic and its faults."""

import dataclasses
import json
import re
import subprocess
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

REGION_COUNT = 3
FULL_MEMORY_COUNT = 400_000_000
# A node cannot cut its own links portably, so it injects all kinds but `partition`.
FAULT_KINDS = ("kill", "pause", "wipe", "delete-index", "partition")
PLAN_FILE_NAME = "plan.json"


@dataclass(frozen=True)
class Member:
    name: str
    region: str
    shard_id: str
    url: str

    @property
    def host(self) -> str:
        return urlsplit(self.url).hostname or ""


@dataclass(frozen=True)
class Fault:
    kind: str
    target: str
    """The name of a replica or of a region, or the id of a shard."""
    start_seconds: float
    """After the start of the traffic."""
    duration_seconds: float

    @classmethod
    def parse(cls, text: str) -> Self:
        match = re.fullmatch(r"([a-z-]+):([^@]+)@([\d.]+)\+([\d.]+)", text)
        if not match or match[1] not in FAULT_KINDS:
            raise ValueError(f"fault {text!r} must be KIND:TARGET@START+SECONDS, of {FAULT_KINDS}")
        return cls(match[1], match[2], float(match[3]), float(match[4]))

    @property
    def end_seconds(self) -> float:
        return self.start_seconds + self.duration_seconds

    def affects_member(self, member: Member) -> bool:
        return self.target in (member.name, member.region, member.shard_id)

    def __str__(self) -> str:
        return f"{self.kind}:{self.target}@{self.start_seconds:g}+{self.duration_seconds:g}"


@dataclass(frozen=True)
class Plan:
    run_name: str
    members: list[Member]
    """Ordered by region, and within a region as the shards take turns."""
    generator_hosts: list[str]
    memory_count: int
    steps: str
    memory_limit_mb: int
    tuning: list[str]
    faults: list[Fault]
    generator_options: list[str]
    new_members: list[Member] = dataclasses.field(default_factory=list)
    """The replicas that a growth adds."""
    growth_start_seconds: float = 0

    @classmethod
    def load(cls, path: Path) -> Self:
        fields = json.loads(path.read_text())
        for name in ("members", "new_members"):
            fields[name] = [Member(**member) for member in fields.get(name, [])]
        fields["faults"] = [Fault(**fault) for fault in fields["faults"]]
        return cls(**fields)

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(dataclasses.asdict(self)))

    def count_shards(self) -> int:
        return len({member.shard_id for member in self.members})

    def list_steps(self) -> list[tuple[int, range]]:
        """Returns each rate with its seconds after the start of the traffic."""
        steps, start = [], 0
        for step in self.steps.split(","):
            rate, seconds = map(int, step.split("x"))
            steps.append((rate, range(start, start + seconds)))
            start += seconds
        return steps

    def check_faults(self, faults: list[Fault]) -> None:
        for fault in faults:
            if not any(map(fault.affects_member, self.members + self.new_members)):
                raise ValueError(f"the target of fault {fault} is no replica, region or shard")


def compute_memory_limit_mb(memory_count: int, shard_count: int) -> int:
    """A replica has 96 MiB, and 320 bytes for each of its memories."""
    return 96 + round(320 * memory_count / shard_count / 2**20)


def compute_tuning(memory_count: int, overrides: list[str]) -> list[str]:
    """Scales the default history retention of one hour down like the data, to at least 36 s."""
    retention_seconds = max(36, 3600 * memory_count // FULL_MEMORY_COUNT)
    values = {"history_retention_seconds": str(retention_seconds)}
    values |= dict(override.split("=", 1) for override in overrides)
    return [f"{key}={value}" for key, value in values.items()]


def predict_new_members(members: list[Member], hosts: list[str]) -> list[Member]:
    """Returns the replicas that `cluster grow --all` adds to `members`, one on each of `hosts`."""
    if len(hosts) != len(members):
        raise SystemExit(f"--new-hosts has {len(hosts)} hosts, but must have {len(members)}")
    new_members = []
    for member, host in zip(members, hosts, strict=True):
        number = int(member.name.rpartition("-")[2]) + len(members) // REGION_COUNT
        parts = urlsplit(member.url)
        url = f"{parts.scheme}://{host}:{(parts.port or 0) + 2 * len(members)}"
        new_members.append(Member(f"{member.region}-{number}", member.region, member.shard_id, url))
    return new_members


def create_cluster(binary: Path, directory: Path, *options: str) -> list[Member]:
    """Runs `cluster init`, and returns the members in the order of their ports."""
    subprocess.run([binary, "cluster", "init", "--dir", directory, *options], check=True)
    members = []
    for path in directory.glob("*/replica.toml"):
        config = tomllib.loads(path.read_text())
        own = next(member for member in config["members"] if member["name"] == config["name"])
        shard_id = config.get("shard", {}).get("id", "s")
        members.append(Member(own["name"], own["region"], shard_id, own["url"]))
    return sorted(members, key=lambda member: urlsplit(member.url).port or 0)
