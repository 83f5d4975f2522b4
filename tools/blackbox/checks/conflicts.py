"""Checks the conflicts of traces and of `GET /v1/conflicts`, and `superseded` in receipts.

The history only bounds what a write had seen. A lost field must be reported if its next writer
certainly had not seen it, and must not be reported if the named winner certainly had.
"""

import functools
import itertools
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from tools.blackbox.checks.causality import Causality
from tools.blackbox.checks.events import Attempt, Entry, Read, Sequences
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.checks.model import get_recorded_watermark
from tools.blackbox.checks.positions import (
    KEY_PREFIX,
    list_overridden_fields,
    list_positions,
    list_written_fields,
    writes_field,
)

TOMBSTONES = ("delete", "erase")
UNNAMED_KEY = f"{KEY_PREFIX}{None}"


class RequiredReport(NamedTuple):
    loser: Entry
    field: str
    winners: list[Entry]
    """The report names one of these."""
    watermark: Sequences
    """A replica that holds this must have the report."""


def can_be_late(entry: Entry) -> bool:
    """Whether `entry` can have arrived superseded."""
    if not (attempt := entry.attempt) or not attempt.is_identified:
        return not entry.is_merged
    if entry.entry_id in attempt.receipts:
        return entry.entry_id in attempt.superseded_receipts
    return attempt.is_retry


