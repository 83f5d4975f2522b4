"""A client session that follows the documented token and retry rules and records each request."""

import asyncio
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import quote, urlencode

from tools.blackbox.embeddings import encode_embedding
from tools.harness.recording import (
    Json,
    Outcome,
    Recorder,
    classify_outcome,
    get_result_code,
    get_tenant,
    parse_token_timestamp,
)
from tools.harness.transport import Transport

TIMESTAMPED_KEY_PREFIX = "recallstore-v2."
RETRY_BACKOFF_S = 0.02
OPTION_HEADERS = {
    # Replicas must ignore this header, which older clients send.
    "after": "Recall-After",
    "durability": "Recall-Durability",
    "if_match": "If-Match",
    "token": "Recall-Token",
}
ROUTES = {
    "add": ("POST", "/memories"),
    "put": ("PUT", "/memories/{id}"),
    "replace": ("PUT", "/memories/{id}"),
    "patch": ("PATCH", "/memories/{id}"),
    "patch_metadata": ("PATCH", "/memories/{id}"),
    "delete": ("DELETE", "/memories/{id}"),
    "batch": ("POST", "/batch"),
    "delete_by_filter": ("POST", "/delete?full_watermark=true"),
    "erase": ("POST", "/erase"),
    "get": ("GET", "/memories/{id}?full_watermark=true"),
    "get_embedding": ("GET", "/memories/{id}?full_watermark=true&include_embedding=true"),
    "trace": ("GET", "/memories/{id}/trace?full_watermark=true"),
    "search": ("POST", "/search?full_watermark=true"),
    "count": ("POST", "/count?full_watermark=true"),
    "list": ("POST", "/list?full_watermark=true"),
}


@dataclass
class Write:
    """One logical write. An operation's `embedding` is a seed, None, or absent for built-in."""

    kind: str
    assistant: str
    key: str
    """Names the write in the history. It is the opaque key, or the nonce of a timestamped one."""
    operations: list[Json]
    filter: Json | None = None
    if_match: str | None = None
    base: tuple[str, int] | None = None
    """The origin and sequence of the version that `if_match` names."""
    base_body: tuple[str, Json] | None = None
    """The text and metadata of that version."""
    durability: str = "replica"
    timestamp: int | None = None
    """The time in a timestamped key."""
    has_external_timestamp: bool = False
    """Whether `timestamp` does not come from the clock and token of the session that sends it."""
    has_key: bool = True


@dataclass
class Session:
    name: str
    transport: Transport
    recorder: Recorder
    result_counts: Counter[tuple[str, str, str]] = field(default_factory=Counter)
    """Keyed by replica, event type and result code."""
    token: str | None = None

    def choose_timestamp(self) -> int:
        seen = parse_token_timestamp(self.token or "")
        return max(self.transport.get_cluster_time_ns(), seen + 1)

    async def send_write(
        self, write: Write, replicas: Iterable[str], is_in_doubt: bool = False
    ) -> Json:
        """Tries `replicas` in order until a result is final, and returns the last event.

        `is_in_doubt` says that an earlier attempt may still arrive, so the key must not change.
        """
        event: Json = {}
        for replica in replicas:
            if write.timestamp is None or is_in_doubt:
                event = await self.send_attempt(write, replica, {})
            else:
                event = await self._send_first_attempt(write, replica)
            outcome = classify_outcome(event["status"], event["response"])
            error = event["response"].get("error", {})
            can_retry = error.get("retryable", True) or error["code"] == "invalid_timestamp"
            is_in_doubt |= outcome is Outcome.UNKNOWN
            if (
                outcome is Outcome.ACKNOWLEDGED
                or not can_retry
                or (is_in_doubt and not write.has_key)
            ):
                break
            await asyncio.sleep(RETRY_BACKOFF_S)
        return event

    async def _send_first_attempt(self, write: Write, replica: str) -> Json:
        write.timestamp = self.choose_timestamp()
        event = await self.send_attempt(write, replica, {"is_first_attempt": True})
        if timestamp := event["response"].get("error", {}).get("timestamp"):
            write.timestamp = int(timestamp)
            event = await self.send_attempt(write, replica, {})
        return event

    async def send_attempt(self, write: Write, replica: str, options: Json) -> Json:
        body: Json | None = None
        if write.kind == "batch":
            body = {"operations": [self._encode_body(each) for each in write.operations]}
        elif write.kind == "delete_by_filter":
            body = {"filter": write.filter}
        elif write.kind == "erase":
            body = {"assistant": write.assistant}
        elif write.kind != "delete":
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
        if kind == "conflicts":
            parameters = query | {"assistant": assistants[0], "full_watermark": "true"}
            method, path = "GET", f"/v1/conflicts?{urlencode(parameters)}"
        else:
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
        headers = build_headers(event)
        event["start"] = time.monotonic()
        event |= await self.transport.exchange_request(replica, method, path, body, headers)
        event["end"] = time.monotonic()
        status, response = event["status"], event["response"]
        self.recorder.record_event(get_tenant(assistant), event)
        self.result_counts[replica, event["type"], get_result_code(status, response)] += 1
        self.token = response.get("token", self.token)
        return event


def build_headers(event: Json) -> dict[str, str]:
    headers = {OPTION_HEADERS[name]: str(event[name]) for name in OPTION_HEADERS.keys() & event}
    if "timestamp" in event:
        headers["Idempotency-Key"] = f"{TIMESTAMPED_KEY_PREFIX}{event['timestamp']}.{event['key']}"
    elif event.get("has_key"):
        headers["Idempotency-Key"] = event["key"]
    if event.get("is_first_attempt"):
        headers["Recall-First-Attempt"] = "true"
    return headers


def build_route(kind: str, assistant: str | None, memory_id: str | None) -> tuple[str, str]:
    method, suffix = ROUTES[kind]
    prefix = f"/v1/assistants/{quote(assistant, safe='')}" if assistant else "/v1"
    if memory_id in (".", "..", "-") and "{id}" in suffix:
        # A dot segment would be normalized, so the segment `-` refers to the query.
        suffix += ("&" if "?" in suffix else "?") + urlencode({"id": memory_id})
        memory_id = "-"
    return method, prefix + suffix.format(id=quote(memory_id or "", safe=""))
