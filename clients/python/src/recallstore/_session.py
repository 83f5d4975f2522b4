"""The operations on memories, written once as steps for both clients."""

import functools
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Generic, Literal, Unpack

import msgspec
from msgspec import UNSET, UnsetType

from recallstore._cancellation import call_on_cancellation
from recallstore._dispatch import Dispatcher
from recallstore._endpoint import UNAVAILABLE
from recallstore._errors import (
    RefusedError,
    SessionWriteLostError,
    UnavailableError,
    UnknownOutcomeError,
)
from recallstore._inputs import (
    Add,
    BatchOperation,
    Delete,
    Durability,
    Embedding,
    JsonObject,
    Prefix,
    Put,
    Scope,
    Update,
    WriteOptions,
    encode_body,
    encode_embedding,
    encode_fields,
    encode_header,
)
from recallstore._limits import MAX_K
from recallstore._partial_writes import record_lost_write, record_write
from recallstore._request import Answer, Request, ShardWatermarks
from recallstore._responses import (
    AssistantPage,
    BatchResponse,
    Conflict,
    ConflictPage,
    CountResponse,
    Deletion,
    EraseReceipt,
    Memory,
    MemoryPage,
    Receipt,
    SearchResponse,
    Trace,
    attach_request_id,
)
from recallstore._retry import WriteAttempts, generate_key
from recallstore._steps import Steps, T
from recallstore._targets import build_target, check_name
from recallstore._token import (
    Parts,
    SessionToken,
    find_latest_timestamp,
    replace_parts,
    select_parts_to_merge,
)
from recallstore._unresolved import UnresolvedWrite
from recallstore._write_times import WriteTime, last_write_time

PAGE_SIZE = 500
LONG_BODY_BYTES = 64 << 10
MEMORY_PATH = "/memories/{id}"


@dataclass(frozen=True)
class Page(Generic[T]):
    items: list[T]
    fetch_next: "Callable[[], Steps[Page[T]]] | None"


