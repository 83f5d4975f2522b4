"""Support for scenarios on real processes. Each one's history is checked against every promise."""

import contextlib
import itertools

import pytest

from tools.blackbox.checks.report import check_history
from tools.blackbox.driver.faults import partition_links
from tools.blackbox.driver.generator import RequestGenerator
from tools.blackbox.driver.observer import observe_cluster
from tools.blackbox.driver.session import Session, Write
from tools.blackbox.driver.workload import Workload, WorkloadOptions
from tools.harness.binary import get_binary
from tools.harness.cluster import ClusterOptions
from tools.harness.disk import probe_loop_mounts
from tools.harness.recording import get_result_code

ASSISTANT = "scripted-ada"
KIB = 1 << 10
MIB = 1 << 20

_names = (f"scripted.{index}" for index in itertools.count())


def require_loop_mounts():
    if reason := probe_loop_mounts():
        pytest.skip(reason)


@contextlib.asynccontextmanager
async def run_scenario(directory, **options):
    async with observe_cluster(directory, ClusterOptions(get_binary(), **options)) as cluster:
        yield cluster
    report = check_history(directory / "history")
    print(report.format_text())
    assert not report.violations


def run_load(cluster, **options):
    workload = Workload(cluster.transport, cluster.recorder, WorkloadOptions(**options))
    return workload.run_in_background()


async def wait_for_results(cluster, load, event_type, code="ok", count=20, replica=None):
    """Waits for `count` results beyond those that `load` already has."""
    name = replica and replica.name
    expected_count = load.count_results(event_type, code, name) + count
    await cluster.wait_until(
        f"{count} {event_type} results {code} on {name or 'any replica'}",
        lambda: load.count_results(event_type, code, name) >= expected_count,
    )


def create_session(cluster):
    return Session(next(_names), cluster.transport, cluster.recorder)


def create_write(kind, operations, assistant=ASSISTANT, **options):
    return Write(kind, assistant, next(_names), operations, **options)


def create_put(memory_id, text, **options):
    operation = {"op": "put", "id": memory_id, "text": text, "metadata": {}, "embedding": 1}
    return create_write("put", [operation], **options)


def create_delete(memory_id, **options):
    return create_write("delete", [{"op": "delete", "id": memory_id}], **options)


def create_erase(**options):
    return create_write("erase", [{"op": "erase"}], **options)


def create_patch(memory, **fields):
    """Returns an update with the ETag of `memory`."""
    return create_write(
        "patch",
        [{"op": "update", "id": memory["id"], **fields}],
        if_match=memory["etag"],
        base=(memory["origin"], memory["sequence"]),
        base_body=(memory["text"], memory["metadata"]),
    )


def isolate_region(cluster, region):
    links = cluster.get_boundary_links(cluster.get_region(region))
    return partition_links(cluster, links, is_reset=True)


def create_batch(memory_count, assistant=ASSISTANT):
    key = next(_names)
    rng = RequestGenerator(key)
    operations = [rng.draw_operation("add", f"{key}/{index}") for index in range(memory_count)]
    return Write("batch", assistant, key, operations)


def get_code(event):
    return get_result_code(event["status"], event["response"])


async def repeat_until(cluster, code, send_request):
    """Returns the response of the first request whose result is `code`."""
    event = None

    async def has_code():
        nonlocal event
        event = await send_request()
        return get_code(event) == code

    await cluster.wait_until(f"result {code}", has_code)
    return event["response"]


async def write_until(cluster, replica, write, code="ok", session=None):
    session = session or create_session(cluster)
    return await repeat_until(cluster, code, lambda: session.send_attempt(write, replica.name, {}))


async def get_until(cluster, replica, memory_id, code="ok", session=None, kind="get"):
    session = session or create_session(cluster)
    query = {"id": memory_id}
    return await repeat_until(
        cluster, code, lambda: session.send_read(kind, replica.name, [ASSISTANT], query)
    )


async def add_memories(cluster, replica, memory_count):
    """Spreads the memories over assistants, some of which the workload also uses."""
    for index in range(memory_count // 100):
        await write_until(cluster, replica, create_batch(100, f"t{index % 16:03}-archive"))
