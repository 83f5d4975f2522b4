"""Checks the content of each response against brute force over the model."""

import functools
import hashlib
import itertools
import math
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from types import NoneType
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tools.blackbox.checks.events import Entry, EntryId, Read, encode_canonical, parse_entry_id
from tools.blackbox.checks.fields import Change
from tools.blackbox.checks.filters import matches_filter
from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.blackbox.checks.keywords import KeywordScorer, count_terms
from tools.blackbox.checks.model import AssistantModel, Version, replay_reads
from tools.blackbox.checks.tombstones import may_be_dropped
from tools.blackbox.checks.versions import list_update_times
from tools.blackbox.embeddings import generate_embedding
from tools.harness.recording import Json, get_replica_name

# The model sums in f64 as the product does, but in another order.
SCORE_TOLERANCE = 1e-13
DEFAULT_VECTOR_WEIGHT = 0.3
DELETE_MATCH_LIMIT = 10_000
ALTERNATIVE_LIMIT = 1024

VectorKey = int | str | None
"""A client embedding's seed, the text of a built-in embedding, or None."""
Deletions = dict[tuple[str, str, str], list[list[Entry]]]
"""The durable commits that have only deletes, by replica, assistant and first id."""


class Score(NamedTuple):
    value: float
    components: dict[str, float]
    inputs: Hashable
    """The vector, the term frequencies and all else that the score depends on."""

    def matches_result(self, value: float, components: dict[str, float]) -> bool:
        pairs = ((components[name], expected) for name, expected in self.components.items())
        return components.keys() == self.components.keys() and all(
            math.isclose(*pair, rel_tol=SCORE_TOLERANCE, abs_tol=SCORE_TOLERANCE)
            for pair in ((value, self.value), *pairs)
        )


def check_exact_reads(history: TenantHistory) -> Iterator[str]:
    deletions: Deletions = defaultdict(list)
    final = history.origins.encode_watermark(history.cluster.events["final"][0]["watermark"])
    for commit in history.commits:
        is_durable = history.origins.is_covered(commit[-1].entry_id, final)
        if is_durable and all(entry.op == "delete" for entry in commit):
            replica = get_replica_name(commit[0].entry_id[0])
            deletions[replica, commit[0].assistant, commit[0].id].append(commit)

    verified_count = 0
    for read, models in replay_reads(history, history.reads):
        certain = [version for model in models for version in model.live.values()]
        choices = itertools.product(*list_choices(read, models))
        for choice in itertools.islice(choices, ALTERNATIVE_LIMIT):
            live = [*certain, *filter(None, choice)]
            if not (problem := verify_read(history, read, models[0], live, deletions)):
                break
        verified_count += 1
        if problem:
            yield f"{read} of {read.assistants} with {read.query}: {problem}"
    history.counts["total", "verified_reads"] = verified_count
    history.counts["total", "unverifiable_reads"] = len(history.reads) - verified_count


def list_choices(read: Read, models: list[AssistantModel]) -> Iterator[list[Version | None]]:
    """Yields the alternatives of each ambiguous memory, without those that `read` contradicts."""
    for assistant, model in zip(read.assistants, models, strict=True):
        returned = {each.id: each for each in read.memories if each.assistant == assistant}
        for memory_id, versions in model.ambiguous.items():
            if memory := returned.get(memory_id):
                yield [
                    each for each in versions if each and each.matches_memory(memory)
                ] or versions[:1]
            elif read.query.get("id", memory_id) == memory_id:
                # The alternatives that explain the absence are tried first.
                yield sorted(versions, key=lambda each: bool(each and select_matches(read, [each])))


