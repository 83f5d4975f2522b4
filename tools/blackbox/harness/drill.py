"""An operator's routine tasks under load, and the restore of a backup that was taken meanwhile."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import AsyncIterator
from dataclasses import replace
from pathlib import Path

import orjson

from tools.blackbox.harness.cluster import Cluster, ClusterOptions, is_covered, start_cluster
from tools.blackbox.harness.disk import run_command
from tools.blackbox.harness.network import LOOPBACK
from tools.blackbox.harness.story import wait_for_local_write
from tools.blackbox.harness.transport import Transport
from tools.blackbox.harness.workload import Workload, WorkloadOptions
from tools.blackbox.recording import Json

BACKUP_NAME = "drill.backup"
WRITES_PER_KEY = 20
CERTIFICATE_OPTIONS = (
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 90 -subj /CN={name}"
    " -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:{name},IP:{host}"
    " -addext extendedKeyUsage=serverAuth,clientAuth"
)


class Drill:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster = cluster
        self._seed = seed
        self._directory = cluster.recorder.directory.parent
        self._root = self._directory / "cluster"

    async def run_steps(self, interval_s: float) -> None:
        for step in (
            self._replace_replica,
            self._rotate_key,
            self._rotate_certificate,
            self._restart_replicas,
            self._take_backup,
        ):
            await asyncio.sleep(interval_s)
            start_time = time.monotonic()
            await step()
            print(f"{step.__name__[1:]}: {time.monotonic() - start_time:.1f} s", flush=True)

    async def _replace_replica(self) -> None:
        await self._cluster.restart_without_data(self._cluster.replicas[-1])
        await self._cluster.wait_until_replicated()

    async def _rotate_key(self) -> None:
        old = await self._write_key("old", "POST", "/v1/keys", {"role": "write"})
        async with contextlib.AsyncExitStack() as old_load:
            await old_load.enter_async_context(self._run_load(old["key"]))
            new = await self._write_key("new", "POST", "/v1/keys", {"role": "write"})
            async with self._run_load(new["key"]):
                await old_load.aclose()
                await self._write_key("revocation", "DELETE", f"/v1/keys/{old['id']}")
        headers = {"Authorization": f"Bearer {old['key']}"}
        for replica in self._cluster.replicas:
            status, _ = await self._cluster.transport.send_request(
                replica.name, "GET", "/v1/assistants", headers=headers
            )
            check_equal(f"the status for a revoked key on {replica.name}", status, 401)

    async def _rotate_certificate(self) -> None:
        """The replica restarts last, so its peers' new connections use the reloaded certificate."""
        replica = self._cluster.replicas[-1]
        expiry = (await self._cluster.wait_until_ready(replica))["certificate_expires_at"]
        prefix = self._root / replica.name / "replica"
        await asyncio.to_thread(
            run_command,
            "openssl",
            *CERTIFICATE_OPTIONS.format(name=replica.name, host=LOOPBACK).split(),
            *("-CA", self._root / "ca.crt", "-CAkey", self._root / "ca.key"),
            *("-keyout", f"{prefix}.key", "-out", f"{prefix}.crt"),
        )
        await self._cluster.wait_for_status(
            replica, "new certificate", lambda status: status["certificate_expires_at"] != expiry
        )

    async def _restart_replicas(self) -> None:
        for replica in self._cluster.replicas:
            await replica.terminate()
            await self._cluster.restart_replica(replica)
            await self._cluster.wait_until_replicated()
            for peer in set(self._cluster.replicas) - {replica}:
                await self._cluster.wait_for_peer_state(replica, peer, "ready")

    async def _take_backup(self) -> None:
        replica, path = self._cluster.replicas[0], self._directory / BACKUP_NAME
        earlier = (await self._cluster.wait_until_ready(replica))["watermark"]
        output = await self._run_binary(
            "backup", "create", path, "--replica", replica.name, "--json"
        )
        if not is_covered(earlier, orjson.loads(output)["watermark"]):
            raise AssertionError(f"the backup {output} lacks entries of watermark {earlier}")

    async def _run_binary(self, *arguments: str | Path) -> str:
        binary = self._directory / "recallstore"
        return await asyncio.to_thread(run_command, binary, *arguments, f"--dir={self._root}")

    async def _write_key(self, name: str, method: str, path: str, body: Json | None = None) -> Json:
        cluster, replica = self._cluster, self._cluster.replicas[0]
        response = await cluster.send_until_accepted(
            replica, method, path, body, {"Idempotency-Key": name}
        )
        origin = (await cluster.wait_until_ready(replica))["origin"]
        cluster.recorder.record_control("unlisted_entry", origin=origin)
        # The history reaches the end of an origin only if its last entry is a listed one.
        await wait_for_local_write(cluster, replica)
        await cluster.wait_until_replicated()
        return response

    @contextlib.asynccontextmanager
    async def _run_load(self, api_key: str) -> AsyncIterator[None]:
        """Adds sessions that use `api_key`. The checkers report any 401 that they get."""
        self._seed += 1
        options = WorkloadOptions(self._seed, session_count=8, operations_per_second=80)
        endpoints = replace(self._cluster.transport.endpoints, api_key=api_key)
        async with (
            contextlib.aclosing(Transport(endpoints)) as transport,
            Workload(transport, self._cluster.recorder, options).run_in_background() as workload,
        ):
            yield
            target_count = workload.count_results("write", "ok") + WRITES_PER_KEY
            await self._cluster.wait_until(
                "writes with a key", lambda: workload.count_results("write", "ok") >= target_count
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
