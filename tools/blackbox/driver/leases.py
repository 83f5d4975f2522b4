"""Checks X1 to X3 with leases: memories that one session extends on any replica before they expire.

The expiry of a lease only grows, so each answer can be checked when it arrives, without a history.
"""

import asyncio
import contextlib
import itertools
import random
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from tools.harness.cluster import Cluster
from tools.harness.recording import Json, Outcome, classify_outcome
from tools.harness.replica import Replica

PATH = "/v1/assistants/leases"
FAR_FUTURE = datetime(2100, 1, 1, tzinfo=UTC)
REQUEST_TIMEOUT_S = 3.0


@dataclass
class Lease:
    id: str
    token: str = ""
    promised_expiry: datetime | None = None
    """That of the last write that was acknowledged before the previous expiry."""
    max_expiry: datetime | None = None
    """That of the last write that was not refused."""


class LeaseCheck:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster = cluster
        self._rng = random.Random(seed)
        self._leases: list[Lease] = []
        self.counts: Counter[str] = Counter()

    @contextlib.asynccontextmanager
    async def run_sessions(self, session_count: int) -> AsyncIterator[None]:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._run_session(index)) for index in range(session_count)]
            yield
            for task in tasks:
                task.cancel()

    async def check_final_state(self) -> None:
        """Call without faults. Every lease must be permanent or get deleted, on all replicas."""
        await self._cluster.wait_until_replicated()
        for lease, replica in itertools.product(self._leases, self._cluster.replicas):
            if lease.promised_expiry == FAR_FUTURE:
                await self._cluster.send_until_accepted(
                    replica, "GET", f"{PATH}/memories/{lease.id}"
                )
                self.counts["kept"] += 1
            elif lease.promised_expiry and lease.max_expiry != FAR_FUTURE:
                expires_at = parse_expiry(await self._wait_for_delete(lease, replica))
                assert expires_at >= lease.promised_expiry, f"X2: {lease} ended at {expires_at}"
                self.counts["deleted"] += 1

    async def _wait_for_delete(self, lease: Lease, replica: Replica) -> Json:
        path, trace = f"{PATH}/memories/{lease.id}/trace", {}

        async def is_deleted() -> bool:
            trace.update(await self._cluster.send_until_accepted(replica, "GET", path))
            return bool(trace["current"]["op"] == "delete")

        await self._cluster.wait_until(f"X3: delete of {lease} on {replica.name}", is_deleted)
        return dict(trace["current"])

    async def _run_session(self, session_index: int) -> None:
        for index in itertools.count():
            self._leases.append(lease := Lease(f"{session_index}.{index}"))
            expires_at = datetime.now(UTC) + timedelta(seconds=self._rng.uniform(0.5, 3))
            while await self._try_extend(lease, expires_at) and expires_at < FAR_FUTURE:
                remaining_s = (expires_at - datetime.now(UTC)).total_seconds()
                # Many extensions are just in time, and some are too late.
                await asyncio.sleep(remaining_s - self._rng.choice([-0.1, 0.02, 0.1, 0.5, 1]))
                await self._check_read(lease)
                extension = timedelta(seconds=self._rng.uniform(0.5, 3))
                expires_at = FAR_FUTURE if self._rng.random() < 0.3 else expires_at + extension
            await self._check_read(lease)
            await asyncio.sleep(0.1)

    async def _send_request(self, lease: Lease, method: str, path: str, body: Json) -> Json:
        name, headers = self._rng.choice(self._cluster.replicas).name, {}
        if lease.token:
            headers["Recall-Token"] = lease.token
        return await self._cluster.transport.exchange_request(
            name, method, f"{PATH}/{path}", body, headers, REQUEST_TIMEOUT_S
        )

    async def _try_extend(self, lease: Lease, expires_at: datetime) -> bool:
        """Returns whether the write was acknowledged in time. It is never repeated."""
        previous, previous_max = lease.promised_expiry, lease.max_expiry
        body = {"expires_at": expires_at.isoformat()} | ({} if previous else {"text": "lease"})
        lease.max_expiry = expires_at
        method = "PATCH" if previous else "PUT"
        result = await self._send_request(lease, method, f"memories/{lease.id}", body)
        if classify_outcome(result["status"], result["response"]) is Outcome.REFUSED:
            lease.max_expiry = previous_max
        if result["status"] != 200 or datetime.now(UTC) >= (previous or FAR_FUTURE):
            return False
        lease.token, lease.promised_expiry = result["response"]["token"], expires_at
        self.counts["extended"] += previous is not None
        return True

    async def _check_read(self, lease: Lease) -> None:
        result = await self._send_request(lease, "POST", "list", {"filter": {"$id": lease.id}})
        if result["status"] != 200 or lease.promised_expiry is None:
            return
        read_at = datetime.fromisoformat(result["response"]["read_at"])
        expiries = list(map(parse_expiry, result["response"]["memories"]))
        assert all(each > read_at for each in expiries), f"X1: {lease} is visible at {read_at}"
        # A slow clock can read after a delete that was in time.
        is_promised = max(read_at, datetime.now(UTC)) < lease.promised_expiry
        assert expiries or not is_promised, f"X2: {lease} is absent at {read_at}"
        self.counts["visible" if expiries else "hidden"] += 1


def parse_expiry(fields: Json) -> datetime:
    return datetime.fromisoformat(fields["expires_at"])
