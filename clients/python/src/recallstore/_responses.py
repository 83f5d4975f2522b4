"""The response bodies. The OpenAPI document describes their fields."""

import contextlib
import functools
from datetime import datetime
from typing import Any

import msgspec
from msgspec import Struct, field


class Result(Struct, frozen=True, dict=True):
    @property
    def request_id(self) -> str | None:
        """Names the request that returned this in the replicas' logs. Comparisons ignore it."""
        return self.__dict__.get("request_id")


def attach_request_id(response: object, request_id: str) -> None:
    """Sets the id on `response`, or on its items if the caller gets only those."""
    results: list[Any] = [response] if isinstance(response, Result) else []
    for name in () if results else ("receipts", "memories", "conflicts"):
        results += getattr(response, name, ())
    for result in results:
        result.__dict__["request_id"] = request_id


class Memory(Result, frozen=True, kw_only=True):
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
    expires_at: datetime | None = None


class ScoredMemory(Memory, frozen=True, kw_only=True):
    score: float
    """The cosine similarity, the keyword score, or in a hybrid search their weighted sum."""
    vector_score: float | None = None
    """In a hybrid search: the cosine similarity, or 0 without a comparable embedding."""
    keyword_score: float | None = None
    """In a search with keywords: `bm25_score` divided by the sum of the query's IDFs."""
    bm25_score: float | None = None


class SearchResponse(Result, frozen=True):
    results: list[ScoredMemory]
    """Best first."""
    skipped_count: int
    """The number of memories whose kind of embedding is not comparable with the query."""
    replica: str
    watermark: dict[str, int]
    """It is empty if several shards answered."""
    unreached_replicas: list[str] = field(default_factory=list)
    shard_watermarks: dict[str, dict[str, int]] = field(default_factory=dict)
    """The watermark of each shard, if several answered."""
    read_at: datetime | None = None
    """The results omit the memories that had expired at this time."""


class BaseReceipt(Result, frozen=True, kw_only=True):
    origin: str
    sequence: int
    replayed: bool = False


class EraseReceipt(BaseReceipt, frozen=True, kw_only=True):
    erased_count: int
    """The number of live memories that the replica held."""
    clock_behind: bool = False
    """Whether the erase can miss recent writes of unreachable replicas, and must be repeated."""


class Receipt(BaseReceipt, frozen=True, kw_only=True):
    id: str
    etag: str
    superseded: bool = False
    """Whether the write arrived after a later one, and had no effect, wholly or in one field."""


class Deletion(Result, frozen=True):
    deleted_count: int
    has_more: bool
    unreached_replicas: list[str] = field(default_factory=list)
    """The members that were out of contact. Matches that only they hold remain."""
    dry_run: bool = False
    """Whether nothing was deleted, and `deleted_count` is the number of all matches."""


class EntryId(Struct, frozen=True):
    origin: str
    sequence: int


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
    lost_to: EntryId | None = None
    """The concurrent write that overrode this one, or one of its fields."""
    merged: bool = False
    """Whether an erasure wrote this update, which stores a merged state and changes no field."""
    expires_at: datetime | None = None
    """In a delete: the expiry that caused it."""


class FieldSources(Struct, frozen=True):
    """The entry that wrote each field of a memory."""

    text: EntryId
    embedding: EntryId
    metadata: EntryId
    metadata_keys: dict[str, EntryId] = field(default_factory=dict)
    expires_at: EntryId | None = None


class ConflictingWrite(EntryId, frozen=True):
    op: str
    timestamp: str


class Conflict(Result, frozen=True):
    assistant: str
    id: str
    lost: ConflictingWrite
    winner: ConflictingWrite
    fields: list[str] = field(default_factory=list)
    """The lost ones of "text", "embedding", "metadata", "created_at" and "expires_at"."""
    metadata_keys: list[str | None] = field(default_factory=list)
    """The lost top-level keys, unless `fields` has "metadata". `None` for a removed key."""


class Trace(Result, frozen=True):
    current: Entry
    history: list[Entry]
    held_by: list[str]
    history_truncated: bool = False
    fields: FieldSources | None = None
    """`None` unless the memory is live."""
    conflicts: list[Conflict] = field(default_factory=list)
    stored: Entry | None = None
    """For an admin key: `current` with its own text and metadata, if a merge has changed those."""
    expired_at: datetime | None = None
    """Set if the memory has expired and is not deleted yet."""


class ConflictPage(Struct):
    conflicts: list[Conflict]
    next_cursor: str | None


class CountResponse(Struct):
    count: int


class BatchResponse(Struct):
    receipts: list[Receipt]


class MemoryPage(Struct):
    memories: list[Memory]
    next_cursor: str | None


class AssistantPage(Struct):
    assistants: list[str]
    next_cursor: str | None


class WatermarkReport(Struct):
    watermark: dict[str, int] = field(default_factory=dict)
    shard_watermarks: dict[str, dict[str, int]] = field(default_factory=dict)


class MemberStatus(Struct):
    name: str
    report: WatermarkReport | None


class ClusterResponse(Struct):
    members: list[MemberStatus]


class ShardMember(Struct, frozen=True):
    name: str
    region: str
    url: str


class Shard(Struct, frozen=True):
    id: str
    start: str
    end: str | None
    members: list[ShardMember]

    def overlaps_prefix(self, prefix: str) -> bool:
        """Python orders strings by code point, which is the order of their UTF-8 bytes."""
        is_below_end = self.end is None or prefix < self.end
        return (self.start <= prefix and is_below_end) or self.start.startswith(prefix)


class ShardsResponse(Struct):
    shards: list[Shard]


class ErrorDetail(Struct):
    code: str
    message: str
    outcome: str
    retryable: bool
    timestamp: str | None = None
    """With `invalid_timestamp`, one that the replica would accept."""
    shard_ids: list[str] = field(default_factory=list)
    """With `token_part_required`, the shards whose parts the request must send."""
    owners: list[Shard] = field(default_factory=list)
    """With `wrong_shard`, the `shards` of the response."""
    is_forwarded: bool = False
    """Whether the response has `Recall-Forwarded`, and so concerns another replica."""


class Envelope(Struct):
    """The fields that all routes share."""

    token: str | None = None
    error: ErrorDetail | None = None
    shards: list[Shard] = field(default_factory=list)
    shard_id: str = ""
    """The `Recall-Shard` header of a response without a token."""
    decoded_response: Any = None
    """The whole response, if it has the type that the request expects."""


@functools.cache
def add_token_field(response_type: type) -> type[Struct]:
    name = response_type.__name__
    return msgspec.defstruct(name, [("token", str)], bases=(response_type,), kw_only=True)


def decode_envelope(body: bytes, response_type: type | None) -> Envelope:
    """Returns an empty envelope for an invalid `body`."""
    if response_type:
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            fields = msgspec.structs.asdict(
                msgspec.json.decode(body, type=add_token_field(response_type))
            )
            return Envelope(fields.pop("token"), decoded_response=response_type(**fields))
    try:
        return msgspec.json.decode(body, type=Envelope)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return Envelope()
