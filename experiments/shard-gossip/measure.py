"""Measures the idle cost of a replica, and how fast key changes reach all shards.

Usage: measure.py BINARY DIRECTORY BASE_PORT SHARDSxREGIONSxREPLICAS ...
The clusters run at the same time, so that they share the machine's noise.
"""

import http.client
import json
import shutil
import signal
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

IDLE_SECONDS = 30
# Connections between shards close after 60 s without a call.
SETTLE_SECONDS = 65
# With more shards on one machine, the pushes measure only its overload.
MAX_PUSH_SHARD_COUNT = 16


class Cluster:
    def __init__(self, binary: str, root: Path, base_port: int, shape: str) -> None:
        self.shape, self.directory = shape, root / shape
        self.shard_count, region_count, replica_count = map(int, shape.split("x"))
        options = f"--shards {self.shard_count} --regions {region_count} --base-port {base_port}"
        options += f" --replicas-per-region {replica_count} --dir {self.directory}"
        subprocess.run(
            [binary, "cluster", "init", *options.split()], check=True, capture_output=True
        )
        self.admin_key = (self.directory / "admin.key").read_text().strip()
        self.ports, self.processes = [], []
        for region in range(1, region_count + 1):
            for number in range(1, self.shard_count * replica_count + 1):
                config = self.directory / f"r{region}-{number}/replica.toml"
                tuning = "\n[tuning]\nmemory_budget_mb = 64\nworker_threads = 1\n"
                config.write_text(config.read_text() + tuning)
                with config.with_name("serve.log").open("w") as log:
                    command = [binary, "serve", "--config", str(config)]
                    self.processes.append(subprocess.Popen(command, stderr=log))
                self.ports.append(base_port + 2 * len(self.ports))

    def send_request(self, port: int, path: str, body: Any = None, key: str = "") -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", port)
        headers = {"Authorization": f"Bearer {key or self.admin_key}"}
        connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        response = connection.getresponse()
        return {**json.load(response), "status": response.status}

    def sum_cpu_nanoseconds(self) -> int:
        directories = (Path(f"/proc/{process.pid}/task") for process in self.processes)
        paths = (path for directory in directories for path in directory.glob("*/schedstat"))
        return sum(int(path.read_text().split()[0]) for path in paths)

    def describe_resources(self) -> str:
        directory = Path(f"/proc/{self.processes[0].pid}")
        lines = (directory / "status").read_text().splitlines()
        memory = next(line for line in lines if line.startswith("RssAnon")).split()[1]
        return f"{len(list((directory / 'fd').iterdir()))} descriptors, {memory} KB"

    def create_key(self, index: int) -> tuple[float, Any]:
        start, port = time.monotonic(), self.ports[index % len(self.ports)]
        receipt = self.send_request(port, "/v1/keys", {"role": "read"})
        return time.monotonic() - start, receipt

    def measure_pushes(self, key_count: int, client_count: int) -> None:
        start = time.monotonic()
        with ThreadPoolExecutor(client_count) as pool:
            results = list(pool.map(self.create_key, range(key_count)))
        rate = key_count / (time.monotonic() - start)
        latencies = sorted(1000 * seconds for seconds, _ in results)
        pending_count = sum(receipt.get("pending_shards") != [] for _, receipt in results)
        print(
            f"{self.shape}: {client_count} clients create {rate:.0f} keys/s, median "
            f"{statistics.median(latencies):.0f} ms, slowest {latencies[-1]:.0f} ms, "
            f"{pending_count} of {key_count} failed or pending"
        )

    def measure_missed_revocation(self) -> None:
        """Pauses all other shards during the push, for so long that it fails."""
        key = self.create_key(0)[1]
        others = [each for index, each in enumerate(self.processes) if index % self.shard_count]
        for process in others:
            process.send_signal(signal.SIGSTOP)
        self.send_request(self.ports[0], f"/v1/keys/{key['id']}/revoke", {"id": key["id"]})
        time.sleep(15)
        for process in others:
            process.send_signal(signal.SIGCONT)
        start, remaining, accepting = time.monotonic(), set(self.ports), set()
        while remaining:
            statuses = {
                port: self.send_request(port, "/v1/shards", key=key["key"])["status"]
                for port in remaining
            }
            accepting |= {port for port, status in statuses.items() if status == 200}
            remaining = {port for port, status in statuses.items() if status != 401}
        seconds = time.monotonic() - start
        print(f"{self.shape}: revoked after {seconds:.1f} s, {len(accepting)} accepted it before")


def main() -> None:
    binary, root, port, *shapes = sys.argv[1:]
    clusters: list[Cluster] = []
    try:
        for shape in shapes:
            base_port = int(port) + 2 * sum(len(each.ports) for each in clusters)
            clusters.append(Cluster(binary, Path(root), base_port, shape))
        time.sleep(SETTLE_SECONDS)
        for _ in range(3):
            before = [cluster.sum_cpu_nanoseconds() for cluster in clusters]
            time.sleep(IDLE_SECONDS)
            for cluster, start in zip(clusters, before, strict=True):
                seconds = (cluster.sum_cpu_nanoseconds() - start) / 1e9 / len(cluster.ports)
                share = f"{100 * seconds / IDLE_SECONDS:.2f}% of a core"
                print(f"{cluster.shape}: {share}, {cluster.describe_resources()}", flush=True)
        for cluster in (each for each in clusters if each.shard_count <= MAX_PUSH_SHARD_COUNT):
            cluster.measure_pushes(20, 1)
            cluster.measure_pushes(1000, 32)
            cluster.measure_missed_revocation()
    finally:
        for cluster in clusters:
            for process in cluster.processes:
                process.kill()
                process.wait()
            shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
