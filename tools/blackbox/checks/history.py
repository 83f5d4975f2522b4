"""Loads the history of the cluster and of one tenant."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable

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
from tools.blackbox.recording import Json, get_result_code

DETAIL_FIELDS = ("skipped_count", "next_cursor", "deleted_count", "has_more", "embedding")
# How far a replica's clock may be behind the machine's, as it can follow its peers' median.
CLOCK_TOLERANCE_S = 1.0

RequestFields = tuple[str, str, str, float | None, float, float, int]


class ClusterHistory:
    def __init__(self, events: Iterable[Json], log_pages: Iterable[Json] = ()) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
        self.log_pages = log_pages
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


class TenantHistory:
    def __init__(self, cluster: ClusterHistory, events: Iterable[Json]) -> None:
        self.cluster = cluster
        self.origins = OriginTable(capacity=len(cluster.events["start"]))
        self.entries: dict[EntryId, Entry] = {}
        self.attempts: list[Attempt] = []
        self.reads: list[Read] = []
        self.errors: dict[tuple[object, ...], Json] = {}
        """One event for each distinct form of error response."""
        self.counts: Counter[tuple[str, str]] = Counter()
        """Keyed by request kind and result code, or by "total" and a statistic."""
        self.memories: dict[Memory, Memory] = {}
        """Interns each distinct memory of any response."""
        for event in events:
            if event["type"] == "entry":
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
        self._update_times = {memory.entry_id: memory.updated_at for memory in self.memories}

    def get_update_time(self, entry: Entry) -> float:
        """Returns `updated_at`, or a lower bound of it if no response contained this version."""
        wall_clock_offset: float = self.cluster.events["cluster"][0]["wall_clock_offset"]
        lower_bound = entry.request_start + wall_clock_offset - CLOCK_TOLERANCE_S
        return self._update_times.get(entry.entry_id, lower_bound)

    def _add_request(self, event: Json) -> None:
        kind, status, response = event["kind"], event["status"], event["response"]
        self.counts[kind, get_result_code(status, response)] += 1
        if status > 200:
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
