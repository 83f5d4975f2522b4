"""Old, empty, full, damaged and powerless disks."""

import asyncio
import itertools
import os
import random
import re
from pathlib import Path

import pytest

from tools.blackbox.driver.faults import cut_power, partition_links
from tools.blackbox.operations.disks import (
    accept_loss,
    destroy_entry,
    observe_stall,
    wait_for_loss,
)
from tools.blackbox.tests.scenario import (
    KIB,
    MIB,
    add_memories,
    create_batch,
    create_put,
    create_session,
    get_code,
    get_until,
    repeat_until,
    require_loop_mounts,
    run_load,
    run_scenario,
    wait_for_results,
    write_until,
)
from tools.harness.disk import BLOCK_BYTES, LoopDisk
from tools.harness.read_errors import inject_read_error
from tools.harness.recording import is_covered

SECTOR_BYTES = 512
LOOP_DISK_OPTIONS = {
    "loop_disk_bytes": 128 * MIB,
    "tuning": {"tail_bytes": 256 * KIB, "reserved_disk_bytes": 16 * MIB},
}


@pytest.fixture
def disk(tmp_path):
    require_loop_mounts()
    disk = LoopDisk(tmp_path / "disk", 32 * MIB)
    yield disk
    disk.unmount()


def test_power_loss_drops_unsynced_data(disk):
    disk.mount()
    disk.create_canary()
    (disk.mount_point / "unsynced").write_bytes(b"data")
    disk.cut_power()
    assert disk.restore_power()
    assert not (disk.mount_point / "unsynced").exists()


def test_mount_is_invisible_to_the_parent_process(disk):
    disk.mount()
    assert str(disk.mount_point) in Path("/proc/self/mounts").read_text()
    assert str(disk.mount_point) not in Path(f"/proc/{os.getppid()}/mounts").read_text()


def test_power_loss_refuses_the_mount_of_another_image(disk, tmp_path):
    other = LoopDisk(tmp_path / "other", 32 * MIB)
    other.mount_point = disk.mount_point
    other.mount()
    disk.create_canary()
    with pytest.raises(RuntimeError, match="is not a loop mount of"):
        disk.cut_power()


async def test_acknowledged_writes_survive_total_power_loss_and_loss_of_the_origin(tmp_path):
    require_loop_mounts()
    async with (
        run_scenario(tmp_path, replicas_per_region=2, **LOOP_DISK_OPTIONS) as cluster,
        run_load(cluster) as load,
    ):
        for wiped in cluster.replicas:
            await wait_for_results(cluster, load, "write", count=100)
            assert await cut_power(cluster.replicas)
            await wiped.delete_data()
            for replica in cluster.replicas:
                await cluster.restart_replica(replica)
            await cluster.wait_until_replicated()


async def test_region_durability_survives_the_loss_of_a_region(tmp_path):
    async with (
        run_scenario(
            tmp_path, region_count=2, replicas_per_region=2, region_delay_s=0.1
        ) as cluster,
        run_load(
            cluster, region_durability_ratio=1, weights={"put": 2, "add": 2, "search": 1}
        ) as load,
    ):
        await wait_for_results(cluster, load, "write", count=60)
        region = cluster.get_region("r1")
        with partition_links(cluster, cluster.get_boundary_links(region), is_reset=True):
            for replica in region:
                await replica.kill()
                await replica.delete_data()
        for replica in region:
            await cluster.restart_replica(replica)


@pytest.mark.parametrize("disk_state", ["old", "empty"])
async def test_replica_with_stale_disk_catches_up_before_it_answers(tmp_path, disk_state):
    async with run_scenario(tmp_path) as cluster, run_load(cluster) as load:
        replica = cluster.replicas[0]
        await write_until(cluster, replica, create_put("a", "old"))
        await replica.kill()
        await replica.save_copy()
        await cluster.restart_replica(replica)
        await write_until(cluster, replica, create_put("a", "new"))
        await add_memories(cluster, replica, 300)
        watermark = (await cluster.wait_until_ready(replica))["watermark"]
        await cluster.wait_until_replicated()

        await replica.kill()
        await (replica.restore_copy() if disk_state == "old" else replica.delete_data())
        with partition_links(cluster, cluster.get_boundary_links([replica])):
            await cluster.restart_replica(replica)
            await get_until(cluster, replica, "a", "catching_up")
            await write_until(cluster, replica, create_put("a", "refused"), "catching_up")
        memory = await get_until(cluster, replica, "a")
        assert memory["text"] == "new"
        assert is_covered(watermark, memory["watermark"])
        await wait_for_results(cluster, load, "write", replica=replica)


