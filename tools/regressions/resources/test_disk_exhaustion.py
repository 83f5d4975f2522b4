"""Recovery from full disks without added space."""

import asyncio
import os

import pytest

from tools.blackbox.tests.scenario import KIB, MIB, isolate_region, require_loop_mounts
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ApiClient, poll_until, purge_replicas, run_cluster

RESERVED_BYTES = MIB
TUNING = {
    "segment_bytes": 128 * KIB,
    "tail_bytes": 256 * KIB,
    "reserved_disk_bytes": RESERVED_BYTES,
}
BATCH_BYTES = 120_000
LONG_ID_BYTES = 500
LARGE_BATCH = {"operations": [{"op": "add", "text": "x" * 50_000}] * 50}


def run_cluster_on_small_disks(directory, *, replicas_per_region=2, tuning=TUNING, **options):
    require_loop_mounts()
    options |= {"replicas_per_region": replicas_per_region, "tuning": tuning}
    return run_cluster(directory, loop_disk_bytes=48 * MIB, **options)


def get_free_bytes(replica):
    usage = os.statvfs(replica.disk.mount_point)
    return usage.f_bavail * usage.f_frsize


def limit_free_space(replicas, free_bytes):
    for replica in replicas:
        replica.disk.sync()
        with (replica.disk.mount_point / "unrelated-file").open("xb") as file:
            os.posix_fallocate(file.fileno(), 0, get_free_bytes(replica) - free_bytes)


def create_ids(count, id_bytes=4):
    return [f"{index:0{id_bytes}}" for index in range(count)]


async def commit_in_batches(client, replica, operations, entry_bytes):
    batch_size = BATCH_BYTES // entry_bytes
    for start in range(0, len(operations), batch_size):
        await client.commit_batch(replica, operations[start : start + batch_size])


async def put_memories(client, replica, memory_ids, text_bytes):
    operations = [{"op": "put", "id": each, "text": "x" * text_bytes} for each in memory_ids]
    await commit_in_batches(client, replica, operations, text_bytes + len(memory_ids[0]))


async def delete_until_refused(client, replica, memory_ids):
    """Deletes in ever smaller batches, and returns the ids that remain."""
    for batch_size in (100, 10, 1):
        while memory_ids:
            body = {
                "operations": [{"op": "delete", "id": each} for each in memory_ids[:batch_size]]
            }
            response = await client.send_once(replica, "POST", "batch", body)
            if response.code != "ok":
                break
            memory_ids = memory_ids[batch_size:]
    return memory_ids


async def wait_for_space_reports(cluster, receiver, writer):
    """The heartbeat that reports an entry also has the free space that its commit measured."""
    client = ApiClient(cluster)
    token = (await client.put_memory(writer, "food", "rice"))["token"]

    async def have_peers_reported():
        trace = await client.send_until_ok(receiver, "GET", "memories/food/trace", token=token)
        return len(trace["held_by"]) == len(cluster.replicas)

    await cluster.wait_until("heartbeats of the peers", have_peers_reported)


async def test_returning_replica_compacts_to_fit_its_backlog(tmp_path, wait_for_promise):
    tuning = TUNING | {"history_retention_seconds": 1}
    async with run_cluster_on_small_disks(
        tmp_path, replicas_per_region=3, tuning=tuning
    ) as cluster:
        writer, _, returning = cluster.replicas
        client, memory_ids = ApiClient(cluster), create_ids(100)
        await put_memories(client, writer, memory_ids, 30_000)
        await purge_replicas(cluster)
        await returning.kill()
        limit_free_space([returning], RESERVED_BYTES + MIB)
        await put_memories(client, writer, memory_ids, 30_000)
        returning.start()
        await cluster.wait_for_ready_peers(returning)

        async def assert_replica_is_ready():
            status = await cluster.fetch_status(returning)
            assert (status.get("state"), status.get("lag")) == ("ready", 0)

        await wait_for_promise(assert_replica_is_ready)


async def test_waiting_purge_does_not_stop_compaction(tmp_path, wait_for_promise):
    # The index has about one byte for each dimension, and so exceeds the reserve.
    async with run_cluster_on_small_disks(tmp_path, dimension=4096) as cluster:
        writer = cluster.replicas[0]
        small, large = ApiClient(cluster, "small"), ApiClient(cluster, "large")
        await small.put_memory(writer, "drink", "tea")
        operations = [{"op": "put", "id": each, "text": each} for each in create_ids(400)]
        await commit_in_batches(large, writer, operations, 16 * KIB)
        await purge_replicas(cluster)
        limit_free_space(cluster.replicas, RESERVED_BYTES)
        await small.erase_assistant(writer)
        await cluster.wait_until_replicated()
        await cluster.start_compaction(writer)
        await cluster.wait_for_status(
            writer,
            "last step of the purge",
            lambda status: len(set((status["compaction"] or {}).values())) <= 1,
        )
        await large.erase_assistant(writer)
        await cluster.start_compaction(writer)

        async def assert_space_is_freed():
            assert get_free_bytes(writer) > 2 * RESERVED_BYTES

        await wait_for_promise(assert_space_is_freed)


