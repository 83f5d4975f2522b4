"""Times mem0's calls for one user, on the cluster of RECALLSTORE_URL. Pass the memory count."""

import random
import statistics
import sys
import time
import uuid
from collections.abc import Callable
from unittest import mock

from mem0 import Memory

import recallstore
from recallstore.mem0 import register_provider

SAMPLE_COUNT = 15
NAMES = [f"Name{rank}" for rank in range(1, 151)]
WEIGHTS = [1 / rank for rank in range(1, 151)]


def embed_text(text: str, action: str | None = None) -> list[float]:
    generator = random.Random(text)
    return [generator.gauss() for _ in range(64)]


def extract_entities(text: str) -> list[tuple[str, str]]:
    return [("PROPER", word) for word in text.split() if word.startswith("Name")]


def measure_cpu_ms(call: Callable[[], object]) -> float:
    start = time.process_time()
    call()
    return (time.process_time() - start) * 1000


def main() -> None:
    register_provider()
    embedder = mock.Mock(embed=embed_text, embed_batch=lambda texts, _: [*map(embed_text, texts)])
    mock.patch("mem0.utils.factory.EmbedderFactory.create", return_value=embedder).start()
    mock.patch("mem0.utils.factory.LlmFactory.create").start()
    mock.patch("mem0.memory.main.extract_entities", extract_entities).start()
    extract_batch = "mem0.memory.main.extract_entities_batch"
    mock.patch(extract_batch, lambda texts: [*map(extract_entities, texts)]).start()
    options = {"client": recallstore.Client(), "collection_name": uuid.uuid4().hex}
    store = {"provider": "recallstore", "config": options}
    memory = Memory.from_config({"vector_store": store, "history_db_path": ":memory:"})
    generator, ids = random.Random(1), []

    def add_memory() -> None:
        text = f"{len(ids)} " + " ".join(generator.choices(NAMES, WEIGHTS, k=3))
        memory.llm.generate_response = lambda **_: f'{{"memory": [{{"text": "{text}"}}]}}'
        ids.append(memory.add(text, user_id="ada")["results"][0]["id"])

    def search_memories() -> None:
        query = " ".join(generator.choices(NAMES, WEIGHTS, k=2))
        memory.search(query, filters={"user_id": "ada"})

    for _ in range(int(sys.argv[1])):
        add_memory()
    print("entity records:", len(memory.entity_store.list({"user_id": "ada"})[0]))
    calls = {
        "add": add_memory,
        "search": search_memories,
        "delete": lambda: memory.delete(ids.pop()),
    }
    for name, call in calls.items():
        samples = [measure_cpu_ms(call) for _ in range(SAMPLE_COUNT)]
        print(f"{name}: {statistics.median(samples):.1f} ms of the client's CPU")


if __name__ == "__main__":
    main()
