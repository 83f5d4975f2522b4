"""A cluster of real processes whose peer links pass through proxies."""

import asyncio
import contextlib
import inspect
import itertools
import os
import shutil
import signal
import time
import tomllib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

from tools.harness.binary import DEFAULT_BINARY
from tools.harness.disk import LoopDisk, run_command
from tools.harness.network import LOOPBACK, Link, Network
from tools.harness.ports import reserve_ports
from tools.harness.recording import Json, Recorder, Watermark, is_covered
from tools.harness.replica import DATA_DIRECTORY, Replica
from tools.harness.transport import Endpoints, Transport

DEFAULT_TUNING = {
    "history_retention_seconds": 3600,
    "min_key_lifetime_seconds": 3600,
    "tombstone_retention_seconds": 7 * 86_400,
}
SPARE_ENDPOINTS = ("spare-1", "spare-2")


class FinalCommandError(Exception):
    """A command has failed, and a repeat would fail too."""


@dataclass(frozen=True)
class ClusterOptions:
    binary: Path = DEFAULT_BINARY
    region_count: int = 1
    replicas_per_region: int = 3
    dimension: int = 384
    region_delay_s: float = 0.0
    loop_disk_bytes: int | None = None
    timeout_s: float = 120.0
    tuning: Json = field(default_factory=dict)
    backup: Path | None = None
    """The cluster is restored from this file."""
    deletions: Path | None = None
    has_spare_endpoints: bool = False
    """Whether the network has proxies for members that are added later."""

    @property
    def drops_tombstones(self) -> bool:
        return "tombstone_retention_seconds" in self.tuning


