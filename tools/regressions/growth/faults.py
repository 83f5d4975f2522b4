"""Injects one fault at a time: at each new phase of a split, and at random times between them."""

import asyncio
import contextlib
import random
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from tools.harness.growing_cluster import GrowingCluster
from tools.harness.sharded_cluster import WAIT_TIMEOUT_S
from tools.regressions.growth.clients import NAME_PREFIXES

FAULT_DURATION_S = 3
"""It exceeds the 2 s after which a replica counts a silent peer as unreachable."""
POLL_INTERVAL_S = 0.03
FAULT_NAMES = ["partition", "kill", "pause", "wipe", "kill_shard", "isolate", "flapping"]


@dataclass
class FaultInjector:
    cluster: GrowingCluster
    rng: random.Random
    interval_s: float
    """The mean time without a fault while no phase changes."""
    counts: Counter[str] = field(default_factory=Counter)
    seen_phases: set[tuple[str, str]] = field(default_factory=set)
    next_faults: list[str] = field(default_factory=list)
    wiped_name: str | None = None

    async def run_faults(self, stop: asyncio.Event) -> None:
        while not stop.is_set():
            name, phase = await self.wait_for_phase()
            self.next_faults = self.next_faults or self.rng.sample(FAULT_NAMES, len(FAULT_NAMES))
            fault = self.next_faults.pop()
            self.counts[f"{fault} in {phase}"] += 1
            print(f"{time.strftime('%X')} {fault} of {name} in phase {phase}", flush=True)
            if self.cluster.growth_process and self.rng.random() < 0.5:
                self.cluster.growth_process.kill()
                self.counts["kill of cluster grow"] += 1
            await getattr(self, f"inject_{fault}")(name)

    async def wait_for_phase(self) -> tuple[str, str]:
        """Returns the first replica that reports a new phase, or after a timeout a random one."""

        async def poll_replica(name: str) -> tuple[str, str]:
            while True:
                status = await self.cluster.fetch_status(name)
                phase = status.get("shard_phase", "complete")
                if phase != "complete" and (status["shard_id"], phase) not in self.seen_phases:
                    self.seen_phases.add((status["shard_id"], phase))
                    return name, phase
                await asyncio.sleep(POLL_INTERVAL_S * len(self.cluster.replicas) / 6)

        polls = [asyncio.create_task(poll_replica(name)) for name in self.cluster.replicas]
        timeout_s = self.interval_s * self.rng.uniform(0.5, 1.5)
        done, _ = await asyncio.wait(polls, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        for poll in polls:
            poll.cancel()
        return done.pop().result() if done else (self.cluster.choose_replica(self.rng), "any")

    async def wait_for_refill(self) -> None:
        """W1 covers one lost disk, and an empty one cannot help its region to resume (R4)."""
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            while self.wiped_name:
                status = await self.cluster.fetch_status(self.wiped_name)
                if status.get("state") == "ready" and status["lag"] == 0:
                    self.wiped_name = None
                await asyncio.sleep(POLL_INTERVAL_S)

    @contextlib.contextmanager
    def cut_links(self, side: list[str]) -> Iterator[None]:
        network = self.cluster.network
        cut = self.rng.choice([network.silence_links, network.reset_links])
        cut(self.cluster.get_boundary_links(side))
        yield
        network.heal_links()

    async def inject_partition(self, name: str) -> None:
        """The cut-off region must take a write in every shard before the heal."""
        await self.wait_for_refill()
        region = self.cluster.list_region(self.cluster.replicas[name].region)
        with self.cut_links(region):
            await asyncio.sleep(FAULT_DURATION_S)
            for assistant in (prefix + "probe" for prefix in NAME_PREFIXES):
                path = f"/v1/assistants/-/memories/probe?assistant={assistant}"
                await self.cluster.wait_for_success(region[0], "PUT", path, {"text": assistant})

    async def inject_isolate(self, name: str) -> None:
        with self.cut_links([name]):
            await asyncio.sleep(FAULT_DURATION_S)

    async def inject_flapping(self, _name: str) -> None:
        """Cuts random links in one direction, so that members change phase at different times."""
        network = self.cluster.network
        for _ in range(8):
            cut = self.rng.choice([network.silence_links, network.reset_links])
            cut(self.rng.sample(network.links, len(network.links) // self.rng.randint(3, 20)))
            await asyncio.sleep(self.rng.uniform(0, FAULT_DURATION_S / 3))
            network.heal_links()

    async def inject_pause(self, name: str) -> None:
        with self.cluster.replicas[name].pause_process():
            await asyncio.sleep(FAULT_DURATION_S)

    async def inject_kill(self, name: str) -> None:
        await self.restart_replicas([name])

    async def inject_kill_shard(self, name: str) -> None:
        peers = (await self.cluster.fetch_status(name)).get("peers", [])
        await self.restart_replicas([name, *(peer["name"] for peer in peers)])

    async def inject_wipe(self, name: str) -> None:
        await self.restart_replicas([name], deletes_data=True)
        # A replica that `cluster grow` has not added yet cannot refill.
        members = await self.cluster.wait_for_success("r1-1", "GET", "/v1/shards")
        if any(name == each["name"] for shard in members["shards"] for each in shard["members"]):
            self.wiped_name = name

    async def restart_replicas(self, names: list[str], *, deletes_data: bool = False) -> None:
        await self.wait_for_refill()
        replicas = [self.cluster.replicas[name] for name in names]
        for replica in replicas:
            replica.raise_if_exited()
        await asyncio.gather(*(replica.kill() for replica in replicas))
        await asyncio.sleep(self.rng.uniform(0, FAULT_DURATION_S / 2))
        for replica in replicas:
            if deletes_data and replica.data_directory.exists():
                await replica.delete_data()
            replica.start()
