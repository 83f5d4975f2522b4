"""A memory's fields, and how concurrent updates of them merge."""

import functools
from collections.abc import Iterable
from dataclasses import dataclass, field

from tools.harness.recording import Json


@dataclass(frozen=True, slots=True)
class Change:
    """One operation of a request. All attempts with one timestamp give equal changes."""

    timestamp: int
    """0 for an add, which every update overrides."""
    write_key: str
    index: int
    """The position in a batch."""
    operation: Json = field(compare=False, repr=False)

    def overrides(self, other: "Change") -> bool:
        """Of two requests with equal timestamps, neither overrides the other."""
        if (self.timestamp, self.write_key) == (other.timestamp, other.write_key):
            return self.index > other.index
        return self.timestamp > other.timestamp


@dataclass(frozen=True)
class State:
    """The change that supplies each field of a memory."""

    creation_timestamp: int
    """The timestamp of the put, or of the earliest add attempt, from which it descends."""
    text: Change
    embedding: Change
    metadata: Change
    metadata_keys: frozenset[tuple[str, Change]] = frozenset()

    @functools.cached_property
    def body(self) -> Json:
        """`embedding` is a seed, None, or absent for the built-in one."""
        patch = {key: each.operation["metadata_patch"][key] for key, each in self.metadata_keys}
        body = {
            "text": self.text.operation["text"],
            "metadata": patch_metadata(self.metadata.operation["metadata"], patch),
        }
        if "embedding" in self.embedding.operation:
            body["embedding"] = self.embedding.operation["embedding"]
        return body

    def get_changes(self) -> set[Change]:
        return {self.text, self.embedding, self.metadata, *dict(self.metadata_keys).values()}


def patch_metadata(metadata: Json, patch: Json) -> Json:
    if not patch:
        return metadata
    return {
        key: value for key, value in (metadata | patch).items() if patch.get(key, 0) is not None
    }


def apply_operation(text: str, metadata: Json, operation: Json) -> tuple[str, Json]:
    patch = operation.get("metadata_patch", {})
    return operation.get("text", text), patch_metadata(operation.get("metadata", metadata), patch)


def select_latest(preferred: Change, other: Change) -> Change:
    return other if other.overrides(preferred) else preferred


def merge_states(preferred: State, other: State) -> State:
    """Merges two states of one generation. `preferred` wins the ties between requests."""
    text = select_latest(preferred.text, other.text)
    embeddings = [each.embedding for each in (preferred, other) if each.text == text]
    metadata = select_latest(preferred.metadata, other.metadata)
    keys = {key: each for key, each in preferred.metadata_keys if not metadata.overrides(each)}
    keys |= {
        key: each for key, each in other.metadata_keys if each.overrides(keys.get(key, metadata))
    }
    return State(
        min(preferred.creation_timestamp, other.creation_timestamp),
        text,
        functools.reduce(select_latest, embeddings),
        metadata,
        frozenset(keys.items()),
    )


def merge_alternatives(left: Iterable[State], right: Iterable[State]) -> set[State]:
    """Returns each result that one state of `left` and one of `right` can have."""
    return {merge_states(*pair) for a in left for b in right for pair in ((a, b), (b, a))}
