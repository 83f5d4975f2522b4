"""Checks that one ETag has one winner, unless a recorded fault hid the winners from each other."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from tools.blackbox.checks.events import Attempt
from tools.blackbox.checks.history import ClusterHistory, TenantHistory

RECONNECT_S = 2.5
"""How long after the end of a fault its links may still be closed."""
MIN_SILENCE_S = 1.0
"""A shorter fault hides no write. A member counts for 2 s from its last message, and the other
second allows for the heartbeat interval before the fault and the reconnection after it."""


class Outage(NamedTuple):
    """From `start` to `end`, `replica` could not reach `peer`. None stands for every member."""

    replica: str
    peer: str | None
    start: float
    end: float
    is_stopped: bool
    """Whether `replica` had no process."""

    def shares_link(self, other: "Outage") -> bool:
        return len({self.replica, self.peer, other.replica, other.peer} - {None}) <= 2


def list_outages(history: ClusterHistory) -> list[Outage]:
    outages, open_outages = [], dict[tuple[str, str | None], Outage]()
    for event in history.events["reachability"]:
        for replica, peer in event["links"]:
            if event["state"] != "reachable":
                outage = Outage(replica, peer, event["time"], math.inf, event["state"] == "stopped")
                open_outages.setdefault((replica, peer), outage)
            elif ended := open_outages.pop((replica, peer), None):
                outages.append(ended._replace(end=event["time"] + RECONNECT_S))
    return [*outages, *open_outages.values()]


def exclude_reconnections(outages: list[Outage]) -> list[Outage]:
    """Removes the first `MIN_SILENCE_S` of each cut or pause, during which C7 must hold.

    An outage continues the silence of an earlier one whose link may still be closed.
    """
    silence_starts, remaining = dict[Outage, float](), []
    for outage in sorted(outages, key=lambda each: each.start):
        earlier_starts = [
            start
            for earlier, start in silence_starts.items()
            if earlier.end >= outage.start and earlier.shares_link(outage)
        ]
        silence_starts[outage] = min([outage.start, *earlier_starts])
        start = max(outage.start, silence_starts[outage] + MIN_SILENCE_S)
        if outage.is_stopped:
            remaining.append(outage)
        elif start <= outage.end - RECONNECT_S:
            remaining.append(outage._replace(start=start))
    return remaining


class Winner(NamedTuple):
    """A write with an ETag that some attempt has acknowledged, also by a replayed receipt."""

    commits: list[Attempt]
    acknowledgement: Attempt
    """The first one."""


def is_hidden_from(outages: list[Outage], write: Winner, rival: Attempt) -> bool:
    """Whether the replica that acknowledged `rival` can have been unable to learn of `write`.

    A crash or pause of one replica excuses nothing, because it acknowledges nothing meanwhile.
    """
    unreached, cut_off = set[str | None](), set[str | None]()
    for outage in outages:
        if outage.start > rival.end or outage.end < rival.start:
            continue
        if outage.peer is None:
            unreached |= {outage.replica} - {rival.replica}
        elif rival.replica in (outage.replica, outage.peer):
            cut_off |= {outage.replica, outage.peer} - {rival.replica}
    unreached |= cut_off
    acknowledgement = write.acknowledgement
    overlaps = acknowledgement.start < rival.end and rival.start < acknowledgement.end

    def is_commit_hidden(commit: Attempt) -> bool:
        if commit.replica == rival.replica:
            # Only a process that has replaced the origin can lack its write.
            return commit.process_start != rival.process_start and bool(unreached)
        # An acknowledged write has a second copy, which the rival must ask too.
        is_concurrent = overlaps and commit.replica in cut_off
        return commit.replica in unreached and (len(unreached) >= 2 or is_concurrent)

    earlier_commits = [commit for commit in write.commits if commit.start <= rival.end]
    return bool(earlier_commits) and all(map(is_commit_hidden, earlier_commits))


def list_entity_tags(attempt: Attempt) -> set[str]:
    """Returns the ETags in the header `If-Match` and in the operations of a batch."""
    tags = [
        each.get("if_match") for each in (attempt.fields, *attempt.fields.get("operations", ()))
    ]
    return {tag.strip('"') for tag in tags if tag and tag != "*"}


def check_single_winners(history: TenantHistory) -> Iterator[str]:
    attempts_by_key = defaultdict(list)
    for attempt in history.attempts:
        if list_entity_tags(attempt):
            attempts_by_key[attempt.fields["key"]].append(attempt)
    winners = defaultdict(list)
    for attempts in attempts_by_key.values():
        commits = [each for each in attempts if each.commit]
        acknowledgements = [each for each in attempts if each.status == 200]
        if commits and acknowledgements:
            winner = Winner(commits, min(acknowledgements, key=lambda each: each.end))
            for etag in list_entity_tags(commits[0]):
                winners[etag].append(winner)
    outages = exclude_reconnections(list_outages(history.cluster))
    for etag, rivals in winners.items():
        for pair in itertools.combinations(rivals, 2):
            orders = itertools.permutations(pair)
            if any(
                is_hidden_from(outages, write, rival.acknowledgement) for write, rival in orders
            ):
                history.counts["total", "ETags with two winners across a fault"] += 1
            else:
                first, second = (winner.acknowledgement for winner in pair)
                yield f"{first} and {second} both succeeded with the ETag {etag}"
