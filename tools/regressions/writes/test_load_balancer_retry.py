"""By default, nginx repeats a PUT or DELETE on the next replica after a lost connection."""

import asyncio
import contextlib
import os
import subprocess

import pytest

import recallstore
from clients.python.tests.proxies import is_forwarding
from tools.harness.ports import find_free_ports
from tools.regressions.support import ASSISTANT, ApiClient, poll_until, run_cli, run_cluster


@contextlib.asynccontextmanager
async def start_load_balancer(directory, cluster):
    port, urls = find_free_ports(1), cluster.transport.endpoints.urls
    first, second = (url.removeprefix("http://") for url in urls.values())
    modules = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    temporary_paths = "".join(f"{module}_temp_path {module};" for module in modules)
    (directory / "nginx.conf").write_text(f"""
        daemon off; pid nginx.pid; error_log stderr; {"user root;" if os.geteuid() == 0 else ""}
        events {{}}
        http {{
            access_log off; {temporary_paths}
            upstream replicas {{ server {first}; server {second} backup; }}
            server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://replicas; }} }}
        }}
    """)
    with subprocess.Popen(["nginx", "-p", directory, "-c", "nginx.conf"], cwd=directory) as process:
        try:
            assert await poll_until(lambda: is_forwarding(port, ""), cluster.options.timeout_s)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.terminate()


async def crash_origin_after_commit(directory, send_write):
    """Returns the outcome of `send_write`, and the memory after the restart of its origin."""
    async with (
        run_cluster(directory, replicas_per_region=2) as cluster,
        start_load_balancer(directory, cluster) as url,
    ):
        (origin, peer), client = cluster.replicas, ApiClient(cluster)
        await client.put_memory(origin, "id", "water")
        durable = (await cluster.wait_until_ready(origin))["durable"]
        cluster.network.silence_links([(origin.name, peer.name)])
        write = asyncio.create_task(send_write(cluster, url))
        await cluster.wait_for_status(
            origin, "commit", lambda status: status["durable"] != durable or write.done()
        )
        cluster.network.reset_links(cluster.get_links())
        await cluster.wait_until_unreachable(peer, origin)
        await origin.kill()
        [outcome] = await asyncio.gather(write, return_exceptions=True)
        cluster.network.heal_links()
        await cluster.restart_replica(origin)
        await cluster.wait_until_replicated()
        return outcome, await client.get_memory(peer, "id")


@pytest.mark.parametrize("if_match", [None, "*"])
async def test_refused_put_behind_a_load_balancer_is_not_stored(tmp_path, if_match):
    async def send_put(cluster, url):
        with recallstore.Client(url, cluster.transport.endpoints.api_key, timeout=4) as client:
            await asyncio.to_thread(client.put_memory, ASSISTANT, "id", "tea", if_match=if_match)

    outcome, memory = await crash_origin_after_commit(tmp_path, send_put)
    assert isinstance(outcome, recallstore.RefusedError | recallstore.UnknownOutcomeError)
    assert memory["text"] == "water" or isinstance(outcome, recallstore.UnknownOutcomeError)


async def test_refused_delete_command_behind_a_load_balancer_deletes_nothing(tmp_path):
    async def run_delete(cluster, url):
        return await run_cli(cluster, None, "delete", ASSISTANT, "id", f"--url={url}")

    result, memory = await crash_origin_after_commit(tmp_path, run_delete)
    assert memory or result.returncode == 4, (result.returncode, result.stderr)
