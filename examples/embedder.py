"""Sentence embeddings of 384 dimensions from all-MiniLM-L6-v2, computed on the CPU."""

import os

# ONNX Runtime reads this when it is imported.
os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from tokenizers import Padding, Tokenizer, Truncation

MODEL_REPOSITORY = "Xenova/all-MiniLM-L6-v2"
MAX_TOKEN_COUNT = 256


class Embedder:
    """The model with mean pooling, as sentence-transformers applies it."""

    def __init__(self) -> None:
        tokenizer = Tokenizer.from_file(hf_hub_download(MODEL_REPOSITORY, "tokenizer.json"))
        tokenizer.truncation = Truncation(max_length=MAX_TOKEN_COUNT)
        # Pads to the longest sentence of a batch, instead of the file's fixed length.
        tokenizer.padding = Padding()
        self.tokenizer = tokenizer.compile()
        self.session = onnxruntime.InferenceSession(
            hf_hub_download(MODEL_REPOSITORY, "onnx/model.onnx"),
            providers=["CPUExecutionProvider"],
        )

    def embed_sentences(self, sentences: list[str]) -> NDArray[np.float32]:
        """Return one unit vector for each of `sentences`."""
        encodings = self.tokenizer.encode_batch(sentences)
        token_ids = np.array([item.ids for item in encodings], dtype=np.int64)
        mask = np.array([item.attention_mask for item in encodings], dtype=np.int64)
        inputs = {
            "input_ids": token_ids,
            "attention_mask": mask,
            "token_type_ids": np.zeros_like(token_ids),
        }
        (token_vectors,) = self.session.run(["last_hidden_state"], inputs)
        sums = (token_vectors * mask[:, :, np.newaxis]).sum(axis=1)
        norms = np.linalg.norm(sums, axis=1, keepdims=True)
        return np.asarray(sums / norms, dtype=np.float32)
