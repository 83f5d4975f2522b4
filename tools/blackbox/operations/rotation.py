"""Replaces the CA and all certificates in the three steps of docs/security.md."""

import asyncio
import contextlib
import ssl
import uuid
from collections.abc import AsyncIterator

from tools.blackbox.driver.faults import FaultInjector, partition_links
from tools.harness.certificates import create_certificate, issue_certificate
from tools.harness.cluster import Cluster
from tools.harness.network import LOOPBACK
from tools.harness.replica import Replica

RELOAD_MESSAGE = b"loaded new certificates"


async def replace_authority(injector: FaultInjector) -> bool:
    cluster, root = injector.cluster, injector.target.directory.parent
    replicas = injector.rng.sample(cluster.replicas, len(cluster.replicas))
    dialer = min(replicas, key=lambda replica: replica.name)
    old_context, old_authority = create_peer_context(dialer), (root / "ca.crt").read_text()
    await create_certificate(root / "ca", f"CA {uuid.uuid4()}")
    new_authority = (root / "ca.crt").read_text()

    await write_authorities(cluster, old_authority + new_authority)
    for group in (replicas[::2], replicas[1::2]):
        async with expect_reload(cluster, group):
            await asyncio.gather(*map(issue_certificate, group))
        await injector.run_disrupted(cluster.wait_until_replicated(group))
        await reconnect_links(cluster)
    await write_authorities(cluster, new_authority)
    for replica in set(replicas) - {dialer}:
        await record_handshake(cluster, replica, old_context)
    await reconnect_links(cluster)
    return True


async def write_authorities(cluster: Cluster, certificates: str) -> None:
    async with expect_reload(cluster, cluster.replicas):
        for replica in cluster.replicas:
            (replica.directory / "ca.crt").write_text(certificates)


@contextlib.asynccontextmanager
async def expect_reload(cluster: Cluster, replicas: list[Replica]) -> AsyncIterator[None]:
    def count_reloads(replica: Replica) -> int:
        return replica.output_path.read_bytes().count(RELOAD_MESSAGE)

    initial_counts = {replica: count_reloads(replica) for replica in replicas}
    yield
    await cluster.wait_until(
        "reload of certificates",
        lambda: all(count_reloads(each) > count for each, count in initial_counts.items()),
    )


async def reconnect_links(cluster: Cluster) -> None:
    """Only a new connection uses the new files."""
    with partition_links(cluster, cluster.get_links(), is_reset=True):
        for replica in cluster.replicas:
            await cluster.wait_for_status(
                replica,
                "loss of all peers",
                lambda status: all(peer["state"] == "unreachable" for peer in status["peers"]),
            )
    await cluster.wait_until_connected()


def create_peer_context(replica: Replica) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # The checker compares the server's certificate with its file instead.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(replica.directory / "replica.crt", replica.directory / "replica.key")
    return context


async def record_handshake(cluster: Cluster, replica: Replica, old_context: ssl.SSLContext) -> None:
    """In TLS 1.3, the alert for a client's certificate arrives at its first read."""
    port, alert = cluster.network.peer_ports[replica.name], None
    reader, writer = await asyncio.open_connection(LOOPBACK, port, ssl=old_context)
    presented = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
    try:
        await asyncio.wait_for(reader.read(1), cluster.options.timeout_s)
    except (ssl.SSLError, ConnectionError) as error:
        alert = repr(error)
    except TimeoutError:
        pass
    writer.transport.abort()
    expected = ssl.PEM_cert_to_DER_cert((replica.directory / "replica.crt").read_text())
    cluster.recorder.record_control(
        "handshake",
        replica=replica.name,
        presented_certificate=presented.hex(),
        expected_certificate=expected.hex(),
        alert=alert,
    )
