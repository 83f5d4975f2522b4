"""Converts a framework's query, which has no limits, to the `keywords` of a search."""

from recallstore._limits import MAX_KEYWORDS_BYTES


def convert_to_keywords(query: str | None) -> str | None:
    """Returns the start of `query` that fits the limit, or `None` if `query` is blank."""
    encoded = (query or "").strip().encode(errors="replace")
    return encoded[:MAX_KEYWORDS_BYTES].decode(errors="ignore") or None
