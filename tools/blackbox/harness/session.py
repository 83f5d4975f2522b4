"""A client session that follows the documented token and retry rules and records each request."""

import asyncio
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import quote

from tools.blackbox.embeddings import encode_embedding
from tools.blackbox.harness.transport import Transport
from tools.blackbox.recording import (
    Json,
    Outcome,
    Recorder,
    classify_outcome,
    get_result_code,
    get_tenant,
)

ATTEMPT_LIFETIME_NS = 250_000_000
MAX_ATTEMPT_LIFETIME_NS = 4_000_000_000
RETRY_BACKOFF_S = 0.02
OPTION_HEADERS = {
    "not_after": "Recall-Not-After",
    "after": "Recall-After",
    "replay_after": "Recall-Replay-After",
    "durability": "Recall-Durability",
    "if_match": "If-Match",
    "key": "Idempotency-Key",
    "token": "Recall-Token",
}
ROUTES = {
    "add": ("POST", "/memories"),
    "put": ("PUT", "/memories/{id}"),
    "replace": ("PUT", "/memories/{id}"),
    "patch": ("PATCH", "/memories/{id}"),
    "delete": ("DELETE", "/memories/{id}"),
    "batch": ("POST", "/batch"),
    "delete_by_filter": ("POST", "/delete?full_watermark=true"),
    "erase": ("DELETE", ""),
    "get": ("GET", "/memories/{id}?full_watermark=true"),
    "get_embedding": ("GET", "/memories/{id}?full_watermark=true&include_embedding=true"),
    "trace": ("GET", "/memories/{id}/trace?full_watermark=true"),
    "search": ("POST", "/search?full_watermark=true"),
    "list": ("POST", "/list?full_watermark=true"),
}


@dataclass
class Write:
    """One logical write. An operation's `embedding` is a seed, None, or absent for built-in."""

    kind: str
    assistant: str
    key: str
    operations: list[Json]
    filter: Json | None = None
    if_match: str | None = None
    base: tuple[str, int] | None = None
    """The origin and sequence of the version that `if_match` names."""
    durability: str = "replica"
    is_bounded: bool = True
    """Whether attempts carry the timestamp bounds of guarantee T2."""


@dataclass
class Session:
    name: str
    transport: Transport
    recorder: Recorder
    result_counts: Counter[tuple[str, str, str]] = field(default_factory=Counter)
    """Keyed by replica, event type and result code."""
    token: str | None = None

    async def send_write(
        self, write: Write, replicas: Iterable[str], in_doubt: Json | None = None
    ) -> Json:
        """Tries `replicas` in order until a result is final, and returns the last event.

        `in_doubt` holds the bounds of an earlier attempt that may still arrive.
        """
        event: Json = {}
        lifetime_ns = ATTEMPT_LIFETIME_NS
        for replica in replicas:
            bounds = self.create_bounds(in_doubt, lifetime_ns) if write.is_bounded else {}
            event = await self.send_attempt(write, replica, bounds)
            outcome = classify_outcome(event["status"], event["response"])
            is_retryable = event["response"].get("error", {}).get("retryable", True)
            if outcome is Outcome.ACKNOWLEDGED or not is_retryable:
                break
            if outcome is Outcome.UNKNOWN:
                in_doubt = bounds
                # `Recall-After` must be at most one initial lifetime ahead of the clock.
                ahead_ns = bounds.get("not_after", 0) - self.transport.get_cluster_time_ns()
                await asyncio.sleep((ahead_ns - ATTEMPT_LIFETIME_NS) / 1e9)
            elif get_result_code(event["status"], event["response"]) == "not_after_exceeded":
                lifetime_ns = min(2 * lifetime_ns, MAX_ATTEMPT_LIFETIME_NS)
            await asyncio.sleep(RETRY_BACKOFF_S)
        return event

    def create_bounds(self, in_doubt: Json | None, lifetime_ns: int = ATTEMPT_LIFETIME_NS) -> Json:
        not_after = self.transport.get_cluster_time_ns() + lifetime_ns
        if not in_doubt:
            return {"not_after": not_after}
        return {
            "not_after": max(not_after, in_doubt["not_after"] + 1_000_000),
            "after": in_doubt["not_after"],
            "replay_after": in_doubt.get("after"),
        }

    async def send_attempt(self, write: Write, replica: str, options: Json) -> Json:
        body: Json | None = None
        if write.kind == "batch":
            body = {"operations": [self._encode_body(each) for each in write.operations]}
        elif write.kind == "delete_by_filter":
            body = {"filter": write.filter}
        elif write.kind not in ("delete", "erase"):
            fields = self._encode_body(write.operations[0]).items()
            body = {name: value for name, value in fields if name not in ("op", "id")}
        memory_id = write.operations[0].get("id") if write.operations else None
        method, path = build_route(write.kind, write.assistant, memory_id)
        event = {"type": "write", **vars(write), **options}
        return await self._exchange(write.assistant, replica, method, path, body, event)

    async def send_read(
        self, kind: str, replica: str, assistants: list[str], query: Json, **context: Any
    ) -> Json:
        """`query` is the request body, or `{"id": ...}`. `assistants` are those that it selects."""
        is_wide = "assistants" in query or "assistant_prefix" in query
        method, path = build_route(kind, None if is_wide else assistants[0], query.get("id"))
        body = self._encode_body(query) if method == "POST" else None
        event = {"type": "read", "kind": kind, "assistants": assistants, "query": query, **context}
        return await self._exchange(assistants[0], replica, method, path, body, event)

    async def list_pages(
        self, replica: str, assistants: list[str], query: Json, page_limit: int
    ) -> bool:
        """Returns whether the listing reached its end."""
        previous_key = None
        for _ in range(page_limit):
            event = await self.send_read("list", replica, assistants, query, start_key=previous_key)
            page = event["response"]
            if not page.get("next_cursor"):
                return bool(event["status"] == 200)
            query = query | {"cursor": page["next_cursor"]}
            if page["memories"]:
                previous_key = page["memories"][-1]["assistant"], page["memories"][-1]["id"]
        return False

    def _encode_body(self, body: Json) -> Json:
        if (seed := body.get("embedding")) is None:
            return body
        return body | {"embedding": encode_embedding(seed, self.transport.endpoints.dimension)}

    async def _exchange(
        self, assistant: str, replica: str, method: str, path: str, body: Json | None, event: Json
    ) -> Json:
        event |= {"session": self.name, "token": self.token, "replica": replica}
        event = {name: value for name, value in event.items() if value is not None}
        headers = {OPTION_HEADERS[name]: str(event[name]) for name in OPTION_HEADERS.keys() & event}
        event["start"] = time.monotonic()
        status, response = await self.transport.send_request(replica, method, path, body, headers)
        event |= {"end": time.monotonic(), "status": status, "response": response}
        self.recorder.record_event(get_tenant(assistant), event)
        self.result_counts[replica, event["type"], get_result_code(status, response)] += 1
        self.token = response.get("token", self.token)
        return event


def build_route(kind: str, assistant: str | None, memory_id: str | None) -> tuple[str, str]:
    method, suffix = ROUTES[kind]
    prefix = f"/v1/assistants/{quote(assistant, safe='')}" if assistant else "/v1"
    return method, prefix + suffix.format(id=quote(memory_id or "", safe=""))
