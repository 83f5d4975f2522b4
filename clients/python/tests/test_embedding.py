"""The clients' `embed`, and the commands' embedding endpoint."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from mcp import Client as McpClient
from mcp import StdioServerParameters

from clients.python.tests.embedding_endpoint import embed_texts, start_endpoint
from examples.change_model import convert_assistant, search_memories
from recallstore import Add, AsyncClient, Client, Delete, Put, RefusedError, Update
from tools.harness.local_cluster import BINARY, DIMENSION
from tools.harness.ports import find_free_ports


@pytest.fixture
def endpoint():
    with start_endpoint() as endpoint:
        yield endpoint


@pytest.fixture
def environment(cluster, endpoint):
    return cluster.build_environment([cluster.urls["r1-1"]]) | {
        "RECALLSTORE_EMBEDDING_URL": endpoint.url,
        "RECALLSTORE_EMBEDDING_MODEL": "mock",
        "RECALLSTORE_EMBEDDING_API_KEY": "secret",
    }


@pytest.fixture
def run_command(environment):
    def run_command(*arguments, status=0, input=None):
        result = subprocess.run(
            [BINARY, *arguments, "--json"],
            env=environment,
            input=input,
            capture_output=True,
            text=True,
        )
        assert result.returncode == status, result.stderr
        return result.stderr if status else json.loads(result.stdout)

    return run_command


@pytest.fixture
def client(cluster):
    with Client(cluster.urls["r1-1"], cluster.read_key(), embed=embed_texts, timeout=60) as client:
        yield client


def test_commands_and_clients_find_each_others_memories(run_command, client, endpoint, assistant):
    run_command("put", assistant, "allergy", "Likes tea")
    run_command("update", assistant, "allergy", "--text", "Is allergic to peanuts")
    run_command("add", assistant, " ", "--id", "blank")
    client.put_memory(assistant, "film", "Saw a film")

    assert client.search_memories(assistant, "Which food?").results[0].id == "allergy"
    hybrid = run_command("search", assistant, "cinema")["results"][0]
    assert (hybrid["id"], hybrid["keyword_score"]) == ("film", 0)
    assert run_command("search", assistant, "--text", "food")["results"][0]["score"] > 0.99
    request = {"model": "mock", "input": ["Likes tea"]}
    assert endpoint.requests[0] == ("/v1/embeddings", "Bearer secret", request)
    assert len(endpoint.requests) == 4


def test_a_failing_endpoint_is_named_and_nothing_is_written(
    run_command, client, endpoint, assistant
):
    for statuses, exit_status, cause in [
        ([401], 1, "RECALLSTORE_EMBEDDING_API_KEY"),
        ([404], 1, "the mock's message"),
        ([503] * 20, 3, "unavailable"),
    ]:
        endpoint.statuses = statuses
        assert cause in run_command("add", assistant, "tea", "--timeout=2", status=exit_status)
    endpoint.statuses = []
    for vectors, cause in [([], "0 embeddings for 1 texts"), ([[1.0]], "dimension 1")]:
        endpoint.embed_texts = lambda texts, vectors=vectors: vectors
        assert cause in run_command("add", assistant, "tea", status=1)
        assert cause in run_command("import", "-", input="", status=1)
    assert client.count_memories(assistant) == 0

    endpoint.statuses, endpoint.embed_texts = [429, 500], embed_texts
    run_command("add", assistant, "tea")
    assert client.count_memories(assistant) == 1


def test_an_import_embeds_in_batches_and_can_be_repeated(run_command, client, endpoint, assistant):
    records = [{"text": f"{('tea', 'film')[index % 2]} {index}"} for index in range(100)]
    records += [{"id": "own", "text": "x", "embedding": [1] * DIMENSION}, {"text": ""}]
    command, lines = ("import", "-", "--assistant", assistant), json.dumps(records)
    assert run_command(*command, input=lines)["imported_count"] == 102
    assert sorted(len(request["input"]) for *_, request in endpoint.requests) == [1, 4, 32, 32, 32]
    hits = client.search_memories(assistant, "drink", k=100, min_score=0.9).results
    assert sorted(hit.text for hit in hits) == sorted(each["text"] for each in records[:100:2])

    assert run_command(*command, input=lines)["skipped_count"] == 0
    client.update_memory(assistant, hits[0].id, embedding=[1] * DIMENSION)
    assert "has a different stored version" in run_command(*command, input=lines, status=1)

    lines = '{"text": "new tea"}\n{"text": "refused"}\n{"text": "new film"}\n'
    assert "line 2: " in run_command(*command, "--skip-invalid", input=lines, status=1)
    assert client.count_memories(assistant) == 104


async def test_mcp_shares_memories_with_a_client(environment, client, assistant):
    client.put_memory(assistant, "allergy", "Is allergic to peanuts")
    arguments = ["mcp", "--assistant", assistant, "--vector-weight", "0.7"]
    server = StdioServerParameters(command=str(BINARY), args=arguments, env=environment)
    async with McpClient(server, read_timeout_seconds=120) as host:
        await host.call_tool("add_memory", {"id": "other", "text": "Likes tea"})
        await host.call_tool("update_memory", {"id": "other", "text": "Saw a film"})
        found = await host.call_tool("search_memories", {"query": "Which food must I avoid?"})
        refusal = await host.call_tool("add_memory", {"text": "refused"})
        tools = {tool.name: tool for tool in (await host.list_tools()).tools}
    best = found.structured_content["results"][0]
    assert (best["id"], best["score"]) == ("allergy", pytest.approx(0.7, abs=0.01))
    assert "400 Bad Request" in refusal.content[0].text
    assert "meaning" in tools["search_memories"].description
    assert client.search_memories(assistant, "cinema").results[0].id == "other"


def test_embed_is_called_once_for_a_batch(cluster, assistant):
    calls = []

    def record_call(texts):
        calls.append(texts)
        return embed_texts(texts)

    # The first URL refuses the connection, so a request needs two attempts.
    urls = [f"http://127.0.0.1:{find_free_ports(1)}", *cluster.urls.values()]
    with Client(urls, cluster.read_key(), embed=record_call) as parent:
        client = parent.create_session()
        operations = [
            Add("tea"),
            Put("a", "film"),
            Update("a", text="tea"),
            Update("a", metadata={}),
            Put("b", "peanuts", embedding=None),
            Delete("c"),
        ]
        client.write_batch(assistant, iter(operations))
        client.search_memories(assistant, keywords="tea")
        assert calls == [["tea", "film"]]
        assert len(client.search_memories(assistant, text="drink", min_score=0.9).results) == 2
        client._embed = lambda texts: embed_texts(texts)[0]
        with pytest.raises(ValueError, match="6 values for a list of 1 texts"):
            client.add_memory(assistant, "tea")


@pytest.mark.parametrize("is_coroutine", [False, True])
async def test_async_client_takes_both_kinds_of_function(cluster, assistant, is_coroutine):
    async def embed_async(texts):
        return embed_texts(texts)

    embed = embed_async if is_coroutine else embed_texts
    async with AsyncClient(directory=cluster.directory, embed=embed) as client:
        await client.put_memory(assistant, "a", "peanuts")
        assert (await client.search_memories(assistant, "food")).results[0].score > 0.99
    with pytest.raises(TypeError, match="AsyncClient"):
        Client(directory=cluster.directory, embed=embed_async).add_memory(assistant, "tea")


def test_the_documented_model_change_misses_no_memory(cluster, monkeypatch, assistant):
    monkeypatch.setenv("RECALLSTORE_DIR", str(cluster.directory))
    text = (Path(__file__).parents[3] / "docs/embeddings.md").read_text()
    names = {"embed": embed_texts}
    exec("\n".join(re.findall(r"```python\n(.*?)```", text, re.DOTALL)), names)
    old = names["client"]
    new = Client(embed=lambda texts: [each[::-1] for each in embed_texts(texts)])
    old.write_batch(assistant, [Put(f"film-{index:04}", "film") for index in range(1000)])
    old.write_batch(assistant, [Put("a", "peanuts"), Put("z", "peanuts")])
    new._session.token.merge_response((), old.token.encode())
    write_batch, found_ids = new.write_batch, []

    def search_and_write(*arguments):
        found_ids.append({hit.id for hit in search_memories(old, new, assistant, "food", k=3)})
        if len(found_ids) == 1:
            old.update_memory(assistant, "film-0000", text="tea")
        return write_batch(*arguments)

    new.write_batch = search_and_write
    convert_assistant(new, assistant)
    assert len(found_ids) == 3
    assert all(ids >= {"a", "z"} for ids in found_ids)
    assert new.count_memories(assistant, filter={"model": "new"}) == 1002
    assert new.search_memories(assistant, "drink", k=1).results[0].id == "film-0000"


def test_results_and_errors_have_the_id_in_the_replicas_log(cluster, client, assistant):
    receipt = client.put_memory(assistant, "a", "tea")
    results = [receipt, client.get_memory(assistant, "a"), *client.list_memories(assistant)]
    assert len({result.request_id for result in results} - {None}) == 3
    assert results[1] == results[2]
    with pytest.raises(RefusedError) as refusal:
        client.search_memories(assistant, keywords="tea", k=0)
    assert refusal.value.request_id in (cluster.directory / "r1-1/serve.log").read_text()
