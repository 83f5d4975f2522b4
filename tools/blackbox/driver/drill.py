"""An operator's routine tasks under load, and the restore of a backup that was taken meanwhile."""

import asyncio
import contextlib
import functools
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import replace
from pathlib import Path

import orjson

from tools.blackbox.checks.report import MIN_SUCCESS_COUNT
from tools.blackbox.driver.story import wait_for_local_write
from tools.blackbox.driver.workload import READ_WEIGHTS, WRITE_WEIGHTS, Workload, WorkloadOptions
from tools.harness.certificates import issue_certificate
from tools.harness.cluster import Cluster, ClusterOptions, start_cluster
from tools.harness.disk import run_command
from tools.harness.network import LOOPBACK
from tools.harness.ports import find_free_ports
from tools.harness.recording import Json, is_covered
from tools.harness.replica import Replica
from tools.harness.transport import Transport

BACKUP_NAME = "drill.backup"
OLD_KEY_SUCCESS_COUNT = 50
# Each kind of request must succeed once, also in a short run.
WEIGHTS = (
    READ_WEIGHTS
    | WRITE_WEIGHTS
    | {"trace": 6.0, "get_embedding": 6.0, "conflicts": 3.0, "erase": 1.2}
)


class Drill:
    def __init__(self, cluster: Cluster, seed: int, interval_s: float) -> None:
        self._cluster = cluster
        self._seed = seed
        self._interval_s = interval_s
        self._key_load = contextlib.AsyncExitStack()
        self._directory = cluster.directory
        self._root = self._directory / "cluster"
        self._binary = cluster.binary

    async def run_steps(self) -> None:
        await self._run_step(self._replace_replica)
        async with self._key_load:
            await self._run_step(self._rotate_key)
            await self._run_step(self._rotate_certificate)
            await self._run_step(self._restart_replicas)
            await self._run_step(self._take_backup)

    async def _run_step(self, step: Callable[[], Awaitable[None]]) -> None:
        await asyncio.sleep(self._interval_s)
        await wait_for_local_write(self._cluster, self._cluster.replicas[0])
        start_time = time.monotonic()
        await step()
        print(f"{step.__name__[1:]}: {time.monotonic() - start_time:.1f} s", flush=True)

    async def _replace_replica(self) -> None:
        cluster, old = self._cluster, self._cluster.replicas[-1]
        name, port = f"{old.region}-new", find_free_ports(2)
        await self._run_binary("cluster", "add", name, f"--region={old.region}", f"--port={port}")
        await self._record_unlisted_entry()
        new = Replica(self._binary, self._root / name, old.region, cluster.recorder)
        await cluster.start_added_replica(new, f"http://{LOOPBACK}:{port}")
        await cluster.wait_until_replicated()

        await self._run_binary("cluster", "remove", old.name)
        # The last entry of a drained replica is its own removal, which no log page lists.
        status = await cluster.wait_for_status(old, "status", bool)
        origin, recorded = status["origin"], cluster.recorded_watermark
        last_sequence = status["watermark"][origin]
        await cluster.wait_until(
            f"log of {origin}", lambda: recorded.get(origin, 0) >= last_sequence - 1
        )
        recorded[origin] = last_sequence
        cluster.recorder.record_control("unlisted_entry", origin=origin)
        await cluster.stop_removed_replica(old)
        await self._record_unlisted_entry()

    async def _rotate_key(self) -> None:
        old = await self._write_key("old", "/v1/keys", {"role": "write"})
        async with self._run_load(old["key"], OLD_KEY_SUCCESS_COUNT):
            new = await self._write_key("new", "/v1/keys", {"role": "write"})
            await self._key_load.enter_async_context(self._run_load(new["key"], MIN_SUCCESS_COUNT))
        await self._write_key("revocation", f"/v1/keys/{old['id']}/revoke", {"id": old["id"]})
        for replica in self._cluster.replicas:
            is_refused = functools.partial(self._is_key_refused, replica, old["key"])
            await self._cluster.wait_until(f"answer of {replica.name}", is_refused)

    async def _is_key_refused(self, replica: Replica, api_key: str) -> bool:
        status, _ = await self._cluster.transport.send_request(
            replica.name, "GET", "/v1/assistants", headers={"Authorization": f"Bearer {api_key}"}
        )
        if status == 200:
            raise AssertionError(f"{replica.name} accepted a revoked key")
        return status == 401

    async def _rotate_certificate(self) -> None:
        """The replica restarts last, so its peers' new connections use the reloaded certificate."""
        replica = self._cluster.replicas[-1]
        expiry = (await self._cluster.wait_until_ready(replica))["certificate_expires_at"]
        await issue_certificate(replica)
        await self._cluster.wait_for_status(
            replica, "new certificate", lambda status: status["certificate_expires_at"] != expiry
        )

    async def _restart_replicas(self) -> None:
        await self._cluster.restart_in_turn()

    async def _take_backup(self) -> None:
        replica, path = self._cluster.replicas[0], self._directory / BACKUP_NAME
        earlier = (await self._cluster.wait_until_ready(replica))["watermark"]
        output = await self._run_binary("backup", "create", path, "--json")
        if not is_covered(earlier, orjson.loads(output)["watermark"]):
            raise AssertionError(f"the backup {output} lacks entries of watermark {earlier}")

    async def _run_binary(self, *arguments: str | Path) -> str:
        options = f"--dir={self._root}", f"--replica={self._cluster.replicas[0].name}"
        return await asyncio.to_thread(run_command, self._binary, *arguments, *options)

    async def _write_key(self, name: str, path: str, body: Json) -> Json:
        response = await self._cluster.send_until_accepted(
            self._cluster.replicas[0], "POST", path, body, {"Idempotency-Key": name}
        )
        await self._record_unlisted_entry()
        return response

    async def _record_unlisted_entry(self) -> None:
        cluster, replica = self._cluster, self._cluster.replicas[0]
        origin = (await cluster.wait_until_ready(replica))["origin"]
        cluster.recorder.record_control("unlisted_entry", origin=origin)
        # The history reaches the end of an origin only if its last entry is a listed one.
        await wait_for_local_write(cluster, replica)
        await cluster.wait_until_replicated()

    @contextlib.asynccontextmanager
    async def _run_load(self, api_key: str, success_count: int) -> AsyncIterator[None]:
        """Adds sessions that use `api_key`. The checkers report any 401 that they get."""
        self._seed += 1
        options = WorkloadOptions(self._seed, weights=WEIGHTS)
        endpoints = replace(self._cluster.transport.endpoints, api_key=api_key)
        async with (
            contextlib.aclosing(Transport(endpoints)) as transport,
            Workload(transport, self._cluster.recorder, options).run_in_background() as workload,
        ):
            yield
            await self._cluster.wait_until(
                f"{success_count} successes with a key",
                lambda: (
                    sum(workload.count_results(each, "ok") for each in ("read", "write"))
                    >= success_count
                ),
            )


async def check_restore(directory: Path, options: ClusterOptions) -> None:
    """Restores the drill's backup as a new cluster, and compares each replica with the backup."""
    path = directory / BACKUP_NAME
    backup = orjson.loads(run_command(options.binary, "backup", "verify", path, "--json"))
    expected = {"ok": True, "row_count": backup["memory_count"]}
    expected |= {name: backup[name] for name in ("digest", "watermark")}
    (restored_directory := directory / "restored").mkdir()
    async with start_cluster(restored_directory, replace(options, backup=path)) as cluster:
        for replica in cluster.replicas:
            audit = await cluster.post_until_accepted(replica, "/v1/audit")
            for name, value in expected.items():
                check_equal(f"{name} in the audit of restored {replica.name}", audit[name], value)
    shutil.rmtree(restored_directory)
    print(f"restored {backup['memory_count']} memories with the backup's digest {backup['digest']}")


def check_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{description} is {actual}, expected {expected}")
