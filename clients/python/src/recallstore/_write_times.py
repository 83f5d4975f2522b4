"""Orders further writes at the time of an acknowledged one, whenever they arrive."""

import dataclasses
import secrets
from contextvars import ContextVar

from recallstore._clock import TIMESTAMP_STEP_NS
from recallstore._retry import generate_key


@dataclasses.dataclass(frozen=True)
class WriteTime:
    timestamp_ns: int
    token: str
    """The session's token before the write. With a later one, a replica would refuse the time."""

    def generate_key(self, *, is_put: bool) -> str:
        # A replica refuses a put with the exact time of another request's put of that id.
        offset_ns = secrets.randbelow(TIMESTAMP_STEP_NS) if is_put else 0
        return generate_key(self.timestamp_ns + offset_ns)


last_write_time: ContextVar[WriteTime] = ContextVar("last_write_time")
