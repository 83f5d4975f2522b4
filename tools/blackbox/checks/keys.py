"""Checks the promises of docs/security.md about API keys."""

import enum
import math
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.history import ClusterHistory
from tools.blackbox.checks.writes import EXPECTED_ERRORS, is_documented_error
from tools.harness.recording import ROLES, Json, get_result_code, is_covered

# These statuses depend on the stored data, so the request has passed authorization.
AUTHORIZED_STATUSES = {200, 404, 412, 422}
ACCESS_ERRORS = {
    401: {"unauthorized"},
    403: {"forbidden"},
    429: {"rate_limited", *EXPECTED_ERRORS[429]},
}
RETRYABLE_ERRORS = {status: codes for status, codes in EXPECTED_ERRORS.items() if status >= 429}
CREATION_FIELDS = ("name", "role", "assistant", "prefix", "rate_limit")


class KeyState(enum.IntEnum):
    ABSENT = 0
    ACTIVE = 1
    REVOKED = 2


KeyStates = dict[str, KeyState]


def describe_request(request: Json) -> str:
    return "{kind} ({path}) on {replica} at {start:.6f} with status {status}".format(**request)


def list_successes(history: ClusterHistory, kind: str) -> list[Json]:
    return [each for each in history.key_requests if (each["kind"], each["status"]) == (kind, 200)]


def parse_states(keys: list[Json]) -> KeyStates:
    return {key["id"]: KeyState.REVOKED if key["revoked_at"] else KeyState.ACTIVE for key in keys}


def merge_states(target: KeyStates, states: KeyStates) -> None:
    for key_id, state in states.items():
        target[key_id] = max(state, target.get(key_id, state))


class HeldKeys:
    """The least state of each key that each process is known to hold."""

    def __init__(self, history: ClusterHistory) -> None:
        self._history = history
        self._replicated: KeyStates = {}
        self._processes: dict[tuple[str, float], KeyStates] = defaultdict(self._replicated.copy)
        self._unreplicated_listings: list[Json] = []

    def get_states(self, replica: str, start: float, end: float) -> KeyStates:
        """Returns a temporary object if `replica` restarted between `start` and `end`."""
        if (process_start := self._history.get_process_start(replica, start, end)) is None:
            return self._replicated.copy()
        return self._processes[replica, process_start]

    def observe_watermark(self, event: Json) -> None:
        """Whoever holds the watermark of a listing holds the changes that it shows."""
        if replica := event.get("replica"):
            targets = [self.get_states(replica, event["time"], event["time"])]
        else:
            targets = [self._replicated, *self._processes.values()]
        states: KeyStates = {}
        remaining = []
        for listing in self._unreplicated_listings:
            if is_covered(listing["watermark"], event["watermark"]):
                merge_states(states, parse_states(listing["keys"]))
            else:
                remaining.append(listing)
        for target in targets:
            merge_states(target, states)
        if not replica:
            self._unreplicated_listings = remaining

    def observe_response(self, request: Json) -> None:
        kind, response = request["kind"], request["response"]
        interval = request["start"], request["end"]
        held = self.get_states(request["replica"], *interval)
        if kind == "use_key":
            if request["status"] == 401 and request["id"] in held:
                held[request["id"]] = KeyState.REVOKED
        elif request["status"] == 200 and kind == "list_keys":
            merge_states(held, parse_states(response["keys"]))
            self._unreplicated_listings.append(response)
        elif request["status"] == 200:
            state = KeyState.ACTIVE if kind == "create_key" else KeyState.REVOKED
            members = {request["replica"], *self._history.regions}
            # A replica that lacks an addition cannot name that member as pending.
            for listing in self._history.events["members"]:
                if listing["time"] < request["start"]:
                    members.update(listing["members"])
            for replica in members.difference(response["pending_replicas"]):
                merge_states(self.get_states(replica, *interval), {response["id"]: state})


