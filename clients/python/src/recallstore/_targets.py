"""Builds request targets that no proxy's normalization of the path can change."""

import re
from urllib.parse import quote, urlencode

from recallstore._inputs import check_size
from recallstore._limits import MAX_ASSISTANT_BYTES, MAX_ID_BYTES

UNRESERVED_CHARACTERS = re.compile(r"[A-Za-z0-9._~-]+")
MAX_SEGMENT_BYTES = {"assistant": MAX_ASSISTANT_BYTES, "id": MAX_ID_BYTES}


def check_name(name: str, value: str) -> None:
    if not isinstance(value, str):
        raise TypeError(f"{name} has type {type(value).__name__}, but must be a string")
    check_size(name, len(value.encode()), MAX_SEGMENT_BYTES[name])


def build_target(template: str, segments: dict[str, str], **query: str) -> str:
    """Fills the placeholders of `template` with `segments`, and appends `query`.

    Proxies decode `%2F` and resolve `..`, so such a value moves to the query parameter of its name,
    and `-` replaces it in the path.
    """
    for name, value in segments.items():
        check_name(name, value)
        if value in (".", "..") or not UNRESERVED_CHARACTERS.fullmatch(value):
            query[name], value = value, "-"
        template = template.replace(f"{{{name}}}", value)
    # Encoding first keeps the value of a string enumeration, whose `str()` can be its name.
    parameters = {name: value.encode() for name, value in query.items()}
    return f"{template}?{urlencode(parameters, quote_via=quote)}" if query else template
