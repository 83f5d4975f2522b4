"""Bounds what the replica and the session of a write had seen."""

import functools
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.events import Attempt, Entry, Read, Sequences
from tools.blackbox.checks.history import TenantHistory
from tools.blackbox.checks.inference import get_held_watermark
from tools.blackbox.checks.ordering import list_observed_entries


class Causality:
    def __init__(self, history: TenantHistory) -> None:
        self._history = history
        self._session_requests: dict[str, list[Attempt | Read]] = defaultdict(list)
        for request, is_start in history.iterate_timeline():
            if is_start:
                self._session_requests[request.session].append(request)
        self.get_seen_limit = functools.cache(self._get_seen_limit)
        self._get_held = functools.cache(functools.partial(get_held_watermark, history.origins))

    def has_held(self, entry: Entry, other: Entry) -> bool:
        """Whether the replica of `entry` certainly held `other`."""
        return self._history.origins.is_covered(other.entry_id, self._get_held(entry))

    def has_seen(self, entry: Entry, other: Entry) -> bool:
        """Whether the replica or the session of `entry` had certainly seen `other`."""
        if entry.op == "update" and other.op != "update" and entry.version[0] == other.version[0]:
            return True
        attempt = entry.attempt if entry.attempt and entry.attempt.is_identified else None
        requests = self._iterate_earlier(attempt, attempt.session) if attempt else ()
        return self.has_held(entry, other) or any(
            other in list_observed_entries(self._history, each) for each in requests
        )

    def can_have_seen(self, entry: Entry, other: Entry) -> bool:
        return other.earliest_time < entry.latest_time and self._history.origins.is_covered(
            other.entry_id, self.get_seen_limit(entry)
        )

    def _iterate_earlier(self, attempt: Attempt, session: str) -> Iterator[Attempt | Read]:
        return (each for each in self._session_requests[session] if each.end < attempt.start)

    def _get_seen_limit(self, entry: Entry) -> Sequences:
        """Returns the most that the process and the session of `entry` can have seen."""
        attempt, origins = entry.attempt, self._history.origins
        next_read = self._history.find_next_read(attempt) if attempt else None
        if not attempt or not attempt.is_identified or attempt.status < 200 or not next_read:
            return ~origins.encode_watermark({})
        limit, session = next_read.watermark, attempt.fields.get("token_session", attempt.session)
        requests = list(self._iterate_earlier(attempt, session))
        # A client that repeats an unknown write before an update merges the repeat's token.
        for name, end in attempt.fields.get("merged_sessions", ()):
            earlier = self._iterate_earlier(attempt, name)
            requests += (each for each in earlier if end is None or each.end < end)
        for request in requests:
            if isinstance(request, Read):
                limit = np.maximum(limit, request.watermark)
            else:
                # A delete by filter has no receipts, but its token covers its entries.
                written = request.commit if request.status == 200 else ()
                entry_ids = sorted([*request.receipts, *(each.entry_id for each in written)])
                limit = np.maximum(limit, origins.encode_watermark(dict(entry_ids)))
        return limit
