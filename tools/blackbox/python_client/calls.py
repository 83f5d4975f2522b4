"""Turns the generator's requests into calls of the client's public methods."""

import asyncio
from collections.abc import AsyncIterator
from operator import methodcaller
from typing import Any

from recallstore import Add, AsyncClient, Client, Delete, Prefix, Put, Update
from tools.blackbox.driver.session import Write
from tools.blackbox.embeddings import generate_embedding
from tools.harness.recording import Json

METHOD_NAMES = {
    "add": "add_memory",
    "put": "put_memory",
    "replace": "put_memory",
    "patch": "update_memory",
    "patch_metadata": "update_memory",
    "delete": "delete_memory",
    "batch": "write_batch",
    "delete_by_filter": "delete_matching",
    "erase": "erase_assistant",
    "get": "get_memory",
    "get_embedding": "get_memory",
    "trace": "trace_memory",
    "search": "search_memories",
    "count": "count_memories",
    "list": "list_memories",
}
OPERATION_TYPES = {"add": Add, "put": Put, "update": Update, "delete": Delete}


def convert_fields(fields: Json, dimension: int) -> Json:
    arguments = {name: value for name, value in fields.items() if name != "op"}
    if (seed := fields.get("embedding")) is not None:
        embedding = generate_embedding(seed, dimension)
        arguments["embedding"] = embedding if seed % 2 else embedding.tolist()
    return arguments


def build_write_call(write: Write, dimension: int) -> methodcaller:
    arguments: Json = {"durability": write.durability}
    if write.kind == "batch":
        arguments["operations"] = [
            OPERATION_TYPES[each["op"]](**convert_fields(each, dimension))
            for each in write.operations
        ]
    elif write.kind == "delete_by_filter":
        arguments["filter"] = write.filter
    else:
        arguments |= convert_fields(write.operations[0], dimension)
    if write.if_match:
        arguments["if_match"] = write.if_match
    return methodcaller(METHOD_NAMES[write.kind], write.assistant, **arguments)


def build_read_call(kind: str, assistant: str, query: Json, dimension: int) -> methodcaller:
    arguments = convert_fields(query, dimension)
    scope = arguments.pop("assistants", assistant)
    if "assistant_prefix" in arguments:
        scope = Prefix(arguments.pop("assistant_prefix"))
    if kind == "get_embedding":
        arguments["include_embedding"] = True
    return methodcaller(METHOD_NAMES[kind], scope, **arguments)


async def iterate_results(
    client: Client | AsyncClient, call_method: methodcaller, is_listing: bool
) -> AsyncIterator[Any]:
    """Yields the items of a listing, or the one result of any other call."""
    if isinstance(client, AsyncClient):
        if is_listing:
            async for item in call_method(client):
                yield item
        else:
            yield await call_method(client)
    elif is_listing:
        items = call_method(client)
        while item := await asyncio.to_thread(next, items, None):
            yield item
    else:
        yield await asyncio.to_thread(call_method, client)
