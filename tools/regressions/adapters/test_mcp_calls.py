"""The order, cancellation and size of MCP calls, through raw JSON-RPC messages."""

import asyncio
import contextlib
import json

from tools.regressions.support import ASSISTANT, ApiClient, run_cluster


class McpHost:
    def __init__(self, process):
        self._process = process
        self._responses = {}
        self._last_request_id = 0

    def send_message(self, **fields):
        self._process.stdin.write(json.dumps({"jsonrpc": "2.0", **fields}).encode() + b"\n")

    def close_input(self):
        self._process.stdin.close()

    def start_request(self, method, **parameters):
        self._last_request_id += 1
        self.send_message(id=self._last_request_id, method=method, params=parameters)
        return self._last_request_id

    def start_call(self, name, **arguments):
        return self.start_request("tools/call", name=name, arguments=arguments)

    async def receive_result(self, request_id):
        async with asyncio.timeout(120):
            while request_id not in self._responses:
                response = json.loads(await self._process.stdout.readline())
                self._responses[response.get("id")] = response
        return self._responses[request_id]["result"]

    async def call_tool(self, name, **arguments):
        return await self.receive_result(self.start_call(name, **arguments))


@contextlib.asynccontextmanager
async def start_mcp_server(cluster):
    endpoints = cluster.transport.endpoints
    process = await asyncio.create_subprocess_exec(
        cluster.binary,
        *("mcp", f"--assistant={ASSISTANT}", "--timeout=120"),
        env={"RECALLSTORE_URL": endpoints.urls["r1-1"], "RECALLSTORE_API_KEY": endpoints.api_key},
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        limit=1 << 28,
    )
    try:
        host, client_info = McpHost(process), {"name": "test", "version": "1"}
        parameters = {
            "protocolVersion": "2025-06-18",
            "capabilities": {},
            "clientInfo": client_info,
        }
        await host.receive_result(host.start_request("initialize", **parameters))
        host.send_message(method="notifications/initialized")
        yield host
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate()


async def test_pipelined_call_sees_the_earlier_one(tmp_path):
    async with run_cluster(tmp_path) as cluster, start_mcp_server(cluster) as host:
        request_ids = [
            host.start_call(name, id=str(index), text=name)
            for index in range(10)
            for name in ("add_memory", "update_memory")
        ]
        for request_id in request_ids:
            result = await host.receive_result(request_id)
            assert not result["isError"], result


async def test_queued_calls_finish_after_the_end_of_the_input(tmp_path):
    # The writes take longer than the 5 s for which `rmcp` waits after the end of its input.
    options = {"region_count": 2, "replicas_per_region": 1, "region_delay_s": 0.05}
    async with run_cluster(tmp_path, **options) as cluster, start_mcp_server(cluster) as host:
        request_ids = [host.start_call("add_memory", text="text") for _ in range(100)]
        host.close_input()
        for request_id in request_ids:
            result = await host.receive_result(request_id)
            assert not result["isError"], result


async def test_cancelled_write_is_not_sent_afterwards(tmp_path):
    async with run_cluster(tmp_path) as cluster, start_mcp_server(cluster) as host:
        # The write first waits for the paused replica's time.
        with cluster.replicas[0].pause_process():
            request_id = host.start_call("add_memory", id="cancelled", text="text")
            host.send_message(method="notifications/cancelled", params={"requestId": request_id})
            await host.receive_result(host.start_request("ping"))

        async def is_added():
            return not (await host.call_tool("add_memory", id="later", text="text"))["isError"]

        await cluster.wait_until("a later write", is_added)
        page = (await host.call_tool("list_memories"))["structuredContent"]
        assert [memory["id"] for memory in page["memories"]] == ["later"]


async def test_each_page_of_over_16_mib_of_memories_has_its_structured_content(tmp_path):
    async with (
        run_cluster(tmp_path, replicas_per_region=2) as cluster,
        start_mcp_server(cluster) as host,
    ):
        # JSON needs six bytes for each of these characters.
        operations = [{"op": "add", "text": "\x01" * 60_000, "embedding": None}] * 50
        await ApiClient(cluster).commit_batch(cluster.replicas[0], operations)
        ids, cursor = [], ""
        while cursor is not None:
            page = (await host.call_tool("list_memories", limit=2, cursor=cursor))[
                "structuredContent"
            ]
            ids, cursor = ids + [memory["id"] for memory in page["memories"]], page["next_cursor"]
        assert len(set(ids)) == len(ids) == 50


async def test_half_a_surrogate_pair_gets_an_error(tmp_path):
    async with (
        run_cluster(tmp_path, replicas_per_region=2) as cluster,
        start_mcp_server(cluster) as host,
    ):
        result = await host.call_tool("add_memory", text="cut \ud83d")
        assert result["isError"]
        assert "the argument text is invalid" in result["content"][0]["text"]


async def test_the_tools_set_and_clear_an_expiry(tmp_path):
    async with (
        run_cluster(tmp_path, replicas_per_region=2) as cluster,
        start_mcp_server(cluster) as host,
    ):
        replica, client, time = cluster.replicas[0], ApiClient(cluster), "2100-01-01T00:00:00Z"
        await host.call_tool("add_memory", text="green tea", expires_at=time)
        assert time in json.dumps(await host.call_tool("search_memories", query="tea"))
        (memory_id,) = await client.list_ids(replica)
        refusal = await host.call_tool("update_memory", id=memory_id, expires_at="tomorrow")
        assert refusal["isError"]
        assert "expires_at" in json.dumps(refusal)
        await host.call_tool("update_memory", id=memory_id, expires_at="never")
        assert "expires_at" not in await client.get_memory(replica, memory_id)