class ConflictModel:
    def __init__(self, history: TenantHistory) -> None:
        self._history = history
        self._causality = Causality(history)
        self.list_required = functools.cache(self._list_required)
        self.verify_report = functools.cache(self._verify_report)
        self.list_intermediates = functools.cache(self._list_intermediates)

    def _list_required(self, assistant: str, memory_id: str) -> list[RequiredReport]:
        versions, erases = (self._history.list_versions(assistant, id_) for id_ in (memory_id, ""))
        entries = versions + erases
        keys = Counter(each.write_key for each in entries)
        timestamps = Counter(each.write_timestamp for each in entries)
        # Of several attempts, or of writes with one timestamp, any can stand for the others.
        unique = {e for e in entries if keys[e.write_key] == timestamps[e.write_timestamp] == 1}
        reports: list[RequiredReport] = []
        for field in frozenset[str]().union(*map(list_written_fields, versions)):
            for loser, winner in iterate_successors(versions, erases, field):
                if unique.issuperset((loser, winner)) and self._is_concurrent(loser, winner, field):
                    limit = self._causality.get_seen_limit(winner)
                    reports.append(RequiredReport(loser, field, [winner], limit))
        for loser in versions:
            if loser in unique and loser.op != "delete" and can_be_late(loser):
                reports += self._iterate_late_reports(loser, entries)
        return reports

    def _is_concurrent(self, loser: Entry, winner: Entry, field: str) -> bool:
        if can_be_late(loser) or can_be_late(winner) or are_tombstones(loser, winner):
            return False
        if self._list_met_deletes(loser) or self._list_met_deletes(winner):
            return False
        versions = self._history.list_versions(loser.assistant, loser.id)
        if any(self._can_have_kept(merge, loser, winner, field) for merge in versions):
            return False
        kept_updates = self._history.list_kept_updates(loser)
        if any(field in list_overridden_fields(each, loser) for each in kept_updates):
            return False
        if winner.op == "delete" and precedes_update(winner, loser):
            erases = self._history.list_versions(loser.assistant, "")
            can_be_erased = any(each.timestamp > loser.version[0] for each in erases)
            if not can_be_erased and self._causality.has_held(winner, loser):
                return True
        # `winner` can also have seen the value in an update that stores it.
        return not any(
            each is winner or self._causality.can_have_seen(winner, each)
            for each in self._history.list_generation(loser)
            if each is loser
            # No update of the workload writes `created_at`, so each one stores that of its put.
            or (field == "created_at" and each.op == "update")
            or any(loser.change in state.get_changes() for state in each.states)
        )

    def _can_have_kept(self, merge: Entry, loser: Entry, winner: Entry, field: str) -> bool:
        """Whether the merging update of a late put can have `field` of `loser` despite `winner`."""
        is_listed = any(each.entry_id == loser.entry_id for each in merge.kept_updates)
        if not is_listed or merge.version[0] < winner.version[0]:
            return False
        is_update = winner.op == "update" and winner.version[0] == loser.version[0]
        if is_update and self._causality.has_held(merge, winner):
            return False
        # An embedding is kept only with its text, or by a put that has an equal one.
        generation = self._history.list_generation(merge)
        texts = {each.change.operation.get("text") for each in generation if each.change}
        return (
            writes_field(loser, "text")
            or field != "embedding"
            or not loser.states
            or any(
                state.text.timestamp > merge.version[0] or state.body["text"] in texts
                for state in loser.states
            )
        )

    def _list_met_deletes(self, entry: Entry) -> list[Entry]:
        """Returns the later deletes and erased puts at which a retried delete changes nothing."""
        if entry.op != "delete" or not entry.attempt or not entry.attempt.is_retry:
            return []
        versions, erases = (
            list_held_overriders(
                self._causality, entry, self._history.list_versions(entry.assistant, memory_id)
            )
            for memory_id in (entry.id, "")
        )
        return [each for each in versions if each.op == "delete" or is_erased(each, erases)]

    def _iterate_late_reports(self, loser: Entry, entries: list[Entry]) -> Iterator[RequiredReport]:
        causality = self._causality
        winners = list_held_overriders(causality, loser, entries)
        held = (each for each in winners if causality.has_held(loser, each))
        for field in set[str]().union(*(list_overridden_fields(e, loser, True) for e in held)):
            yield RequiredReport(loser, field, winners, causality.get_seen_limit(loser))

    def _list_operations(self, entry: Entry) -> list[Entry]:
        """The operations of a batch on one id are one write, which its last entry names."""
        versions = self._history.list_versions(entry.assistant, entry.id)
        return [entry, *(e for e in versions if entry.attempt and e.attempt is entry.attempt)]

    def _verify_report(self, loser: Entry, winner: Entry, fields: frozenset[str]) -> str | None:
        pairs = itertools.product(self._list_operations(winner), self._list_operations(loser))
        possible = {field for pair in pairs for field in list_overridden_fields(*pair)}
        kept_updates = list_updates_kept_by(self._history, loser)
        if winner.op == "update" and winner.version[0] < loser.timestamp < winner.timestamp:
            possible.update(*map(list_written_fields, kept_updates))
        if any(field.startswith(KEY_PREFIX) for field in possible):
            possible.add(UNNAMED_KEY)
        if are_tombstones(loser, winner) or not fields or not fields <= possible:
            return f"which overrides only {sorted(possible)}"
        if not can_be_late(loser) and any(
            delete.timestamp > entry.timestamp and self._causality.has_held(entry, delete)
            for entry in (loser, winner)
            for delete in self._list_met_deletes(entry)
        ):
            return "although one of them met a later delete"
        is_seen = self._causality.has_seen(winner, loser) and not precedes_update(winner, loser)
        return "which had seen it" if is_seen else None

    def _list_intermediates(self, loser: Entry, winner: Entry, field: str) -> list[Entry]:
        """Returns the writes of `field` that certainly follow `loser` before `winner` does."""
        if can_be_late(loser) or loser.kept_updates:
            return []
        lost, won = max(list_positions(loser, field)), min(list_positions(winner, field))
        return [
            each
            for each in self._history.list_versions(loser.assistant, loser.id)
            if each.version[0] >= loser.version[0]
            and (winner.op != "erase" or each.version[0] < winner.timestamp)
            and not can_be_late(each)
            and writes_field(each, field)
            and all(
                lost < position and (position < won or winner.op == "erase")
                for position in list_positions(each, field)
            )
            and not self._list_met_deletes(each)
        ]


def are_tombstones(*entries: Entry) -> bool:
    return all(entry.op in TOMBSTONES for entry in entries)


def precedes_update(entry: Entry, update: Entry) -> bool:
    """Whether `entry` was requested before `update`, and so cannot have replaced it knowingly."""
    return update.op == "update" and any(
        entry.write_timestamp < each.write_timestamp for each in update.kept_updates or [update]
    )


