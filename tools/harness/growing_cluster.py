"""A cluster that `cluster grow` doubles, with proxies on the links of all its future members."""

import asyncio
import contextlib
import itertools
import json
import random
import subprocess
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

from tools.harness.binary import get_binary
from tools.harness.disk import run_command
from tools.harness.network import LOOPBACK, Network
from tools.harness.ports import reserve_ports
from tools.harness.recording import Json, Recorder
from tools.harness.replica import DATA_DIRECTORY, Replica
from tools.harness.sharded_cluster import ShardedCluster, create_http_session, route_through_proxies

REGION_DELAY_S = 0.02
BASE_TUNING = {"worker_threads": 2, "memory_budget_mb": 128, "segment_bytes": 1 << 20}


@dataclass
class GrowingCluster(ShardedCluster):
    recorder: Recorder
    tuning: Json
    growth_process: subprocess.Popen[bytes] | None = None
    drained_region: str | None = None
    """The region whose clients have moved to the others."""

    def start_replica(self, name: str, url: str, binary: Path | None = None) -> None:
        region = name.split("-")[0]
        replica = Replica(binary or get_binary(), self.directory / name, region, self.recorder)
        if not binary:
            # Releases before 0.5.0 refuse the table `peer_addresses`.
            route_through_proxies(replica, self.network)
        with replica.edit_config() as config:
            config["data_directory"] = DATA_DIRECTORY
            config["tuning"] = BASE_TUNING | self.tuning
        replica.start()
        self.urls[name], self.replicas[name] = url, replica

    def list_serving_replicas(self) -> list[str]:
        return [name for name, each in self.replicas.items() if each.region != self.drained_region]

    def choose_replica(self, rng: random.Random) -> str:
        return rng.choice(self.list_serving_replicas())

    def list_region(self, region: str) -> list[str]:
        """Includes the replicas that a later growth adds."""
        return [name for name in self.network.peer_ports if name.startswith(f"{region}-")]

    async def fetch_status(self, name: str) -> Json:
        """Returns an empty object if the replica does not answer."""
        status, response = await self.send_request(name, "GET", "/v1/status")
        return response if status == 200 else {}

    async def wait_until_ready(self) -> None:
        for name in self.replicas:
            await self.wait_for_ready_peers(name)

    def build_command(self, *arguments: str) -> list[str]:
        return [str(get_binary()), *arguments, f"--dir={self.directory}"]

    async def run_cli(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = self.build_command(*arguments)
        return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)

    async def prepare_growth(self) -> None:
        result = await self.run_cli("cluster", "grow", "--all", "--prepare", "--json")
        assert result.returncode == 0, result.stderr
        for replica in json.loads(result.stdout)["replicas"]:
            self.start_replica(replica["name"], replica["url"])

    async def resume_growth(self) -> None:
        """Runs `cluster grow` to its end, and starts it again whenever it was killed."""
        output_path = self.directory.parent / "grow.log"
        while (self.directory / "growth.json").exists():
            with output_path.open("ab") as output:
                command = self.build_command("cluster", "grow")
                self.growth_process = subprocess.Popen(command, stdout=output, stderr=output)
            try:
                exit_code = await asyncio.to_thread(self.growth_process.wait)
            finally:
                self.growth_process.kill()
            assert exit_code <= 0, f"cluster grow failed: {output_path.read_text()[-2000:]}"

    async def reload_shards(self) -> None:
        self.shards = (await self.wait_for_success("r1-1", "GET", "/v1/shards"))["shards"]

    async def kill_replicas(self) -> None:
        await asyncio.gather(*(replica.kill() for replica in self.replicas.values()))


def list_replica_names(region_count: int, growth_count: int) -> list[str]:
    """Returns the names in the order of their ports, for two initial replicas in each region."""
    limits = [0] + [2 << index for index in range(growth_count + 1)]
    return [
        f"r{region + 1}-{number + 1}"
        for first, end in itertools.pairwise(limits)
        for region in range(region_count)
        for number in range(first, end)
    ]


@contextlib.asynccontextmanager
async def create_growing_cluster(
    directory: Path, region_count: int, growth_count: int, tuning: Json, init_binary: Path
) -> AsyncIterator[GrowingCluster]:
    """Yields a cluster whose `urls` name the initial replicas, none of which is running."""
    async with contextlib.AsyncExitStack() as stack:
        root, names = directory / "cluster", list_replica_names(region_count, growth_count)
        base_port = stack.enter_context(reserve_ports(2 * len(names)))
        run_command(
            init_binary,
            *("cluster", "init", f"--dir={root}", f"--regions={region_count}"),
            *("--replicas-per-region=2", f"--base-port={base_port}"),
        )
        ports = {name: base_port + 2 * index for index, name in enumerate(names)}
        network = Network({name: port + 1 for name, port in ports.items()})
        stack.callback(network.close)
        for source, target in network.links:
            if source.split("-")[0] != target.split("-")[0]:
                network.set_delay((source, target), REGION_DELAY_S)
        recorder = stack.enter_context(contextlib.closing(Recorder(directory / "history", "main")))
        http = create_http_session(root)
        await stack.enter_async_context(http)
        urls = {name: f"http://{LOOPBACK}:{ports[name]}" for name in names[: 2 * region_count]}
        cluster = GrowingCluster(root, {}, [], urls, network, http, recorder, tuning)
        stack.push_async_callback(cluster.kill_replicas)
        yield cluster
