"""Checks that one ETag has one winner, unless a recorded fault hid the winners from each other."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from tools.blackbox.checks.events import Attempt
from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.harness.recording import Outcome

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
    """Whether `replica` had no process, and so could acknowledge nothing."""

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


def is_hidden_from(outages: list[Outage], write: Attempt, rival: Attempt) -> bool:
    """Whether the replica of `rival` can have been unable to learn of `write`."""
    unreached, is_origin_running = set(), False
    for outage in outages:
        if outage.start > rival.end or outage.end < rival.start:
            continue
        if outage.replica == rival.replica and outage.peer is None:
            if not outage.is_stopped:
                # A pause closes all links of the replica.
                return True
        elif outage.peer in (None, rival.replica) or outage.replica == rival.replica:
            name = outage.peer if outage.replica == rival.replica else outage.replica
            unreached.add(name)
            is_origin_running |= name == write.replica and not outage.is_stopped
    if write.replica == rival.replica:
        # Only a process that has replaced the origin can lack its write.
        return write.process_start != rival.process_start and bool(unreached)
    if write.replica not in unreached or write.start > rival.end:
        return False
    # An acknowledged write has a second copy, which the rival must ask too.
    is_unacknowledged = write.outcome is not Outcome.ACKNOWLEDGED
    return (
        is_unacknowledged or len(unreached) >= 2 or (is_origin_running and write.end > rival.start)
    )


def check_single_winners(history: TenantHistory) -> Iterator[str]:
    """A write has won if one of its attempts was acknowledged, also by a replayed receipt."""
    winner_keys = {each.fields["key"] for each in history.attempts if each.status == 200}
    commits = defaultdict(list)
    for attempt in history.attempts:
        etag = attempt.fields.get("if_match") or "*"
        if attempt.commit and etag != "*" and attempt.fields["key"] in winner_keys:
            commits[etag].append(attempt)
    outages = exclude_reconnections(list_outages(history.cluster))
    for etag, attempts in commits.items():
        for first, second in itertools.combinations(attempts, 2):
            if first.fields["key"] == second.fields["key"]:
                continue
            if is_hidden_from(outages, first, second) or is_hidden_from(outages, second, first):
                history.counts["total", "ETags with two winners across a fault"] += 1
            else:
                yield f"{first} and {second} both succeeded with the ETag {etag}"
