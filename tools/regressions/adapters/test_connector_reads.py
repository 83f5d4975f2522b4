"""Adapters' searches return every stored item, and an import leaves its memories searchable."""

import json
import re
from pathlib import Path

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding

import tools
from clients.python.tests.interception import intercept_attempts, redirect_attempt
from recallstore import RefusedError
from recallstore.langchain import RecallVectorStore
from recallstore.langgraph import RecallStore
from tools.regressions.known_issues import check_promise
from tools.regressions.partitions import partition_regions
from tools.regressions.python_client import open_python_client
from tools.regressions.support import DIMENSION, run_cli

pytestmark = pytest.mark.asyncio(loop_scope="module")

REGION_COUNT = 2
EMBEDDER = DeterministicFakeEmbedding(size=DIMENSION)
INDEX = {"embed": EMBEDDER, "fields": ["title", "topic"]}
VALUE = {"title": "note", "topic": "travel"}


@pytest.fixture
def client(module_cluster):
    return open_python_client(module_cluster, module_cluster.replicas[0])


async def import_text(cluster, text, *options):
    result = await run_cli(cluster, cluster.replicas[0], "import", "-", *options, stdin=text)
    result.check_returncode()
    await cluster.wait_until_replicated()


async def test_langgraph_search_keeps_item_if_one_request_fails_over(module_cluster, client):
    local, _, remote, _ = module_cluster.replicas
    writer = RecallStore(open_python_client(module_cluster, local), index=INDEX)
    writer.put(("failover",), "key", VALUE)
    lagging_client, list_attempts = open_python_client(module_cluster, remote), []

    def redirect_first_list(send_attempt, attempt):
        if attempt.target.endswith(b"/list"):
            list_attempts.append(attempt)
            if len(list_attempts) == 1:
                attempt = redirect_attempt(attempt, lagging_client)
        return send_attempt(attempt)

    async with partition_regions(module_cluster):
        writer.put(("failover",), "key", VALUE)
        with intercept_attempts(client, redirect_first_list):
            items = RecallStore(client, index=INDEX).search(("failover",), query="travel")
    assert [item.key for item in items] == ["key"]


async def test_langgraph_search_keeps_vector_that_is_overwritten_first(module_cluster, client):
    store = RecallStore(client, index=INDEX)
    store.put(("restored",), "key", VALUE)
    arguments = "export", "--assistant=langgraph.restored."
    lines = await module_cluster.run_until_success(module_cluster.replicas[0], *arguments)
    store.delete(("restored",), "key")
    await module_cluster.wait_until_replicated()
    # The batches of one import are concurrent, so they can commit in this order.
    for line in reversed(lines.splitlines()):
        await import_text(module_cluster, line, "--overwrite")
        store.search(("restored",), query="anything")
    scores = [store.search(("restored",), query=text)[0].score for text in VALUE.values()]
    assert scores == pytest.approx([1, 1], abs=1e-3)


async def test_langchain_search_refuses_to_skip_a_match(module_cluster, client):
    store = RecallVectorStore(EMBEDDER, client=client, assistant="documents")
    store.add_texts(["coffee"], [{"kind": "embedded"}], ids=["added"])
    line = {"assistant": "documents", "id": "imported", "text": "tea"}
    await import_text(module_cluster, json.dumps(line))
    with pytest.raises(RefusedError, match="'imported'"):
        store.similarity_search("tea")
    documents = store.similarity_search("tea", filter={"kind": "embedded"})
    assert [document.id for document in documents] == ["added"]
    store.add_documents(store.get_by_ids(["imported"]))
    assert [document.id for document in store.similarity_search("tea")] == ["imported", "added"]


async def test_langchain_search_outlasts_delete_of_skipped_document(module_cluster, client):
    store = RecallVectorStore(EMBEDDER, client=client, assistant="deleted-document")
    store.add_texts(["coffee"], [{"kind": "embedded"}], ids=["added"])
    writer, attempts = open_python_client(module_cluster, module_cluster.replicas[0]), []
    writer.put_memory("deleted-document", "skipped", "tea")

    def delete_before_second_request(send_attempt, attempt):
        attempts.append(attempt)
        if len(attempts) == 2:
            writer.delete_memory("deleted-document", "skipped")
        return send_attempt(attempt)

    with intercept_attempts(client, delete_before_second_request):
        try:
            documents = store.similarity_search("tea", filter={"kind": "embedded"})
            outcome = [document.id for document in documents]
        except RefusedError as error:
            outcome = error.code
    assert outcome in (["added"], "embedding_mismatch")
    with check_promise():
        assert outcome == ["added"]


