"""Which fields an entry writes, and how the writes of one field order."""

import itertools

from tools.blackbox.checks.events import Entry

WHOLE_FIELDS = frozenset(("text", "embedding", "metadata", "created_at"))
KEY_PREFIX = "metadata."

Position = tuple[int, int, int]


def list_written_fields(entry: Entry) -> frozenset[str]:
    if entry.op != "update":
        return WHOLE_FIELDS
    operation = entry.change.operation if entry.change else {}
    fields = {KEY_PREFIX + key for key in operation.get("metadata_patch", ())}
    if "text" in operation:
        fields.add("embedding")
    return WHOLE_FIELDS.intersection(operation) | fields


def writes_field(entry: Entry, field: str) -> bool:
    fields = list_written_fields(entry)
    return field in fields or (field.startswith(KEY_PREFIX) and "metadata" in fields)


def list_positions(entry: Entry, field: str) -> set[Position]:
    """There are several if the history does not show which text an embedding was written for."""
    generation, timestamp = entry.version[0], 0 if entry.op == "add" else entry.write_timestamp
    texts = {timestamp}
    if field == "embedding" and not writes_field(entry, "text"):
        texts = {state.text.timestamp for state in entry.states} or texts
    return {(generation, text, timestamp) for text in texts}


def can_keep_embedding(entry: Entry, update: Entry) -> bool:
    """Whether `update` later wrote only an embedding, for the text that the update `entry` has."""
    text = entry.change.operation.get("text") if entry.change and entry.op == "update" else None
    return (
        list_written_fields(update) & {"text", "embedding"} == {"embedding"}
        and entry.version[0] == update.version[0]
        and entry.write_timestamp < update.write_timestamp < entry.timestamp
        and any(state.body["text"] == text for state in update.states)
    )


def list_overridden_fields(winner: Entry, loser: Entry, is_certain: bool = False) -> set[str]:
    """Unless `is_certain`, includes ties and the fields whose order the history does not show."""
    if loser.op == "erase" or winner is loser:
        return set()
    if winner.kept_updates or loser.kept_updates:
        pairs = itertools.product(winner.kept_updates or [winner], loser.kept_updates or [loser])
        return {name for pair in pairs if not is_certain for name in list_overridden_fields(*pair)}
    if (winner.write_key, winner.write_timestamp) == (loser.write_key, loser.write_timestamp):
        return set()
    combine = all if is_certain else any
    if winner.op == "erase":
        creations = [state.creation_timestamp for state in loser.states] or [loser.timestamp]
        is_hidden = combine(each < winner.timestamp for each in creations)
        return set(list_written_fields(loser)) if is_hidden else set()
    kept = {"embedding"} if not is_certain and can_keep_embedding(loser, winner) else set()
    return kept | {
        field
        for field in list_written_fields(winner) | list_written_fields(loser)
        if winner.op != "add"
        and writes_field(winner, field)
        and writes_field(loser, field)
        and combine(
            won > lost if is_certain else won >= lost
            for won in list_positions(winner, field)
            for lost in list_positions(loser, field)
        )
    }