@dataclass
class Cluster:
    options: ClusterOptions
    replicas: list[Replica]
    network: Network
    transport: Transport
    recorder: Recorder
    exit_stack: contextlib.AsyncExitStack
    recorded_watermark: Watermark = field(default_factory=dict)
    """The log entries that the history has."""
    has_unlisted_entries: bool = False
    """Whether an origin can end with entries that no log page lists, as of keys or members."""
    url_listeners: list[Callable[[dict[str, str]], None]] = field(default_factory=list)
    """Each receives the members' URLs when they change."""

    @property
    def directory(self) -> Path:
        return self.recorder.directory.parent

    @property
    def binary(self) -> Path:
        return self.directory / "recallstore"

    async def wait_until(
        self, description: str, condition: Callable[[], object | Awaitable[object]]
    ) -> None:
        deadline = time.monotonic() + self.options.timeout_s
        while True:
            result = condition()
            if await result if inspect.isawaitable(result) else result:
                return
            for replica in self.replicas:
                replica.raise_if_exited()
            if time.monotonic() > deadline:
                self.recorder.record_control("timeout", statuses=await self.fetch_statuses())
                raise TimeoutError(f"no {description} within {self.options.timeout_s} s")
            await asyncio.sleep(0.05)

    async def fetch_status(self, replica: Replica) -> Json:
        """Records the clock of `replica`. Returns an empty object if it does not answer."""
        name, start = replica.name, time.monotonic()
        result = await self.transport.exchange_request(name, "GET", "/v1/status", None, None)
        if reading := result.get("server_time"):
            self.recorder.record_control("clock", replica=name, start=start, server_time=reading)
        return dict(result["response"]) if result["status"] == 200 else {}

    async def fetch_statuses(self, replicas: Iterable[Replica] | None = None) -> list[Json]:
        return await asyncio.gather(*map(self.fetch_status, replicas or self.replicas))

    async def wait_for_status(
        self, replica: Replica, description: str, predicate: Callable[[Json], object]
    ) -> Json:
        status: Json = {}

        async def is_satisfied() -> bool:
            nonlocal status
            status = await self.fetch_status(replica)
            return bool(status and predicate(status))

        await self.wait_until(f"{description} on {replica.name}", is_satisfied)
        return status

    async def wait_until_ready(self, replica: Replica) -> Json:
        return await self.wait_for_status(
            replica, "ready state", lambda status: status["state"] == "ready"
        )

    async def fetch_synced_watermark(self, replica: Replica) -> Watermark:
        """Returns the visible entries that `replica` also keeps through a power loss."""
        status = await self.wait_until_ready(replica)
        return combine_watermarks(min, [status["watermark"], status["durable"]])

    async def wait_for_ready_peers(self, replica: Replica) -> None:
        for peer in set(self.replicas) - {replica}:
            await self.wait_for_peer_state(replica, peer, "ready")

    async def wait_until_connected(self) -> None:
        """A ready replica refuses writes with `no_peer` until it knows that a peer is ready."""
        await asyncio.gather(*map(self.wait_for_ready_peers, self.replicas))

    async def wait_until_replicated(self, side: list[Replica] | None = None) -> None:
        """Waits until all replicas, or `side`, are ready and hold what any of them holds now."""
        statuses = [await self.wait_until_ready(replica) for replica in side or self.replicas]
        target = combine_watermarks(max, [status["durable"] for status in statuses])
        for replica in side or self.replicas:
            await self.wait_for_status(
                replica, "catch-up", lambda status: is_covered(target, status["watermark"])
            )
        if not side:
            self.recorder.record_control("replicated", watermark=target)

    async def wait_until_recorded(self, replica: Replica) -> None:
        watermark = (await self.wait_until_ready(replica))["watermark"]
        await self.wait_until(
            f"record of the log of {replica.name}",
            lambda: is_covered(watermark, self.recorded_watermark),
        )

    async def wait_until_unreachable(self, observer: Replica, replica: Replica) -> None:
        await self.wait_for_peer_state(observer, replica, "unreachable")

    async def wait_for_peer_state(self, observer: Replica, replica: Replica, state: str) -> None:
        def has_state(status: Json) -> bool:
            return (replica.name, state) in ((p["name"], p["state"]) for p in status["peers"])

        await self.wait_for_status(observer, f"state {state} of {replica.name}", has_state)

    async def wait_for_rebuild(self, replica: Replica) -> None:
        await self.wait_for_status(replica, "end of rebuild", lambda status: not status["rebuild"])

    async def post_until_accepted(self, replica: Replica, path: str) -> Json:
        return await self.send_until_accepted(replica, "POST", path)

    async def send_until_accepted(
        self,
        replica: Replica,
        method: str,
        path: str,
        body: Json | None = None,
        headers: dict[str, str] | None = None,
    ) -> Json:
        response: Json = {}

        async def is_accepted() -> bool:
            nonlocal response
            status, response = await self.transport.send_request(
                replica.name, method, path, body, headers, timeout_s=self.options.timeout_s
            )
            if status > 200 and not response.get("error", {}).get("retryable"):
                raise RuntimeError(f"{method} {path} on {replica.name} got {status}: {response}")
            return status == 200

        await self.wait_until(f"success of {method} {path} on {replica.name}", is_accepted)
        return response

    async def run_until_success(
        self, replica: Replica, *arguments: str | Path, final_error: str | None = None
    ) -> str:
        """Repeats a command of the binary against `replica`, and returns its output.

        Raises `FinalCommandError` if the command fails with a message that has `final_error`.
        """
        endpoints, output = self.transport.endpoints, b""

        async def has_succeeded() -> bool:
            nonlocal output
            process = await asyncio.create_subprocess_exec(
                self.binary,
                *arguments,
                f"--url={endpoints.urls[replica.name]}",
                env=os.environ | {"RECALLSTORE_API_KEY": endpoints.api_key},
                stdout=asyncio.subprocess.PIPE,
                stderr=asyncio.subprocess.PIPE,
            )
            output, diagnostics = await process.communicate()
            with (self.directory / "commands.log").open("ab") as error_file:
                error_file.write(diagnostics)
            if process.returncode and final_error and final_error.encode() in diagnostics:
                raise FinalCommandError(diagnostics.decode())
            return process.returncode == 0

        await self.wait_until(f"success of {arguments} on {replica.name}", has_succeeded)
        return output.decode()

    async def record_audit(self, replica: Replica) -> None:
        audit = await self.post_until_accepted(replica, "/v1/audit")
        self.recorder.record_control("audit", replica=replica.name, audit=audit)

    async def start_compaction(self, replica: Replica) -> None:
        await self.post_until_accepted(replica, "/v1/compact")

    async def compact_log(self, replica: Replica) -> None:
        origin = (await self.wait_until_ready(replica))["origin"]
        await self.start_compaction(replica)
        await self.wait_for_status(
            replica,
            "end of compaction",
            lambda status: status["compaction"] is None and status["origin"] == origin,
        )

    async def wait_for_scrub(self, replica: Replica) -> int:
        """Waits for a whole scrub pass and its repairs, and returns `damage_found_count`."""
        # The pass that is in progress may have started before the call.
        pass_count = (await self.wait_until_ready(replica))["counters"]["scrub_pass_count"] + 2
        status = await self.wait_for_status(
            replica,
            "scrub pass and repair",
            lambda status: (
                status["counters"]["scrub_pass_count"] >= pass_count
                and not status["counters"]["damage_pending_count"]
                and not status["rebuild"]
            ),
        )
        return int(status["counters"]["damage_found_count"])

    async def activate_replica(self, replica: Replica, activate: Callable[[], None]) -> None:
        """Records what all peers hold. Whichever one `replica` contacts, it must fetch that."""
        statuses = await self.fetch_statuses(peer for peer in self.replicas if peer is not replica)
        target = combine_watermarks(min, [status.get("watermark", {}) for status in statuses])
        activate()
        # A replica that is a majority of its region need not contact a peer.
        if self.options.replicas_per_region > 1:
            self.recorder.record_control("catch_up_target", replica=replica.name, watermark=target)

    async def restart_replica(self, replica: Replica) -> None:
        await replica.kill()
        await self.activate_replica(replica, replica.start)

    async def restart_without_data(self, replica: Replica, subdirectory: str = "") -> None:
        await replica.kill()
        await replica.delete_data(subdirectory)
        await self.restart_replica(replica)

    async def restart_with_clocks(self, replicas: list[Replica], offset_s: int) -> None:
        """For a single replica, all others must be ready."""
        await asyncio.gather(*(replica.kill() for replica in replicas))
        for replica in replicas:
            replica.clock_offset_s, replica.has_ready_peer = offset_s, len(replicas) == 1
            await self.restart_replica(replica)

    async def restart_in_turn(self) -> None:
        for replica in self.replicas:
            await replica.terminate()
            await self.restart_replica(replica)
            await self.wait_until_replicated()
            await self.wait_for_ready_peers(replica)

    def prepare_replica(self, replica: Replica) -> None:
        """Mounts the disk of `replica`, and registers its cleanup."""
        if self.options.loop_disk_bytes:
            replica.disk = LoopDisk(replica.data_directory.parent, self.options.loop_disk_bytes)
            self.exit_stack.callback(replica.disk.unmount)
            replica.disk.mount()
            replica.disk.create_canary()
        self.exit_stack.push_async_callback(replica.kill)

    def publish_urls(self) -> None:
        urls = self.transport.endpoints.urls
        for listener in self.url_listeners:
            listener({replica.name: urls[replica.name] for replica in self.replicas})

    async def start_added_replica(self, replica: Replica, url: str) -> None:
        configure_replica(replica, self.network, self.options.tuning)
        self.transport.endpoints.urls[replica.name] = url
        self.replicas.append(replica)
        self.exit_stack.push_async_callback(replica.kill)
        self.recorder.record_control("member_added", replica=replica.name)
        await self.activate_replica(replica, replica.start)

    async def stop_removed_replica(self, replica: Replica) -> None:
        await replica.terminate()
        self.replicas.remove(replica)
        self.recorder.record_control("member_removed", replica=replica.name)

    async def resume_replica(self, replica: Replica) -> None:
        await self.activate_replica(replica, lambda: replica.send_signal(signal.SIGCONT))

    def get_region(self, region: str) -> list[Replica]:
        return [replica for replica in self.replicas if replica.region == region]

    def get_links(self) -> list[Link]:
        names = {replica.name for replica in self.replicas}
        return [link for link in self.network.links if names.issuperset(link)]

    def set_link_delays(self) -> None:
        for a, b in itertools.permutations(self.replicas, 2):
            delay_s = 0.0 if a.region == b.region else self.options.region_delay_s
            self.network.set_delay((a.name, b.name), delay_s)

    def get_boundary_links(self, side: Iterable[Replica]) -> list[Link]:
        names = {replica.name for replica in side}
        return [link for link in self.get_links() if (link[0] in names) != (link[1] in names)]

    def get_inbound_links(self, side: list[Replica]) -> list[Link]:
        names = {replica.name for replica in side}
        return [link for link in self.get_boundary_links(side) if link[1] in names]