async def test_documented_import_line_is_searchable(module_cluster, client):
    page = (Path(tools.__path__[0]).parent / "docs/cli.md").read_text()
    (line,) = re.findall(r'^\{"assistant":.*$', page, re.MULTILINE)
    await import_text(module_cluster, line)
    record = json.loads(line)
    results = client.search_memories(record["assistant"], record["text"]).results
    assert [memory.id for memory in results] == [record["id"]]


@pytest.mark.parametrize("gains_vector", [True, False])
async def test_langgraph_search_keeps_item_whose_vectors_change(
    module_cluster, client, gains_vector
):
    namespace = ("changed", str(gains_vector))
    writer = RecallStore(
        open_python_client(module_cluster, module_cluster.replicas[0]), index=INDEX
    )
    writer.put(namespace, "other", {"title": "other"})
    writer.put(namespace, "key", VALUE, index=False if gains_vector else None)
    pending_indexes = [None if gains_vector else False]

    def put_before_first_list(send_attempt, attempt):
        if attempt.target.endswith(b"/list") and pending_indexes:
            writer.put(namespace, "key", VALUE, index=pending_indexes.pop())
        return send_attempt(attempt)

    with intercept_attempts(client, put_before_first_list):
        items = RecallStore(client, index=INDEX).search(namespace, query="note")
    assert not pending_indexes
    assert [item.key for item in items] == ["key", "other"]


async def test_langgraph_put_keeps_created_at_that_its_session_read(module_cluster, client):
    local, _, remote, _ = module_cluster.replicas
    store, lagging_client = RecallStore(client), open_python_client(module_cluster, remote)
    list_attempts = []

    def redirect_first_list(send_attempt, attempt):
        if attempt.target.endswith(b"/list"):
            list_attempts.append(attempt)
            if len(list_attempts) == 1:
                attempt = redirect_attempt(attempt, lagging_client)
        return send_attempt(attempt)

    async with partition_regions(module_cluster):
        RecallStore(open_python_client(module_cluster, local)).put(("dates",), "key", VALUE)
        created_at = store.get(("dates",), "key").created_at
        with intercept_attempts(client, redirect_first_list):
            store.put(("dates",), "key", VALUE)
    with check_promise():
        assert store.get(("dates",), "key").created_at == created_at


async def test_langchain_filter_delete_reports_silent_partition(module_cluster):
    writer, deleter = (
        RecallVectorStore(
            EMBEDDER, client=open_python_client(module_cluster, replica), assistant="silent"
        )
        for replica in module_cluster.replicas[::2]
    )
    await module_cluster.wait_until_connected()
    module_cluster.network.silence_links(
        module_cluster.get_boundary_links(module_cluster.replicas[:2])
    )
    try:
        writer.add_texts(["tea"], [{"kind": "drink"}], ids=["match"])
        is_complete = deleter.delete(filter={"kind": "drink"})
    finally:
        module_cluster.network.heal_links()
    await module_cluster.wait_until_replicated()
    assert not (is_complete and writer.get_by_ids(["match"]))


async def test_export_reports_silent_partition(module_cluster, client):
    await module_cluster.wait_until_connected()
    network, replicas = module_cluster.network, module_cluster.replicas
    network.silence_links(module_cluster.get_boundary_links(replicas[:2]))
    try:
        client.put_memory("unexported", "id", "tea")
        result = await run_cli(module_cluster, replicas[2], "export", "--assistant=unexported")
    finally:
        network.heal_links()
    with check_promise():
        assert result.stdout or result.stderr


async def test_filter_delete_reports_silent_partition(module_cluster, client):
    await module_cluster.wait_until_connected()
    network, replicas = module_cluster.network, module_cluster.replicas
    network.silence_links(module_cluster.get_boundary_links(replicas[:2]))
    try:
        client.put_memory("undeleted", "id", "tea", metadata={"kind": "drink"})
        deleter = open_python_client(module_cluster, replicas[2])
        deletion = deleter.delete_matching("undeleted", {"kind": "drink"})
    finally:
        network.heal_links()
    assert deletion.unreached_replicas == [replica.name for replica in replicas[:2]]
