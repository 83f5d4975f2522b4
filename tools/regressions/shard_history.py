"""Records sessions that use several shards through any replica, and checks their reads.

Each memory is put once and deleted at most once, and no write is repeated. So the outcomes of
those two requests decide which reads must return the memory, and which must not.
"""

import asyncio
import random
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from tools.harness.recording import Json
from tools.harness.sharded_cluster import NO_RESPONSE, WAIT_TIMEOUT_S, ShardedCluster

EXPECTED_STATUSES = {NO_RESPONSE, 200, 429, 503, 504}
MAX_LIVE_COUNT = 30
"""A session deletes a memory whenever it has more, so that one search returns all of them."""


@dataclass
class Write:
    status: int
    receipt: Json
    step: int
    """The index of the request in its session."""

    @property
    def is_refused(self) -> bool:
        return self.status not in (NO_RESPONSE, 200, 504)

    def is_visible(self, read: "Read", shard_id: str) -> bool | None:
        """Returns None if the promises allow both."""
        if self.is_refused or self.step > read.step:
            return False
        if self.status != 200:
            return None
        if read.has_token:
            return True
        if (watermark := read.shard_watermarks.get(shard_id)) is None:
            return None
        return bool(self.receipt["sequence"] <= watermark.get(self.receipt["origin"], 0))


@dataclass
class Memory:
    assistant: str
    shard_id: str
    put: Write
    delete: Write | None = None


@dataclass
class Read:
    description: str
    step: int
    has_token: bool
    ids: list[str]
    shard_watermarks: Json
    """It is empty for a read of several pages."""


@dataclass
class Session:
    cluster: ShardedCluster
    assistants: list[str]
    """They are in different shards, and no other session uses them."""
    rng: random.Random
    token: str = ""
    step: int = 0
    memories: dict[str, Memory] = field(default_factory=dict)
    reads: list[Read] = field(default_factory=list)
    status_counts: Counter[int] = field(default_factory=Counter)
    unexpected_responses: list[str] = field(default_factory=list)

    async def send_request(
        self, name: str, path: str, body: Json, has_token: bool = True
    ) -> tuple[int, Json]:
        self.step += 1
        headers = {"Recall-Token": self.token} if has_token and self.token else {}
        status, response = await self.cluster.send_request(name, "POST", path, body, headers)
        self.status_counts[status] += 1
        if status not in EXPECTED_STATUSES:
            self.unexpected_responses.append(f"{path} on {name} got {status}: {response}")
        if status == 200 and has_token:
            self.token = response["token"]
        return status, response

    def choose_replica(self) -> str:
        return self.rng.choice(list(self.cluster.replicas))

    async def write_memory(self, name: str, assistant: str, operation: Json) -> Write:
        path = f"/v1/assistants/{assistant}/batch"
        status, response = await self.send_request(name, path, {"operations": [operation]})
        return Write(status, response["receipts"][0] if status == 200 else {}, self.step)

    async def put_memory(self, name: str, assistant: str) -> Write:
        memory_id = str(self.step)
        operation = {"op": "put", "id": memory_id, "text": f"note {memory_id}"}
        put = await self.write_memory(name, assistant, operation)
        self.memories[memory_id] = Memory(assistant, self.cluster.find_shard_id(assistant), put)
        return put

    async def change_random_memory(self) -> None:
        live = [
            (memory_id, memory)
            for memory_id, memory in self.memories.items()
            if memory.put.status == 200 and (not memory.delete or memory.delete.is_refused)
        ]
        if len(live) <= MAX_LIVE_COUNT:
            await self.put_memory(self.choose_replica(), self.rng.choice(self.assistants))
            return
        memory_id, memory = self.rng.choice(live)
        operation = {"op": "delete", "id": memory_id}
        memory.delete = await self.write_memory(self.choose_replica(), memory.assistant, operation)

    async def search_memories(self, name: str, has_token: bool) -> bool:
        body = {"assistants": self.assistants, "text": "note", "k": 1000}
        path = "/v1/search?full_watermark=true"
        status, response = await self.send_request(name, path, body, has_token)
        if status == 200:
            ids, watermarks = [r["id"] for r in response["results"]], response["shard_watermarks"]
            self.reads.append(Read(f"search on {name}", self.step, has_token, ids, watermarks))
        return status == 200

    async def search_until_answered(self, name: str) -> None:
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            while not await self.search_memories(name, has_token=True):
                await asyncio.sleep(0.05)

    async def list_memories(self) -> None:
        """Fetches each page from a random replica, and records nothing after a refusal."""
        order, ids = self.rng.choice(["id", "newest"]), []
        body = {"assistants": self.assistants, "order": order, "limit": self.rng.randint(5, 20)}
        while True:
            status, page = await self.send_request(self.choose_replica(), "/v1/list", body)
            if status != 200:
                return
            ids += [memory["id"] for memory in page["memories"]]
            if page["next_cursor"] is None:
                return self.reads.append(Read(f"list by {order}", self.step, True, ids, {}))
            body["cursor"] = page["next_cursor"]

    async def run_workload(self, stop: asyncio.Event, interval_s: float) -> None:
        while not stop.is_set():
            await self.change_random_memory()
            if self.rng.random() < 0.2:
                await self.list_memories()
            else:
                await self.search_memories(self.choose_replica(), self.rng.random() < 0.5)
            await asyncio.sleep(interval_s)

    def find_violations(self) -> Iterator[str]:
        yield from self.unexpected_responses
        for read in self.reads:
            label, ids = f"{read.description} at step {read.step}", set(read.ids)
            if len(ids) < len(read.ids) or not ids <= self.memories.keys():
                yield f"{label} has a repeated or foreign id in {read.ids}"
            for memory_id, memory in self.memories.items():
                is_put = memory.put.is_visible(read, memory.shard_id)
                is_deleted = bool(memory.delete) and memory.delete.is_visible(read, memory.shard_id)
                if memory_id in ids and (is_put is False or is_deleted):
                    yield f"{label} has {memory}"
                if memory_id not in ids and is_put and is_deleted is False:
                    yield f"{label} lacks {memory}"
