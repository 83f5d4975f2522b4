"""Compares the cost of hybrid and keyword searches with that of vector searches.

Run it as `python -m tools.search.measure_cost`. One client sends top-10 searches in sequence.
A cold search is the first of its assistant after a restart with an empty page cache.
"""

import argparse
import random
import statistics
import string
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from recallstore import Add, Client
from tools.search.cluster import DIMENSION, ReplicaPair, start_pair

MODES = ("vector", "hybrid", "keywords")
WARM_CASES: dict[str, dict[str, Any] | None] = {"warm": None, "warm, 10% filter": {"kind": 3}}
STOP_WORDS = ("the", "a", "of", "and", "to", "in", "is", "for", "with", "my")
VOCABULARY_SIZE = 50_000
BATCH_SIZE = 500
# Each size has several assistants, up to this many memories in all, so that a round has several
# cold searches.
MEMORIES_PER_SIZE = 60_000
MAX_ASSISTANT_COUNT = 100
# Each of the first searches of a large assistant builds a part of its cached data.
MEMORIES_PER_WARMUP_SEARCH = 20_000
WARM_SECONDS = 0.5
SETTLE_SECONDS = 2

_rng = random.Random(0)
WORDS = [
    "".join(_rng.choices(string.ascii_lowercase, k=_rng.randint(4, 10)))
    for _ in range(VOCABULARY_SIZE)
]
# Zipf's law without the ten most frequent words, which are the stop words.
CUMULATIVE_WEIGHTS = np.cumsum(1 / np.arange(11, VOCABULARY_SIZE + 11))


def generate_text(rng: np.random.Generator, word_count: int) -> str:
    """About 40% of the words are stop words."""
    ranks = np.searchsorted(CUMULATIVE_WEIGHTS, rng.random(word_count) * CUMULATIVE_WEIGHTS[-1])
    pairs = zip(ranks, rng.integers(25, size=word_count), strict=True)
    return " ".join(STOP_WORDS[draw] if draw < 10 else WORDS[rank] for rank, draw in pairs) + "."


def generate_embedding(rng: np.random.Generator) -> NDArray[np.float32]:
    return rng.standard_normal(DIMENSION, dtype=np.float32) + np.float32(0.5)


