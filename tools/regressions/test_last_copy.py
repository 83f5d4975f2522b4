"""Faults of the only remaining copy of an entry, after the other replica's disk was replaced."""

import os

import pytest

from tools.blackbox.harness.disk import BLOCK_BYTES
from tools.blackbox.harness.faults import cut_power
from tools.blackbox.tests.scenario import MIB, require_loop_mounts
from tools.regressions.entry_loss import list_losses, wait_for_loss
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import (
    ASSISTANT,
    ApiClient,
    kill_replicas,
    poll_until,
    purge_replicas,
    run_cluster,
)

MEMORY_IDS = ["a-first", "b-middle", "c-last"]
SECTOR_BYTES = 512


def run_cluster_on_loop_disks(directory):
    require_loop_mounts()
    tuning = {"segment_bytes": MIB, "reserved_disk_bytes": 5 * MIB}
    return run_cluster(directory, replicas_per_region=2, loop_disk_bytes=32 * MIB, tuning=tuning)


async def put_memories(cluster, replica):
    """Each text starts with its id in capitals, and covers at least one whole block."""
    await purge_replicas(cluster)
    for memory_id in MEMORY_IDS:
        text = memory_id.upper().ljust(2 * BLOCK_BYTES, "x")
        await ApiClient(cluster).put_memory(replica, memory_id, text)


def find_text_block(replica, memory_id):
    [(path, offset)] = replica.find_in_log(memory_id.upper().encode())
    return path, offset + -offset % BLOCK_BYTES


@pytest.mark.parametrize("is_flushed", [False, True], ids=["unflushed", "flushed"])
async def test_entry_returns_after_temporary_read_error(tmp_path, wait_for_promise, is_flushed):
    async with run_cluster_on_loop_disks(tmp_path) as cluster:
        survivor, replaced = cluster.replicas
        client = ApiClient(cluster)
        await put_memories(cluster, survivor)
        if is_flushed:
            await purge_replicas(cluster)
        await kill_replicas(cluster.replicas)
        await replaced.delete_data()
        path, offset = find_text_block(survivor, "b-middle")
        with path.open("r+b") as file:
            content = os.pread(file.fileno(), BLOCK_BYTES, offset)
            with survivor.disk.fail_block(path, offset):
                survivor.start()
                replaced.start()
                await wait_for_loss(cluster)
                await survivor.kill()
            # `fail_block` leaves zeros, where a temporary error leaves the content.
            os.pwrite(file.fileno(), content, offset)
        survivor.start()
        await cluster.wait_until_replicated()

        async def assert_memory_is_readable():
            for replica in cluster.replicas:
                assert (await client.send_once(replica, "GET", "memories/b-middle")).code == "ok"
                assert await list_losses(cluster, replica) == []
            assert not any(path.parent.glob("*.quarantine"))

        await wait_for_promise(assert_memory_is_readable)


@pytest.mark.parametrize(
    ("corrupt_id", "corrupt_bytes"),
    [("c-last", b"y"), ("b-middle", bytes(SECTOR_BYTES))],
    ids=["flipped_bit", "zeroed_sector"],
)
async def test_corruption_after_power_loss_is_reported(
    tmp_path, wait_for_promise, corrupt_id, corrupt_bytes
):
    async with run_cluster_on_loop_disks(tmp_path) as cluster:
        survivor, replaced = cluster.replicas
        await put_memories(cluster, survivor)
        await cut_power(cluster.replicas)
        await replaced.delete_data()
        path, offset = find_text_block(survivor, corrupt_id)
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), corrupt_bytes, offset)
        survivor.start()
        replaced.start()
        await cluster.wait_until_replicated()

        async def assert_loss_is_minimal_and_reported():
            intact_ids = [each for each in MEMORY_IDS if each != corrupt_id]
            assert await ApiClient(cluster).list_ids(survivor) == intact_ids
            assert await list_losses(cluster, survivor)

        await wait_for_promise(assert_loss_is_minimal_and_reported)


async def lose_removal(cluster, commit_removal):
    """Puts the memory `card`, and loses the unflushed entry that `commit_removal` then writes."""
    survivor, replaced = cluster.replicas
    await purge_replicas(cluster)
    await ApiClient(cluster).put_memory(survivor, "card", "card number")
    with survivor.pause_process():
        [(path, _)] = survivor.find_in_log(b"card number")
    checksum_offset = path.stat().st_size
    await commit_removal()
    await ApiClient(cluster, "bob").put_memory(survivor, "drink", "tea")
    await kill_replicas(cluster.replicas)
    await replaced.delete_data()
    assert survivor.flip_bit_at(path, checksum_offset)
    survivor.start()
    replaced.start()
    await wait_for_loss(cluster)


async def check_memory_is_unreadable(client, replica):
    async def is_readable():
        return (await client.send_once(replica, "GET", "memories/card")).code == "ok"

    was_readable = await poll_until(is_readable, 3)
    with check_promise():
        assert not was_readable


@mark_known_issue("no read is refused after the loss of a removal", is_deterministic=False)
@pytest.mark.parametrize(
    "removal",
    [("DELETE", "memories/card"), ("POST", "erase", {"assistant": ASSISTANT})],
    ids=["delete", "erase"],
)
async def test_memory_stays_unreadable_after_its_removal_is_lost(tmp_path, removal):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await lose_removal(cluster, lambda: client.commit_write(replica, *removal))
        await check_memory_is_unreadable(client, replica)


@mark_known_issue("no key is refused after the loss of a revocation", is_deterministic=False)
async def test_key_stays_invalid_after_its_revocation_is_lost(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        key = await client.create_api_key(replica, "read")
        await lose_removal(cluster, lambda: client.revoke_api_key(replica, key["id"]))
        await check_memory_is_unreadable(ApiClient(cluster, api_key=key["key"]), replica)
