"""Checks the replicas' logs, their final state, and that the planned faults happened."""

import math
import signal
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterator

from tools.blackbox.checks.history import ClusterHistory
from tools.harness.recording import get_replica_name

CONVERGENCE_LIMIT_S = 60
UNSEEN = -1


def check_logs(history: ClusterHistory) -> Iterator[str]:
    """Each sequence names one operation everywhere, appears once in a log, and leaves no gap.

    Compaction may remove an entry from a final log, so gaps are sought in the union of all pages.
    """
    fingerprints: dict[str, array[int]] = defaultdict(lambda: array("q"))
    final_positions: dict[tuple[str, str], int] = defaultdict(int)
    for page in history.log_pages:
        replica, origin = key = page["replica"], page["origin"]
        known = fingerprints[origin]
        known.extend([UNSEEN] * (max(page["sequences"], default=0) - len(known)))
        previous = final_positions[key] if page["is_final"] else 0
        for sequence, fingerprint in zip(page["sequences"], page["fingerprints"], strict=True):
            if sequence <= previous:
                yield f"{replica} lists sequence {sequence} of {origin} after {previous}"
            if known[sequence - 1] not in (UNSEEN, fingerprint):
                yield f"sequence {sequence} of {origin} names a second operation on {replica}"
            known[sequence - 1], previous = fingerprint, sequence
        if page["is_final"]:
            final_positions[key] = previous
    gap_counts: Counter[str] = Counter()
    for origin, last_sequence in history.events["recorded"][0]["watermark"].items():
        known = fingerprints[origin]
        gap_counts[origin] = known.count(UNSEEN) + max(0, last_sequence - len(known))
    yield from verify_gaps(history, gap_counts)


def verify_gaps(history: ClusterHistory, gap_counts: Counter[str]) -> Iterator[str]:
    """No page lists a change of keys or members.

    Each change of the drill, and each accepted loss, accounts for exactly one gap of its origin.
    Each attempt of the key workload that was not refused accounts for at most one gap of its
    replica, and so does such a change of members. A drain also accounts for one gap of the drained
    replica. Each replica can record the loss of a destroyed entry. Checkpoints leave gaps too.
    """
    unlisted_counts = Counter(event["origin"] for event in history.events["unlisted_entry"])
    attempt_counts = Counter(each["replica"] for each in history.list_unrefused_key_changes())
    member_changes = history.list_unrefused_member_changes()
    attempt_counts.update(each["replica"] for each in member_changes)
    attempt_counts.update(each["name"] for each in member_changes if each["kind"] == "drain")
    for _ in history.destroyed_entry_ids:
        attempt_counts.update({event["replica"] for event in history.events["start"]})
    attempt_counts.update(count_possible_checkpoints(history))
    for origin in sorted(gap_counts | unlisted_counts):
        replica, minimum = get_replica_name(origin), unlisted_counts[origin]
        maximum = minimum + attempt_counts[replica]
        if minimum <= gap_counts[origin] <= maximum:
            attempt_counts[replica] = maximum - gap_counts[origin]
        else:
            yield (
                f"{gap_counts[origin]} sequences of {origin} are in no log, "
                f"expected {minimum} to {maximum}"
            )


def count_possible_checkpoints(history: ClusterHistory) -> dict[str, int]:
    """The member with the lowest name logs them, and their times are distinct whole seconds."""
    start, end = (history.events[name][0]["time"] for name in ("cluster", "recorded"))
    if not history.is_past_tombstone_retention(start, end):
        return {}
    names = {min(history.regions), *(event["replica"] for event in history.events["member_added"])}
    return dict.fromkeys(names, math.ceil(end - start))


def check_convergence(history: ClusterHistory) -> Iterator[str]:
    finals = history.events["final"]
    members = history.regions.keys() | {
        event["replica"] for event in history.events["member_added"]
    }
    members -= {event["replica"] for event in history.events["member_removed"]}
    if missing := members - {final["replica"] for final in finals}:
        yield f"no final state was recorded for {sorted(missing)}"
    states = [(final["watermark"], final["audit"].get("digest")) for final in finals]
    for final, state in zip(finals, states, strict=True):
        if state != states[0]:
            yield f"{final['replica']} ends at {state}, but {finals[0]['replica']} at {states[0]}"
    for event in history.events["converged"]:
        if event["duration_s"] > CONVERGENCE_LIMIT_S:
            yield f"convergence took {event['duration_s']:.1f} s"


def check_audits(history: ClusterHistory) -> Iterator[str]:
    for event in history.events["audit"] + history.events["final"]:
        replica, audit, expected = event["replica"], event["audit"], history.expected_row_count
        if not audit.get("ok") or audit["violations"]:
            violations = audit.get("violations", audit)
            yield f"the audit of {replica} at {event['time']:.3f} failed: {violations}"
        elif event["type"] == "final" and audit["row_count"] != expected:
            yield f"{replica} has {audit['row_count']} rows, expected {expected}"


def check_cluster_audits(history: ClusterHistory) -> Iterator[str]:
    for event in history.events["cluster_audit"]:
        if event["audit"]["state"] == "failed" or event["audit"]["finding_count"]:
            yield f"the cluster audit of {event['replica']} ended as {event['audit']}"


def check_refusals(history: ClusterHistory) -> Iterator[str]:
    """A replica that cannot store writes refuses them with the documented code meanwhile."""
    for event in history.events["overload"]:
        if not event["result_counts"].get(event["code"]):
            yield "{replica} answered {result_counts}, expected {code}".format(**event)


def check_exit_codes(history: ClusterHistory) -> Iterator[str]:
    for event in history.events["exit"]:
        if event["exit_code"] != -signal.SIGKILL:
            yield f"{event['replica']} exited with {event['exit_code']} before it was killed"


def check_planned_faults(history: ClusterHistory) -> Iterator[str]:
    planned = Counter(name for plan in history.events["plan"] for name in plan["faults"])
    fired = Counter(event["name"] for event in history.events["fault"] if event["has_fired"])
    for name in planned - fired:
        yield f"fault {name} fired {fired[name]} of {planned[name]} times"
