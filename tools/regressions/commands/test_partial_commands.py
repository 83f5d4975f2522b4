"""Commands that had written with earlier requests exited with status 3, "nothing was written"."""

import json

import pytest

from tools.regressions.mock_replica import serve_mock_replica
from tools.regressions.support import ASSISTANT, ApiClient, run_cli, run_cluster

REFUSAL = {
    "error": {"code": "no_peer", "message": "no peer", "outcome": "refused", "retryable": True}
}


@pytest.mark.parametrize(("round_count", "expected_status"), [(0, 3), (1, 1)])
async def test_a_refused_round_of_a_filter_delete(tmp_path, round_count, expected_status):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, client, condition = cluster.replicas[0], ApiClient(cluster), {"kind": "note"}
        await client.put_memory(replica, "note", "tea", condition)
        response = await client.commit_write(replica, "POST", "delete", {"filter": condition})
        status = await cluster.wait_until_ready(replica)
        rounds = iter([response | {"has_more": True}] * round_count)
        async with serve_mock_replica(
            lambda path: next(rounds, REFUSAL) if path.endswith("/delete") else status
        ) as url:
            arguments = "delete", ASSISTANT, f"--filter={json.dumps(condition)}", f"--url={url}"
            result = await run_cli(cluster, None, *arguments, "--timeout=60")
        assert f"failed after {round_count} deletes" in result.stderr
        assert result.returncode == expected_status


async def test_a_refused_batch_of_an_import(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, memory = cluster.replicas[0], {"id": "note", "text": "tea"}
        body = {"memories": [memory]}
        stored = await ApiClient(cluster).commit_write(replica, "POST", "import", body)
        status = await cluster.wait_until_ready(replica)
        responses = {"/v1/status": status, f"/v1/assistants/{ASSISTANT}/import": stored}
        lines = "\n".join(json.dumps(memory | {"assistant": name}) for name in (ASSISTANT, "bob"))
        async with serve_mock_replica(lambda path: responses.get(path, REFUSAL)) as url:
            arguments = "import", "-", f"--url={url}", "--timeout=5"
            result = await run_cli(cluster, None, *arguments, stdin=lines)
        assert "the import is incomplete" in result.stderr
        # If the timeout interrupts an attempt, its outcome is unknown.
        assert result.returncode == (1 if "refused: no peer" in result.stderr else 4), result
