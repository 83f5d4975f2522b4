"""The adapters' data survives a put, an export and an import."""

import asyncio
import contextlib
import json
from datetime import UTC, datetime

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding

from recallstore.langchain import RecallVectorStore
from recallstore.langgraph import RecallStore
from recallstore.mem0 import RecallMem0Store
from recallstore.mem0._layout import build_locator_assistant
from tools.regressions.known_issues import check_promise
from tools.regressions.python_client import open_python_client
from tools.regressions.support import DIMENSION, run_cli

pytestmark = pytest.mark.asyncio(loop_scope="module")

EMBEDDER = DeterministicFakeEmbedding(size=DIMENSION)


@pytest.fixture
def client(module_cluster):
    return open_python_client(module_cluster, module_cluster.replicas[0])


async def import_text(cluster, text):
    (await run_cli(cluster, cluster.replicas[0], "import", "-", stdin=text)).check_returncode()
    await cluster.wait_until_replicated()


async def test_langgraph_refuses_keys_that_are_equal_in_json(client):
    with pytest.raises(ValueError, match="equal in JSON"):
        RecallStore(client).put(("values",), "key", {1: "a", "1": "b"})


async def test_langgraph_keeps_dates_tuples_and_keys(client):
    time = datetime(2024, 1, 1, tzinfo=UTC)
    value = {"2": time.isoformat(), 1: [(time, [3]), {None: (), 0.5: True}], "last": [{}]}
    store = RecallStore(client)
    store.put(("values",), "key", value)
    assert store.get(("values",), "key").value == value
    assert [item.value for item in store.search(("values",))] == [value]


async def test_langchain_stores_valid_texts_with_long_escapes(client):
    store = RecallVectorStore(EMBEDDER, client=client, assistant="escapes")
    ids = []
    with contextlib.suppress(ValueError):
        ids = store.add_texts(["\x01" * 30_000] * 200)
    with check_promise():
        assert len(ids) == 200


async def test_langgraph_search_keeps_vector_that_is_imported_first(module_cluster, client):
    store = RecallStore(client, index={"embed": EMBEDDER, "fields": ["title", "topic"]})
    value = {"title": "note", "topic": "travel"}
    store.put(("exported",), "key", value)
    await module_cluster.wait_until_replicated()
    output = await module_cluster.run_until_success(module_cluster.replicas[0], "export")
    lines = [line for line in output.splitlines() if "exported" in json.loads(line)["assistant"]]
    assert len(lines) == 2
    for line in reversed(lines):
        await import_text(module_cluster, line.replace("exported", "imported"))
        store.search(("imported",), query="anything")
    scores = [store.search(("imported",), query=text)[0].score for text in value.values()]
    with check_promise():
        assert scores == pytest.approx([1, 1], abs=1e-3)


@pytest.mark.parametrize("appends_locators", [False, True])
async def test_mem0_memory_that_is_added_during_export_is_addressable(
    module_cluster, client, appends_locators
):
    source_name, target_name = f"source-{appends_locators}", f"target-{appends_locators}"
    prefix = f"mem0/{source_name}/"
    endpoints, vector = module_cluster.transport.endpoints, [1.0] * DIMENSION
    source = RecallMem0Store(client, source_name)
    # Each of these assistants fills a page of the export.
    for user_id in ("ada", "bob"):
        source.insert([vector] * 75, [{"data": "x" * 60_000, "user_id": user_id}] * 75)
    await module_cluster.wait_until_replicated()
    process = await asyncio.create_subprocess_exec(
        *(module_cluster.binary, "export", f"--prefix={prefix}", "--timeout=120"),
        env={"RECALLSTORE_URL": endpoints.urls["r1-1"], "RECALLSTORE_API_KEY": endpoints.api_key},
        stdout=asyncio.subprocess.PIPE,
    )
    # The export now blocks on the pipe.
    output = await process.stdout.read(1)
    source.insert([vector], [{"data": "tea", "user_id": "zoe"}], ["late"])
    output += (await process.communicate())[0]
    if appends_locators:
        await module_cluster.wait_until_replicated()
        arguments = module_cluster.replicas[0], "export", f"--prefix={prefix}locators"
        output += (await module_cluster.run_until_success(*arguments)).encode()
    lines = output.decode().splitlines(keepends=True)
    late_lines = [line for line in lines if '"late"' in line]
    # Each earlier memory has one locator, in each export of the locators.
    assert len(lines) - len(late_lines) == 150 * (2 + appends_locators)
    await import_text(module_cluster, "".join(late_lines).replace(source_name, target_name))
    [records] = RecallMem0Store(client, target_name).list({"user_id": "zoe"})
    assert not records or RecallMem0Store(client, target_name).get("late")


@pytest.mark.parametrize("layout", ["", "entities/"])
async def test_export_derives_only_missing_mem0_locators(module_cluster, client, layout):
    prefix = f"mem0/derived-{len(layout)}/{layout}"
    partition = prefix + "memories/user_id/ada"
    fields = {"text": partition, "metadata": {"partition": partition}, "embedding": None}
    locators = {id: build_locator_assistant(prefix, id) for id in ("located", "missing")}
    locators["legacy"] = prefix + "locators"
    for id, assistant in locators.items():
        client.put_memory(partition, id, "tea")
        if id != "missing":
            client.put_memory(assistant, id, **fields)
    await module_cluster.wait_until_replicated()

    async def export_locators(*options):
        output = await module_cluster.run_until_success(
            module_cluster.replicas[0], "export", *options
        )
        records = map(json.loads, output.splitlines())
        return sorted(
            (record["id"], record["assistant"], {key: record[key] for key in fields})
            for record in records
            if record["assistant"] != partition
        )

    expected = sorted((id, assistant, fields) for id, assistant in locators.items())
    assert await export_locators(f"--prefix={prefix}") == expected
    options = [f"--assistant={name}" for name in (partition, *locators.values())]
    assert await export_locators(*options) == expected
    assert await export_locators(f"--prefix={prefix}memories/") == []
