"""Runs the compiled Node tests and the packed package against real clusters of two shards.

`npm run check` compiles the tests, and `scripts/test typescript` does both.
"""

import contextlib
import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from clients.python.tests.proxies import start_balancer
from tools.harness.local_cluster import start_cluster

PACKAGE = Path(__file__).parents[1]
ROOT = PACKAGE.parents[1]


@contextlib.contextmanager
def start_environment(directory, replicas_per_region=3, boundaries=("m",)):
    """Yields the environment variables of a new cluster behind nginx."""
    with (
        start_cluster(
            directory / "cluster", 1, replicas_per_region, dimension=384, boundaries=boundaries
        ) as cluster,
        start_balancer(directory, cluster.urls.values(), "/memory/") as balancer_url,
    ):
        description = {
            "apiKey": cluster.read_key(),
            "urls": dict(sorted(cluster.urls.items())),
            "processIds": cluster.process_ids,
            "balancerUrl": balancer_url,
        }
        yield {
            **os.environ,
            **cluster.build_environment([balancer_url]),
            "RECALLSTORE_TEST_CLUSTER": json.dumps(description),
        }


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    with start_environment(tmp_path_factory.mktemp("shared")) as environment:
        yield environment


def run_node_tests(name, environment):
    command = ["node", "--test-reporter=spec", PACKAGE / f"build/{name}.test.js"]
    subprocess.run(command, env=environment, check=True, timeout=600)


@pytest.mark.parametrize("name", ["methods", "sessions", "retries"])
def test_client(name, environment):
    run_node_tests(name, environment)


def test_client_with_failing_replicas(tmp_path):
    with start_environment(tmp_path) as environment:
        run_node_tests("faults", environment)


def test_client_during_a_split(tmp_path):
    with start_environment(tmp_path, replicas_per_region=4, boundaries=()) as environment:
        run_node_tests("splits", environment)


def test_packed_package_runs_the_documented_example(environment, tmp_path):
    def run_command(*command):
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    # The script `prepack` would rewrite the files that the other tests import.
    run_command("npm", "pack", "--ignore-scripts", PACKAGE)
    (archive,) = tmp_path.glob("*.tgz")
    (tmp_path / "package.json").write_text('{"type": "module"}')
    run_command("npm", "install", "--offline", "--no-audit", archive)
    example = re.search(r"```ts\n(.*?)```", (ROOT / "docs/typescript.md").read_text(), re.DOTALL)
    (tmp_path / "example.ts").write_text(example[1])
    run_command(PACKAGE / "node_modules/.bin/tsc", "--strict", "--module", "nodenext", "example.ts")

    assert "Prefers green tea" in run_command("node", "example.js")
    version = re.search(r"^## (.*)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)[1]
    assert archive.name == f"recallstore-{version}.tgz"
