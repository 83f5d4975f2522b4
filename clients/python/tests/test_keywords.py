"""Keyword search, hybrid search and counts, through the client and the adapters."""

import math

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from mem0 import Memory

from clients.python.tests.proxies import without_proxies
from clients.python.tests.test_mem0 import install_scripted_models
from recallstore import AsyncClient, Prefix, Put, RefusedError
from recallstore.langchain import RecallVectorStore
from recallstore.langgraph import RecallStore
from recallstore.mem0 import register_provider
from tools.harness.local_cluster import DIMENSION

pytestmark = without_proxies

EMBEDDINGS = DeterministicFakeEmbedding(size=DIMENSION)
RARE_TEXT = "Booked Quixotl"
TEXTS = [RARE_TEXT, *(f"Note {number}" for number in range(30))]
QUERY = "Who is Quixotl?"
# All texts have two terms, so the score of one match is its IDF.
RARE_BM25_SCORE = math.log(1 + 30.5 / 1.5)


@pytest.fixture
def _memories(client, assistant):
    puts = [Put(text, text, embedding=EMBEDDINGS.embed_query(text)) for text in TEXTS]
    client.write_batch(assistant, puts)


@pytest.mark.usefixtures("_memories")
def test_results_have_the_components_of_their_scores(client, assistant):
    [hit] = client.search_memories(assistant, keywords=QUERY).results
    assert (hit.text, hit.vector_score, hit.keyword_score) == (RARE_TEXT, None, hit.score)
    assert (hit.score, hit.bm25_score) == pytest.approx((1, RARE_BM25_SCORE))

    embedding = EMBEDDINGS.embed_query("Note 7")
    results = client.search_memories(
        Prefix(assistant), keywords=QUERY, embedding=embedding, vector_weight=0.25, k=2
    ).results
    assert [hit.text for hit in results] == [RARE_TEXT, "Note 7"]
    for hit in results:
        assert hit.score == 0.25 * hit.vector_score + 0.75 * hit.keyword_score
    with pytest.raises(RefusedError, match="vector_weight is 2"):
        client.search_memories(assistant, keywords=QUERY, embedding=embedding, vector_weight=2)


@pytest.mark.usefixtures("_memories")
async def test_counts_and_dry_runs_delete_nothing(client, cluster, assistant):
    filter = {"$id": {"$gte": "Note"}}
    deletion = client.delete_matching(assistant, filter, dry_run=True)
    assert (deletion.deleted_count, deletion.has_more, deletion.dry_run) == (30, False, True)
    assert client.count_memories(assistant) == 31
    assert client.count_memories(Prefix(assistant), filter=filter) == 30
    async with AsyncClient(list(cluster.urls.values()), cluster.read_key()) as async_client:
        session = async_client.create_session(client.token)
        assert await session.count_memories([assistant, "absent"], filter={"$id": RARE_TEXT}) == 1


def test_mem0_boosts_a_memory_by_its_raw_bm25_score(client, assistant, monkeypatch, caplog):
    register_provider()
    install_scripted_models(monkeypatch)
    options = {"client": client, "collection_name": assistant}
    store_config = {"provider": "recallstore", "config": options}
    memory = Memory.from_config({"vector_store": store_config, "history_db_path": ":memory:"})
    assert "does not support keyword search" not in caplog.text
    memory.add([{"role": "user", "content": text} for text in TEXTS], user_id="ada", infer=False)
    memory.add(RARE_TEXT, user_id="bob", infer=False)

    filters, store = {"user_id": "ada"}, memory.vector_store
    for query in (QUERY, "Quixotl " * 1000):
        [record] = store.keyword_search(query, filters=filters)
        assert (record.payload["data"], record.score) == (RARE_TEXT, pytest.approx(RARE_BM25_SCORE))
    assert store.keyword_search(" ", filters=filters) == []
    assert memory.search(QUERY, filters=filters)["results"][0]["memory"] == RARE_TEXT


@pytest.mark.usefixtures("_memories")
def test_langchain_ranks_by_words_only_on_request(client, assistant):
    plain = RecallVectorStore(EMBEDDINGS, client=client, assistant=assistant)
    hybrid = RecallVectorStore(EMBEDDINGS, client=client, assistant=assistant, hybrid=True)
    assert plain.similarity_search(QUERY, k=1)[0].id != RARE_TEXT
    assert plain.similarity_search("anything", k=1, keywords=QUERY)[0].id == RARE_TEXT
    assert hybrid.as_retriever().invoke(QUERY)[0].id == RARE_TEXT
    assert hybrid.similarity_search_with_score(QUERY)[0][0].id == RARE_TEXT
    assert len(hybrid.max_marginal_relevance_search(QUERY)) == 4
    assert hybrid.similarity_search("") == plain.similarity_search("")
    with pytest.raises(ValueError, match="needs hybrid=True"):
        RecallVectorStore(EMBEDDINGS, client=client, assistant=assistant, vector_weight=0.5)


@pytest.mark.parametrize("index", [None, {"dims": DIMENSION, "embed": EMBEDDINGS}])
def test_langgraph_ranks_by_the_words_of_values(client, assistant, index):
    store = RecallStore(client, name=assistant, index=index, hybrid=True)
    for text in TEXTS:
        store.put(("notes",), text, {"text": text, "city": "東京" if text == RARE_TEXT else "Oslo"})
    for query in (QUERY, "東京"):
        items = store.search(("notes",), query=query, limit=3)
        assert (items[0].key, len(items)) == (RARE_TEXT, 3)
        assert items[0].score > (items[1].score or 0)
