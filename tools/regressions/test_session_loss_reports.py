"""A session gets `session_write_lost` exactly once for a lost write of its own."""

import asyncio

from aiohttp import web
from aiohttp.test_utils import RawTestServer
from mcp import Client, StdioServerParameters

import recallstore
from tools.regressions.entry_loss import lose_entries_with_rows, lose_unflushed_entry
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import (
    ASSISTANT,
    OPTION_HEADERS,
    ApiClient,
    kill_replicas,
    poll_until,
    purge_replicas,
    run_cluster,
)


def connect_mcp_client(cluster, url):
    server = StdioServerParameters(
        command=str(cluster.binary),
        args=["mcp", "--assistant", ASSISTANT, "--timeout=120"],
        env={"RECALLSTORE_URL": url, "RECALLSTORE_API_KEY": cluster.transport.endpoints.api_key},
    )
    return Client(server, read_timeout_seconds=cluster.options.timeout_s)


async def replace_all_disks(cluster):
    await kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        await replica.delete_data()
        replica.start()
    await cluster.wait_until_replicated()
    await cluster.wait_until_connected()


@mark_known_issue("a lost version that another lost version supersedes gets no loss record")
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


@mark_known_issue("a token's count of reported losses outlives the loss records")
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


class ReorderingProxy:
    """Returns the responses of seven writes in the order of the sequences 1, 3, 5, 7, 9, 11, 10."""

    RESPONSE_ORDER = (0, 1, 2, 3, 4, 6, 5)

    def __init__(self, cluster):
        self.texts = []
        self._cluster, self._lock = cluster, asyncio.Lock()

    async def forward_request(self, request):
        cluster, replica = self._cluster, self._cluster.replicas[0]
        body = await request.json() if request.can_read_body else None
        text = (body or {}).get("text")
        headers = {
            name: request.headers[name]
            for name in OPTION_HEADERS.values()
            if name in request.headers
        }
        async with self._lock:
            result = await cluster.transport.exchange_request(
                replica.name,
                request.method,
                request.path_qs,
                body,
                headers,
                cluster.options.timeout_s,
            )
            if text and text not in self.texts and result["status"] == 200:
                self.texts.append(text)
                if len(self.texts) <= 4:
                    await ApiClient(cluster, "bob").put_memory(replica, "drink", "tea")
        if text in self.texts:
            await poll_until(lambda: len(self.texts) == len(self.RESPONSE_ORDER), 5)
            await asyncio.sleep(0.2 * self.RESPONSE_ORDER.index(self.texts.index(text)))
        headers = {"Recall-Time": str(result["server_time"])} if "server_time" in result else {}
        return web.json_response(
            result["response"], status=max(result["status"], 0) or 502, headers=headers
        )


@mark_known_issue("the Rust client drops a token that a lossy union covers", is_deterministic=False)
async def test_lost_one_of_seven_concurrent_writes_is_reported(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        await purge_replicas(cluster)
        proxy = ReorderingProxy(cluster)
        async with (
            RawTestServer(proxy.forward_request) as server,
            connect_mcp_client(cluster, str(server.make_url(""))) as client,
        ):
            await client.call_tool("list_memories", {})
            texts = [f"session write {index}" for index in proxy.RESPONSE_ORDER]
            await asyncio.gather(
                *(client.call_tool("add_memory", {"text": each}) for each in texts)
            )
            await lose_unflushed_entry(cluster, proxy.texts[1])
            result = await client.call_tool("list_memories", {})
        with check_promise():
            assert result.is_error


@mark_known_issue("a concurrent put's token names the lost write again", is_deterministic=False)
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


@mark_known_issue("a concurrent add's token names the lost write again", is_deterministic=False)
async def test_rust_client_reports_loss_once_despite_concurrent_add(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        async with connect_mcp_client(cluster, cluster.transport.endpoints.urls["r1-1"]) as client:
            assert not (await client.call_tool("add_memory", {"text": "lost"})).is_error
            await replace_all_disks(cluster)
            report_count = 0
            for _ in range(3):
                result, _ = await asyncio.gather(
                    client.call_tool("list_memories", {}),
                    client.call_tool("add_memory", {"text": "window"}),
                )
                report_count += result.is_error
        with check_promise():
            assert report_count == 1
