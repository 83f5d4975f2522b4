"""Deterministic embeddings. The history stores the seed of a vector instead of its values."""

import base64
import functools
import itertools

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float32]

CENTROID_COUNT = 4
# The smallest scale gives near-duplicates that quantized scores cannot tell apart.
NOISE_SCALES = (0.003, 0.3, 3.0)
BUILTIN_TEXTS = [
    " ".join(words)
    for words in itertools.product(
        ("the user", "her colleague", "Zoë"),
        ("prefers", "avoids", "asked about", "booked"),
        ("window seats", "green tea", "trips to 東京", "early meetings"),
    )
]


@functools.lru_cache(maxsize=65_536)
def generate_embedding(seed: int, dimension: int) -> Vector:
    noise = np.random.default_rng(seed).standard_normal(dimension, dtype=np.float32)
    if seed < CENTROID_COUNT:
        return noise
    centroid = generate_embedding(seed % CENTROID_COUNT, dimension)
    return centroid + np.float32(NOISE_SCALES[seed % len(NOISE_SCALES)]) * noise


def encode_embedding(seed: int, dimension: int) -> str:
    return base64.b64encode(generate_embedding(seed, dimension).astype("<f4").tobytes()).decode()
