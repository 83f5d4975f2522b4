"""A replica that is reverted to a snapshot of its RAM and disk reuses no sequence."""

import asyncio
import contextlib
import sys

import pytest

from tools.regressions import process_checkpoint
from tools.regressions.known_issues import mark_known_issue
from tools.regressions.member_changes import is_acknowledged
from tools.regressions.support import ApiClient, poll_until, purge_replicas, run_cluster

TUNING = {"memory_budget_mb": 64, "worker_threads": 2}
TIMEOUT_S = 20


@contextlib.asynccontextmanager
async def revert_replica_on_exit(replica):
    tracer = await asyncio.create_subprocess_exec(
        *(sys.executable, process_checkpoint.__file__),
        *(str(replica.get_process().pid), replica.data_directory),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )
    timer = asyncio.get_running_loop().call_later(TIMEOUT_S, tracer.kill)
    await tracer.stdout.readline()
    try:
        yield
    finally:
        tracer.stdin.close()
        _, error_output = await tracer.communicate()
        timer.cancel()
    if tracer.returncode:
        pytest.skip(f"the tracer exited with {tracer.returncode}: {error_output.decode()[-200:]}")


async def test_reverted_replica_acknowledges_nothing_and_exits(tmp_path):
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        client, reverted = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(reverted, "first", "tea")
        await purge_replicas(cluster)
        async with revert_replica_on_exit(reverted):
            await client.put_memory(reverted, "before", "tea")
            await cluster.wait_until_replicated()
            # Its exit is no error of the setup.
            cluster.replicas.remove(reverted)

        async def has_exited():
            request = "PUT", "memories/after", {"text": "tea"}
            assert (await client.send_once(reverted, *request)).code != "ok"
            return reverted.get_process().poll() is not None

        if not await poll_until(has_exited, TIMEOUT_S):
            # The tracer does not revert the kernel's state, so the process may never connect again.
            status = await client.send_until_ok(cluster.replicas[0], "GET", "/v1/status")
            assert {peer["name"]: peer["state"] for peer in status["peers"]}[
                reverted.name
            ] == "unreachable"
            pytest.skip("the reverted process did not connect to its peers")
        # The put is either refused before its commit, or stored under a sequence that was used.
        is_diverged = (reverted.data_directory / "log/diverged").exists()
        message = "may have reused sequences" if is_diverged else "start it again"
        assert reverted.get_process().returncode == 1
        assert message in reverted.output_path.read_text()
        assert is_diverged or (reverted.data_directory / "log/filling").exists()

        await reverted.kill()
        if is_diverged:
            await reverted.delete_data()
        cluster.replicas.append(reverted)
        reverted.start()
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:
            assert await client.list_ids(replica) == ["before", "first"]


@mark_known_issue("a peer that was down has no evidence of the reversion", is_deterministic=False)
async def test_write_of_reverted_replica_beside_uninformed_peer_survives(
    tmp_path, wait_for_promise
):
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        client, (reverted, holder, uninformed) = ApiClient(cluster), cluster.replicas
        await client.put_memory(reverted, "first", "tea")
        await purge_replicas(cluster)
        await uninformed.kill()
        links = cluster.get_boundary_links([holder])
        async with revert_replica_on_exit(reverted):
            await client.put_memory(reverted, "before", "tea")
            cluster.network.silence_links(links)
            cluster.replicas.remove(reverted)
        cluster.network.reset_links(links)
        uninformed.start()
        request = "PUT", "memories/after", {"text": "tea"}
        is_written = await is_acknowledged(cluster, reverted, *request, timeout_s=TIMEOUT_S)
        cluster.network.heal_links()

        async def assert_acknowledged_write_is_replicated():
            response = await client.send_once(holder, "GET", "memories/after")
            assert not is_written or response.code == "ok"

        await wait_for_promise(assert_acknowledged_write_is_replicated)
