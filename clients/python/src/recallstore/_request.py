"""A request in the form that all of its attempts share, and the meaning of their results."""

from collections.abc import Sequence

import msgspec

from recallstore._endpoint import UNAVAILABLE
from recallstore._health import RequestClass
from recallstore._responses import Envelope, ErrorDetail
from recallstore._retry import WriteAttempts
from recallstore._settings import Address
from recallstore._steps import Headers, NoResponse, Response

Answer = tuple[Envelope, bytes]


class Request(msgspec.Struct):
    method: bytes
    target: str
    assistant: str = ""
    """Selects the replica within a region."""
    body: bytes | None = None
    headers: Headers = msgspec.field(default_factory=list)
    write: WriteAttempts | None = None
    is_long: bool = False
    requires_new_time_sample: bool = False
    """For a write whose receipt would not show that its timestamp precedes an earlier write."""
    replaced_ids: Sequence[str] = ()
    """The ids of its puts and deletes."""
    updated_ids: Sequence[str] = ()
    is_erase: bool = False

    def build_repeat(self) -> "Request":
        """Returns the same write, with its key, timestamp and token, for another call."""
        assert self.write
        return msgspec.structs.replace(self, write=self.write.build_repeat())

    def get_class(self) -> RequestClass:
        # Replicas before 0.4.0 ignore the time of an opaque key, so a stall must not copy it.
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
        try:
            envelope = msgspec.json.decode(result.body, type=Envelope)
        except (msgspec.DecodeError, UnicodeDecodeError):
            envelope = Envelope()
        # With another attempt in doubt, a write ends as unknown and keeps its token, so that the
        # next call reports a 410.
        is_in_doubt = self.write is not None and self.write.in_doubt_count > 1
        has_answer = envelope.token and self is not TIME_REQUEST
        if has_answer and result.status in ((200,) if is_in_doubt else (200, 404, 410)):
            return envelope, result.body
        # The error page of a proxy does not prove that the replica refused the request.
        message = f"invalid response with HTTP status {result.status} from {address.url}"
        return envelope.error or ErrorDetail(UNAVAILABLE, message, "unknown", True)


TIME_REQUEST = Request(b"GET", "/v1/status")
