"""Loads the history of the cluster and of one tenant."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np

from tools.blackbox.checks.attribution import attribute_commits
from tools.blackbox.checks.events import (
    Attempt,
    Entry,
    EntryId,
    Memory,
    OriginTable,
    Read,
    parse_entry_id,
)
from tools.blackbox.checks.filters import COSTLY_CONDITION_LIMIT, count_costly_conditions
from tools.blackbox.recording import Json, Outcome, classify_outcome, get_result_code

DETAIL_FIELDS = ("skipped_count", "next_cursor", "deleted_count", "has_more", "embedding")
# How far a replica's clock may differ from the machine's, as it can follow its peers' median.
CLOCK_TOLERANCE_S = 1.0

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
        settings = self.events["cluster"][0]
        age_s = time + settings["wall_clock_offset"] - entry.timestamp / 1e9
        return bool(age_s + CLOCK_TOLERANCE_S > settings["retention_s"])


class TenantHistory:
    def __init__(self, cluster: ClusterHistory, events: Iterable[Json]) -> None:
        self.cluster = cluster
        self.origins = OriginTable(capacity=len(cluster.events["start"]))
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
        self.file_scans: list[Json] = []
        self.restored_entry_ids: dict[str, set[EntryId]] = defaultdict(set)
        for event in events:
            if event["type"] == "file_scan":
                self.file_scans.append(event)
            elif event["type"] == "restored":
                for memory in map(Memory.parse, event["memories"]):
                    self.memories.setdefault(memory, memory)
                    self.restored_entry_ids[event["name"]].add(memory.entry_id)
            elif event["type"] == "entry":
                entry = Entry.parse(event)
                self.entries[entry.entry_id] = entry
            else:
                self._add_request(event)
        self.attempts.sort(key=lambda attempt: attempt.start)
        self.reads.sort(key=lambda read: read.start)
        # The entries of one request, and only those, share an origin and a timestamp.
        commits = defaultdict(list)
        for (origin, _), entry in sorted(self.entries.items()):
            commits[origin, entry.timestamp].append(entry)
        self.commits = sorted(commits.values(), key=lambda commit: commit[0].timestamp)
        self.unexplained_commits = attribute_commits(self.commits, self.attempts, self.entries)
        self.counts["total", "entries"] = len(self.entries)
        self._update_times = {memory.entry_id: memory.updated_at_us for memory in self.memories}
        self._commit_timestamps: dict[str | None, set[int]] = defaultdict(set)
        self._attempt_entries: dict[tuple[str | None, str], list[Entry]] = defaultdict(list)
        for entry in self.entries.values():
            self._commit_timestamps[entry.write_key].add(entry.timestamp)
            self._attempt_entries[entry.write_key, entry.id].append(entry)
        self._correct_ancestors()

    def list_attempt_times(self, entry: Entry) -> list[int]:
        """Returns the microseconds at which the write of `entry` committed, up to `entry`."""
        timestamps = self._commit_timestamps[entry.write_key]
        return [timestamp // 1000 for timestamp in timestamps if timestamp <= entry.timestamp]

    def list_possible_ancestors(self, entry: Entry, base: Entry) -> list[Entry]:
        """Returns the attempts of the add `base` from which the update `entry` can descend."""
        adds = self._attempt_entries[base.write_key, entry.id]
        # A retry can write an earlier attempt of the update again, with that attempt's times.
        return [
            add
            for update in self._attempt_entries[entry.write_key, entry.id]
            if update.timestamp <= entry.timestamp
            for add in self._list_possible_winners(adds, update)
        ]

    def _list_possible_winners(self, adds: list[Entry], update: Entry) -> list[Entry]:
        """Returns the `adds` that can have been the winner on the replica that committed `update`.

        `adds` are the attempts of one add. They share an ETag, so `If-Match` does not select one.
        """
        if len(adds) == 1:
            return adds
        origin, sequence = update.entry_id
        applied = self.origins.encode_watermark({origin: sequence - 1})
        attempt = next((each for each in self.attempts if update in each.commit), None)
        if attempt and (read := self.find_previous_read(attempt, update.request_start)):
            applied = np.maximum(applied, read.watermark)
        applied_adds = [add for add in adds if self.origins.is_covered(add.entry_id, applied)]
        return [
            add
            for add in adds
            if add.timestamp < update.timestamp
            and all(add.version >= other.version for other in applied_adds)
        ]

    def list_originals(self, attempt: Attempt, entry: Entry) -> list[Entry]:
        """Returns the updates that `entry` may write again for `Recall-Replay-After`."""
        limit = attempt.fields.get("replay_after")
        if limit is None or entry.op != "update":
            return []
        identity = entry.write_key, entry.id, entry.version[0]
        return [
            other
            for other in self.entries.values()
            if other.timestamp <= limit
            and (other.write_key, other.id, other.version[0]) == identity
        ]

    def is_repeated_update(self, attempt: Attempt, entry: Entry) -> bool:
        """If so, C2 and `If-Match` apply to the original, and `check_repeated_updates` to it."""
        return bool(self.list_originals(attempt, entry))

    def get_update_time(self, entry: Entry) -> int:
        """Returns `updated_at_us`, or its least valid value if no response had this version."""
        return self._update_times.get(entry.entry_id) or min(self.list_attempt_times(entry))

    def find_next_read(self, read: Read) -> Read | None:
        """Returns the first read that the same process received after it answered `read`."""
        first_index = bisect.bisect(self.reads, read.end, key=lambda each: each.start)
        for index in range(first_index, len(self.reads)):
            if (later := self.reads[index]).replica == read.replica:
                is_known = read.process_start is not None
                return later if is_known and later.process_start == read.process_start else None
        return None

    def find_previous_read(self, attempt: Attempt, time: float) -> Read | None:
        """Returns the latest read that the process of `attempt` answered before `time`."""
        for index in reversed(range(bisect.bisect(self.reads, time, key=lambda each: each.start))):
            if (read := self.reads[index]).replica == attempt.replica and read.end < time:
                is_known = attempt.process_start is not None
                return read if is_known and read.process_start == attempt.process_start else None
        return None

    def _correct_ancestors(self) -> None:
        """An update descends from the add attempt that won on its replica.

        That is taken to be the attempt that its client read, unless the history rules that out.
        """
        creation_times = {memory.entry_id: memory.created_at_us for memory in self.memories}
        for entry in (each for commit in self.commits for each in commit):
            if (ancestor := entry.base) is None:
                continue
            if ancestor.op == "add":
                time = creation_times.get(entry.entry_id)
                candidates = [
                    add
                    for add in self.list_possible_ancestors(entry, ancestor)
                    if time is None or time in self.list_attempt_times(add)
                ]
                if ancestor not in candidates:
                    ancestor = max(candidates, key=lambda add: add.version, default=ancestor)
            entry.creation_timestamp = ancestor.creation_timestamp

    def _add_request(self, event: Json) -> None:
        kind, status, response = event["kind"], event["status"], event["response"]
        self.counts[kind, get_result_code(status, response)] += 1
        conditions = event.get("query", event).get("filter", {})
        if is_invalid := count_costly_conditions(conditions) > COSTLY_CONDITION_LIMIT:
            self.invalid_requests.append(event)
        if status > 200 and not (is_invalid and status == 400):
            error = response.get("error", {})
            self.errors[status, *map(error.get, ("code", "outcome", "retryable"))] = event
        replica, start, end = event["replica"], event["start"], event["end"]
        process_start = self.cluster.get_process_start(replica, start, end)
        request = (kind, event["session"], replica, process_start, start, end, status)
        if event["type"] == "read":
            if status == 200 or (status == 404 and "watermark" in response):
                self._add_read(request, event)
            return
        if kind == "delete_by_filter" and status == 200 and not response.get("replayed"):
            selection = {"assistants": [event["assistant"]], "query": {"filter": event["filter"]}}
            self._add_read(request, event | selection)
        response = {name: value for name, value in response.items() if name != "watermark"}
        self.attempts.append(Attempt(*request, event | {"response": response}))

    def _add_read(self, request: RequestFields, event: Json) -> None:
        response = event["response"]
        rows = response.get("results") or response.get("memories") or []
        if "vector_id" in response:
            rows = [response]
        details = {name: response[name] for name in DETAIL_FIELDS if name in response}
        if "history" in response:
            entries = filter(None, [response["current"], *response["history"]])
            details["trace"] = list(map(parse_entry_id, entries))
            details["is_truncated"] = response.get("history_truncated", False)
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
