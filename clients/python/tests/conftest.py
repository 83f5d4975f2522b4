import os
import tempfile
import uuid

import pytest

from clients.python.tests.local_cluster import start_cluster
from recallstore import Client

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
    with start_cluster(tmp_path_factory.mktemp("shared") / "cluster") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(directory=cluster.directory, timeout=60) as client:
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
