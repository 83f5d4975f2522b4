"""LangChain's delete by filter while a replication backlog is arriving."""

import os

from langchain_core.embeddings import DeterministicFakeEmbedding

from recallstore import Client
from recallstore.langchain import RecallVectorStore
from tools.regressions.python_client import open_python_client
from tools.regressions.support import DIMENSION, run_cluster


async def test_filter_delete_removes_local_match_during_backlog(tmp_path):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        endpoints, embedder = (
            cluster.transport.endpoints,
            DeterministicFakeEmbedding(size=DIMENSION),
        )
        client = Client(endpoints.urls["r1-1"], endpoints.api_key, timeout=5)
        store = RecallVectorStore(embedder, client=client, assistant="documents")
        writer = open_python_client(cluster, cluster.replicas[2])
        await cluster.wait_until_connected()
        store.add_texts(["tea"], [{"kind": "drink"}], ids=["match"])
        await cluster.wait_until_replicated()
        links = list(cluster.get_boundary_links(cluster.replicas[:2]))
        with client, cluster.network.limit_bandwidth(links, 100_000):
            for index in range(100):
                writer.put_memory("other", str(index), os.urandom(30_000).hex())
            assert store.delete(filter={"kind": "drink"}) is False
            assert store.get_by_ids(["match"]) == []
