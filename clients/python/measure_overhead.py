"""Compares the client's CPU time per call with that of a bare httpcore2 request.

Needs a running cluster of 384 dimensions, found as `recallstore.Client()` finds it. The raw
request has a ready body and only the Authorization header, and its response is not parsed. The
JSON request also encodes its vector and body, and parses the response, with the standard library.
"""

import argparse
import asyncio
import base64
import inspect
import json
import statistics
import time
import uuid
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import httpcore2
import numpy as np
from numpy.typing import NDArray

from recallstore import Add, AsyncClient, Client
from recallstore._settings import load_settings

DIMENSION = 384
TEXT = "Prefers a window seat on flights that last longer than three hours"
METADATA = {"kind": "preference", "importance": 3, "tags": ["travel"]}
CALLS_PER_BLOCK = 100


async def measure_block(send_request: Callable[[], Any], parses_json: bool) -> float:
    """Returns the microseconds of CPU time per call."""
    start = time.process_time()
    for _ in range(CALLS_PER_BLOCK):
        result = send_request()
        if inspect.iscoroutine(result):
            result = await result
        if isinstance(result, httpcore2.Response):
            if result.status != 200:
                raise RuntimeError(f"a bare request failed: {result.content!r}")
            if parses_json:
                json.loads(result.content)
    return (time.process_time() - start) / CALLS_PER_BLOCK * 1e6


async def compare_calls(label: str, calls: Sequence[Callable[[], Any]], block_count: int) -> None:
    # Short alternating blocks expose all calls to the same load. The first round is a warm-up.
    rounds = [
        [await measure_block(call, parses_json=index == 1) for index, call in enumerate(calls)]
        for _ in range(block_count + 1)
    ]
    raw_us, json_us, client_us = map(statistics.mean, zip(*rounds[1:], strict=True))
    print(
        f"{label:19}{client_us:5.0f} us, {client_us / raw_us - 1:+.0%} over raw, "
        f"{client_us / json_us - 1:+.0%} over JSON"
    )


def encode_content(fields: dict[str, Any], embedding: NDArray[np.float32]) -> bytes:
    encoded = base64.b64encode(embedding.astype("<f4").tobytes()).decode()
    return json.dumps(fields | {"embedding": encoded}).encode()


def send_encoded(send: Callable[..., Any], encode: Callable[[], bytes]) -> Any:
    return send(content=encode())


async def run_benchmark(block_count: int) -> None:
    settings = load_settings(None, None, None, None, None)
    url = settings.address_groups[0][0].url
    api_key = settings.authorization.decode().removeprefix("Bearer ")
    assistant = f"overhead-{uuid.uuid4()}"
    query, *vectors = np.random.default_rng().standard_normal((201, DIMENSION), np.float32)
    blocking_client = Client(url, api_key)
    blocking_client.write_batch(
        assistant, [Add(TEXT, metadata=METADATA, embedding=each) for each in vectors]
    )

    variants: list[tuple[Client | AsyncClient, Any]] = [
        (blocking_client, httpcore2.ConnectionPool()),
        (AsyncClient(url, api_key), httpcore2.AsyncConnectionPool()),
    ]
    for client, pool in variants:
        search = partial(client.search_memories, assistant, embedding=query)
        put = partial(client.put_memory, assistant, "m", TEXT, metadata=METADATA, embedding=query)
        for name, call, method, path, fields in [
            ("search", search, "POST", "search", {}),
            ("put", put, "PUT", "memories/m", {"text": TEXT, "metadata": METADATA}),
        ]:
            bare = partial(
                pool.request,
                method,
                httpcore2.URL(f"{url}/v1/assistants/{assistant}/{path}"),
                headers=[(b"Authorization", settings.authorization)],
            )
            encode = partial(encode_content, fields, query)
            calls = [partial(bare, content=encode()), partial(send_encoded, bare, encode), call]
            await compare_calls(f"{type(client).__name__} {name}", calls, block_count)
    blocking_client.erase_assistant(assistant)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, default=30, help="blocks of 100 calls of each kind")
    asyncio.run(run_benchmark(parser.parse_args().blocks))
