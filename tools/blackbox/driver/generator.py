"""Random requests in which a few tenants, assistants and ids get most of the traffic."""

import random
from collections.abc import Mapping, Sequence

from tools.blackbox.checks.filters import COSTLY_CONDITION_LIMIT
from tools.blackbox.driver.session import Write
from tools.blackbox.embeddings import BUILTIN_TEXTS
from tools.harness.recording import Json

# An archive is never erased, so that searches also cover large assistants.
ASSISTANT_WEIGHTS = {"chat": 6.0, "notes": 2.0, "archive": 2.0}
MEMORY_IDS = ["m0", "m/1 ü", "..", "-", *(f"m{index}" for index in range(4, 40))]
PATCHED_KEYS = ["owner", "review"]
# This memory gets many updates and few puts, so that concurrent updates have to merge.
SHARED_MEMORY_ID = "shared"
PATCH_FIELDS = [
    ("metadata",),
    ("metadata_patch",),
    ("embedding",),
    ("text", "embedding"),
    ("text", "embedding", "metadata"),
]
TAGS = ["travel", "food", "work", "family"]
KINDS = ["fact", "event", "preference"]
BUCKET_COUNT = 12
# A marker has a number such as 3 if its write was part of a batch.
KEYWORDS = [*TAGS, "Notes", "seat", "TEA?", "zoe", "東京", "3", "the", "absent"]
SEARCH_MODE_WEIGHTS = {"vector": 6.0, "keywords": 1.5, "hybrid": 2.5}
# A put with a built-in embedding is refused if the memory has a client embedding.
BUILTIN_RATIOS = {"add": 0.3, "put": 0.06, "update": 0.0}


def list_assistants(tenant: str) -> list[str]:
    return [f"{tenant}-{suffix}" for suffix in ASSISTANT_WEIGHTS]


