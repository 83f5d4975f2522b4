"""The latency alert covers single writes, which the bundled clients send as batches of one."""

import asyncio
import re
import urllib.request

from recallstore import Delete
from tools.regressions.python_client import open_python_client
from tools.regressions.support import ASSISTANT, run_cluster


def list_successful_writes(url):
    with urllib.request.urlopen(f"{url}/metrics") as response:
        metrics = response.read().decode()
    pattern = r'requests_total{operation="(add|put|patch|delete|batch)",outcome="ok"} [1-9]'
    return set(re.findall(pattern, metrics))


async def test_batch_of_one_is_counted_as_its_operation(tmp_path):
    def send_writes():
        client.put_memory(ASSISTANT, "id", "tea")
        client.update_memory(ASSISTANT, "id", text="coffee")
        client.delete_memory(ASSISTANT, "id")
        assert list_successful_writes(url) == {"put", "patch", "delete"}
        client.write_batch(ASSISTANT, [Delete("id"), Delete("other")])
        assert list_successful_writes(url) == {"put", "patch", "delete", "batch"}

    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        client, url = open_python_client(cluster, replica), cluster.transport.endpoints.urls["r1-1"]
        await asyncio.to_thread(send_writes)
