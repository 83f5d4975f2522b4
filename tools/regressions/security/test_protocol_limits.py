"""Edge cases of HTTP, TLS and JSON-RPC on a healthy cluster."""

import asyncio
import json
import socket
import ssl
from http.client import HTTPResponse
from urllib.parse import urlsplit

import pytest
from h2.connection import H2Connection
from h2.errors import ErrorCodes
from h2.events import PingAckReceived, ResponseReceived, StreamEnded, StreamReset
from h2.settings import SettingCodes

from tools.harness.network import LOOPBACK
from tools.regressions.known_issues import check_promise, mark_known_issue
from tools.regressions.support import ASSISTANT, ApiClient, run_cli, run_cluster

pytestmark = pytest.mark.asyncio(loop_scope="module")

MEMORY_PATH = f"/v1/assistants/{ASSISTANT}/memories/drink"
BODY = b'{"text": "tea"}'


def open_socket(cluster, port=None):
    """The default is the client port of r1-1."""
    port = port or urlsplit(cluster.transport.endpoints.urls["r1-1"]).port
    connection = socket.create_connection((LOOPBACK, port), cluster.options.timeout_s)
    return cluster.exit_stack.enter_context(connection)


def start_request(cluster, method, path, *headers):
    """Returns a socket on which the head of the request was sent."""
    authorization = f"Authorization: Bearer {cluster.transport.endpoints.api_key}"
    lines = f"{method} {path} HTTP/1.1", f"Host: {LOOPBACK}", authorization, *headers, "", ""
    connection = open_socket(cluster)
    connection.sendall("\r\n".join(lines).encode())
    return connection


def receive_response(connection):
    """Returns the status and the body. The status is None if the connection ends without one."""
    with HTTPResponse(connection) as response:
        try:
            response.begin()
        except ConnectionError:
            return None, b""
        return response.status, response.read()


async def test_headers_above_32_kib_get_431(module_cluster):
    connection = start_request(module_cluster, "GET", "/healthz", "Padding: " + "x" * 33_000)
    assert receive_response(connection)[0] == 431


async def test_many_headers_below_32_kib_are_accepted(module_cluster):
    headers = [f"Padding-{index}: x" for index in range(101)]
    connection = start_request(module_cluster, "GET", "/healthz", *headers)
    assert receive_response(connection)[0] == 200


@mark_known_issue("the end of the input cancels a request", is_deterministic=False)
async def test_half_closed_connection_gets_response(module_cluster):
    connection = start_request(module_cluster, "PUT", MEMORY_PATH, f"Content-Length: {len(BODY)}")
    connection.sendall(BODY)
    connection.shutdown(socket.SHUT_WR)
    with check_promise():
        assert receive_response(connection)[0]


async def test_first_attempt_with_slow_upload_is_accepted(module_cluster, wait_for_promise):
    async def assert_upload_is_accepted():
        key = await ApiClient(module_cluster).create_timestamped_key(module_cluster.replicas[0])
        headers = f"Idempotency-Key: {key}", "Recall-First-Attempt: true"
        connection = start_request(
            module_cluster, "PUT", MEMORY_PATH, f"Content-Length: {len(BODY)}", *headers
        )
        await asyncio.sleep(1)
        connection.sendall(BODY)
        status, body = receive_response(connection)
        assert status == 200, body

    await wait_for_promise(assert_upload_is_accepted)


async def test_delayed_put_with_retired_header_does_not_undo_delete(module_cluster):
    client, replica = ApiClient(module_cluster, "retired"), module_cluster.replicas[0]
    server_time = (await client.send_until_final(replica, "GET", "/v1/status")).server_time
    await client.delete_memory(replica, "drink")
    request = "PUT", "memories/drink", {"text": "tea"}
    await client.send_until_final(replica, *request, not_after=str(server_time))
    await module_cluster.wait_until_replicated()
    memory_ids = await client.list_ids(replica)
    with check_promise():
        assert memory_ids == []