async def test_full_disk_refuses_writes_and_recovers_without_a_restart(tmp_path):
    require_loop_mounts()
    # Sessions stay on one replica, because a full one cannot follow a token from another.
    async with (
        run_scenario(tmp_path, **LOOP_DISK_OPTIONS) as cluster,
        run_load(cluster, replicas=("r1-1",), operations_per_second=100) as load,
    ):
        replica, peer, _ = cluster.replicas
        await wait_for_results(cluster, load, "write", replica=replica)
        replica.disk.fill_free_space()
        # Writes can succeed until the log has used the space that it preallocated.
        session = create_session(cluster)
        await repeat_until(
            cluster, "disk_full", lambda: session.send_write(create_batch(200), [replica.name])
        )
        await wait_for_results(cluster, load, "write", "disk_full", replica=replica)
        # It serves reads only until its peers have entries that it cannot store.
        await wait_for_results(cluster, load, "read", replica=replica)
        async with run_load(
            cluster, replicas=(peer.name,), operations_per_second=100, seed=1
        ) as peer_load:
            await asyncio.gather(
                observe_stall(cluster, replica, duration_s=1),
                wait_for_results(cluster, peer_load, "write", count=100),
            )
        replica.disk.release_space()
        await wait_for_results(cluster, load, "write", replica=replica)