def list_updates_kept_by(history: TenantHistory, entry: Entry) -> list[Entry]:
    """Returns the later updates that a put, or an update in its batch, can have kept."""
    merges = (e for e in history.list_generation(entry) if e.entry_id[0] == entry.entry_id[0])
    is_put = entry.version[0] == entry.timestamp
    return [update for merge in merges for update in merge.kept_updates] if is_put else []


def can_hide(erase: Entry, entry: Entry, versions: list[Entry]) -> bool:
    """The earliest attempt of an add counts for all entries of generation 0."""
    adds = (each.timestamp for each in versions if each.op == "add")
    return (entry.version[0] or min(adds, default=0)) < erase.timestamp


def iterate_successors(
    versions: list[Entry], erases: list[Entry], field: str
) -> Iterator[tuple[Entry, Entry]]:
    """Pairs each write of `field` with the next one, or with an earlier erase that hides it."""
    positions = {e: list_positions(e, field) for e in versions if writes_field(e, field)}
    ambiguous = {entry.version[0] for entry, each in positions.items() if len(each) > 1}
    writers = sorted(positions, key=lambda entry: min(positions[entry]))
    for index, loser in enumerate(writers):
        candidates = [each for each in erases if can_hide(each, loser, versions)][:1]
        candidates += writers[index + 1 : index + 2]
        if not (winner := min(candidates, key=lambda each: each.version[0], default=None)):
            continue
        is_overridden = field in list_overridden_fields(winner, loser, is_certain=True)
        if is_overridden and loser.version[0] not in ambiguous:
            yield loser, winner


def list_held_overriders(causality: Causality, entry: Entry, entries: list[Entry]) -> list[Entry]:
    """Returns the `entries` that can have superseded `entry` when it arrived."""
    return [
        each
        for each in entries
        if each.version[0] >= entry.version[0]
        # An add or put has taken effect if an update descends from one of its attempts.
        and (entry.op == "update" or (each.op, each.version[0]) != ("update", entry.version[0]))
        and causality.can_have_seen(entry, each)
        and list_overridden_fields(each, entry)
    ]


def check_conflicts(history: TenantHistory) -> Iterator[str]:
    model, recorded = ConflictModel(history), get_recorded_watermark(history)
    for read in history.reads:
        if "conflicts" in read.details and (read.watermark <= recorded).all():
            yield from verify_reported_conflicts(history, model, read)
            yield from verify_required_conflicts(history, model, read)


def is_retained(history: TenantHistory, read: Read, entry: Entry) -> bool:
    is_covered = history.origins.is_covered(entry.entry_id, read.watermark)
    return is_covered and not history.cluster.is_past_retention(entry, read.end)


def verify_reported_conflicts(
    history: TenantHistory, model: ConflictModel, read: Read
) -> Iterator[str]:
    conflicts = read.details["conflicts"]
    history.counts["total", "reported_conflicts"] += len(conflicts)
    if (marks := read.details.get("lost_to")) is not None:
        losers = {loser for loser, _ in conflicts}.intersection(read.details["trace"])
        if marks.keys() != losers or not marks.items() <= conflicts.keys():
            yield f"{read} has lost_to {marks}, but the conflicts {list(conflicts)}"
    for entry_ids, fields in conflicts.items():
        loser, winner = map(history.entries.get, entry_ids)
        is_covered = all(history.origins.is_covered(each, read.watermark) for each in entry_ids)
        if not loser or not winner or not is_covered:
            yield f"{read} reports a conflict between {entry_ids}, but does not reflect both"
            continue
        # The loss of a value that a late put has kept is reported under the update that wrote it.
        merges = [
            each
            for each in history.list_versions(loser.assistant, loser.id)
            if any(kept.entry_id == loser.entry_id for kept in each.kept_updates)
        ]
        problems = [
            list(verify_conflict(history, model, read, (each, winner), fields))
            for each in (loser, *merges)
        ]
        if all(problems):
            yield from problems[0]


