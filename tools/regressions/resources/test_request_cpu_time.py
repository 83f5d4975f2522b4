"""Requests that block a replica. The tests measure its CPU time, which excludes waiting."""

import asyncio
import base64
import contextlib
import os
from pathlib import Path

from tools.blackbox.tests.scenario import isolate_region
from tools.regressions.support import ApiClient, purge_replicas, run_cluster

TUNING = {"worker_threads": 4, "memory_budget_mb": 1024}
# Each request takes under a tenth of this, and several times as long with a quadratic algorithm.
MAX_CPU_SECONDS = 2


def get_cpu_seconds(replica, thread_name=None):
    """Returns the time of the threads with `thread_name`, or else that of the whole process."""
    directory = Path(f"/proc/{replica.get_process().pid}")
    if thread_name is None:
        return read_cpu_seconds(directory)
    total_seconds = 0
    for thread_directory in (directory / "task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (thread_directory / "comm").read_text().strip() == thread_name:
                total_seconds += read_cpu_seconds(thread_directory)
    return total_seconds


def read_cpu_seconds(directory):
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = map(int, fields[11:13])
    return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")


async def measure_cpu_seconds(replica, request):
    start_seconds = get_cpu_seconds(replica)
    await request
    return get_cpu_seconds(replica) - start_seconds


@contextlib.contextmanager
def check_small_cpu_share(replica, thread_name):
    """Checks that the threads for long requests do far more work than those with `thread_name`."""
    names = (thread_name, "blocking")
    start_seconds = {name: get_cpu_seconds(replica, name) for name in names}
    yield
    seconds = {name: get_cpu_seconds(replica, name) - start_seconds[name] for name in names}
    assert seconds[thread_name] < seconds["blocking"] / 3, seconds


def create_metadata(key_count):
    return {f"{index:x}": 0 for index in range(key_count)}


def create_patches(memory_id, count):
    keys = create_metadata(count)
    return [{"op": "update", "id": memory_id, "metadata_patch": {key: 1}} for key in keys]


def encode_two_byte_varint(number):
    return bytes([number & 0x7F | 0x80, number >> 7])


async def test_long_invalid_token_is_refused_cheaply(tmp_path):
    origin_count = 7800
    writes = b"".join(encode_two_byte_varint(200 + index) + b"\1" for index in range(origin_count))
    payload = b"\0" + encode_two_byte_varint(origin_count) + writes + bytes(18)
    token = base64.urlsafe_b64encode(payload).decode().rstrip("=")
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]

        async def send_requests():
            for _ in range(30):
                response = await client.send_until_final(replica, "GET", "memories/a", token=token)
                assert response.code == "invalid_token"

        cpu_seconds = await measure_cpu_seconds(replica, send_requests())
        assert cpu_seconds < MAX_CPU_SECONDS


async def test_search_is_cheap_after_patches_on_both_sides_of_partition(tmp_path):
    async with run_cluster(
        tmp_path, region_count=2, replicas_per_region=2, tuning=TUNING
    ) as cluster:
        local, _, remote, _ = cluster.replicas
        client = ApiClient(cluster)
        await client.put_memory(local, "profile", "profile")
        await purge_replicas(cluster)
        with isolate_region(cluster, "r2"):
            for value in range(150):
                for replica in (local, remote):
                    patch = {f"{replica.name}-{index}": value for index in range(500)}
                    await client.patch_memory(replica, "profile", {"metadata_patch": patch})
        await cluster.wait_until_replicated()
        search = client.send_until_ok(local, "POST", "search", {"text": "profile"})
        cpu_seconds = await measure_cpu_seconds(local, search)
        assert cpu_seconds < MAX_CPU_SECONDS


async def test_outdated_batch_is_not_planned_on_commit_thread(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(replica, "large", "", create_metadata(6000))
        await client.put_memory(replica, "small", "old")
        operations = create_patches("large", 300) + create_patches("small", 1)
        start_seconds = get_cpu_seconds(replica, "blocking")
        with check_small_cpu_share(replica, "commit"):
            batch_task = asyncio.create_task(
                client.send_until_final(replica, "POST", "batch", {"operations": operations})
            )
            await cluster.wait_until(
                "start of the first plan",
                lambda: batch_task.done() or get_cpu_seconds(replica, "blocking") > start_seconds,
            )
            await client.delete_memory(replica, "small")
            response = await batch_task
        # The batch succeeds only if it has committed before the delete.
        assert response.code in ("precondition_failed", "ok")
        assert await client.get_memory(replica, "small") is None


async def test_short_batch_on_large_metadata_is_not_planned_on_event_loop(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        memory = {"id": "large", "text": "", "metadata": create_metadata(20_000)}
        await client.send_until_ok(replica, "POST", "import", {"memories": [memory]})
        await client.get_memory(replica, "large")
        body = {"operations": create_patches("large", 31) + create_patches("absent", 1)}
        with check_small_cpu_share(replica, "request"):
            response = await client.send_until_final(replica, "POST", "batch", body)
        assert response.code == "precondition_failed"


async def test_conflict_list_is_cheap_for_memory_with_many_patched_keys(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await purge_replicas(cluster)
        earlier_key = await client.create_timestamped_key(replica)
        await client.put_memory(replica, "busy", "winner")
        await client.put_memory(replica, "busy", "loser", idempotency_key=earlier_key)
        replacement = {"op": "update", "id": "busy", "metadata": {}}
        updates = [each for patch in create_patches("busy", 3000) for each in (replacement, patch)]
        for start in range(0, len(updates), 1000):
            await client.commit_batch(replica, updates[start : start + 1000])
        path = f"/v1/conflicts?assistant={client.assistant}"
        cpu_seconds = await measure_cpu_seconds(replica, client.send_until_ok(replica, "GET", path))
        assert cpu_seconds < MAX_CPU_SECONDS