async def test_all_memories_can_be_deleted_on_full_disks(tmp_path, wait_for_promise):
    async with run_cluster_on_small_disks(tmp_path) as cluster:
        writer = cluster.replicas[0]
        client, memory_ids = ApiClient(cluster), create_ids(2000, LONG_ID_BYTES)
        await put_memories(client, writer, memory_ids, 3000)
        await purge_replicas(cluster)
        limit_free_space(cluster.replicas, RESERVED_BYTES)

        async def assert_deletes_and_compaction_finish():
            nonlocal memory_ids
            memory_ids = await delete_until_refused(client, writer, memory_ids)
            for replica in cluster.replicas:
                await client.send_once(replica, "POST", "/v1/compact")
            assert len(memory_ids) == 0

        await wait_for_promise(assert_deletes_and_compaction_finish)


@pytest.mark.parametrize("writer_count", [1, 2])
async def test_batches_that_no_peer_has_space_for_block_no_removal(tmp_path, writer_count):
    async with run_cluster_on_small_disks(tmp_path) as cluster:
        client, writers = ApiClient(cluster), cluster.replicas[:writer_count]
        key = await client.create_api_key(writers[0], "write")
        await client.put_memory(writers[0], "drink", "tea")
        await purge_replicas(cluster)
        # Each batch fits above the reserve of its origin, but not on its peer in addition.
        if writer_count == 1:
            limit_free_space(cluster.replicas[1:], RESERVED_BYTES + MIB)
        else:
            limit_free_space(cluster.replicas, RESERVED_BYTES + 3 * MIB)
        await wait_for_space_reports(cluster, writers[0], cluster.replicas[1])
        attempts = [client.send_once(writer, "POST", "batch", LARGE_BATCH) for writer in writers]
        assert {response.code for response in await asyncio.gather(*attempts)} == {"disk_full"}
        await client.revoke_api_key(writers[0], key["id"])
        await client.erase_assistant(writers[0])


async def test_batch_with_region_durability_needs_space_in_another_region(tmp_path):
    async with run_cluster_on_small_disks(tmp_path, region_count=2) as cluster:
        client, writer, remote = ApiClient(cluster), cluster.replicas[0], cluster.get_region("r2")
        await client.put_memory(writer, "drink", "tea")
        await purge_replicas(cluster)
        limit_free_space(remote, RESERVED_BYTES + MIB)
        await wait_for_space_reports(cluster, writer, remote[0])

        async def is_batch_refused():
            response = await client.send_once(writer, *request, durability="region")
            assert response.code not in ("ok", "replication_timeout")
            return response.code == "disk_full"

        request = "POST", "batch", LARGE_BATCH
        await cluster.wait_until("refusal of the batch", is_batch_refused)
        await client.put_memory(writer, "seat", "window", durability="region")
        await client.delete_memory(writer, "drink", durability="region")


@mark_known_issue("the delete waits behind a batch that does not fit", is_deterministic=False)
async def test_default_batch_blocks_no_delete_with_region_durability(tmp_path):
    async with run_cluster_on_small_disks(tmp_path, region_count=2) as cluster:
        client, writer, remote = ApiClient(cluster), cluster.replicas[0], cluster.get_region("r2")
        await client.put_memory(writer, "drink", "tea")
        await purge_replicas(cluster)
        limit_free_space(remote, RESERVED_BYTES + MIB)
        await wait_for_space_reports(cluster, writer, remote[0])
        await client.commit_write(writer, "POST", "batch", LARGE_BATCH)
        request = writer, "DELETE", "memories/drink"
        codes = [(await client.send_once(*request, durability="region")).code for _ in range(2)]
        with check_promise():
            assert "ok" in codes
        await client.commit_write(writer, *request)


async def test_deletes_of_absent_ids_leave_space_for_removals(tmp_path, wait_for_promise):
    async with run_cluster_on_small_disks(tmp_path) as cluster:
        writer = cluster.replicas[0]
        client = ApiClient(cluster)
        key = await client.create_api_key(writer, "write", assistant="tenant")
        await client.put_memory(writer, "drink", "tea")
        await purge_replicas(cluster)
        limit_free_space(cluster.replicas, RESERVED_BYTES)
        tenant = ApiClient(cluster, "tenant", key["key"])
        for id_bytes in (LONG_ID_BYTES, 4):
            await delete_until_refused(tenant, writer, create_ids(5000, id_bytes))

        async def assert_removals_succeed():
            for request in (
                ("POST", f"/v1/keys/{key['id']}/revoke", {"id": key["id"]}),
                ("DELETE", "memories/drink"),
            ):
                response = await client.send_once(writer, *request, idempotency_key="removal")
                assert response.code == "ok"

        await wait_for_promise(assert_removals_succeed)


