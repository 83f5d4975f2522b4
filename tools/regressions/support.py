"""A cluster without the history check, and plain HTTP requests and commands for it."""

import asyncio
import inspect
import os
import subprocess
import time
import uuid
from dataclasses import dataclass

from tools.blackbox.driver.session import TIMESTAMPED_KEY_PREFIX
from tools.harness.binary import get_binary
from tools.harness.cluster import Cluster, ClusterOptions, start_cluster
from tools.harness.recording import Json, get_result_code

ASSISTANT = "ada"
DIMENSION = 8
OPTION_HEADERS = {
    "not_after": "Recall-Not-After",
    "durability": "Recall-Durability",
    "first_attempt": "Recall-First-Attempt",
    "idempotency_key": "Idempotency-Key",
    "if_match": "If-Match",
    "key_time": "Recall-Key-Time",
    "read_for_update": "Recall-Read-For-Update",
    "token": "Recall-Token",
}


def run_cluster(directory, **options):
    """Returns an async context manager. `options` are fields of `ClusterOptions`."""
    defaults = {"binary": get_binary(), "dimension": DIMENSION}
    return start_cluster(directory, ClusterOptions(**defaults | options))


async def poll_until(condition, timeout_s):
    """Returns whether `condition`, which may be async, became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (await result if inspect.isawaitable(result := condition()) else result):
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.1)
    return True


async def purge_replicas(cluster):
    """Also flushes the rows."""
    await cluster.wait_until_replicated()
    await asyncio.gather(*map(cluster.compact_log, cluster.replicas))


async def kill_replicas(replicas):
    await asyncio.gather(*(replica.kill() for replica in replicas))


@dataclass(frozen=True)
class Response:
    status: int
    body: Json
    server_time: int | None

    @property
    def code(self):
        """`ok`, `not_sent`, `no_response`, or the API's error code."""
        return get_result_code(self.status, self.body)

    @property
    def is_retryable(self):
        return self.status <= 0 or self.body.get("error", {}).get("retryable", False)


@dataclass(frozen=True)
class ApiClient:
    """Keeps no session state. A path without a leading slash is relative to `assistant`."""

    cluster: Cluster
    assistant: str = ASSISTANT
    api_key: str | None = None
    """The default is the root key."""

    async def send_once(self, replica, method, path, body=None, *, timeout_s=None, **options):
        """Sends one attempt. `options` are keys of `OPTION_HEADERS`."""
        headers = {OPTION_HEADERS[name]: value for name, value in options.items() if value}
        if self.api_key:
            headers["Authorization"] = f"Bearer {self.api_key}"
        if not path.startswith("/"):
            path = f"/v1/assistants/{self.assistant}/{path}"
        result = await self.cluster.transport.exchange_request(
            replica.name, method, path, body, headers, timeout_s or self.cluster.options.timeout_s
        )
        return Response(result["status"], result["response"], result.get("server_time"))

    async def send_until_final(self, replica, method, path, body=None, **options):
        """Repeats the same request, and returns the first response that is not retryable."""
        response = None

        async def is_final():
            nonlocal response
            response = await self.send_once(replica, method, path, body, **options)
            return not response.is_retryable

        try:
            await self.cluster.wait_until(f"final response to {method} {path}", is_final)
        except TimeoutError as error:
            error.add_note(f"the last response of {replica.name} was {response}")
            raise
        return response

    async def send_until_ok(self, replica, method, path, body=None, **options):
        """Returns the body of the final response, and raises unless its status is 200."""
        response = await self.send_until_final(replica, method, path, body, **options)
        if response.status != 200:
            raise RuntimeError(f"{method} {path} on {replica.name} got {response}")
        return response.body

    async def create_timestamped_key(self, replica):
        await self.cluster.wait_until_ready(replica)
        response = await self.send_until_final(replica, "GET", "/v1/status")
        return format_timestamped_key(response.server_time)

    async def commit_write(self, replica, method, path, body=None, **options):
        """Like `send_until_ok`, with a default opaque key so that a retry writes nothing new."""
        options = {"idempotency_key": uuid.uuid4().hex} | options
        return await self.send_until_ok(replica, method, path, body, **options)

    async def put_memory(self, replica, memory_id, text, metadata=None, **options):
        body = {"text": text, "metadata": metadata or {}}
        return await self.commit_write(replica, "PUT", f"memories/{memory_id}", body, **options)

    async def patch_memory(self, replica, memory_id, body, **options):
        return await self.commit_write(replica, "PATCH", f"memories/{memory_id}", body, **options)

    async def delete_memory(self, replica, memory_id, **options):
        return await self.commit_write(replica, "DELETE", f"memories/{memory_id}", **options)

    async def commit_batch(self, replica, operations, **options):
        body = {"operations": operations}
        return await self.commit_write(replica, "POST", "batch", body, **options)

    async def erase_assistant(self, replica, **options):
        body = {"assistant": self.assistant}
        return await self.commit_write(replica, "POST", "erase", body, **options)

    async def get_memory(self, replica, memory_id, **options):
        """Returns None if the memory is absent."""
        response = await self.send_until_final(replica, "GET", f"memories/{memory_id}", **options)
        if response.code not in ("ok", "not_found"):
            raise RuntimeError(f"the get of {memory_id} on {replica.name} got {response}")
        return response.body if response.code == "ok" else None

    async def list_ids(self, replica):
        page = await self.send_until_ok(replica, "POST", "list", {"limit": 10_000})
        return [memory["id"] for memory in page["memories"]]

    async def create_api_key(self, replica, role, **fields):
        """Returns the response, which has `id` and `key`."""
        return await self.commit_write(replica, "POST", "/v1/keys", {"role": role, **fields})

    async def revoke_api_key(self, replica, key_id):
        return await self.commit_write(replica, "POST", f"/v1/keys/{key_id}/revoke", {"id": key_id})


def format_timestamped_key(timestamp):
    return f"{TIMESTAMPED_KEY_PREFIX}{timestamp}.{uuid.uuid4().hex}"


async def run_cli(cluster, replica, *arguments, stdin=""):
    """Runs one command with the root key, against `replica` unless that is None."""
    endpoints = cluster.transport.endpoints
    url_arguments = [f"--url={endpoints.urls[replica.name]}"] if replica else []
    return await asyncio.to_thread(
        subprocess.run,
        [cluster.binary, *arguments, *url_arguments],
        env=os.environ | {"RECALLSTORE_API_KEY": endpoints.api_key},
        input=stdin,
        capture_output=True,
        text=True,
        timeout=cluster.options.timeout_s,
    )