def verify_read(
    history: TenantHistory,
    read: Read,
    model: AssistantModel,
    live: list[Version],
    deletions: Deletions,
) -> str | None:
    if read.kind == "conflicts":
        return None
    if read.kind == "search":
        return verify_search(history.cluster, read, live)
    if read.kind == "count":
        expected_count = len(select_matches(read, live))
        is_right = read.details["count"] == expected_count
        return None if is_right else f"counted {read.details['count']}, expected {expected_count}"
    if read.kind == "list":
        return verify_list(history, read, select_matches(read, live))
    if read.kind == "delete_by_filter":
        matches = [version.entry for version in select_matches(read, live)]
        keys = ((read.replica, entry.assistant, entry.id) for entry in matches)
        commits = [commit for key in keys for commit in deletions[key]]
        return verify_deletion(history, read, model, matches, commits)
    selected = [version for version in live if version.entry.id == read.query["id"]]
    if read.kind == "trace":
        return verify_trace(history, read, model, selected) or verify_fields(
            history, read, selected
        )
    return compare_memories(read, selected)


def select_matches(read: Read, versions: list[Version]) -> list[Version]:
    if "filter" not in read.query:
        return versions
    return [
        each
        for each in versions
        if matches_filter(read.query["filter"], each.state.body | {"id": each.entry.id})
    ]


def compare_memories(read: Read, expected: list[Version]) -> str | None:
    actual_ids = [(memory.id, memory.entry_id) for memory in read.memories]
    expected_ids = [(each.entry.id, each.entry.entry_id) for each in expected]
    if actual_ids != expected_ids:
        extra, missing = set(actual_ids) - set(expected_ids), set(expected_ids) - set(actual_ids)
        return f"unexpected {extra}, missing {missing}" if extra or missing else "wrong order"
    for memory, version in zip(read.memories, expected, strict=True):
        if not version.matches_memory(memory):
            return f"returned {memory}, expected {version.state.body}"
    return None


def verify_deletion(
    history: TenantHistory,
    read: Read,
    model: AssistantModel,
    matches: list[Entry],
    commits: list[list[Entry]],
) -> str | None:
    """Exactly the matches that changed before the commit, or after the key's time, are skipped."""
    timestamp = read.query.get("timestamp", math.inf)
    matches = [entry for entry in matches if entry.creation_timestamp < timestamp]
    match_ids = {entry.id for entry in matches if entry.timestamp < timestamp}
    deleted_count = read.details["deleted_count"]
    if read.details["has_more"] != (deleted_count < len(matches)):
        return f"reported {read.details} for {len(matches)} matches"

    # A change that preceded the commit was sent before the response, and the next read shows it.
    next_read = history.find_next_read(read)
    limit = next_read.watermark if next_read else np.full_like(read.watermark, 2**32 - 1)
    unapplied = model.iterate_unapplied_entries(limit)
    changes = [entry for entry in unapplied if entry.earliest_time < read.end]
    # A lesser entry of the same generation also changes a match, by merging into it.
    generations = {entry.id: entry.version[0] for entry in matches}
    skippable_ids = {entry.id for entry in changes if generations.get(entry.id) == entry.version[0]}
    skippable_ids |= find_changed_ids(matches, changes)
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


def verify_list(history: TenantHistory, read: Read, matches: list[Version]) -> str | None:
    if read.query.get("order") == "newest":
        # The order of equal times is unspecified, so the response's order is accepted.
        ranks = {each.entry_id: (-each.updated_at_us, i) for i, each in enumerate(read.memories)}
        matches.sort(
            key=lambda each: (
                ranks.get(each.entry.entry_id)
                or (-min(times.start for times in list_update_times(history, each)), len(ranks))
            )
        )
    else:
        matches = [
            each for each in matches if (each.entry.assistant, each.entry.id) > read.start_key
        ]
        matches.sort(key=lambda each: (each.entry.assistant, each.entry.id))
    limit = read.query["limit"]
    if len(matches) > limit and not read.details["next_cursor"]:
        return f"next_cursor is null, but {len(matches)} memories match"
    return compare_memories(read, matches[:limit])


