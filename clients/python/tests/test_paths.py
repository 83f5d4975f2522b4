"""Every client reaches every name and id, and nothing else, with and without a proxy."""

import functools
import json

import pytest
from mcp import Client as McpClient
from mcp import StdioServerParameters

from recallstore import Client, RefusedError
from tools.conformance.test_mcp import call_tool, list_texts
from tools.harness.local_cluster import BINARY, DIMENSION

NEIGHBOR = "bob"
NAMES = [
    "..",
    ".",
    "-",
    f"../../{NEIGHBOR}",
    f"x/../{NEIGHBOR}",
    "a//trace",
    "ü?#%2F +&;=\\",
    "a\r\nb",
]


def list_ids(client, assistant):
    return {memory.id for memory in client.list_memories(assistant)}


def test_python_client_reaches_every_name_and_id(client, assistant):
    for owner in (assistant, NEIGHBOR):
        client.put_memory(owner, "m", "text")
    for name in NAMES:
        for owner, id in [(assistant, name), (name, "m"), (name, name)]:
            client.put_memory(owner, id, "text")
            memory = client.get_memory(owner, id, include_embedding=True)
            assert (memory.assistant, memory.id, len(memory.embedding)) == (owner, id, DIMENSION)
            assert client.delete_memory(owner, id).id == id
            assert client.trace_memory(owner, id).current.op == "delete"
        assert list_ids(client, assistant) == {"m"}

        client.add_memory(name, "text")
        assert next(client.list_assistants(name)) == name
        assert [memory.assistant for memory in client.search_memories(name, "text").results] == [
            name
        ]
        client.erase_assistant(name)
        assert list_ids(client, name) == set()
    assert list_ids(client, NEIGHBOR) == {"m"}


def test_cli_reaches_every_name_and_id(cluster, urls, assistant):
    def run_command(command, *arguments):
        # One replica serves all commands, so they need no token.
        return json.loads(cluster.run_command(command, "--json", *arguments, urls=urls[:1]))

    for owner in (assistant, NEIGHBOR):
        run_command("add", owner, "text", "--id=m")
    for name in NAMES:
        run_command("delete", assistant, name)
        run_command("add", name, "text", f"--id={name}")
        for memory in [
            run_command("get", name, name),
            run_command("trace", name, name)["current"],
            run_command("search", name, "text")["results"][0],
        ]:
            assert (memory["assistant"], memory["id"]) == (name, name)
        run_command("delete", name, "--all")
        assert run_command("list", name)["memories"] == []
    for owner in (assistant, NEIGHBOR):
        assert [memory["id"] for memory in run_command("list", owner)["memories"]] == ["m"]


def test_cli_imports_exports_and_revokes(cluster, urls, assistant, tmp_path):
    run_command = functools.partial(cluster.run_command, urls=urls[:1])
    record = {"assistant": f"{assistant}/..", "id": "..", "text": "text", "metadata": {"a": 1}}
    (tmp_path / "records.jsonl").write_text(json.dumps(record))
    run_command("import", tmp_path / "records.jsonl")
    assert json.loads(run_command("export", "--prefix", assistant)).items() >= record.items()
    run_command("delete", record["assistant"], "--filter", '{"a": 1}')
    assert run_command("export", "--assistant", record["assistant"]) == ""

    key = json.loads(run_command("keys", "create", "--json", "--role=read", "--prefix", assistant))
    run_command("keys", "revoke", key["id"])
    with Client(urls, key["key"]) as client, pytest.raises(RefusedError) as raised:
        client.get_memory(assistant, "m")
    assert raised.value.code == "unauthorized"


@pytest.mark.parametrize("suffix", ["", f"/../{NEIGHBOR}"])
async def test_mcp_server_reaches_every_id(cluster, urls, assistant, suffix):
    server = StdioServerParameters(
        command=str(BINARY),
        args=["mcp", "--assistant", assistant + suffix],
        env=cluster.build_environment(urls[:1]),
    )
    cluster.run_command("add", NEIGHBOR, "neighbor", "--id=m", urls=urls[:1])
    async with McpClient(server, read_timeout_seconds=120) as client:
        await call_tool(client, "add_memory", text="kept", id="m")
        for id in NAMES:
            assert (await call_tool(client, "delete_memory", id=id))["id"] == id
            await call_tool(client, "add_memory", text="added", id=id)
            found = await call_tool(client, "search_memories", query="added or kept")
            assert {memory["id"] for memory in found["results"]} == {id, "m"}
            await call_tool(client, "delete_memory", id=id)
            assert await list_texts(client) == ["kept"]
    assert "neighbor" in cluster.run_command("get", NEIGHBOR, "m", urls=urls[:1])
