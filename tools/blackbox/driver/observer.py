"""Records what the replicas report: log entries during the run, and their final state."""

import asyncio
import contextlib
import functools
import sys
import time
import zlib
from collections.abc import AsyncIterator
from pathlib import Path

import orjson

from tools.blackbox.driver.horizon import stop_checkpoints
from tools.blackbox.driver.session import Session, Write
from tools.blackbox.embeddings import BUILTIN_TEXTS
from tools.harness.cluster import Cluster, ClusterOptions, start_cluster
from tools.harness.file_scan import find_leaks
from tools.harness.recording import LOG_STREAM, Json, get_tenant, is_covered
from tools.harness.replica import Replica

# Compaction may strip a body, so a fingerprint covers only these fields.
HEADER_FIELDS = ("op", "generation", "revision", "timestamp", "assistant", "id")
LOG_POLL_INTERVAL_S = 0.2
LOG_PAGE_SIZE = 1000
KEY_LIST_PATH = "/v1/keys?limit=10000&full_watermark=true"
FINAL_QUERIES: list[Json] = [
    {"embedding": 0, "k": 1000},
    {"embedding": 1, "k": 10, "filter": {"kind": "fact"}},
    {"text": BUILTIN_TEXTS[0], "k": 1000},
    {"keywords": "travel notes", "k": 1000},
    {"keywords": "food tea", "embedding": 0, "k": 10},
]


class LogFollower:
    """Records entries soon after their commit, before a wipe or a compaction can remove them."""

    def __init__(self, cluster: Cluster) -> None:
        self.cursors = cluster.recorded_watermark
        self.assistants: set[str] = set()
        self._cluster = cluster

    async def follow_members(self) -> None:
        followed: set[Replica] = set()
        async with asyncio.TaskGroup() as tasks:
            while True:
                for replica in set(self._cluster.replicas) - followed:
                    followed.add(replica)
                    tasks.create_task(self._follow_replica(replica))
                await asyncio.sleep(LOG_POLL_INTERVAL_S)

    async def _follow_replica(self, replica: Replica) -> None:
        while replica in self._cluster.replicas:
            status = await self._cluster.fetch_status(replica)
            for origin, sequence in status.get("watermark", {}).items():
                while (cursor := self.cursors.get(origin, 0)) < sequence:
                    page = await fetch_log_page(self._cluster, replica, origin, cursor + 1)
                    if not page:
                        break
                    if not page["entries"]:
                        await self._skip_unlisted_entries(replica, status, origin)
                        break
                    self._record_entries(origin, page["entries"])
            await asyncio.sleep(LOG_POLL_INTERVAL_S)

    async def _skip_unlisted_entries(self, replica: Replica, status: Json, origin: str) -> None:
        """Call after an empty page. `check_logs` accounts for the skipped sequences."""
        if not self._cluster.has_unlisted_entries:
            return
        # A process that started after `status` may have served the page from an older disk.
        if (await self._cluster.fetch_status(replica)).get("origin") == status["origin"]:
            self.cursors[origin] = max(self.cursors.get(origin, 0), status["watermark"][origin])

    def _record_entries(self, origin: str, entries: list[Json]) -> None:
        for entry in entries:
            if entry["sequence"] > self.cursors.get(origin, 0):
                self.cursors[origin] = entry["sequence"]
                self.assistants.add(entry["assistant"])
                tenant = get_tenant(entry["assistant"])
                event = {"type": "entry", "time": time.monotonic(), **entry}
                self._cluster.recorder.record_event(tenant, event)


async def fetch_log_page(
    cluster: Cluster, replica: Replica, origin: str, first_sequence: int, is_final: bool = False
) -> Json | None:
    path = f"/v1/log/{origin}?from={first_sequence}&limit={LOG_PAGE_SIZE}"
    status, page = await cluster.transport.send_request(replica.name, "GET", path, timeout_s=30)
    if status != 200:
        return None
    headers = ([entry.get(name) for name in HEADER_FIELDS] for entry in page["entries"])
    event = {
        "replica": replica.name,
        "origin": origin,
        "is_final": is_final,
        "sequences": [entry["sequence"] for entry in page["entries"]],
        "fingerprints": [zlib.crc32(orjson.dumps(header)) for header in headers],
    }
    cluster.recorder.record_event(LOG_STREAM, event)
    return page