def verify_trace(
    history: TenantHistory, read: Read, model: AssistantModel, live: list[Version]
) -> str | None:
    versions = sorted(model.versions[read.query["id"]], key=lambda each: each.version, reverse=True)
    actual = [
        entry_id
        for entry_id in read.details.get("trace", [])
        if entry_id not in history.entries or history.entries[entry_id].op != "erase"
    ]
    listed = set(actual)
    latest_delete = next((entry for entry in versions if entry.op == "delete"), None)
    if latest_delete and may_be_dropped(history, latest_delete, read):
        history.counts["total", "traces_after_a_drop"] += latest_delete.entry_id not in listed
        latest_delete = None
    expected = [
        entry.entry_id
        for entry in versions
        if entry.entry_id in listed
        or entry in (latest_delete, *(version.entry for version in live))
        or not history.cluster.is_past_retention(entry, read.end)
    ]
    if read.details.get("is_truncated"):
        expected = expected[: len(actual)]
    return None if actual == expected else f"traced {actual}, expected {expected}"


def verify_fields(history: TenantHistory, read: Read, live: list[Version]) -> str | None:
    """For each field, a trace names the entry that wrote its value."""
    fields = read.details.get("fields")
    if not fields or not live:
        return (
            f"traced the fields {fields} for {len(live)} live memories" if fields or live else None
        )
    state, traced_keys = live[0].state, fields["metadata_keys"]
    keys = {key: change for key, change in state.metadata_keys if key in state.body["metadata"]}
    if traced_keys.keys() != keys.keys():
        return f"traced the metadata keys {traced_keys}, expected {list(keys)}"
    sources = [(fields[name], getattr(state, name)) for name in ("text", "embedding", "metadata")]
    sources += [(traced_keys[key], change) for key, change in keys.items()]
    for source, change in sources:
        entry_id = parse_entry_id(source)
        if not can_be_named(history, read, entry_id, change):
            return f"traced the fields {fields}, but {entry_id} did not write {change}"
    return None


def can_be_named(history: TenantHistory, read: Read, entry_id: EntryId, change: Change) -> bool:
    """An update that kept a value stands for its writer while the replica lacks that origin."""
    if not (entry := history.entries.get(entry_id)):
        return False
    if entry.change == change:
        return True
    return any(change in state.get_changes() for state in entry.states) and any(
        not history.origins.is_covered((each.entry_id[0], 1), read.watermark)
        for each in history.list_generation(entry) + history.list_kept_updates(entry)
        if each.change == change
    )


def get_vector_key(body: Json) -> VectorKey:
    key: VectorKey = body.get("embedding", body.get("text"))
    return key


@functools.lru_cache(maxsize=50_000)
def compute_unit_vector(cluster: ClusterHistory, key: int | str) -> NDArray[np.float64]:
    if isinstance(key, str):
        values = np.array(cluster.events["builtin_embeddings"][0]["vectors"][key], np.float32)
    else:
        values = generate_embedding(key, cluster.dimension)
    vector = values.astype(np.float64)
    return vector / float(np.linalg.norm(vector))


def compute_scores(
    cluster: ClusterHistory, query: Json, live: list[Version]
) -> dict[Version, Score]:
    """Returns the score of each of `live` that a search without a filter can return."""
    query_key, scores = get_vector_key(query), {}
    texts = defaultdict(list)
    for version in live if "keywords" in query else ():
        texts[version.entry.assistant].append(version.state.body["text"])
    scorers = {name: KeywordScorer(query["keywords"], each) for name, each in texts.items()}
    for version in live:
        key, cosine = get_vector_key(version.state.body), 0.0
        if key is None or type(key) is not type(query_key):
            key = None
        else:
            vectors = compute_unit_vector(cluster, query_key), compute_unit_vector(cluster, key)
            cosine = float(np.dot(*vectors))
        if "keywords" not in query:
            if key is not None:
                scores[version] = Score(cosine, {}, key)
            continue
        assistant = version.entry.assistant
        bm25_score, keyword_score = scorers[assistant].score_text(version.state.body["text"])
        components = {"keyword_score": keyword_score, "bm25_score": bm25_score}
        terms = count_terms(version.state.body["text"])
        frequencies = tuple(terms[term] for term in count_terms(query["keywords"]))
        inputs = key, (assistant, frequencies, terms.total()) if bm25_score else None
        if query_key is not None:
            weight = query.get("vector_weight", DEFAULT_VECTOR_WEIGHT)
            value = weight * cosine + (1 - weight) * keyword_score
            scores[version] = Score(value, components | {"vector_score": cosine}, inputs)
        elif bm25_score:
            scores[version] = Score(keyword_score, components, inputs)
    return scores


