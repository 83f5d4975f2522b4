"""Faults of the only remaining copy of an entry, after the other replica's disk was replaced."""

import os
import re

import pytest

from tools.blackbox.driver.faults import cut_power
from tools.blackbox.tests.scenario import MIB, require_loop_mounts
from tools.harness.disk import BLOCK_BYTES
from tools.regressions.entry_loss import accept_losses, list_losses, wait_for_loss
from tools.regressions.support import (
    ASSISTANT,
    ApiClient,
    kill_replicas,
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


def flip_bit(offset):
    def corrupt_bytes(content):
        content[offset] ^= 1

    return corrupt_bytes


def corrupt_all_checksums(content):
    # The cluster id is at offset 4 of each entry.
    for match in re.finditer(re.escape(bytes(content[4:12])), bytes(content)):
        content[match.start() - 4] ^= 1


def destroy_header(content):
    content[:64] = b"\xff" * 64


def destroy_key_id(content):
    end = content.index(b"/revoked")
    content[end - 8 : end] = b"\xff" * 8


async def lose_removal(cluster, commit_removal, *corruptions):
    """Puts the memory `card`, and loses the unflushed entries that `commit_removal` then writes.

    Each of `corruptions` changes their bytes on one replica. The others get an empty disk.
    """
    writer = cluster.replicas[0]
    await purge_replicas(cluster)
    await ApiClient(cluster).put_memory(writer, "card", "card number")
    paths = [replica.find_in_log(b"card number")[0][0] for replica in cluster.replicas]
    starts = [path.stat().st_size for path in paths]
    await commit_removal()
    byte_count = paths[0].stat().st_size - starts[0]
    await ApiClient(cluster, "bob").put_memory(writer, "drink", "tea")
    await kill_replicas(cluster.replicas)
    for path, start, corrupt_bytes in zip(paths, starts, corruptions, strict=False):
        with path.open("r+b") as file:
            content = bytearray(os.pread(file.fileno(), byte_count, start))
            corrupt_bytes(content)
            os.pwrite(file.fileno(), content, start)
    for replica in cluster.replicas[len(corruptions) :]:
        await replica.delete_data()
    for replica in cluster.replicas:
        replica.start()
    await wait_for_loss(cluster)


DELETE = ("DELETE", "memories/card")
ERASE = ("POST", "erase", {"assistant": ASSISTANT})
OTHER_PUT = ("PUT", "/v1/assistants/eve/memories/seat", {"text": "window"})


@pytest.mark.parametrize(
    ("requests", "corruptions"),
    [
        pytest.param([DELETE], [flip_bit(0)], id="delete"),
        pytest.param([ERASE], [flip_bit(16)], id="erase_with_corrupt_length"),
        pytest.param([OTHER_PUT, DELETE], [corrupt_all_checksums], id="after_corrupt_put"),
        pytest.param([DELETE], [destroy_header, flip_bit(0)], id="legible_on_one_replica"),
    ],
)
async def test_memory_stays_unreadable_after_its_removal_is_lost(tmp_path, requests, corruptions):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]

        async def commit_requests():
            for request in requests:
                await client.commit_write(writer, *request)

        await lose_removal(cluster, commit_requests, *corruptions)
        for replica in cluster.replicas:
            assert await ApiClient(cluster, "bob").list_ids(replica) == ["drink"]
            for request in [
                ("GET", "memories/card"),
                ("GET", "memories/card/trace"),
                ("POST", "search", {"text": "card"}),
            ]:
                assert (await client.send_once(replica, *request)).status == 503
            # An erase with one wrong byte is in force again, so the update finds no memory.
            patch = ("PATCH", "memories/card", {"metadata_patch": {"pinned": True}})
            expected_status = 412 if ERASE in requests else 503
            assert (await client.send_once(replica, *patch)).status == expected_status
        await commit_requests()
        await accept_losses(cluster, writer)
        assert await client.list_ids(writer) == []


@pytest.mark.parametrize("corruption", [flip_bit(0), destroy_key_id], ids=["legible", "illegible"])
async def test_key_stays_invalid_after_its_revocation_is_lost(tmp_path, corruption):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        root, replica = ApiClient(cluster), cluster.replicas[0]
        keys = [await root.create_api_key(replica, "read") for _ in range(2)]
        revoked, active = (ApiClient(cluster, api_key=key["key"]) for key in keys)
        await lose_removal(cluster, lambda: root.revoke_api_key(replica, keys[0]["id"]), corruption)
        assert await root.get_memory(replica, "card")
        if corruption is destroy_key_id:
            assert (await revoked.send_once(replica, "GET", "memories/card")).status == 503
            await root.revoke_api_key(replica, keys[0]["id"])
            await accept_losses(cluster, replica)
        assert (await revoked.send_until_final(replica, "GET", "memories/card")).status == 401
        assert await active.get_memory(replica, "card")
