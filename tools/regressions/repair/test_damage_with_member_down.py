"""Log damage that cannot be repaired or declared lost, because a member is down."""

import asyncio
import os

import pytest

from tools.harness.disk import BLOCK_BYTES
from tools.regressions.entry_loss import corrupt_entries, list_losses, wait_for_loss
from tools.regressions.failing_reads import build_read_fault_prefix
from tools.regressions.known_issues import mark_known_issue
from tools.regressions.support import (
    ApiClient,
    kill_replicas,
    poll_until,
    purge_replicas,
    run_cli,
    run_cluster,
)

UNREADABLE_FILE = mark_known_issue("a salvage file with read errors is never rewritten")


@pytest.mark.parametrize(
    "is_readable", [True, pytest.param(False, marks=UNREADABLE_FILE)], ids=["readable", "failing"]
)
async def test_torn_write_does_not_stop_purges(tmp_path, wait_for_promise, is_readable):
    async with run_cluster(tmp_path) as cluster:
        torn, peer, absent = cluster.replicas
        client, fault_path = ApiClient(cluster), tmp_path / "fault"
        await purge_replicas(cluster)
        await client.put_memory(torn, "card", "secret of card")
        await cluster.wait_until_replicated()
        await peer.kill()

        # Builds the files that a power loss leaves during the commit of two writes: a block of the
        # first is missing, the second is intact, and no running replica holds either.
        synced_files = {path: path.read_bytes() for path in torn.data_directory.glob("log/synced*")}
        for memory_id in ("torn", "intact"):
            await client.put_memory(
                torn, memory_id, "x" * 3 * BLOCK_BYTES + f"secret of {memory_id}"
            )
        await kill_replicas([torn, absent])
        for path in torn.data_directory.glob("log/synced*"):
            path.write_bytes(synced_files.get(path, b""))
        path, offset = torn.find_in_log(b"x" * BLOCK_BYTES)[0]
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(BLOCK_BYTES), offset + -offset % BLOCK_BYTES)

        if not is_readable:
            torn.command_prefix = build_read_fault_prefix(fault_path, "EIO", path_part=".salvage")
            fault_path.touch()
        torn.start()
        peer.start()
        for memory_id in ("card", "torn", "intact"):
            await client.delete_memory(torn, memory_id)
        await cluster.wait_until_replicated([torn, peer])
        await cluster.start_compaction(torn)

        async def assert_text_is_purged():
            assert torn.find_files(b"secret of") == []

        await wait_for_promise(assert_text_is_purged)


async def test_purged_salvage_file_keeps_live_entries_and_names(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path) as cluster:
        holder, peer, absent = cluster.replicas
        client = ApiClient(cluster)
        await client.put_memory(holder, "seat", "window")
        await purge_replicas(cluster)
        await peer.kill()
        await client.put_memory(holder, "corrupt", "corrupt secret")
        puts = [{"op": "put", "id": "dead", "text": "dead secret"}]
        await client.commit_batch(holder, [*puts, {"op": "put", "id": "live", "text": "tea"}])
        await kill_replicas([holder, absent])
        corrupt_entries([holder], "corrupt secret")
        holder.start()
        peer.start()
        await client.delete_memory(holder, "dead")
        await cluster.wait_until_replicated([holder, peer])
        await peer.kill()
        await cluster.wait_until_unreachable(holder, peer)
        await cluster.start_compaction(holder)
        # No response shows that the purge counts as delayed, which takes 1 s.
        await asyncio.sleep(3)
        peer.start()

        async def assert_text_is_purged():
            assert holder.find_files(b" secret") == []

        await wait_for_promise(assert_text_is_purged)
        await absent.delete_data()
        absent.start()
        await wait_for_loss(cluster)
        assert await client.list_ids(peer) == ["live", "seat"]
        assert [loss["memory_id"] for loss in await list_losses(cluster, peer)] == ["corrupt"]


