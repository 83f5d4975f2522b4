"""A real cluster under `recallstore cluster up`."""

import contextlib
import json
import re
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from tools.harness.binary import get_binary
from tools.harness.ports import find_free_ports
from tools.harness.recording import Json

BINARY = str(get_binary())
# LangChain's standard suite uses this dimension.
DIMENSION = 6


@dataclass
class LocalCluster:
    directory: Path
    urls: dict[str, str]
    process_ids: dict[str, int]

    def read_key(self) -> str:
        return (self.directory / "admin.key").read_text()

    def run_command(self, *arguments: str | Path, urls: Iterable[str] | None = None) -> str:
        """Runs the CLI against `urls`, by default those of the replicas, and returns its output."""
        environment = self.build_environment(urls or self.urls.values())
        return subprocess.check_output([BINARY, *arguments], env=environment, text=True)

    def split_shard(self, shard_id: str, boundary: str) -> Json:
        """Returns the plan once the split is complete."""
        options = [f"--dir={self.directory}", f"--at={boundary}", "--wait", "--json"]
        command = [BINARY, "shard", "split", shard_id, *options]
        # The members of a loaded machine can be briefly unreachable, which refuses a split.
        while True:
            result = subprocess.run(command, capture_output=True, text=True, timeout=120)
            if "are unreachable or not ready" not in result.stderr:
                assert result.returncode == 0, result.stderr
                return dict(json.loads(result.stdout))

    def build_environment(self, urls: Iterable[str]) -> dict[str, str]:
        return {"RECALLSTORE_URL": ",".join(urls), "RECALLSTORE_API_KEY": self.read_key().strip()}


@contextlib.contextmanager
def start_cluster(
    directory: Path,
    regions: int = 1,
    replicas_per_region: int = 2,
    dimension: int = DIMENSION,
    scheme: str = "http",
    boundaries: Sequence[str] = (),
) -> Iterator[LocalCluster]:
    """Each of `boundaries` starts a further shard."""
    replica_count = regions * replicas_per_region * (len(boundaries) + 1)
    options = [
        f"--dir={directory}",
        f"--regions={regions}",
        f"--replicas-per-region={replicas_per_region}",
        f"--dimension={dimension}",
        f"--base-port={find_free_ports(2 * replica_count)}",
        *(f"--split-at={boundary}" for boundary in boundaries),
    ]
    subprocess.run([BINARY, "cluster", "init", *options], check=True, stdout=subprocess.DEVNULL)
    for path in [*directory.glob("*/replica.toml"), *directory.glob("*/replica.shards")]:
        path.write_text(path.read_text().replace("http://", f"{scheme}://"))
    command = [BINARY, "cluster", "up", f"--dir={directory}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        try:
            cluster = LocalCluster(directory, {}, {})
            while "The cluster is ready" not in (line := process.stdout.readline()):
                assert line, "`cluster up` exited"
                if match := re.match(r"\s*(r\d+-\d+)\s+(http\S+)\s+(\d+)", line):
                    cluster.urls[match[1]] = match[2]
                    cluster.process_ids[match[1]] = int(match[3])
            yield cluster
        finally:
            process.terminate()
