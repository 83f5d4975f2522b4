import contextlib
import functools
import os
import tempfile
import uuid

import pytest

from clients.python.tests.proxies import PROXIES, start_proxy
from recallstore import Client
from tools.harness.local_cluster import start_cluster

# The libraries read these variables when they are imported.
MEM0_DIRECTORY = tempfile.TemporaryDirectory()
os.environ.update(
    MEM0_DIR=MEM0_DIRECTORY.name,
    MEM0_TELEMETRY="False",
    LANGSMITH_TRACING="false",
    HF_HUB_DISABLE_TELEMETRY="1",
)
for name in ("URL", "API_KEY", "CA_CERT", "DIR"):
    os.environ.pop(f"RECALLSTORE_{name}", None)


@pytest.fixture(scope="package")
def cluster(tmp_path_factory):
    """`RECALLSTORE_TEST_BOUNDARIES`, names separated by commas, repeats the tests with shards."""
    boundaries = os.getenv("RECALLSTORE_TEST_BOUNDARIES", "").replace(",", " ").split()
    directory = tmp_path_factory.mktemp("shared") / "cluster"
    with start_cluster(directory, boundaries=boundaries) as cluster:
        yield cluster


@pytest.fixture(scope="package")
def open_proxy(cluster, tmp_path_factory):
    """Returns a function that gives a proxy's URL, and starts the proxy on first use."""

    @functools.cache
    def open_proxy(name):
        proxy = start_proxy(name, tmp_path_factory.mktemp(name), cluster.urls["r1-1"])
        return stack.enter_context(proxy)

    with contextlib.ExitStack() as stack:
        yield open_proxy


@pytest.fixture(params=["direct", *PROXIES])
def urls(request, cluster, open_proxy):
    """Repeats a test without a proxy and through each one."""
    is_direct = request.param == "direct"
    return list(cluster.urls.values()) if is_direct else [open_proxy(request.param)]


@pytest.fixture
def client(cluster, urls):
    with Client({"r1": urls}, cluster.read_key(), timeout=60) as client:
        yield client


@pytest.fixture
def assistant():
    return uuid.uuid4().hex


@pytest.fixture
def sent_attempts(client, monkeypatch):
    attempts = []
    send_attempt = client._transport.send_attempt

    def record_attempt(attempt):
        attempts.append(attempt)
        return send_attempt(attempt)

    monkeypatch.setattr(client._transport, "send_attempt", record_attempt)
    return attempts
