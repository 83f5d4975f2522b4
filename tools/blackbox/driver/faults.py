"""Faults and their seeded schedule.

At most one disk loses synced data between two points at which all replicas hold everything, which
keeps a run within the documented limits. Each fault returns whether it took effect.
"""

import asyncio
import contextlib
import functools
import itertools
import random
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

from tools.blackbox.driver.horizon import wait_for_drop
from tools.blackbox.driver.probes import measure_date_offset, wait_for_write, write_large_batch
from tools.harness.cluster import Cluster
from tools.harness.disk import BLOCK_BYTES
from tools.harness.network import Link
from tools.harness.read_errors import inject_read_error
from tools.harness.replica import Replica

Fault = Callable[[], Awaitable[bool]]
Result = TypeVar("Result")

# Longer than the 2 s after which a replica notices a silent peer or its own pause.
DETECTION_TIME_S = 3.0
PARTITION_SHAPES = ("replica", "region", "partial", "one_way")
CONCURRENT_PARTITION_RATIO = 0.35
# These faults get no random partition: they have their own, or wait for a repair from a peer.
SELF_CONTAINED_FAULTS = ("partition", "clocks", "slow_link", "read_error")
CLOCK_OFFSETS_S = (3, 40, 7200, 86_400)
SLOW_LINK_BYTES_PER_SECOND = 10_000_000 // 8
# These faults end by themselves and lose no synced data.
DISRUPTIONS = ("kill", "pause", "partition", "power_loss", "power_loss_all")


@contextlib.contextmanager
def partition_links(cluster: Cluster, links: list[Link], is_reset: bool = False) -> Iterator[None]:
    if is_reset:
        cluster.network.reset_links(links)
    else:
        cluster.network.silence_links(links)
    start = time.monotonic()
    yield
    regions = {replica.name: replica.region for replica in cluster.replicas}
    cluster.recorder.record_control(
        "partition", links=links, is_reset=is_reset, start=start, regions=regions
    )
    cluster.network.heal_links()


async def cut_power(replicas: list[Replica]) -> bool:
    """Leaves `replicas` stopped. Returns whether every disk dropped its unsynced canary."""
    disks = [replica.disk for replica in replicas if replica.disk]
    for replica in replicas:
        replica.send_signal(signal.SIGKILL)
    # In parallel, so that no disk finishes its pending writes while another is being stopped.
    await asyncio.gather(*(asyncio.to_thread(disk.cut_power) for disk in disks))
    await asyncio.gather(*(replica.kill() for replica in replicas))
    results = await asyncio.gather(*(asyncio.to_thread(disk.restore_power) for disk in disks))
    return sum(results) == len(replicas)


