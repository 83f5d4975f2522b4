"""Checks that an index rebuild changes no vector id."""

import random
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from tools.peak.connection import ReplicaConnection, read_admin_key

SAMPLED_PREFIX_COUNT = 50
ASSISTANTS_PER_PREFIX = 4
MEMORIES_PER_ASSISTANT = 200

# The vector id of each version, by its assistant, its id and its position in the log.
VectorIds = dict[tuple[str, str, str], str]


@dataclass
class VectorIdSample:
    """The vector ids that one replica reports for a random sample of its own assistants."""

    connection: ReplicaConnection
    api_key: str
    vector_ids: VectorIds

    @classmethod
    def fetch(cls, url: str, cluster: Path) -> "VectorIdSample":
        connection = ReplicaConnection(url, cluster / "ca.crt", timeout_seconds=30)
        sample = cls(connection, read_admin_key(cluster), {})
        sample.vector_ids = sample._fetch_vector_ids(sample._choose_assistants())
        return sample

    def compare_again(self) -> tuple[int, int]:
        """Counts the sampled versions that are still live, and those with another vector id."""
        current = self._fetch_vector_ids({assistant for assistant, *_ in self.vector_ids})
        versions = current.keys() & self.vector_ids.keys()
        return len(versions), sum(current[each] != self.vector_ids[each] for each in versions)

    def _choose_assistants(self) -> set[str]:
        """The generators' assistant names start with four hexadecimal digits."""
        shards = self.connection.fetch_json("GET", "/v1/shards", self.api_key)
        own = next(each for each in shards["shards"] if each["id"] == shards["shard_id"])
        prefixes = [f"{number:04x}" for number in range(1 << 16)]
        prefixes = [each for each in prefixes if own["start"] <= each < (own["end"] or "g")]
        range_end = f"&range_end={quote(own['end'])}" if own["end"] else ""
        assistants = set()
        for start in random.choices(prefixes, k=SAMPLED_PREFIX_COUNT):
            path = f"/v1/assistants?limit={ASSISTANTS_PER_PREFIX}&range_start={start}{range_end}"
            assistants.update(self.connection.fetch_json("GET", path, self.api_key)["assistants"])
        return assistants

    def _fetch_vector_ids(self, assistants: set[str]) -> VectorIds:
        vector_ids = {}
        for assistant in assistants:
            path, body = f"/v1/assistants/{assistant}/list", {"limit": MEMORIES_PER_ASSISTANT}
            for memory in self.connection.fetch_json("POST", path, self.api_key, body)["memories"]:
                version = f"{memory['origin']}:{memory['sequence']}"
                vector_ids[assistant, memory["id"], version] = memory["vector_id"]
        return vector_ids
