"""Checks the log against the outcomes that clients received."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.attribution import NO_MATCH_ID, matches_request
from tools.blackbox.checks.events import Attempt, Entry
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.checks.model import list_versions_at
from tools.harness.recording import STEP_LIMIT_NS, Json, Outcome, get_replica_name

# The workload sends only valid requests, so any other error is the product's.
EXPECTED_ERRORS = {
    404: {"not_found"},
    409: {"invalid_timestamp", "idempotency_conflict"},
    410: {"session_write_lost"},
    412: {"precondition_failed"},
    422: {"embedding_mismatch"},
    429: {"index_backlog", "overloaded"},
    503: {"no_peer", "disk_full", "catching_up", "behind_token", "stalled", "repairing"},
    504: {"replication_timeout"},
}


def get_receipt_entries(history: TenantHistory, attempt: Attempt) -> list[Entry]:
    return [history.entries[each] for each in attempt.receipts if each in history.entries]


def group_attempts(history: TenantHistory) -> Iterator[list[Attempt]]:
    """Yields the attempts of each write that has several, in order of their start."""
    groups = defaultdict(list)
    for attempt in history.attempts:
        groups[attempt.fields["key"]].append(attempt)
    return (group for group in groups.values() if len(group) > 1)


def check_durability(history: TenantHistory) -> Iterator[str]:
    for attempt in history.attempts:
        if attempt.outcome is not Outcome.ACKNOWLEDGED or attempt.kind == "delete_by_filter":
            continue
        if attempt.receipts and history.cluster.destroyed_entry_ids.issuperset(attempt.receipts):
            continue
        if not matches_request(attempt, get_receipt_entries(history, attempt)):
            yield f"the log does not have {attempt} at its receipts {attempt.receipts}"
            continue
        origin, sequence = attempt.receipts[-1]
        for final in history.cluster.events["final"]:
            if final["watermark"].get(origin, 0) < sequence:
                yield f"{final['replica']} lost {attempt} with receipts {attempt.receipts}"


def check_deletion_snapshots(history: TenantHistory) -> Iterator[str]:
    """A delete by filter is acknowledged only when all values that it read have two copies."""
    final = history.origins.encode_watermark(history.cluster.events["final"][0]["watermark"])
    for read in history.reads:
        if read.kind != "delete_by_filter" or (read.watermark <= final).all():
            continue
        [assistant], origins = read.assistants, history.origins
        for memory_id in ("", *history.list_ids(assistant)):
            versions = reversed(history.list_versions(assistant, memory_id))
            held = (each for each in versions if origins.is_covered(each.entry_id, read.watermark))
            if (winner := next(held, None)) and not origins.is_covered(winner.entry_id, final):
                yield f"{read} relied on the {winner}, which was lost"
        surviving = list_versions_at(history, np.minimum(read.watermark, final))
        states = {version.state for version in surviving}
        live = [
            v for v in list_versions_at(history, read.watermark) if v.entry.assistant == assistant
        ]
        durable = {version.entry for version in live if version.state in states}
        for entry in {version.entry for version in live} - durable:
            yield f"{read} relied on a lost entry that was merged with the {entry}"


def check_no_match_entries(history: TenantHistory) -> Iterator[str]:
    """A delete by filter with an opaque key and no match logs an entry that identifies a repeat."""
    final = history.origins.encode_watermark(history.cluster.events["final"][0]["watermark"])
    for attempt in history.attempts:
        if attempt.kind != "delete_by_filter" or attempt.status != 200 or attempt.is_replayed:
            continue
        if not attempt.has_opaque_key or attempt.fields["response"]["deleted_count"]:
            continue
        history.counts["total", "no_match_entries"] += 1
        replica = attempt.replica
        times = history.cluster.clocks.get_version_times(replica, attempt.start, attempt.end)
        if not any(
            get_replica_name(entry.entry_id[0]) == replica
            and entry.timestamp in times
            and not history.origins.is_covered(entry.entry_id, attempt.held)
            and history.origins.is_covered(entry.entry_id, final)
            for entry in history.list_versions(attempt.fields["assistant"], NO_MATCH_ID)
        ):
            yield f"{attempt} had no match, but the final log has no delete of {NO_MATCH_ID} for it"


def check_second_copy(history: TenantHistory) -> Iterator[str]:
    """No new write is acknowledged while its second copy cannot be made or confirmed."""
    outages = defaultdict(list)
    for partition in history.cluster.events["partition"]:
        regions, blocked = partition["regions"], set(map(tuple, partition["links"]))
        for replica, region in regions.items():
            members = {name for name in regions if regions[name] == region}
            for durability, side in (
                ("replica", {replica}),
                ("region", {replica}),
                ("region", members),
            ):
                links = {(a, b) for a in side for b in regions.keys() - side}
                if links <= blocked or {(b, a) for a, b in links} <= blocked:
                    outages[replica, durability].append((partition["start"], partition["time"]))
    for attempt in history.attempts:
        for start, end in outages[attempt.replica, attempt.fields["durability"]]:
            if (
                start < attempt.start < attempt.end < end
                and attempt.receipts
                and not attempt.is_replayed
            ):
                yield f"{attempt} was acknowledged while cut off from {start:.3f} to {end:.3f}"


def check_commit_sources(history: TenantHistory) -> Iterator[str]:
    """Only a memory whose entry was destroyed can be deleted without a request."""
    destroyed = filter(None, map(history.entries.get, history.cluster.destroyed_entry_ids))
    repairs = [[("delete", entry.assistant, entry.id)] for entry in destroyed]
    for commit in history.unexplained_commits:
        if [(entry.op, entry.assistant, entry.id) for entry in commit] in repairs:
            continue
        yield (
            f"no acknowledged or in-doubt attempt explains the {len(commit)} entries from "
            f"{commit[0]} with timestamp {commit[0].timestamp} and body {commit[0].logged_body}"
        )


def check_stored_updates(history: TenantHistory) -> Iterator[str]:
    """An update stores the latest value of each field that its process held."""
    for entry in history.unexplained_updates:
        expected = [state.body for state in entry.states]
        yield f"{entry} stores {entry.logged_body}, expected one of {expected}"


def check_atomicity(history: TenantHistory) -> Iterator[str]:
    """Reads are exact, so a commit is atomic if no watermark ends inside it."""
    interior_sequences: dict[str, list[int]] = defaultdict(list)
    for commit in history.commits:
        origin, first_sequence = commit[0].entry_id
        interior_sequences[origin] += range(first_sequence, commit[-1].entry_id[1])
    watermarks = np.array([read.watermark for read in history.reads])
    watermarks = watermarks.reshape(-1, history.origins.capacity)
    for origin, sequences in interior_sequences.items():
        column = watermarks[:, history.origins.get_index(origin)]
        for index in np.flatnonzero(np.isin(column, sequences)):
            yield f"{history.reads[index]} splits a commit of {origin} at {column[index]}"


def check_version_fields(history: TenantHistory) -> Iterator[str]:
    entries = history.entries.values()
    puts = {(each.assistant, each.id, each.timestamp) for each in entries if each.op == "put"}
    for entry in entries:
        generation, revision = entry.version[:2]
        if entry.op == "add":
            is_valid = (generation, revision) == (0, -entry.timestamp)
        elif entry.op != "update":
            is_valid = generation == revision == entry.timestamp
        elif entry.is_merged:
            source_count = len(history.list_generation(entry)) - 1 + len(entry.kept_updates)
            is_valid = revision == entry.timestamp and source_count > 1
        elif entry.base:
            is_valid = (generation, revision) == (entry.base.version[0], entry.timestamp)
        else:
            is_valid = (
                revision == entry.timestamp and (entry.assistant, entry.id, generation) in puts
            )
        if not is_valid:
            yield f"{entry} has timestamp {entry.timestamp} and version {entry.version}"


def check_preconditions(history: TenantHistory) -> Iterator[str]:
    """One process accepts at most one write that names a given version in `If-Match`."""
    first_attempts: dict[tuple[str, Entry], Attempt] = {}
    for attempt in history.attempts:
        if attempt.commit and (base := attempt.commit[0].base):
            key = attempt.commit[0].entry_id[0], base
            first = first_attempts.setdefault(key, attempt)
            if first.fields["key"] != attempt.fields["key"]:
                yield f"{first} and {attempt} both updated {base}"


def check_generated_ids(history: TenantHistory) -> Iterator[str]:
    for attempts in group_attempts(history):
        commits = [attempt.commit for attempt in attempts if attempt.commit]
        history.counts["total", "writes_with_several_commits"] += len(commits) > 1
        ids = {tuple(entry.id for entry in commit if entry.op == "add") for commit in commits}
        if len(ids) > 1:
            yield f"the attempts of {attempts[0]} added different memories: {ids}"
    for attempt in history.attempts:
        error = attempt.fields["response"].get("error", {})
        if error.get("code") == "idempotency_conflict" and not is_expired_add(history, attempt):
            yield f"{attempt} repeats no expired add of a removed memory, but got {error}"


def is_expired_add(history: TenantHistory, attempt: Attempt) -> bool:
    return attempt.has_opaque_key and any(
        removal.op in ("delete", "erase") and removal.earliest_time < attempt.end
        for add in history.entries.values()
        if (add.op, add.write_key) == ("add", attempt.fields["key"])
        and history.cluster.is_past_retention(add, attempt.end)
        for memory_id in (add.id, "")
        for removal in history.list_versions(add.assistant, memory_id)
    )


def check_attempt_versions(history: TenantHistory) -> Iterator[str]:
    """All attempts with a timestamped key write one version, so none can undo a later write."""
    for attempt in history.attempts:
        for entry in get_receipt_entries(history, attempt):
            expected = attempt.fields.get("timestamp", entry.timestamp)
            # The entry of a late update is just above the later version that it read.
            is_late_update = entry.op == "update" and any(
                expected <= other.timestamp < entry.timestamp <= other.timestamp + STEP_LIMIT_NS
                for other in history.list_generation(entry)
            )
            if entry.timestamp != expected and not is_late_update:
                yield f"{attempt}: {entry} has timestamp {entry.timestamp}, expected {expected}"
    for attempts in group_attempts(history):
        unrefused = (each for each in attempts if each.outcome is not Outcome.REFUSED)
        keys = {tuple(map(each.fields.get, ("timestamp", "idempotency_key"))) for each in unrefused}
        if len(keys) > 1:
            yield f"the client of {attempts[0]} changed a key that was in doubt: {keys}"


def is_documented_error(event: Json, expected_codes: dict[int, set[str]]) -> bool:
    status, error = event["status"], event["response"].get("error", {})
    return bool(
        error.get("code") in expected_codes.get(status, ())
        and error.get("outcome") == ("unknown" if status == 504 else "refused")
        and error.get("retryable") == (status >= 429)
    )


def check_filter_limit(history: TenantHistory) -> Iterator[str]:
    """A retryable refusal may come first. `check_error_responses` reports other 400s."""
    for event in history.invalid_requests:
        is_validated = event["status"] >= 200 and event["status"] not in (429, 503)
        if is_validated and not is_documented_error(event, {400: {"invalid_request"}}):
            yield "{kind} on {replica} exceeds the limit, and got {status}: {response}".format(
                **event
            )


def check_error_responses(history: TenantHistory) -> Iterator[str]:
    for event in history.errors.values():
        if not is_documented_error(event, EXPECTED_ERRORS):
            yield "{kind} on {replica} got {status}: {response}".format(**event)
