"""Decides from when a replica may drop a delete (E5)."""

import bisect
import itertools

from tools.blackbox.checks.conditional_writes import RECONNECT_S, list_outages
from tools.blackbox.checks.events import Entry, Read
from tools.blackbox.checks.history import TenantHistory


def may_be_dropped(history: TenantHistory, delete: Entry, read: Read) -> bool:
    """Whether every member can have held `delete` for the retention by the end of `read`."""
    cluster = history.cluster
    return cluster.is_past_tombstone_retention(
        delete.earliest_time, read.end
    ) and cluster.is_past_tombstone_retention(find_min_arrival_time(history, delete), read.end)


def find_min_arrival_time(history: TenantHistory, delete: Entry) -> float:
    """Returns the latest time at which the history shows that a member had not yet held `delete`.

    Only the original members that were never removed count.
    """
    cluster = history.cluster
    members = cluster.regions.keys() - {
        each["replica"] for each in cluster.events["member_removed"]
    }
    latest_time = delete.earliest_time
    for outage in list_outages(cluster):
        # A process that was stopped or paused before the commit receives nothing until it returns.
        is_absent = outage.peer is None and outage.start < delete.earliest_time
        if is_absent and outage.replica in members:
            latest_time = max(latest_time, outage.end - RECONNECT_S)
    # A member that has restarted can have held the delete, and then lost it with its disk.
    process_starts = {
        name: cluster.get_process_start(name, delete.earliest_time, delete.earliest_time)
        for name in members
    }
    first_index = bisect.bisect(history.reads, delete.earliest_time, key=lambda each: each.start)
    for later in itertools.islice(history.reads, first_index, None):
        if later.replica not in process_starts:
            continue
        is_same_process = later.process_start == process_starts[later.replica] is not None
        if is_same_process and not history.origins.is_covered(delete.entry_id, later.watermark):
            latest_time = max(latest_time, later.start)
        else:
            del process_starts[later.replica]
            if not process_starts:
                break
    return latest_time
