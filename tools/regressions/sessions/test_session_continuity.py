"""A session keeps its guarantees after a burst of writes, a restore, or the return of old disks."""

import asyncio

import pytest

import recallstore
from tools.blackbox.tests.scenario import KIB, MIB, isolate_region, require_loop_mounts
from tools.harness.disk import run_command
from tools.regressions.entry_loss import create_backup
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.python_client import open_python_client
from tools.regressions.support import ASSISTANT, ApiClient, kill_replicas, poll_until, run_cluster

MAX_HEADER_BYTES = 32 * KIB


async def test_python_session_can_read_after_burst_of_writes(tmp_path, wait_for_promise):
    write_count = 700
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, endpoints = cluster.replicas[0], cluster.transport.endpoints
        async with recallstore.AsyncClient(
            endpoints.urls[replica.name],
            endpoints.api_key,
            timeout=120,
            max_concurrency=write_count,
        ) as client:
            await client.put_memory(ASSISTANT, "drink", "tea")
            adds = [
                asyncio.create_task(client.add_memory(ASSISTANT, "note"))
                for _ in range(write_count)
            ]
            # An add that is retried with the long token takes its whole timeout.
            await cluster.wait_until(
                "end of the burst",
                lambda: len(client.token) > MAX_HEADER_BYTES or all(add.done() for add in adds),
            )
            await asyncio.wait(adds, timeout=2)
            read = asyncio.create_task(client.get_memory(ASSISTANT, "drink"))

            async def assert_read_succeeds():
                assert read.done(), f"the token has {len(client.token)} bytes"
                assert read.exception() is None

            try:
                await wait_for_promise(assert_read_succeeds)
            finally:
                for task in (*adds, read):
                    task.cancel()
                await asyncio.gather(*adds, read, return_exceptions=True)


async def test_session_continues_after_restore_with_later_token_of_old_cluster(tmp_path):
    (tmp_path / "restored").mkdir()
    async with run_cluster(tmp_path, replicas_per_region=2) as old:
        await ApiClient(old).put_memory(old.replicas[0], "drink", "tea")
        options = {"replicas_per_region": 2, "backup": await create_backup(old)}
        async with run_cluster(tmp_path / "restored", **options) as restored:
            token = (await ApiClient(old).put_memory(old.replicas[0], "seat", "window"))["token"]
            client = open_python_client(restored, restored.replicas[0]).create_session(token)
            with pytest.raises(recallstore.RefusedError, match="not issued by this cluster"):
                client.get_memory(ASSISTANT, "seat")
            assert client.get_memory(ASSISTANT, "drink").text == "tea"


async def test_http_session_continues_with_later_token_of_old_cluster(tmp_path):
    (tmp_path / "restored").mkdir()
    async with run_cluster(tmp_path, replicas_per_region=2) as old:
        await ApiClient(old).put_memory(old.replicas[0], "drink", "tea")
        options = {"replicas_per_region": 2, "backup": await create_backup(old)}
        async with run_cluster(tmp_path / "restored", **options) as restored:
            token = (await ApiClient(old).put_memory(old.replicas[0], "seat", "window"))["token"]
            client, replica = ApiClient(restored), restored.replicas[0]
            response = await client.send_until_final(replica, "GET", "memories/drink", token=token)
            assert response.code == "invalid_token"
            memory = await client.get_memory(replica, "drink", token=response.body["token"])
            assert memory["text"] == "tea"

            # The replacement token covers the valid part of the header.
            valid = (await client.put_memory(replica, "city", "Oslo"))["token"]
            request = replica, "PUT", "memories/city", {"text": "Bergen"}
            refusal = await client.send_until_final(*request, token=f"{token},{valid}")
            assert (refusal.code, refusal.body["token"]) == ("invalid_token", valid)


def copy_disk_image(replica, source_suffix, target_suffix):
    """A copy of the blocks also keeps the inodes, so a replica cannot recognize it."""
    path = replica.disk.mount_point
    replica.disk.unmount()
    run_command("cp", path.with_suffix(source_suffix), path.with_suffix(target_suffix))
    replica.disk.mount()


@pytest.mark.parametrize(
    "is_newest_read",
    [
        True,
        pytest.param(
            False,
            marks=mark_known_issue("a token keeps one replicated read", is_deterministic=False),
        ),
    ],
)
async def test_update_on_old_disks_supersedes_version_that_its_session_read(
    tmp_path, is_newest_read
):
    require_loop_mounts()
    options = {"region_count": 2, "replicas_per_region": 2, "loop_disk_bytes": 32 * MIB}
    tuning = {"segment_bytes": MIB, "reserved_disk_bytes": 5 * MIB}
    async with run_cluster(tmp_path, tuning=tuning, **options) as cluster:
        writer = cluster.replicas[0]
        updater, _ = reverted = cluster.get_region("r2")
        client = ApiClient(cluster)
        await client.put_memory(writer, "drink", "tea")
        await cluster.wait_until_replicated()
        with isolate_region(cluster, "r2"):
            await client.put_memory(writer, "drink", "coffee")
            # The snapshots lack that version, but hold this newer one.
            await client.put_memory(updater, "food", "rice")
            await kill_replicas(reverted)
        for replica in reverted:
            copy_disk_image(replica, ".img", ".snapshot")
            replica.start()
        await cluster.wait_until_replicated()

        async def read_memories(memory_ids):
            token = None
            for memory_id in memory_ids:
                path = f"memories/{memory_id}"
                token = (await client.send_until_ok(writer, "GET", path, token=token))["token"]
            return token

        # A trace lists all holders a round of heartbeats before tokens omit a read.
        async def is_one_read_omitted():
            tokens = [await read_memories(ids) for ids in (["food"], ["drink", "food"])]
            return len(tokens[0]) == len(tokens[1])

        await cluster.wait_until("omission of a read", is_one_read_omitted)
        token = await read_memories(["drink"] if is_newest_read else ["drink", "food"])

        async def is_update_acknowledged():
            request = (updater, "PATCH", "memories/drink", {"metadata_patch": {"pinned": True}})
            return (await client.send_once(*request, token=token)).code == "ok"

        with isolate_region(cluster, "r2"):
            await kill_replicas(reverted)
            for replica in reverted:
                copy_disk_image(replica, ".snapshot", ".img")
                replica.start()
            await cluster.wait_until_replicated(reverted)
            is_acknowledged = await poll_until(is_update_acknowledged, 2)
        await cluster.wait_until_replicated()
        memory = await client.get_memory(writer, "drink")
        with check_promise():
            assert not is_acknowledged or memory["metadata"] == {"pinned": True}
