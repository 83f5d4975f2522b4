"""Derives a memory's `expires_at` from the `expiration_date` in its payload."""

import dataclasses
from datetime import MAXYEAR, UTC, date, datetime, time, timedelta

from recallstore import Update
from recallstore._inputs import JsonObject

DATE_KEY = "expiration_date"


def compute_expiry(payload: JsonObject) -> datetime | None:
    """mem0 shows a memory through its date in UTC, and ignores a value that is no date."""
    try:
        last_day = date.fromisoformat(str(payload.get(DATE_KEY)))
    except ValueError:
        return None
    # Users write 9999-12-31 for "never", and the API's range of times ends before that day.
    if last_day.year == MAXYEAR:
        return None
    return datetime.combine(last_day + timedelta(days=1), time(), UTC)


def add_expiry(update: Update, expires_at: datetime | None) -> Update:
    """Makes `update` write `expires_at` whenever it writes the date, so that both merge alike."""
    writes_date = update.metadata is not None or DATE_KEY in (update.metadata_patch or ())
    return dataclasses.replace(update, expires_at=expires_at) if writes_date else update
