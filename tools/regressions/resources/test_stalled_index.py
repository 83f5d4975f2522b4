"""A region whose index makes no progress."""

import os

from tools.blackbox.tests.scenario import KIB, isolate_region
from tools.regressions.entry_loss import corrupt_entries
from tools.regressions.support import ApiClient, purge_replicas, run_cluster

TUNING = {"tail_bytes": 128 * KIB}
SECRET = "card number 4111"


async def stall_index(cluster, replica):
    replica.set_tuning(TUNING | {"compaction_bytes_per_second": 1})
    await cluster.restart_replica(replica)
    await cluster.wait_until_replicated()
    await cluster.wait_until_connected()


async def fill_index_backlog(cluster, writer, stalled_region):
    """Writes until the backlog of `stalled_region` causes a refusal, or for ten tails."""
    client, written_bytes = ApiClient(cluster, "filler"), 0

    async def is_full():
        nonlocal written_bytes
        body = {"text": "", "metadata": {"padding": os.urandom(16 * KIB).hex()}}
        response = await client.send_once(writer, "POST", "memories", body)
        if response.code == "index_backlog":
            return f"{stalled_region}-" in response.body["error"]["message"]
        written_bytes += 32 * KIB * (response.code == "ok")
        return written_bytes >= 10 * TUNING["tail_bytes"]

    await cluster.wait_until(f"index backlog in {stalled_region}", is_full)


# In these tests, a scheduling delay of 2 s takes the stalled replica out of service, which ends
# the fault.


async def test_stalled_region_stops_serving_erased_memory_and_revoked_key(
    tmp_path, wait_for_promise
):
    async with run_cluster(
        tmp_path, region_count=3, replicas_per_region=1, tuning=TUNING
    ) as cluster:
        writer, _, stalled = cluster.replicas
        client = ApiClient(cluster)
        await client.put_memory(writer, "card", SECRET)
        key = await client.create_api_key(writer, "read")
        await purge_replicas(cluster)
        await stall_index(cluster, stalled)
        await fill_index_backlog(cluster, writer, stalled.region)
        with isolate_region(cluster, stalled.region):
            await client.erase_assistant(writer)
            await client.revoke_api_key(writer, key["id"])
        await cluster.wait_for_ready_peers(stalled)

        async def assert_removals_are_in_force():
            search = (stalled, "POST", "search", {"text": SECRET})
            assert not (await client.send_once(*search)).body.get("results")
            assert (await ApiClient(cluster, api_key=key["key"]).send_once(*search)).code != "ok"

        await wait_for_promise(assert_removals_are_in_force)


async def test_failing_index_does_not_stop_writes_in_other_region(tmp_path, wait_for_promise):
    async with run_cluster(
        tmp_path, region_count=3, replicas_per_region=1, tuning=TUNING
    ) as cluster:
        writer, _, failing = cluster.replicas
        client = ApiClient(cluster)
        await purge_replicas(cluster)
        with failing.pause_process():
            await failing.delete_data("index")
            (failing.data_directory / "index").touch()
        await fill_index_backlog(cluster, writer, failing.region)

        async def assert_writes_succeed():
            for request in (
                ("PUT", "memories/drink", {"text": "tea"}),
                ("DELETE", "memories/drink"),
                ("POST", "erase", {"assistant": client.assistant}),
            ):
                assert (await client.send_once(writer, *request)).code == "ok"

        await wait_for_promise(assert_writes_succeed)


async def test_stalled_region_does_not_block_purge_in_other_region(tmp_path, wait_for_promise):
    async with run_cluster(
        tmp_path, region_count=2, replicas_per_region=2, tuning=TUNING
    ) as cluster:
        healthy, stalled = cluster.get_region("r1"), cluster.get_region("r2")
        client = ApiClient(cluster)
        etag = (await client.put_memory(healthy[0], "merged", SECRET))["etag"]
        await purge_replicas(cluster)
        for replica in stalled:
            await stall_index(cluster, replica)
        with isolate_region(cluster, "r2"):
            await client.patch_memory(healthy[0], "merged", {"text": "redacted"}, if_match=etag)
            await client.patch_memory(stalled[0], "merged", {"metadata_patch": {"key": 1}})
        await client.put_memory(healthy[0], "card", SECRET)
        await client.delete_memory(healthy[0], "card")
        await cluster.wait_until_replicated()
        await cluster.wait_until_connected()
        await fill_index_backlog(cluster, healthy[0], "r2")
        await fill_index_backlog(cluster, healthy[1], "r2")
        for replica in healthy:
            await cluster.start_compaction(replica)

        async def assert_text_is_purged():
            assert [replica.find_files(SECRET.encode()) for replica in healthy] == [[], []]

        await wait_for_promise(assert_text_is_purged)


async def test_stale_replica_takes_writes_despite_corrupt_entry_in_its_backlog(tmp_path):
    async with run_cluster(tmp_path, tuning=TUNING) as cluster:
        holder, stale, absent = cluster.replicas
        client, index_path = ApiClient(cluster), stale.data_directory / "index"
        await purge_replicas(cluster)
        with stale.pause_process():
            moved_path = index_path.rename(index_path.with_name("moved"))
        await fill_index_backlog(cluster, holder, stale.region)
        await cluster.wait_for_peer_state(holder, stale, "catching_up")
        cluster.network.reset_links(cluster.get_boundary_links([stale]))
        for text in ("replaced text", "corrupt text"):
            await client.put_memory(holder, "corrupt", text)
        # After a rewrite of its log, `holder` has the entry only in its files.
        await cluster.compact_log(holder)
        await absent.kill()
        with holder.pause_process():
            corrupt_entries([holder], "corrupt text")
        cluster.network.heal_links()
        await cluster.wait_for_peer_state(stale, holder, "ready")
        moved_path.rename(index_path)
        await ApiClient(cluster, "bob").put_memory(stale, "drink", "tea")
        assert (await client.send_once(stale, "GET", "memories/corrupt")).code != "not_found"
