"""Deleted content leaves the files of a replica that keeps restarting."""

import time

from tools.regressions.known_issues import mark_known_issue
from tools.regressions.support import (
    ApiClient,
    kill_replicas,
    poll_until,
    purge_replicas,
    run_cluster,
)

DEADLINE_S = 12
TUNING = {"erasure_deadline_seconds": DEADLINE_S}
UPTIME_S = 2
SECRET = "card number"


async def check_erasure_with_restarts(cluster, wait_for_promise, damage_files=lambda: None):
    """The restarts continue after the deadline, so that a slow machine only needs more of them."""
    replica = cluster.replicas[0]

    def is_erased():
        return not replica.find_files(SECRET.encode())

    async def is_erased_after_restart():
        await replica.terminate()
        damage_files()
        replica.start()
        await cluster.wait_until_ready(replica)
        return await poll_until(is_erased, UPTIME_S)

    async def assert_content_is_erased():
        assert await is_erased_after_restart(), replica.find_files(SECRET.encode())

    await ApiClient(cluster).delete_memory(replica, "card")
    for _ in range(DEADLINE_S // UPTIME_S):
        await is_erased_after_restart()
    await wait_for_promise(assert_content_is_erased)


async def test_erasure_that_takes_longer_than_the_uptime_ends(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(replica, "card", "text", {"secret": SECRET})
        for _ in range(2):
            await client.commit_batch(replica, [{"op": "add", "text": "filler"}] * 1000)
        await purge_replicas(cluster)
        index_bytes = sum(replica.get_file_sizes("index").values())
        replica.set_tuning(TUNING | {"compaction_bytes_per_second": index_bytes // (2 * UPTIME_S)})
        await cluster.restart_replica(replica)
        await check_erasure_with_restarts(cluster, wait_for_promise)


async def test_corrupt_ages_files_do_not_postpone_erasure(tmp_path, wait_for_promise):
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        replica = cluster.replicas[0]

        def corrupt_files():
            for path in replica.data_directory.glob("log/ages*"):
                path.write_bytes(b"corrupt")

        await ApiClient(cluster).put_memory(replica, "card", SECRET)
        await check_erasure_with_restarts(cluster, wait_for_promise, corrupt_files)


@mark_known_issue("each start counts as the first loss of the ages", is_deterministic=False)
async def test_unwritable_ages_files_do_not_postpone_erasure(tmp_path, wait_for_promise):
    tuning = TUNING | {"history_retention_seconds": DEADLINE_S // 3}
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        replica = cluster.replicas[0]

        def replace_files_with_directories():
            for name in ("ages", "ages-copy"):
                path = replica.data_directory / "log" / name
                if not path.is_dir():
                    path.unlink(missing_ok=True)
                    path.mkdir()

        await ApiClient(cluster).put_memory(replica, "card", SECRET)
        await check_erasure_with_restarts(cluster, wait_for_promise, replace_files_with_directories)


async def test_start_takes_the_latest_of_several_clock_files(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        await kill_replicas(cluster.replicas)
        wall_time = time.time_ns()
        version_times = [wall_time + hours * 3600 * 10**9 for hours in range(10)]
        for replica in cluster.replicas:
            for version_time in version_times:
                name = f"{version_time:016x}-{wall_time:016x}-{0:016x}.clock"
                (replica.data_directory / "log" / name).touch()
            replica.start()
        await cluster.wait_until_ready(replica)
        response = await ApiClient(cluster).send_until_final(replica, "GET", "/v1/status")
        assert response.server_time >= max(version_times)

        async def has_one_file():
            return len(list(replica.data_directory.glob("log/*.clock"))) == 1

        await cluster.wait_until("removal of the other clock files", has_one_file)
