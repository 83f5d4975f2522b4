"""A replica repairs a corrupt entry and its corrupt row without a restart."""

from tools.regressions.entry_loss import corrupt_entries
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ApiClient, poll_until, purge_replicas, run_cluster


@mark_known_issue("the compaction worker fails at the corrupt row", is_deterministic=False)
async def test_corrupt_entry_with_corrupt_row_does_not_end_the_process(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        for index in range(10):
            await client.put_memory(replica, f"note-{index}", f"text {index}")
        await purge_replicas(cluster)
        with replica.pause_process():
            corrupt_entries([replica], "text 5")
            for path, byte_count in replica.get_file_sizes("rows").items():
                for offset in range(100, byte_count, 512):
                    replica.flip_bit_at(path, offset)

        async def has_exited_or_repaired():
            audit = await client.send_once(replica, "POST", "/v1/audit")
            return audit.body.get("ok") or replica.get_process().poll() is not None

        has_ended = await poll_until(has_exited_or_repaired, cluster.options.timeout_s)
        with check_promise():
            assert has_ended
            assert replica.get_process().poll() is None
