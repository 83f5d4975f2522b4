"""The MCP server must answer every call that it has run, also after the end of its input."""

import asyncio
import json
import subprocess

from tools.regressions.support import ASSISTANT, ApiClient, run_cluster


async def test_slow_reader_gets_all_responses(tmp_path):
    client_info = {"name": "test", "version": "1"}
    parameters = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client_info}
    messages = [
        {"id": 0, "method": "initialize", "params": parameters},
        {"method": "notifications/initialized"},
    ]
    calls = [("list_memories", {})] * 4 + [("add_memory", {"text": "tea"})]
    for index, (name, arguments) in enumerate(calls, 1):
        call = {"name": name, "arguments": arguments}
        messages.append({"id": index, "method": "tools/call", "params": call})
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        for index in range(3):
            await ApiClient(cluster).put_memory(cluster.replicas[0], str(index), "x" * 60_000)
        endpoints = cluster.transport.endpoints
        with subprocess.Popen(
            [cluster.binary, "mcp", f"--assistant={ASSISTANT}", f"--url={endpoints.urls['r1-1']}"],
            env={"RECALLSTORE_API_KEY": endpoints.api_key},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as process:
            for message in messages:
                print(json.dumps({"jsonrpc": "2.0"} | message), file=process.stdin)
            process.stdin.close()
            # `rmcp` stops writing 5 s after the end of its input.
            await asyncio.sleep(7)
            output = await asyncio.to_thread(process.stdout.read)
    response_count = output.count("\n")
    assert (response_count, process.returncode) == (1 + len(calls), 0)
