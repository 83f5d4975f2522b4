import pytest
from langchain_core.documents import Document
from langchain_core.indexing import InMemoryRecordManager, index
from langchain_core.vectorstores import InMemoryVectorStore
from langchain_tests.integration_tests import VectorStoreIntegrationTests

from recallstore import RefusedError
from recallstore.langchain import RecallVectorStore

EMBEDDINGS = VectorStoreIntegrationTests.get_embeddings()
TEXTS = [f"text {number}" for number in range(40)]
METADATAS = [{"number": number} for number in range(40)]


class TestStandardSuite(VectorStoreIntegrationTests):
    @pytest.fixture
    def vectorstore(self, client, assistant):
        return RecallVectorStore(EMBEDDINGS, client=client, assistant=assistant)


@pytest.fixture
def store(client, assistant):
    return RecallVectorStore.from_texts(
        TEXTS, EMBEDDINGS, METADATAS, ids=TEXTS, client=client, assistant=assistant
    )


@pytest.fixture
def reference():
    return InMemoryVectorStore.from_texts(TEXTS, EMBEDDINGS, METADATAS, ids=TEXTS)


def count_documents(store):
    return len(store.similarity_search("query", k=1000))


def test_filtered_scores_equal_those_of_the_in_memory_store(store, reference):
    actual = store.similarity_search_with_score("query", k=7, filter={"number": {"$lt": 20}})
    expected = reference.similarity_search_with_score(
        "query", k=7, filter=lambda document: document.metadata["number"] < 20
    )
    assert actual == [(document, pytest.approx(score, abs=1e-6)) for document, score in expected]


async def test_retrievers_apply_mmr_and_a_score_threshold(store, reference):
    expected = reference.max_marginal_relevance_search("query")
    assert expected != reference.similarity_search("query")
    assert await store.as_retriever(search_type="mmr").ainvoke("query") == expected

    retriever = store.as_retriever(
        search_type="similarity_score_threshold", search_kwargs={"score_threshold": 0.3, "k": 40}
    )
    scored = reference.similarity_search_with_score("query", k=40)
    assert retriever.invoke("query") == [document for document, score in scored if score >= 0.3]


def test_indexing_exceeds_the_batch_limit(client, assistant):
    store = RecallVectorStore(EMBEDDINGS, client=client, assistant=assistant)
    manager = InMemoryRecordManager("test")
    for count in (1100, 3):
        documents = [Document(str(number)) for number in range(count)]
        index(documents, manager, store, cleanup="full", batch_size=2000, key_encoder="sha256")
        assert len(list(client.list_memories(assistant))) == count


def test_delete_removes_only_what_it_names(store):
    store.delete([])
    for arguments in ({"id": TEXTS[0]}, {"ids": TEXTS[0]}, {"ids": TEXTS, "filter": {"number": 1}}):
        with pytest.raises(TypeError):
            store.delete(**arguments)
    for filter in (None, {}):
        with pytest.raises(RefusedError, match="filter"):
            store.delete(filter=filter)
    assert count_documents(store) == 40
    store.delete(filter={"number": {"$gte": 10}})
    assert count_documents(store) == 10
    store.delete()
    assert count_documents(store) == 0


def test_request_that_cannot_be_answered_exactly_is_an_error(store):
    with pytest.raises(RefusedError, match="k is 1001"):
        store.similarity_search("query", k=1001)
    with pytest.raises(TypeError, match="where"):
        store.similarity_search("query", where={"number": 1})
    with pytest.raises(TypeError, match="function"):
        store.similarity_search("query", filter=lambda document: True)
    with pytest.raises(ValueError, match="equally many"):
        store.add_texts(["a", "b"], ids=["1"])
