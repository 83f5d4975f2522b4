"""Infers what each entry stores.

An update also stores the fields of the state that it read, and can reach a replica before the
entries that wrote them. It read at least what its process is known to have held, and at most what
clients had sent. Its logged text and metadata, or those of its ETag, nearly always leave one state.
"""

import itertools
from collections.abc import Iterator

import numpy as np

from tools.blackbox.checks.events import Entry, OriginTable, Sequences
from tools.blackbox.checks.fields import Change, State, apply_operation
from tools.harness.recording import Json

MetadataKeys = frozenset[tuple[str, Change]]


def get_held_watermark(origins: OriginTable, entry: Entry) -> Sequences:
    """Returns the least watermark at which `entry` can have been committed."""
    origin, sequence = entry.entry_id
    watermark = origins.encode_watermark({origin: sequence - 1})
    if entry.attempt and entry.attempt.is_identified:
        return np.maximum(watermark, entry.attempt.held)
    return watermark


def infer_states(origins: OriginTable, generation: list[Entry]) -> Iterator[Entry]:
    """Sets the states of one generation of a memory, and yields the updates that have none."""
    for entry in generation:
        assert entry.change is not None
        if entry.op != "update":
            entry.states = {State(entry.timestamp, entry.change, entry.change, entry.change)}
            continue
        sources = UpdateSources(origins, entry, generation)
        entry.states = sources.list_states(entry.logged_body or get_expected_body(entry))
        if not entry.states:
            yield entry
            entry.states = sources.list_states(None)


def get_expected_body(update: Entry) -> tuple[str, Json] | None:
    """Returns the result of `update` on the memory whose ETag it sent, if it sent one."""
    if not update.attempt or not update.change or "base_body" not in update.attempt.fields:
        return None
    text, metadata = update.attempt.fields["base_body"]
    return apply_operation(text, metadata, update.change.operation)


class UpdateSources:
    """The changes that can have supplied the fields of one update."""

    def __init__(self, origins: OriginTable, update: Entry, generation: list[Entry]) -> None:
        origin, sequence = update.entry_id
        watermark = get_held_watermark(origins, update)
        self._entries: dict[Change, Entry] = {}
        self._held: set[Change] = set()
        creations: set[int] = set()
        held_creations: set[int] = set()
        for entry in generation:
            assert entry.change is not None
            is_later = entry.entry_id[0] == origin and entry.entry_id[1] > sequence
            if is_later or entry.earliest_time > update.latest_time:
                continue
            self._entries[entry.change] = entry
            self._entries |= {each.change: each for each in entry.kept_updates if each.change}
            is_held = entry is update or origins.is_covered(entry.entry_id, watermark)
            if is_held:
                self._held.add(entry.change)
            if entry.op != "update":
                (held_creations if is_held else creations).add(entry.timestamp)
        self._creation_timestamps = {
            min([timestamp, *held_creations]) for timestamp in creations | held_creations
        }

    def list_states(self, body: tuple[str, Json] | None) -> set[State]:
        """Returns the possible states that have the text and metadata of `body`, if it is known."""
        contents = [
            (text, embedding)
            for text in self._select_possible(self._list_changes("text"))
            if body is None or text.operation["text"] == body[0]
            for embedding in self._list_embeddings(text)
        ]
        metadata = list(self._iterate_metadata(body[1] if body else None))
        states = (
            State(creation_timestamp, *content, *each)
            for creation_timestamp in self._creation_timestamps
            for content in contents
            for each in metadata
        )
        return {state for state in states if body is None or state.body["metadata"] == body[1]}

    def _list_changes(self, field_name: str) -> list[Change]:
        return [change for change in self._entries if field_name in change.operation]

    def _select_possible(self, changes: list[Change]) -> list[Change]:
        held = self._held.intersection(changes)
        return [change for change in changes if not any(each.overrides(change) for each in held)]

    def _list_embeddings(self, text: Change) -> list[Change]:
        value = text.operation["text"]
        changes = [text]
        for change in self._list_changes("embedding"):
            body = get_expected_body(self._entries[change])
            if "text" not in change.operation and body and body[0] == value:
                changes += [change] if change.overrides(text) else []
        # If two changes wrote this text, the history does not show which one an embedding is for.
        is_unique = sum(each.operation["text"] == value for each in self._list_changes("text")) == 1
        return self._select_possible(changes) if is_unique else changes

    def _iterate_metadata(self, expected: Json | None) -> Iterator[tuple[Change, MetadataKeys]]:
        patches = {
            each: each.operation["metadata_patch"] for each in self._list_changes("metadata_patch")
        }
        keys = sorted(set().union(*patches.values()))
        for whole in self._select_possible(self._list_changes("metadata")):
            values = patches | {whole: whole.operation["metadata"]}
            options = []
            for key in keys:
                later = [
                    each for each in patches if key in patches[each] and not whole.overrides(each)
                ]
                options.append(
                    [
                        (key, change)
                        for change in self._select_possible([whole, *later])
                        if expected is None or values[change].get(key) == expected.get(key)
                    ]
                )
            for choice in itertools.product(*options):
                yield whole, frozenset(each for each in choice if each[1] is not whole)