def iterate_held_states(history: ClusterHistory, kind: str) -> Iterator[tuple[Json, KeyStates]]:
    """Yields each request of `kind` with what its process held before its start."""
    points = [(each["start"], "start", each) for each in history.key_requests]
    points += [(each["end"], "end", each) for each in history.key_requests]
    for event in history.events["replicated"] + history.events["catch_up_target"]:
        points.append((event["time"], "watermark", event))
    held = HeldKeys(history)
    for _, point_type, event in sorted(points, key=lambda point: point[0]):
        if point_type == "watermark":
            held.observe_watermark(event)
        elif point_type == "end":
            held.observe_response(event)
        elif event["kind"] == kind:
            yield event, held.get_states(event["replica"], event["start"], event["end"])


def find_revocation_starts(history: ClusterHistory) -> dict[str, float]:
    """Returns the start of each key's first revocation that was not refused."""
    starts: dict[str, float] = defaultdict(lambda: float("inf"))
    for request in history.list_unrefused_key_changes():
        if request["kind"] == "revoke_key":
            starts[request["id"]] = min(starts[request["id"]], request["start"])
    return starts


def check_revoked_keys(history: ClusterHistory) -> Iterator[str]:
    """A request's `id` is None if its secret is wrong."""
    for request, held in iterate_held_states(history, "use_key"):
        if request["status"] in AUTHORIZED_STATUSES | {403}:
            if request["id"] is None:
                yield f"{describe_request(request)} accepted a wrong secret"
            elif held.get(request["id"]) is KeyState.REVOKED:
                yield f"{describe_request(request)} accepted the revoked key {request['id']}"


def check_active_keys(history: ClusterHistory) -> Iterator[str]:
    revocation_starts = find_revocation_starts(history)
    for request, held in iterate_held_states(history, "use_key"):
        is_active = request["id"] in held and request["end"] < revocation_starts[request["id"]]
        if is_active and request["status"] == 401:
            yield f"{describe_request(request)} refused the active key {request['id']}"


def check_key_listings(history: ClusterHistory) -> Iterator[str]:
    """A listing can omit a revoked key, because the revocation can arrive before the creation."""
    for request, held in iterate_held_states(history, "list_keys"):
        if request["status"] != 200:
            continue
        listed = parse_states(request["response"]["keys"])
        for key_id, expected in held.items():
            actual = listed.get(key_id, KeyState.ABSENT)
            if actual < expected and (actual, expected) != (KeyState.ABSENT, KeyState.REVOKED):
                yield f"{describe_request(request)} has {key_id} {actual!r}, expected {expected!r}"


def is_permitted(key: Json, access: Json) -> bool:
    if ROLES.index(key["role"]) < ROLES.index(access["role"]):
        return False
    names = access.get("assistants", [])
    prefixes = [access["prefix"]] if "prefix" in access else []
    if "assistant" in key:
        return not prefixes and all(name == key["assistant"] for name in names)
    return all(name.startswith(key.get("prefix", "")) for name in names + prefixes)


def list_returned_assistants(response: Json) -> list[str]:
    rows = [response, response.get("current") or {}]
    rows += [row for name in ("results", "memories", "history") for row in response.get(name, ())]
    names = [row["assistant"] for row in rows if "assistant" in row]
    return [*names, *response.get("assistants", ())]


def check_key_permissions(history: ClusterHistory) -> Iterator[str]:
    keys = {each["response"]["id"]: each["body"] for each in list_successes(history, "create_key")}
    for request in history.key_requests:
        if request["kind"] != "use_key" or request["id"] is None:
            continue
        key, access = keys[request["id"]], request["access"]
        if request["status"] in ({403} if is_permitted(key, access) else AUTHORIZED_STATUSES):
            yield f"{describe_request(request)} needs {access}, and its key is {key}"
        names = list_returned_assistants(request["response"])
        if not is_permitted(key, {"role": "read", "assistants": names}):
            yield f"{describe_request(request)} returned {sorted(set(names))} to the key {key}"


def check_traced_content(history: ClusterHistory) -> Iterator[str]:
    """Only an admin key sees content that was deleted, erased or replaced by a put."""
    keys = {each["response"]["id"]: each["body"] for each in list_successes(history, "create_key")}
    for request in list_successes(history, "use_key"):
        trace = request["response"]
        if "history" not in trace or keys.get(request["id"], {}).get("role") == "admin":
            continue
        live_generation = trace["current"]["generation"] if trace.get("fields") else None
        for entry in filter(None, [trace["current"], *trace["history"]]):
            if (entry.get("text") or entry.get("metadata")) and entry[
                "generation"
            ] != live_generation:
                yield f"{describe_request(request)} returned the dead content of {entry}"


