"""Translates mem0's filters to those of the HTTP API."""

from typing import Any

from recallstore._inputs import JsonObject

WILDCARD = "*"
SCOPE_KEYS = ("user_id", "agent_id", "run_id")
OPERATORS = ("eq", "ne", "gt", "gte", "lt", "lte", "in", "nin", "contains", "icontains")
# `Memory.search` passes the second spelling, and `Memory.get_all` the first.
CONNECTIVES = {"AND": "$and", "OR": "$or", "NOT": "$not"}


def translate_filter(filters: JsonObject) -> JsonObject:
    conditions = [translate_condition(key, value) for key, value in filters.items()]
    return conditions[0] if len(conditions) == 1 else {"$and": conditions}


def translate_condition(key: str, value: Any) -> JsonObject:
    if (connective := CONNECTIVES.get(key, key)) in CONNECTIVES.values():
        if not (isinstance(value, list) and all(isinstance(each, dict) for each in value)):
            raise ValueError(f"filter {key} is {value!r}, but must be a list of filters")
        operands = list(map(translate_filter, value))
        return {"$not": {"$or": operands}} if connective == "$not" else {connective: operands}

    if key in SCOPE_KEYS and isinstance(value, str):
        check_scope_value(key, value)
    field = "$text" if key == "data" else key
    if isinstance(value, list):
        return {field: {"$in": value}}
    if not isinstance(value, dict):
        return {field: {"$exists": True} if value == WILDCARD else value}
    if not value or value.keys() - OPERATORS:
        raise ValueError(
            f"filter field {key!r} has the operators {list(value)}, "
            f"but needs some of {', '.join(OPERATORS)}"
        )
    return {field: {f"${operator}": operand for operator, operand in value.items()}}


def check_scope_value(key: str, value: object) -> None:
    # Ids come from end users, and the wildcard would select the memories of all of them.
    if not isinstance(value, str) or value == WILDCARD:
        raise ValueError(f"{key} is {value!r}, but must be a string other than {WILDCARD!r}")


def get_required_value(filters: JsonObject, key: str) -> str | None:
    """Returns the string that `key` has in every match, if `filters` names one."""
    value = filters.get(key)
    return value if isinstance(value, str) else None
