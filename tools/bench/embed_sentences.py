"""Write all-MiniLM-L6-v2 embeddings in the fvecs format that `--vectors` reads.

Run it as `python -m tools.bench.embed_sentences`, with examples/requirements.txt installed.
"""

import argparse
import itertools
import random
import sys
from collections.abc import Iterator
from pathlib import Path

from examples.embedder import Embedder

BATCH_SIZE = 128
# The load generator gives an assistant consecutive rows, half of which are queries.
SENTENCES_PER_ASSISTANT = 266

# Each string lists alternatives, separated by commas.
SUBJECTS = (
    "The user,The user's partner,The user's manager,A colleague,The user's daughter,"
    "The user's father,A close friend,The user's neighbour"
)
PREDICATES = (
    "prefers,dislikes,asked about,is saving for,is worried about,recommended,"
    "wants a reminder about,compared options for,postponed,complained about,"
    "is planning,needs help with,gave up on,was pleased with"
)
TOPICS = (
    "a window seat,a night train to Vienna,a beach hotel,a passport renewal,a rental car",
    "a vegan curry,a sourdough starter,a sushi dinner,a gluten-free cake,a cooking class",
    "the quarterly report,a salary review,the team meeting,a job interview,a client demo",
    "a dentist appointment,an allergy test,a knee operation,a new prescription,a flu shot",
    "the mortgage,an index fund,the tax return,a monthly budget,a pension plan",
    "piano lessons,a jazz concert,a vinyl collection,a choir rehearsal,an electric guitar",
    "a half marathon,a climbing gym,a tennis match,morning yoga,a cycling tour",
    "a kitchen renovation,a leaking roof,a heat pump,a new sofa,the vegetable garden",
    "a statistics exam,a Spanish course,the thesis draft,a scholarship,a study group",
    "puppy training,a vet visit,a cat sitter,an aquarium filter,a longer dog walk",
    "a crime novel,a book club,a nature documentary,a film festival,a history podcast",
    "a database migration,a failing unit test,a laptop upgrade,a code review,a home server",
)
TIMES = (
    "this week,last month,every Friday,before the holidays,in the spring,after work,"
    "at the weekend,early in the morning,next year,in October,since the move,yesterday"
)
REASONS = (
    "because of the cost,to save time,after a bad experience,on a friend's advice,"
    "for health reasons,despite a busy schedule,to reduce stress,as a birthday present,"
    "but has not decided yet,and called it urgent,after reading reviews,for the family"
)


def generate_sentences(seed: int | None) -> Iterator[str]:
    """Yield memory-like sentences without end, in groups with a few dominant topics."""
    rng = random.Random(seed)
    weights = [1 / rank for rank in range(1, len(TOPICS) + 1)]
    while True:
        ranked_topics = rng.sample(TOPICS, len(TOPICS))
        for topic in rng.choices(ranked_topics, weights, k=SENTENCES_PER_ASSISTANT):
            parts = (SUBJECTS, PREDICATES, topic, TIMES, REASONS)
            yield " ".join(rng.choice(part.split(",")) for part in parts) + "."


def read_sentences(path: Path) -> Iterator[str]:
    """Return the non-empty lines of `path`."""
    return filter(None, map(str.strip, path.read_text(encoding="utf-8").splitlines()))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="the fvecs file to write")
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--count", type=int, help="number of sentences to generate")
    source.add_argument("--text-file", type=Path, help="UTF-8, one sentence per line")
    parser.add_argument("--seed", type=int, help="seed of the generated sentences")
    arguments = parser.parse_args()
    if arguments.count is not None and arguments.count < 2:
        parser.error(f"--count is {arguments.count}, but must be at least 2")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    if arguments.text_file:
        sentences = read_sentences(arguments.text_file)
    else:
        sentences = itertools.islice(generate_sentences(arguments.seed), arguments.count)
    embedder = Embedder()
    row_count = 0
    with arguments.output.open("wb") as output:
        while batch := list(itertools.islice(sentences, BATCH_SIZE)):
            for vector in embedder.embed_sentences(batch):
                output.write(len(vector).to_bytes(4, "little"))
                output.write(vector.astype("<f4").tobytes())
            row_count += len(batch)
    print(f"wrote {row_count} vectors to {arguments.output}", file=sys.stderr)


if __name__ == "__main__":
    main()
