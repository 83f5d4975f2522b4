"""A replica that is reverted to a snapshot of its RAM and disk reuses no sequence."""

import asyncio
import contextlib
import sys

import pytest

from tools.regressions import process_checkpoint
from tools.regressions.known_issues import mark_known_issue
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


@mark_known_issue("a peer's report of later own entries is accepted", is_deterministic=False)
async def test_reverted_replica_exits_or_replicates_its_writes(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        client, (reverted, peer, _) = ApiClient(cluster), cluster.replicas
        await client.put_memory(reverted, "first", "tea")
        await purge_replicas(cluster)
        async with revert_replica_on_exit(reverted):
            for index in range(5):
                await client.put_memory(reverted, f"before-{index}", "tea")
        # Its exit is now no error of the setup.
        cluster.replicas.remove(reverted)
        is_acknowledged = False

        async def has_exited_or_acknowledged():
            nonlocal is_acknowledged
            request = "PUT", "memories/after", {"text": "tea"}
            response = await client.send_once(reverted, *request, idempotency_key="a", timeout_s=5)
            is_acknowledged = response.code == "ok"
            return is_acknowledged or reverted.get_process().poll() is not None

        has_progressed = await poll_until(has_exited_or_acknowledged, TIMEOUT_S)

        async def assert_acknowledged_write_is_replicated():
            assert has_progressed
            assert not is_acknowledged or await client.get_memory(peer, "after")

        await wait_for_promise(assert_acknowledged_write_is_replicated)
