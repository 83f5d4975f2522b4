"""Checks which content the replicas' files have."""

import re
from collections import defaultdict
from collections.abc import Iterator

from tools.blackbox.checks.events import Entry, Sequences
from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.blackbox.checks.model import list_versions_at
from tools.harness.recording import TEXT_MARKER_SUFFIX, Json, Outcome

TEXT_MARKER_PATTERN = re.compile(r"Note (\S+) on ")


def list_markers(body: Json) -> list[str]:
    """Returns the markers of the text, the metadata and each patched metadata key."""
    metadata = body.get("metadata", {}) | body.get("metadata_patch", {})
    values = [metadata, *(each for each in metadata.values() if isinstance(each, dict))]
    markers = [
        each + TEXT_MARKER_SUFFIX for each in TEXT_MARKER_PATTERN.findall(body.get("text", ""))
    ]
    return [*markers, *filter(None, (each.get("marker") for each in values))]


def find_dead_markers(history: TenantHistory, watermark: Sequences) -> dict[str, Entry]:
    """Returns the values that are superseded at `watermark`, unless a later request has them."""
    versions = list_versions_at(history, watermark)
    live = {marker for version in versions for marker in list_markers(version.state.body)}
    owners = defaultdict(list)
    for entry in (
        each for each in history.entries.values() if each.kept_updates or not each.is_merged
    ):
        for marker in {marker for state in entry.states for marker in list_markers(state.body)}:
            # An update of a lagging replica copies a dead value, which does not revive it.
            is_copied = entry.change and marker not in list_markers(entry.change.operation)
            if not is_copied or history.origins.is_covered(entry.entry_id, watermark):
                owners[marker].append(entry)
    return {
        marker: entries[0]
        for marker, entries in owners.items()
        if marker not in live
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
                    yield f"{scan['replica']}/{file_name} has dead {marker} of {dead[marker]}"
                elif outcomes[marker] == {Outcome.REFUSED}:
                    yield f"{file_name} of {scan['replica']} has {marker} of a refused write"


def check_output_files(history: ClusterHistory) -> Iterator[str]:
    for event in history.events["output_scan"]:
        if event["leaks"]:
            yield "the output of {replica} contains {leaks}".format(**event)
