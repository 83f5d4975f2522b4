"""Expires all memories of an item at one time, which a read moves."""

import logging
import math
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

from recallstore import (
    Client,
    Memory,
    PreconditionFailedError,
    RecallstoreError,
    SessionWriteLostError,
    Update,
)

TTL_KEY = "ttl_minutes"
REFRESH_FACTOR = 1.05
"""A refresh grants this multiple of the TTL, so that most reads of an item need no write."""
MAX_TTL_MINUTES = 1000 * 365 * 24 * 60


def check_ttl(ttl: float | None) -> None:
    if ttl is not None and (math.isnan(ttl) or not 0 <= ttl <= MAX_TTL_MINUTES):
        raise ValueError(f"ttl is {ttl}, but must be from 0 to {MAX_TTL_MINUTES} minutes")


def compute_expiry(ttl_minutes: float) -> datetime:
    return datetime.now(UTC) + timedelta(minutes=ttl_minutes)


def build_vector_id(index: int, version: str) -> str:
    return f"{index}/{version}"


def plan_refresh(primary: Memory) -> list[Update]:
    """Returns no updates if the item has no TTL, or will still live for all of it."""
    ttl_minutes = primary.metadata.get(TTL_KEY)
    if not (ttl_minutes and primary.expires_at) or primary.expires_at >= compute_expiry(
        ttl_minutes
    ):
        return []
    expires_at = compute_expiry(ttl_minutes * REFRESH_FACTOR)
    indexes = range(1, primary.metadata["vector_count"])
    vector_ids = (build_vector_id(index, primary.metadata["version"]) for index in indexes)
    # Without the ETag, the update could give this TTL to a later value of the key.
    update = Update(primary.id, expires_at=expires_at, if_match=primary.etag)
    return [update, *(Update(id, expires_at=expires_at) for id in vector_ids)]


def try_refresh_items(client: Client, primaries: Iterable[Memory]) -> None:
    """Runs within a read, which must also succeed with a read key or while writes fail."""
    for primary in primaries:
        try:
            client.write_batch(primary.assistant, plan_refresh(primary))
        except SessionWriteLostError:
            # The session reports a lost write only once.
            raise
        except RecallstoreError as error:
            logging.getLogger("recallstore").info("%r was not refreshed: %s", primary.id, error)
            # Another client has changed this item, but any other error would repeat.
            if not isinstance(error, PreconditionFailedError):
                return