async def record_builtin_embeddings(cluster: Cluster) -> None:
    """The embedder is undocumented, so the model takes its vectors for a fixed set of texts."""
    session = Session("builtin", cluster.transport, cluster.recorder)
    replica = cluster.replicas[0].name
    operations: list[Json] = [{"op": "add", "text": text, "metadata": {}} for text in BUILTIN_TEXTS]
    write = Write("batch", "builtin-texts", "builtin", operations)

    async def try_recording() -> bool:
        if (await session.send_write(write, [replica]))["status"] != 200:
            return False
        status, page = await cluster.transport.send_request(
            replica, "POST", f"/v1/assistants/{write.assistant}/list", {"include_embedding": True}
        )
        if status == 200:
            vectors = {memory["text"]: memory["embedding"] for memory in page["memories"]}
            cluster.recorder.record_control("builtin_embeddings", vectors=vectors)
        return status == 200

    await cluster.wait_until("built-in embeddings", try_recording)


async def record_final_log(cluster: Cluster, replica: Replica, origin: str) -> None:
    next_sequence: int | None = 1

    async def try_recording() -> bool:
        nonlocal next_sequence
        while next_sequence is not None:
            page = await fetch_log_page(cluster, replica, origin, next_sequence, is_final=True)
            if page is None:
                return False
            next_sequence = page["next_sequence"]
        return True

    await cluster.wait_until(f"log of {origin} on {replica.name}", try_recording)


async def record_final_state(cluster: Cluster, replica: Replica, assistants: list[str]) -> None:
    session = Session(f"final.{replica.name}", cluster.transport, cluster.recorder)

    async def try_reading(assistant: str) -> bool:
        for query in FINAL_QUERIES:
            event = await session.send_read("search", replica.name, [assistant], query)
            if event["status"] not in (200, 422):
                return False
        return await session.list_pages(replica.name, [assistant], {"limit": 1000}, sys.maxsize)

    for assistant in assistants:
        description = f"final read of {assistant} on {replica.name}"
        await cluster.wait_until(description, functools.partial(try_reading, assistant))
    watermark = (await cluster.wait_until_ready(replica))["watermark"]
    for origin in watermark:
        await record_final_log(cluster, replica, origin)
    _, audit = await cluster.transport.send_request(
        replica.name, "POST", "/v1/audit", timeout_s=10 * cluster.options.timeout_s
    )
    keys = (await cluster.send_until_accepted(replica, "GET", KEY_LIST_PATH))["keys"]
    leaks = await asyncio.to_thread(find_leaks, replica, cluster.transport.endpoints.api_key)
    cluster.recorder.record_control("output_scan", replica=replica.name, leaks=leaks)
    cluster.recorder.record_control(
        "final", replica=replica.name, watermark=watermark, audit=audit, keys=keys
    )


@contextlib.asynccontextmanager
async def observe_cluster(directory: Path, options: ClusterOptions) -> AsyncIterator[Cluster]:
    """Runs a cluster and completes its history on exit. All clients must have stopped by then."""
    async with start_cluster(directory, options) as cluster, asyncio.TaskGroup() as tasks:
        follower = LogFollower(cluster)
        follower_task = tasks.create_task(follower.follow_members())
        await record_builtin_embeddings(cluster)
        yield cluster
        if options.drops_tombstones:
            await stop_checkpoints(cluster)

        async def is_converged() -> bool:
            statuses = await cluster.fetch_statuses()
            vectors = [status.get(name) for status in statuses for name in ("watermark", "durable")]
            return all(statuses) and all(vector == vectors[0] for vector in vectors)

        start_time = time.monotonic()
        await cluster.wait_until_replicated()
        await cluster.wait_until("convergence", is_converged)
        cluster.recorder.record_control("converged", duration_s=time.monotonic() - start_time)
        watermark = (await cluster.wait_until_ready(cluster.replicas[0]))["watermark"]
        await cluster.wait_until("complete log", lambda: is_covered(watermark, follower.cursors))
        follower_task.cancel()
        cluster.recorder.record_control("recorded", watermark=follower.cursors)
        for replica in cluster.replicas:
            tasks.create_task(record_final_state(cluster, replica, sorted(follower.assistants)))
