"""Three regions of one replica each, over TLS, while replicas are paused."""

import asyncio
import contextlib
import functools
import http.server
import inspect
import json
import os
import signal
import socket
import subprocess
import sys
import threading

import pytest

from recallstore import AsyncClient, Client, UnavailableError, UnknownOutcomeError
from tools.harness.local_cluster import start_cluster

READER_SCRIPT = """
import sys, recallstore
client = recallstore.Client(directory=sys.argv[1], region="r3", token=sys.argv[2])
print(client.get_memory(sys.argv[3], "m").text)
"""


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tls") / "cluster"
    with start_cluster(directory, regions=3, replicas_per_region=1, scheme="https") as cluster:
        yield cluster


@pytest.fixture(params=[Client, AsyncClient])
def client_type(request):
    return request.param


@pytest.fixture
def resolve():
    """Returns a function that gives the result of a call on either client."""
    with asyncio.Runner() as runner:
        yield lambda result: runner.run(result) if inspect.iscoroutine(result) else result


@contextlib.contextmanager
def pause_replicas(cluster, names):
    try:
        for name in names:
            os.kill(cluster.process_ids[name], signal.SIGSTOP)
        yield
    finally:
        for name in names:
            os.kill(cluster.process_ids[name], signal.SIGCONT)


def test_token_is_handed_to_a_process_in_another_region(tls_cluster, assistant):
    with Client(directory=tls_cluster.directory, timeout=60) as client:
        client.put_memory(assistant, "m", "text")
    command = [sys.executable, "-c", READER_SCRIPT, tls_cluster.directory, client.token, assistant]
    assert subprocess.check_output(command, text=True) == "text\n"


def assert_unavailable(call_with_timeout, message):
    """A call lasts for its whole timeout, which grows until a connection attempt ends within it."""
    for timeout in (0.3, 1, 4, 16):
        with pytest.raises(UnavailableError) as raised:
            call_with_timeout(timeout)
        if message in str(raised.value):
            break
    assert message in str(raised.value)


def test_certificate_must_come_from_the_given_authority(tls_cluster, cluster, client_type, resolve):
    def get_memory(ca_file, timeout):
        url, key = tls_cluster.urls["r1-1"], tls_cluster.read_key()
        return resolve(client_type(url, key, ca_file=ca_file, timeout=timeout).get_memory("a", "m"))

    assert get_memory(tls_cluster.directory / "ca.crt", timeout=60) is None
    for ca_file in (None, cluster.directory / "ca.crt"):
        assert_unavailable(functools.partial(get_memory, ca_file), "cannot connect")


def test_write_that_reaches_no_replica_is_refused(client_type, resolve):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_socket.getsockname()[1]}"

        def add_memory(timeout):
            resolve(client_type(url, "key", timeout=timeout).add_memory("a", "text"))

        assert_unavailable(add_memory, f"cannot connect to {url}")


def test_write_fails_over_from_a_paused_region(tls_cluster, client_type, resolve, assistant):
    client = client_type(directory=tls_cluster.directory, region="r2", timeout=60)
    resolve(client.put_memory(assistant, "m", "first"))
    with pause_replicas(tls_cluster, ["r2-1"]):
        resolve(client.put_memory(assistant, "m", "second"))
        assert not resolve(client.put_memory(assistant, "m", "third")).origin.startswith("r2-1")
    resumed_replica = client_type(
        tls_cluster.urls["r2-1"],
        tls_cluster.read_key(),
        ca_file=tls_cluster.directory / "ca.crt",
        token=client.token,
        timeout=60,
    )
    assert resolve(resumed_replica.get_memory(assistant, "m")).text == "third"


def test_read_is_hedged_before_its_attempt_times_out(tls_cluster, client_type, resolve, caplog):
    caplog.set_level("DEBUG", "recallstore")
    client = client_type(directory=tls_cluster.directory, region="r2", timeout=60)
    with pause_replicas(tls_cluster, ["r2-1"]):
        assert resolve(client.get_memory("a", "absent")) is None
    assert tls_cluster.urls["r2-1"] not in caplog.text


def test_unknown_write_is_repeated_without_a_duplicate(
    tls_cluster, client_type, resolve, assistant
):
    client = client_type(directory=tls_cluster.directory, timeout=60)
    resolve(client.delete_memory(assistant, "absent"))
    with pytest.MonkeyPatch.context() as patch, pause_replicas(tls_cluster, tls_cluster.urls):
        patch.setattr(client._session.dispatcher, "timeout_s", 0.5)
        # After a slow response, the write would first wait for the time, and so be refused.
        patch.setattr(client._session.dispatcher.server_clock, "covers_call", lambda *_: True)
        with pytest.raises(UnknownOutcomeError) as raised:
            resolve(client.add_memory(assistant, "text"))
    resolve(client.add_memory(assistant, "text", idempotency_key=raised.value.idempotency_key))
    assert len(resolve(client.search_memories(assistant, "text")).results) == 1


def test_closed_idle_connection_is_not_a_failed_attempt(client_type, resolve, caplog):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = b'{"token": "t", "error": %b}' % json.dumps(error).encode()
            self.wfile.write(b"HTTP/1.1 404 \r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    error = {"code": "not_found", "message": "", "outcome": "refused", "retryable": False}
    caplog.set_level("DEBUG", "recallstore")
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        client = client_type(f"http://127.0.0.1:{server.server_port}", "key")
        for _ in range(2):
            thread = threading.Thread(target=server.handle_request, daemon=True)
            thread.start()
            assert resolve(client.get_memory("a", "m")) is None
            thread.join()
    assert [record for record in caplog.records if record.name == "recallstore"] == []