def check_rate_limits(history: ClusterHistory) -> Iterator[str]:
    creations = list_successes(history, "create_key")
    limits = {each["response"]["id"]: each["body"].get("rate_limit") for each in creations}
    groups = defaultdict(list)
    for request in history.key_requests:
        if request["kind"] == "use_key":
            groups[request["id"], request["replica"]].append(request)
    for (key_id, _), requests in groups.items():
        yield from verify_rate_refusals(requests, limits.get(key_id) or math.inf)
        if limit := limits.get(key_id):
            yield from verify_admitted_rate(history, requests, limit)


def verify_rate_refusals(requests: list[Json], limit: float) -> Iterator[str]:
    """A token bucket refills in one second, so only `limit` requests in that time empty it."""
    starts, ends = np.array([(each["start"], each["end"]) for each in requests]).T
    for request in requests:
        if get_result_code(request["status"], request["response"]) == "rate_limited":
            other_count = ((ends >= request["start"] - 1) & (starts <= request["end"])).sum() - 1
            if other_count < limit:
                yield f"{describe_request(request)} follows {other_count} requests of {limit}"


def verify_admitted_rate(
    history: ClusterHistory, requests: list[Json], limit: int
) -> Iterator[str]:
    """In any interval, one process admits at most the burst and `limit` requests a second."""
    processes = defaultdict(list)
    for each in sorted(requests, key=lambda each: each["end"]):
        process_start = history.get_process_start(each["replica"], each["start"], each["end"])
        if process_start is not None and each["status"] in AUTHORIZED_STATUSES:
            processes[process_start].append(each)
    for admitted in processes.values():
        starts, ends = np.array([(each["start"], each["end"]) for each in admitted]).T
        for first in admitted:
            durations_s = ends[starts >= first["start"]] - first["start"]
            if (np.arange(len(durations_s)) + 1 > limit * (1 + durations_s)).any():
                yield f"the requests from {describe_request(first)} exceed the rate limit {limit}"


def check_repeated_creations(history: ClusterHistory) -> Iterator[str]:
    secrets: dict[str, str] = {}
    for request in list_successes(history, "create_key"):
        secret = request["response"]["key"]
        if secrets.setdefault(request["name"], secret) != secret:
            yield f"{describe_request(request)} returned a second key for {request['name']}"


def check_final_keys(history: ClusterHistory) -> Iterator[str]:
    """All replicas end with the same keys, which reflect every acknowledged change."""
    first, *others = history.events["final"]
    for final in others:
        if final["keys"] != first["keys"]:
            yield f"{final['replica']} and {first['replica']} end with different keys"
    keys = {key["id"]: key for key in first["keys"]}
    for request in list_successes(history, "create_key"):
        key = keys.get(request["response"]["id"], {})
        if any(key.get(name) != request["body"].get(name) for name in CREATION_FIELDS):
            yield f"{describe_request(request)} ends as {key}, expected {request['body']}"
    for request in list_successes(history, "revoke_key"):
        if not keys.get(request["id"], {}).get("revoked_at"):
            yield f"{describe_request(request)} is lost"


def check_key_sources(history: ClusterHistory) -> Iterator[str]:
    """Each final key and revocation has a request that was not refused."""
    if not history.key_requests:
        return  # The drill does not record its changes of keys.
    names = {request.get("name") for request in history.list_unrefused_key_changes()}
    revoked_ids = set(find_revocation_starts(history))
    for key in history.events["final"][0]["keys"]:
        if key["name"] not in names or (key["revoked_at"] and key["id"] not in revoked_ids):
            yield f"no acknowledged or in-doubt request explains {key}"
        names.discard(key["name"])


def check_key_errors(history: ClusterHistory) -> Iterator[str]:
    for request in history.key_requests:
        is_probe = request["kind"] == "use_key"
        expected = EXPECTED_ERRORS | ACCESS_ERRORS if is_probe else RETRYABLE_ERRORS
        if request["status"] > 200 and not is_documented_error(request, expected):
            yield f"{describe_request(request)} got {request['response']}"
