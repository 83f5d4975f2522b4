"""A LangChain `VectorStore`. Needs the extra `recallstore[langchain]`."""

import uuid
from collections.abc import Callable, Iterable, Sequence
from types import MethodType
from typing import Any, Self

import numpy as np
from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.vectorstores import VectorStore
from langchain_core.vectorstores.utils import maximal_marginal_relevance

from recallstore import Client, Delete, Memory, Put, RefusedError, ScoredMemory
from recallstore._batches import write_operations
from recallstore._cancellation import propagate_cancellation
from recallstore._inputs import JsonObject
from recallstore._keywords import convert_to_keywords
from recallstore._limits import MAX_ID_BYTES
from recallstore._partial_writes import report_partial_writes

__all__ = ["RecallVectorStore"]

# A retriever passes these to every kind of search.
IGNORED_SEARCH_ARGUMENTS = {"verbose", "fetch_k", "lambda_mult"}


class _CancellableMethod:
    """Wraps an inherited method in `propagate_cancellation`, but only on access by an instance.

    LangChain routes between its methods by which of them a class overrides.
    """

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function = function

    def __get__(self, instance: object, owner: type | None = None) -> Callable[..., Any]:
        if instance is None:
            return self._function
        return MethodType(propagate_cancellation(self._function), instance)


