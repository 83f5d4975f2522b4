"""Restores the dates, tuples and keys that the JSON text of a value does not preserve.

A *type string* has one code for each key and value, in the order of the JSON text, without the
trailing codes of those that JSON preserves.
"""

import json
from collections.abc import Iterator, Mapping
from datetime import datetime
from typing import Any

PLAIN, DATE, TUPLE, SCALAR_KEY = ".", "d", "t", "k"


def encode_types(value: object) -> str:
    return "".join(iterate_codes(value)).rstrip(PLAIN)


def iterate_codes(value: object) -> Iterator[str]:
    if hasattr(value, "tolist"):
        value = value.tolist()
    yield DATE if isinstance(value, datetime) else TUPLE if isinstance(value, tuple) else PLAIN
    if isinstance(value, Mapping):
        for key, member in value.items():
            yield PLAIN if isinstance(key, str) else SCALAR_KEY
            yield from iterate_codes(member)
    elif isinstance(value, list | tuple):
        for element in value:
            yield from iterate_codes(element)


def decode_value(text: str, types: str) -> Any:
    codes = iter(types)

    def restore_types(value: Any) -> Any:
        code = next(codes, PLAIN)
        if code == DATE:
            return datetime.fromisoformat(value)
        if code == SCALAR_KEY:
            return json.loads(value)
        if isinstance(value, dict):
            return {restore_types(key): restore_types(member) for key, member in value.items()}
        if isinstance(value, list):
            return (tuple if code == TUPLE else list)(map(restore_types, value))
        return value

    return restore_types(json.loads(text)) if types else json.loads(text)
