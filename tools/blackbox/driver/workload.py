"""Concurrent client sessions that move between replicas, retry, and send late attempts."""

import asyncio
import contextlib
import itertools
import time
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field, replace

from tools.blackbox.driver.generator import SHARED_MEMORY_ID, RequestGenerator
from tools.blackbox.driver.session import Session, Write
from tools.harness.recording import Json, Outcome, Recorder, classify_outcome
from tools.harness.transport import Transport

READ_WEIGHTS = {
    "search": 28.0,
    "get": 10.0,
    "list": 7.0,
    "count": 2.0,
    "trace": 1.5,
    "get_embedding": 1.0,
    "conflicts": 0.7,
}
WRITE_WEIGHTS = {
    "add": 12.0,
    "put": 16.0,
    "replace": 4.0,
    "patch": 8.0,
    "patch_metadata": 5.0,
    "delete": 6.0,
    "batch": 5.0,
    "delete_by_filter": 2.0,
    "erase": 0.4,
}
KEY_WEIGHTS = {"timestamped": 68.0, "opaque": 22.0, "none": 3.0, "hostile": 7.0}
# The three offsets next to zero are within the clock bound.
HOSTILE_OFFSETS_S = (-(10**9), -7200, -3, -0.3, 0.2, 0.45, 2, 9, 86_400, 10**9)
LATE_ATTEMPT_DELAYS_S = (0, 0.02, 0.1, 0.2, 0.6, 2)
ATTEMPT_LIMIT = 5
OPERATIONS_PER_SESSION = 40


@dataclass(frozen=True)
class WorkloadOptions:
    seed: int = 0
    session_count: int = 12
    operations_per_second: float = 200.0
    tenant_count: int = 4
    replicas: tuple[str, ...] = ()
    """Empty selects all replicas."""
    weights: dict[str, float] = field(default_factory=lambda: READ_WEIGHTS | WRITE_WEIGHTS)
    region_durability_ratio: float = 0.0


def list_tenant_names(tenant_count: int) -> list[str]:
    return [f"t{index:03}" for index in range(tenant_count)]


class Workload:
    _session_ids = itertools.count()

    def __init__(self, transport: Transport, recorder: Recorder, options: WorkloadOptions) -> None:
        self.options = options
        self.replicas = options.replicas or tuple(transport.endpoints.urls)
        self.tasks = asyncio.TaskGroup()
        self._transport = transport
        self._recorder = recorder
        self._result_counts: Counter[tuple[str, str, str]] = Counter()
        self._is_stopping = False

    def set_members(self, urls: dict[str, str]) -> None:
        """A session keeps its home replica, also if that was removed."""
        self._transport.endpoints.urls.update(urls)
        self.replicas = tuple(urls)

    def count_results(self, event_type: str, code: str, replica: str | None = None) -> int:
        replicas = [replica] if replica else self.replicas
        return sum(self._result_counts[name, event_type, code] for name in replicas)

    @contextlib.asynccontextmanager
    async def run_in_background(self) -> AsyncIterator["Workload"]:
        """On exit, waits for the requests in flight, so that the history has each of them."""
        failure = None
        async with self.tasks:
            for index in range(self.options.session_count):
                self.tasks.create_task(self._run_sessions(index))
            try:
                yield self
            except Exception as error:
                failure = error  # Raising it here would cancel the requests in flight.
            self._is_stopping = True
        if failure:
            raise failure

    def create_client(self, name: str, rng: RequestGenerator) -> "Client":
        session = Session(name, self._transport, self._recorder, self._result_counts)
        return Client(self, session, rng)

    async def _run_sessions(self, index: int) -> None:
        writer_name = self._recorder.writer_name
        rng = RequestGenerator(f"{self.options.seed}/{writer_name}/{index}")
        rate = self.options.operations_per_second / self.options.session_count
        while True:
            name = f"{writer_name}.{next(self._session_ids)}"
            client = self.create_client(name, rng)
            for operation_index in range(OPERATIONS_PER_SESSION):
                if self._is_stopping:
                    return
                due_time = time.monotonic() + rng.uniform(0, 2 / rate)
                await client.run_operation(f"{name}.{operation_index}")
                await asyncio.sleep(due_time - time.monotonic())


