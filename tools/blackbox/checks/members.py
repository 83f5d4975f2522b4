"""Checks the promises about changes of the members and of their certificates."""

import math
import re
from collections.abc import Iterator

from tools.blackbox.checks.events import Request
from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.blackbox.checks.writes import EXPECTED_ERRORS, is_documented_error
from tools.harness.recording import Json


def describe_change(event: Json) -> str:
    return "{kind} of {name} on {replica} at {start:.3f} got {status}: {response}".format(**event)


def check_member_lists(history: ClusterHistory) -> Iterator[str]:
    """Lists are recorded while no change is in doubt, and all replicas hold the earlier ones."""
    for listing in history.events["members"]:
        members, removed = dict(history.regions), set()
        for change in history.events["member_change"]:
            if change["status"] != 200 or change["time"] > listing["time"]:
                continue
            if change["kind"] == "add":
                members[change["name"]] = change["region"]
            else:
                members.pop(change["name"], None)
                removed.add(change["name"])
        if (listing["members"], set(listing["removed"])) != (members, removed):
            yield f"{listing} differs from the members {members} and the removed names {removed}"


def check_member_errors(history: ClusterHistory) -> Iterator[str]:
    for change in history.events["member_change"]:
        if change["status"] > 200 and not is_documented_error(change, EXPECTED_ERRORS):
            yield describe_change(change)


def check_removal_targets(history: ClusterHistory) -> Iterator[str]:
    """Every replica knows the initial members, even if it was added during a removal of one."""
    for change in history.events["member_change"]:
        if change["status"] == 404 and change["name"] in history.regions:
            yield describe_change(change)


def requires_force(status: int, response: Json) -> bool:
    """Whether a removal was refused for writes that its member shared with a removed one."""
    return status == 412 and "shared with the removed" in response["error"]["message"]


def check_refused_removals(history: ClusterHistory) -> Iterator[str]:
    """The operator continues with mode `force`, so such a refusal must name its cause."""
    undrained_names: set[str] = set()
    for change in history.events["member_change"]:
        if requires_force(change["status"], change["response"]):
            names = set(re.findall(r"[\w-]+", change["response"]["error"]["message"]))
            if not names & undrained_names - {change["name"]}:
                yield f"without an undrained removal that it names, {describe_change(change)}"
        elif change["kind"] in ("unreachable", "force") and change["status"] == 200:
            undrained_names.add(change["name"])


def check_drains(history: ClusterHistory) -> Iterator[str]:
    for change in history.events["member_change"]:
        if change["is_unsafe"] and change["status"] == 200:
            yield f"with only one other member in contact, {describe_change(change)}"


def check_removed_replicas(history: TenantHistory) -> Iterator[str]:
    times = {each["replica"]: each["time"] for each in history.cluster.events["member_excluded"]}
    served: list[Request] = [each for each in history.attempts if each.status == 200]
    for request in [*served, *history.reads]:
        if request.start > times.get(request.replica, math.inf):
            yield f"{request} was served after the removal at {times[request.replica]:.3f}"


def check_handshakes(history: ClusterHistory) -> Iterator[str]:
    """Each handshake offered a member's certificate from a CA that had been removed."""
    for event in history.events["handshake"]:
        if event["presented_certificate"] != event["expected_certificate"]:
            yield "{replica} presented a replaced certificate at {time:.3f}".format(**event)
        if not event["alert"]:
            yield "{replica} accepted a certificate of a removed CA at {time:.3f}".format(**event)
