"""Checks the content of each response against brute force over the model."""

import functools
import hashlib
from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from tools.blackbox.checks.events import Entry, EntryId, Memory, Read, encode_canonical
from tools.blackbox.checks.filters import matches_filter
from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.blackbox.checks.model import AssistantModel, replay_reads
from tools.blackbox.embeddings import generate_embedding
from tools.blackbox.recording import Json, get_replica_name

# The model sums in f64 as the product does, but in another order.
SCORE_TOLERANCE = 1e-13
DELETE_MATCH_LIMIT = 10_000

VectorKey = int | str | None
"""A client embedding's seed, the text of a built-in embedding, or None."""


def check_exact_reads(history: TenantHistory) -> Iterator[str]:
    deletions = defaultdict(list)
    final = history.origins.encode_watermark(history.cluster.events["final"][0]["watermark"])
    for commit in history.commits:
        is_durable = history.origins.is_covered(commit[-1].entry_id, final)
        if is_durable and all(entry.op == "delete" for entry in commit):
            replica = get_replica_name(commit[0].entry_id[0])
            deletions[replica, commit[0].assistant, commit[0].id].append(commit)

    for read, models in replay_reads(history, history.reads):
        problem = None
        if read.kind == "search":
            problem = verify_search(history.cluster, read, list_live_entries(models))
        elif read.kind == "list":
            problem = verify_list(history, read, select_matches(read, list_live_entries(models)))
        elif read.kind == "trace":
            problem = verify_trace(history, read, models[0])
        elif read.kind == "delete_by_filter":
            matches = select_matches(read, list_live_entries(models))
            keys = ((read.replica, entry.assistant, entry.id) for entry in matches)
            commits = [commit for key in keys for commit in deletions[key]]
            problem = verify_deletion(history, read, models[0], matches, commits)
        else:
            entry = models[0].live.get(read.query["id"])
            problem = compare_memories(read, [entry] if entry else [])
        if problem:
            yield f"{read} of {read.assistants} with {read.query}: {problem}"


def list_live_entries(models: list[AssistantModel]) -> list[Entry]:
    return [entry for model in models for entry in model.live.values()]


def select_matches(read: Read, entries: list[Entry]) -> list[Entry]:
    if "filter" not in read.query:
        return entries
    return [each for each in entries if matches_filter(read.query["filter"], each.body or {})]


def compare_memories(read: Read, expected: list[Entry]) -> str | None:
    actual_ids = [(memory.id, memory.entry_id) for memory in read.memories]
    expected_ids = [(entry.id, entry.entry_id) for entry in expected]
    if actual_ids == expected_ids:
        return None
    extra, missing = set(actual_ids) - set(expected_ids), set(expected_ids) - set(actual_ids)
    return f"unexpected {extra}, missing {missing}" if extra or missing else "wrong order"


def verify_deletion(
    history: TenantHistory,
    read: Read,
    model: AssistantModel,
    matches: list[Entry],
    commits: list[list[Entry]],
) -> str | None:
    """Exactly the matches that changed on the replica before the commit are skipped."""
    match_ids = {entry.id for entry in matches}
    deleted_count = read.details["deleted_count"]
    if read.details["has_more"] != (deleted_count < len(matches)):
        return f"reported {read.details} for {len(matches)} matches"

    # A change that preceded the commit was sent before the response, and the next read shows it.
    next_read = history.find_next_read(read)
    limit = next_read.watermark if next_read else np.full_like(read.watermark, 2**32 - 1)
    unapplied = model.iterate_unapplied_entries(limit)
    skippable_ids = find_changed_ids(matches, (e for e in unapplied if e.request_start < read.end))
    excess_count = max(0, len(matches) - DELETE_MATCH_LIMIT)
    for commit in [[], *commits]:
        deletable_ids = match_ids
        if commit:
            origin, sequence = commit[0].entry_id
            if history.origins.is_covered((origin, sequence), read.watermark):
                continue
            preceding = history.origins.encode_watermark({origin: sequence - 1})
            changed_ids = find_changed_ids(matches, model.iterate_unapplied_entries(preceding))
            deletable_ids = match_ids - changed_ids
        deleted_ids = {entry.id for entry in commit}
        if (
            len(commit) == deleted_count <= DELETE_MATCH_LIMIT
            and deleted_ids <= deletable_ids
            and len(match_ids - deleted_ids - skippable_ids) <= excess_count
        ):
            return None
    return f"reported {read.details}, expected durable deletes of {sorted(match_ids)}"


