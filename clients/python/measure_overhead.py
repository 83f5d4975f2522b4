"""Compares the client's CPU time per call with that of a bare httpcore2 request.

Needs a running cluster of 384 dimensions, found as `recallstore.Client()` finds it. The bare
request has a ready body and only the Authorization header, and its response is not parsed.
"""

import argparse
import asyncio
import inspect
import json
import statistics
import time
import uuid
from collections.abc import Callable
from functools import partial
from typing import Any

import httpcore2
import numpy as np

from recallstore import Add, AsyncClient, Client
from recallstore._inputs import encode_embedding
from recallstore._settings import load_settings

DIMENSION = 384
TEXT = "Prefers a window seat on flights that last longer than three hours"
METADATA = {"kind": "preference", "importance": 3, "tags": ["travel"]}
CALLS_PER_BLOCK = 100


async def measure_block(send_request: Callable[[], Any]) -> float:
    """Returns the microseconds of CPU time per call."""
    start = time.process_time()
    for _ in range(CALLS_PER_BLOCK):
        result = send_request()
        if inspect.iscoroutine(result):
            result = await result
        if isinstance(result, httpcore2.Response) and result.status != 200:
            raise RuntimeError(f"a bare request failed: {result.content!r}")
    return (time.process_time() - start) / CALLS_PER_BLOCK * 1e6


async def compare_calls(
    label: str, bare: Callable[[], Any], call: Callable[[], Any], block_count: int
) -> None:
    # Short alternating blocks expose both sides to the same load. The first pair is a warm-up.
    pairs = [(await measure_block(bare), await measure_block(call)) for _ in range(block_count + 1)]
    bare_us, call_us = map(statistics.mean, zip(*pairs[1:], strict=True))
    print(
        f"{label:20} bare {bare_us:4.0f} us, client {call_us:4.0f} us, {call_us / bare_us - 1:+.1%}"
    )


async def run_benchmark(block_count: int) -> None:
    settings = load_settings(None, None, None, None, None)
    url = settings.address_groups[0][0].url
    api_key = settings.authorization.decode().removeprefix("Bearer ")
    assistant = f"overhead-{uuid.uuid4()}"
    query, *vectors = np.random.default_rng().standard_normal((201, DIMENSION), np.float32)
    search_body = {"embedding": encode_embedding(query)}
    put_body = {"text": TEXT, "metadata": METADATA, **search_body}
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
        for name, call, method, path, body in [
            ("search", search, "POST", "search", search_body),
            ("put", put, "PUT", "memories/m", put_body),
        ]:
            bare = partial(
                pool.request,
                method,
                httpcore2.URL(f"{url}/v1/assistants/{assistant}/{path}"),
                headers=[(b"Authorization", settings.authorization)],
                content=json.dumps(body).encode(),
            )
            await compare_calls(f"{type(client).__name__} {name}", bare, call, block_count)
    blocking_client.erase_assistant(assistant)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, default=30, help="blocks of 100 calls on each side")
    asyncio.run(run_benchmark(parser.parse_args().blocks))
