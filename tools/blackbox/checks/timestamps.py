"""Checks the version clocks, and the rules for the time of a key."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.events import Attempt, Entry
from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.harness.recording import CLOCK_BOUND_NS, Outcome, parse_token_timestamp

AGREEMENT_TOLERANCE_NS = 250_000_000


def check_server_times(history: TenantHistory) -> Iterator[str]:
    """No clock falls back, and only a start without a ready peer moves the fastest one."""
    for replica, start, end, server_time in history.server_times:
        expected = history.cluster.clocks.get_version_times(replica, start, end)
        if server_time not in expected:
            yield f"{replica} had the Recall-Time {server_time} at {end:.6f}, expected {expected}"


def check_final_clocks(history: ClusterHistory) -> Iterator[str]:
    """Connected replicas agree on the version time."""
    readings = {event["replica"]: event for event in history.events["clock"]}
    leads = {
        each["replica"]: history.clocks.compute_leads(
            each["server_time"], each["start"], each["time"]
        )
        for final in history.events["final"]
        if (each := readings.get(final["replica"]))
    }
    for replica, own in leads.items():
        if any(other.start > own.stop + AGREEMENT_TOLERANCE_NS for other in leads.values()):
            yield f"the clock of {replica} ends behind another; the leads are {leads}"


def check_held_timestamps(history: TenantHistory) -> Iterator[str]:
    """No entry at or below the watermark of a response is ahead of its `Recall-Time`."""
    reads = [read for read in history.reads if "server_time" in read.details]
    watermarks = np.array([read.watermark for read in reads]).reshape(-1, history.origins.capacity)
    times = np.array([read.details["server_time"] for read in reads], np.int64)
    for origin, items in itertools.groupby(
        sorted(history.entries.items()), lambda each: each[0][0]
    ):
        entries = [entry for _, entry in items]
        greatest = np.maximum.accumulate([0, *(entry.timestamp for entry in entries)])
        sequences = watermarks[:, history.origins.get_index(origin)]
        counts = np.searchsorted([entry.entry_id[1] for entry in entries], sequences, "right")
        for index in np.flatnonzero(greatest[counts] > times):
            yield f"{reads[index]} reflects an entry of {origin} that is ahead of {times[index]}"


def check_timestamp_bounds(history: TenantHistory) -> Iterator[str]:
    """A timestamp is neither ahead of the clock of its origin, nor older than its key allows."""
    clocks = history.cluster.clocks
    for entry in history.entries.values():
        limit = history.get_commit_times(entry).stop
        if (attempt := entry.attempt) and attempt.is_identified:
            limit = attempt.fields.get("server_time", limit) if attempt.status == 200 else limit
            times = clocks.get_version_times(attempt.replica, attempt.start, attempt.end)
            if (age_ns := times.start - entry.timestamp) > get_maximum_age(history, attempt):
                yield f"{attempt} wrote {entry} with a timestamp {age_ns / 1e9:.3f} s old"
        if entry.timestamp > limit:
            yield f"{entry} is {(entry.timestamp - limit) / 1e9:.6f} s ahead of its clock"


def check_token_order(history: TenantHistory) -> Iterator[str]:
    """With any key and headers, a write is later than all that its token covers."""
    for attempt in history.attempts:
        seen = parse_token_timestamp(attempt.fields.get("token", ""))
        for entry in attempt.commit if attempt.is_identified else []:
            if entry.write_timestamp <= seen:
                yield f"{attempt} wrote {entry} at {entry.write_timestamp}, with a token at {seen}"


def get_maximum_age(history: TenantHistory, attempt: Attempt) -> int:
    settings = history.cluster.events["cluster"][0]
    lifetime_s: int = max(settings["retention_s"], settings["min_key_lifetime_s"])
    return lifetime_s * 10**9 if attempt.is_retry else CLOCK_BOUND_NS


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
        held = (e for e in entries if history.origins.is_covered(e.entry_id, attempt.held))
        seen = parse_token_timestamp(attempt.fields.get("token", ""))
        if int(error["timestamp"]) <= (minimum := max([seen, *(each.timestamp for each in held)])):
            yield f"{attempt} got {error}, although its process or its token had {minimum}"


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
    times = history.cluster.clocks.get_version_times(attempt.replica, attempt.start, attempt.end)
    minimum = max(
        times.stop - get_maximum_age(history, attempt),
        parse_token_timestamp(attempt.fields.get("token", "")) + 1,
    )
    if not minimum <= timestamp <= times.start + CLOCK_BOUND_NS:
        return True
    others = (entry for entry in entries if entry.write_key != attempt.fields["key"])
    if any(
        entry.op not in ("update", "erase") and entry.timestamp == timestamp for entry in others
    ):
        return True
    must_be_latest = not attempt.is_retry or "base" in attempt.fields
    return must_be_latest and any(entry.timestamp >= timestamp for entry in entries)
