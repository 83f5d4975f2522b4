"""A session gets `session_write_lost` exactly once for a lost write of its own."""

import asyncio

import recallstore
from tools.regressions.entry_loss import lose_entries_with_rows, lose_unflushed_entry
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import (
    ASSISTANT,
    ApiClient,
    kill_replicas,
    purge_replicas,
    run_cluster,
)


async def replace_all_disks(cluster):
    await kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        await replica.delete_data()
        replica.start()
    await cluster.wait_until_replicated()
    await cluster.wait_until_connected()


async def test_earlier_of_two_lost_versions_is_reported(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await purge_replicas(cluster)
        await client.put_memory(replica, "drink", "intact version")
        token = (await client.put_memory(replica, "drink", "own version"))["token"]
        await client.put_memory(replica, "drink", "later version")
        await lose_entries_with_rows(cluster, "own version", "later version")
        response = await client.send_until_final(replica, "GET", "memories/drink", token=token)
        with check_promise():
            assert response.code == "session_write_lost", response.body.get("text")


async def test_second_loss_is_reported_after_old_disks_return(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, writer = ApiClient(cluster), cluster.replicas[0]
        token = None

        async def read_in_session():
            nonlocal token
            response = await client.send_until_final(writer, "GET", "memories/drink", token=token)
            token = response.body["token"]
            return response.code

        async def has_no_unreported_loss():
            return await read_in_session() == "not_found"

        await client.put_memory(writer, "seat", "window")
        await purge_replicas(cluster)
        await kill_replicas(cluster.replicas)
        for replica in cluster.replicas:
            await replica.save_copy()
            replica.start()
        token = (await client.put_memory(writer, "drink", "first loss"))["token"]
        await lose_unflushed_entry(cluster, "first loss")
        assert await read_in_session() == "session_write_lost"

        await kill_replicas(cluster.replicas)
        for replica in cluster.replicas:
            await replica.restore_copy()
            replica.start()
        await cluster.wait_until("read in the session", has_no_unreported_loss)
        token = (await client.put_memory(writer, "drink", "second loss", token=token))["token"]
        await lose_unflushed_entry(cluster, "second loss")
        code = await read_in_session()
        with check_promise():
            assert code == "session_write_lost"


@mark_known_issue("a token's ranges cover the writes of other sessions", is_deterministic=False)
async def test_loss_of_another_session_is_not_reported(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await purge_replicas(cluster)
        token = (await client.put_memory(replica, "first", "own write"))["token"]
        await client.put_memory(replica, "foreign", "foreign write")
        token = (await client.put_memory(replica, "second", "own write", token=token))["token"]
        token = (await client.get_memory(replica, "second", token=token))["token"]
        await lose_unflushed_entry(cluster, "foreign write")
        response = await client.send_until_final(replica, "GET", "memories/second", token=token)
        with check_promise():
            assert response.code == "ok"


async def test_python_client_reports_loss_once_despite_concurrent_put(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        endpoints = cluster.transport.endpoints
        async with recallstore.AsyncClient(
            endpoints.urls["r1-1"], endpoints.api_key, timeout=120
        ) as client:
            await client.put_memory(ASSISTANT, "lost", "tea")
            await replace_all_disks(cluster)
            report_count = 0
            for _ in range(3):
                results = await asyncio.gather(
                    client.get_memory(ASSISTANT, "lost"),
                    client.put_memory(ASSISTANT, "seat", "window", embedding=None),
                    return_exceptions=True,
                )
                report_count += any(
                    isinstance(each, recallstore.SessionWriteLostError) for each in results
                )
        with check_promise():
            assert report_count == 1
