"""Loads the history of the cluster and of one tenant."""

import bisect
import dataclasses
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from tools.blackbox.checks.attribution import AttemptIndex, attribute_commits, list_commits
from tools.blackbox.checks.clocks import Clocks
from tools.blackbox.checks.events import (
    Attempt,
    Entry,
    EntryId,
    Memory,
    OriginTable,
    Read,
    Sequences,
    parse_entry_id,
)
from tools.blackbox.checks.filters import COSTLY_CONDITION_LIMIT, count_costly_conditions
from tools.blackbox.checks.inference import infer_states
from tools.blackbox.checks.positions import KEY_PREFIX
from tools.harness.recording import (
    Json,
    Outcome,
    classify_outcome,
    get_replica_name,
    get_result_code,
)

SCORE_COMPONENTS = ("vector_score", "keyword_score", "bm25_score")
DETAIL_FIELDS = (
    "count",
    "skipped_count",
    "next_cursor",
    "deleted_count",
    "has_more",
    "embedding",
    "fields",
)

RequestFields = tuple[str, str, str, float | None, float, float, int]


class ClusterHistory:
    def __init__(
        self,
        events: Iterable[Json],
        log_pages: Iterable[Json] = (),
        key_requests: Iterable[Json] = (),
    ) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
        self.log_pages = log_pages
        self.key_requests = list(key_requests)
        self.expected_row_count = 0
        """The final number of live memories in the models of all tenants."""
        self.regions: dict[str, str] = self.events["cluster"][0]["regions"]
        self.dimension: int = self.events["cluster"][0]["dimension"]
        self.clocks = Clocks(self.events)
        self.destroyed_entry_ids = set(map(parse_entry_id, self.events["destroyed_entry"]))
        """The acknowledged entries of which a fault destroyed every copy."""
        self._start_times: dict[str, list[float]] = defaultdict(list)
        for event in self.events["start"]:
            self._start_times[event["replica"]].append(event["time"])

    def get_process_start(self, replica: str, start: float, end: float) -> float | None:
        """Identifies the process of `replica` that was current from `start` to `end`, if any."""
        times = self._start_times[replica]
        index = bisect.bisect(times, start)
        return times[index - 1] if index == bisect.bisect(times, end) else None

    def list_unrefused_key_changes(self) -> list[Json]:
        return [
            request
            for request in self.key_requests
            if request["kind"] in ("create_key", "revoke_key")
            and classify_outcome(request["status"], request["response"]) is not Outcome.REFUSED
        ]

    def list_unrefused_member_changes(self) -> list[Json]:
        return [
            event
            for event in self.events["member_change"]
            if classify_outcome(event["status"], event["response"]) is not Outcome.REFUSED
        ]

    def is_past_retention(self, entry: Entry, time: float) -> bool:
        """Whether a replica may have dropped the key of `entry`, or all of it if it is dead."""
        return bool(time - entry.earliest_time >= self.events["cluster"][0]["retention_s"])

    def is_past_tombstone_retention(self, start: float, end: float) -> bool:
        return bool(end - start >= self.events["cluster"][0]["tombstone_retention_s"])


