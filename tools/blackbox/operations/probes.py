"""Recorded requests that an operation sends to one replica."""

import uuid

from tools.blackbox.harness.cluster import Cluster
from tools.blackbox.harness.replica import Replica
from tools.blackbox.harness.session import Session, Write
from tools.blackbox.recording import Json, get_result_code

TENANT = "t9999"
ASSISTANT = f"{TENANT}-probe"


async def send_write(
    cluster: Cluster, replica: Replica, op: str = "put", memory_id: str = "m0", text_bytes: int = 0
) -> str:
    key = f"{TENANT}:{uuid.uuid4().hex}"
    operation: Json = {"op": op, "id": memory_id}
    if op == "put":
        text = f"Note {key} on ".ljust(text_bytes, ".")
        operation |= {"text": text, "metadata": {}, "embedding": 1}
    session = Session(key, cluster.transport, cluster.recorder)
    event = await session.send_attempt(Write(op, ASSISTANT, key, [operation]), replica.name, {})
    return get_result_code(event["status"], event["response"])


async def wait_for_write(
    cluster: Cluster, replica: Replica, op: str = "put", memory_id: str = "m0"
) -> None:
    async def is_acknowledged() -> bool:
        return await send_write(cluster, replica, op, memory_id) == "ok"

    await cluster.wait_until(f"acknowledged write on {replica.name}", is_acknowledged)


async def wait_for_read(cluster: Cluster, replica: Replica) -> None:
    async def is_answered() -> bool:
        session = Session(uuid.uuid4().hex, cluster.transport, cluster.recorder)
        event = await session.send_read("list", replica.name, ["builtin-texts"], {"limit": 3})
        return bool(event["status"] == 200)

    await cluster.wait_until(f"answered read on {replica.name}", is_answered)
