"""Applies a client's `embed` function to the arguments of a call, once and before any attempt."""

import asyncio
import dataclasses
import functools
import inspect
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

from recallstore._inputs import UNSET, Add, Embedding, Put, Update

Embeddings = Iterable[Embedding]
Embed = Callable[[list[str]], Embeddings | Awaitable[Embeddings]]
"""Returns one embedding for each text. For an `AsyncClient`, it may be a coroutine function."""

get_signature = functools.cache(inspect.signature)


class EmbeddingPlan:
    """The arguments of an operation of `Session`, and their texts that lack an embedding."""

    def __init__(self, operation: Callable[..., Any], args: Any, kwargs: Any) -> None:
        self._name = operation.__name__
        self._bound = get_signature(operation).bind(None, *args, **kwargs)
        arguments = self._bound.arguments
        texts = []
        if self._name == "write_batch":
            arguments["operations"] = list(arguments["operations"])
            texts = [each.text for each in arguments["operations"] if needs_embedding(each)]
        elif isinstance(arguments.get("text"), str):
            absent = None if self._name == "search_memories" else UNSET
            if arguments.get("embedding", absent) is absent:
                texts = [arguments["text"]]
        self._texts: list[str] = texts
        # Embedding endpoints refuse a blank text.
        self._inputs = [text for text in dict.fromkeys(texts) if text.strip()]

    def run_blocking(self, embed: Embed) -> tuple[Any, Any]:
        """Returns the positional and the keyword arguments with their embeddings."""
        embeddings = embed(self._inputs) if self._inputs else []
        if inspect.iscoroutine(embeddings):
            embeddings.close()
        if isinstance(embeddings, Awaitable):
            raise TypeError("embed is asynchronous, so it needs an AsyncClient")
        return self._insert_embeddings(embeddings)

    async def run_async(self, embed: Embed) -> tuple[Any, Any]:
        """Like `run_blocking`. A blocking `embed` runs in a thread."""
        embeddings: Embeddings | Awaitable[Embeddings] = []
        if self._inputs and inspect.iscoroutinefunction(embed):
            embeddings = embed(self._inputs)
        elif self._inputs:
            embeddings = await asyncio.to_thread(embed, self._inputs)
        if isinstance(embeddings, Awaitable):
            embeddings = await embeddings
        return self._insert_embeddings(embeddings)

    def _insert_embeddings(self, embeddings: Embeddings) -> tuple[Any, Any]:
        values = list(embeddings)
        if len(values) != len(self._inputs) or any(each is None for each in values):
            raise ValueError(
                f"embed returned {sum(each is not None for each in values)} values for a list of "
                f"{len(self._inputs)} texts, but must return one embedding for each"
            )
        by_text, arguments = dict(zip(self._inputs, values, strict=True)), self._bound.arguments
        if self._name == "write_batch":
            arguments["operations"] = [
                dataclasses.replace(each, embedding=by_text.get(each.text))
                if needs_embedding(each)
                else each
                for each in arguments["operations"]
            ]
        elif self._texts:
            arguments["embedding"] = by_text.get(arguments["text"])
            if self._name == "search_memories":
                if not self._inputs:
                    raise ValueError("text is blank, so it has no embedding")
                arguments["text"] = None
        return self._bound.args[1:], self._bound.kwargs


def needs_embedding(operation: object) -> bool:
    return (
        isinstance(operation, Add | Put | Update)
        and isinstance(operation.text, str)
        and operation.embedding is UNSET
    )