@pytest.mark.parametrize("is_flushed", [False, True], ids=["unflushed", "flushed"])
async def test_backup_of_lone_survivor_has_all_intact_entries(
    tmp_path, wait_for_promise, is_flushed
):
    backup_path = tmp_path / "survivor.backup"
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        survivor = cluster.replicas[0]
        await purge_replicas(cluster)
        for memory_ids in (["earlier", "corrupt"], ["later"]):
            puts = [{"op": "put", "id": each, "text": f"{each} text"} for each in memory_ids]
            await ApiClient(cluster).commit_batch(survivor, puts)
        await ApiClient(cluster, "bob").put_memory(cluster.replicas[1], "card", "card number")
        await ApiClient(cluster, "bob").delete_memory(survivor, "card")
        if is_flushed:
            await purge_replicas(cluster)
        await kill_replicas(cluster.replicas)
        # An entry stores its replica, assistant and id one after another.
        corrupt_entries([survivor], "corrupt text", f"{survivor.name}bobcard")
        survivor.start()
        await cluster.wait_for_status(survivor, "status", bool)

        async def assert_backup_succeeds():
            arguments = ("backup", "create", backup_path, "--allow-stale", "--timeout=2")
            result = await run_cli(cluster, survivor, *arguments)
            assert result.returncode == 0, result.stderr

        await wait_for_promise(assert_backup_succeeds)

    (tmp_path / "restored").mkdir()
    async with run_cluster(
        tmp_path / "restored", replicas_per_region=2, backup=backup_path
    ) as cluster:
        replica = cluster.replicas[0]
        assert await ApiClient(cluster).list_ids(replica) == ["earlier", "later"]
        losses = (await ApiClient(cluster).send_until_ok(replica, "GET", "/v1/losses"))["losses"]
        unverified = [(loss["op"], loss["memory_id"]) for loss in losses if not loss["verified"]]
        assert unverified == [("put", "corrupt"), ("delete", "card")]
        response = await ApiClient(cluster, "bob").send_once(replica, "GET", "memories/card")
        assert response.status == 503


async def test_corrupt_entry_does_not_keep_restarted_peer_out_of_service(
    tmp_path, wait_for_promise
):
    async with run_cluster(tmp_path) as cluster:
        holder, restarted, absent = cluster.replicas
        client = ApiClient(cluster)
        await restarted.kill()
        await client.put_memory(holder, "corrupt", "corrupt text")
        await cluster.compact_log(holder)
        # After a restart, `holder` has the entry only in its files.
        await cluster.restart_replica(holder)
        await cluster.wait_until_replicated([holder, absent])
        await absent.kill()
        with holder.pause_process():
            corrupt_entries([holder], "corrupt text")
        restarted.start()
        await cluster.wait_for_peer_state(restarted, holder, "ready")

        async def assert_write_succeeds():
            request = ("PUT", "memories/drink", {"text": "tea"})
            assert (await ApiClient(cluster, "bob").send_once(holder, *request)).code == "ok"

        await wait_for_promise(assert_write_succeeds)

        async def is_read_answered():
            return not (await client.send_once(restarted, "GET", "memories/corrupt")).is_retryable

        # The refusal must outlast the reconnections of the stalled link, and their timeout of 10 s.
        assert not await poll_until(is_read_answered, 20)
        absent.start()
        assert await client.get_memory(restarted, "corrupt")


CORRUPT_KEY = mark_known_issue("a restart would lose the corrupt key", is_deterministic=False)


@pytest.mark.parametrize("is_key_corrupt", [False, pytest.param(True, marks=CORRUPT_KEY)])
async def test_corrupt_entry_of_running_origin_does_not_stop_created_keys(
    tmp_path, wait_for_promise, is_key_corrupt
):
    async with run_cluster(tmp_path) as cluster:
        holder, restarted, absent = cluster.replicas
        root = ApiClient(cluster)
        key = await root.create_api_key(holder, "write")
        await purge_replicas(cluster)
        await restarted.kill()
        for text in ("replaced text", "corrupt text"):
            await root.put_memory(holder, "corrupt", text)
        pattern = "corrupt text"
        if is_key_corrupt:
            pattern = (await root.create_api_key(holder, "read"))["id"]
        # After a rewrite of its log, `holder` has the entry only in its files.
        await cluster.compact_log(holder)
        await absent.kill()
        with holder.pause_process():
            corrupt_entries([holder], pattern)
        restarted.start()
        await cluster.wait_for_peer_state(restarted, holder, "ready")

        async def assert_write_succeeds():
            tenant = ApiClient(cluster, "bob", key["key"])
            request = ("PUT", "memories/drink", {"text": "tea"})
            responses = [await tenant.send_once(each, *request) for each in (holder, restarted)]
            assert "ok" in [response.code for response in responses]

        await wait_for_promise(assert_write_succeeds)
