"""The puts whose calls ended with an attempt in doubt.

Such an attempt starts a generation of its id, which overrides every update of the previous one,
even a later update. So the client repeats the write before it updates that id.
It never repeats a delete, which would remove the updates that others have made since. So if the
put shares its batch with a delete, the update fails instead. It also fails after a delete by
filter, since the repeat could create a match.
"""

import re
import zlib
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from recallstore._locks import ProcessLocalLock
from recallstore._request import Request
from recallstore._retry import KEY_PREFIX
from recallstore._token import SessionToken

# The least time for which replicas accept a key.
KEY_LIFETIME_S = 3600.0
MAX_BYTES = 64 << 20
# An estimate of the memory that a write needs in addition to its body.
OVERHEAD_BYTES = 1 << 10
# An exported token names this many of the latest puts.
MAX_TOKEN_PART_COUNT = 32
# A write with more puts gets one part for all ids of its assistant.
MAX_NAMED_ID_COUNT = 8
GENERATED_KEY = re.compile(rf"{re.escape(KEY_PREFIX)}\d+\.([0-9a-f]{{32}})")


@dataclass(eq=False)
class UnresolvedWrite:
    request: Request
    session_token: SessionToken
    recorded_at: float
    precedes_filter_delete: bool = False

    def is_repeatable(self) -> bool:
        return not (self.request.has_delete or self.precedes_filter_delete)

    def count_bytes(self) -> int:
        return len(self.request.body or b"") + OVERHEAD_BYTES

    def build_token_parts(self) -> list[bytes]:
        """Returns the parts that make a replica look for this write before it updates its ids."""
        assert self.request.write
        assistant, ids = self.request.assistant, self.request.put_ids
        prefix = b"AA~%d~" % self.request.write.timestamp_ns
        if len(ids) <= MAX_NAMED_ID_COUNT:
            return [b"%s%d" % (prefix, zlib.crc32(f"{assistant}\0{id}".encode())) for id in ids]
        # With the nonce, a replica that holds the write updates the other ids without a wait.
        match = GENERATED_KEY.fullmatch(self.request.write.key)
        suffix = f"~{match[1]}".encode() if match else b""
        return [b"%s%d%s" % (prefix, zlib.crc32(assistant.encode()), suffix)]

    def has_same_key(self, request: Request) -> bool:
        assert self.request.write
        assert request.write
        return self.request.write.key == request.write.key

    def is_superseded_by(self, request: Request) -> bool:
        assert self.request.write
        assert request.write
        return self.request.write.timestamp_ns <= request.write.timestamp_ns


class UnresolvedWrites:
    def __init__(self, monotonic_clock: Callable[[], float]) -> None:
        self._monotonic_clock = monotonic_clock
        self._latest: dict[str, dict[str, UnresolvedWrite]] = {}
        """The latest write of each id, by assistant. It supersedes the earlier ones."""
        self._expiry_queue: deque[UnresolvedWrite] = deque()
        """Oldest first. It includes resolved writes."""
        self._byte_count = 0
        self._lock = ProcessLocalLock()

    def find_write(self, update: Request) -> UnresolvedWrite | None:
        """Returns a write that would override `update`."""
        with self._lock:
            self._evict_writes()
            by_id = self._latest.get(update.assistant, {})
            writes = filter(None, map(by_id.get, update.updated_ids))
            return next((write for write in writes if not write.has_same_key(update)), None)

    def list_token_parts(self, session_token: SessionToken) -> list[bytes]:
        """Returns the parts that protect the updates of a client that continues the session."""
        with self._lock:
            self._evict_writes()
            writes = {write for by_id in self._latest.values() for write in by_id.values()}
        own = (write for write in writes if write.session_token is session_token)
        ordered = sorted(own, key=lambda write: write.recorded_at)
        parts = [part for write in ordered for part in write.build_token_parts()]
        return parts[-MAX_TOKEN_PART_COUNT:]

    def record_write(self, request: Request, session_token: SessionToken) -> None:
        write = UnresolvedWrite(request, session_token, self._monotonic_clock())
        with self._lock:
            # Both a cancelled coroutine and its thread report the write.
            if request.is_recorded:
                return
            request.is_recorded = True
            by_id = self._latest.setdefault(request.assistant, {})
            for id in request.put_ids:
                if id not in by_id or by_id[id].is_superseded_by(request):
                    by_id[id] = write
            self._byte_count += write.count_bytes()
            self._expiry_queue.append(write)
            self._evict_writes()

    def record_filter_delete(self, assistant: str) -> None:
        with self._lock:
            for write in self._latest.get(assistant, {}).values():
                write.precedes_filter_delete = True

    def record_acknowledgement(self, request: Request) -> None:
        with self._lock:
            self._remove_matches(request, lambda write: write.is_superseded_by(request))

    def remove_write(self, write: UnresolvedWrite) -> None:
        with self._lock:
            self._remove_write(write)

    def _evict_writes(self) -> None:
        queue, expired_before = self._expiry_queue, self._monotonic_clock() - KEY_LIFETIME_S
        while queue and (self._byte_count > MAX_BYTES or queue[0].recorded_at < expired_before):
            self._byte_count -= queue[0].count_bytes()
            self._remove_write(queue.popleft())

    def _remove_write(self, write: UnresolvedWrite) -> None:
        self._remove_matches(write.request, lambda other: other is write)

    def _remove_matches(
        self, request: Request, is_match: Callable[[UnresolvedWrite], bool]
    ) -> None:
        """Removes the writes that `is_match` accepts from the ids that `request` replaces."""
        if (by_id := self._latest.get(request.assistant)) is None:
            return
        for id in list(by_id) if request.is_erase else request.replaced_ids:
            if id in by_id and is_match(by_id[id]):
                del by_id[id]
        if not by_id:
            del self._latest[request.assistant]
