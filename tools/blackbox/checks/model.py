"""The reference model: an assistant's memories as a function of a watermark."""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from tools.blackbox.checks.events import Entry, OriginTable, Read, Sequences
from tools.blackbox.checks.history import TenantHistory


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
        for entry in sorted(entries, key=lambda entry: entry.timestamp):
            self._apply_entry(entry)

    def iterate_unapplied_entries(self, limit: Sequences) -> Iterator[Entry]:
        """Yields the entries above the model's watermark and at or below `limit`."""
        for index in np.flatnonzero(limit > self._watermark).tolist():
            log = self._logs[index]
            start = count_covered_entries(log, self._watermark[index])
            yield from log[start : count_covered_entries(log, limit[index])]

    def _clear_state(self) -> None:
        self.live: dict[str, Entry] = {}
        self.versions: dict[str, list[Entry]] = defaultdict(list)
        self._winners: dict[str, Entry] = {}
        self._erase_timestamp = 0
        self._watermark = self._origins.encode_watermark({})

    def _apply_entry(self, entry: Entry) -> None:
        if entry.op == "erase":
            self._erase_timestamp = max(self._erase_timestamp, entry.timestamp)
            self.live = {each.id: each for each in self.live.values() if self._is_live(each)}
            return
        self.versions[entry.id].append(entry)
        if entry.version >= self._winners.get(entry.id, entry).version:
            self._winners[entry.id] = entry
            if self._is_live(entry):
                self.live[entry.id] = entry
            else:
                self.live.pop(entry.id, None)

    def _is_live(self, entry: Entry) -> bool:
        return entry.body is not None and entry.creation_timestamp >= self._erase_timestamp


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
    """Yields each read with its assistants' models, which are valid until the next iteration."""
    models = build_models(history)
    recorded = history.origins.encode_watermark(history.cluster.events["recorded"][0]["watermark"])
    # One replica's watermarks rarely fall, so this order rarely rebuilds a model.
    for read in sorted(reads, key=lambda read: (read.replica, int(read.watermark.sum()))):
        if (read.watermark > recorded).any():
            # It reflects unacknowledged entries that a wipe destroyed before they were recorded.
            history.counts["total", "unverifiable_reads"] += 1
            continue
        history.counts["total", "verified_reads"] += 1
        for assistant in read.assistants:
            models[assistant].set_watermark(read.watermark)
        yield read, [models[assistant] for assistant in read.assistants]


def list_entries_at(history: TenantHistory, watermark: Sequences) -> list[Entry]:
    """Returns the versions that are live at `watermark`."""
    models = build_models(history).values()
    for model in models:
        model.set_watermark(watermark)
    return [entry for model in models for entry in model.live.values()]


def count_final_rows(history: TenantHistory) -> int:
    watermark = history.origins.encode_watermark(history.cluster.events["final"][0]["watermark"])
    return len(list_entries_at(history, watermark))