class RequestGenerator(random.Random):
    def draw_bool(self, probability: float) -> bool:
        return self.random() < probability

    def draw_weighted(self, weights: Mapping[str, float]) -> str:
        return self.choices(list(weights), list(weights.values()))[0]

    def draw_zipf(self, values: Sequence[str]) -> str:
        return self.choices(values, [rank**-0.8 for rank in range(1, len(values) + 1)])[0]

    def draw_assistant(self, tenant: str) -> str:
        return f"{tenant}-{self.draw_weighted(ASSISTANT_WEIGHTS)}"

    def draw_embedding_seed(self) -> int:
        # The small range repeats vectors, which gives tied scores.
        return self.randrange(8 if self.draw_bool(0.15) else 1 << 31)

    def draw_metadata(self, marker: str) -> Json:
        metadata: Json = {
            "marker": marker,
            "kind": self.choice(KINDS),
            "bucket": self.randrange(BUCKET_COUNT),
        }
        if self.draw_bool(0.7):
            metadata["importance"] = self.choice([1, 2, 2.0, 3, 3.5, 5, "high"])
        if self.draw_bool(0.5):
            metadata["tags"] = self.sample(TAGS, self.randrange(3))
        if self.draw_bool(0.3):
            metadata["source"] = {"pinned": self.choice([True, False, 1])}
        if self.draw_bool(0.1):
            metadata["source.pinned"] = self.draw_bool(0.5)
        return metadata

    def draw_metadata_patch(self, marker: str) -> Json:
        """Has keys that only patches write, and keys that filters test."""
        patch: Json = {self.choice(PATCHED_KEYS): {"marker": marker}}
        extras: list[Json] = [{}, {}, {"kind": self.choice(KINDS)}, {"tags": None}]
        return patch | self.choice(extras)

    def draw_body(self, marker: str, builtin_ratio: float = 0.0) -> Json:
        """`marker` is unique, so that a stored body identifies the write that sent it."""
        metadata = self.draw_metadata(marker)
        if self.draw_bool(builtin_ratio):
            return {"text": self.choice(BUILTIN_TEXTS), "metadata": metadata}
        text = f"Note {marker} on {self.choice(TAGS)}" + "." * self.choice([0, 0, 0, 40, 600])
        embedding = None if self.draw_bool(0.05) else self.draw_embedding_seed()
        return {"text": text, "metadata": metadata, "embedding": embedding}

    def draw_operation(self, op: str, marker: str) -> Json:
        operation: Json = {"op": op}
        if op not in ("add", "erase"):
            operation["id"] = self.draw_zipf(MEMORY_IDS)
        if op not in ("delete", "erase"):
            operation |= self.draw_body(marker, BUILTIN_RATIOS[op])
        return operation

    def draw_key_update(self, memory_id: str, marker: str) -> Json:
        return {"op": "update", "id": memory_id, "metadata_patch": self.draw_metadata_patch(marker)}

    def draw_write(self, kind: str, tenant: str, key: str) -> Write:
        write = Write(kind, self.draw_assistant(tenant), key, [])
        if kind == "batch":
            ops = self.choices(
                ["add", "put", "delete", "update"], [8, 8, 3, 1], k=self.randint(2, 8)
            )
            write.operations = [self.draw_operation(op, f"{key}/{i}") for i, op in enumerate(ops)]
            if "id" in write.operations[0] and self.draw_bool(0.2):
                write.operations.append(self.draw_key_update(write.operations[0]["id"], f"{key}/p"))
        elif kind == "patch_metadata":
            write.operations = [self.draw_key_update(self.draw_zipf(MEMORY_IDS), key)]
        elif kind == "delete_by_filter":
            write.filter = {"bucket": self.randrange(BUCKET_COUNT), "$and": [self.draw_filter()]}
        elif kind == "replace":
            write.operations, write.if_match = [self.draw_operation("update", key)], "*"
        else:
            write.operations = [self.draw_operation(kind, key)]
        if kind == "erase":
            write.assistant = write.assistant.replace("archive", "notes")
        return write

    def draw_patch(self, memory: Json, key: str) -> Write:
        values = self.draw_body(key) | {"metadata_patch": self.draw_metadata_patch(key)}
        fields = {name: values[name] for name in self.choice(PATCH_FIELDS)}
        return Write(
            "patch",
            memory["assistant"],
            key,
            [{"op": "update", "id": memory["id"], **fields}],
            if_match=f'"{memory["etag"]}"',
            base=(memory["origin"], memory["sequence"]),
            base_body=(memory["text"], memory["metadata"]),
        )

    def draw_filter(self, depth: int = 0) -> Json:
        if depth == 0 and self.draw_bool(0.05):
            return self.draw_costly_filter(COSTLY_CONDITION_LIMIT + self.choice([0, 0, 1]))
        if depth < 2 and self.draw_bool(0.3):
            operator = self.choice(["$and", "$or", "$not"])
            operands = [self.draw_filter(depth + 1) for _ in range(2)]
            return {operator: operands[0] if operator == "$not" else operands}
        comparison = self.choice(["$eq", "$ne", "$gt", "$gte", "$lt", "$lte"])
        filters: list[Json] = [
            {"kind": self.choice(KINDS)},
            {"importance": {comparison: self.choice([2, 3.0, 3.5])}},
            {"kind": {self.choice(["$in", "$nin"]): self.sample(KINDS, 2)}},
            {"tags": {self.choice(["$contains", "$eq", "$ne"]): self.choice(TAGS)}},
            {"tags": {"$exists": self.draw_bool(0.5)}},
            {"source.pinned": {self.choice(["$eq", "$ne"]): True}},
            {"$text": {"$icontains": self.choice([*TAGS, "zoe\u0308"]).upper()}},
            {"$id": self.choice([{"$in": self.sample(MEMORY_IDS, 5)}, {comparison: "m2"}])},
        ]
        return self.choice(filters)

    def draw_costly_filter(self, costly_count: int) -> Json:
        """Repeats two conditions, because many different ones would match every memory."""
        conditions: list[Json] = [
            {"kind": {"$icontains": self.choice(KINDS)[1:].upper()}},
            {"tags": {"$icontains": self.choice(TAGS).upper()}},
            {"tags": self.sample(TAGS, self.randrange(3))},
            {"tags": {"$in": [self.choice(TAGS), [self.choice(TAGS)], []]}},
            {"$not": {"source": {"$ne": {"pinned": False}}}},
        ]
        costly = self.choices(self.sample(conditions, 2), k=costly_count)
        return {"$or": costly, "$and": [self.draw_filter(depth=1)]}

    def draw_query(self, kind: str, tenant: str) -> tuple[list[str], Json]:
        """Returns the selected assistants and the query."""
        assistants = [self.draw_assistant(tenant)]
        query: Json
        if kind == "search":
            query = {"k": self.choice([1, 3, 10, 10, 30])}
            mode = self.draw_weighted(SEARCH_MODE_WEIGHTS)
            if mode != "keywords" and self.draw_bool(0.25):
                query["text"] = self.choice(BUILTIN_TEXTS)
            elif mode != "keywords":
                query["embedding"] = self.draw_embedding_seed()
            if mode != "vector":
                query["keywords"] = " ".join(self.sample(KEYWORDS, self.randint(1, 3)))
            if mode == "hybrid" and self.draw_bool(0.3):
                query["vector_weight"] = self.choice([0, 1, self.random()])
            if self.draw_bool(0.1):
                query["min_score"] = self.random()
        elif kind == "list":
            query = {
                "limit": self.choice([3, 10, 30]),
                "order": self.choice(["id", "id", "newest"]),
            }
        elif kind == "count":
            query = {}
        elif kind == "conflicts":
            return assistants, {"limit": 1000}
        else:
            return assistants, {"id": self.draw_zipf([SHARED_MEMORY_ID, *MEMORY_IDS])}
        if self.draw_bool(0.4):
            query["filter"] = self.draw_filter()
        if self.draw_bool(0.05):
            assistants, query["assistant_prefix"] = list_assistants(tenant), f"{tenant}-"
        elif self.draw_bool(0.05):
            assistants = query["assistants"] = self.sample(list_assistants(tenant), 2)
        return assistants, query
