"""Checks each write against all versions that its process held, also those that nobody read."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.events import Attempt, Entry, Sequences
from tools.blackbox.checks.fields import State
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.checks.inference import get_expected_body, get_held_watermark
from tools.blackbox.checks.model import build_models, get_recorded_watermark, list_entries_at
from tools.blackbox.checks.ordering import find_erase_survivors, verify_supersession
from tools.blackbox.checks.positions import KEY_PREFIX, list_written_fields
from tools.harness.recording import Outcome


class VersionIndex:
    """The entries of each memory in conflict order. An assistant's erases have the empty id."""

    def __init__(self, history: TenantHistory) -> None:
        self._entries: dict[tuple[str, str], list[Entry]] = defaultdict(list)
        positions = defaultdict(list)
        for entry in sorted(history.entries.values(), key=lambda entry: entry.version):
            key, (origin, sequence) = (entry.assistant, entry.id), entry.entry_id
            self._entries[key].append(entry)
            positions[key].append((history.origins.get_index(origin), sequence))
        self._positions = {key: np.array(values).T for key, values in positions.items()}

    def find_winner(self, assistant: str, memory_id: str, watermark: Sequences) -> Entry | None:
        if (key := (assistant, memory_id)) not in self._positions:
            return None
        origin_indexes, sequences = self._positions[key]
        indexes = np.flatnonzero(watermark[origin_indexes] >= sequences)
        return self._entries[key][int(indexes[-1])] if len(indexes) else None


def iterate_commits(history: TenantHistory) -> Iterator[tuple[Attempt, Sequences]]:
    """Yields each attempt that committed, with the least watermark at which it did."""
    for attempt in history.attempts:
        if attempt.commit:
            yield attempt, get_held_watermark(history.origins, attempt.commit[0])


def check_held_versions(history: TenantHistory) -> Iterator[str]:
    """A retry keeps its timestamp instead; `check_superseded_receipts` covers it."""
    index = VersionIndex(history)
    for attempt, held in iterate_commits(history):
        first, assistant = attempt.commit[0], attempt.fields["assistant"]
        if attempt.is_retry and attempt.is_identified:
            yield from verify_kept_updates(history, attempt, held)
        if attempt.is_retry or ("timestamp" in attempt.fields and not attempt.is_identified):
            continue
        if first.op == "erase":
            held = get_arrival_watermark(history, first)
            winners = (
                index.find_winner(assistant, each, held) for each in history.list_ids(assistant)
            )
            versions = list(filter(None, winners))
            for survivor in find_erase_survivors(history, first, versions):
                yield f"{attempt}: {first} misses {survivor}, which its process held"
            continue
        for entry in attempt.commit:
            previous, erase = (index.find_winner(assistant, each, held) for each in (entry.id, ""))
            if problem := verify_supersession(entry, previous, erase):
                yield f"{attempt}: {problem}, which its process held"


def verify_kept_updates(history: TenantHistory, attempt: Attempt, held: Sequences) -> Iterator[str]:
    """A put keeps the text and metadata that a live memory got after the time of its key, unless
    its batch also deletes that memory."""
    puts = {each.id: each for each in attempt.commit if each.op == "put"}
    deleted_ids = {each.id for each in attempt.commit if each.op == "delete"}
    for put in (each for each in puts.values() if each.id not in deleted_ids):
        versions, erases = (history.list_versions(put.assistant, each) for each in (put.id, ""))
        starts = [
            each.version[0]
            for each in versions + erases
            if each.op != "update"
            and each.attempt is not attempt
            and each.earliest_time < put.latest_time
        ]
        states = [
            state
            for each in history.list_generation(put)
            if each.kept_updates
            for state in each.states
        ]
        for update in versions:
            if (
                max(starts, default=0) <= update.version[0] < put.timestamp
                and update.op == "update"
                and update.write_timestamp > put.timestamp
                and not any(includes_update(state, update) for state in states)
                and list_written_fields(update) - {"embedding"}
                and history.origins.is_covered(update.entry_id, held)
            ):
                yield f"{attempt}: {put} undoes the later {update}, which its process held"


def includes_update(state: State, update: Entry) -> bool:
    """Whether the text and metadata that `update` wrote are at least as late in `state`."""
    changes = {KEY_PREFIX + key: change for key, change in state.metadata_keys}
    changes["text"] = state.text
    return all(
        changes.get(field, state.metadata).timestamp >= update.write_timestamp
        for field in list_written_fields(update) - {"embedding"}
    )


def get_arrival_watermark(history: TenantHistory, entry: Entry) -> Sequences:
    """Leaves out the entries that the origin can have committed after the request arrived."""
    held, (origin, sequence) = get_held_watermark(history.origins, entry), entry.entry_id
    start = entry.attempt.start if entry.attempt and entry.attempt.is_identified else 0
    earlier = (history.entries.get((origin, each)) for each in reversed(range(sequence)))
    held[history.origins.get_index(origin)] = next(
        (each.entry_id[1] for each in earlier if each and each.latest_time < start), 0
    )
    return held


