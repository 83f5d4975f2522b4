"""Checks the promises that relate a request to those that ended before it started."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.events import Attempt, Entry, Read, Request, Sequences
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.checks.writes import get_receipt_entries, group_attempts

Scope = str | tuple[str, float | None]
"""A session, or one process of a replica."""


def iterate_timeline(history: TenantHistory) -> Iterator[tuple[Attempt | Read, bool]]:
    """Yields each request at its start (True) and at its end (False)."""
    requests: list[Attempt | Read] = [*history.attempts, *history.reads]
    points = [(each.start, True, each) for each in requests]
    points += [(each.end, False, each) for each in requests]
    points.sort(key=lambda point: point[0])
    return ((request, is_start) for _, is_start, request in points)


def get_process_scope(request: Request) -> Scope | None:
    return None if request.process_start is None else (request.replica, request.process_start)


def iterate_held_watermarks(history: TenantHistory) -> Iterator[tuple[Attempt | Read, Sequences]]:
    """Yields each request with what its process had shown or acknowledged before its start."""
    held: dict[Scope, Sequences] = defaultdict(lambda: history.origins.encode_watermark({}))
    for request, is_start in iterate_timeline(history):
        if (scope := get_process_scope(request)) is None:
            continue
        if is_start:
            yield request, held[scope]
        elif isinstance(request, Read):
            held[scope] = np.maximum(held[scope], request.watermark)
        else:
            written = history.origins.encode_watermark(dict(request.receipts))
            held[scope] = np.maximum(held[scope], written)


def verify_watermark(history: TenantHistory, read: Read, minimum: Sequences) -> Iterator[str]:
    if (read.watermark < minimum).any():
        yield f"{read} has {history.origins.describe_deficit(read.watermark, minimum)}"


def check_monotonic_watermarks(history: TenantHistory) -> Iterator[str]:
    for request, held in iterate_held_watermarks(history):
        if isinstance(request, Read):
            yield from verify_watermark(history, request, held)


def check_read_your_writes(history: TenantHistory) -> Iterator[str]:
    written: dict[str, dict[str, int]] = defaultdict(dict)
    for request, is_start in iterate_timeline(history):
        sequences = written[request.session]
        if isinstance(request, Attempt) and not is_start:
            for origin, sequence in request.receipts:
                sequences[origin] = max(sequence, sequences.get(origin, 0))
        elif isinstance(request, Read) and is_start:
            yield from verify_watermark(
                history, request, history.origins.encode_watermark(sequences)
            )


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
        yield from verify_watermark(history, read, minimum)


def check_causal_order(history: TenantHistory) -> Iterator[str]:
    """A new entry supersedes the versions and erases that its session or process had seen."""
    seen: dict[tuple[Scope, str, str], Entry] = {}
    for request, is_start in iterate_timeline(history):
        scopes = list(filter(None, [request.session, get_process_scope(request)]))
        if not is_start:
            for entry in list_observed_entries(history, request):
                for scope in scopes:
                    key = scope, entry.assistant, entry.id
                    if entry.version >= seen.get(key, entry).version:
                        seen[key] = entry
        elif isinstance(request, Attempt) and not request.is_replayed:
            # Timestamp bounds identify the commit of an attempt that has no receipt.
            commit = request.commit if "not_after" in request.fields else []
            for entry in get_receipt_entries(history, request) or commit:
                # A repeat keeps its generation, so it is checked on the process of its original.
                is_repeat = history.is_repeated_update(request, entry)
                for scope in [request.session] if is_repeat else scopes:
                    previous = seen.get((scope, entry.assistant, entry.id))
                    if previous and entry.op != "add" and entry.version < previous.version:
                        yield f"{request}: {entry} loses to {previous}, which {scope} had seen"
                    erase = seen.get((scope, entry.assistant, ""))
                    if erase and entry.body and entry.creation_timestamp < erase.timestamp:
                        yield f"{request}: {entry} is hidden by {erase}, which {scope} had seen"


def check_erase_order(history: TenantHistory) -> Iterator[str]:
    """An erase is later than each entry of the assistant that its session or process had seen."""
    latest: dict[tuple[Scope, str], int] = defaultdict(int)
    for request, is_start in iterate_timeline(history):
        is_new_erase = (
            isinstance(request, Attempt) and request.kind == "erase" and not request.is_replayed
        )
        if is_start and not is_new_erase:
            continue
        for entry in list_observed_entries(history, request):
            for scope in filter(None, [request.session, get_process_scope(request)]):
                key = scope, entry.assistant
                if not is_start:
                    latest[key] = max(latest[key], entry.timestamp)
                elif entry.timestamp <= latest[key]:
                    yield f"{request}: {entry} is not after {latest[key]}, which {scope} had seen"


def list_observed_entries(history: TenantHistory, request: Attempt | Read) -> list[Entry]:
    if isinstance(request, Attempt):
        return get_receipt_entries(history, request)
    return list(filter(None, (history.entries.get(each.entry_id) for each in request.memories)))


def check_idempotency(history: TenantHistory) -> Iterator[str]:
    """A process that holds an attempt writes it again only as `Recall-Replay-After` allows."""
    groups = {each[0].fields["key"]: each for each in group_attempts(history)}
    for request, held in iterate_held_watermarks(history):
        if not isinstance(request, Attempt) or not request.commit:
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
                is_held = is_certain and history.origins.is_covered(stored.entry_id, held)
            is_held = is_held and not history.cluster.is_past_retention(stored, request.end)
            if is_held and stored.timestamp > request.fields.get("replay_after", 0):
                yield f"{request} wrote {entry}, although its replica held {stored}"
