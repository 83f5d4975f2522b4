"""Matches each commit in the log to a distinct attempt that could have written it.

An attempt in doubt has no receipt, and a delete has no body, so this is a bipartite matching.
Matched entries get their bodies from the requests, never from the server.
"""

from collections import defaultdict
from collections.abc import Iterator

from tools.blackbox.checks.clocks import Clocks
from tools.blackbox.checks.events import Attempt, Entry, EntryId
from tools.blackbox.checks.fields import Change, apply_operation
from tools.harness.recording import Json, Outcome, get_replica_name

# A delete by filter that has an opaque key and no match logs a delete of this id.
NO_MATCH_ID = "$no-match-5f0c1b7e9a3d4c62"

Commit = list[Entry]


class AttemptIndex:
    """Finds the attempts that can have written a commit."""

    def __init__(self, attempts: list[Attempt], clocks: Clocks) -> None:
        self._clocks = clocks
        self._by_key: dict[str, list[Attempt]] = defaultdict(list)
        self._by_receipt: dict[EntryId, list[Attempt]] = defaultdict(list)
        self._without_receipt: dict[tuple[str, str], list[Attempt]] = defaultdict(list)
        for attempt in attempts:
            if attempt.outcome is Outcome.REFUSED:
                continue
            if receipts := attempt.receipts:
                self._by_receipt[receipts[0]].append(attempt)
            elif not attempt.is_replayed:
                self._by_key[attempt.fields["key"]].append(attempt)
                self._without_receipt[attempt.replica, attempt.fields["assistant"]].append(attempt)

    def assign_earliest_times(self, entries: dict[EntryId, Entry]) -> None:
        """An entry is committed after each earlier one of its origin was requested."""
        times: dict[str, float] = defaultdict(float)
        for (origin, _), entry in sorted(entries.items()):
            holders = self._by_receipt.get(entry.entry_id, ())
            start = min((each.start for each in holders if not each.is_replayed), default=0.0)
            entry.earliest_time = times[origin] = max(times[origin], start)

    def has_receipt(self, entry: Entry) -> bool:
        return entry.entry_id in self._by_receipt

    def find_candidates(self, commit: Commit) -> list[Attempt]:
        first = commit[0]
        replica = get_replica_name(first.entry_id[0])
        if holders := self._by_receipt.get(first.entry_id):
            pool = [each for each in holders if not each.is_replayed]
            if not pool:
                # A new add is also `replayed` if its replica held only a later entry of its id.
                has_add = any(entry.op == "add" for entry in commit)
                pool = self._by_key[holders[0].fields["key"]] + (holders if has_add else [])
        else:
            pool = self._without_receipt[replica, first.assistant]
        return [
            each
            for each in pool
            if each.replica == replica
            and each.start < first.latest_time
            and (each.status < 200 or each.end > first.earliest_time)
            and matches_request(each, commit)
            and self._allows_timestamps(each, commit)
        ]

    def _allows_timestamps(self, attempt: Attempt, commit: Commit) -> bool:
        first = commit[0]
        if (timestamp := attempt.fields.get("timestamp")) is None:
            times = self._clocks.get_version_times(
                attempt.replica, attempt.start, first.latest_time
            )
            return all(times.start <= entry.timestamp == first.timestamp for entry in commit)
        # The entry of a late update is just above the later version that it read.
        return all(
            entry.timestamp == timestamp
            or (entry.op == "update" and attempt.is_retry and entry.timestamp > timestamp)
            for entry in commit
        )


def list_commits(entries: dict[EntryId, Entry], attempts: AttemptIndex) -> list[Commit]:
    """The log does not show where a request's entries end, so their timestamps and requests do."""
    groups: list[Commit] = []
    for _, entry in sorted(entries.items()):
        if entry.is_merged:
            continue
        if groups and not attempts.has_receipt(entry) and can_continue(groups[-1], entry):
            groups[-1].append(entry)
        else:
            groups.append([entry])
    commits = [commit for group in groups for commit in split_group(group, attempts)]
    return sorted(commits, key=lambda commit: commit[0].latest_time)


def can_continue(commit: Commit, entry: Entry) -> bool:
    first, (origin, sequence) = commit[0], commit[-1].entry_id
    if entry.entry_id != (origin, sequence + 1) or entry.assistant != first.assistant:
        return False
    has_update = "update" in (commit[-1].op, entry.op)
    return "erase" not in (first.op, entry.op) and (
        has_update or entry.timestamp == commit[-1].timestamp
    )