def verify_conflict(
    history: TenantHistory,
    model: ConflictModel,
    read: Read,
    entries: tuple[Entry, Entry],
    fields: frozenset[str],
) -> Iterator[str]:
    loser, winner = entries
    report = f"{read} reports that {loser} lost {sorted(fields)} to {winner}"
    if problem := model.verify_report(loser, winner, fields):
        yield f"{report}, {problem}"
    for field in fields - {UNNAMED_KEY}:
        for entry in model.list_intermediates(loser, winner, field):
            if is_retained(history, read, entry):
                yield f"{report}, but {entry} wrote {field} before that"


def verify_required_conflicts(
    history: TenantHistory, model: ConflictModel, read: Read
) -> Iterator[str]:
    if read.details.get("is_truncated") or read.details.get("next_cursor"):
        return
    [assistant], conflicts = read.assistants, read.details["conflicts"]
    for memory_id in [read.query["id"]] if read.kind == "trace" else history.list_ids(assistant):
        for loser, field, winners, watermark in model.list_required(assistant, memory_id):
            if not all(is_retained(history, read, each) for each in (loser, *winners)):
                continue
            if (watermark > read.watermark).any():
                continue
            history.counts["total", "required_conflict_fields"] += 1
            names = {field, "metadata", UNNAMED_KEY} if field.startswith(KEY_PREFIX) else {field}
            reported = (conflicts.get((loser.entry_id, each.entry_id), ()) for each in winners)
            if all(map(names.isdisjoint, reported)):
                yield f"{read} does not report that {loser} lost {field} to {winners[0]}"


def check_superseded_receipts(history: TenantHistory) -> Iterator[str]:
    """A receipt has `superseded` exactly if its replica held a later write of one of its fields."""
    causality = Causality(history)
    flags: dict[Entry, bool] = {}
    for attempt in history.attempts:
        for entry in filter(None, map(history.entries.get, attempt.receipts)):
            is_superseded = entry.entry_id in attempt.superseded_receipts
            if flags.setdefault(entry, is_superseded) != is_superseded:
                yield f"{attempt} changes superseded to {is_superseded} in the receipt of {entry}"
            # A new attempt of an add is also `replayed` if its replica held an entry of its id.
            is_writer = not attempt.is_replayed or (
                attempt.is_identified and entry.attempt is attempt
            )
            if is_writer and entry.op != "erase":
                history.counts["total", "superseded_receipts"] += is_superseded
                if problem := verify_superseded_flag(history, causality, attempt, entry):
                    yield f"{attempt} {problem}"


def verify_superseded_flag(
    history: TenantHistory, causality: Causality, attempt: Attempt, entry: Entry
) -> str | None:
    winners = []
    memory_ids = (entry.id, "") if attempt.is_retry else (entry.id,) if entry.op == "add" else ()
    for memory_id in memory_ids:
        entries = history.list_versions(entry.assistant, memory_id)
        winners += list_held_overriders(causality, entry, entries)
    held = [each for each in winners if causality.has_held(entry, each)]
    if entry.op == "delete":
        winners, held = select_undeleted(winners, held), select_undeleted(held, winners)
    if entry.entry_id in attempt.superseded_receipts:
        winners += list_updates_kept_by(history, entry)
        return None if winners else f"has superseded for {entry}, but met no later write"
    for winner in held:
        if list_overridden_fields(winner, entry, is_certain=True):
            return f"lacks superseded for {entry}, but its process held {winner}"
    return None


def select_undeleted(entries: list[Entry], later_entries: list[Entry]) -> list[Entry]:
    """Returns the puts and updates of `entries` that no tombstone of `later_entries` removes."""
    deletes = [each for each in later_entries if each.op == "delete"]
    return [
        entry
        for entry in entries
        if entry.op not in TOMBSTONES
        and all(each.version < entry.version for each in deletes)
        and not is_erased(entry, later_entries)
    ]


def is_erased(entry: Entry, others: list[Entry]) -> bool:
    """Whether an erase among `others` follows the put that `entry` descends from."""
    return any(each.op == "erase" and entry.version[0] < each.timestamp for each in others)
