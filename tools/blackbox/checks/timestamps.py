"""Checks that no client and no entry moves a clock, and that timestamps stay near the clocks."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from tools.blackbox.checks.events import Attempt, Entry
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.recording import CLOCK_BOUND_NS, Outcome, parse_token_timestamp

MIN_KEY_LIFETIME_S = 3600
# A write follows a future-dated version by at most this.
FUTURE_STEP_LIMIT_NS = 17_000_000


def check_server_times(history: TenantHistory) -> Iterator[str]:
    for replica, start, end, server_time in history.server_times:
        if server_time not in history.cluster.clocks.get_physical_times(replica, start, end):
            offset_s = (server_time - history.cluster.clocks.get_true_time(end)) / 1e9
            yield f"the Recall-Time of {replica} at {end:.6f} is off by {offset_s:.3f} s"


def check_timestamp_bounds(history: TenantHistory) -> Iterator[str]:
    """A timestamp is beyond the clock bound only to supersede a future-dated version or erase."""
    for commit in history.commits:
        first, physical = commit[0], history.get_commit_times(commit[0])
        if first.attempt and first.attempt.is_identified:
            age_ns = physical.start - first.timestamp
            if age_ns > get_maximum_age(history, first.attempt):
                yield f"{first.attempt} wrote {first} with a timestamp {age_ns / 1e9:.3f} s old"
        # Each delete that follows an erase has its own timestamp.
        for entries in [[each] for each in commit] if first.op == "erase" else [commit]:
            is_ahead = entries[0].timestamp > physical.stop + CLOCK_BOUND_NS
            if (is_ahead or entries[0].timestamp > first.timestamp) and not has_predecessor(
                history, entries
            ):
                offset_s = (entries[0].timestamp - physical.stop) / 1e9
                yield f"{entries[0]} is {offset_s:.3f} s ahead, and follows no such version"


def get_maximum_age(history: TenantHistory, attempt: Attempt) -> int:
    retention_s: int = history.cluster.events["cluster"][0]["retention_s"]
    # A session whose token is future-dated sends every attempt as a first one.
    can_be_old = attempt.is_retry or is_below_token(attempt)
    return max(retention_s, MIN_KEY_LIFETIME_S) * 10**9 if can_be_old else CLOCK_BOUND_NS


def is_below_token(attempt: Attempt) -> bool:
    seen = parse_token_timestamp(attempt.fields.get("token", ""))
    return "timestamp" in attempt.fields and attempt.fields["timestamp"] <= seen


def has_predecessor(history: TenantHistory, entries: list[Entry]) -> bool:
    first = entries[0]
    return first.op != "erase" and any(
        0 < first.timestamp - other.timestamp <= FUTURE_STEP_LIMIT_NS
        for memory_id in {"", *(entry.id for entry in entries)}
        for other in reversed(history.list_versions(first.assistant, memory_id))
    )


def check_timestamp_refusals(history: TenantHistory) -> Iterator[str]:
    """`invalid_timestamp` has a documented cause, and offers a timestamp above what was held."""
    # A lost disk can have held a commit of these attempts that no recorded log has.
    unrecorded_starts = defaultdict(list)
    for attempt in history.attempts:
        if attempt.outcome is Outcome.UNKNOWN and not attempt.commit:
            unrecorded_starts[attempt.fields["assistant"]].append(attempt.start)
    for attempt in history.attempts:
        error = attempt.fields["response"].get("error", {})
        if error.get("code") != "invalid_timestamp":
            continue
        if "timestamp" not in attempt.fields or "timestamp" not in error:
            yield f"{attempt} with the timestamp {attempt.fields.get('timestamp')} got {error}"
            continue
        entries = list_affected_entries(history, attempt)
        starts = unrecorded_starts[attempt.fields["assistant"]]
        is_recorded = bisect.bisect(starts, attempt.start - 1) == bisect.bisect(starts, attempt.end)
        if is_recorded and not can_refuse(history, attempt, entries):
            yield f"{attempt} with the valid timestamp {attempt.fields['timestamp']} got {error}"
        if attempt.kind not in ("erase", "delete_by_filter"):
            # A delete need not follow an erase.
            has_content = any(each["op"] != "delete" for each in attempt.fields["operations"])
            for entry in (each for each in entries if has_content or each.op != "erase"):
                is_later = entry.op != "add" and entry.timestamp >= int(error["timestamp"])
                if is_later and is_held_winner(history, attempt, entry):
                    yield f"{attempt} got {error}, although its process held the later {entry}"


def is_held_winner(history: TenantHistory, attempt: Attempt, entry: Entry) -> bool:
    """A put that has just arrived can beat a future-dated update with an earlier timestamp."""
    versions = reversed(history.list_versions(entry.assistant, entry.id))
    rivals = (
        each
        for each in versions
        if history.origins.is_covered(each.entry_id, attempt.held)
        or (each.earliest_time < attempt.end and each.timestamp < entry.timestamp)
    )
    return next(rivals, None) is entry


def list_affected_entries(history: TenantHistory, attempt: Attempt) -> list[Entry]:
    assistant = attempt.fields["assistant"]
    ids = [operation.get("id", "") for operation in attempt.fields["operations"]]
    if attempt.kind in ("erase", "delete_by_filter"):
        ids = history.list_ids(assistant)
    return [
        entry
        for memory_id in {"", *ids}
        for entry in history.list_versions(assistant, memory_id)
        if entry.earliest_time < attempt.end
    ]


def can_refuse(history: TenantHistory, attempt: Attempt, entries: list[Entry]) -> bool:
    timestamp: int = attempt.fields["timestamp"]
    physical = history.cluster.clocks.get_physical_times(
        attempt.replica, attempt.start, attempt.end
    )
    future = physical.start + CLOCK_BOUND_NS
    if not physical.stop - get_maximum_age(history, attempt) <= timestamp <= future:
        return True
    if not attempt.is_retry and is_below_token(attempt):
        return True
    must_be_latest = not attempt.is_retry or "base" in attempt.fields
    return any(entry.timestamp >= (timestamp if must_be_latest else future) for entry in entries)
