"""The order in which a request tries the replicas, which is that of the Rust client."""

import zlib
from collections.abc import Iterator

from recallstore._steps import T


def hash_assistant(assistant: str) -> int:
    return zlib.crc32(assistant.encode())


def iterate_failover_order(groups: list[list[T]], assistant_hash: int) -> Iterator[T]:
    # All clients of a region send an assistant to the same replica. That spreads the load,
    # keeps one cache warm, and lets `If-Match` see their competing updates.
    for group in order_groups(groups, assistant_hash):
        yield from iterate_group(group, assistant_hash)


def iterate_group(group: list[T], assistant_hash: int) -> Iterator[T]:
    """Spreads the assistants of a failed replica evenly over the others."""
    rotation, first = divmod(assistant_hash, len(group))
    yield group[first]
    for rank in range(other_count := len(group) - 1):
        yield group[(first + 1 + (rotation + rank) % other_count) % len(group)]


def order_groups(groups: list[list[T]], assistant_hash: int) -> list[list[T]]:
    """Spreads the assistants of a failed region over the others, unless it has only one replica."""
    if len(groups[0]) == 1 or len(groups) == 1:
        return groups
    start = 1 + (assistant_hash >> 16) % (len(groups) - 1)
    return [groups[0], *groups[start:], *groups[1:start]]