def find_changed_ids(versions: list[Entry], changes: Iterable[Entry]) -> set[str]:
    """Returns the ids of the `versions` that one of `changes` supersedes."""
    by_id = {entry.id: entry for entry in versions}
    changed_ids: set[str] = set()
    for change in changes:
        if change.op == "erase":
            changed_ids.update(e.id for e in versions if e.creation_timestamp < change.timestamp)
        elif change.version > by_id.get(change.id, change).version:
            changed_ids.add(change.id)
    return changed_ids


def verify_list(history: TenantHistory, read: Read, matches: list[Entry]) -> str | None:
    if read.query.get("order") == "newest":
        # The order of equal times is unspecified, so the response's order is accepted.
        ranks = {memory.entry_id: rank for rank, memory in enumerate(read.memories)}
        matches.sort(
            key=lambda each: (-history.get_update_time(each), ranks.get(each.entry_id, len(ranks)))
        )
    else:
        matches = [entry for entry in matches if (entry.assistant, entry.id) > read.start_key]
        matches.sort(key=lambda entry: (entry.assistant, entry.id))
    limit = read.query["limit"]
    if len(matches) > limit and not read.details["next_cursor"]:
        return f"next_cursor is null, but {len(matches)} memories match"
    return compare_memories(read, matches[:limit])


def verify_trace(history: TenantHistory, read: Read, model: AssistantModel) -> str | None:
    versions = sorted(model.versions[read.query["id"]], key=lambda each: each.version, reverse=True)
    actual = [
        entry_id
        for entry_id in read.details.get("trace", [])
        if entry_id not in history.entries or history.entries[entry_id].op != "erase"
    ]
    listed = set(actual)
    latest_delete = next((entry for entry in versions if entry.op == "delete"), None)
    expected = [
        entry.entry_id
        for entry in versions
        if entry.entry_id in listed
        or entry in (model.live.get(entry.id), latest_delete)
        or not history.cluster.is_past_retention(entry, read.end)
    ]
    if read.details.get("is_truncated"):
        expected = expected[: len(actual)]
    return None if actual == expected else f"traced {actual}, expected {expected}"


def get_vector_key(body: Json | None) -> VectorKey:
    return None if body is None else body.get("embedding", body.get("text"))


@functools.lru_cache(maxsize=50_000)
def compute_unit_vector(cluster: ClusterHistory, key: int | str) -> NDArray[np.float64]:
    if isinstance(key, str):
        values = np.array(cluster.events["builtin_embeddings"][0]["vectors"][key], np.float32)
    else:
        values = generate_embedding(key, cluster.dimension)
    vector = values.astype(np.float64)
    return vector / float(np.linalg.norm(vector))


def verify_search(cluster: ClusterHistory, read: Read, live: list[Entry]) -> str | None:
    query_key = get_vector_key(read.query)
    keys = {entry: key for entry in live if (key := get_vector_key(entry.body)) is not None}
    comparable = [entry for entry, key in keys.items() if type(key) is type(query_key)]
    if read.details["skipped_count"] != (skipped_count := len(keys) - len(comparable)):
        return f"skipped_count is {read.details['skipped_count']}, expected {skipped_count}"
    query_vector = compute_unit_vector(cluster, query_key)
    candidates = {
        entry.entry_id: (entry, float(query_vector.dot(compute_unit_vector(cluster, keys[entry]))))
        for entry in select_matches(read, comparable)
    }
    min_score = read.query.get("min_score", -2.0)
    ranks = []
    reported_scores = {}
    for memory, score in zip(read.memories, read.scores, strict=True):
        if memory.entry_id not in candidates:
            return f"unexpected {memory.id} at {memory.entry_id}"
        entry, expected_score = candidates.pop(memory.entry_id)
        if abs(score - expected_score) > SCORE_TOLERANCE or score < min_score:
            return f"{entry} has score {score}, expected {expected_score}"
        ranks.append((-score, memory.assistant, memory.id))
        reported_scores[keys[entry]] = score
    if ranks != sorted(ranks) or len(ranks) > read.query["k"]:
        return f"wrong order or length: {ranks}"

    is_full = len(ranks) == read.query["k"]
    threshold = read.scores[-1] if is_full else min_score
    for entry, score in candidates.values():
        # Equal vectors have equal score bits, so their ties need no tolerance.
        is_tied = is_full and reported_scores.get(keys[entry]) == threshold
        if score > threshold + SCORE_TOLERANCE or (
            is_tied and (entry.assistant, entry.id) < ranks[-1][1:]
        ):
            return f"missing {entry} with score {score}"
    return None


