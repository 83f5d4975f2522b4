"""A small valid history in the recorded format, with named events for tests to alter."""

import contextlib
import itertools
import math
from datetime import UTC, datetime

import numpy as np

from tools.blackbox.checks.fields import apply_operation
from tools.blackbox.checks.report import check_history
from tools.blackbox.embeddings import generate_embedding
from tools.harness.recording import (
    CONTROL_STREAM,
    KEY_STREAM,
    LOG_STREAM,
    Recorder,
    get_replica_name,
)

FIRST, SECOND = "r1-1.a", "r2-1.b"
ASSISTANT = "t-ada"
DIMENSION = 8
SECOND_NS = 10**9
KEY_SCOPES = {"active": {"assistant": ASSISTANT}, "revoked": {"prefix": "t-"}}


def create_error(code, outcome="refused", is_retryable=True):
    return {"error": {"code": code, "outcome": outcome, "retryable": is_retryable}}


def create_operation(op, memory_id, seed):
    return {
        "op": op,
        "id": memory_id,
        "text": f"text {seed}",
        "metadata": {"n": seed, "marker": f"marker {seed}"},
        "embedding": seed,
    }


def create_key_list():
    return [
        {"id": name, "name": name, "role": "read", "revoked_at": name == "revoked", **scope}
        for name, scope in KEY_SCOPES.items()
    ]


def format_time(timestamp):
    return datetime.fromtimestamp(timestamp / 1e9, UTC).isoformat()


def compute_cosine(*seeds):
    left, right = (generate_embedding(seed, DIMENSION).astype(np.float64) for seed in seeds)
    return float(left @ right / np.linalg.norm(left) / np.linalg.norm(right))