def combine_watermarks(
    select: Callable[[Iterable[int]], int], watermarks: list[Watermark]
) -> Watermark:
    origins = set().union(*watermarks)
    return {origin: select(each.get(origin, 0) for each in watermarks) for origin in origins}


def configure_replica(replica: Replica, network: Network, tuning: Json) -> None:
    with replica.edit_config() as config:
        config.update(data_directory=DATA_DIRECTORY, tuning=tuning)
        for member in config["members"]:
            if port := network.proxy_ports.get((replica.name, member["name"])):
                member["peer_address"] = f"{LOOPBACK}:{port}"


@contextlib.asynccontextmanager
async def start_cluster(directory: Path, options: ClusterOptions) -> AsyncIterator[Cluster]:
    """On exit, only the history and the replicas' output remain in `directory`."""
    async with contextlib.AsyncExitStack() as stack:
        root = directory / "cluster"
        # A private copy keeps the version fixed when the binary is rebuilt during the run.
        binary = Path(shutil.copy(options.binary, directory / "recallstore"))
        stack.callback(binary.unlink)
        replica_count = options.region_count * options.replicas_per_region
        base_port = stack.enter_context(reserve_ports(2 * replica_count))
        await asyncio.to_thread(
            run_command,
            binary,
            *(
                ("restore", "cluster", options.backup, "--keys=keep")
                if options.backup
                else ("cluster", "init")
            ),
            *([f"--deletions={options.deletions}"] if options.deletions else []),
            f"--dir={root}",
            f"--regions={options.region_count}",
            f"--replicas-per-region={options.replicas_per_region}",
            f"--dimension={options.dimension}",
            f"--base-port={base_port}",
        )
        stack.callback(shutil.rmtree, root)
        members = tomllib.loads((root / "r1-1/replica.toml").read_text())["members"]
        regions = {member["name"]: member["region"] for member in members}
        recorder = stack.enter_context(contextlib.closing(Recorder(directory / "history", "main")))
        tuning = DEFAULT_TUNING | options.tuning
        recorder.record_control(
            "cluster",
            regions=regions,
            dimension=options.dimension,
            wall_clock_offset=time.time() - time.monotonic(),
            retention_s=tuning["history_retention_seconds"],
            min_key_lifetime_s=tuning["min_key_lifetime_seconds"],
            tombstone_retention_s=tuning["tombstone_retention_seconds"],
        )

        ports = {each["name"]: int(each["peer_address"].rpartition(":")[2]) for each in members}
        if options.has_spare_endpoints:
            ports |= {name: stack.enter_context(reserve_ports(1)) for name in SPARE_ENDPOINTS}
        network = stack.enter_context(contextlib.closing(Network(ports, recorder)))
        urls = {member["name"]: member["url"] for member in members}
        api_key = (root / "admin.key").read_text().strip()
        transport = Transport(Endpoints(urls, api_key, options.dimension))
        stack.push_async_callback(transport.aclose)

        replicas = [Replica(binary, root / name, regions[name], recorder) for name in regions]
        cluster = Cluster(options, replicas, network, transport, recorder, stack)
        cluster.has_unlisted_entries = options.drops_tombstones
        cluster.set_link_delays()
        for replica in replicas:
            configure_replica(replica, network, options.tuning)
            cluster.prepare_replica(replica)
            if (restored_data := root / replica.name / "data").exists():
                shutil.move(restored_data, replica.data_directory)
            replica.start()
        await cluster.wait_until_replicated()
        await cluster.wait_until_connected()
        yield cluster