def check_memory_contents(history: TenantHistory) -> Iterator[str]:
    """Each returned memory is what a client sent for the entry that the memory names."""
    recorded = history.cluster.events["recorded"][0]["watermark"]
    for memory in history.memories:
        origin, sequence = memory.entry_id
        if sequence > recorded.get(origin, 0):
            continue  # Either its read counts as unverifiable, or it is above the read's watermark.
        entry = history.entries.get(memory.entry_id)
        if entry is None or entry.body is None:
            yield f"{memory} has no log entry that a client wrote"
            continue
        expected = (
            entry.assistant,
            entry.id,
            entry.body["text"],
            encode_canonical(entry.body["metadata"]),
        )
        if (memory.assistant, memory.id, memory.text, memory.metadata_json) != expected:
            yield f"{memory} differs from the written {expected}"


def check_memory_times(history: TenantHistory) -> Iterator[str]:
    """Times are those of a committed attempt of the write, and an update keeps `created_at`.

    A replica may lack earlier attempts, so each one up to the entry can be the first that it knew.
    """
    versions: dict[EntryId, Memory] = {memory.entry_id: memory for memory in history.memories}
    for memory in history.memories:
        if memory != versions[memory.entry_id]:
            yield f"{memory} was also returned as {versions[memory.entry_id]}"
        if (entry := history.entries.get(memory.entry_id)) is None:
            continue
        if memory.updated_at_us not in (times := history.list_attempt_times(entry)):
            yield f"{entry} has updated_at {memory.updated_at_us}, expected one of {times}"
        if entry.op != "update":
            expected = {memory.updated_at_us}
        elif entry.base and entry.base.op == "add":
            expected = set()
            for add in history.list_possible_ancestors(entry, entry.base):
                if add.entry_id in versions:
                    expected.add(versions[add.entry_id].created_at_us)
                else:
                    expected.update(history.list_attempt_times(add))
        elif entry.base and entry.base.entry_id in versions:
            expected = {versions[entry.base.entry_id].created_at_us}
        else:
            continue
        if memory.created_at_us not in expected:
            yield f"{entry} has created_at {memory.created_at_us}, expected one of {expected}"


def check_returned_embeddings(history: TenantHistory) -> Iterator[str]:
    for read in history.reads:
        if read.kind != "get_embedding" or not read.memories:
            continue
        entry = history.entries.get(read.memories[0].entry_id)
        if entry and isinstance(seed := get_vector_key(entry.body), int):
            actual = np.array(read.details.get("embedding"), np.float32)
            if not np.array_equal(actual, generate_embedding(seed, history.cluster.dimension)):
                yield f"{read} returned an embedding that differs from that of {entry}"


def check_vector_ids(history: TenantHistory) -> Iterator[str]:
    vector_ids = defaultdict(set)
    owners = defaultdict(set)
    for memory in history.memories:
        vector_ids[memory.assistant, memory.id].add(memory.vector_id)
        owners[memory.vector_id].add((memory.assistant, memory.id))
    yield from (f"{key} has vector ids {ids}" for key, ids in vector_ids.items() if len(ids) > 1)
    yield from (f"{keys} share vector id {each}" for each, keys in owners.items() if len(keys) > 1)


def check_identical_answers(history: TenantHistory) -> Iterator[str]:
    first_reads: dict[bytes, Read] = {}
    for read in history.reads:
        request = encode_canonical([read.kind, read.assistants, read.query])
        digest = hashlib.sha256(request + read.watermark.tobytes()).digest()
        first = first_reads.setdefault(digest, read)
        if (first.memories, first.scores) != (read.memories, read.scores):
            yield f"{read} and {first} differ at equal watermarks for {read.query}"
