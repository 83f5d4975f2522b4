"""Takes backups while other faults occur, and restores a cluster or one replica from them."""

import asyncio
import functools
import itertools
import math
import shutil
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import orjson

from tools.blackbox.driver.faults import FaultInjector
from tools.blackbox.driver.probes import ASSISTANT, wait_for_write
from tools.blackbox.driver.session import build_route
from tools.harness.cluster import Cluster, FinalCommandError, start_cluster
from tools.harness.disk import run_command
from tools.harness.recording import Json, get_tenant
from tools.harness.replica import Replica

PAGE_SIZE = 2000


class Backups:
    def __init__(self, injector: FaultInjector) -> None:
        self._injector = injector
        self._cluster = injector.cluster
        self._paths = (self._cluster.directory / f"{index}.backup" for index in itertools.count())
        self._latest_path: Path | None = None
        self._latest_start_time = 0.0

    async def restore_replica(self) -> bool:
        """The previous backup is an old disk, which can predate compactions and members."""
        target, cluster = self._injector.target, self._cluster
        path = self._latest_path or await self._take_backup()
        await target.kill()
        await target.delete_data()
        arguments = "restore", "replica", path, f"--config={target.config_path}"
        await asyncio.to_thread(run_command, cluster.binary, *arguments)
        await cluster.restart_replica(target)
        await self._injector.run_disrupted(self._wait_until_restored(target), target)
        return True

    async def _wait_until_restored(self, target: Replica) -> None:
        """Refills `target` if its backup is obsolete, which E5 allows only after the retention."""
        cluster = self._cluster
        retention_s = cluster.options.tuning.get("tombstone_retention_seconds", math.inf)

        def is_decided(status: Json) -> bool:
            is_obsolete = "obsolete disk" in (status["refusal_cause"] or "")
            return status["state"] == "ready" or is_obsolete

        status = await cluster.wait_for_status(target, "ready state", is_decided)
        if status["state"] != "ready":
            age_s = time.monotonic() - self._latest_start_time
            message = f"E5: the backup on {target.name} is obsolete at the age of {age_s:.1f} s"
            assert age_s >= retention_s, f"{message}, before the retention of {retention_s} s"
            await cluster.restart_without_data(target)
            await cluster.wait_until_ready(target)

    async def restore_cluster(self) -> bool:
        path = await self._take_backup()
        export = await self._export_deletions(path)
        await self._record_restore(path, None)
        if export:
            await self._record_restore(path, export)
        return True

    async def restore_after_compaction(self) -> bool:
        """Exports the deletions only when compaction has removed a put that followed one."""
        cluster, memory_id = self._cluster, f"rewritten-{self._injector.rng.getrandbits(64)}"
        await self._write_versions(memory_id, "put")
        path = await self._take_backup()
        await self._write_versions(memory_id, "delete", "put", "put")
        retention_s = cluster.options.tuning["history_retention_seconds"]
        expiry = time.monotonic() + retention_s
        while time.monotonic() < expiry:
            await self._injector.run_disrupted(self._injector.sleep_interval())
            await cluster.wait_until_replicated()
        # A restart starts the retention of dead entries again.
        await asyncio.sleep(retention_s)

        async def has_removed_puts(replica: Replica) -> bool:
            await cluster.compact_log(replica)
            route = build_route("trace", ASSISTANT, memory_id)
            trace = await cluster.send_until_accepted(replica, *route)
            return all(entry["op"] != "put" for entry in trace["history"])

        async with asyncio.TaskGroup() as tasks:
            for replica in cluster.replicas:
                condition = functools.partial(has_removed_puts, replica)
                description = f"removal of dead puts on {replica.name}"
                tasks.create_task(cluster.wait_until(description, condition))
        await self._record_restore(path, await self._export_deletions(path))
        return True

    async def _write_versions(self, memory_id: str, *ops: str) -> None:
        for op in ops:
            await self._cluster.wait_until_replicated()
            replica = self._injector.rng.choice(self._cluster.replicas)
            await wait_for_write(self._cluster, replica, op, memory_id)
        await self._cluster.wait_until_replicated()

    async def _take_backup(self) -> Path:
        cluster, path = self._cluster, next(self._paths)
        source = self._injector.rng.choice(cluster.replicas)
        self._latest_start_time = time.monotonic()
        minimum = await cluster.fetch_synced_watermark(source)
        creation = cluster.run_until_success(source, "backup", "create", path, "--json")
        created = await self._injector.run_disrupted(creation, source)
        arguments = "backup", "verify", path, "--json"
        verified = await asyncio.to_thread(run_command, cluster.binary, *arguments)
        cluster.recorder.record_control(
            "backup",
            name=path.name,
            minimum_watermark=minimum,
            created=orjson.loads(created),
            verified=orjson.loads(verified),
        )
        if self._latest_path:
            self._latest_path.unlink()
        self._latest_path = path
        return path

    async def _export_deletions(self, backup: Path) -> Json | None:
        """Returns bounds of the watermark at which the second, incremental export ended.

        Returns None if an export is refused as too late, which it may be only after the retention.
        """
        cluster, previous_start_time = self._cluster, self._latest_start_time
        retention_s = cluster.options.tuning.get("tombstone_retention_seconds", math.inf)
        arguments = "export-deletions", backup.with_suffix(".deletions"), f"--since={backup}"
        for source in self._injector.rng.choices(cluster.replicas, k=2):
            await self._injector.sleep_interval()
            start_time, minimum = time.monotonic(), await cluster.fetch_synced_watermark(source)
            try:
                await cluster.run_until_success(
                    source, "backup", *arguments, final_error="take a new backup"
                )
            except FinalCommandError:
                gap_s = time.monotonic() - previous_start_time
                assert gap_s >= retention_s, f"E5: an export was refused after only {gap_s:.1f} s"
                return None
            previous_start_time = start_time
        await cluster.wait_until_replicated()
        maximum = (await cluster.wait_until_ready(source))["watermark"]
        return {"minimum_watermark": minimum, "maximum_watermark": maximum}

    async def _record_restore(self, backup: Path, export: Json | None) -> None:
        recorder = self._cluster.recorder
        directory = backup.with_suffix(".restored-with-deletions" if export else ".restored")
        directory.mkdir()
        options = replace(
            self._cluster.options,
            binary=self._cluster.binary,
            region_count=1,
            replicas_per_region=2,
            loop_disk_bytes=None,
            has_spare_endpoints=False,
            backup=backup,
            deletions=backup.with_suffix(".deletions") if export else None,
        )
        async with start_cluster(directory, options) as restored:
            await self._record_memories(restored, directory.name)
            audits = [
                await restored.post_until_accepted(each, "/v1/audit") for each in restored.replicas
            ]
        recorder.record_control(
            "restore", name=directory.name, backup=backup.name, export=export, audits=audits
        )
        shutil.rmtree(directory)

    async def _record_memories(self, restored: Cluster, name: str) -> None:
        replica = self._injector.rng.choice(restored.replicas)
        query: Json = {"assistants": "all", "limit": PAGE_SIZE}
        while query.get("cursor", True):
            page = await restored.send_until_accepted(replica, "POST", "/v1/list", query)
            query["cursor"] = page["next_cursor"]
            tenants = defaultdict(list)
            for memory in page["memories"]:
                tenants[get_tenant(memory["assistant"])].append(memory)
            for tenant, memories in tenants.items():
                event = {"type": "restored", "name": name, "memories": memories}
                self._cluster.recorder.record_event(tenant, event)
