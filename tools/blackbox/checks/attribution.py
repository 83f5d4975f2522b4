"""Matches each commit in the log to a distinct attempt that could have written it.

An attempt in doubt has no receipt, and a delete has no body, so this is a bipartite matching.
Matched entries get their bodies from the requests, never from the server.
"""

from collections import defaultdict

from tools.blackbox.checks.events import Attempt, Entry, EntryId
from tools.blackbox.recording import Json, Outcome, get_replica_name

Commit = list[Entry]


def attribute_commits(
    commits: list[Commit], attempts: list[Attempt], entries: dict[EntryId, Entry]
) -> list[Commit]:
    """Returns the commits that no attempt explains. `commits` must be in timestamp order."""
    candidates = find_candidates(commits, attempts)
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
    for attempt, index in sorted(matching.items(), key=lambda item: item[1]):
        if len({each.fields["key"] for each in candidates[index]}) == 1:
            attempt.commit = commits[index]
        base = entries.get(tuple(attempt.fields.get("base", ())))
        for entry, operation in zip(commits[index], attempt.fields["operations"], strict=False):
            entry.request_start = candidates[index][0].start
            entry.write_key = attempt.fields["key"]
            assign_body(entry, operation, base)
    return unexplained


def find_candidates(commits: list[Commit], attempts: list[Attempt]) -> list[list[Attempt]]:
    by_key = defaultdict(list)
    by_receipt = defaultdict(list)
    without_receipt = defaultdict(list)
    for attempt in attempts:
        if attempt.outcome is Outcome.REFUSED:
            continue
        if receipts := attempt.receipts:
            by_receipt[receipts[0]].append(attempt)
        elif not attempt.is_replayed:
            by_key[attempt.fields["key"]].append(attempt)
            without_receipt[attempt.replica, attempt.fields["assistant"]].append(attempt)

    candidates = []
    for commit in commits:
        replica = get_replica_name(commit[0].entry_id[0])
        if holders := by_receipt.get(commit[0].entry_id):
            pool = [each for each in holders if not each.is_replayed]
            pool = pool or by_key[holders[0].fields["key"]]
        else:
            pool = without_receipt[replica, commit[0].assistant]
        candidates.append(
            [each for each in pool if each.replica == replica and can_write(each, commit)]
        )
    return candidates


def can_write(attempt: Attempt, commit: Commit) -> bool:
    return attempt.allows_timestamp(commit[0].timestamp) and matches_request(attempt, commit)


def matches_request(attempt: Attempt, commit: Commit) -> bool:
    if any(entry.assistant != attempt.fields["assistant"] for entry in commit):
        return False
    if attempt.kind == "delete_by_filter":
        deleted_count = attempt.fields["response"].get("deleted_count", len(commit))
        return deleted_count == len(commit) and all(entry.op == "delete" for entry in commit)
    operations = attempt.fields["operations"]
    return len(operations) == len(commit) and all(map(matches_operation, commit, operations))


def matches_operation(entry: Entry, operation: Json) -> bool:
    if entry.op != operation["op"] or entry.id != operation.get("id", entry.id):
        return False
    if entry.logged_body is None:
        return True
    text, metadata = entry.logged_body
    return entry.logged_body == (operation.get("text", text), operation.get("metadata", metadata))


def assign_body(entry: Entry, operation: Json, base: Entry | None) -> None:
    if entry.op in ("delete", "erase"):
        return
    entry.base = base
    entry.body = base.body | operation if base and base.body else operation
    # An add has generation 0, so its descendants need the chain of bases.
    entry.creation_timestamp = (
        base.creation_timestamp if base else entry.version[0] or entry.timestamp
    )