def check_accepted_preconditions(history: TenantHistory) -> Iterator[str]:
    """`If-Match` fails on a process that holds a greater version, or other field values."""
    index = VersionIndex(history)
    for attempt, held in iterate_commits(history):
        entry = attempt.commit[0]
        if not (base := entry.base):
            continue
        if entry.logged_body and entry.logged_body != (expected := get_expected_body(entry)):
            yield f"{attempt} matched {base} and stored {entry.logged_body}, expected {expected}"
        winner = index.find_winner(entry.assistant, entry.id, held)
        # The attempts of one add share an ETag.
        if winner and winner.write_order > base.version[:2] and winner.op != "add":
            yield f"{attempt} matched {base}, although its process held {winner}"


def list_unsettled_entries(
    history: TenantHistory, entry: Entry, memory_ids: list[str]
) -> list[Entry]:
    """Returns the versions and erases that the process of `entry` may or may not have held."""
    held = get_held_watermark(history.origins, entry)
    return [
        each
        for memory_id in ("", *memory_ids)
        for each in history.list_versions(entry.assistant, memory_id)
        if each.earliest_time < entry.latest_time
        and each.entry_id[0] != entry.entry_id[0]
        and not history.origins.is_covered(each.entry_id, held)
    ]


def check_embedding_kinds(history: TenantHistory) -> Iterator[str]:
    """A put without `embedding` does not replace a live memory that has a client embedding."""
    index = VersionIndex(history)
    for entry in history.entries.values():
        if entry.op != "put" or not entry.change or "embedding" in entry.change.operation:
            continue
        held = get_held_watermark(history.origins, entry)
        previous, erase = (
            index.find_winner(entry.assistant, each, held) for each in (entry.id, "")
        )
        if (
            previous
            and previous.op == "put"
            and (erase.timestamp if erase else 0) < previous.timestamp < entry.timestamp
            and any(state.body.get("embedding") is not None for state in previous.states)
            and not list_unsettled_entries(history, entry, [entry.id])
        ):
            yield f"{entry} dropped the client embedding of {previous}"


def check_erased_counts(history: TenantHistory) -> Iterator[str]:
    """Each entry that can have arrived since the process's last answer can change it by one."""
    models, recorded = build_models(history), get_recorded_watermark(history)
    erases = [each for each in history.attempts if each.kind == "erase" and each.status == 200]
    for attempt in sorted(erases, key=lambda each: each.replica):
        next_read = history.find_next_read(attempt)
        if attempt.is_replayed or not next_read or (next_read.watermark > recorded).any():
            continue
        model = models[attempt.fields["assistant"]]
        model.set_watermark(attempt.held)
        unsettled = [
            each
            for each in model.iterate_unapplied_entries(next_read.watermark)
            if each.earliest_time < attempt.end and each.attempt is not attempt
        ]
        # A retry leaves the memories that are later than its key.
        timestamp = attempt.fields["timestamp"] if attempt.is_retry else math.inf
        later = [each for each in model.live.values() if each.state.creation_timestamp >= timestamp]
        actual, expected = attempt.fields["response"]["erased_count"], len(model.live) - len(later)
        tolerance = len(unsettled) + len(model.ambiguous)
        if abs(actual - expected) > tolerance and all(each.op != "erase" for each in unsettled):
            yield f"{attempt} has erased_count {actual}, expected {expected} ± {tolerance}"


def check_refused_preconditions(history: TenantHistory) -> Iterator[str]:
    """`If-Match` succeeds on a process that holds the version, if nothing ever superseded it."""
    recorded = get_recorded_watermark(history)
    etags = defaultdict(set)
    for memory in history.memories:
        etags[memory.entry_id].add(memory.etag)
    live = {entry.entry_id: entry for entry in list_entries_at(history, recorded)}
    # A lost disk can have held a commit of these attempts that no recorded log has.
    in_doubt = [each for each in history.attempts if each.outcome is Outcome.UNKNOWN]
    for attempt in history.attempts:
        base = live.get(tuple(attempt.fields.get("base", ())))
        # A lesser, concurrent update changes the ETag when it arrives.
        if attempt.status != 412 or not base or len(etags[base.entry_id]) > 1:
            continue
        entries = history.list_generation(base)
        if not all(history.origins.is_covered(each.entry_id, attempt.held) for each in entries):
            continue
        earlier = in_doubt[: bisect.bisect(in_doubt, attempt.end, key=lambda each: each.start)]
        if not any(can_supersede(each, base) for each in earlier):
            yield f"{attempt} got 412, although {base} was current"


def can_supersede(attempt: Attempt, entry: Entry) -> bool:
    return attempt.fields["assistant"] == entry.assistant and (
        attempt.kind in ("erase", "delete_by_filter")
        or any(operation.get("id") == entry.id for operation in attempt.fields["operations"])
    )
