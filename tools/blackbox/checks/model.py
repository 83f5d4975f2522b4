"""The reference model: an assistant's memories as a function of a watermark."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np

from tools.blackbox.checks.events import (
    Entry,
    Memory,
    OriginTable,
    Read,
    Sequences,
    encode_canonical,
)
from tools.blackbox.checks.fields import State, merge_alternatives
from tools.blackbox.checks.history import TenantHistory


@dataclass(frozen=True, slots=True, eq=False)
class Version:
    """A live memory: its entry with the greatest version, and its merged fields."""

    entry: Entry
    state: State

    def matches_memory(self, memory: Memory) -> bool:
        body = self.state.body
        expected = (
            self.entry.id,
            self.entry.entry_id,
            body["text"],
            encode_canonical(body["metadata"]),
        )
        return (memory.id, memory.entry_id, memory.text, memory.metadata_json) == expected


class AssistantModel:
    _watermark: Sequences

    def __init__(self, origins: OriginTable) -> None:
        self._origins = origins
        self._logs: dict[int, list[Entry]] = defaultdict(list)
        self._clear_state()

    def append_entry(self, entry: Entry) -> None:
        self._logs[self._origins.get_index(entry.entry_id[0])].append(entry)

    def set_watermark(self, watermark: Sequences) -> None:
        """Costs only the new entries, unless an applied entry is above `watermark`."""
        entries = []
        for index in np.flatnonzero(watermark != self._watermark).tolist():
            log = self._logs[index]
            start, end = (
                count_covered_entries(log, each[index]) for each in (self._watermark, watermark)
            )
            if end < start:
                self._clear_state()
                self.set_watermark(watermark)
                return
            entries += log[start:end]
        self._watermark = watermark
        for entry in entries:
            self._apply_entry(entry)
        changed_ids = {entry.id for entry in entries}
        if "" in changed_ids:
            changed_ids = (changed_ids | self.live.keys() | self.ambiguous.keys()) - {""}
        for memory_id in changed_ids:
            self._refresh_memory(memory_id)

    def list_alternatives(self, memory_id: str) -> list[Version | None]:
        """Returns what the memory can be. None stands for its absence."""
        return self.ambiguous.get(memory_id) or [self.live.get(memory_id)]

    def list_possible_versions(self) -> list[Version]:
        return [*self.live.values(), *filter(None, itertools.chain(*self.ambiguous.values()))]

    def iterate_unapplied_entries(self, limit: Sequences) -> Iterator[Entry]:
        """Yields the entries above the model's watermark and at or below `limit`."""
        for index in np.flatnonzero(limit > self._watermark).tolist():
            log = self._logs[index]
            start = count_covered_entries(log, self._watermark[index])
            yield from log[start : count_covered_entries(log, limit[index])]

    def _clear_state(self) -> None:
        self.live: dict[str, Version] = {}
        self.ambiguous: dict[str, list[Version | None]] = {}
        """The memories for which the history allows several results. `live` has the others."""
        self._states: dict[str, set[State]] = {}
        self.versions: dict[str, list[Entry]] = defaultdict(list)
        self._winners: dict[str, Entry] = {}
        self._erase_timestamp = 0
        self._watermark = self._origins.encode_watermark({})

    def _apply_entry(self, entry: Entry) -> None:
        if entry.op == "erase":
            self._erase_timestamp = max(self._erase_timestamp, entry.timestamp)
            return
        self.versions[entry.id].append(entry)
        winner = self._winners.setdefault(entry.id, entry)
        if entry.version > winner.version:
            self._winners[entry.id] = entry
        if entry.version[0] > winner.version[0] or entry is winner:
            self._states[entry.id] = entry.states
        elif entry.version[0] == winner.version[0]:
            states = self._states[entry.id]
            self._states[entry.id] = (
                merge_alternatives(states, entry.states) or states | entry.states
            )

    def _refresh_memory(self, memory_id: str) -> None:
        self.live.pop(memory_id, None)
        self.ambiguous.pop(memory_id, None)
        winner = self._winners[memory_id]
        states = self._states[memory_id] if winner.op == "update" else winner.states
        versions = [
            Version(winner, state) if state.creation_timestamp >= self._erase_timestamp else None
            for state in states
        ]
        if len(versions) == 1 and versions[0]:
            self.live[memory_id] = versions[0]
        elif any(versions):
            self.ambiguous[memory_id] = versions


def count_covered_entries(log: list[Entry], sequence: np.uint32) -> int:
    return bisect.bisect(log, int(sequence), key=lambda entry: entry.entry_id[1])


def build_models(history: TenantHistory) -> dict[str, AssistantModel]:
    models: dict[str, AssistantModel] = defaultdict(lambda: AssistantModel(history.origins))
    for _, entry in sorted(history.entries.items()):
        models[entry.assistant].append_entry(entry)
    return models


def replay_reads(
    history: TenantHistory, reads: Iterable[Read]
) -> Iterator[tuple[Read, list[AssistantModel]]]:
    """Yields each read with its assistants' models, which are valid until the next iteration.

    Skips a read of unacknowledged entries that a wipe destroyed before they were recorded.
    """
    models, recorded = build_models(history), get_recorded_watermark(history)
    # One replica's watermarks rarely fall, so this order rarely rebuilds a model.
    for read in sorted(reads, key=lambda read: (read.replica, int(read.watermark.sum()))):
        if (read.watermark > recorded).any():
            continue
        for assistant in read.assistants:
            models[assistant].set_watermark(read.watermark)
        yield read, [models[assistant] for assistant in read.assistants]


def get_recorded_watermark(history: TenantHistory) -> Sequences:
    return history.origins.encode_watermark(history.cluster.events["recorded"][0]["watermark"])


def list_versions_at(history: TenantHistory, watermark: Sequences) -> list[Version]:
    """Returns the versions that can be live at `watermark`."""
    models = build_models(history).values()
    for model in models:
        model.set_watermark(watermark)
    return [version for model in models for version in model.list_possible_versions()]


def list_entries_at(history: TenantHistory, watermark: Sequences) -> list[Entry]:
    """Returns the entry with the greatest version of each memory that is live at `watermark`."""
    return list({version.entry: None for version in list_versions_at(history, watermark)})


def count_final_rows(history: TenantHistory) -> int:
    watermark = history.origins.encode_watermark(history.cluster.events["final"][0]["watermark"])
    return len(list_entries_at(history, watermark))
