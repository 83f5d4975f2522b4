"""A session's token, kept complete under concurrent requests."""

import base64
import binascii
import bisect
import collections
import functools
import itertools
import re
from collections.abc import Collection, Iterable

from recallstore._inputs import encode_header
from recallstore._locks import ProcessLocalLock
from recallstore._steps import Headers

# By default, nginx accepts four buffers of 8 KiB for the headers, and no line that exceeds one.
MAX_LINE_BYTES = 2000
# Half of the limit for all headers of a request.
MAX_TOKEN_BYTES = 16 << 10
# The limit of a scan's field `token`, less the placeholders of 512 shards.
MAX_BODY_TOKEN_BYTES = (1 << 20) - (16 << 10)
# A request sends this much of the parts that it is not known to need.
MAX_RECENT_PARTS_BYTES = 6000
# Each request examines all parts of its session, and few of them have changed since the last one.
CACHED_PART_COUNT = 4096
ROOT_SHARD_ID = "s"
SHARD_SUFFIX = re.compile(rb"\.(s[01]{0,32})\Z")

Parts = tuple[bytes, ...]


class SessionToken:
    """A list of parts, the most recently changed one last. Each part belongs to one shard.

    Concurrent requests return parts of which none includes the others, and which a replica merges.
    A response replaces the parts that its request sent, so the remaining parts of a shard come from
    requests that were all in flight at one instant. They are at most `max_concurrency`.
    """

    def __init__(self, text: str = "") -> None:
        parts = (encode_header("token", part.strip()) for part in text.split(",") if part.strip())
        self.parts: Parts = tuple(dict.fromkeys(parts))
        if placeholder := next(filter(is_placeholder, self.parts), None):
            raise ValueError(
                f"token has the placeholder {placeholder.decode()!r} instead of that shard's part; "
                "use the text of client.token"
            )
        self.drawn_timestamp_ns = 0
        """That of the session's latest key, which no token has if the write is unacknowledged."""
        self._lock = ProcessLocalLock()

    def merge_response(self, sent_parts: Parts, received: bytes) -> None:
        with self._lock:
            self.parts = replace_parts(self.parts, sent_parts, received)

    def discard_parts(self, refused_parts: Parts) -> None:
        with self._lock:
            self.parts = tuple(part for part in self.parts if part not in refused_parts)


def replace_parts(parts: Parts, sent_parts: Parts, received: bytes) -> Parts:
    """Applies a response's token to `parts`.

    A part that came back unchanged is not added, since another response may have replaced it.
    """
    sent, received_parts = set(sent_parts), received.split(b",")
    added = [part for part in received_parts if part not in sent and not is_placeholder(part)]
    removed = sent.difference(received_parts).union(added)
    return (*[part for part in parts if part not in removed], *added)


@functools.lru_cache(CACHED_PART_COUNT)
def is_placeholder(part: bytes) -> bool:
    """The placeholder `.ID` stands for the parts of a shard that a request does not send."""
    return SHARD_SUFFIX.match(part) is not None


@functools.lru_cache(CACHED_PART_COUNT)
def get_shard_id(part: bytes) -> str:
    suffix = SHARD_SUFFIX.match(part, part.rfind(b"."))
    return suffix[1].decode() if suffix else ROOT_SHARD_ID


def are_related(first_id: str, second_id: str) -> bool:
    """Whether two shards are the same one, or one was split from the other."""
    return first_id.startswith(second_id) or second_id.startswith(first_id)


def count_bytes(parts: Iterable[bytes]) -> int:
    return sum(len(part) + 1 for part in parts)


def fits_in_body(parts: Parts) -> bool:
    """Whether a scan can send `parts`. A replica passes those of each shard on in a header."""
    byte_counts = collections.Counter[str]()
    for part in parts:
        byte_counts[get_shard_id(part)] += len(part) + 1
    # That header also has the parts of the shard with the latest timestamp.
    return byte_counts.total() <= MAX_BODY_TOKEN_BYTES and all(
        byte_count <= MAX_TOKEN_BYTES // 2 for byte_count in byte_counts.values()
    )


def select_parts(parts: Parts, required_ids: Collection[str]) -> Parts:
    """Returns the parts of `required_ids`, the latest, the most recent others, and placeholders."""
    if count_bytes(parts) <= MAX_RECENT_PARTS_BYTES:
        return parts
    groups = collections.defaultdict(list)
    for part in reversed(parts):
        groups[get_shard_id(part)].append(part)
    # The latest part advances the clock of any shard.
    first_ids = {*required_ids, get_shard_id(max(parts, key=decode_timestamp))}
    selected, byte_count = [], 0
    for shard_id in sorted(groups, key=lambda shard_id: shard_id not in first_ids):
        byte_count += count_bytes(groups[shard_id])
        if shard_id in first_ids or byte_count <= MAX_RECENT_PARTS_BYTES:
            selected += groups[shard_id]
        else:
            selected.append(f".{shard_id}".encode())
    return tuple(selected)


def select_shard_parts(parts: Parts, shard_id: str) -> Parts:
    """Returns the parts for a member of `shard_id`: the related ones, and the latest."""
    if len(parts) <= 1:
        return parts
    latest = max(parts, key=decode_timestamp)
    return tuple(
        each for each in parts if each is latest or are_related(get_shard_id(each), shard_id)
    )


def select_parts_to_merge(parts: Parts) -> Parts:
    """Returns one request's worth of the parts that share their shard, if those exceed that."""
    if count_bytes(parts) <= MAX_TOKEN_BYTES:
        return ()
    counts = collections.Counter(map(get_shard_id, parts))
    shared = sorted((part for part in parts if counts[get_shard_id(part)] > 1), key=get_shard_id)
    sizes = list(itertools.accumulate(len(part) + 1 for part in shared))
    count = max(2, bisect.bisect_right(sizes, MAX_TOKEN_BYTES))
    return tuple(shared[:count]) if count < len(shared) else ()


def count_surplus_parts(parts: Parts) -> int:
    """Returns by how many parts a replica's merge would shorten the token."""
    return len(parts) - len(set(map(get_shard_id, parts)))


def build_token_headers(parts: Parts) -> Headers:
    parts_per_line = max(1, MAX_LINE_BYTES // (max(map(len, parts), default=0) + 1))
    starts = range(0, len(parts), parts_per_line)
    return [(b"Recall-Token", b",".join(parts[start : start + parts_per_line])) for start in starts]


def find_latest_timestamp(parts: Parts) -> int:
    return max(map(decode_timestamp, parts), default=0)


@functools.lru_cache(CACHED_PART_COUNT)
def decode_timestamp(token: bytes) -> int:
    """Returns the newest timestamp of the session, which is the token's first LEB128 integer."""
    try:
        prefix = base64.urlsafe_b64decode(token[:16] + b"==")
    except binascii.Error:
        return 0  # The replica refuses this token with `invalid_token`.
    timestamp_ns = 0
    for index, byte in enumerate(prefix):
        timestamp_ns |= (byte & 0x7F) << (7 * index)
        if byte < 0x80:
            break
    return timestamp_ns
