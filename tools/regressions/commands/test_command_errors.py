"""A command works, or its error says what the user can do."""

import itertools
import re

import aiohttp
import pytest
import pytest_asyncio
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tools.regressions.entry_loss import create_backup
from tools.regressions.support import ASSISTANT, ApiClient, kill_replicas, run_cli, run_cluster

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def backup_path(module_cluster):
    client, replica = ApiClient(module_cluster), module_cluster.replicas[0]
    await client.put_memory(replica, "drink", "tea")
    path = await create_backup(module_cluster)
    await client.delete_memory(replica, "drink")
    return path


@pytest_asyncio.fixture(loop_scope="module")
async def round_robin_url(module_cluster):
    urls = itertools.cycle(module_cluster.transport.endpoints.urls.values())

    async def forward_request(request):
        url, body = next(urls) + request.raw_path, await request.read()
        async with session.request(
            request.method, url, headers=request.headers, data=body
        ) as reply:
            headers = reply.headers.copy()
            headers.popall("Transfer-Encoding", None)
            return web.Response(status=reply.status, headers=headers, body=await reply.read())

    async with aiohttp.ClientSession() as session, RawTestServer(forward_request) as server:
        yield f"http://{server.host}:{server.port}"


@pytest.mark.parametrize("command", ["backup", "export_deletions", "compact", "audit"])
async def test_command_behind_round_robin_proxy_works_or_names_the_cause(
    module_cluster, round_robin_url, backup_path, tmp_path, command
):
    output_path = tmp_path / "output"
    arguments = {
        "backup": ("backup", "create", output_path),
        "export_deletions": ("backup", "export-deletions", output_path, f"--since={backup_path}"),
        "compact": ("compact", "--wait"),
        "audit": ("audit", "--cluster"),
    }[command]
    result = await run_cli(module_cluster, None, *arguments, f"--url={round_robin_url}")
    assert result.returncode == 0 or re.search("proxy|load balancer", result.stderr), result.stderr


async def test_error_for_lost_write_has_the_token_that_it_advises(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        token = (await client.put_memory(replica, "drink", "tea"))["token"]
        await kill_replicas(cluster.replicas)
        for each in cluster.replicas:
            await cluster.restart_without_data(each)
        await cluster.wait_until_connected()
        response = await client.send_until_final(replica, "GET", "memories/drink", token=token)
        assert response.code == "session_write_lost"
        arguments = "get", ASSISTANT, "drink", f"--token={token}", "--timeout=60"
        result = await run_cli(cluster, replica, *arguments)
        codes = [
            (await client.send_until_final(replica, "GET", "memories/drink", token=word)).code
            for word in re.findall(r"[\w.-]{20,}", result.stdout + result.stderr)
        ]
        assert "not_found" in codes
