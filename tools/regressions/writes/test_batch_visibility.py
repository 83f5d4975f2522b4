"""An update that arrives before the batch that it read does not expose a part of that batch."""

import contextlib
import os

import pytest

from tools.blackbox.tests.scenario import KIB, MIB
from tools.regressions.partitions import connect_regions, cut_off_regions, wait_for_later_time
from tools.regressions.support import ApiClient, run_cluster


async def put_pair(client, replica, text):
    operations = [{"op": "put", "id": memory_id, "text": text} for memory_id in "ab"]
    return await client.commit_batch(replica, operations)


async def write_backlog(cluster, replica):
    for index in range(60):
        metadata = {"padding": os.urandom(16 * KIB).hex()}
        await ApiClient(cluster, "filler").put_memory(replica, f"m{index}", "", metadata)


async def wait_for_entry(cluster, replica, receipt):
    def has_entry(status):
        return status["watermark"].get(receipt["origin"], 0) >= receipt["sequence"]

    await cluster.wait_for_status(replica, "entry", has_entry)


async def send_read(client, replica, *request):
    """Returns a success or a 503, and repeats the read after an overload."""
    response = None

    async def is_admitted():
        nonlocal response
        response = await client.send_once(replica, *request)
        return response.code != "overloaded"

    await client.cluster.wait_until("admission of a read", is_admitted)
    assert response.status in (200, 503), response
    return response


async def assert_texts_are_equal(client, replica):
    response = await send_read(client, replica, "POST", "list", {})
    if response.status == 200:
        assert len({memory["text"] for memory in response.body["memories"]}) == 1
    traces = [await send_read(client, replica, "GET", f"memories/{each}/trace") for each in "ab"]
    texts = [each.body["current"]["text"] for each in traces if each.status == 200]
    assert texts != ["new", "old"]


@pytest.mark.parametrize("state", ["running", "restarted", "flushed"])
async def test_later_update_does_not_expose_half_of_batch(tmp_path, state):
    async with run_cluster(tmp_path, region_count=2, replicas_per_region=2) as cluster:
        updater, writer, *remote = cluster.replicas
        client, reader = ApiClient(cluster), remote[0]
        await put_pair(client, writer, "old")
        await cluster.wait_until_replicated()

        # The batch waits behind a backlog of its origin, which the update overtakes.
        with cluster.network.limit_bandwidth(cluster.get_inbound_links(remote), 60 * KIB):
            await write_backlog(cluster, writer)
            token = (await put_pair(client, writer, "new"))["token"]
            patch = {"metadata_patch": {"pinned": True}}
            update = await client.patch_memory(updater, "a", patch, token=token)
            await wait_for_entry(cluster, reader, update)
            await assert_texts_are_equal(client, reader)
            cluster.network.reset_links(cluster.get_boundary_links(remote))
            await cluster.wait_until_unreachable(reader, writer)
        if state == "flushed":
            await cluster.compact_log(reader)
        if state in ("restarted", "flushed"):
            await cluster.restart_replica(reader)
            await cluster.wait_until_ready(reader)
        await assert_texts_are_equal(client, reader)
        if state == "flushed":
            await reader.kill()
            reader.flip_bit_at(reader.data_directory / "log" / "parents", 0)
            reader.start()
            await cluster.wait_until_ready(reader)
            await assert_texts_are_equal(client, reader)
        await client.delete_memory(reader, "unrelated")
        cluster.network.heal_links()
        assert (await client.get_memory(reader, "b"))["text"] == "new"


@pytest.mark.parametrize("file_name", ["parents", "synced", "synced-2"])
async def test_scrub_repairs_state_file(tmp_path, file_name):
    tuning = {"scrub_bytes_per_second": 256 * MIB}
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        replica = cluster.replicas[0]
        for text in ("old", "new"):
            await put_pair(ApiClient(cluster), replica, text)
        path = replica.data_directory / "log" / file_name
        content = path.with_name("synced").read_bytes()
        with replica.pause_process():
            path.write_bytes(b"corrupt" + content[len(b"corrupt") :])

        async def is_repaired():
            with contextlib.suppress(FileNotFoundError):
                return not path.read_bytes().startswith(b"corrupt")
            # Without a missing parent, that file is removed.
            return file_name == "parents"

        await cluster.wait_until(f"repair of {file_name}", is_repaired)


async def test_update_of_merged_memory_does_not_expose_half_of_batch(tmp_path):
    async with run_cluster(tmp_path, region_count=3, replicas_per_region=2) as cluster:
        updater, writer, patcher, _, *remote = cluster.replicas
        client, reader = ApiClient(cluster), remote[0]
        await put_pair(client, writer, "old")
        await cluster.wait_until_replicated()
        cut_off_regions(cluster, "r1")
        await write_backlog(cluster, writer)
        operations = [{"op": "update", "id": memory_id, "text": "new"} for memory_id in "ab"]
        await client.commit_batch(writer, operations)
        # This concurrent patch has the greater version, so the batch is the second parent.
        await wait_for_later_time(cluster, patcher, writer)
        patch = await client.patch_memory(patcher, "a", {"metadata_patch": {"pinned": True}})
        await wait_for_entry(cluster, reader, patch)
        cut_off_regions(cluster, "r3")
        await connect_regions(cluster, "r1", "r2")
        update = await client.patch_memory(updater, "a", {"metadata_patch": {"seen": True}})
        with cluster.network.limit_bandwidth(cluster.get_inbound_links(remote), 60 * KIB):
            cluster.network.heal_links()
            await wait_for_entry(cluster, reader, update)
            cut_off_regions(cluster, "r3")
            await cluster.wait_until_unreachable(reader, writer)
        await assert_texts_are_equal(client, reader)
