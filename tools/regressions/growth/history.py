"""The record of one session, and the checker of its reads.

Only its session writes a memory, and it repeats each write until that is acknowledged. So a read
with the session's token has one right answer, and a watermark bounds that of any other read.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from tools.harness.recording import Json

MemoryKey = tuple[str, str]
"""The assistant and the id."""


@dataclass
class Version:
    step: int
    text: str | None
    """It is None for a delete."""
    receipt: Json
    has_unknown_attempt: bool
    """Whether the write may also be stored under another origin and sequence."""
    vector_id: str | None = None


@dataclass
class Read:
    description: str
    step: int
    has_token: bool
    memories: list[Json]
    watermarks: dict[str, Json]
    """The watermark of each shard that answered, by its id."""


@dataclass
class History:
    versions: dict[MemoryKey, list[Version]] = field(default_factory=dict)
    reads: list[Read] = field(default_factory=list)
    unresolved_keys: set[MemoryKey] = field(default_factory=set)
    """The memories whose idempotency key expired after an unknown outcome."""

    def find_violations(self, find_shard_id: Callable[[str], str]) -> Iterator[str]:
        """`find_shard_id` returns an assistant's shard after the last split."""
        shard_ids = {assistant: find_shard_id(assistant) for assistant, _ in self.versions}
        for read in self.reads:
            label = f"{read.description} at step {read.step}"
            returned = {(each["assistant"], each["id"]): each for each in read.memories}
            foreign_keys = returned.keys() - self.versions.keys() - self.unresolved_keys
            if len(returned) < len(read.memories) or foreign_keys:
                yield f"{label} has a repeated or foreign memory: {foreign_keys}"
            for key in self.versions.keys() - self.unresolved_keys:
                if self.versions[key][0].step > read.step and key not in returned:
                    continue
                watermarks = [
                    watermark
                    for shard_id, watermark in read.watermarks.items()
                    if shard_ids[key[0]].startswith(shard_id)
                ]
                if not read.has_token and len(watermarks) != 1:
                    yield f"{label} has the shards {list(read.watermarks)} for {key}"
                    continue
                allowed = [None] + [each for each in self.versions[key] if each.step < read.step]
                allowed = allowed[-1:] if read.has_token else limit_versions(allowed, watermarks[0])
                if problem := compare_memory(returned.get(key), allowed):
                    yield f"{label}: {key} {problem}"


def limit_versions(versions: list[Version | None], watermark: Json) -> list[Version | None]:
    """Returns the versions that can be current at `watermark`. None stands for no write."""
    allowed = []
    for version in reversed(versions):
        if not version or version.receipt["sequence"] <= watermark.get(
            version.receipt["origin"], 0
        ):
            return [*allowed, version]
        if version.has_unknown_attempt:
            allowed.append(version)
    return allowed


def compare_memory(memory: Json | None, allowed: list[Version | None]) -> str | None:
    text = memory and memory["text"]
    matches = [version for version in allowed if (version and version.text) == text]
    if not matches:
        return f"has the wrong text {text!r}; expected one of {allowed}"
    if not (memory and (version := matches[0])):
        return None
    names = ["etag"] if version.has_unknown_attempt else ["etag", "origin", "sequence"]
    if any(memory[name] != version.receipt[name] for name in names):
        return f"differs from its receipt: {memory} and {version}"
    if not version.has_unknown_attempt:
        version.vector_id = version.vector_id or memory["vector_id"]
        if version.vector_id != memory["vector_id"]:
            return f"has changed its vector id: {memory} and {version}"
    return None