async def test_export_has_one_unicode_line_for_each_record(module_cluster):
    await ApiClient(module_cluster, "lines").put_memory(module_cluster.replicas[0], "a", "a\u2028b")
    await module_cluster.wait_until_replicated()
    scope = b'{"assistants": ["lines"]}'
    connection = start_request(
        module_cluster, "POST", "/v1/export", f"Content-Length: {len(scope)}"
    )
    connection.sendall(scope)
    status, body = receive_response(connection)
    assert status == 200, body
    assert len(body.decode().splitlines()) == body.count(b"\n")


async def test_peer_port_refuses_tls_1_2(module_cluster):
    dialer, acceptor = module_cluster.replicas
    context = ssl.create_default_context(cafile=dialer.directory / "ca.crt")
    context.load_cert_chain(dialer.directory / "replica.crt", dialer.directory / "replica.key")
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    connection = open_socket(module_cluster, module_cluster.network.peer_ports[acceptor.name])
    try:
        with context.wrap_socket(connection, server_hostname=acceptor.name) as stream:
            result = stream.version()
    except OSError as error:
        result = str(error)
    assert "ALERT" in result


@pytest.mark.parametrize(
    ("requested", "expected"), [("2025-03-26", "2024-11-05"), ("2025-06-18", "2025-06-18")]
)
async def test_mcp_server_selects_version_without_batches(module_cluster, requested, expected):
    client_info = {"name": "test", "version": "1"}
    parameters = {"protocolVersion": requested, "capabilities": {}, "clientInfo": client_info}
    messages = [
        {"jsonrpc": "2.0", "id": 1, "method": "initialize", "params": parameters},
        {"jsonrpc": "2.0", "method": "notifications/initialized"},
        {"jsonrpc": "2.0", "id": 2, "method": "tools/call", "params": {"name": "list_memories"}},
    ]
    text = "".join(json.dumps(message) + "\n" for message in messages)
    arguments = "mcp", f"--assistant={ASSISTANT}", "--timeout=120"
    result = await run_cli(module_cluster, module_cluster.replicas[0], *arguments, stdin=text)
    initialization, call = (json.loads(line)["result"] for line in result.stdout.splitlines())
    assert initialization["protocolVersion"] == expected
    assert "memories" in json.loads(call["content"][0]["text"])


class Http2Client:
    def __init__(self, cluster, window_bytes):
        self._socket = open_socket(cluster)
        self._api_key = cluster.transport.endpoints.api_key
        self._events = []
        self.connection = H2Connection()
        self.connection.initiate_connection()
        self.connection.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: window_bytes})

    def start_put(self):
        headers = {
            ":method": "PUT",
            ":scheme": "http",
            ":authority": LOOPBACK,
            ":path": MEMORY_PATH,
        }
        headers |= {"authorization": f"Bearer {self._api_key}", "content-length": str(len(BODY))}
        stream_id = self.connection.get_next_available_stream_id()
        self.connection.send_headers(stream_id, headers.items())
        return stream_id

    def receive_event(self, event_type, stream_id=None):
        while True:
            for event in self._events:
                if isinstance(event, event_type) and getattr(event, "stream_id", None) == stream_id:
                    return event
            self._socket.sendall(self.connection.data_to_send())
            if not (data := self._socket.recv(1 << 16)):
                raise ConnectionError(f"the connection ended before {event_type}")
            self._events += self.connection.receive_data(data)


async def test_http2_refusal_waits_for_flow_control(tmp_path):
    tuning = {"memory_budget_mb": 16}
    async with run_cluster(tmp_path, replicas_per_region=2, tuning=tuning) as cluster:
        # These uploads hold all streams of the tenant.
        for _ in range(10):
            uploader = Http2Client(cluster, window_bytes=65_535)
            for _ in range(128):
                uploader.start_put()
            uploader.connection.ping(bytes(8))
            uploader.receive_event(PingAckReceived)
        client = Http2Client(cluster, window_bytes=0)
        # The first stream of a connection is always admitted.
        client.start_put()
        stream_id = client.start_put()
        client.connection.send_data(stream_id, BODY, end_stream=True)
        client.receive_event(ResponseReceived | StreamReset, stream_id)
        client.connection.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: 65_535})
        end = client.receive_event(StreamEnded | StreamReset, stream_id)
        assert isinstance(end, StreamEnded) or end.error_code == ErrorCodes.REFUSED_STREAM
