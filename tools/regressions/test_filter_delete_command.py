"""`delete --filter` with a timestamped key must get past its first round."""

import json

from tools.regressions.support import ASSISTANT, ApiClient, run_cli, run_cluster

CONDITION = {"kind": "note"}
DELETE_ARGUMENTS = "delete", ASSISTANT, f"--filter={json.dumps(CONDITION)}", "--timeout=60"


async def test_filter_delete_continues_after_the_first_round(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        record = {"assistant": ASSISTANT, "text": "tea", "metadata": CONDITION}
        lines = "\n".join(json.dumps(record | {"id": str(index)}) for index in range(10_001))
        result = await run_cli(cluster, replica, "import", "-", "--timeout=60", stdin=lines)
        result.check_returncode()
        key = (await run_cli(cluster, replica, "idempotency-key")).stdout.strip()
        result = await run_cli(cluster, replica, *DELETE_ARGUMENTS, f"--idempotency-key={key}")
        remaining_ids = await ApiClient(cluster).list_ids(replica)
        assert (result.returncode, remaining_ids) == (0, []), result.stderr
