"""A mem0 search passes on a `SessionWriteLostError` that its entity search receives."""

import asyncio
import uuid

import pytest
from mem0 import AsyncMemory, Memory

from clients.python.tests.interception import intercept_attempts
from clients.python.tests.test_mem0 import install_scripted_models
from recallstore import SessionWriteLostError
from recallstore.mem0 import register_provider
from tools.regressions.python_client import open_python_client
from tools.regressions.sessions.test_session_loss_reports import replace_all_disks
from tools.regressions.support import ASSISTANT, DIMENSION, run_cluster


class ConstantEmbedder:
    def embed(self, *arguments):
        return [1.0] * DIMENSION

    def embed_batch(self, texts, *arguments):
        return [self.embed() for _ in texts]


@pytest.mark.parametrize("memory_class", [Memory, AsyncMemory])
async def test_loss_during_entity_search_is_reported(tmp_path, monkeypatch, memory_class):
    register_provider()
    install_scripted_models(monkeypatch)
    monkeypatch.setattr("mem0.memory.main.extract_entities", lambda text: [("PROPER", "Oslo")])
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, loop = open_python_client(cluster, cluster.replicas[0]), asyncio.get_running_loop()
        options = {"client": client, "collection_name": uuid.uuid4().hex}
        store = {"provider": "recallstore", "config": options}
        memory = memory_class.from_config({"vector_store": store, "history_db_path": ":memory:"})
        memory.embedding_model = ConstantEmbedder()
        await asyncio.to_thread(client.put_memory, ASSISTANT, "lost", "acknowledged")
        has_lost_disks = False

        def lose_disks_before_entity_search(send_attempt, attempt):
            nonlocal has_lost_disks
            if not has_lost_disks and b"entities" in attempt.target:
                has_lost_disks = True
                asyncio.run_coroutine_threadsafe(replace_all_disks(cluster), loop).result()
            return send_attempt(attempt)

        def search_memories():
            result = memory.search("Oslo", filters={"user_id": "ada"})
            return asyncio.run(result) if memory_class is AsyncMemory else result

        with intercept_attempts(client, lose_disks_before_entity_search):
            results = await asyncio.gather(
                asyncio.to_thread(search_memories), return_exceptions=True
            )
        read = asyncio.to_thread(client.get_memory, ASSISTANT, "lost")
        results += await asyncio.gather(read, return_exceptions=True)
        assert has_lost_disks
        assert any(isinstance(each, SessionWriteLostError) for each in results), results
