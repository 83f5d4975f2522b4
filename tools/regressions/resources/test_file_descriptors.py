"""A replica that reaches its open-file limit."""

import contextlib
import resource
import socket
import urllib.parse
from pathlib import Path

from tools.regressions.support import ApiClient, poll_until, purge_replicas, run_cluster

OPEN_FILE_LIMIT = 256
SEGMENT_BYTES = 4096


async def test_idle_connections_do_not_end_replica_with_many_files(tmp_path):
    tuning = {"segment_bytes": SEGMENT_BYTES, "worker_threads": 1}
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        limited, writer = cluster.replicas
        client, text = ApiClient(cluster), "x" * SEGMENT_BYTES
        await purge_replicas(cluster)
        limited.command_prefix = ["prlimit", f"--nofile={OPEN_FILE_LIMIT}"]
        await cluster.restart_replica(limited)
        for index in range(OPEN_FILE_LIMIT // 2):
            await client.put_memory(writer, str(index), text)
        url = urllib.parse.urlsplit(cluster.transport.endpoints.urls[limited.name])
        with contextlib.ExitStack() as stack:
            for _ in range(OPEN_FILE_LIMIT // 2 - 4):
                stack.enter_context(socket.create_connection((url.hostname, url.port)))
            for index in range(OPEN_FILE_LIMIT // 4):
                await client.put_memory(writer, f"later-{index}", text)
            assert limited.get_process().poll() is None


def has_memory_thread(process_id):
    names = set()
    for path in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            names.add((path / "comm").read_text().strip())
    return "memory" in names


async def test_memory_limit_is_enforced_after_descriptor_shortage(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        await purge_replicas(cluster)
        process_id = cluster.replicas[0].get_process().pid
        assert has_memory_thread(process_id)
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
        await poll_until(lambda: not has_memory_thread(process_id), 1)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        assert has_memory_thread(process_id)
