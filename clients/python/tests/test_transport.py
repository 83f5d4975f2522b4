"""Forks, slow responses and a proxy's refusals, against a scripted HTTP server."""

import asyncio
import contextlib
import http.server
import json
import multiprocessing
import threading
import time

import pytest

from recallstore import AsyncClient, Client, RefusedError, UnavailableError
from recallstore.mem0._layout import Layout

NOT_FOUND = {"code": "not_found", "message": "", "outcome": "refused", "retryable": False}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        """The token is the client's port, which identifies the connection."""
        body = json.dumps({"token": str(self.client_address[1]), "error": NOT_FOUND}).encode()
        self.wfile.write(
            b"HTTP/1.1 404 \r\nRecall-Time: 1\r\nContent-Length: %d\r\n\r\n" % len(body)
        )
        with contextlib.suppress(ConnectionError):
            while body and self.path.endswith("/slow"):
                self.wfile.write(body[:1])
                body = body[1:]
                time.sleep(0.1)
            self.wfile.write(body)

    def do_POST(self):
        """The id of the batch's operation is the status."""
        batch = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_error(int(batch["operations"][0]["id"]))


@pytest.fixture
def url():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def run_in_fork(function):
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join(60)
    child.kill()
    assert child.exitcode == 0


def test_forked_async_client_opens_its_own_connection(url):
    def read_in_child():
        parent_port = client.token
        loop.run_until_complete(client.get_memory("a", "m"))
        assert client.token != parent_port

    client = AsyncClient(url, "key", timeout=60)
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        loop.run_until_complete(client.get_memory("a", "m"))
        run_in_fork(read_in_child)
        loop.run_until_complete(client.aclose())


def test_forked_process_does_not_wait_for_the_locks_of_its_parent(url):
    with Client(url, "key", timeout=60) as client:
        layout = Layout(client, "mem0/mem0/")
        with client._session.token._lock, layout._lock:
            run_in_fork(lambda: (client.get_memory("a", "m"), layout.record_results([])))


def test_timeout_ends_a_call_whose_response_arrives_slowly(url):
    started_at = time.monotonic()
    with Client(url, "key", timeout=0.5) as client, pytest.raises(UnavailableError):
        client.get_memory("a", "slow")
    # The whole response takes over 10 s.
    assert time.monotonic() - started_at < 10


@pytest.mark.parametrize("status", ["413", "431"])
def test_size_error_of_a_proxy_is_a_final_refusal(url, status):
    with Client(url, "key") as client, pytest.raises(RefusedError, match=status) as raised:
        client.delete_memory("a", status)
    assert type(raised.value) is RefusedError
