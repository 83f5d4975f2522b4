"""Chooses the replica for an attempt. A race between threads here affects only latency."""

import zlib
from collections.abc import Collection, Iterator

from recallstore._settings import Address

INITIAL_AVOIDANCE_S = 1.0
MAX_AVOIDANCE_S = 16.0


def iterate_group(group: list[Address], assistant_hash: int) -> Iterator[Address]:
    """Yields the Rust client's order, which spreads a failed replica's assistants evenly."""
    rotation, first = divmod(assistant_hash, len(group))
    yield group[first]
    for rank in range(other_count := len(group) - 1):
        yield group[(first + 1 + (rotation + rank) % other_count) % len(group)]


def order_groups(groups: list[list[Address]], assistant_hash: int) -> list[list[Address]]:
    """Spreads the assistants of a failed region over the others, unless it has only one replica."""
    if len(groups[0]) == 1 or len(groups) == 1:
        return groups
    start = 1 + (assistant_hash >> 16) % (len(groups) - 1)
    return [groups[0], *groups[start:], *groups[1:start]]


class Router:
    def __init__(self, address_groups: list[list[Address]]) -> None:
        self._address_groups = address_groups
        self._avoidances: dict[Address, tuple[float, float]] = {}
        """The end and the length of each failed replica's avoidance period."""

    def select_replica(
        self, assistant: str, excluded: Collection[Address], now: float
    ) -> Address | None:
        """Returns the nearest replica outside `excluded`, and an avoided one only if all are."""
        # All clients of a region send an assistant to the same replica. That spreads the load,
        # keeps one cache warm, and lets `If-Match` see their competing updates.
        assistant_hash = zlib.crc32(assistant.encode())
        nearest = None
        for group in order_groups(self._address_groups, assistant_hash):
            for address in iterate_group(group, assistant_hash):
                if address in excluded:
                    continue
                if self._try_admit_request(address, now):
                    return address
                nearest = nearest or address
        return nearest

    def record_answer(self, address: Address) -> None:
        self._avoidances.pop(address, None)

    def record_failure(self, address: Address, now: float) -> None:
        _, period = self._avoidances.get(address, (now, INITIAL_AVOIDANCE_S))
        self._avoidances[address] = now + period, period

    def _try_admit_request(self, address: Address, now: float) -> bool:
        """After each avoidance period, admits one request as a probe."""
        if (avoidance := self._avoidances.get(address)) is None:
            return True
        if now < avoidance[0]:
            return False
        period = min(2 * avoidance[1], MAX_AVOIDANCE_S)
        self._avoidances[address] = now + period, period
        return True
