"""Checks each write against all versions that its process held, also those that nobody read."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.events import Attempt, Entry, Sequences
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.checks.model import list_entries_at
from tools.blackbox.checks.ordering import iterate_held_watermarks
from tools.blackbox.checks.reads import find_changed_ids
from tools.blackbox.recording import Outcome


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
    for attempt, held in iterate_held_watermarks(history):
        if not isinstance(attempt, Attempt) or not attempt.commit:
            continue
        origin, sequence = attempt.commit[0].entry_id
        watermark = history.origins.encode_watermark({origin: sequence - 1})
        # Otherwise an earlier attempt of the same write may be the one that committed.
        if attempt.receipts or "not_after" in attempt.fields:
            watermark = np.maximum(watermark, held)
        yield attempt, watermark


def check_held_versions(history: TenantHistory) -> Iterator[str]:
    index = VersionIndex(history)
    for attempt, held in iterate_commits(history):
        for entry in attempt.commit:
            if entry.op == "add" or history.is_repeated_update(attempt, entry):
                continue
            winner = index.find_winner(entry.assistant, entry.id, held)
            if winner and entry.version < winner.version:
                yield f"{attempt}: {entry} loses to {winner}, which its process held"
            erase = index.find_winner(entry.assistant, "", held)
            if erase and entry.body and entry.creation_timestamp < erase.timestamp:
                yield f"{attempt}: {entry} is hidden by {erase}, which its process held"


def check_accepted_preconditions(history: TenantHistory) -> Iterator[str]:
    """`If-Match` fails on a process that holds a greater version from another write."""
    index = VersionIndex(history)
    for attempt, held in iterate_commits(history):
        entry = attempt.commit[0]
        if not (base := entry.base) or history.is_repeated_update(attempt, entry):
            continue
        winner = index.find_winner(entry.assistant, entry.id, held)
        # The attempts of one add share an ETag.
        if winner and winner.version > base.version and winner.op != "add":
            yield f"{attempt} matched {base}, although its process held {winner}"


def check_repeated_updates(history: TenantHistory) -> Iterator[str]:
    """After a later update, a repeat is executed again: its ETag fails, or else it must win."""
    index = VersionIndex(history)
    for attempt, held in iterate_commits(history):
        for entry in attempt.commit:
            if not (originals := history.list_originals(attempt, entry)):
                continue
            winner = index.find_winner(entry.assistant, entry.id, held)
            if (
                winner
                and winner.op == "update"
                and all(winner.version > original.version for original in originals)
                and (entry.base or entry.version < winner.version)
                and not is_removed_before(history, winner, entry.timestamp)
            ):
                yield f"{attempt} repeated {originals[0]}, although its process held {winner}"


def is_removed_before(history: TenantHistory, update: Entry, timestamp: int) -> bool:
    """If so, the process may have held a put, delete or erase to which a repeat rightly loses."""
    changes = (
        each
        for each in history.entries.values()
        if each.assistant == update.assistant and each.op != "update" and each.timestamp < timestamp
    )
    return bool(find_changed_ids([update], changes))


def check_refused_preconditions(history: TenantHistory) -> Iterator[str]:
    """`If-Match` succeeds on a process that holds the version, if nothing ever superseded it."""
    recorded = history.origins.encode_watermark(history.cluster.events["recorded"][0]["watermark"])
    live = {entry.entry_id: entry for entry in list_entries_at(history, recorded)}
    # A lost disk can have held a commit of these attempts that no recorded log has.
    in_doubt = [each for each in history.attempts if each.outcome is Outcome.UNKNOWN]
    for attempt, held in iterate_held_watermarks(history):
        if not isinstance(attempt, Attempt) or attempt.status != 412:
            continue
        base = live.get(tuple(attempt.fields.get("base", ())))
        if not base or not history.origins.is_covered(base.entry_id, held):
            continue
        earlier = in_doubt[: bisect.bisect(in_doubt, attempt.end, key=lambda each: each.start)]
        if not any(can_supersede(each, base) for each in earlier):
            yield f"{attempt} got 412, although {base} was current"


def can_supersede(attempt: Attempt, entry: Entry) -> bool:
    return attempt.fields["assistant"] == entry.assistant and (
        attempt.kind in ("erase", "delete_by_filter")
        or any(operation.get("id") == entry.id for operation in attempt.fields["operations"])
    )
