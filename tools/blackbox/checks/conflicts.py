"""Checks the conflicts that traces mark and `GET /v1/conflicts` lists.

The history only bounds what a write had seen. A conflict must be reported if its winner certainly
had not seen the loser, once the replica holds all that the winner had seen. It must not be reported
if the winner certainly had seen the loser.
"""

import bisect
import functools
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.events import Attempt, Entry, Read, Sequences
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.checks.inference import get_held_watermark
from tools.blackbox.checks.model import get_recorded_watermark
from tools.blackbox.recording import Json


def have_common_key(left: Json, right: Json) -> bool:
    left_keys, right_keys = (each.get("metadata_patch", {}).keys() for each in (left, right))
    return bool(
        left_keys & right_keys
        or ("metadata" in left and ("metadata" in right or right_keys))
        or ("metadata" in right and left_keys)
    )


def can_override(winner: Entry, loser: Entry) -> bool:
    """Equal timestamps count, since either request can win that tie."""
    if winner.write_key == loser.write_key or not (winner.change or loser.change):
        return False
    if winner.op == "erase":
        return any(state.creation_timestamp < winner.write_timestamp for state in loser.states)
    if winner.op != "update":
        return winner.version[0] > loser.version[0] or winner.version > loser.version
    if winner.version[0] != loser.version[0] or not winner.change or not loser.change:
        return False
    written, lost = winner.change.operation, loser.change.operation
    is_later = not loser.change.overrides(winner.change)
    if is_later and have_common_key(written, lost):
        return True
    if "embedding" not in written or not lost.keys() & {"text", "embedding"}:
        return False
    # An embedding counts only for the text that it was written for.
    texts = {loser.change} if "text" in lost else {state.text for state in loser.states}
    if "text" in written:
        return any(text != winner.change and not text.overrides(winner.change) for text in texts)
    return is_later and any(state.text in texts for state in winner.states)


def find_generation(versions: list[Entry], generation: int) -> int:
    """Returns the index of the first of `versions` whose generation is at least `generation`."""
    return bisect.bisect_left(versions, generation, key=lambda each: each.version[0])


class ConflictModel:
    def __init__(self, history: TenantHistory) -> None:
        self._history = history
        self._session_requests: dict[str, list[Attempt | Read]] = defaultdict(list)
        for request, is_start in history.iterate_timeline():
            if is_start:
                self._session_requests[request.session].append(request)
        self.list_overriders = functools.cache(self._list_overriders)
        self.get_seen_limit = functools.cache(self._get_seen_limit)
        self.list_required = functools.cache(self._list_required)

    def has_seen(self, winner: Entry, loser: Entry) -> bool:
        origins = self._history.origins
        is_descendant = winner.op == "update" and loser.op != "update"
        return is_descendant or origins.is_covered(
            loser.entry_id, get_held_watermark(origins, winner)
        )

    def _list_overriders(self, loser: Entry, timestamp: int) -> list[Entry]:
        """Returns the entries up to `timestamp` that override `loser` wholly or in a field."""
        entries = []
        for memory_id in (loser.id, ""):
            versions = self._history.list_versions(loser.assistant, memory_id)
            start, end = (
                find_generation(versions, each) for each in (loser.version[0], timestamp + 1)
            )
            entries += versions[start:end]
        return [
            each
            for each in entries
            if each.write_timestamp <= timestamp and can_override(each, loser)
        ]

    def _list_required(self, assistant: str, memory_id: str) -> list[tuple[Entry, Entry]]:
        """Returns each entry whose first overrider had not seen it, with that overrider."""
        history, conflicts = self._history, []
        versions = history.list_versions(assistant, memory_id)
        for index, loser in enumerate(versions):
            generation = history.list_generation(loser)
            following = (versions[i] for i in range(index, len(versions)))
            successor = next(
                (each for each in following if each.version[0] > loser.version[0]), None
            )
            erases = history.list_versions(assistant, "")
            start = find_generation(erases, min(each.timestamp for each in generation))
            entries = [*generation, *erases[start : start + 2]]
            entries += history.list_generation(successor) if successor else []
            overriders = [each for each in entries if can_override(each, loser)]
            # A delete or another attempt that follows `loser` ends it without a conflict.
            others = [each for each in entries if each is not loser and each not in overriders]
            # Within the conflict order, the updates of its own generation come first.
            overriders = [each for each in overriders if each.op == "update"] or overriders
            first = min((each.write_timestamp for each in overriders), default=0)
            winners = [each for each in overriders if each.write_timestamp == first]
            if (
                len(winners) == 1
                and not any(self._can_hide_conflict(each, loser, winners[0]) for each in others)
                and self._is_unseen(loser, winners[0])
                and not any(self._has_duplicate(each, versions) for each in (loser, winners[0]))
            ):
                conflicts.append((loser, winners[0]))
        return conflicts

    def _has_duplicate(self, entry: Entry, versions: list[Entry]) -> bool:
        """Another attempt of its request, or an entry with an equal timestamp, can stand for it."""
        return any(
            other.write_key == entry.write_key or other.write_timestamp == entry.write_timestamp
            for other in (*versions, *self._history.list_versions(entry.assistant, ""))
            if other is not entry
        )

    def _can_hide_conflict(self, other: Entry, loser: Entry, winner: Entry) -> bool:
        """`winner` can have seen the fields of `loser` in an update that stores them."""
        if other.op == "update":
            return any(loser.change in state.get_changes() for state in other.states)
        return loser.version[0] < other.version[0] <= winner.write_timestamp

    def _is_unseen(self, loser: Entry, winner: Entry) -> bool:
        origins = self._history.origins
        # A late attempt is not concurrent with the later version that its replica held.
        can_be_late = winner.earliest_time < loser.latest_time
        if can_be_late and origins.is_covered(winner.entry_id, self.get_seen_limit(loser)):
            return False
        if any(winner.change in state.get_changes() for state in loser.states):
            return False
        is_covered = origins.is_covered(loser.entry_id, self.get_seen_limit(winner))
        return not is_covered or winner.latest_time < loser.earliest_time

    def _get_seen_limit(self, winner: Entry) -> Sequences:
        """Returns the most that the process and the session of `winner` can have seen."""
        attempt, origins = winner.attempt, self._history.origins
        next_read = self._history.find_next_read(attempt) if attempt else None
        if not attempt or attempt.status < 200 or not next_read:
            return ~origins.encode_watermark({})
        limit = next_read.watermark
        for request in self._session_requests[attempt.fields.get("token_session", attempt.session)]:
            if request.end < attempt.start and isinstance(request, Read):
                limit = np.maximum(limit, request.watermark)
            elif request.end < attempt.start and isinstance(request, Attempt):
                limit = np.maximum(limit, origins.encode_watermark(dict(request.receipts)))
        return limit


