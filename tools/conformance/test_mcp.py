"""Drives `recallstore mcp` with the official Python client."""

import json

import pytest
from mcp import Client, StdioServerParameters

pytestmark = pytest.mark.asyncio(loop_scope="module")


def connect_client(cluster, assistant, **options):
    endpoints = cluster.transport.endpoints
    server = StdioServerParameters(
        command=str(cluster.options.binary),
        args=["mcp", "--assistant", assistant],
        env={
            "RECALLSTORE_URL": ",".join(endpoints.urls.values()),
            "RECALLSTORE_API_KEY": endpoints.api_key,
        },
    )
    return Client(server, read_timeout_seconds=120, **options)


async def call_tool(client, name, **arguments):
    """The client also validates the result against the tool's output schema."""
    result = await client.call_tool(name, arguments)
    assert not result.is_error, result.content
    assert json.loads(result.content[0].text) == result.structured_content
    return result.structured_content


async def list_texts(client):
    return [memory["text"] for memory in (await call_tool(client, "list_memories"))["memories"]]


@pytest.mark.parametrize("mode", ["auto", "legacy"])
async def test_memories_are_added_searched_listed_and_deleted(cluster, mode):
    async with connect_client(cluster, f"team/{mode}", mode=mode) as client:
        tools = (await client.list_tools()).tools
        assert {tool.name: bool(tool.annotations.read_only_hint) for tool in tools} == {
            "add_memory": False,
            "count_memories": True,
            "delete_memory": False,
            "list_memories": True,
            "search_memories": True,
            "update_memory": False,
        }
        assert all(tool.description and tool.output_schema for tool in tools)

        seat, metadata = "Prefers a window seat\n東京", {"rank": 2**63 + 1}
        added = await call_tool(client, "add_memory", text=seat, metadata=metadata)
        await call_tool(client, "add_memory", text="Drinks coffee", id="drink")
        await call_tool(client, "add_memory", text="Drinks tea", id="drink")

        [best] = (await call_tool(client, "search_memories", query=seat, k=1.0))["results"]
        assert (best["id"], best["text"], best["metadata"]) == (added["id"], seat, metadata)
        # The text has 6 terms, and the mean is 4.
        assert best["score"] == pytest.approx(2.2 / (1 + 1.2 * (0.25 + 0.75 * 6 / 4)))
        ranked = {"rank": {"$gt": 1}}
        assert await call_tool(client, "count_memories") == {"count": 2}
        assert await call_tool(client, "count_memories", filter=ranked) == {"count": 1}
        found = await call_tool(client, "search_memories", query="tea seats", filter=ranked)
        assert [memory["id"] for memory in found["results"]] == [added["id"]]

        first = await call_tool(client, "list_memories", limit=1)
        last = await call_tool(client, "list_memories", cursor=first["next_cursor"])
        texts = [memory["text"] for memory in first["memories"] + last["memories"]]
        assert (texts, last["next_cursor"]) == (["Drinks tea", seat], None)

        await call_tool(client, "update_memory", id=added["id"], metadata_patch={"kind": "fact"})
        [updated] = (await call_tool(client, "list_memories", filter={"kind": "fact"}))["memories"]
        assert (updated["text"], updated["metadata"]) == (seat, {**metadata, "kind": "fact"})

        await call_tool(client, "delete_memory", id=added["id"])
        assert await list_texts(client) == ["Drinks tea"]


async def test_invalid_calls_name_the_cause_and_reach_no_other_assistant(cluster):
    async with connect_client(cluster, "a") as client, connect_client(cluster, "ab") as other:
        await call_tool(other, "add_memory", text="private", id="1")
        for name, arguments, cause in [
            ("add_memory", {}, "missing field `text`"),
            ("add_memory", {"text": "x" * 70_000}, "text length"),
            ("search_memories", {"query": "x", "k": 0}, "k is 0"),
            ("search_memories", {"query": "x", "filter": {"a": {"$regex": "b"}}}, "$regex"),
            ("list_memories", {"assistant": "ab"}, "unknown field `assistant`"),
            ("delete_memory", {"id": "x" * 600}, "id length"),
            ("add_memory", {"text": "x", "metadata": [1]}, "expected a JSON object"),
            ("list_memories", {"filter": "{"}, "expected a JSON object"),
        ]:
            result = await client.call_tool(name, arguments)
            assert result.is_error
            assert cause in result.content[0].text
        await call_tool(client, "delete_memory", id="1")
        assert (await list_texts(client), await list_texts(other)) == ([], ["private"])


async def test_long_integers_are_exact(cluster):
    number = 123456789012345678901234567890
    metadata, patch = {"added": number}, {"patched": [{"nested": -number}]}
    async with connect_client(cluster, "integers") as client:
        await call_tool(client, "add_memory", text="tea", id="m", metadata=metadata)
        await call_tool(client, "update_memory", id="m", metadata_patch=patch)
        [listed] = (await call_tool(client, "list_memories", filter=metadata))["memories"]
        [found] = (await call_tool(client, "search_memories", query="tea"))["results"]
        assert listed["metadata"] == found["metadata"] == metadata | patch


async def test_objects_can_be_strings_of_json(cluster):
    metadata = {"kind": "fact", "note": ""}
    encoded = json.dumps(metadata, indent=2)
    async with connect_client(cluster, "strings") as client:
        await call_tool(client, "add_memory", text="tea", metadata=encoded)
        [listed] = (await call_tool(client, "list_memories", filter=encoded))["memories"]
        assert listed["metadata"] == metadata


async def test_empty_strings_are_unset_arguments(cluster):
    async with connect_client(cluster, "empty") as client:
        added = await call_tool(client, "add_memory", text="coffee", id="", metadata="")
        for patch in ("", {}):
            await call_tool(client, "update_memory", **added, text="tea", metadata_patch=patch)
        await call_tool(client, "update_memory", **added, text="", metadata_patch={"note": ""})
        for name in ("add_memory", "update_memory"):
            assert (await client.call_tool(name, {**added, "text": ""})).is_error

        page = await call_tool(client, "list_memories", filter="", limit="", cursor="")
        found = await call_tool(client, "search_memories", query="tea", filter="", k="")
        for [memory] in (page["memories"], found["results"]):
            assert (memory["text"], memory["metadata"]) == ("tea", {"note": ""})


async def test_pages_of_long_memories_are_bounded_and_complete(cluster):
    async with connect_client(cluster, "long") as client:
        for id in "abcde":
            await call_tool(client, "add_memory", text="tea " * 6000, id=id)
        pages = [await call_tool(client, "list_memories", limit=10_000)]
        while cursor := pages[-1]["next_cursor"]:
            pages.append(await call_tool(client, "list_memories", limit=10_000, cursor=cursor))
        ids = ["".join(memory["id"] for memory in page["memories"]) for page in pages]
        assert ids == ["ed", "cb", "a"]
        found = await call_tool(client, "search_memories", query="tea")
        assert len(found["results"]) == 2
        assert found["warnings"] == ["only the best 2 results fit in 65536 bytes"]


async def test_session_continues_after_its_replica_is_killed(cluster):
    async with connect_client(cluster, "failover") as client:
        await call_tool(client, "add_memory", text="before")
        await cluster.replicas[0].kill()
        await call_tool(client, "add_memory", text="after")
        assert await list_texts(client) == ["after", "before"]
