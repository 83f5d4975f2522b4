"""Checks the promises of docs/backup.md."""

from collections import defaultdict
from collections.abc import Iterator

from tools.blackbox.checks.events import Entry, EntryId, Memory
from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.blackbox.checks.model import Version, list_entries_at, list_versions_at
from tools.blackbox.checks.reads import find_changed_ids
from tools.blackbox.checks.versions import verify_times
from tools.harness.recording import Watermark, is_covered


def check_backup_summaries(history: ClusterHistory) -> Iterator[str]:
    """The creation, the verification and each restored replica report one state."""
    summaries = {}
    for backup in history.events["backup"]:
        name, created = backup["name"], backup["created"]
        summaries[name] = created["digest"], created["memory_count"], created["watermark"]
        if not is_covered(backup["minimum_watermark"], created["watermark"]):
            yield f"{name} lacks entries that its replica held before the backup"
        if backup["verified"] != created:
            yield f"{name} was verified as {backup['verified']}, but created as {created}"
    for restore in history.events["restore"]:
        audits = restore["audits"]
        states = [(each["digest"], each["row_count"], each["watermark"]) for each in audits]
        expected = states[0] if restore["export"] else summaries[restore["backup"]]
        for audit, state in zip(audits, states, strict=True):
            if not audit["ok"] or state != expected:
                yield f"{restore['name']} has the audit {audit}, expected {expected}"


def check_restored_memories(history: TenantHistory) -> Iterator[str]:
    backups = {each["name"]: each["created"] for each in history.cluster.events["backup"]}
    for restore in history.cluster.events["restore"]:
        name, origins = restore["name"], history.origins
        watermark = origins.encode_watermark(backups[restore["backup"]]["watermark"])
        for commit in history.commits:
            if len({origins.is_covered(entry.entry_id, watermark) for entry in commit}) > 1:
                yield f"the watermark of {restore['backup']} splits the commit of {commit[0]}"
        live = list_entries_at(history, watermark)
        required = allowed = {entry.entry_id for entry in live}
        if export := restore["export"]:
            possible = list_deletions(history, export["maximum_watermark"])
            required = required - find_deleted(live, possible)
            exported = list_deletions(history, export["minimum_watermark"])
            allowed = allowed - find_deleted(live, exported)
        memories = history.restored_memories[name]
        yield from verify_contents(history, memories, list_versions_at(history, watermark))
        actual = {memory.entry_id for memory in memories}
        history.counts["total", "restored_memories"] += len(actual)
        if not required <= actual <= allowed:
            yield f"{name} lacks {required - actual} and has unexpected {actual - allowed}"


def verify_contents(
    history: TenantHistory, memories: list[Memory], versions: list[Version]
) -> Iterator[str]:
    alternatives = defaultdict(list)
    for version in versions:
        alternatives[version.entry.entry_id].append(version)
    for memory in memories:
        if matches := [
            each for each in alternatives[memory.entry_id] if each.matches_memory(memory)
        ]:
            yield from verify_times(history, memory, matches)
        else:
            yield f"the restored {memory} is no live version of its backup"


def list_deletions(history: TenantHistory, watermark: Watermark) -> list[Entry]:
    return [
        entry
        for (origin, sequence), entry in history.entries.items()
        if entry.op in ("delete", "erase") and sequence <= watermark.get(origin, 0)
    ]


def find_deleted(versions: list[Entry], deletions: list[Entry]) -> set[EntryId]:
    deleted: set[EntryId] = set()
    for assistant in {entry.assistant for entry in deletions}:
        entries = [entry for entry in versions if entry.assistant == assistant]
        ids = find_changed_ids(entries, (each for each in deletions if each.assistant == assistant))
        deleted.update(entry.entry_id for entry in entries if entry.id in ids)
    return deleted