class Client:
    """The behaviour of one session."""

    def __init__(self, workload: Workload, session: Session, rng: RequestGenerator) -> None:
        self._workload = workload
        self._session = session
        self._rng = rng
        self._tenant = rng.draw_zipf(list_tenant_names(workload.options.tenant_count))
        self._home_replica = rng.choice(workload.replicas)

    async def run_operation(self, name: str) -> None:
        key = f"{self._tenant}:{name}"
        kind = self._rng.draw_weighted(self._workload.options.weights)
        if kind in READ_WEIGHTS:
            await self._run_read(kind)
        elif kind.startswith("patch") and self._rng.draw_bool(0.5):
            await self._update_shared_memory(kind, key)
        elif kind != "patch":
            await self._run_write(self._rng.draw_write(kind, self._tenant, key))
        elif memories := (await self._run_read("search")).get("results"):
            await self._run_write(self._rng.draw_patch(self._rng.choice(memories), key))

    async def _update_shared_memory(self, kind: str, key: str) -> None:
        assistant, query = self._rng.draw_assistant(self._tenant), {"id": SHARED_MEMORY_ID}
        event = await self._session.send_read("get", self._draw_replica(), [assistant], query)
        if event.get("status") == 404 or self._rng.draw_bool(0.03):
            operations = [self._rng.draw_operation("put", key) | query]
            await self._run_write(Write("put", assistant, key, operations))
        elif kind == "patch_metadata":
            operations = [self._rng.draw_key_update(SHARED_MEMORY_ID, key)]
            await self._run_write(Write(kind, assistant, key, operations))
        elif "etag" in event["response"]:
            await self._run_write(self._rng.draw_patch(event["response"], key))

    def _draw_replica(self) -> str:
        is_home = self._rng.draw_bool(0.7)
        return self._home_replica if is_home else self._rng.choice(self._workload.replicas)

    def _draw_route(self) -> list[str]:
        return [
            self._draw_replica(),
            *self._rng.choices(self._workload.replicas, k=ATTEMPT_LIMIT - 1),
        ]

    async def _run_read(self, kind: str) -> Json:
        assistants, query = self._rng.draw_query(kind, self._tenant)
        replica = self._draw_replica()
        if query.get("order") == "id":
            await self._session.list_pages(replica, assistants, query, page_limit=2)
            return {}
        event = await self._session.send_read(kind, replica, assistants, query)
        response: Json = event["response"]
        if not response:
            self._home_replica = self._rng.choice(self._workload.replicas)
        return response

    async def _run_write(self, write: Write) -> None:
        key_type, is_in_doubt = self._rng.draw_weighted(KEY_WEIGHTS), False
        if self._rng.draw_bool(self._workload.options.region_durability_ratio):
            write.durability = "region"
        write.has_key = key_type != "none"
        if key_type == "timestamped":
            write.timestamp = self._session.choose_timestamp()
        if key_type == "hostile":
            event = await self._send_hostile_attempt(write)
            is_in_doubt = (
                classify_outcome(event["status"], event["response"]) is not Outcome.REFUSED
            )
        elif write.has_key and self._rng.draw_bool(0.04):
            # The client abandons its first attempt, which the network delivers later.
            is_in_doubt = True
            self._schedule_attempt(write, self._session.token, is_first_attempt=True)
        event = await self._session.send_write(write, self._draw_route(), is_in_doubt)
        if event["status"] != 200 or not self._rng.draw_bool(0.25):
            return
        # An immediate read on another replica races with replication.
        replica = self._rng.choice(self._workload.replicas)
        query = {"id": event["response"].get("id", "m0")}
        await self._session.send_read("get", replica, [write.assistant], query)
        if write.has_key and self._rng.draw_bool(0.4):
            # Another process repeats the write with nothing but its key.
            self._schedule_attempt(write, None, is_first_attempt=False)

    async def _send_hostile_attempt(self, write: Write) -> Json:
        now = self._session.transport.get_cluster_time_ns()
        timestamp = now + int(self._rng.choice(HOSTILE_OFFSETS_S) * 1e9)
        if self._rng.draw_bool(0.2):
            options = {"after": timestamp}
        else:
            write.timestamp, write.has_external_timestamp = timestamp, True
            options = {"is_first_attempt": self._rng.draw_bool(0.5)}
        return await self._session.send_attempt(write, self._draw_replica(), options)

    def _schedule_attempt(self, write: Write, token: str | None, is_first_attempt: bool) -> None:
        name = f"{write.key}.{'late' if is_first_attempt else 'repeat'}"
        session = replace(self._session, name=name, token=token)
        replica = self._rng.choice(self._workload.replicas)
        delay_s = self._rng.choice(LATE_ATTEMPT_DELAYS_S)
        options = {
            "is_first_attempt": is_first_attempt and write.timestamp is not None,
            "token_session": self._session.name,
        }

        async def send_attempt() -> None:
            await asyncio.sleep(delay_s)
            await session.send_attempt(write, replica, options)

        self._workload.tasks.create_task(send_attempt())