class TenantHistory:
    def __init__(self, cluster: ClusterHistory, events: Iterable[Json]) -> None:
        self.cluster = cluster
        # A process records losses under a second origin.
        self.origins = OriginTable(capacity=2 * len(cluster.events["start"]))
        self.entries: dict[EntryId, Entry] = {}
        self.attempts: list[Attempt] = []
        self.reads: list[Read] = []
        self.errors: dict[tuple[object, ...], Json] = {}
        """One event for each distinct form of error response."""
        self.invalid_requests: list[Json] = []
        """The events whose filter exceeds `COSTLY_CONDITION_LIMIT`."""
        self.counts: Counter[tuple[str, str]] = Counter()
        """Keyed by request kind and result code, or by "total" and a statistic."""
        self.memories: dict[Memory, Memory] = {}
        """Interns each distinct memory of any response."""
        self.server_times: list[tuple[str, float, float, int]] = []
        """The replica, start, end and `Recall-Time` of each request."""
        self.lost_write_errors: list[Json] = []
        self.file_scans: list[Json] = []
        self.restored_memories: dict[str, list[Memory]] = defaultdict(list)
        for event in events:
            if event["type"] == "file_scan":
                self.file_scans.append(event)
            elif event["type"] == "restored":
                for memory in map(Memory.parse, event["memories"]):
                    memory = self.memories.setdefault(memory, memory)
                    self.restored_memories[event["name"]].append(memory)
            elif event["type"] == "entry":
                entry = Entry.parse(event)
                self.entries[entry.entry_id] = entry
            else:
                self._add_request(event)
        self.attempts.sort(key=lambda attempt: attempt.start)
        self.reads.sort(key=lambda read: read.start)
        self.counts["total", "entries"] = len(self.entries)
        self._assign_held_watermarks()
        attempts = AttemptIndex(self.attempts, cluster.clocks)
        attempts.assign_earliest_times(self.entries)
        self.commits = list_commits(self.entries, attempts)
        self.unexplained_commits = attribute_commits(
            self.commits, attempts, self.entries, cluster.clocks
        )
        self._versions: dict[str, dict[str, list[Entry]]] = defaultdict(dict)
        for entry in sorted(self.entries.values(), key=lambda entry: entry.version):
            self._versions[entry.assistant].setdefault(entry.id, []).append(entry)
        for entry in self.entries.values():
            entry.kept_updates = self._find_kept_updates(entry) if entry.is_merged else []
        self.unexplained_updates = list(self._infer_states())

    def list_ids(self, assistant: str) -> list[str]:
        return list(filter(None, self._versions[assistant]))

    def list_versions(self, assistant: str, memory_id: str) -> list[Entry]:
        """Returns a memory's entries in conflict order. The erases have the empty id."""
        return self._versions[assistant].get(memory_id, [])

    def list_generation(self, entry: Entry) -> list[Entry]:
        versions, generation = self.list_versions(entry.assistant, entry.id), entry.version[0]
        start, end = (
            search(versions, generation, key=lambda each: each.version[0])
            for search in (bisect.bisect_left, bisect.bisect_right)
        )
        return versions[start:end]

    def list_kept_updates(self, entry: Entry) -> list[Entry]:
        """Returns the updates of earlier generations that the generation of `entry` can contain."""
        return [update for each in self.list_generation(entry) for update in each.kept_updates]

    def get_commit_times(self, entry: Entry) -> range:
        """Returns the version times at which the replica of `entry` can have committed it."""
        replica = get_replica_name(entry.entry_id[0])
        return self.cluster.clocks.get_version_times(
            replica, entry.earliest_time, entry.latest_time
        )

    def iterate_timeline(self) -> Iterator[tuple[Attempt | Read, bool]]:
        """Yields each request at its start (True) and at its end (False)."""
        requests: list[Attempt | Read] = [*self.attempts, *self.reads]
        points = [(each.start, True, each) for each in requests]
        points += [(each.end, False, each) for each in requests]
        points.sort(key=lambda point: point[0])
        return ((request, is_start) for _, is_start, request in points)

    def find_next_read(self, request: Attempt | Read) -> Read | None:
        """Returns the first read that the same process received after it answered `request`."""
        first_index = bisect.bisect(self.reads, request.end, key=lambda each: each.start)
        for index in range(first_index, len(self.reads)):
            if (later := self.reads[index]).replica == request.replica:
                is_known = request.process_start is not None
                return later if is_known and later.process_start == request.process_start else None
        return None

    def _assign_held_watermarks(self) -> None:
        empty = self.origins.encode_watermark({})
        held: dict[tuple[str, float | None], Sequences] = defaultdict(lambda: empty)
        for request, is_start in self.iterate_timeline():
            process = request.replica, request.process_start
            if is_start:
                request.held = held[process]
            elif request.process_start is None:
                continue
            elif isinstance(request, Read):
                held[process] = np.maximum(held[process], request.watermark)
            else:
                written = self.origins.encode_watermark(dict(request.receipts))
                held[process] = np.maximum(held[process], written)

    def _find_kept_updates(self, merge: Entry) -> list[Entry]:
        """The merging updates of late puts directly follow the other entries of their commit."""
        (origin, sequence), generation = merge.entry_id, merge.version[0]
        earlier = (self.entries.get((origin, each)) for each in reversed(range(sequence)))
        last = next(each for each in earlier if not (each and each.is_merged))
        if not last or not any(
            each.op == "put" and each.attempt is last.attempt
            for each in self.list_generation(merge)
        ):
            return []
        return [
            dataclasses.replace(each, version=(generation, *each.version[1:]))
            for each in self.list_versions(merge.assistant, merge.id)
            if each.op == "update"
            and each.version[0] < generation < each.write_timestamp < merge.timestamp
        ]

    def _infer_states(self) -> Iterator[Entry]:
        generations = defaultdict(list)
        for entry in self.entries.values():
            if entry.change and entry.entry_id not in self.cluster.destroyed_entry_ids:
                generations[entry.assistant, entry.id, entry.version[0]].append(entry)
        for generation in generations.values():
            yield from infer_states(self.origins, generation)

    def _add_request(self, event: Json) -> None:
        kind, status, response = event["kind"], event["status"], event["response"]
        self.counts[kind, get_result_code(status, response)] += 1
        if any(each["time"] < event["end"] for each in self.cluster.events["schedule_end"]):
            self.counts["late_successes" if status == 200 else "late_failures", kind] += 1
        conditions = event.get("query", event).get("filter", {})
        if is_invalid := count_costly_conditions(conditions) > COSTLY_CONDITION_LIMIT:
            self.invalid_requests.append(event)
        if status > 200 and not (is_invalid and status == 400):
            error = response.get("error", {})
            self.errors[status, *map(error.get, ("code", "outcome", "retryable"))] = event
        replica, start, end = event["replica"], event["start"], event["end"]
        if "server_time" in event:
            self.server_times.append((replica, start, end, event["server_time"]))
        if status == 410:
            self.lost_write_errors.append(event)
        process_start = self.cluster.get_process_start(replica, start, end)
        request = (kind, event["session"], replica, process_start, start, end, status)
        if event["type"] == "read":
            if status == 200 or (status == 404 and "watermark" in response):
                self._add_read(request, event)
            return
        if kind == "delete_by_filter" and status == 200 and not response.get("replayed"):
            query = {"filter": event["filter"]}
            # Only a retry can skip the matches that are later than its key.
            if "timestamp" in event and not event.get("is_first_attempt"):
                query["timestamp"] = event["timestamp"]
            self._add_read(request, event | {"assistants": [event["assistant"]], "query": query})
        response = {name: value for name, value in response.items() if name != "watermark"}
        self.attempts.append(Attempt(*request, event | {"response": response}))

    def _add_read(self, request: RequestFields, event: Json) -> None:
        response = event["response"]
        rows = response.get("results") or response.get("memories") or []
        if "vector_id" in response:
            rows = [response]
        details = {name: response[name] for name in DETAIL_FIELDS if name in response}
        if "results" in response:
            details["score_components"] = [
                {name: row[name] for name in SCORE_COMPONENTS if row.get(name) is not None}
                for row in rows
            ]
        if "server_time" in event:
            details["server_time"] = event["server_time"]
        if "history" in response:
            entries = list(filter(None, [response["current"], *response["history"]]))
            details["trace"] = list(map(parse_entry_id, entries))
            details["is_truncated"] = response.get("history_truncated", False)
            details["lost_to"] = {
                parse_entry_id(each): parse_entry_id(each["lost_to"])
                for each in entries
                if each.get("lost_to")
            }
        if "history" in response or "conflicts" in response:
            details["conflicts"] = {
                (parse_entry_id(each["lost"]), parse_entry_id(each["winner"])): frozenset(
                    [*each["fields"], *(f"{KEY_PREFIX}{key}" for key in each["metadata_keys"])]
                )
                for each in response.get("conflicts", ())
            }
        read = Read(
            *request,
            assistants=event["assistants"],
            query=event["query"],
            start_key=tuple(event.get("start_key", ())),
            watermark=self.origins.encode_watermark(response["watermark"]),
            memories=[self.memories.setdefault(each, each) for each in map(Memory.parse, rows)],
            scores=[row["score"] for row in response.get("results", ())],
            details=details,
        )
        self.reads.append(read)
