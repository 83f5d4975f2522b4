"""Locates the `recallstore` executable that the tests run."""

import os
from pathlib import Path

DEFAULT_BINARY = Path(__file__).parents[2] / "target/debug/recallstore"


def get_binary() -> Path:
    return Path(os.environ.get("RECALLSTORE_BINARY", DEFAULT_BINARY))