class RecallVectorStore(VectorStore):
    """Keeps each document as a memory of `assistant`.

    Searches take a `filter` of the HTTP API and a `score_threshold`. Scores are cosines. With
    `hybrid`, a search by text also ranks by its words, and `vector_weight` is the cosine's share.

    A relevance score is the score limited to the range from 0 to 1. A search raises
    `embedding_mismatch` if a match of its filter has the built-in embedding, as after an import
    without embeddings. Add that document again through the store.
    """

    aadd_texts = _CancellableMethod(VectorStore.aadd_texts)
    aadd_documents = _CancellableMethod(VectorStore.aadd_documents)
    adelete = _CancellableMethod(VectorStore.adelete)

    def __init__(
        self,
        embedding: Embeddings,
        *,
        client: Client,
        assistant: str,
        hybrid: bool = False,
        vector_weight: float | None = None,
    ) -> None:
        if vector_weight is not None and not hybrid:
            raise ValueError(f"vector_weight is {vector_weight}, but needs hybrid=True")
        self._is_hybrid = hybrid
        self._vector_weight = vector_weight
        self._embedding = embedding
        self._client = client
        self._assistant = assistant

    @property
    def embeddings(self) -> Embeddings:
        return self._embedding

    @classmethod
    def from_texts(
        cls,
        texts: list[str],
        embedding: Embeddings,
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: list[str] | None = None,
        **kwargs: Any,
    ) -> Self:
        store = cls(embedding, **kwargs)
        store.add_texts(texts, metadatas, ids=ids)
        return store

    @classmethod
    async def afrom_texts(cls, *args: Any, **kwargs: Any) -> Self:
        return await propagate_cancellation(super().afrom_texts)(*args, **kwargs)

    @report_partial_writes()
    def add_texts(
        self,
        texts: Iterable[str],
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: Sequence[str | None] | None = None,
        **kwargs: Any,
    ) -> list[str]:
        """Creates or replaces documents. Ignores `kwargs`, such as an indexer's `batch_size`."""
        texts = list(texts)
        metadatas = metadatas or [{}] * len(texts)
        ids = ids or [None] * len(texts)
        if not len(texts) == len(metadatas) == len(ids):
            raise ValueError(
                f"texts, metadatas and ids have {len(texts)}, {len(metadatas)} and {len(ids)} "
                "elements, but must have equally many"
            )
        memory_ids = [str(uuid.uuid4()) if id is None else id for id in ids]
        vectors = self._embedding.embed_documents(texts) if texts else []
        operations = [
            Put(id, text, metadata=metadata, embedding=vector)
            for id, text, metadata, vector in zip(
                memory_ids, texts, metadatas, vectors, strict=True
            )
        ]
        write_operations(self._client, self._assistant, operations)
        return memory_ids

    @report_partial_writes()
    def delete(self, ids: list[str] | None = None, **kwargs: Any) -> bool:
        """Deletes `ids`, or the matches of `filter`. Without either, deletes all documents.

        Returns `False` if documents that only unreachable replicas hold may remain.
        """
        if ids is not None and kwargs == {"filter": None}:
            kwargs = {}
        if kwargs.keys() - {"filter"} or (kwargs and ids is not None):
            raise TypeError(f"delete takes either ids or filter, but got {ids=} and {list(kwargs)}")
        if kwargs:
            while True:
                deletion = self._client.delete_matching(self._assistant, kwargs["filter"])
                if not deletion.has_more:
                    return not deletion.unreached_replicas
        if ids is None:
            return not self._client.erase_assistant(self._assistant).clock_behind
        write_operations(self._client, self._assistant, map(Delete, list_distinct_ids(ids)))
        return True

    def get_by_ids(self, ids: Sequence[str], /) -> list[Document]:
        valid_ids = (id for id in list_distinct_ids(ids) if 0 < len(id.encode()) <= MAX_ID_BYTES)
        memories = (self._client.get_memory(self._assistant, id) for id in valid_ids)
        return [to_document(memory) for memory in memories if memory]

    def similarity_search(self, query: str, k: int = 4, **kwargs: Any) -> list[Document]:
        embedding = self._embedding.embed_query(query)
        return self.similarity_search_by_vector(embedding, k, **self._add_keywords(query, kwargs))

    def similarity_search_by_vector(
        self, embedding: list[float], k: int = 4, **kwargs: Any
    ) -> list[Document]:
        return list(map(to_document, self._search_memories(embedding, k, **kwargs)))

    def similarity_search_with_score(
        self, query: str, k: int = 4, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        embedding = self._embedding.embed_query(query)
        memories = self._search_memories(embedding, k, **self._add_keywords(query, kwargs))
        return [(to_document(memory), memory.score) for memory in memories]

    def max_marginal_relevance_search(
        self, query: str, k: int = 4, fetch_k: int = 20, lambda_mult: float = 0.5, **kwargs: Any
    ) -> list[Document]:
        kwargs = self._add_keywords(query, kwargs)
        return self.max_marginal_relevance_search_by_vector(
            self._embedding.embed_query(query), k, fetch_k, lambda_mult, **kwargs
        )

    def max_marginal_relevance_search_by_vector(
        self,
        embedding: list[float],
        k: int = 4,
        fetch_k: int = 20,
        lambda_mult: float = 0.5,
        **kwargs: Any,
    ) -> list[Document]:
        memories = self._search_memories(
            embedding, max(k, fetch_k), include_embedding=True, **kwargs
        )
        # A hybrid search also returns documents without an embedding.
        memories = [memory for memory in memories if memory.embedding]
        vectors = [memory.embedding or [] for memory in memories]
        indexes = maximal_marginal_relevance(np.array(embedding), vectors, lambda_mult, k)
        return [to_document(memories[index]) for index in indexes]

    def _select_relevance_score_fn(self) -> Callable[[float], float]:
        # LangChain requires a relevance from 0 to 1.
        return lambda score: min(max(score, 0.0), 1.0)

    def _add_keywords(self, query: str, arguments: dict[str, Any]) -> dict[str, Any]:
        return {"keywords": query} | arguments if self._is_hybrid else arguments

    def _search_memories(
        self,
        embedding: list[float],
        k: int,
        *,
        filter: JsonObject | None = None,
        keywords: str | None = None,
        score_threshold: float | None = None,
        include_embedding: bool = False,
        **kwargs: Any,
    ) -> list[ScoredMemory]:
        # An ignored misspelling of `filter` would return documents that the caller has excluded.
        if names := kwargs.keys() - IGNORED_SEARCH_ARGUMENTS:
            raise TypeError(f"a search got the unknown arguments {sorted(names)}")
        if k == 0:
            return []
        keywords = convert_to_keywords(keywords)
        response = self._client.search_memories(
            self._assistant,
            embedding=embedding,
            keywords=keywords,
            vector_weight=self._vector_weight if keywords else None,
            k=k,
            filter=filter,
            min_score=score_threshold,
            include_embedding=include_embedding,
        )
        if response.skipped_count:
            self._check_skipped_documents(filter)
        return response.results

    def _check_skipped_documents(self, filter: JsonObject | None) -> None:
        """Raises if a match of `filter` has the built-in embedding, which no query can rank."""
        # `skipped_count` ignores the filter, and a search by any text ranks all such matches.
        try:
            response = self._client.search_memories(self._assistant, "any", k=1, filter=filter)
        except RefusedError as error:
            # The last document with the built-in embedding was deleted after the first search.
            if error.code == "embedding_mismatch":
                return
            raise
        if response.results:
            raise RefusedError(
                f"document {response.results[0].id!r} of assistant {self._assistant!r} has the "
                "built-in embedding, so the search cannot rank it; add it again through this "
                "store, or exclude it with filter",
                "embedding_mismatch",
            )


def list_distinct_ids(ids: Sequence[str]) -> list[str]:
    if isinstance(ids, str):
        raise TypeError(f"ids is the string {ids!r}, but must be a list of strings")
    return list(dict.fromkeys(ids))


def to_document(memory: Memory) -> Document:
    return Document(id=memory.id, page_content=memory.text, metadata=memory.metadata)
