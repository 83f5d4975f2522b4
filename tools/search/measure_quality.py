"""Measures which share of the evidence for a question each kind of search puts into its top k.

Run it as `python -m tools.search.measure_quality`, with examples/requirements.txt installed.
The model is all-MiniLM-L6-v2, and the evidence in conversations.txt is model-labelled.
"""

import argparse
import re
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np

from examples.embedder import Embedder
from recallstore import Put
from tools.search.cluster import start_pair

SPEAKER_PATTERN = re.compile("Ines|Tomas")
CUTOFFS = (1, 3, 10)
VECTOR_WEIGHTS = (0.1, 0.3, 0.5, 0.7, 0.9)


def read_conversations(path: Path) -> tuple[dict[str, list[str]], dict[tuple[str, str], set[str]]]:
    """Returns the turns of each conversation, and the ids of each question's evidence."""
    turns: dict[str, list[str]] = defaultdict(list)
    evidence = defaultdict(set)
    name = ""
    for line in path.read_text().splitlines():
        if line.startswith("= "):
            name = line[2:]
        elif line.startswith("? "):
            evidence[name, line[2:]].add(str(len(turns[name]) - 1))
        elif not line.startswith("#"):
            turns[name].append(line)
    return turns, evidence


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default=Path("target/release/recallstore"))
    add("--base-port", type=int, default=7400)
    add("--conversations", type=Path, default=Path(__file__).with_name("conversations.txt"))
    arguments = parser.parse_args()
    turns, evidence = read_conversations(arguments.conversations)
    embedder = Embedder()
    recalls: dict[str, dict[str, list[list[float]]]] = defaultdict(lambda: defaultdict(list))
    with (
        start_pair(arguments.binary, None, arguments.base_port, []) as pair,
        pair.create_client() as client,
    ):
        for name, texts in turns.items():
            for id, (text, vector) in enumerate(
                zip(texts, embedder.embed_sentences(texts), strict=True)
            ):
                client.write_batch(name, [Put(str(id), text, embedding=vector)])
                client.write_batch(f"{name}/built-in", [Put(str(id), text)])
        for (name, question), expected_ids in evidence.items():
            (embedding,) = embedder.embed_sentences([question])
            hybrid = {"keywords": question, "embedding": embedding}
            searches: dict[str, dict[str, Any]] = {
                "built-in embedder": {"scope": f"{name}/built-in", "text": question},
                "all-MiniLM-L6-v2": {"embedding": embedding},
                "keywords": {"keywords": question},
                **{f"hybrid {each}": hybrid | {"vector_weight": each} for each in VECTOR_WEIGHTS},
            }
            # Keywords can only help a question that shares a word with its evidence. Every turn
            # starts with its speaker's name, so such a name does not count.
            words = SPEAKER_PATTERN.sub("", question)
            matches = client.search_memories(
                name, keywords=words, filter={"$id": {"$in": list(expected_ids)}}
            )
            group = "with a shared word" if matches.results else "without a shared word"
            for label, search in searches.items():
                ids = [
                    hit.id
                    for hit in client.search_memories(search.pop("scope", name), **search).results
                ]
                shares = [len(expected_ids & set(ids[:k])) / len(expected_ids) for k in CUTOFFS]
                recalls["in all"][label].append(shares)
                recalls[group][label].append(shares)
    for group, by_label in recalls.items():
        print(f"{len(by_label['keywords'])} questions {group}: recall in the top {CUTOFFS}")
        for label, rows in by_label.items():
            print(f"  {label:20}", *(f"{share:.2f}" for share in np.mean(rows, axis=0)))


if __name__ == "__main__":
    main()
