"""Answers a `SearchOp`."""

import itertools
from dataclasses import dataclass
from typing import NamedTuple

from langgraph.store.base import SearchOp

from recallstore import Client, Embedding, Memory, Prefix, ScoredMemory
from recallstore._adapter_reads import create_update_reader, list_newest_memories
from recallstore._inputs import JsonObject
from recallstore._limits import MAX_FILTER_VALUES, MAX_K
from recallstore.langgraph._filters import translate_filter
from recallstore.langgraph._items import IS_PRIMARY
from recallstore.langgraph._orphans import list_primaries, try_delete_orphans


@dataclass(frozen=True)
class Query:
    """Has at least one of its fields."""

    embedding: Embedding | None
    keywords: str | None


class Match(NamedTuple):
    primary: Memory
    score: float | None


def search_items(client: Client, scope: Prefix, op: SearchOp, query: Query | None) -> list[Match]:
    """Items rank by their best memory. Those without a score follow, the latest update first."""
    conditions = translate_filter(op.filter)
    count = op.offset + op.limit
    ranked: list[Match] = []
    if query is not None:
        ranked = rank_items(client, scope, query, conditions, count)
    if len(ranked) == count:
        return ranked[op.offset :]
    # The ranking has run out of items. A write since then can have added or removed vectors.
    memories = list_newest_memories(client, scope, {"$and": [IS_PRIMARY, *conditions]}, count)
    unranked = select_unranked(memories, ranked)
    if query is not None and any(memory.metadata["vector_count"] for memory in unranked):
        ranked = rank_items(client, scope, query, conditions, count)
        unranked = select_unranked(memories, ranked)
    items = (Match(memory, None) for memory in unranked)
    return list(itertools.islice(itertools.chain(ranked, items), op.offset, count))


def select_unranked(primaries: list[Memory], ranked: list[Match]) -> list[Memory]:
    ranked_ids = {(primary.assistant, primary.id) for primary, _ in ranked}
    return [each for each in primaries if (each.assistant, each.id) not in ranked_ids]


def rank_items(
    client: Client, scope: Prefix, query: Query, conditions: list[JsonObject], count: int
) -> list[Match]:
    """Searches again, without the versions found so far, until it has `count` distinct items."""
    if count > MAX_FILTER_VALUES:
        raise ValueError(
            f"offset + limit is {count}, but must be at most {MAX_FILTER_VALUES} with a query"
        )
    items: dict[tuple[str, str], tuple[ScoredMemory, Memory]] = {}
    seen_versions: list[str] = []
    k = min(count, MAX_K)
    while missing_count := count - len(items):
        filter = {"$and": [{"version": {"$nin": seen_versions}}, *conditions]}
        hits = client.search_memories(
            scope, embedding=query.embedding, keywords=query.keywords, k=k, filter=filter
        ).results
        best_hits: dict[str, ScoredMemory] = {}
        for hit in hits:
            if len(best_hits) < missing_count:
                best_hits.setdefault(hit.metadata["version"], hit)
        seen_versions += best_hits
        primaries = fetch_primaries(client, scope, best_hits)
        if len(primaries) < len(best_hits):
            # A lagging replica can lack a primary, or the successor of a replaced version.
            client = create_update_reader(client)
            primaries = fetch_primaries(client, scope, best_hits)
        for primary in primaries:
            items[primary.assistant, primary.id] = best_hits[primary.metadata["version"]], primary
        if superseded := best_hits.keys() - {primary.metadata["version"] for primary in primaries}:
            try_delete_orphans(client, scope, list(superseded))
        # A version without a primary was replaced, and the next search finds its successor.
        if len(hits) < k and len(primaries) == len(best_hits) < missing_count:
            break
        k = min(2 * k, MAX_K)
    # Ties keep the replica's order, which selected the items, so that all pages slice one order.
    ranked = sorted(
        items.values(), key=lambda item: (-item[0].score, item[0].assistant, item[0].id)
    )
    return [Match(primary, hit.score) for hit, primary in ranked]


def fetch_primaries(client: Client, scope: Prefix, hits: dict[str, ScoredMemory]) -> list[Memory]:
    """Returns the primary memory of each version in `hits` that is still current."""
    primaries: list[Memory] = [hit for hit in hits.values() if hit.metadata["vector_index"] == 0]
    if versions := [version for version, hit in hits.items() if hit.metadata["vector_index"] > 0]:
        primaries += list_primaries(client, scope, versions)
    return primaries
