"""A cluster of several shards whose peer connections pass through proxies."""

import asyncio
import contextlib
import json
import time
import tomllib
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from tools.harness.binary import get_binary
from tools.harness.disk import run_command
from tools.harness.network import LOOPBACK, Link, Network
from tools.harness.ports import reserve_ports
from tools.harness.recording import Json, Recorder
from tools.harness.replica import DATA_DIRECTORY, Replica

WAIT_TIMEOUT_S = 120
REQUEST_TIMEOUT_S = 10
NO_RESPONSE = 0
"""The status of a request whose connection failed or timed out."""


@dataclass
class ShardedCluster:
    directory: Path
    replicas: dict[str, Replica]
    shards: list[Json]
    """The records of the initial shard map, ordered by range."""
    urls: dict[str, str]
    network: Network
    http: aiohttp.ClientSession

    async def send_request(
        self,
        name: str,
        method: str,
        path: str,
        body: Json | None = None,
        headers: dict[str, str] | None = None,
    ) -> tuple[int, Json]:
        """Sends one attempt to the replica `name`, by default with the root key."""
        url = self.urls[name] + path
        try:
            async with self.http.request(method, url, json=body, headers=headers) as response:
                return response.status, json.loads(await response.read())
        except (aiohttp.ClientError, TimeoutError):
            return NO_RESPONSE, {}

    async def wait_for_success(
        self,
        name: str,
        method: str,
        path: str,
        body: Json | None = None,
        headers: dict[str, str] | None = None,
    ) -> Json:
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while (result := await self.send_request(name, method, path, body, headers))[0] != 200:
            assert time.monotonic() < deadline, f"{method} {path} on {name} got {result}"
            self.replicas[name].raise_if_exited()
            await asyncio.sleep(0.05)
        return result[1]

    async def wait_for_ready_peers(self, name: str) -> None:
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            while not has_ready_peers(await self.wait_for_success(name, "GET", "/v1/status")):
                await asyncio.sleep(0.05)

    async def wait_until_converged(self) -> None:
        """Waits until the replicas are ready, connected and equal within each shard."""
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while True:
            statuses = [
                await self.wait_for_success(name, "GET", "/v1/status") for name in self.replicas
            ]
            watermarks = {status["shard_id"]: status["watermark"] for status in statuses}
            if all(
                status["refusal_cause"] is None
                and status["watermark"] == watermarks[status["shard_id"]]
                and has_ready_peers(status)
                for status in statuses
            ):
                return
            assert time.monotonic() < deadline, f"no convergence: {statuses}"
            await asyncio.sleep(0.1)

    def find_shard_id(self, assistant: str) -> str:
        earlier = [shard for shard in self.shards if shard["start"].encode() <= assistant.encode()]
        return str(earlier[-1]["id"])

    def list_members(self, shard_id: str | None = None, region: str | None = None) -> list[str]:
        return [
            member["name"]
            for shard in self.shards
            for member in shard["members"]
            if shard_id in (None, shard["id"]) and region in (None, member["region"])
        ]

    def get_boundary_links(self, side: Sequence[str]) -> list[Link]:
        return [link for link in self.network.links if (link[0] in side) != (link[1] in side)]


def has_ready_peers(status: Json) -> bool:
    return all(peer["state"] == "ready" for peer in status["peers"])


def route_through_proxies(replica: Replica, network: Network) -> None:
    """Makes `replica` connect to each peer through the proxy of their link."""
    with replica.edit_config() as config:
        config["data_directory"] = DATA_DIRECTORY
        config["peer_addresses"] = {
            target: f"{LOOPBACK}:{port}"
            for (source, target), port in network.proxy_ports.items()
            if source == replica.name
        }


def create_http_session(cluster_directory: Path) -> aiohttp.ClientSession:
    """Returns a session that sends the root key, with no limit on its connections."""
    api_key = (cluster_directory / "admin.key").read_text().strip()
    return aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {api_key}"},
        timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_S),
        connector=aiohttp.TCPConnector(limit=0),
    )


@contextlib.asynccontextmanager
async def run_sharded_cluster(
    directory: Path, boundaries: Sequence[str], region_count: int = 2, replicas_per_region: int = 2
) -> AsyncIterator[ShardedCluster]:
    async with contextlib.AsyncExitStack() as stack:
        root, binary = directory / "cluster", get_binary()
        replica_count = (len(boundaries) + 1) * region_count * replicas_per_region
        run_command(
            binary,
            *("cluster", "init", f"--dir={root}", f"--regions={region_count}"),
            *(f"--split-at={boundary}" for boundary in boundaries),
            f"--replicas-per-region={replicas_per_region}",
            f"--base-port={stack.enter_context(reserve_ports(2 * replica_count))}",
        )
        shards = tomllib.loads((root / "r1-1/replica.shards").read_text())["shards"]
        members = {member["name"]: member for shard in shards for member in shard["members"]}
        ports = {name: int(each["peer_address"].split(":")[1]) for name, each in members.items()}
        network = stack.enter_context(contextlib.closing(Network(ports)))
        recorder = stack.enter_context(contextlib.closing(Recorder(directory / "history", "main")))
        replicas = {}
        for name, member in members.items():
            replica = replicas[name] = Replica(binary, root / name, member["region"], recorder)
            route_through_proxies(replica, network)
            stack.push_async_callback(replica.kill)
            replica.start()
        http = await stack.enter_async_context(create_http_session(root))
        urls = {name: member["url"] for name, member in members.items()}
        cluster = ShardedCluster(root, replicas, shards, urls, network, http)
        await cluster.wait_until_converged()
        yield cluster
