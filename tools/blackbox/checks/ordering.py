"""Checks the promises that relate a request to those that ended before it started."""

from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.events import Attempt, Entry, EntryId, Read, Sequences, parse_entry_id
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.checks.writes import get_receipt_entries, group_attempts

Scope = str | tuple[str, float | None]
"""A session, or one process of a replica."""


def verify_watermark(history: TenantHistory, read: Read, minimum: Sequences) -> Iterator[str]:
    if (read.watermark < minimum).any():
        yield f"{read} has {history.origins.describe_deficit(read.watermark, minimum)}"


def check_monotonic_watermarks(history: TenantHistory) -> Iterator[str]:
    for read in history.reads:
        yield from verify_watermark(history, read, read.held)


def check_read_your_writes(history: TenantHistory) -> Iterator[str]:
    """A session continues without a destroyed write only after `session_write_lost`."""
    written: dict[str, set[EntryId]] = defaultdict(set)
    errors = sorted(history.lost_write_errors, key=lambda event: -event["end"])
    for request, is_start in history.iterate_timeline():
        if isinstance(request, Attempt) and not is_start:
            written[request.session].update(request.receipts)
        elif isinstance(request, Read) and is_start:
            while errors and errors[-1]["end"] < request.start:
                written[errors.pop()["session"]] -= history.cluster.destroyed_entry_ids
            minimum = history.origins.encode_watermark(dict(sorted(written[request.session])))
            yield from verify_watermark(history, request, minimum)


def check_lost_write_errors(history: TenantHistory) -> Iterator[str]:
    """A session gets at most one such error for each destroyed write, with a new token."""
    remaining_counts = Counter(
        attempt.session
        for attempt in history.attempts
        if history.cluster.destroyed_entry_ids.intersection(attempt.receipts)
    )
    for event in history.lost_write_errors:
        remaining_counts[event["session"]] -= 1
        if remaining_counts[event["session"]] < 0 or "token" not in event["response"]:
            yield "{kind} by {session} on {replica} at {start:.6f} got {response}".format(**event)


def check_catch_up(history: TenantHistory) -> Iterator[str]:
    """A read reflects what all replicas once held, and what all peers held at a start or resume."""
    cluster = history.cluster
    events = cluster.events["replicated"] + cluster.events["catch_up_target"]
    events.sort(key=lambda event: -event["time"])
    minimums: dict[Scope, Sequences] = defaultdict(lambda: history.origins.encode_watermark({}))
    for read in history.reads:
        while events and events[-1]["time"] < read.start:
            event = events.pop()
            scope: Scope = "cluster"
            if replica := event.get("replica"):
                scope = replica, cluster.get_process_start(replica, event["time"], event["time"])
            target = history.origins.encode_watermark(event["watermark"])
            minimums[scope] = np.maximum(minimums[scope], target)
        minimum = np.maximum(minimums["cluster"], minimums[read.replica, read.process_start])
        for origin, sequence in list_undeclared_losses(history, read.start):
            index = history.origins.get_index(origin)
            minimum[index] = min(minimum[index], sequence - 1)
        yield from verify_watermark(history, read, minimum)


def list_undeclared_losses(history: TenantHistory, time: float) -> list[EntryId]:
    """Until a destroyed entry is declared lost, the later entries of its origin cannot apply."""
    events = history.cluster.events
    declared_count = sum(event["time"] < time for event in events["loss_declared"])
    return [
        parse_entry_id(each)
        for each in events["destroyed_entry"][declared_count:]
        if each["time"] < time
    ]


def iterate_session_writes(
    history: TenantHistory,
) -> Iterator[tuple[Attempt, list[Entry], dict[tuple[str, str], Entry]]]:
    """Yields each write with its entries, and the greatest versions that its session had seen."""
    seen: dict[str, dict[tuple[str, str], Entry]] = defaultdict(dict)
    acknowledged_keys = set()
    for request, is_start in history.iterate_timeline():
        versions = seen[request.session]
        if not is_start:
            for entry in list_observed_entries(history, request):
                if entry.version >= versions.get((entry.assistant, entry.id), entry).version:
                    versions[entry.assistant, entry.id] = entry
        elif isinstance(request, Attempt):
            key = request.session, request.fields["key"]
            # The session can have seen later versions since the first receipt.
            if not (key in acknowledged_keys and request.is_replayed):
                entries = request.commit or get_receipt_entries(history, request)
                yield request, entries, versions
            if request.status == 200:
                acknowledged_keys.add(key)


def check_causal_order(history: TenantHistory) -> Iterator[str]:
    """A write supersedes the versions and erases that its session wrote or read."""
    for attempt, entries, seen in iterate_session_writes(history):
        for entry in entries:
            if entry.op == "erase":
                versions = [each for each in seen.values() if each.assistant == entry.assistant]
                for survivor in find_erase_survivors(history, entry, versions):
                    yield f"{attempt}: {entry} misses {survivor}, which its session had seen"
                continue
            previous, erase = (seen.get((entry.assistant, each)) for each in (entry.id, ""))
            if problem := verify_supersession(entry, previous, erase):
                yield f"{attempt}: {problem}, which its session had seen"


def verify_supersession(entry: Entry, previous: Entry | None, erase: Entry | None) -> str | None:
    if previous and entry.op != "add" and entry.write_order <= previous.write_order:
        identities = {(each.write_key, each.write_timestamp) for each in (entry, previous)}
        if len(identities) > 1:
            return f"{entry} does not supersede {previous}"
    if erase and entry.states and entry.creation_timestamp < erase.timestamp:
        return f"{entry} is hidden by {erase}"
    return None


def find_erase_survivors(
    history: TenantHistory, erase: Entry, versions: list[Entry]
) -> Iterator[Entry]:
    """Yields the `versions` that `erase` and all earlier requests leave live."""
    for entry in versions:
        creation = min(each.timestamp for each in history.list_generation(entry))
        if not entry.states or creation < erase.timestamp:
            continue
        others = (
            each for id_ in (entry.id, "") for each in history.list_versions(entry.assistant, id_)
        )
        if not any(
            each.earliest_time < erase.latest_time
            and (
                (each.op == "erase" and each.timestamp > creation)
                or (each.op == "delete" and each.version > entry.version)
            )
            for each in others
        ):
            yield entry


def list_observed_entries(history: TenantHistory, request: Attempt | Read) -> list[Entry]:
    if isinstance(request, Attempt):
        return get_receipt_entries(history, request)
    return list(filter(None, (history.entries.get(each.entry_id) for each in request.memories)))


def check_idempotency(history: TenantHistory) -> Iterator[str]:
    """A process that holds an attempt does not write it again."""
    groups = {each[0].fields["key"]: each for each in group_attempts(history)}
    for request in history.attempts:
        if not request.commit:
            continue
        entry = request.commit[0]
        group = groups.get(request.fields["key"], [])
        # Of several attempts in doubt on one replica, the first may be the one that committed.
        first = next((each for each in group if each.replica == request.replica), request)
        for stored in (each.commit[0] for each in group if each.commit and each is not request):
            if stored.entry_id[0] == entry.entry_id[0]:
                is_held = stored.entry_id < entry.entry_id
            else:
                is_certain = first is request or bool(request.receipts)
                is_held = is_certain and history.origins.is_covered(stored.entry_id, request.held)
            if is_held and not history.cluster.is_past_retention(stored, request.end):
                yield f"{request} wrote {entry}, although its replica held {stored}"
