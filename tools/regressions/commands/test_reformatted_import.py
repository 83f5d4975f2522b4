"""The last line of an id must win although a tool has reformatted the earlier one."""

import json

from tools.regressions.support import ASSISTANT, ApiClient, run_cli, run_cluster


async def test_appended_line_replaces_a_reformatted_line(tmp_path):
    first = {"assistant": ASSISTANT, "id": "drink", "text": "tea", "metadata": {"kind": "note"}}
    records = first, first | {"text": "coffee"}
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        (await run_cli(cluster, replica, "import", "-", stdin=json.dumps(first))).check_returncode()
        lines = "\n".join(json.dumps(record, separators=(",", ":")) for record in records)
        result = await run_cli(cluster, replica, "import", "-", stdin=lines)
        memory = await ApiClient(cluster).get_memory(replica, "drink")
        assert (result.returncode, memory["text"]) == (0, "coffee"), result.stderr