def check_conflicts(history: TenantHistory) -> Iterator[str]:
    model, recorded = ConflictModel(history), get_recorded_watermark(history)
    for read in history.reads:
        if "conflicts" not in read.details or (read.watermark > recorded).any():
            continue
        history.counts["total", "reported_conflicts"] += len(read.details["conflicts"])
        for entry_ids in read.details["conflicts"].items():
            loser, winner = map(history.entries.get, entry_ids)
            if not loser or not winner:
                yield f"{read} reports a conflict between unknown entries {entry_ids}"
            elif problem := verify_conflict(history, model, read, loser, winner):
                yield f"{read} reports that {loser} lost to {winner}, {problem}"
        for loser, winner in list_expected_conflicts(history, model, read):
            history.counts["total", "required_conflicts"] += 1
            if loser.entry_id not in read.details["conflicts"]:
                yield f"{read} does not report that {loser} lost to the concurrent {winner}"


def verify_conflict(
    history: TenantHistory, model: ConflictModel, read: Read, loser: Entry, winner: Entry
) -> str | None:
    if not all(
        history.origins.is_covered(each.entry_id, read.watermark) for each in (loser, winner)
    ):
        return "but its watermark does not cover both"
    overriders = model.list_overriders(loser, max(winner.write_timestamp, winner.version[0]))
    # An update stands for the put of its generation until that arrives.
    if winner not in overriders and (
        winner.op != "update" or winner.version[0] <= loser.version[0]
    ):
        return "which does not override it"
    if all(model.has_seen(each, loser) for each in overriders):
        return "but no write that overrode it until then was concurrent"
    return None


def list_expected_conflicts(
    history: TenantHistory, model: ConflictModel, read: Read
) -> Iterator[tuple[Entry, Entry]]:
    if read.details.get("is_truncated") or read.details.get("next_cursor"):
        return
    [assistant] = read.assistants
    for memory_id in [read.query["id"]] if read.kind == "trace" else history.list_ids(assistant):
        for conflict in model.list_required(assistant, memory_id):
            if all(
                history.origins.is_covered(each.entry_id, read.watermark)
                and not history.cluster.is_past_retention(each, read.end)
                for each in conflict
            ) and all(model.get_seen_limit(conflict[1]) <= read.watermark):
                yield conflict
