"""Concurrent client sessions that move between replicas, retry, and send late attempts."""

import asyncio
import contextlib
import itertools
import time
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field, replace

from tools.blackbox.harness.generator import RequestGenerator
from tools.blackbox.harness.session import Session, Write
from tools.blackbox.harness.transport import Transport
from tools.blackbox.recording import Json, Recorder

READ_WEIGHTS = {"search": 28.0, "get": 10.0, "list": 7.0, "trace": 1.0, "get_embedding": 1.0}
WRITE_WEIGHTS = {
    "add": 12.0,
    "put": 16.0,
    "replace": 4.0,
    "patch": 6.0,
    "delete": 6.0,
    "batch": 5.0,
    "delete_by_filter": 2.0,
    "erase": 0.4,
}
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
        elif kind != "patch":
            await self._run_write(self._rng.draw_write(kind, self._tenant, key))
        elif memories := (await self._run_read("search")).get("results"):
            await self._run_write(self._rng.draw_patch(self._rng.choice(memories), key))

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
        write.is_bounded = self._rng.draw_bool(0.75)
        if self._rng.draw_bool(self._workload.options.region_durability_ratio):
            write.durability = "region"
        late_bounds = None
        if write.is_bounded and self._rng.draw_bool(0.04):
            late_bounds = self._session.create_bounds(None)
            self._workload.tasks.create_task(self._send_late_attempt(write, late_bounds))
        event = await self._session.send_write(write, self._draw_route(), late_bounds)
        if event["status"] != 200 or not self._rng.draw_bool(0.25):
            return
        # An immediate read on another replica races with replication.
        replica = self._rng.choice(self._workload.replicas)
        query = {"id": event["response"].get("id", "m0")}
        await self._session.send_read("get", replica, [write.assistant], query)
        if not write.is_bounded:
            await self._session.send_write(write, [replica])

    async def _send_late_attempt(self, write: Write, bounds: Json) -> None:
        """Delivers a first attempt that the client has abandoned, before or after its deadline."""
        session = replace(self._session, name=f"{write.key}.late", token=None)
        replica = self._rng.choice(self._workload.replicas)
        await asyncio.sleep(self._rng.choice([0, 0.02, 0.1, 0.2, 0.6]))
        await session.send_attempt(write, replica, bounds | {"is_late": True})
