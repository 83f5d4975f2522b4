"""The bounds of docs/sizing.md on a replica's RAM."""

import asyncio
import contextlib
import re
import socket
import urllib.parse

import aiohttp
import h2.connection
import h2.events
import orjson
import pytest

from tools.blackbox.tests.scenario import KIB, MIB
from tools.regressions.known_issues import check_promise
from tools.regressions.support import ASSISTANT, ApiClient, purge_replicas, run_cluster

BUDGET_MIB = 16
TUNING = {"memory_budget_mb": BUDGET_MIB, "worker_threads": 4}
REQUEST_POOL_BYTES = 80 * MIB
CONNECTION_POOL_BYTES = (64 + BUDGET_MIB // 4) * MIB


@contextlib.contextmanager
def check_peak_growth(replica, max_growth_bytes):
    initial_bytes = replica.get_peak_resident_bytes()
    yield
    growth_bytes = replica.get_peak_resident_bytes() - initial_bytes
    with check_promise():
        assert growth_bytes // MIB <= max_growth_bytes // MIB


async def reset_peak_memory(cluster, replica):
    # The bounds are on held memory. Freed pages would add an amount that depends on the machine's
    # speed, and test_freed_memory_is_returned_near_the_limit shows that they cannot fill the RAM.
    replica.command_prefix = ["env", "_RJEM_MALLOC_CONF=dirty_decay_ms:0"]
    await cluster.restart_replica(replica)
    await cluster.wait_until_replicated()
    await cluster.wait_until_connected()


async def test_concurrent_batches_of_large_updates_stay_within_request_pool(tmp_path):
    update_count, memory_bytes = 250, 130_000
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=TUNING) as cluster:
        replica = cluster.replicas[0]
        await reset_peak_memory(cluster, replica)
        clients = [ApiClient(cluster, f"tenant-{index}") for index in range(12)]
        for client in clients:
            padding = "x" * (memory_bytes // 2)
            await client.put_memory(replica, "large", padding, {"padding": padding})
        # The last update fails, so that the batches use no disk space.
        updates = [
            {"op": "update", "id": memory_id, "metadata_patch": {"index": index}}
            for index, memory_id in enumerate(["large"] * update_count + ["absent"])
        ]
        request = (replica, "POST", "batch", {"operations": updates})
        with check_peak_growth(replica, REQUEST_POOL_BYTES + 2 * update_count * memory_bytes):
            responses = await asyncio.gather(*(each.send_until_final(*request) for each in clients))
            assert {response.code for response in responses} == {"precondition_failed"}


async def test_delete_by_filter_and_erase_read_large_assistant_in_parts(tmp_path):
    options = {"replicas_per_region": 2, "dimension": 4096}
    tuning = {"memory_budget_mb": 4, "tail_bytes": 8 * MIB}
    async with run_cluster(tmp_path, tuning=tuning, **options) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        for start in range(0, 4000, 100):
            indexes = range(start, start + 100)
            adds = [{"op": "add", "text": str(i), "metadata": {"index": i}} for i in indexes]
            await client.commit_batch(replica, adds)
        await cluster.compact_log(replica)
        await reset_peak_memory(cluster, replica)
        body = {"filter": {"index": 0}}
        # A list reads the assistant in parts, which sets the expected peak.
        await client.send_until_ok(replica, "POST", "list", body)
        with check_peak_growth(replica, sum(replica.get_file_sizes("index").values()) // 2):
            await client.commit_write(replica, "POST", "delete", body)
            await client.erase_assistant(replica)


async def test_audit_holds_no_rows_of_memories_that_many_origins_updated(tmp_path):
    memory_count, read_buffer_bytes = 8000, 8 * MIB
    tuning = {"memory_budget_mb": BUDGET_MIB}
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning, dimension=16) as cluster:
        client, (audited, writer) = ApiClient(cluster), cluster.replicas
        for index, operation in enumerate(["put"] + ["update"] * 10):
            for start in range(0, memory_count, 1000):
                memory_ids = map(str, range(start, start + 1000))
                batch = [{"op": operation, "id": each, "text": str(index)} for each in memory_ids]
                await client.commit_batch(writer, batch)
            await cluster.restart_replica(writer)
        await reset_peak_memory(cluster, audited)
        with check_peak_growth(audited, read_buffer_bytes + 320 * memory_count):
            report = await client.send_until_ok(audited, "POST", "/v1/audit")
        assert (report["row_count"], report["violations"]) == (memory_count, [])


async def test_trace_of_large_versions_stays_within_request_pool(tmp_path):
    async with run_cluster(
        tmp_path, replicas_per_region=2, tuning=TUNING | {"tail_bytes": 256 * MIB}
    ) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        key = await client.create_api_key(replica, "read")
        await purge_replicas(cluster)
        memory = {"id": "large", "text": "", "metadata": {str(i): "x" * 65_000 for i in range(63)}}
        await client.send_until_ok(replica, "POST", "import", {"memories": [memory]})
        for index in range(30):
            await client.commit_batch(
                replica, [{"op": "update", "id": "large", "text": str(index)}]
            )
        with check_peak_growth(replica, REQUEST_POOL_BYTES):
            reader = ApiClient(cluster, api_key=key["key"])
            trace = await reader.send_until_ok(replica, "GET", "memories/large/trace")
        assert trace["history_truncated"]
        assert len(trace["history"]) == 8


class Http2Uploader:
    """Sends searches that are padded to the size of the connection's flow-control window."""

    def __init__(self, tcp_socket, api_key):
        self._socket, self._api_key = tcp_socket, api_key
        self._unsent = b""
        self._connection = h2.connection.H2Connection()
        self._connection.initiate_connection()
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.receive_window_updates()

    def receive_window_updates(self):
        self._connection.ping(bytes(8))
        self._receive_until(h2.events.PingAckReceived)

    def start_upload(self):
        """Sends as much as the kernel accepts at once."""
        connection = self._connection
        stream_id = connection.get_next_available_stream_id()
        window_bytes = min(
            connection.outbound_flow_control_window, connection.remote_settings.initial_window_size
        )
        body = b'{"text": "tea"}'.ljust(window_bytes)[:window_bytes]
        headers = {
            ":method": "POST",
            ":scheme": "http",
            ":authority": "localhost",
            ":path": f"/v1/assistants/{ASSISTANT}/search",
            "authorization": f"Bearer {self._api_key}",
            "content-length": str(len(body)),
        }
        connection.send_headers(stream_id, list(headers.items()))
        frame_bytes = connection.max_outbound_frame_size
        for start in range(0, len(body), frame_bytes):
            connection.send_data(stream_id, body[start : start + frame_bytes])
        connection.end_stream(stream_id)
        request = connection.data_to_send()
        self._unsent = request[self._socket.send(request) :]

    def finish_upload(self):
        self._socket.sendall(self._unsent)
        self._receive_until(h2.events.StreamEnded | h2.events.StreamReset)

    def _receive_until(self, event_type):
        events = []
        while not any(isinstance(event, event_type) for event in events):
            self._socket.sendall(self._connection.data_to_send())
            if not (data := self._socket.recv(64 * KIB)):
                raise ConnectionResetError("the replica closed the HTTP/2 connection")
            events = self._connection.receive_data(data)


async def test_concurrent_http2_uploads_stay_within_connection_pools(tmp_path):
    tuning = TUNING | {"worker_threads": 1, "connection_timeout_seconds": 1200}
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        replica, endpoints = cluster.replicas[0], cluster.transport.endpoints
        await reset_peak_memory(cluster, replica)
        url = urllib.parse.urlsplit(endpoints.urls[replica.name])
        max_growth_bytes = 2 * CONNECTION_POOL_BYTES + REQUEST_POOL_BYTES + BUDGET_MIB * MIB
        with check_peak_growth(replica, max_growth_bytes), contextlib.ExitStack() as stack:
            uploaders = []
            for _ in range(300):
                tcp_socket = socket.create_connection(
                    (url.hostname, url.port), cluster.options.timeout_s
                )
                uploader = Http2Uploader(stack.enter_context(tcp_socket), endpoints.api_key)
                # The first upload enlarges the kernel's buffers.
                uploader.receive_window_updates()
                uploader.start_upload()
                uploader.finish_upload()
                uploader.receive_window_updates()
                uploaders.append(uploader)
            with replica.pause_process():
                for uploader in uploaders:
                    uploader.start_upload()
            for uploader in uploaders:
                with contextlib.suppress(ConnectionError):
                    uploader.finish_upload()


@pytest.mark.parametrize(
    "members",
    [",".join([f'"key":"{"x" * 60_000}"'] * 3), " " * 180_000],
    ids=["repeated_key", "whitespace"],
)
async def test_update_cannot_exceed_metadata_limit(tmp_path, members):
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        await client.put_memory(replica, "large", "", {"key": "x" * 60_000})
        body = {"text": "", "metadata": orjson.Fragment(f"{{{members}}}")}
        response = await client.send_until_final(
            replica, "PUT", "memories/large", body, if_match="*"
        )
        assert response.code == "invalid_request"


async def fetch_map_and_filter_bytes(cluster, replica):
    url = f"{cluster.transport.endpoints.urls[replica.name]}/metrics"
    async with aiohttp.request("GET", url, raise_for_status=True) as response:
        pattern = r'memory_used_bytes\{[^}]*part="(?:segment_maps|row_filters)"[^}]*\} (\S+)'
        map_bytes, filter_bytes = re.findall(pattern, await response.text())
    return float(map_bytes) + float(filter_bytes)


@pytest.mark.parametrize("removal", ["delete", "erase"])
async def test_removed_ids_do_not_stay_in_memory(tmp_path, wait_for_promise, removal):
    id_count, batch_size = 10_000, 500
    tuning = TUNING | {
        "history_retention_seconds": 1,
        "min_key_lifetime_seconds": 1,
        "tombstone_retention_seconds": 4,
    }
    templates = [{"op": "put", "text": "tea"}] + [{"op": "delete"}] * (removal == "delete")
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        initial_bytes = await fetch_map_and_filter_bytes(cluster, replica)
        for start in range(0, id_count, batch_size):
            operations = [
                operation | {"id": str(index)}
                for index in range(start, start + batch_size)
                for operation in templates
            ]
            await client.commit_batch(replica, operations)
        if removal == "erase":
            await client.erase_assistant(replica)

        async def assert_growth_is_below_one_byte_per_id():
            await cluster.compact_log(replica)
            assert await fetch_map_and_filter_bytes(cluster, replica) - initial_bytes < id_count

        await wait_for_promise(assert_growth_is_below_one_byte_per_id)
