"""Checks which content the replicas' files have."""

import re
from collections import defaultdict
from collections.abc import Iterator

from tools.blackbox.checks.events import Entry, Sequences
from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.blackbox.checks.model import list_entries_at
from tools.blackbox.recording import Json, Outcome

TEXT_MARKER_PATTERN = re.compile(r"Note (\S+) on ")


def list_markers(body: Json) -> list[str]:
    """A patch can keep the text of its base, so a body has up to two markers."""
    markers = TEXT_MARKER_PATTERN.findall(body.get("text", ""))
    return [*markers, *filter(None, [body.get("metadata", {}).get("marker")])]


def find_dead_markers(history: TenantHistory, watermark: Sequences) -> dict[str, Entry]:
    """Returns the markers that occur only in versions which are dead at `watermark`."""
    live = set(list_entries_at(history, watermark))
    owners = defaultdict(list)
    for entry in history.entries.values():
        # If the base of a patch was lost with a disk, only the log has the text.
        logged = {"text": entry.logged_body[0]} if entry.logged_body else {}
        for marker in list_markers(logged | (entry.body or {})):
            owners[marker].append(entry)
    return {
        marker: entries[0]
        for marker, entries in owners.items()
        if live.isdisjoint(entries)
        and all(history.origins.is_covered(entry.entry_id, watermark) for entry in entries)
    }


def check_erased_content(history: TenantHistory) -> Iterator[str]:
    """Each scan follows a confirmed erasure that started at the scan's watermark."""
    if not history.file_scans:
        return
    outcomes = defaultdict(set)
    for attempt in history.attempts:
        for operation in attempt.fields["operations"]:
            for marker in list_markers(operation):
                outcomes[marker].add(attempt.outcome)
    watermark, dead = None, {}
    for scan in history.file_scans:
        if scan["watermark"] != watermark:
            watermark = scan["watermark"]
            dead = find_dead_markers(history, history.origins.encode_watermark(watermark))
            history.counts["total", "erased_bodies"] = len(dead)
        for file_name, markers in scan["files"].items():
            for marker in markers:
                if marker in dead:
                    yield f"{file_name} of {scan['replica']} has {marker} of dead {dead[marker]}"
                elif outcomes[marker] == {Outcome.REFUSED}:
                    yield f"{file_name} of {scan['replica']} has {marker} of a refused write"


def check_output_files(history: ClusterHistory) -> Iterator[str]:
    for event in history.events["output_scan"]:
        if event["leaks"]:
            yield "the output of {replica} contains {leaks}".format(**event)
