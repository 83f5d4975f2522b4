"""Each page of a search once ordered equal scores differently."""

from langchain_core.embeddings import DeterministicFakeEmbedding

from recallstore import Client
from recallstore.langgraph import RecallStore
from tools.harness.local_cluster import DIMENSION, start_cluster

KEYS = [f"k{index:02}" for index in range(20)]
PAGE_SIZE = 5


def test_pages_with_equal_scores_have_each_item_once(tmp_path):
    embedder = DeterministicFakeEmbedding(size=DIMENSION)
    index = {"dims": DIMENSION, "embed": embedder, "fields": ["title", "topic"]}
    with (
        start_cluster(tmp_path / "cluster") as cluster,
        Client({"r1": list(cluster.urls.values())}, cluster.read_key(), timeout=60) as client,
    ):
        store = RecallStore(client, index=index)
        for key in KEYS:
            store.put(("notes",), key, {"title": key, "topic": "tea"})
        pages = [
            store.search(("notes",), query="tea", limit=PAGE_SIZE, offset=offset)
            for offset in range(0, len(KEYS), PAGE_SIZE)
        ]
    assert sorted(item.key for page in pages for item in page) == KEYS
