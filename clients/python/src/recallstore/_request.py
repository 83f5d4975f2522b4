"""A request in the form that all of its attempts share, and the meaning of their results."""

import contextlib
import os
from collections.abc import Sequence
from typing import Any

import msgspec

from recallstore._endpoint import UNAVAILABLE
from recallstore._health import RequestClass
from recallstore._responses import Envelope, ErrorDetail, WatermarkReport, decode_envelope
from recallstore._retry import WriteAttempts
from recallstore._settings import Address
from recallstore._steps import Headers, NoResponse, Response
from recallstore._token import (
    MAX_TOKEN_BYTES,
    ROOT_SHARD_ID,
    Parts,
    are_related,
    build_token_headers,
    count_bytes,
    fits_in_body,
)

Answer = tuple[Envelope, bytes]
ShardWatermarks = dict[str, dict[str, int]]
SCAN_PATHS = ("/v1/search", "/v1/list", "/v1/count")
SIZE_ERROR_CODES = {413: "body_too_large", 431: "invalid_request"}


class Request(msgspec.Struct):
    method: bytes
    target: str
    assistant: str = ""
    """Selects the shard, and the replica within a region."""
    body: bytes | None = None
    headers: Headers = msgspec.field(default_factory=list)
    write: WriteAttempts | None = None
    is_long: bool = False
    is_prefix: bool = False
    """Whether `assistant` is only the start of the names that the request concerns."""
    requires_new_time_sample: bool = False
    """For a write whose receipt would not show that its timestamp precedes an earlier write."""
    replaced_ids: Sequence[str] = ()
    """The ids of its puts and deletes."""
    put_ids: Sequence[str] = ()
    updated_ids: Sequence[str] = ()
    is_erase: bool = False
    is_filter_delete: bool = False
    has_delete: bool = False
    is_recorded: bool = False
    """Whether it has been recorded as an unresolved write."""
    min_watermarks: ShardWatermarks | None = None
    """A successful response without one of its shard's entries counts as a refusal."""
    response_type: type[Any] | None = None
    """The type of a successful response, which is then decoded together with its token."""
    tokenless_type: type[msgspec.Struct] | None = None
    """The type of the response, if that has no token."""
    token_parts: Parts = ()
    """The session's token at the start of the call, from which `sent_parts` are selected."""
    sent_parts: Parts = ()
    sends_all_parts: bool = False
    request_id: str = msgspec.field(default_factory=lambda: os.urandom(8).hex())
    """The `X-Request-Id` of all attempts."""

    def encode_token(self) -> tuple[Headers, bytes | None]:
        """Returns the headers for `sent_parts`, and the body, which can take those of a scan."""
        if self.body and self._is_scan() and count_bytes(self.sent_parts) > MAX_TOKEN_BYTES:
            token = msgspec.json.encode(b",".join(self.sent_parts).decode())
            return [], self.body.removesuffix(b"}") + b',"token":' + token + b"}"
        return build_token_headers(self.sent_parts), self.body

    def can_send_unmerged(self, parts: Parts) -> bool:
        """Whether the body can take all of `parts`. The response then has them merged."""
        return self._is_scan() and fits_in_body(parts)

    def _is_scan(self) -> bool:
        return self.target.startswith(SCAN_PATHS)

    def build_repeat(self) -> "Request":
        """Returns the same write, with its key, timestamp and token, for another call."""
        assert self.write
        # A cut-off region could not confirm a copy in another region.
        headers = [header for header in self.headers if header[0] != b"Recall-Durability"]
        return msgspec.structs.replace(self, headers=headers, write=self.write.build_repeat())

    def get_class(self) -> RequestClass:
        # The attempts of an opaque key have different ETags, so a short stall must not hedge it.
        if self.is_long or (self.write and self.write.has_opaque_key()):
            return RequestClass.LONG
        return RequestClass.WRITE if self.write else RequestClass.READ

    def is_in_doubt(self) -> bool:
        return self.write is not None and self.write.in_doubt_count > 0

    def parse_result(self, address: Address, result: Response | NoResponse) -> Answer | ErrorDetail:
        if isinstance(result, NoResponse):
            summary = "no response from" if result.was_sent else "cannot connect to"
            message = f"{summary} {address.url}: {result.cause}"
            outcome = "unknown" if result.was_sent else "refused"
            return ErrorDetail(UNAVAILABLE, message, outcome, True)
        # A refusal has the time too, so a key that may not read the status can write.
        if self is TIME_REQUEST and result.parse_integer_header(b"recall-time") is not None:
            return Envelope(), b""
        if self.tokenless_type:
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                msgspec.json.decode(result.body, type=self.tokenless_type)
                return Envelope(shard_id=get_answering_shard_id(result)), result.body
        response_type = self.response_type if result.status == 200 else None
        envelope = decode_envelope(result.body, response_type)
        if envelope.error:
            envelope.error.owners = envelope.shards
            envelope.error.is_forwarded = bool(result.find_header(b"recall-forwarded"))
        # With another attempt in doubt, a write ends as unknown and keeps its token, so that the
        # next call reports a 410.
        is_in_doubt = self.write is not None and self.write.in_doubt_count > 1
        if envelope.token and result.status in ((200,) if is_in_doubt else (200, 404, 410)):
            if result.status == 200 and self._is_below_min_watermarks(result):
                message = f"{address.url} lacks entries that other members hold"
                return ErrorDetail("behind_token", message, "refused", True)
            return envelope, result.body
        if envelope.error is None and (code := SIZE_ERROR_CODES.get(result.status)):
            message = f"{address.url} refused the request's size with HTTP status {result.status}"
            return ErrorDetail(code, message, "refused", False)
        # Another error page of a proxy does not prove that the replica refused the request.
        message = f"invalid response with HTTP status {result.status} from {address.url}"
        return envelope.error or ErrorDetail(UNAVAILABLE, message, "unknown", True)

    def _is_below_min_watermarks(self, response: Response) -> bool:
        if not self.min_watermarks:
            return False
        report = msgspec.json.decode(response.body, type=WatermarkReport)
        watermarks = report.shard_watermarks or {get_answering_shard_id(response): report.watermark}
        return any(
            held.get(origin, 0) < last
            for shard_id, held in watermarks.items()
            for other_id, required in self.min_watermarks.items()
            if are_related(shard_id, other_id)
            for origin, last in required.items()
        )


def get_answering_shard_id(response: Response) -> str:
    return response.find_header(b"recall-shard").decode("latin-1") or ROOT_SHARD_ID


TIME_REQUEST = Request(b"GET", "/v1/status")
