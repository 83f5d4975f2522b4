"""Checks the times, ETag and embedding of each returned memory against its version."""

import functools
from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from tools.blackbox.checks.events import Entry, Memory, Read, encode_canonical
from tools.blackbox.checks.fields import State
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.checks.inference import get_held_watermark
from tools.blackbox.checks.model import Version, replay_reads
from tools.blackbox.checks.writes import group_attempts
from tools.blackbox.embeddings import generate_embedding
from tools.harness.recording import get_replica_name


@functools.lru_cache(maxsize=1)
def resolve_memories(history: TenantHistory) -> list[tuple[Read, Memory, list[Version]]]:
    """Returns the versions that each memory can be. `check_exact_reads` reports one with none."""
    results, known = [], set()
    for read, models in replay_reads(history, (each for each in history.reads if each.memories)):
        models_by_name = dict(zip(read.assistants, models, strict=True))
        for memory in read.memories:
            model = models_by_name.get(memory.assistant)
            versions = list(filter(None, model.list_alternatives(memory.id) if model else []))
            key = memory, *versions
            if key not in known or read.kind == "get_embedding":
                known.add(key)
                if versions := [each for each in versions if each.matches_memory(memory)]:
                    results.append((read, memory, versions))
    history.counts["total", "merged_memories"] = len(
        {
            memory
            for _, memory, versions in results
            if all(each.state not in each.entry.states for each in versions)
        }
    )
    return results


def list_default_times(history: TenantHistory, entries: Iterable[Entry]) -> list[range]:
    """Returns the possible default dates of `entries`, as ranges of microseconds."""
    return [
        range(dates.start // 1000, (dates.stop - 1) // 1000 + 1)
        for entry in entries
        for dates in history.cluster.clocks.list_dates(
            entry.write_timestamp,
            get_replica_name(entry.entry_id[0]),
            entry.earliest_time,
            entry.latest_time,
        )
    ]


@functools.lru_cache(maxsize=50_000)
def list_update_times(history: TenantHistory, version: Version) -> list[range]:
    entry, changes = version.entry, version.state.get_changes()
    latest = max(entry.write_timestamp, *(change.timestamp for change in changes))
    # A late update can also have read one that supplies no other field.
    timestamps = range(latest, max(latest, entry.timestamp) + 1)
    writers = history.list_generation(entry) + history.list_kept_updates(entry)
    entries = (each for each in writers if each.write_timestamp in timestamps)
    return list_default_times(history, entries)


def list_creation_times(history: TenantHistory, version: Version) -> list[range]:
    entries, timestamp = history.list_generation(version.entry), version.state.creation_timestamp
    return list_default_times(history, (each for each in entries if each.timestamp == timestamp))


def verify_times(history: TenantHistory, memory: Memory, versions: list[Version]) -> Iterator[str]:
    entry = versions[0].entry
    for name, actual, list_times in (
        ("updated_at", memory.updated_at_us, list_update_times),
        ("created_at", memory.created_at_us, list_creation_times),
    ):
        expected = [times for version in versions for times in list_times(history, version)]
        if not any(actual in times for times in expected):
            yield f"{entry} has {name} {actual}, expected one in {expected}"
    if entry.op != "update" and memory.created_at_us != memory.updated_at_us:
        yield f"{entry} has two different times in {memory}"


def check_memory_times(history: TenantHistory) -> Iterator[str]:
    """`updated_at` is the latest write's time, and `created_at` the put's or the earliest add's."""
    for read, memory, versions in resolve_memories(history):
        yield from (f"{read}: {problem}" for problem in verify_times(history, memory, versions))
    unmerged: dict[Entry, Memory] = {}
    for memory in history.memories:
        if (source := history.entries.get(memory.entry_id)) and not can_merge(history, source):
            first = unmerged.setdefault(source, memory)
            if first != memory:
                yield f"{memory} was also returned as {first}"


def can_merge(history: TenantHistory, entry: Entry) -> bool:
    """Whether `entry` is an update that can be concurrent with a lesser one of its generation."""
    held = get_held_watermark(history.origins, entry)
    return entry.op == "update" and any(
        other.version < entry.version and not history.origins.is_covered(other.entry_id, held)
        for other in history.list_generation(entry)
    )


def check_returned_embeddings(history: TenantHistory) -> Iterator[str]:
    for read, _, versions in resolve_memories(history):
        seeds = [version.state.body.get("embedding") for version in versions]
        if read.kind == "get_embedding" and None not in seeds:
            actual = np.array(read.details.get("embedding"), np.float32)
            expected = (generate_embedding(seed, history.cluster.dimension) for seed in seeds)
            if not any(np.array_equal(actual, each) for each in expected):
                yield f"{read} returned an embedding that differs from that of {versions[0].entry}"


def iterate_etags(history: TenantHistory) -> Iterator[tuple[Entry, str, State]]:
    """Yields each ETag of a response whose state is certain."""
    for _, memory, versions in resolve_memories(history):
        if len(versions) == 1:
            yield versions[0].entry, memory.etag, versions[0].state
    for attempt in history.attempts:
        entries = map(history.entries.get, attempt.receipts)
        # Only the last operation on an id in a batch leaves a state that a client can read.
        last = {
            each.id: (each, etag)
            for each, etag in zip(entries, attempt.etags, strict=False)
            if each
        }
        for entry, etag in last.values():
            if len(entry.states) == 1:
                yield entry, etag, next(iter(entry.states))


def check_etags(history: TenantHistory) -> Iterator[str]:
    """An ETag names one content, and the same winning writes give the same ETag."""
    contents, etags = defaultdict(set), defaultdict(set)
    for entry, etag, state in iterate_etags(history):
        contents[entry.assistant, entry.id, etag].add(encode_canonical(state.body))
        if entry.op != "update":
            etags[entry.assistant, entry.id, state].add(etag)
    for attempts in group_attempts(history):
        if "base" in attempts[0].fields and "timestamp" in attempts[0].fields:
            tags = {etag for attempt in attempts for etag in attempt.etags}
            if len(tags) > 1:
                yield f"the attempts of {attempts[0]} updated one version with the ETags {tags}"
    for key, bodies in contents.items():
        if len(bodies) > 1:
            yield f"the ETag of {key} names the contents {bodies}"
    for (assistant, memory_id, state), tags in etags.items():
        if len(tags) > 1:
            yield f"{state.text} of {assistant}/{memory_id} has the ETags {tags}"