async def test_purge_of_merged_memories_frees_full_disks(tmp_path, wait_for_promise):
    async with run_cluster_on_small_disks(tmp_path, region_count=2) as cluster:
        writer, _, remote, _ = cluster.replicas
        client, erased = ApiClient(cluster), ApiClient(cluster, "erased")
        memory_ids = create_ids(25)
        await put_memories(client, writer, memory_ids, 59_000)
        await put_memories(erased, writer, create_ids(60), 59_000)
        await purge_replicas(cluster)
        with isolate_region(cluster, "r2"):
            for replica in (writer, remote):
                patch = {"op": "update", "metadata_patch": {replica.name: 1}}
                operations = [patch | {"id": each} for each in memory_ids]
                await commit_in_batches(client, replica, operations, 59_000)
        await cluster.wait_until_replicated()
        limit_free_space(cluster.replicas, RESERVED_BYTES)
        await erased.erase_assistant(writer)
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:
            await client.send_once(replica, "POST", "/v1/compact")

        async def assert_space_is_freed():
            assert min(map(get_free_bytes, cluster.replicas)) > 2 * RESERVED_BYTES

        await wait_for_promise(assert_space_is_freed)


async def test_start_on_full_disk_waits_for_space(tmp_path, wait_for_promise):
    # With this budget, the missing rows do not fit in RAM.
    tuning = TUNING | {"memory_budget_mb": 16}
    async with run_cluster_on_small_disks(tmp_path, tuning=tuning) as cluster:
        writer, full = cluster.replicas
        client, memory_ids = ApiClient(cluster), create_ids(200)
        await put_memories(client, writer, memory_ids, 59_000)
        await purge_replicas(cluster)
        await full.kill()
        await full.delete_data("rows")
        full.disk.sync()
        (full.data_directory / "rows").mkdir(0o700)
        full.disk.fill_free_space()
        full.start()
        await poll_until(lambda: full.get_process().poll() is not None, 5)
        full.disk.release_space()

        async def assert_replica_serves():
            assert full.get_process().poll() is None, full.output_path.read_text().splitlines()[-1]
            assert (await client.send_once(full, "GET", f"memories/{memory_ids[0]}")).code == "ok"

        await wait_for_promise(assert_replica_serves)


async def put_until_full(client, replica):
    """Returns the ids of the acknowledged puts."""
    memory_ids = []

    async def is_batch_refused():
        batch_ids = [f"{replica.name}-{len(memory_ids) + index:0400}" for index in range(10)]
        operations = [{"op": "put", "id": each, "text": "x" * 4000} for each in batch_ids]
        response = await client.send_once(replica, "POST", "batch", {"operations": operations})
        memory_ids.extend(batch_ids if response.code == "ok" else [])
        return response.code == "disk_full"

    await client.cluster.wait_until("full disk", is_batch_refused)
    return memory_ids


@mark_known_issue("the deletes wait behind a backlog that does not fit", is_deterministic=False)
async def test_deletes_free_both_full_regions_after_a_heal(tmp_path, wait_for_promise):
    async with run_cluster_on_small_disks(tmp_path, region_count=2) as cluster:
        client, writers = ApiClient(cluster), cluster.replicas[::2]
        await client.put_memory(writers[0], "drink", "tea")
        await purge_replicas(cluster)
        limit_free_space(cluster.replicas, RESERVED_BYTES + 2 * MIB)
        with isolate_region(cluster, "r2"):
            fills = [put_until_full(client, writer) for writer in writers]
            first_ids, second_ids = await asyncio.gather(*fills)
        # The deletes that would free the second region follow those of the first.
        memory_ids = first_ids + second_ids
        await cluster.wait_for_status(writers[1], "backlog", lambda status: status.get("lag"))

        async def delete_and_compact():
            nonlocal memory_ids
            memory_ids = await delete_until_refused(client, writers[0], memory_ids)
            for replica in cluster.replicas:
                await client.send_once(replica, "POST", "/v1/compact")
            return not memory_ids and get_free_bytes(writers[0]) > RESERVED_BYTES

        async def assert_all_disks_are_freed():
            assert await delete_and_compact()
            assert min(map(get_free_bytes, cluster.replicas)) > RESERVED_BYTES

        await poll_until(delete_and_compact, 20)
        await wait_for_promise(assert_all_disks_are_freed)