def split_group(group: Commit, attempts: AttemptIndex) -> Iterator[Commit]:
    """A group can hold several requests, since their timestamps can be equal."""
    while group:
        length = find_explained_length(group, attempts) or len(group)
        yield group[:length]
        group = group[length:]


def find_explained_length(group: Commit, attempts: AttemptIndex) -> int:
    """Returns the length of the longest prefix that one attempt can have written."""
    for length in range(len(group), 0, -1):
        if attempts.find_candidates(group[:length]):
            return length
    return 0


def attribute_commits(
    commits: list[Commit], attempts: AttemptIndex, entries: dict[EntryId, Entry], clocks: Clocks
) -> list[Commit]:
    """Returns the commits that no attempt explains."""
    candidates = [
        rank_candidates(each, attempts.find_candidates(each), entries, clocks) for each in commits
    ]
    matching: dict[Attempt, int] = {}

    def find_augmenting_path(index: int, visited: set[Attempt]) -> bool:
        for attempt in sorted(candidates[index], key=matching.__contains__):
            if attempt not in visited:
                visited.add(attempt)
                if attempt not in matching or find_augmenting_path(matching[attempt], visited):
                    matching[attempt] = index
                    return True
        return False

    unexplained = [each for i, each in enumerate(commits) if not find_augmenting_path(i, set())]
    for attempt, index in matching.items():
        commit = commits[index]
        if len({each.fields["key"] for each in candidates[index]}) == 1:
            attempt.commit, attempt.is_identified = commit, len(candidates[index]) == 1
        for entry in commit:
            entry.attempt = attempt
            entry.earliest_time = max(
                entry.earliest_time, min(each.start for each in candidates[index])
            )
            if attempt.is_identified and attempt.status >= 200:
                entry.latest_time = min(entry.latest_time, attempt.end)
        commit[0].base = entries.get(tuple(attempt.fields.get("base", ())))
        assign_changes(commit, attempt)
    return unexplained


def rank_candidates(
    commit: Commit, candidates: list[Attempt], entries: dict[EntryId, Entry], clocks: Clocks
) -> list[Attempt]:
    """The most likely attempt has no ETag of another generation, has the logged values, and was
    sent nearest to the commit.
    """

    def names_other_generation(attempt: Attempt) -> bool:
        base = entries.get(tuple(attempt.fields.get("base", ())))
        return (
            base is not None
            and commit[0].op == "update"
            and base.version[0] != commit[0].version[0]
        )

    def measure_distance(attempt: Attempt) -> int:
        times = clocks.get_version_times(attempt.replica, attempt.start, attempt.start)
        return min(abs(commit[0].timestamp - each) for each in (times.start, times.stop))

    return sorted(
        candidates,
        key=lambda each: (
            names_other_generation(each),
            -sum(map(has_logged_values, commit, each.fields["operations"])),
            each.fields.get("timestamp") != commit[0].timestamp,
            measure_distance(each),
        ),
    )


def matches_request(attempt: Attempt, commit: Commit) -> bool:
    if any(entry.assistant != attempt.fields["assistant"] for entry in commit):
        return False
    if attempt.kind == "delete_by_filter":
        if [(entry.op, entry.id) for entry in commit] == [("delete", NO_MATCH_ID)]:
            return attempt.has_opaque_key and not attempt.fields["response"].get("deleted_count")
        deleted_count = attempt.fields["response"].get("deleted_count", len(commit))
        return deleted_count == len(commit) and all(
            entry.op == "delete" and entry.id != NO_MATCH_ID for entry in commit
        )
    operations = attempt.fields["operations"]
    return len(operations) == len(commit) and all(
        matches_operation(attempt, *each) for each in zip(commit, operations, strict=True)
    )


def matches_operation(attempt: Attempt, entry: Entry, operation: Json) -> bool:
    if entry.op != operation["op"] or entry.id != operation.get("id", entry.id):
        return False
    # A retried update keeps the fields that were written after its timestamp.
    can_be_late = attempt.is_retry or attempt.is_replayed
    return (entry.op == "update" and can_be_late) or has_logged_values(entry, operation)


def has_logged_values(entry: Entry, operation: Json) -> bool:
    body = entry.logged_body
    return body is None or body == apply_operation(*body, operation)


def assign_changes(commit: Commit, attempt: Attempt) -> None:
    for index, operation in enumerate(attempt.fields["operations"]):
        if (entry := commit[index]).op not in ("delete", "erase"):
            timestamp = 0 if entry.op == "add" else attempt.fields.get("timestamp", entry.timestamp)
            entry.change = Change(timestamp, attempt.fields["key"], index, operation)