def list_assistants(size: int) -> list[str]:
    count = min(MAX_ASSISTANT_COUNT, max(1, MEMORIES_PER_SIZE // size))
    return [f"{size}-{index}" for index in range(count)]


def write_memories(url: str, key: str, word_count: int, batches: list[tuple[str, int]]) -> None:
    rng = np.random.default_rng()
    with Client([url], key, timeout=300) as client:
        for assistant, count in batches:
            operations = [
                Add(
                    generate_text(rng, int(rng.integers(word_count // 2, 3 * word_count // 2 + 1))),
                    metadata={"kind": int(rng.integers(10))},
                    embedding=generate_embedding(rng),
                )
                for _ in range(count)
            ]
            client.write_batch(assistant, operations)


def load_memories(pair: ReplicaPair, arguments: argparse.Namespace) -> None:
    """Writes each assistant in at least ten batches, in random order, so that it spans the runs."""
    batches = [
        (assistant, min(batch_size, size - start))
        for size in arguments.sizes
        for batch_size in [min(BATCH_SIZE, max(1, size // 10))]
        for assistant in list_assistants(size)
        for start in range(0, size, batch_size)
    ]
    random.shuffle(batches)
    with ProcessPoolExecutor(arguments.writers) as pool:
        shares = (batches[index :: arguments.writers] for index in range(arguments.writers))
        calls = [
            pool.submit(write_memories, pair.url, pair.key, arguments.words, share)
            for share in shares
        ]
        for call in calls:
            call.result()


def generate_query(rng: np.random.Generator, mode: str) -> dict[str, Any]:
    embedding = None if mode == "keywords" else generate_embedding(rng)
    keywords = None if mode == "vector" else generate_text(rng, 9)
    return {"embedding": embedding, "keywords": keywords}


def measure_searches(
    pair: ReplicaPair,
    client: Client,
    assistants: list[str],
    mode: str,
    filter: dict[str, Any] | None,
) -> tuple[float, float]:
    """Returns the replica's CPU time and the latency of the mean search, in microseconds."""
    rng = np.random.default_rng()
    searches = [(assistant, generate_query(rng, mode)) for assistant in assistants]
    start_cpu_s, start_s = pair.read_cpu_seconds(), time.perf_counter()
    for assistant, query in searches:
        client.search_memories(assistant, filter=filter, **query)
    scale = 1e6 / len(searches)
    return (pair.read_cpu_seconds() - start_cpu_s) * scale, (time.perf_counter() - start_s) * scale


def run_round(
    pair: ReplicaPair, sizes: list[int], mode: str, warmup_count: int | None
) -> Iterator[tuple[tuple[int, str], tuple[float, float]]]:
    pair.restart_with_cold_caches()
    time.sleep(SETTLE_SECONDS)
    with pair.create_client() as client:
        client.count_memories("opens the connection")
        for size in sizes:
            assistants = list_assistants(size)
            yield (size, "cold"), measure_searches(pair, client, assistants, mode, None)
            for case, filter in WARM_CASES.items():
                repeat_count = warmup_count or 12 + size // MEMORIES_PER_WARMUP_SEARCH
                _, latency_us = measure_searches(
                    pair, client, assistants * repeat_count, mode, filter
                )
                repeat_count = max(5, int(WARM_SECONDS * 1e6 / latency_us / len(assistants)))
                yield (
                    (size, case),
                    measure_searches(pair, client, assistants * repeat_count, mode, filter),
                )


def print_table(samples: dict[tuple[int, str], dict[str, list[tuple[float, float]]]]) -> None:
    print("size, case: median CPU us (latency us) of vector, hybrid, keywords; hybrid / vector")
    for (size, case), by_mode in samples.items():
        medians = {
            mode: [statistics.median(values) for values in zip(*by_mode[mode], strict=True)]
            for mode in MODES
        }
        costs = ", ".join(f"{cpu:.0f} ({latency:.0f})" for cpu, latency in medians.values())
        cpu_ratio, latency_ratio = np.divide(medians["hybrid"], medians["vector"])
        worst_ratio = np.divide(by_mode["hybrid"], by_mode["vector"])[:, 0].max()
        ratios = f"{cpu_ratio:.2f} ({latency_ratio:.2f}), worst round {worst_ratio:.2f}"
        print(f"{size}, {case}: {costs}; {ratios}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default=Path("target/release/recallstore"))
    add("--data-directory", type=Path, help="selects the disk")
    add("--base-port", type=int, default=7400)
    add("--sizes", type=int, nargs="+", default=[100, 3000, 30_000, 1_000_000])
    add("--words", type=int, default=20, help="mean number of words in a text")
    add("--rounds", type=int, default=3)
    add("--warmups", type=int, help="searches of each assistant before a warm measurement")
    add("--writers", type=int, default=8, help="number of loading processes")
    add("--tuning", nargs="+", default=["tail_bytes=33554432"], metavar="KEY=NUMBER")
    arguments = parser.parse_args()
    samples: dict[tuple[int, str], dict[str, list[tuple[float, float]]]] = defaultdict(
        lambda: defaultdict(list)
    )
    options = arguments.binary, arguments.data_directory, arguments.base_port, arguments.tuning
    with start_pair(*options) as pair:
        load_memories(pair, arguments)
        time.sleep(5 * SETTLE_SECONDS)
        memory_count = sum(size * len(list_assistants(size)) for size in arguments.sizes)
        print(f"load: {pair.read_cpu_seconds() * 1e6 / memory_count:.1f} us of CPU per memory")
        for mode in MODES * arguments.rounds:
            for key, cost in run_round(pair, arguments.sizes, mode, arguments.warmups):
                samples[key][mode].append(cost)
        print(f"index: {pair.count_stored_bytes('index') / memory_count:.0f} B per memory")
    print_table(samples)


if __name__ == "__main__":
    main()