@dataclass(frozen=True)
class Session:
    dispatcher: Dispatcher
    token: SessionToken
    durability: Durability
    reads_for_update: bool = False
    """Whether a read waits for all that the session was returned, as an update does."""
    min_watermarks: ShardWatermarks | None = None
    """Further entries that a read waits for."""
    requires_new_time_sample: bool = False
    """Whether every write first fetches the replicas' time."""

    def add_memory(
        self,
        assistant: str,
        text: str,
        *,
        metadata: JsonObject | None = None,
        embedding: Embedding | UnsetType | None = UNSET,
        created_at: datetime | None = None,
        updated_at: datetime | None = None,
        expires_at: datetime | None = None,
        **options: Unpack[WriteOptions],
    ) -> Steps[Receipt]:
        """Stores a memory under a generated id.

        Without `embedding` and the client's `embed`, the replica hashes the words of `text`. `None`
        stores no embedding.
        """
        operation = Add(
            text,
            metadata=metadata,
            embedding=embedding,
            created_at=created_at,
            updated_at=updated_at,
            expires_at=expires_at,
        )
        request = build_request(b"POST", assistant, "/memories", encode_fields(operation))
        return self._send_write(request, Receipt, **options)

    def put_memory(
        self,
        assistant: str,
        id: str,
        text: str,
        *,
        metadata: JsonObject | None = None,
        embedding: Embedding | UnsetType | None = UNSET,
        created_at: datetime | None = None,
        updated_at: datetime | None = None,
        expires_at: datetime | None = None,
        if_match: str | None = None,
        **options: Unpack[WriteOptions],
    ) -> Steps[Receipt]:
        """Creates or replaces the memory `id`. With `if_match` (an ETag or `*`), only replaces."""
        operation = Put(
            id,
            text,
            metadata=metadata,
            embedding=embedding,
            created_at=created_at,
            updated_at=updated_at,
            expires_at=expires_at,
        )
        if if_match is None:
            return (yield from self._send_operation(assistant, operation, **options))
        body = encode_fields(operation)
        body.pop("id", None)
        # A proxy may repeat a PUT on another replica, so this uses the equivalent POST route.
        request = build_request(b"POST", assistant, MEMORY_PATH + "/put", body, id)
        request.updated_ids = [id]
        request.headers.append((b"If-Match", encode_header("if_match", if_match)))
        return (yield from self._send_write(request, Receipt, **options))

    def update_memory(
        self,
        assistant: str,
        id: str,
        *,
        text: str | None = None,
        metadata: JsonObject | None = None,
        metadata_patch: JsonObject | None = None,
        embedding: Embedding | UnsetType | None = UNSET,
        expires_at: datetime | UnsetType | None = UNSET,
        if_match: str | None = None,
        **options: Unpack[WriteOptions],
    ) -> Steps[Receipt]:
        """Replaces the given fields of an existing memory, if its ETag is `if_match`.

        `metadata_patch` sets only its own top-level keys, and removes those that are `None`.
        `expires_at=None` makes the memory permanent.
        """
        # Unlike PATCH, a batch does not require an ETag.
        operation = Update(
            id,
            text=text,
            metadata=metadata,
            metadata_patch=metadata_patch,
            embedding=embedding,
            expires_at=expires_at,
            if_match=if_match,
        )
        (receipt,) = yield from self.write_batch(assistant, [operation], **options)
        return receipt

    def delete_memory(
        self, assistant: str, id: str, **options: Unpack[WriteOptions]
    ) -> Steps[Receipt]:
        """Deletes the memory `id`. Succeeds also if it is absent."""
        return self._send_operation(assistant, Delete(id), **options)

    def write_batch(
        self, assistant: str, operations: Iterable[BatchOperation], **options: Unpack[WriteOptions]
    ) -> Steps[list[Receipt]]:
        """Applies up to 1,000 `operations` atomically, in order."""
        if not (encoded := [{"op": each.op, **encode_fields(each)} for each in operations]):
            return []
        request = build_request(b"POST", assistant, "/batch", {"operations": encoded})
        request.replaced_ids = select_ids(encoded, "put", "delete")
        request.put_ids = select_ids(encoded, "put")
        request.updated_ids = select_ids(encoded, "update")
        request.has_delete = bool(select_ids(encoded, "delete"))
        return (yield from self._send_write(request, BatchResponse, **options)).receipts

    def delete_matching(
        self,
        assistant: str,
        filter: JsonObject,
        *,
        dry_run: bool = False,
        **options: Unpack[WriteOptions],
    ) -> Steps[Deletion]:
        """Deletes up to 10,000 matches of `filter` atomically. Repeat it while `has_more`.

        With `dry_run`, it only counts all matches, and `options` do not apply.
        """
        if dry_run:
            body = {"filter": filter, "dry_run": True}
            request = build_request(b"POST", assistant, "/delete", body)
            request.is_long = True
            return self._send_request(request, Deletion)
        request = build_request(b"POST", assistant, "/delete", {"filter": filter})
        request.is_filter_delete = request.is_long = request.requires_new_time_sample = True
        return self._send_write(request, Deletion, **options)

    def erase_assistant(
        self, assistant: str, **options: Unpack[WriteOptions]
    ) -> Steps[EraseReceipt]:
        """Deletes all memories of `assistant` that were written before, in any region."""
        request = build_request(b"POST", assistant, "/erase", {"assistant": assistant})
        request.is_erase = request.requires_new_time_sample = True
        return self._send_write(request, EraseReceipt, **options)

    def get_memory(
        self, assistant: str, id: str, *, include_embedding: bool = False
    ) -> Steps[Memory | None]:
        """Returns the memory `id`, or `None` if it is absent."""
        query = {"include_embedding": "true"} if include_embedding else {}
        request = build_request(b"GET", assistant, MEMORY_PATH, None, id, **query)
        return self._send_lookup(request, Memory)

    def trace_memory(self, assistant: str, id: str) -> Steps[Trace | None]:
        """Returns the log entries of the memory `id`, or `None` if it was never written."""
        request = build_request(b"GET", assistant, MEMORY_PATH + "/trace", id=id)
        return self._send_lookup(request, Trace)

    def search_memories(
        self,
        scope: Scope,
        text: str | None = None,
        *,
        embedding: Embedding | None = None,
        keywords: str | None = None,
        vector_weight: float | None = None,
        k: int = 10,
        filter: JsonObject | None = None,
        min_score: float | None = None,
        include_embedding: bool = False,
    ) -> Steps[SearchResponse]:
        """Finds the `k` matches of `filter` that rank best.

        `keywords` ranks by BM25. `text` or `embedding` ranks by cosine similarity. With both, the
        score is `vector_weight` (0.3) times the cosine plus the rest times the keyword score.
        """
        body = {
            "text": text,
            "embedding": None if embedding is None else encode_embedding(embedding),
            "keywords": keywords,
            "vector_weight": vector_weight,
            "k": k,
            "filter": filter,
            "min_score": min_score,
            "include_embedding": include_embedding,
        }
        return self._send_request(build_scan_request(scope, "/search", body), SearchResponse)

    def list_memories(
        self,
        scope: Scope,
        *,
        filter: JsonObject | None = None,
        order: Literal["id", "newest"] = "id",
        limit: int | None = None,
        include_embedding: bool = False,
        page_size: int = PAGE_SIZE,
    ) -> Steps[Page[Memory]]:
        """Iterates over the matches of `filter`: all, or the first `limit`."""
        if limit is not None and limit < 0:
            raise ValueError(f"limit is {limit}, but must not be negative")
        body = {"filter": filter, "order": order, "include_embedding": include_embedding}

        def fetch_page(cursor: str | None, listed_count: int) -> Steps[Page[Memory]]:
            if listed_count == limit:
                return Page([], None)
            count = page_size if limit is None else min(page_size, limit - listed_count)
            request = build_scan_request(scope, "/list", {**body, "limit": count, "cursor": cursor})
            request.is_long |= count > MAX_K
            page = yield from self._send_request(request, MemoryPage)
            listed_count += len(page.memories)
            fetch_next = functools.partial(fetch_page, page.next_cursor, listed_count)
            return Page(page.memories, fetch_next if page.next_cursor else None)

        return fetch_page(None, 0)

    def count_memories(self, scope: Scope, *, filter: JsonObject | None = None) -> Steps[int]:
        """Returns the exact number of matches of `filter`."""
        request = build_scan_request(scope, "/count", {"filter": filter})
        response = yield from self._send_request(request, CountResponse)
        return response.count

    def list_assistants(self, prefix: str = "", *, page_size: int = PAGE_SIZE) -> Steps[Page[str]]:
        """Iterates over the assistants that start with `prefix` and have a live memory."""
        query = {"prefix": prefix, "limit": f"{page_size:d}"}

        def fetch_page(cursor: str) -> Steps[Page[str]]:
            target = build_target("/v1/assistants", {}, **query, cursor=cursor)
            request = Request(b"GET", target, prefix, is_long=True, is_prefix=True)
            page = yield from self._send_request(request, AssistantPage)
            if page.next_cursor is None:
                return Page(page.assistants, None)
            return Page(page.assistants, functools.partial(fetch_page, page.next_cursor))

        return fetch_page("")

    def list_conflicts(
        self, assistant: str | None = None, *, page_size: int = PAGE_SIZE
    ) -> Steps[Page[Conflict]]:
        """Iterates over the recent writes that lost to concurrent ones, by default everywhere."""
        # A replica treats an empty parameter as absent.
        if assistant == "":
            raise ValueError("assistant is empty, but must be a name or None")
        query = {"assistant": assistant or "", "limit": f"{page_size:d}"}

        def fetch_page(cursor: str) -> Steps[Page[Conflict]]:
            target = build_target("/v1/conflicts", {}, **query, cursor=cursor)
            request = Request(b"GET", target, assistant or "", is_long=True)
            page = yield from self._send_request(request, ConflictPage)
            if page.next_cursor is None:
                return Page(page.conflicts, None)
            return Page(page.conflicts, functools.partial(fetch_page, page.next_cursor))

        return fetch_page("")

    def export_token(self) -> str:
        unknown_puts = self.dispatcher.unresolved_writes.list_token_parts(self.token)
        return b",".join((*self.token.parts, *unknown_puts)).decode()

    def create_idempotency_key(self) -> Steps[str]:
        """Returns a key for the session's next write, which is ordered as if it were made now."""
        yield from self.dispatcher.synchronize_clock(self.dispatcher.clock(), True)
        return generate_key(self._draw_timestamp(find_latest_timestamp(self.token.parts)))

    def _draw_timestamp(
        self, token_timestamp_ns: int, required_timestamp: str | None = None
    ) -> int:
        previous_ns = self.token.drawn_timestamp_ns
        clock = self.dispatcher.server_clock
        timestamp_ns = int(
            required_timestamp or clock.draw_timestamp(token_timestamp_ns, previous_ns)
        )
        self.token.drawn_timestamp_ns = timestamp_ns
        return timestamp_ns

    def _send_operation(
        self, assistant: str, operation: Put | Delete, **options: Unpack[WriteOptions]
    ) -> Steps[Receipt]:
        """Sends a batch of one, which is a POST.

        A proxy may repeat a PUT or DELETE on another replica, whose refusal would hide that the
        first one has committed it.
        """
        check_name("id", operation.id)
        (receipt,) = yield from self.write_batch(assistant, [operation], **options)
        return receipt

    def _send_write(
        self,
        request: Request,
        response_type: type[T],
        *,
        idempotency_key: str | None = None,
        durability: Durability | None = None,
    ) -> Steps[T]:
        request.write = WriteAttempts(idempotency_key, self._draw_timestamp)
        request.requires_new_time_sample |= self.requires_new_time_sample
        if (durability := durability or self.durability) != "replica":
            request.headers.append((b"Recall-Durability", encode_header("durability", durability)))
            request.is_long = True
        started_at = self.dispatcher.clock()
        unresolved_writes = self.dispatcher.unresolved_writes
        while write := unresolved_writes.find_write(request):
            yield from self._resolve_write(write, started_at)
            unresolved_writes.remove_write(write)

        def record_unknown_outcome() -> None:
            if request.put_ids and request.is_in_doubt():
                unresolved_writes.record_write(request, self.token)
            elif request.is_filter_delete and request.is_in_doubt():
                unresolved_writes.record_filter_delete(request.assistant)

        previous_token = b",".join(self.token.parts).decode()
        try:
            with call_on_cancellation(record_unknown_outcome):
                response = yield from self._send_request(request, response_type, started_at)
        except RefusedError:
            raise
        except BaseException:
            record_unknown_outcome()
            if request.is_in_doubt():
                record_write(is_acknowledged=False)
            raise
        if request.is_filter_delete:
            unresolved_writes.record_filter_delete(request.assistant)
        unresolved_writes.record_acknowledgement(request)
        record_write(is_acknowledged=True)
        last_write_time.set(WriteTime(request.write.timestamp_ns, previous_token))
        return response

    def _resolve_write(self, write: UnresolvedWrite, started_at: float) -> Steps[None]:
        """Repeats `write`, and raises `UnavailableError` if its outcome stays unknown."""
        repeat = write.request.build_repeat()
        if not write.is_repeatable() and repeat.write:
            raise UnavailableError(
                "the update was not sent, because a write with a put of its id has an unknown "
                f"outcome; repeat that write with idempotency_key {repeat.write.key!r}, "
                "or put the memory again",
                UNAVAILABLE,
            )
        try:
            envelope, _ = yield from self.dispatcher.dispatch_request(repeat, started_at)
        except (UnavailableError, UnknownOutcomeError) as error:
            raise UnavailableError(
                "the update was not sent, because an earlier put of its id has an "
                f"unknown outcome, and its repeat failed: {error}",
                error.code if isinstance(error, UnavailableError) else UNAVAILABLE,
            ) from error
        except RefusedError:
            return  # The write is invalid, so no further repeat would succeed.
        if envelope.token and not envelope.error:
            # The updates of both sessions must wait for the write from now on.
            for token in (write.session_token, self.token):
                token.merge_response((), envelope.token.encode())

    def _send_request(
        self, request: Request, response_type: type[T], started_at: float | None = None
    ) -> Steps[T]:
        response = yield from self._send_lookup(request, response_type, started_at)
        assert response is not None, "only a get or a trace reports an absent memory"
        return response

    def _send_lookup(
        self, request: Request, response_type: type[T], started_at: float | None = None
    ) -> Steps[T | None]:
        if started_at is None:
            started_at = self.dispatcher.clock()
        if self.reads_for_update and not request.write:
            request.headers.append((b"Recall-Read-For-Update", b"true"))
            if self.min_watermarks:
                request.min_watermarks = self.min_watermarks
                request.target += ("&" if "?" in request.target else "?") + "full_watermark=true"
        parts = self.token.parts
        # Only a replica can merge parts, and every API key may make this request.
        while not request.can_send_unmerged(parts) and (
            merged_parts := select_parts_to_merge(parts)
        ):
            target = build_target("/v1/assistants", {}, prefix=request.assistant, limit="1")
            merge = Request(b"GET", target, request.assistant, is_long=True, sends_all_parts=True)
            envelope, _ = yield from self._send_with_token(merge, merged_parts, started_at)
            assert envelope.token is not None
            previous_count = len(parts)
            parts = replace_parts(parts, merged_parts, envelope.token.encode())
            if len(parts) >= previous_count:
                break  # A replica returns the invalid parts of other shards unmerged.
        request.response_type = response_type
        envelope, body = yield from self._send_with_token(request, parts, started_at)
        response: T | None = envelope.decoded_response
        if not isinstance(response, response_type):
            response = None if envelope.error else msgspec.json.decode(body, type=response_type)
        attach_request_id(response, request.request_id)
        return response

    def _send_with_token(self, request: Request, parts: Parts, started_at: float) -> Steps[Answer]:
        request.token_parts = parts
        if request.write:
            request.write.token_timestamp_ns = find_latest_timestamp(parts)
        try:
            envelope, body = yield from self.dispatcher.dispatch_request(request, started_at)
        except RefusedError as error:
            # The caller is told once, as after a new token key, and a new session begins.
            if error.code == "invalid_token":
                self.token.discard_parts(parts)
            raise
        assert envelope.token is not None
        self.token.merge_response(request.sent_parts, envelope.token.encode())
        if envelope.error and envelope.error.code == "session_write_lost":
            loss = SessionWriteLostError(envelope.error.message, envelope.error.code)
            loss.request_id = request.request_id
            record_lost_write(loss)
            raise loss
        return envelope, body