def verify_search(cluster: ClusterHistory, read: Read, live: list[Version]) -> str | None:
    query_type = type(get_vector_key(read.query))
    key_types = [type(get_vector_key(each.state.body)) for each in live]
    skipped_count = sum(
        NoneType not in (each, query_type) and each is not query_type for each in key_types
    )
    if read.details["skipped_count"] != skipped_count:
        return f"skipped_count is {read.details['skipped_count']}, expected {skipped_count}"
    scores = compute_scores(cluster, read.query, live)
    candidates = {
        each.entry.entry_id: (each, scores[each]) for each in select_matches(read, list(scores))
    }
    min_score = read.query.get("min_score", -2.0)
    ranks = []
    reported_scores = {}
    results = zip(read.memories, read.scores, read.details["score_components"], strict=True)
    for memory, score, components in results:
        if memory.entry_id not in candidates:
            return f"unexpected {memory.id} at {memory.entry_id}"
        version, expected = candidates.pop(memory.entry_id)
        if not version.matches_memory(memory):
            return f"returned {memory}, expected {version.state.body}"
        if not expected.matches_result(score, components) or score < min_score:
            return f"{version.entry} has score {score} of {components}, expected {expected}"
        ranks.append((-score, memory.assistant, memory.id))
        reported_scores[expected.inputs] = score
    if ranks != sorted(ranks) or len(ranks) > read.query["k"]:
        return f"wrong order or length: {ranks}"

    is_full = len(ranks) == read.query["k"]
    threshold = read.scores[-1] if is_full else min_score
    for version, (score, _, inputs) in candidates.values():
        entry = version.entry
        # Equal inputs give equal score bits, so their ties need no tolerance.
        is_tied = is_full and reported_scores.get(inputs) == threshold
        if score > threshold + SCORE_TOLERANCE or (
            is_tied and (entry.assistant, entry.id) < ranks[-1][1:]
        ):
            return f"missing {entry} with score {score}"
    return None


def check_memory_contents(history: TenantHistory) -> Iterator[str]:
    """Each returned memory names an entry that a client sent. Only an update can be merged."""
    recorded = history.cluster.events["recorded"][0]["watermark"]
    for memory in history.memories:
        origin, sequence = memory.entry_id
        if sequence > recorded.get(origin, 0):
            continue  # Either its read counts as unverifiable, or it is above the read's watermark.
        entry = history.entries.get(memory.entry_id)
        if entry is None or not entry.states:
            yield f"{memory} has no log entry that a client wrote"
        elif (memory.assistant, memory.id) != (entry.assistant, entry.id):
            yield f"{memory} names the {entry}"
        elif entry.op == "update":
            writers = history.list_generation(entry) + history.list_kept_updates(entry)
            changes = filter(None, (each.change for each in writers))
            if all(memory.text != change.operation.get("text") for change in changes):
                yield f"{memory} has a text that no client wrote in its generation"
        elif not any(Version(entry, state).matches_memory(memory) for state in entry.states):
            yield f"{memory} differs from the written {[state.body for state in entry.states]}"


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
        answers = [
            (each.memories, each.scores, each.details.get("count")) for each in (first, read)
        ]
        if answers[0] != answers[1]:
            yield f"{read} and {first} differ at equal watermarks for {read.query}"