class FaultInjector:
    def __init__(self, cluster: Cluster, seed: int, interval_s: float) -> None:
        self.cluster = cluster
        self._schedule_rng = random.Random(seed)
        self.rng = random.Random()
        self._interval_s = interval_s
        self.target = cluster.replicas[0]
        self._replicated_log_sizes = self.target.get_file_sizes("log")
        self._damaged_replicas: set[Replica] = set()
        self._operation_names: set[str] = set()
        self.skip_reasons: dict[str, str] = {}
        self.faults: dict[str, Fault] = {
            **{
                f"partition_{shape}": functools.partial(self._partition, shape)
                for shape in PARTITION_SHAPES
            },
            "partition_reset": self._flap_links,
            "slow_link": self._heal_over_slow_link,
            "clocks_ahead": functools.partial(self._shift_clocks, 1),
            "clocks_behind": functools.partial(self._shift_clocks, -1),
            "clocks_one_wrong": self._shift_one_clock,
            "kill": self._kill_replicas,
            "pause": self._pause_replica,
            "compact": self._compact_logs,
            "compact_and_kill": self._interrupt_compaction,
            "rebuild_index": self._rebuild_index,
            "delete_index": functools.partial(self._delete_data, "index"),
            "wipe_disk": functools.partial(self._delete_data, ""),
            "restore_old_disk": self._restore_old_disk,
            **{
                f"flip_{name}": functools.partial(self._flip_bit, name)
                for name in ("log", "rows", "index")
            },
            "read_error": self._fail_read,
            "power_loss": functools.partial(self._cycle_power, False, False),
            "power_loss_all": functools.partial(self._cycle_power, True, False),
            "power_loss_all_and_wipe": functools.partial(self._cycle_power, True, True),
        }
        if cluster.options.drops_tombstones:
            self.add_operations({"drop_tombstones": functools.partial(wait_for_drop, cluster)})
            # The downtime would appear to exceed the retention, so a cut-off region waits (R4).
            self.skip_reasons["clocks_ahead"] = "needs a longer tombstone retention"
        for name in self.faults:
            if (
                name.startswith(("power_loss", "read_error"))
                and not cluster.options.loop_disk_bytes
            ):
                self.skip_reasons[name] = "needs loop mounts"
        if cluster.options.replicas_per_region < 2:
            for name in ("restore_old_disk", "flip_log", "read_error"):
                self.skip_reasons[name] = "needs 2 replicas per region"
        if len(cluster.replicas) < 3:
            self.skip_reasons |= dict.fromkeys(("flip_log", "read_error"), "needs 3 replicas")
        if min(cluster.options.region_count, cluster.options.replicas_per_region) < 2:
            for name in ("slow_link", "clocks_ahead", "clocks_behind", "clocks_one_wrong"):
                self.skip_reasons[name] = "needs 2 x 2 replicas"

    def add_operations(self, operations: dict[str, Fault]) -> None:
        """An operation gets no random partition; it calls `run_disrupted` for its steps."""
        self.faults |= operations
        self._operation_names.update(operations)

    async def run_disrupted(self, step: Awaitable[Result], *participants: Replica) -> Result:
        """Overlaps `step` with a random fault, which mostly targets one of `participants`."""
        name = self.rng.choice([each for each in DISRUPTIONS if each not in self.skip_reasons])
        if name == "partition":
            name = f"partition_{self.rng.choice([*PARTITION_SHAPES, 'reset'])}"
        self.target = self.rng.choice([*participants * 2, self.rng.choice(self.cluster.replicas)])
        fault_delay_s = self.rng.choice([-0.5, -0.02, 0.003, 0.01, 0.03, 0.1, 0.3])
        print(f"{'':13}with {name}", flush=True)

        async def inject_fault() -> None:
            await asyncio.sleep(fault_delay_s)
            self.cluster.recorder.record_control("disruption", name=name, target=self.target.name)
            await self.faults[name]()

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(inject_fault())
            await asyncio.sleep(-fault_delay_s)
            return await step

    async def wait_for_repairs(self) -> None:
        """An audit reports a flipped bit until its repair. Other replicas get no time for one."""
        damaged = self._damaged_replicas.intersection(self.cluster.replicas)
        await asyncio.gather(*map(self.cluster.wait_for_scrub, damaged))
        self._damaged_replicas.clear()

    async def run_schedule(self, names: list[str] | None, duration_s: float) -> None:
        """Runs shuffles of `names`: one whole, then more until `duration_s` has passed."""
        names = self._select_faults(names or list(self.faults))
        rounds = (self._schedule_rng.sample(names, len(names)) for _ in itertools.count())
        start_time = time.monotonic()
        for index, name in enumerate(itertools.chain.from_iterable(rounds)):
            elapsed_s = time.monotonic() - start_time
            if index >= len(names) and elapsed_s >= duration_s:
                break
            print(f"{elapsed_s:7.1f} s  {name}", flush=True)
            self.cluster.recorder.record_control("plan", faults=[name])
            await self._run_fault(name)
        await self.wait_for_repairs()

    def _select_faults(self, names: list[str]) -> list[str]:
        selected = []
        for name in names:
            if name not in self.faults:
                raise ValueError(f"fault {name!r} is not one of {', '.join(self.faults)}")
            if reason := self.skip_reasons.get(name):
                print(f"SKIPPED fault {name}: {reason}")
            else:
                selected.append(name)
        if not selected:
            raise ValueError(f"none of the faults {names} can run")
        return selected

    async def _run_fault(self, name: str) -> None:
        # Reseeding keeps later faults independent of how many draws this one makes.
        self.rng.seed(self._schedule_rng.getrandbits(64))
        self.target = self.rng.choice(self.cluster.replicas)
        self._replicated_log_sizes = self.target.get_file_sizes("log")
        await self.sleep_interval()
        await self.cluster.wait_until_replicated()
        start = time.monotonic()
        allows_partition = (
            not name.startswith(SELF_CONTAINED_FAULTS) and name not in self._operation_names
        )
        with contextlib.ExitStack() as stack:
            if allows_partition and self.rng.random() < CONCURRENT_PARTITION_RATIO:
                links = self._draw_links(self.rng.choice(PARTITION_SHAPES))
                stack.enter_context(partition_links(self.cluster, links, self.rng.random() < 0.3))
                await self.sleep_interval()
            has_fired = await self.faults[name]()
            await self.sleep_interval()
        self.cluster.recorder.record_control(
            "fault", name=name, target=self.target.name, start=start, has_fired=has_fired
        )
        await self.cluster.wait_until_replicated()
        # A later wipe or rebuild would hide an orphan from the final audit.
        if self.target in set(self.cluster.replicas) - self._damaged_replicas:
            await self.cluster.record_audit(self.target)

    async def sleep_interval(self, minimum_s: float = 0.0) -> None:
        await asyncio.sleep(minimum_s + self.rng.uniform(0, 2 * self._interval_s))

    def _draw_links(self, shape: str) -> list[Link]:
        cluster = self.cluster
        region = cluster.get_region(self.target.region)
        if len(region) == len(cluster.replicas):
            region = self.rng.sample(region, len(region) // 2)
        if shape == "partial":
            pairs = [(a, b) for a, b in cluster.get_links() if a < b]
            pairs = self.rng.sample(pairs, max(1, len(pairs) // 2))
            return pairs + [(b, a) for a, b in pairs]
        if shape == "one_way":
            side = self.rng.choice([[self.target], region])
            names, end = {replica.name for replica in side}, self.rng.randrange(2)
            return [link for link in cluster.get_boundary_links(side) if link[end] in names]
        return cluster.get_boundary_links(region if shape == "region" else [self.target])

    async def _partition(self, shape: str) -> bool:
        blocked_count = self.cluster.network.get_blocked_count()
        with partition_links(self.cluster, self._draw_links(shape)):
            await self.sleep_interval(DETECTION_TIME_S)
        return self.cluster.network.get_blocked_count() > blocked_count

    async def _flap_links(self) -> bool:
        blocked_count = self.cluster.network.get_blocked_count()
        for shape in ("replica", "region", "partial"):
            with partition_links(self.cluster, self._draw_links(shape), is_reset=True):
                await self.sleep_interval(0.3)
            await asyncio.sleep(self.rng.uniform(0, 0.4))
        return self.cluster.network.get_blocked_count() > blocked_count

    async def _heal_over_slow_link(self) -> bool:
        """The link has twice the rate of the load, and 10 Mbit/s for a large batch."""
        cluster, network = self.cluster, self.cluster.network
        region = cluster.get_region(self.target.region)
        links = cluster.get_inbound_links(region)
        initial_bytes, start = network.get_forwarded_bytes(links), time.monotonic()
        await asyncio.sleep(0.5)
        load_rate = (network.get_forwarded_bytes(links) - initial_bytes) / (
            time.monotonic() - start
        )
        with network.limit_bandwidth(links, 2 * load_rate + SLOW_LINK_BYTES_PER_SECOND):
            with partition_links(cluster, cluster.get_boundary_links(region), is_reset=True):
                source = self.rng.choice([each for each in cluster.replicas if each not in region])
                await write_large_batch(cluster, source, 2 * SLOW_LINK_BYTES_PER_SECOND)
                await self.sleep_interval()
            await cluster.wait_until_replicated()
        return True

    async def _shift_clocks(self, sign: int) -> bool:
        """Restarts a cut-off region with wrong clocks, which it still has after the heal."""
        cluster, offset_s = self.cluster, sign * self.rng.choice(CLOCK_OFFSETS_S)
        region = cluster.get_region(self.target.region)
        await self.wait_for_repairs()
        with partition_links(cluster, cluster.get_boundary_links(region), is_reset=True):
            await cluster.restart_with_clocks(region, offset_s)
            has_fired = await measure_date_offset(cluster, self.target) / offset_s > 0.5
            await self.sleep_interval(1.0)
        await cluster.wait_until_replicated()
        await self.sleep_interval(1.0)
        await cluster.restart_with_clocks(region, 0)
        return has_fired

    async def _shift_one_clock(self) -> bool:
        """Restarts one replica with a wrong clock beside ready peers, which affects no order."""
        cluster, offset_s = (
            self.cluster,
            self.rng.choice([1, -1]) * self.rng.choice(CLOCK_OFFSETS_S),
        )
        await self.wait_for_repairs()
        await cluster.restart_with_clocks([self.target], offset_s)
        await wait_for_write(cluster, self.target)
        await self.sleep_interval(1.0)
        await cluster.wait_for_status(
            self.target,
            "wrong clock",
            lambda status: status["clock_offset_seconds"] / offset_s > 0.5,
        )
        await cluster.restart_with_clocks([self.target], 0)
        return True

    async def _kill_replicas(self) -> bool:
        replicas = self.cluster.replicas
        replicas = self.rng.sample(replicas, self.rng.randint(1, len(replicas) - 1))
        await asyncio.gather(*(replica.kill() for replica in replicas))
        await self.sleep_interval()
        for replica in replicas:
            await self.cluster.restart_replica(replica)
        await asyncio.sleep(self.rng.uniform(0, 0.3))
        await self.cluster.restart_replica(replicas[-1])  # Likely to interrupt its recovery.
        return True

    async def _pause_replica(self) -> bool:
        self.target.send_signal(signal.SIGSTOP)
        await self.sleep_interval(DETECTION_TIME_S)
        await self.cluster.resume_replica(self.target)
        return True

    async def _compact_logs(self) -> bool:
        """Does not wait for the end, so that compaction overlaps the next faults."""
        await asyncio.gather(*map(self.cluster.start_compaction, self.cluster.replicas))
        return True

    async def _interrupt_compaction(self) -> bool:
        await self.cluster.start_compaction(self.target)
        await asyncio.sleep(self.rng.uniform(0, self._interval_s))
        has_fired = await cut_power([self.target]) if self.target.disk else True
        await self.cluster.restart_replica(self.target)
        return has_fired

    async def _rebuild_index(self) -> bool:
        await self.cluster.post_until_accepted(self.target, "/v1/index/rebuild")
        return True

    async def _delete_data(self, subdirectory: str) -> bool:
        await self.cluster.restart_without_data(self.target, subdirectory)
        return True

    async def _restore_old_disk(self) -> bool:
        await self.target.kill()
        await self.target.save_copy()
        await self.cluster.restart_replica(self.target)
        await self.sleep_interval(1.0)
        await self.target.kill()
        await self.target.restore_copy()
        await self.cluster.restart_replica(self.target)
        return True

    async def _flip_bit(self, subdirectory: str) -> bool:
        self._damaged_replicas.add(self.target)
        should_restart = self.rng.random() < 0.5

        def try_flip() -> bool:
            # Damage to an entry that no other replica holds is outside the limits.
            is_log = subdirectory == "log"
            sizes = (
                self._replicated_log_sizes if is_log else self.target.get_file_sizes(subdirectory)
            )
            return self.target.flip_bit(sizes, self.rng)

        await self.cluster.wait_until(f"file in {subdirectory}/ of {self.target.name}", try_flip)
        if should_restart:
            await self.cluster.restart_replica(self.target)
        return True

    async def _fail_read(self) -> bool:
        await self.wait_for_repairs()
        self._damaged_replicas.add(self.target)

        async def try_injecting() -> bool:
            sizes = self._replicated_log_sizes
            if subdirectory := self.rng.choice([None, None, "rows", "index"]):
                sizes = self.target.get_file_sizes(subdirectory)
            # A write to the block would fail too, so it is not the one that the log is filling.
            if not (paths := [path for path, size in sizes.items() if size > 2 * BLOCK_BYTES]):
                return False
            path, should_restart = self.rng.choice(paths), self.rng.random() < 0.5
            offset = self.rng.randrange(sizes[path] - 2 * BLOCK_BYTES)
            return await inject_read_error(self.cluster, self.target, path, offset, should_restart)

        await self.cluster.wait_until(f"read error on {self.target.name}", try_injecting)
        return True

    async def _cycle_power(self, affects_all: bool, should_wipe: bool) -> bool:
        replicas = self.cluster.replicas if affects_all else [self.target]
        has_dropped_data = await cut_power(replicas)
        if should_wipe:
            # An acknowledged write now survives only if both of its copies were synced.
            await self.target.delete_data()
        for replica in replicas:
            await self.cluster.restart_replica(replica)
        return has_dropped_data
