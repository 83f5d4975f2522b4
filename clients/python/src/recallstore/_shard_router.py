"""The client's copy of the shard map, which lets it send a request straight to its shard.

The rules are those of the Rust client. The copy may be stale or incomplete, which costs only time:
each replica checks its own range, and a request without a route is forwarded.
"""

import bisect
import contextlib
import itertools
import math
import random
from collections.abc import Iterator
from dataclasses import dataclass, field

from recallstore._endpoint import Endpoint
from recallstore._locks import ProcessLocalLock
from recallstore._responses import Shard
from recallstore._routing import hash_assistant, iterate_failover_order
from recallstore._settings import parse_address
from recallstore._token import are_related

# A redirect or a missing route causes at most one request for the map in this time.
MIN_RELOAD_INTERVAL_S = 1.0
# It replaces that interval after a failed request for the map.
RELOAD_BACKOFF_S = 10.0
# No redirect announces an added or removed member, so the map is also reloaded periodically.
MAP_LIFETIME_S = 60.0
# The configured URLs that follow a shard's members, in case the client can reach none of those.
FORWARDER_COUNT = 2


@dataclass(frozen=True, eq=False)
class ReplicaSet:
    """Either the client's configured URLs, or the members of one shard and a few forwarders."""

    regions: list[list[Endpoint]]
    """Nearest first. None is empty."""
    shard: Shard | None = None
    forwarders: list[Endpoint] = field(default_factory=list)

    def iterate_failover_order(self, assistant_hash: int) -> Iterator[Endpoint]:
        return itertools.chain(
            iterate_failover_order(self.regions, assistant_hash), self.forwarders
        )

    def is_member(self, endpoint: Endpoint) -> bool:
        """Whether `endpoint` gets `Recall-Direct`, so that it refuses to forward."""
        return self.shard is not None and endpoint not in self.forwarders

    def find_region(self, endpoint: Endpoint) -> list[Endpoint]:
        return next((region for region in self.regions if endpoint in region), self.forwarders)


Route = tuple[Shard, ReplicaSet | None]
"""It has no replicas if the client can use none of the members' URLs."""


class ShardRouter:
    def __init__(self, configured: ReplicaSet, region: str | None) -> None:
        self._configured = configured
        self._region = region
        self._routes: list[Route] = []
        """Ordered by id, and so by range. No two ids are related. It is replaced, never changed."""
        self._reload_due_at = self._reload_allowed_at = -math.inf
        self._lock = ProcessLocalLock()

    def find_replicas(self, name: str, is_prefix: bool) -> ReplicaSet | None:
        """Returns the replicas of the one shard that has `name`, or all names with that prefix."""
        routes = self._routes
        count = bisect.bisect_right(routes, name, key=lambda route: route[0].start)
        if not count or ((end := routes[count - 1][0].end) is not None and name >= end):
            self._reload_due_at = self._reload_allowed_at
            return None
        return None if is_prefix and end and end.startswith(name) else routes[count - 1][1]

    def try_start_reload(self, now: float) -> bool:
        """Returns true to the one caller that must request the map, and call `finish_reload`."""
        with self._lock:
            if is_due := now >= self._reload_due_at:
                self._reload_due_at = self._reload_allowed_at = now + RELOAD_BACKOFF_S
            return is_due

    def finish_reload(self, shards: list[Shard], now: float) -> None:
        with self._lock:
            self._reload_allowed_at = now + MIN_RELOAD_INTERVAL_S
            self._reload_due_at = now + MAP_LIFETIME_S * random.SystemRandom().uniform(0.5, 1.5)
            self._routes = self._insert_routes(self._routes, shards)

    def apply_redirect(self, refused_id: str, owners: list[Shard]) -> None:
        """Handles a `wrong_shard` from a supposed member of `refused_id`."""
        with self._lock:
            self._reload_due_at, routes = self._reload_allowed_at, self._routes
            # A restore can undo a split, and then only this removal lets the parent's route return.
            if any(is_ancestor(owner.id, refused_id) for owner in owners):
                routes = [route for route in routes if route[0].id != refused_id]
            self._routes = self._insert_routes(routes, owners)

    def _insert_routes(self, routes: list[Route], shards: list[Shard]) -> list[Route]:
        """A shard whose descendant has a route comes from an older map, and is ignored."""
        known = {shard.id: shard for shard, _ in routes}
        ancestor_ids = {id[:length] for id in known for length in range(1, len(id))}
        new = [
            each for each in shards if each.id not in ancestor_ids and known.get(each.id) != each
        ]
        if not new:
            return routes
        # A replica keeps its health when its shard's route is replaced.
        sets = [self._configured, *(replicas for _, replicas in routes if replicas)]
        endpoints = {
            endpoint.address.url: endpoint
            for replicas in sets
            for endpoint in itertools.chain(*replicas.regions)
        }
        kept = [each for each in routes if not any(are_related(each[0].id, s.id) for s in new)]
        added = [(shard, self._build_replica_set(shard, endpoints)) for shard in new]
        return sorted(kept + added, key=lambda route: route[0].id)

    def _build_replica_set(self, shard: Shard, endpoints: dict[str, Endpoint]) -> ReplicaSet | None:
        configured = list(self._configured.iterate_failover_order(hash_assistant(shard.start)))
        # Behind a TLS proxy, a member's `http://127.0.0.1` names another host than it does here.
        schemes = {endpoint.address.scheme for endpoint in configured}
        regions: dict[str, list[Endpoint]] = {}
        for member in shard.members:
            with contextlib.suppress(ValueError):
                if (address := parse_address(member.url)).scheme in schemes:
                    endpoint = endpoints.get(address.url) or Endpoint(address)
                    regions.setdefault(member.region, []).append(endpoint)
        if not regions:
            return None
        names = sorted(regions, key=lambda name: (name < (self._region or ""), name))
        members = set(itertools.chain(*regions.values()))
        forwarders = [endpoint for endpoint in configured if endpoint not in members]
        return ReplicaSet([regions[name] for name in names], shard, forwarders[:FORWARDER_COUNT])


def is_ancestor(first_id: str, second_id: str) -> bool:
    return first_id != second_id and second_id.startswith(first_id)
