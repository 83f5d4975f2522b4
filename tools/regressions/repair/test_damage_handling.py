"""Damage and read errors neither end a process nor destroy intact entries."""

from tools.regressions.entry_loss import corrupt_entries
from tools.regressions.failing_reads import build_read_fault_prefix
from tools.regressions.known_issues import check_promise
from tools.regressions.support import ApiClient, poll_until, purge_replicas, run_cluster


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


async def test_temporary_io_errors_on_all_replicas_lose_no_memory(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, reader, fault_path = ApiClient(cluster), cluster.replicas[0], tmp_path / "fault"
        prefix = build_read_fault_prefix(fault_path, "EIO", path_part="/log/")
        for replica in cluster.replicas:
            replica.command_prefix = prefix
            await cluster.restart_replica(replica)
        await client.put_memory(reader, "drink", "green tea")
        await purge_replicas(cluster)
        fault_path.touch()
        for replica in cluster.replicas:
            await client.send_once(replica, "POST", "/v1/audit", timeout_s=10)
        await poll_until(
            lambda: not any(each.find_files(b"green tea") for each in cluster.replicas), 10
        )
        fault_path.unlink()
        # A replica may have exited at an error.
        for replica in cluster.replicas:
            await cluster.restart_replica(replica)

        async def is_ready():
            return (await cluster.fetch_status(reader)).get("state") == "ready"

        async def assert_memory_is_readable():
            assert (await client.send_once(reader, "GET", "memories/drink")).code == "ok"

        await poll_until(is_ready, 30)
        await wait_for_promise(assert_memory_is_readable)
