"""Recorded requests that a fault or an operation sends to one replica."""

import time
import uuid
from datetime import datetime

from tools.blackbox.driver.session import Session, Write
from tools.harness.cluster import Cluster
from tools.harness.recording import Json, get_result_code
from tools.harness.replica import Replica

TENANT = "t9999"
ASSISTANT = f"{TENANT}-probe"
LARGE_TEXT_BYTES = 60_000


async def send_write(
    cluster: Cluster,
    replica: Replica,
    op: str = "put",
    memory_id: str = "m0",
    text_bytes: int = 0,
) -> Json:
    """Returns the recorded event, with its result as `code`."""
    key = f"{TENANT}:{uuid.uuid4().hex}"
    operation: Json = {"op": op, "id": memory_id}
    if op == "put":
        text = f"Note {key} on ".ljust(text_bytes, ".")
        operation |= {"text": text, "metadata": {}, "embedding": 1}
    session = Session(key, cluster.transport, cluster.recorder)
    event = await session.send_attempt(Write(op, ASSISTANT, key, [operation]), replica.name, {})
    return event | {"code": get_result_code(event["status"], event["response"])}


async def wait_for_write(
    cluster: Cluster, replica: Replica, op: str = "put", memory_id: str = "m0", text_bytes: int = 0
) -> Json:
    event: Json = {}

    async def is_acknowledged() -> bool:
        nonlocal event
        event = await send_write(cluster, replica, op, memory_id, text_bytes)
        return bool(event["status"] == 200)

    await cluster.wait_until(f"acknowledged write on {replica.name}", is_acknowledged)
    return event


async def measure_date_offset(cluster: Cluster, replica: Replica) -> float:
    """Returns the seconds by which the default date of a write on `replica` is ahead."""
    await wait_for_write(cluster, replica)
    path = f"/v1/assistants/{ASSISTANT}/memories/m0"
    memory = await cluster.send_until_accepted(replica, "GET", path)
    return datetime.fromisoformat(memory["updated_at"]).timestamp() - time.time()


async def write_large_batch(cluster: Cluster, replica: Replica, byte_count: int) -> None:
    key = f"{TENANT}:{uuid.uuid4().hex}"
    body: Json = {"op": "put", "text": "." * LARGE_TEXT_BYTES, "metadata": {}, "embedding": None}
    operations = [body | {"id": f"large{i}"} for i in range(byte_count // LARGE_TEXT_BYTES)]
    write = Write("batch", ASSISTANT, key, operations)
    session = Session(key, cluster.transport, cluster.recorder)

    async def is_acknowledged() -> bool:
        return bool((await session.send_attempt(write, replica.name, {}))["status"] == 200)

    await cluster.wait_until(f"acknowledged batch on {replica.name}", is_acknowledged)


async def try_read(cluster: Cluster, replica: Replica) -> bool:
    session = Session(uuid.uuid4().hex, cluster.transport, cluster.recorder)
    event = await session.send_read("list", replica.name, ["builtin-texts"], {"limit": 3})
    return bool(event["status"] == 200)


async def wait_for_read(cluster: Cluster, replica: Replica) -> None:
    """Also returns if `replica` reports that it does not serve because it lags behind its peers."""

    async def is_answered_or_stale() -> bool:
        status = await cluster.fetch_status(replica)
        is_stale = status.get("state") == "catching_up" and status["lag"] > 0
        return await try_read(cluster, replica) or is_stale

    await cluster.wait_until(f"answered read on {replica.name}", is_answered_or_stale)