class SampleHistory:
    def __init__(self):
        self.requests, self.commits, self.control = {}, {}, []
        self._clock = itertools.count()
        self._watermark = {FIRST: 0, SECOND: 0}
        self.add_control(
            "cluster",
            regions={"r1-1": "r1", "r2-1": "r2"},
            dimension=DIMENSION,
            wall_clock_offset=0,
            retention_s=3600,
            min_key_lifetime_s=3600,
            tombstone_retention_s=7 * 86_400,
        )
        self.add_control("start", replica="r1-1")
        self.add_control("start", replica="r2-1")
        self._add_writes()
        self.add_control("replicated", watermark=dict(self._watermark))
        self._add_reads()
        self._add_key_requests()
        self._add_operations()
        self._add_restores()
        self._add_final_state()

    def _add_writes(self):
        self.add_write("erased", "put", [create_operation("put", "old", 7)])
        self.add_write("erase", "erase", [{"op": "erase"}])
        seeds = {"a": 0, "b": 1, "c": 1, "d": 2, "e": 5}
        self.add_write("batch", "batch", [create_operation("put", *item) for item in seeds.items()])
        self.add_write("delete", "delete", [{"op": "delete", "id": "d"}])
        for name, base_name, seed in (("patch", "batch", 3), ("second patch", "patch", 4)):
            self.add_patch(name, self.commits[base_name][0], seed=seed)
        for name, origin in (("abandoned", SECOND), ("retry", FIRST)):
            timestamp = self.commits["second patch"][0]["timestamp"] + SECOND_NS
            operations = [create_operation("add", "z", 6)]
            self.add_write(name, "add", operations, origin, key="add", timestamp=timestamp)
            del self.requests[name]["operations"][0]["id"]
        self.requests["abandoned"].update(
            status=504, response=create_error("replication_timeout", "unknown")
        )

    def _add_reads(self):
        a, z = self.create_memory("second patch"), self.create_memory("abandoned")
        b, c, e = (self.create_memory("batch", index) for index in (1, 2, 4))
        self.add_read("get", "get", {"id": "a"}, a)
        embedding = generate_embedding(4, DIMENSION).tolist()
        self.add_read("get_embedding", "get_embedding", {"id": "a"}, a | {"embedding": embedding})
        for order, memories in (("id", [a, b, c, e]), ("newest", [z, a, b, c])):
            page = {"memories": list(map(dict, memories)), "next_cursor": "cursor"}
            self.add_read(f"list {order}", "list", {"limit": 4, "order": order}, page)
        trace = {"current": self.commits["delete"][0], "history": [self.commits["batch"][3]]}
        self.add_read("trace", "trace", {"id": "d"}, trace)
        for name, replica in (("search", "r1-1"), ("remote search", "r2-1")):
            results = [memory | {"score": compute_cosine(1, 1)} for memory in (b, c)]
            self.add_read(
                name,
                "search",
                {"embedding": 1, "k": 2},
                {"results": results, "skipped_count": 0},
                replica,
            )
        self.add_read("count", "count", {"filter": {"$id": {"$lt": "c"}}}, {"count": 2})
        # Each of the five texts has two terms, and two texts have the term "1".
        scores = {"score": 1.0, "keyword_score": 1.0, "bm25_score": math.log(1 + 3.5 / 2.5)}
        response = {"results": [b | scores, c | scores], "skipped_count": 0}
        self.add_read("keyword search", "search", {"keywords": "1", "k": 3}, response)
        response = {"deleted_count": 1, "has_more": False, "watermark": dict(self._watermark)}
        self.add_write("filter", "delete_by_filter", [{"op": "delete", "id": "e"}], filter={"n": 5})
        self.requests["filter"].update(operations=[], response=response)

    def _add_key_requests(self):
        """No response shows that r2-1 holds the revocation."""
        self.key_requests = []
        for key in create_key_list():
            receipt = {"id": key["id"], "key": f"rs_{key['id']}", "pending_replicas": []}
            self.add_key_request("create_key", "r1-1", receipt, name=key["name"], body=key)
            self.use_key(key["id"], "r2-1")
            self.use_key(key["id"], "r2-1", 403, assistants=["other"])
        receipt = {"id": "revoked", "pending_replicas": ["r2-1"]}
        self.revocation = self.add_key_request("revoke_key", "r1-1", receipt, id="revoked")
        self.use_key("revoked", "r1-1", 401)
        self.use_key("revoked", "r2-1", prefix="t-a")
        self.use_key(None, "r1-1", 401)

    def add_key_request(self, kind, replica, response, **fields):
        request = {"kind": kind, "replica": replica, "path": "/", "response": response}
        request |= {"start": next(self._clock), "end": next(self._clock), "status": 200, **fields}
        self.key_requests.append(request)
        return request

    def use_key(self, key_id, replica, status=200, **access):
        code = {401: "unauthorized", 403: "forbidden", 429: "rate_limited"}.get(status)
        response = create_error(code, is_retryable=status == 429) if code else {}
        fields = {"id": key_id, "status": status, "access": {"role": "read"} | access}
        return self.add_key_request("use_key", replica, response, **fields)

    def list_keys(self, replica):
        response = {"keys": create_key_list(), "watermark": dict(self._watermark)}
        return self.add_key_request("list_keys", replica, response)["response"]

    def _add_operations(self):
        self.add_control(
            "overload", replica="r1-1", code="disk_full", result_counts={"disk_full": 1}
        )
        self.add_control(
            "cluster_audit", replica="r1-1", audit={"state": "passed", "finding_count": 0}
        )
        self.add_control("stall", replica="r2-1", start=0, unready_time=1, watermark={FIRST: 1})
        self.add_control(
            "loss_report",
            replica="r1-1",
            unaccepted_entry_ids=[[FIRST, 1]],
            losses=[{"origin": FIRST, "first_sequence": 1, "last_sequence": 1}],
            lost_entry_count=1,
            audit={"ok": False},
        )
        self.add_control("output_scan", replica="r1-1", leaks=[])
        certificates = dict.fromkeys(("presented_certificate", "expected_certificate"), "new")
        self.add_control("handshake", replica="r1-1", alert="unknown CA", **certificates)
        change = {"replica": "added", "start": 0, "status": 200, "response": {}, "is_unsafe": False}
        for kind, name in (("add", "added"), ("add", "drained"), ("drain", "drained")):
            self.add_control("member_change", kind=kind, name=name, region="r1", **change)
        members = {"r1-1": "r1", "r2-1": "r2", "added": "r1"}
        self.add_control("members", replica="r1-1", members=members, removed=["drained"])
        # The erasure started before the delete of the memory with marker 5.
        self.file_scan = {
            "type": "file_scan",
            "replica": "r1-1",
            "watermark": dict(self.get_last_control("replicated")["watermark"]),
            "files": {"log/1": ["marker 1", "marker 4", "marker 5", "marker 6"]},
        }

    def _add_restores(self):
        """The backup ends with the batch, and the export has the delete of its memory "d"."""
        state = {"digest": "b", "watermark": {FIRST: self.commits["batch"][-1]["sequence"]}}
        summaries = dict.fromkeys(("created", "verified"), state | {"memory_count": 5})
        self.add_control("backup", name="backup", minimum_watermark={FIRST: 1}, **summaries)
        watermark = {FIRST: self.commits["delete"][0]["sequence"]}
        bounds = {"minimum_watermark": watermark, "maximum_watermark": watermark}
        self.restores, self.restored_pages = {}, {}
        for name, export, indexes in (
            ("plain", None, range(5)),
            ("with deletions", bounds, (0, 1, 2, 4)),
        ):
            audits = [state | {"ok": True, "row_count": len(indexes)}]
            self.add_control("restore", name=name, backup="backup", export=export, audits=audits)
            self.restores[name] = self.get_last_control("restore")
            memories = [self.create_memory("batch", index) for index in indexes]
            self.restored_pages[name] = {"type": "restored", "name": name, "memories": memories}

    def _add_final_state(self, row_count=4):
        self.add_control("plan", faults=["kill"])
        self.add_control("fault", name="kill", has_fired=True)
        self.add_control("exit", replica="r1-1", exit_code=-9)
        self.add_control("converged", duration_s=1)
        self.add_control("recorded", watermark=self._watermark)
        self.log_pages = []
        for replica in ("r1-1", "r2-1"):
            audit = {"ok": True, "violations": [], "row_count": row_count, "digest": "d"}
            self.add_control(
                "final",
                replica=replica,
                watermark=dict(self._watermark),
                audit=audit,
                keys=create_key_list(),
            )
            for origin, count in self._watermark.items():
                columns = {
                    name: list(range(1, count + 1)) for name in ("sequences", "fingerprints")
                }
                self.log_pages.append(
                    {"replica": replica, "origin": origin, "is_final": True, **columns}
                )

    def add_write(self, name, kind, operations, origin=FIRST, **fields):
        """Its timestamp is that of a timestamped key in `fields`, or else its start."""
        entries, receipts = self.commits.setdefault(name, []), []
        request = self._add_request(name, kind, get_replica_name(origin), {"receipts": receipts})
        request.update(type="write", assistant=ASSISTANT, key=name, durability="replica")
        request.update(fields, operations=operations)
        timestamp = fields.get("timestamp", request["start"] * SECOND_NS)
        for operation in operations:
            self._watermark[origin] += 1
            etag = f"{request['key']}/{operation.get('id')}"
            receipts.append({"origin": origin, "sequence": self._watermark[origin], "etag": etag})
            version = dict.fromkeys(("generation", "revision"), 0 if kind == "add" else timestamp)
            header = {"type": "entry", "assistant": ASSISTANT, "id": None, "timestamp": timestamp}
            entries.append(header | {"time": request["end"]} | version | receipts[-1] | operation)
            entries[-1]["creation_timestamp"] = timestamp
        if kind == "erase":
            request["response"]["erased_count"] = 1

    def add_patch(self, name, base, origin=FIRST, seed=30, changes=None, **fields):
        """Without `changes`, it writes every field."""
        operation = create_operation("update", base["id"], seed)
        if changes:
            operation = {"op": "update", "id": base["id"], **changes}
        body = base["text"], base["metadata"]
        fields.update(base=[base["origin"], base["sequence"]], base_body=body)
        self.add_write(name, "patch", [operation], origin, **fields)
        [entry] = self.commits[name]
        entry["text"], entry["metadata"] = apply_operation(*body, operation)
        entry.update({field: base[field] for field in ("generation", "creation_timestamp")})
        return entry

    def refuse_write(self, name, status, code):
        """Turns the latest write into a refusal, and returns its error."""
        for entry in self.commits.pop(name):
            self._watermark[entry["origin"]] -= 1
        self.requests[name].update(status=status, response=create_error(code, is_retryable=False))
        return self.get_response(name)["error"]

    def include_in_final_state(self, row_count):
        """Makes the final state reflect the writes that a test has added."""
        self.control = [each for each in self.control if each["type"] not in ("final", "recorded")]
        self._add_final_state(row_count)

    def create_memory(self, commit_name, index=0):
        entry = self.commits[commit_name][index]
        memory = {
            name: entry[name]
            for name in ("assistant", "id", "origin", "sequence", "text", "metadata", "etag")
        }
        return memory | {
            "vector_id": entry["id"],
            "created_at": format_time(entry["creation_timestamp"]),
            "updated_at": format_time(entry["timestamp"]),
        }

    def get_response(self, name):
        return self.requests[name]["response"]

    def get_last_control(self, event_type):
        return next(event for event in reversed(self.control) if event["type"] == event_type)

    def find_violations(self, directory):
        streams = {
            CONTROL_STREAM: self.control,
            LOG_STREAM: self.log_pages,
            KEY_STREAM: self.key_requests,
            "t": itertools.chain(
                self.requests.values(),
                self.restored_pages.values(),
                [self.file_scan],
                *self.commits.values(),
            ),
        }
        with contextlib.closing(Recorder(directory, "test")) as recorder:
            for stream, events in streams.items():
                for event in events:
                    recorder.record_event(stream, event)
        return check_history(directory).violations

    def add_control(self, event_type, **fields):
        self.control.append({"type": event_type, "time": next(self._clock), **fields})

    def add_read(self, name, kind, query, response, replica="r1-1"):
        request = self._add_request(
            name, kind, replica, response | {"watermark": dict(self._watermark)}
        )
        request.update(type="read", assistants=[ASSISTANT], query=query)

    def _add_request(self, name, kind, replica, response):
        request = self.requests[name] = {"kind": kind, "session": "s", "replica": replica}
        request.update(
            start=next(self._clock), end=next(self._clock), status=200, response=response
        )
        return request
