"""Running clients keep working while certificates, the CA or the token key are replaced."""

import secrets

import pytest
from mcp import Client, StdioServerParameters

import recallstore
from tools.harness.certificates import create_certificate, issue_certificate
from tools.regressions.known_issues import check_promise
from tools.regressions.python_client import open_python_client
from tools.regressions.support import ASSISTANT, kill_replicas, run_cluster

RELOAD_MESSAGES = b"loaded new certificates", b"keeping the previous certificates"
CALL_TIMEOUT_S = 3


@pytest.fixture
async def https_cluster(tmp_path):
    """The transport of the harness cannot reach its replicas."""
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        await kill_replicas(cluster.replicas)
        urls = cluster.transport.endpoints.urls
        urls.update({name: url.replace("http:", "https:") for name, url in urls.items()})
        for replica in cluster.replicas:
            with replica.edit_config() as config:
                for member in config["members"]:
                    member["url"] = urls[member["name"]]
            replica.start()
        await wait_for_new_client(cluster)
        yield cluster


def get_ca_path(cluster):
    return cluster.replicas[0].directory.with_name("ca.crt")


def open_https_client(cluster):
    endpoints, ca_path = cluster.transport.endpoints, get_ca_path(cluster)
    return recallstore.Client(
        endpoints.urls["r1-1"], endpoints.api_key, ca_file=ca_path, timeout=CALL_TIMEOUT_S
    )


def get_read_error(client):
    try:
        client.get_memory(ASSISTANT, "drink")
    except recallstore.RecallstoreError as error:
        return error
    return None


async def wait_for_new_client(cluster):
    with open_https_client(cluster) as client:
        await cluster.wait_until("read of a new client", lambda: not get_read_error(client))


async def replace_ca(cluster):
    """Follows the first two steps of docs/security.md#rotation, and ends all connections."""
    await kill_replicas(cluster.replicas)
    ca_path = get_ca_path(cluster)
    certificates = ca_path.read_text()
    await create_certificate(ca_path.with_suffix(""), "new-ca", "-addext", "keyUsage=keyCertSign")
    certificates += ca_path.read_text()
    for replica in cluster.replicas:
        await issue_certificate(replica)
        (replica.directory / "ca.crt").write_text(certificates)
        replica.start()
    ca_path.write_text(certificates)
    await wait_for_new_client(cluster)


async def test_python_client_connects_after_replacement_of_ca(https_cluster, wait_for_promise):
    with open_https_client(https_cluster) as client:
        await https_cluster.wait_until("first read", lambda: not get_read_error(client))
        await replace_ca(https_cluster)

        async def assert_client_reads():
            assert not (error := get_read_error(client)), str(error)

        await wait_for_promise(assert_client_reads)


def open_mcp_host(cluster):
    endpoints = cluster.transport.endpoints
    server = StdioServerParameters(
        command=str(cluster.binary),
        args=["mcp", f"--assistant={ASSISTANT}", f"--ca-cert={get_ca_path(cluster)}"],
        env={"RECALLSTORE_URL": endpoints.urls["r1-1"], "RECALLSTORE_API_KEY": endpoints.api_key},
    )
    return Client(server, read_timeout_seconds=cluster.options.timeout_s)


async def test_mcp_server_connects_after_replacement_of_ca(https_cluster):
    async with open_mcp_host(https_cluster) as host:
        await host.list_tools()
        await replace_ca(https_cluster)
        result = await host.call_tool("add_memory", {"text": "tea"})
    with check_promise():
        assert not result.is_error, result.content


async def test_certificate_without_host_is_not_loaded(https_cluster, wait_for_promise):
    replica, ca_path = https_cluster.replicas[0], get_ca_path(https_cluster)
    with replica.pause_process():
        await create_certificate(
            replica.directory / "replica",
            replica.name,
            *("-CA", ca_path, "-CAkey", ca_path.with_suffix(".key")),
            *("-addext", "basicConstraints=CA:FALSE"),
            *("-addext", f"subjectAltName=DNS:{replica.name}"),
        )
    await https_cluster.wait_until("reload", lambda: any(map(replica.find_files, RELOAD_MESSAGES)))

    async def assert_new_client_reads():
        with open_https_client(https_cluster) as client:
            assert not (error := get_read_error(client)), str(error)

    await wait_for_promise(assert_new_client_reads)


async def test_session_continues_after_replacement_of_token_key(tmp_path):
    async with (
        run_cluster(tmp_path, replicas_per_region=2) as cluster,
        open_mcp_host(cluster) as host,
    ):
        errors = []

        async def add_through_mcp():
            result = await host.call_tool("add_memory", {"text": "tea"})
            errors.extend([str(result.content)] * bool(result.is_error))
            return not result.is_error

        await cluster.wait_until("first add", add_through_mcp)
        client = open_python_client(cluster, cluster.replicas[0])
        client.add_memory(ASSISTANT, "tea")
        token_key = secrets.token_urlsafe(32)
        for replica in cluster.replicas:
            (replica.directory / "token.key").write_text(token_key)
        await cluster.restart_in_turn()

        assert get_read_error(client).code == "invalid_token"
        assert not (error := get_read_error(client)), str(error)
        await cluster.wait_until("add in a new session", add_through_mcp)
        assert sum("Recall-Token" in error for error in errors) == 1, errors