def select_ids(operations: list[dict[str, Any]], *kinds: str) -> list[str]:
    """Leaves out each id that is no string, for which a replica refuses the batch."""
    ids = (operation.get("id") for operation in operations if operation["op"] in kinds)
    return [id for id in ids if isinstance(id, str)]


def build_request(
    method: bytes,
    assistant: str,
    path: str,
    body: JsonObject | None = None,
    id: str | UnsetType = UNSET,
    **query: str,
) -> Request:
    segments = {"assistant": assistant} if id is UNSET else {"assistant": assistant, "id": id}
    target = build_target("/v1/assistants/{assistant}" + path, segments, **query)
    if body is None:
        return Request(method, target, assistant)
    content = encode_body(body)
    return Request(method, target, assistant, content, is_long=len(content) > LONG_BODY_BYTES)


def build_scan_request(scope: Scope, path: str, fields: JsonObject) -> Request:
    body: dict[str, Any] = {name: value for name, value in fields.items() if value is not None}
    if isinstance(scope, str):
        return build_request(b"POST", scope, path, body)
    if not isinstance(scope, Prefix):
        return Request(b"POST", "/v1" + path, body=encode_body(body | {"assistants": list(scope)}))
    body |= {"assistant_prefix": scope.text} if scope.text != "" else {"assistants": "all"}
    return Request(
        b"POST", "/v1" + path, scope.text, encode_body(body), is_long=True, is_prefix=True
    )
