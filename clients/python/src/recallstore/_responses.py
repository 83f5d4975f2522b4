"""The response bodies. docs/api.md describes their fields."""

from datetime import datetime
from typing import Any

from msgspec import Struct, field


class Memory(Struct, frozen=True, kw_only=True):
    assistant: str
    id: str
    text: str
    metadata: dict[str, Any]
    created_at: datetime
    updated_at: datetime
    origin: str
    sequence: int
    vector_id: str
    etag: str
    embedding: list[float] | None = None
    """Set only with `include_embedding=True`."""


class ScoredMemory(Memory, frozen=True, kw_only=True):
    score: float
    """The cosine similarity to the query."""


class SearchResponse(Struct, frozen=True):
    results: list[ScoredMemory]
    """Best first."""
    skipped_count: int
    """The number of memories whose kind of embedding is not comparable with the query."""
    replica: str
    watermark: dict[str, int]
    unreached_replicas: list[str] = field(default_factory=list)


class EraseReceipt(Struct, frozen=True, kw_only=True):
    origin: str
    sequence: int
    replayed: bool = False


class Receipt(EraseReceipt, frozen=True, kw_only=True):
    id: str
    etag: str


class Deletion(Struct, frozen=True):
    deleted_count: int
    has_more: bool


class Entry(Struct, frozen=True):
    origin: str
    sequence: int
    op: str
    generation: str
    revision: str
    timestamp: str
    assistant: str
    id: str | None
    text: str | None = None
    metadata: dict[str, Any] | None = None


class Trace(Struct, frozen=True):
    current: Entry
    history: list[Entry]
    held_by: list[str]
    history_truncated: bool = False


class BatchResponse(Struct):
    receipts: list[Receipt]


class MemoryPage(Struct):
    memories: list[Memory]
    next_cursor: str | None


class AssistantPage(Struct):
    assistants: list[str]
    next_cursor: str | None


class ErrorDetail(Struct):
    code: str
    message: str
    outcome: str
    retryable: bool


class Envelope(Struct):
    """The fields that all routes share."""

    token: str | None = None
    error: ErrorDetail | None = None