@pytest.mark.parametrize("subdirectory", ["log", "rows", "index"])
async def test_scrub_repairs_a_flipped_bit(tmp_path, subdirectory):
    tuning = {"tail_bytes": 256 * KIB, "scrub_bytes_per_second": 64 * MIB}
    async with run_scenario(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        replica, peer = cluster.replicas

        # Less than two tails give one run, which no merge can replace before the scrub reads it.
        await add_memories(cluster, replica, 200)
        await cluster.wait_until_replicated()
        await cluster.wait_for_status(replica, "flush", lambda status: status["index"]["run_count"])
        assert replica.flip_bit(replica.get_file_sizes(subdirectory), random.Random(0))

        damage_count = await cluster.wait_for_scrub(replica)
        assert damage_count > 0
        assert await cluster.wait_for_scrub(replica) == damage_count

        # The repaired copy becomes the only one, so the final check depends on it.
        await peer.kill()
        await peer.delete_data()
        for each in cluster.replicas:
            await cluster.restart_replica(each)


async def test_read_error_in_the_unflushed_log_is_repaired_at_a_start(tmp_path):
    require_loop_mounts()
    async with run_scenario(tmp_path, **LOOP_DISK_OPTIONS) as cluster:
        replica = cluster.replicas[0]
        for index in range(30):
            await write_until(cluster, replica, create_put(f"m{index}", f"text {index}."))
        await cluster.wait_until_replicated()
        [(path, offset)] = replica.find_in_log(b"text 10.")
        assert await inject_read_error(cluster, replica, path, offset, should_restart=True)
        assert (await get_until(cluster, replica, "m10"))["text"] == "text 10."


async def test_corruption_of_the_last_copy_loses_only_that_entry(tmp_path):
    async with run_scenario(tmp_path, replicas_per_region=2) as cluster:
        corrupt, wiped = cluster.replicas
        receipts = [
            await write_until(cluster, corrupt, create_put(f"m{index}", f"text {index}."))
            for index in range(100)
        ]
        await cluster.wait_until_recorded(corrupt)
        for replica in cluster.replicas:
            await replica.kill()
        await wiped.delete_data()
        destroy_entry(cluster, [corrupt], "text 10.", receipts[10])

        # The report also survives a restart.
        for _ in range(2):
            for replica in cluster.replicas:
                await cluster.restart_replica(replica)
            await get_until(cluster, wiped, "m99")
            await wait_for_loss(cluster)
        await accept_loss(cluster, receipts[10])


async def test_unreadable_sector_of_the_last_copy_loses_only_its_entries(tmp_path):
    require_loop_mounts()
    async with run_scenario(
        tmp_path, replicas_per_region=2, dimension=32, **LOOP_DISK_OPTIONS
    ) as cluster:
        corrupt, wiped = cluster.replicas
        receipts = [
            await write_until(cluster, corrupt, create_put(f"m{index:02}", f"text {index:02}."))
            for index in range(50)
        ]
        await cluster.wait_until_recorded(corrupt)
        for replica in cluster.replicas:
            await replica.kill()
        await wiped.delete_data()
        # The first compaction can close a segment after any entry.
        path, offset = next(
            (path, offset)
            for index in range(len(receipts))
            for path, offset in corrupt.find_in_log(f"text {index:02}.".encode())
            if offset % BLOCK_BYTES < BLOCK_BYTES // 2
            and offset + BLOCK_BYTES + SECTOR_BYTES < path.stat().st_size
        )
        content, sector_end = path.read_bytes(), (offset // BLOCK_BYTES + 1) * BLOCK_BYTES
        # The cluster id is at offset 8 of the file, and at offset 4 of each entry.
        offsets = [match.start() - 4 for match in re.finditer(re.escape(content[8:16]), content)]
        # The sequence is at offset 40 of each entry.
        sequences = {
            int.from_bytes(content[start + 40 : start + 48], "little")
            for start, end in itertools.pairwise([*offsets, len(content)])
            if start < sector_end and end > sector_end - SECTOR_BYTES
        }
        destroyed = [receipt for receipt in receipts if receipt["sequence"] in sequences]
        cluster.has_unlisted_entries = True
        for receipt in destroyed:
            cluster.recorder.record_control(
                "destroyed_entry", origin=receipt["origin"], sequence=receipt["sequence"]
            )
        with corrupt.disk.fail_block(path, sector_end - 1, BLOCK_BYTES - SECTOR_BYTES):
            for replica in cluster.replicas:
                await cluster.restart_replica(replica)
            await get_until(cluster, wiped, "m49")
            await wait_for_loss(cluster)
        assert (await cluster.wait_until_ready(wiped))["lost_entry_count"] == len(destroyed)
        await accept_loss(cluster, *destroyed)


async def test_replica_that_is_catching_up_is_not_a_second_copy(tmp_path):
    async with run_scenario(tmp_path) as cluster:
        writer, ready_peer, stale_peer = cluster.replicas
        await stale_peer.kill()
        await add_memories(cluster, ready_peer, 2000)
        await cluster.wait_until_replicated([writer, ready_peer])
        # Starved compaction halts the replay of that backlog.
        stale_peer.set_tuning({"tail_bytes": 512 * KIB, "compaction_bytes_per_second": 1})
        session, write = create_session(cluster), create_put("a", "text")

        # The writer admits the write, because it has not yet noticed the silence of its peer.
        with partition_links(cluster, cluster.get_boundary_links([ready_peer])):
            status = await cluster.wait_until_ready(writer)
            written = {status["origin"]: status["durable"][status["origin"]] + 1}
            attempt = asyncio.create_task(session.send_attempt(write, writer.name, {}))
            stale_peer.start()
            await cluster.wait_for_status(
                stale_peer, "copy of the write", lambda each: is_covered(written, each["durable"])
            )
            assert get_code(await attempt) != "ok"
            await cluster.wait_until_unreachable(writer, ready_peer)
            assert get_code(await session.send_attempt(write, writer.name, {})) != "ok"
            await write_until(cluster, writer, create_put("b", "refused"), "no_peer")
            await cluster.wait_for_peer_state(writer, stale_peer, "catching_up")

            stale_peer.set_tuning({})
            await cluster.restart_replica(stale_peer)
            assert (await write_until(cluster, writer, write))["replayed"]


def test_unmounted_disk_is_not_filled(tmp_path, monkeypatch):
    require_loop_mounts()
    disk = LoopDisk(tmp_path / "disk", 16 * MIB)
    monkeypatch.setattr(os, "posix_fallocate", lambda *_: pytest.fail("filled another file system"))
    with pytest.raises(RuntimeError, match="not a loop mount"):
        disk.fill_free_space()
