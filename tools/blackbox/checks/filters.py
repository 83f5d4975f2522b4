"""The documented filter semantics, except for timestamps, which the workload does not compare."""

import operator
import unicodedata
from collections.abc import Iterator
from typing import Any

from tools.harness.recording import Json

COSTLY_CONDITION_LIMIT = 32
COMPARISONS = {
    "$eq": operator.eq,
    "$gt": operator.gt,
    "$gte": operator.ge,
    "$lt": operator.lt,
    "$lte": operator.le,
}


def matches_filter(conditions: Json, body: Json) -> bool:
    return all(matches_condition(name, operand, body) for name, operand in conditions.items())


def matches_condition(name: str, operand: Any, body: Json) -> bool:
    if name == "$and":
        return all(matches_filter(each, body) for each in operand)
    if name == "$or":
        return any(matches_filter(each, body) for each in operand)
    if name == "$not":
        return not matches_filter(operand, body)
    values = (
        [body[name[1:]]]
        if name in ("$text", "$id")
        else list(iterate_values(body["metadata"], name))
    )
    tests = parse_tests(operand)
    return all(apply_operator(test, values, argument) for test, argument in tests.items())


def count_costly_conditions(conditions: Json) -> int:
    """Counts the metadata conditions with `$icontains`, or with an array or object as a value."""
    count = 0
    for name, operand in conditions.items():
        if name in ("$and", "$or", "$not"):
            count += sum(map(count_costly_conditions, [operand] if name == "$not" else operand))
        elif name != "$text":
            for test, argument in parse_tests(operand).items():
                values = argument if test in ("$in", "$nin") else [argument]
                has_container = any(isinstance(value, list | dict) for value in values)
                count += test == "$icontains" or has_container
    return count


def parse_tests(operand: Any) -> Json:
    return operand if isinstance(operand, dict) else {"$eq": operand}


def iterate_values(fields: Json, path: str) -> Iterator[Any]:
    """Yields each value whose keys, joined with dots, spell `path`."""
    if path in fields:
        yield fields[path]
    for key, value in fields.items() if "." in path else ():
        if isinstance(value, dict) and path.startswith(f"{key}."):
            yield from iterate_values(value, path[len(key) + 1 :])


def apply_operator(name: str, values: list[Any], operand: Any) -> bool:
    match name:
        case "$exists":
            return bool(values) is operand
        case "$ne":
            return not apply_operator("$eq", values, operand)
        case "$in":
            return any(apply_operator("$eq", values, each) for each in operand)
        case "$nin":
            return not apply_operator("$in", values, operand)
    return any(matches_value(name, value, operand) for value in values)


def fold_case(text: str) -> str:
    return unicodedata.normalize("NFC", unicodedata.normalize("NFD", text).casefold())


def matches_value(name: str, value: Any, operand: Any) -> bool:
    match name:
        case "$contains":
            return isinstance(value, list | str) and operand in value
        case "$icontains" if isinstance(value, list):
            return fold_case(operand) in (fold_case(e) for e in value if isinstance(e, str))
        case "$icontains":
            return isinstance(value, str) and fold_case(operand) in fold_case(value)
    values = [value, *value] if isinstance(value, list) else [value]
    return any(
        have_same_type(each, operand) and COMPARISONS[name](each, operand) for each in values
    )


def have_same_type(left: object, right: object) -> bool:
    # Unlike isinstance, this keeps booleans apart from numbers.
    return type(left) is type(right) or {type(left), type(right)} == {int, float}
