"""Calls of the bundled clients that exceed their timeout, get no response, or can never succeed."""

import asyncio
import json

from aiohttp import web
from aiohttp.test_utils import RawTestServer

import recallstore
from recallstore.langgraph import RecallStore
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ASSISTANT, DIMENSION, run_cluster


@mark_known_issue("the timeout applies to each socket call", is_deterministic=False)
async def test_blocking_python_call_ends_while_response_arrives_slowly(wait_for_promise):
    has_test_ended = asyncio.Event()

    async def send_endless_response(request):
        response = web.StreamResponse()
        await response.prepare(request)
        while not has_test_ended.is_set():
            await response.write(b" ")
            await asyncio.sleep(0.1)
        return response

    async with RawTestServer(send_endless_response) as server:
        with recallstore.Client(str(server.make_url("")), "unused-key", timeout=1) as client:
            call = asyncio.create_task(asyncio.to_thread(client.get_memory, ASSISTANT, "drink"))

            async def assert_call_has_failed():
                assert call.done()
                assert isinstance(call.exception(), recallstore.UnavailableError)

            try:
                await wait_for_promise(assert_call_has_failed)
            finally:
                has_test_ended.set()
                await asyncio.gather(call, return_exceptions=True)


@mark_known_issue("the MCP transport ignores a message that it cannot parse")
async def test_mcp_call_with_unpaired_surrogate_gets_response(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        endpoints, output_path = cluster.transport.endpoints, tmp_path / "responses.jsonl"
        with output_path.open("wb") as output:
            process = await asyncio.create_subprocess_exec(
                cluster.binary,
                *("mcp", "--assistant", ASSISTANT, "--url", endpoints.urls["r1-1"]),
                env={"RECALLSTORE_API_KEY": endpoints.api_key},
                stdin=asyncio.subprocess.PIPE,
                stdout=output,
            )
        cluster.exit_stack.push_async_callback(process.wait)
        cluster.exit_stack.callback(process.kill)

        def send_message(**fields):
            process.stdin.write(json.dumps({"jsonrpc": "2.0", **fields}).encode() + b"\n")

        def count_responses():
            return output_path.read_bytes().count(b"\n")

        parameters = {
            "protocolVersion": "2025-06-18",
            "capabilities": {},
            "clientInfo": {"name": "test", "version": "1"},
        }
        send_message(id=1, method="initialize", params=parameters)
        await cluster.wait_until("response to initialize", count_responses)
        send_message(method="notifications/initialized")
        for request_id, text in ((2, "cut \ud83d"), (3, "valid")):
            parameters = {"name": "add_memory", "arguments": {"text": text}}
            send_message(id=request_id, method="tools/call", params=parameters)
        await cluster.wait_until("response to a call", lambda: count_responses() > 1)

        async def assert_every_request_is_answered():
            assert count_responses() == 3

        await wait_for_promise(assert_every_request_is_answered)


@mark_known_issue("a LangGraph put sends the old and the new vectors in one batch")
async def test_langgraph_item_with_many_vectors_can_be_replaced(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        endpoints = cluster.transport.endpoints
        index = {"embed": lambda texts: [[1.0] * DIMENSION] * len(texts), "fields": ["messages[*]"]}
        messages = [f"message {index}" for index in range(502)]
        with recallstore.Client(endpoints.urls["r1-1"], endpoints.api_key, timeout=120) as client:
            store = RecallStore(client, index=index)
            store.put((ASSISTANT,), "chat", {"messages": messages[:-1]})
            refusal = None
            try:
                store.put((ASSISTANT,), "chat", {"messages": messages})
            except recallstore.RefusedError as error:
                refusal = error
            with check_promise():
                assert refusal is None
                assert store.get((ASSISTANT,), "chat").value == {"messages": messages}
