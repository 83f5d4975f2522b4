"""Searches of a few assistants, by prefix or by name, do no needless work."""

import asyncio
import contextlib
import itertools
import shutil
from pathlib import Path

from tools.regressions.support import ApiClient, purge_replicas, run_cluster

NARROW_SEARCH = {"text": "tea", "assistant_prefix": "users.ada."}
SEARCH_COUNT = 100


def read_rchar(directory):
    lines = (directory / "io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)["rchar"])


def count_read_bytes(replica):
    """Counts the reads of all threads but the scrub's, which depend only on the elapsed time."""
    process = Path(f"/proc/{replica.get_process().pid}")
    scrub_bytes = 0
    for directory in (process / "task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (directory / "comm").read_text() == "scrub\n":
                scrub_bytes += read_rchar(directory)
    return read_rchar(process) - scrub_bytes


def count_blocking_thread_waits(replica):
    """A thread of a pool waits once after each job."""
    count = 0
    for directory in Path(f"/proc/{replica.get_process().pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            lines = (directory / "status").read_text().splitlines()
            status = dict(line.split(":\t", 1) for line in lines if ":\t" in line)
            if status["Name"] == "blocking":
                count += int(status["voluntary_ctxt_switches"])
    return count


async def search_repeatedly(client, replica):
    for _ in range(SEARCH_COUNT):
        response = await client.send_once(replica, "POST", "/v1/search", NARROW_SEARCH)
        assert [result["id"] for result in response.body["results"]] == ["m"], response


async def test_a_narrow_prefix_search_needs_no_scan_thread(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster, "users.ada.")
        await client.put_memory(replica, "m", "tea")
        await client.send_until_ok(replica, "POST", "/v1/search", NARROW_SEARCH)
        initial_count = count_blocking_thread_waits(replica)
        await search_repeatedly(client, replica)
        assert count_blocking_thread_waits(replica) - initial_count < SEARCH_COUNT / 4


async def test_prefix_scans_share_one_pass_over_the_log_during_a_rebuild(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster, "users.ada.")
        await client.put_memory(replica, "m", "tea")
        names = [f"team.{index:03}" for index in range(130)]
        operations = [{"op": "put", "id": f"m{index}", "text": "x" * 2000} for index in range(30)]
        for name in names:
            await ApiClient(cluster, name).commit_batch(replica, operations)
        await purge_replicas(cluster)
        await replica.kill()
        shutil.rmtree(replica.data_directory / "index")
        replica.set_tuning({"compaction_bytes_per_second": 1000})
        replica.start()
        await cluster.wait_until_ready(replica)
        await ApiClient(cluster, "team.050.new").put_memory(replica, "m", "tea")

        page = await client.send_until_ok(replica, "GET", "/v1/assistants?prefix=team.&limit=200")
        assert page["assistants"] == sorted([*names, "team.050.new"])
        initial_bytes = count_read_bytes(replica)
        await search_repeatedly(client, replica)
        log_bytes = sum(replica.get_file_sizes("log").values())
        assert count_read_bytes(replica) - initial_bytes < log_bytes
        status = await client.send_until_ok(replica, "GET", "/v1/status")
        assert status["rebuild"]["done_bytes"] < status["rebuild"]["total_bytes"] / 2


async def test_a_large_assistant_that_is_written_is_not_loaded_for_each_search(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        replica, clients = cluster.replicas[0], [ApiClient(cluster, name) for name in "ab"]
        for client, batch_index in itertools.product(clients, range(12)):
            ids = (f"m{batch_index}-{index}" for index in range(1000))
            await client.commit_batch(replica, [{"op": "put", "id": id, "text": id} for id in ids])
        await purge_replicas(cluster)
        # The filter makes the scan of the first assistant slow, and reads no entry.
        slow_filter = {"$or": [{"$updated_at": {"$contains": text}} for text in "uvwxy"]}
        search = {"text": "tea", "assistants": ["a", "b"], "filter": slow_filter}
        await clients[0].send_until_ok(replica, "POST", "/v1/search", search)
        initial_bytes = count_read_bytes(replica)

        async def advance_view():
            while True:
                await clients[1].put_memory(replica, "new", "tea")
                await clients[1].send_until_ok(replica, "POST", "list", {"limit": 1})

        writers = [asyncio.create_task(advance_view()) for _ in range(4)]
        for _ in range(SEARCH_COUNT):
            await clients[0].send_until_ok(replica, "POST", "/v1/search", search)
        for writer in writers:
            writer.cancel()
        await asyncio.gather(*writers, return_exceptions=True)
        view_bytes = sum(replica.get_file_sizes("index").values()) / len(clients)
        assert (count_read_bytes(replica) - initial_bytes) / view_bytes < SEARCH_COUNT / 20


async def test_a_list_of_assistants_reads_only_the_first_part_of_a_large_one(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        replica, client = cluster.replicas[0], ApiClient(cluster, "large")
        # A scan loads only its first 100 assistants into the cache, and reads later ones in parts.
        small_names = [f"a{index:03}" for index in range(100)]
        for name in small_names:
            await ApiClient(cluster, name).put_memory(replica, "m", "tea")
        # The index holds metadata of this size, so the assistant has about ten parts of 2 MiB.
        memory = {"text": "tea", "metadata": dict.fromkeys("abcdefg", "x" * 240)}
        for batch_index in range(12):
            ids = (f"m{batch_index}-{index}" for index in range(1000))
            await client.commit_batch(replica, [{"op": "put", "id": id, **memory} for id in ids])
        await purge_replicas(cluster)
        index_bytes = sum(replica.get_file_sizes("index").values())
        assert index_bytes > 16 << 20

        initial_bytes = count_read_bytes(replica)
        page = await client.send_until_ok(replica, "GET", "/v1/assistants?limit=200")
        assert page["assistants"] == [*small_names, "large"]
        assert count_read_bytes(replica) - initial_bytes < index_bytes / 3
