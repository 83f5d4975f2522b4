"""Lets a replica evaluate LangGraph's filters with the results of `InMemoryStore`.

The two filter languages differ: in LangGraph a missing field equals `None`, `True` equals 1, a
scalar never matches an array, ranges convert strings, and keys may contain dots. So the metadata
holds a digest of each field's normalized value and its numeric value, under a digest of its path.
"""

import base64
import hashlib
import json
import math
import sys
from collections.abc import Iterator, Mapping
from typing import Any

from recallstore._inputs import JsonObject, encode_json

RANGE_OPERATORS = ("$gt", "$gte", "$lt", "$lte")
FieldPath = tuple[str, ...]


def normalize_value(value: object) -> object:
    """Gives values that are equal in Python the same JSON text."""
    if isinstance(value, Mapping):
        return {key: normalize_value(value[key]) for key in sorted(value)}
    if isinstance(value, list | tuple):
        return list(map(normalize_value, value))
    if isinstance(value, bool) or (isinstance(value, float) and value.is_integer()):
        return int(value)
    return value


def compute_digest(value: object) -> str:
    digest = hashlib.blake2b(encode_json(normalize_value(value)).encode(), digest_size=12).digest()
    return base64.urlsafe_b64encode(digest).decode()


def convert_to_number(value: Any) -> float | None:
    try:
        number = float(value)
    except (TypeError, ValueError, OverflowError):
        return None
    # JSON has no infinity.
    return None if math.isnan(number) else min(max(number, -sys.float_info.max), sys.float_info.max)


def iterate_fields(value: JsonObject, path: FieldPath = ()) -> Iterator[tuple[str, object]]:
    for key, member in value.items():
        if member is not None:
            yield compute_digest((*path, key)), member
        if isinstance(member, dict):
            yield from iterate_fields(member, (*path, key))


def build_filter_metadata(value: JsonObject) -> dict[str, Any]:
    """Returns the metadata that `translate_filter` refers to. `value` is decoded JSON."""
    fields = dict(iterate_fields(value))
    numbers = {name: convert_to_number(member) for name, member in fields.items()}
    return {
        "digests": {name: compute_digest(member) for name, member in fields.items()},
        "numbers": {name: number for name, number in numbers.items() if number is not None},
        "objects": [name for name, member in fields.items() if isinstance(member, dict)],
    }


def translate_filter(filter: JsonObject | None) -> list[JsonObject]:
    """Returns conditions that must all hold."""
    fields = json.loads(encode_json(filter or {}))
    return [each for key in fields for each in translate_field((key,), fields[key])]


def translate_field(path: FieldPath, expected: object) -> Iterator[JsonObject]:
    if not isinstance(expected, dict):
        if contains_object(expected):
            raise NotImplementedError(
                f"filter field {'.'.join(path)!r} has a pattern inside an array, which is not "
                'supported; compare the whole array with {"$eq": [...]}'
            )
        yield translate_operator(path, "$eq", expected)
    elif any(key.startswith("$") for key in expected):
        for operator, operand in expected.items():
            yield translate_operator(path, operator, operand)
    else:
        yield {"objects": compute_digest(path)}
        for key, member in expected.items():
            yield from translate_field((*path, key), member)


def contains_object(value: object) -> bool:
    return isinstance(value, dict) or (isinstance(value, list) and any(map(contains_object, value)))


def translate_operator(path: FieldPath, operator: str, operand: object) -> JsonObject:
    name = compute_digest(path)
    if operator in ("$eq", "$ne"):
        if operand is None:
            return {f"digests.{name}": {"$exists": operator == "$ne"}}
        return {f"digests.{name}": {operator: compute_digest(operand)}}
    subject = f"filter field {'.'.join(path)!r}"
    if operator not in RANGE_OPERATORS:
        raise ValueError(
            f"{subject} has the unknown operator {operator!r}; "
            f"the operators are $eq, $ne, {', '.join(RANGE_OPERATORS)}"
        )
    if (number := convert_to_number(operand)) is None:
        raise ValueError(f"{operator} of {subject} is {operand!r}, but must be a number")
    return {f"numbers.{name}": {operator: number}}
