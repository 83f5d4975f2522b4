"""Expiry times, and the waits for an expiry and for its delete."""

import asyncio
from datetime import UTC, datetime, timedelta

from tools.regressions.support import ApiClient

FAR_FUTURE = "2100-01-01T00:00:00Z"


def format_expiry(delay_s):
    """Returns the time `delay_s` from now, in the form in which a replica returns it."""
    time = datetime.now(UTC) + timedelta(seconds=delay_s)
    return time.replace(microsecond=time.microsecond | 1).isoformat().replace("+00:00", "Z")


async def sleep_past(expires_at):
    await asyncio.sleep((datetime.fromisoformat(expires_at) - datetime.now(UTC)).total_seconds())
    await asyncio.sleep(0.01)


async def put_expiring(client, replica, memory_id, expires_at, text="green tea"):
    body = {"text": text, "expires_at": expires_at}
    return await client.commit_write(replica, "PUT", f"memories/{memory_id}", body)


async def fetch_trace(client, replica, memory_id):
    return await client.send_until_ok(replica, "GET", f"memories/{memory_id}/trace")


async def wait_until_deleted(client: ApiClient, replica, memory_id):
    async def is_deleted():
        return (await fetch_trace(client, replica, memory_id))["current"]["op"] == "delete"

    await client.cluster.wait_until(f"the delete of {memory_id} on {replica.name}", is_deleted)
