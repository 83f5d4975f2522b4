"""The typed, compact form of recorded events."""

import sys
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

import numpy as np
import orjson
from numpy.typing import NDArray

from tools.blackbox.checks.fields import Change, State
from tools.harness.recording import Json, Outcome, Watermark, classify_outcome

EntryId = tuple[str, int]
"""An origin and a sequence."""
Sequences = NDArray[np.uint32]
"""A watermark, indexed by `OriginTable`."""
MERGING_CHANGE = Change(0, "", 0, {})
"""A merging update writes no field."""


class OriginTable:
    def __init__(self, capacity: int) -> None:
        self.indexes: dict[str, int] = {}
        self.capacity = capacity

    def get_index(self, origin: str) -> int:
        return self.indexes.setdefault(origin, len(self.indexes))

    def encode_watermark(self, watermark: Watermark) -> Sequences:
        sequences = np.zeros(self.capacity, dtype=np.uint32)
        sequences[list(map(self.get_index, watermark))] = list(watermark.values())
        return sequences

    def is_covered(self, entry_id: EntryId, watermark: Sequences) -> bool:
        return bool(watermark[self.get_index(entry_id[0])] >= entry_id[1])

    def describe_deficit(self, actual: Sequences, expected: Sequences) -> str:
        return ", ".join(
            f"{origin} at {actual[index]} instead of {expected[index]}"
            for origin, index in self.indexes.items()
            if actual[index] < expected[index]
        )


def parse_entry_id(fields: Json) -> EntryId:
    return sys.intern(fields["origin"]), fields["sequence"]


@dataclass(slots=True, eq=False)
class Entry:
    entry_id: EntryId
    op: str
    assistant: str
    id: str
    timestamp: int
    version: tuple[int, int, int, int]
    """Generation, revision, incarnation and sequence: the conflict order."""
    logged_body: tuple[str, Json] | None
    latest_time: float
    """A time at which the entry was already committed."""
    is_merged: bool
    """Whether it is the update in which an erasure stores a merged memory."""
    earliest_time: float = 0.0
    """A time at which it was not committed yet."""
    attempt: "Attempt | None" = None
    """The attempt that explains this entry, or the most likely of several."""
    change: Change | None = None
    """None for a delete or erase, and if no request explains the entry."""
    states: set[State] = field(default_factory=set)
    """What the entry stores. There are several if the history does not show what an update read."""
    base: "Entry | None" = None
    """The entry of the memory whose ETag an update sent in `If-Match`."""
    kept_updates: list["Entry"] = field(default_factory=list)
    """For the merging update of a late put: copies, in its generation, of what it can have kept."""

    @property
    def write_key(self) -> str | None:
        return self.attempt.fields["key"] if self.attempt else None

    @property
    def write_timestamp(self) -> int:
        """A late update's fields have its key's time, but its entry is above the one it read."""
        return self.change.timestamp if self.change and self.op == "update" else self.timestamp

    @property
    def write_order(self) -> tuple[int, int]:
        """The generation and revision that all attempts with a timestamped key share."""
        return (self.version[0], self.write_timestamp) if self.op == "update" else self.version[:2]

    @property
    def creation_timestamp(self) -> int:
        """The latest possible timestamp of the put or add from which this version descends."""
        return max((state.creation_timestamp for state in self.states), default=0)

    @classmethod
    def parse(cls, event: Json) -> "Entry":
        incarnation = int(event["origin"].rpartition(".")[2], 16)
        # The earliest attempt of an add counts.
        revision = int(event["revision"]) or -int(event["timestamp"])
        return cls(
            parse_entry_id(event),
            event["op"],
            sys.intern(event["assistant"]),
            event["id"] or "",
            int(event["timestamp"]),
            (int(event["generation"]), revision, incarnation, event["sequence"]),
            (event["text"], event["metadata"]) if event.get("text") is not None else None,
            event["time"],
            event.get("merged", False),
            change=MERGING_CHANGE if event.get("merged") else None,
        )

    def __str__(self) -> str:
        return f"{self.op} of {self.assistant}/{self.id} at {self.entry_id}"


class Memory(NamedTuple):
    assistant: str
    id: str
    entry_id: EntryId
    vector_id: str
    text: str
    metadata_json: bytes
    etag: str
    created_at_us: int
    updated_at_us: int

    @classmethod
    def parse(cls, fields: Json) -> "Memory":
        return cls(
            fields["assistant"],
            fields["id"],
            parse_entry_id(fields),
            fields["vector_id"],
            fields["text"],
            encode_canonical(fields["metadata"]),
            fields["etag"],
            parse_microseconds(fields["created_at"]),
            parse_microseconds(fields["updated_at"]),
        )


def parse_microseconds(text: str) -> int:
    elapsed = datetime.fromisoformat(text) - datetime.fromtimestamp(0, UTC)
    return elapsed // timedelta(microseconds=1)


def encode_canonical(value: object) -> bytes:
    return orjson.dumps(value, option=orjson.OPT_SORT_KEYS)


@dataclass(slots=True, eq=False)
class Request:
    kind: str
    session: str
    replica: str
    process_start: float | None
    """When the answering process started; None if the replica restarted during the request."""
    start: float
    end: float
    status: int
    held: Sequences = field(init=False)
    """What the process had shown or acknowledged before `start`."""

    def __str__(self) -> str:
        return f"{self.kind} by {self.session} on {self.replica} at {self.start:.6f}"


@dataclass(slots=True, eq=False)
class Attempt(Request):
    """One HTTP request of a write. `fields` is its recorded event."""

    fields: Json
    commit: list[Entry] = field(default_factory=list)
    """The entries that this attempt wrote, if no other write could have written them."""
    is_identified: bool = False
    """Whether no other attempt of the same write could have written `commit` either."""

    @property
    def is_retry(self) -> bool:
        """If so, its timestamp can be below the versions that its replica holds."""
        return "timestamp" in self.fields and not self.fields.get("is_first_attempt")

    @property
    def has_opaque_key(self) -> bool:
        return bool(self.fields.get("has_key")) and "timestamp" not in self.fields

    @property
    def outcome(self) -> Outcome:
        return classify_outcome(self.status, self.fields["response"])

    @property
    def receipts(self) -> list[EntryId]:
        return [parse_entry_id(each) for each in self._get_results() if "sequence" in each]

    @property
    def superseded_receipts(self) -> list[EntryId]:
        return [parse_entry_id(each) for each in self._get_results() if each.get("superseded")]

    @property
    def is_replayed(self) -> bool:
        return any(each.get("replayed") for each in self._get_results())

    @property
    def etags(self) -> list[str]:
        return [each["etag"] for each in self._get_results() if "etag" in each]

    def _get_results(self) -> list[Json]:
        response = self.fields["response"]
        results: list[Json] = response.get("receipts", [response])
        return results


@dataclass(slots=True, eq=False)
class Read(Request):
    """A response with a watermark. A delete by filter is both a `Read` and an `Attempt`."""

    assistants: list[str]
    query: Json
    start_key: tuple[str, ...]
    watermark: Sequences
    memories: list[Memory]
    scores: list[float]
    details: Json
