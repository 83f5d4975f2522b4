"""The retry rule of guarantee T2, for attempts that the client awaits one at a time.

An attempt is in doubt from when it is sent until it is refused. The attempts in doubt get disjoint,
ascending timestamp windows, so an abandoned attempt cannot undo the acknowledged one or later
writes. All times are nanoseconds of the replicas' clock.
"""

from typing import NamedTuple

INITIAL_WINDOW_NS = 250_000_000
MAX_WINDOW_NS = 4_000_000_000
MIN_WINDOW_NS = 1_000_000
HEADER_NAMES = (b"Recall-Not-After", b"Recall-After", b"Recall-Replay-After")


class Bounds(NamedTuple):
    not_after: int
    after: int | None = None
    replay_after: int | None = None

    def to_headers(self) -> list[tuple[bytes, bytes]]:
        pairs = zip(HEADER_NAMES, self, strict=True)
        return [(name, b"%d" % value) for name, value in pairs if value is not None]


class WriteAttempts:
    def __init__(self) -> None:
        self.latest_in_doubt: Bounds | None = None
        self._window_ns = INITIAL_WINDOW_NS

    def compute_start_delay_ns(self, server_time_ns: int) -> int:
        """`Recall-After` moves a replica's clock, so it may lead by the initial window at most."""
        if self.latest_in_doubt is None:
            return 0
        return max(0, self.latest_in_doubt.not_after - server_time_ns - INITIAL_WINDOW_NS)

    def compute_bounds(self, server_time_ns: int) -> Bounds:
        not_after = server_time_ns + self._window_ns
        if (previous := self.latest_in_doubt) is None:
            return Bounds(not_after)
        # `previous.after` is set exactly if two or more attempts are in doubt.
        not_after = max(not_after, previous.not_after + MIN_WINDOW_NS)
        return Bounds(not_after, after=previous.not_after, replay_after=previous.after)

    def widen_window(self) -> bool:
        """Handles `not_after_exceeded`. Returns false if the window is already the widest."""
        previous_ns, self._window_ns = self._window_ns, min(2 * self._window_ns, MAX_WINDOW_NS)
        return self._window_ns > previous_ns
