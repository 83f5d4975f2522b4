"""Measures what expiring memories cost: in reads, while idle, and when they are deleted.

python -m tools.search.measure_expiry --binary target/release/recallstore DIRECTORY
"""

import argparse
import asyncio
import statistics
import time
from collections.abc import Callable, Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path

from tools.harness.cluster import Cluster, ClusterOptions, start_cluster
from tools.harness.recording import Json

BATCH_SIZE = 1000
FAR_FUTURE = datetime(2100, 1, 1, tzinfo=UTC)
QUERIES: dict[str, tuple[str, Json]] = {
    "vector search": ("search", {"text": "note 17 on tea"}),
    "keyword search": ("search", {"keywords": "17 tea"}),
    "count": ("count", {}),
    "newest 100": ("list", {"order": "newest"}),
}


def read_cpu_seconds(cluster: Cluster) -> float:
    """Returns the sum over the present threads of all replicas."""
    directories = (Path(f"/proc/{each.get_process().pid}/task") for each in cluster.replicas)
    paths = (path for directory in directories for path in directory.glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


async def post_json(cluster: Cluster, assistant: str, path: str, body: Json) -> Json:
    target = f"/v1/assistants/{assistant}/{path}"
    return await cluster.send_until_accepted(cluster.replicas[0], "POST", target, body)


async def write_memories(
    cluster: Cluster, assistants: Iterable[str], get_expiry: Callable[[int], datetime | None]
) -> None:
    """Writes one batch to each element of `assistants`."""
    semaphore = asyncio.Semaphore(4)

    def build_put(index: int) -> Json:
        expires_at = get_expiry(index)
        fields = {"op": "put", "id": f"m{index}", "text": f"note {index % 9973} on tea {index}"}
        return fields | {"expires_at": expires_at and expires_at.isoformat()}

    async def write_batch(number: int, assistant: str) -> None:
        async with semaphore:
            puts = list(map(build_put, range(number * BATCH_SIZE, (number + 1) * BATCH_SIZE)))
            await post_json(cluster, assistant, "batch", {"operations": puts})

    await asyncio.gather(*(write_batch(*each) for each in enumerate(assistants)))
    await cluster.wait_until_replicated()


async def measure_idle_cpu(cluster: Cluster) -> float:
    """Waits until the merges have ended, and returns the CPU seconds in a second."""
    previous = float("inf")
    while True:
        start = read_cpu_seconds(cluster)
        await asyncio.sleep(3)
        if 0.8 * previous < (current := (read_cpu_seconds(cluster) - start) / 3) < 0.2:
            return current
        previous = current


async def print_read_costs(cluster: Cluster, assistants: list[str]) -> None:
    for name, (path, body) in QUERIES.items():
        samples: dict[str, list[float]] = {assistant: [] for assistant in assistants}
        for assistant in assistants * 7:
            start = read_cpu_seconds(cluster)
            for _ in range(5):
                await post_json(cluster, assistant, path, body)
            samples[assistant].append((read_cpu_seconds(cluster) - start) * 1000 / 5)
        medians = (f"{key} {statistics.median(values):.1f}" for key, values in samples.items())
        print(f"{name}, CPU ms: {', '.join(medians)}", flush=True)


async def wait_for_deletes(cluster: Cluster, assistant: str, memory_id: str) -> None:
    """Waits for the delete of the memory that expires last."""
    path = f"/v1/assistants/{assistant}/memories/{memory_id}/trace"

    async def is_deleted() -> bool:
        trace = await cluster.send_until_accepted(cluster.replicas[-1], "GET", path)
        return bool(trace["current"]["op"] == "delete")

    await cluster.wait_until(f"delete of {memory_id}", is_deleted)


async def print_delete_cost(cluster: Cluster, label: str, assistant: str, last_index: int) -> None:
    start, start_cpu = time.monotonic(), read_cpu_seconds(cluster)
    await wait_for_deletes(cluster, assistant, f"m{last_index}")
    elapsed_s, cpu_s = time.monotonic() - start, read_cpu_seconds(cluster) - start_cpu
    print(f"deleting {label}: {elapsed_s:.1f} s, {cpu_s:.2f} CPU s on all replicas", flush=True)


async def run_measurements(binary: Path, directory: Path, batch_count: int) -> None:
    options = ClusterOptions(binary, replicas_per_region=3, dimension=64, timeout_s=900)
    memory_count, past = batch_count * BATCH_SIZE, datetime.now(UTC) - timedelta(days=1)

    def compute_time(start: datetime, index: int) -> datetime:
        return start + timedelta(microseconds=index)

    async with start_cluster(directory, options) as cluster:
        await write_memories(cluster, ["permanent"] * batch_count, lambda _: None)
        print(f"idle without expiry: {await measure_idle_cpu(cluster):.3f} cores")
        await write_memories(
            cluster, ["expiring"] * batch_count, lambda index: compute_time(FAR_FUTURE, index)
        )
        print(f"idle with {memory_count} expiring: {await measure_idle_cpu(cluster):.3f} cores")
        await write_memories(cluster, ["few"], lambda index: past if index < 10 else None)
        await print_delete_cost(cluster, "10", "few", 9)
        # An absent member prevents the deletes.
        absent = cluster.replicas.pop()
        await absent.kill()
        await write_memories(
            cluster,
            ["half-expired"] * batch_count,
            lambda index: compute_time(past if index % 2 else FAR_FUTURE, index),
        )
        users = [f"user{index}" for index in range(batch_count // 2)]
        await write_memories(cluster, users, lambda index: compute_time(past, memory_count + index))
        print(f"idle with {memory_count} expired: {await measure_idle_cpu(cluster):.3f} cores")
        await print_read_costs(cluster, ["permanent", "expiring", "half-expired"])
        cluster.replicas.append(absent)
        absent.start()
        await cluster.wait_until_ready(absent)
        await print_delete_cost(cluster, str(memory_count), users[-1], len(users) * BATCH_SIZE - 1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/recallstore"))
    parser.add_argument("--memories", type=int, default=1_000_000)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    batch_count = max(2, arguments.memories // BATCH_SIZE)
    asyncio.run(run_measurements(arguments.binary.resolve(), arguments.directory, batch_count))
