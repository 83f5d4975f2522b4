"""Starts a Redis primary and its replicas."""

import signal
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from tools.comparison.processes import HOST, Nodes, find_free_ports
from tools.comparison.settings import select_settings

SETTINGS = [
    f"bind={HOST}",
    "appendonly=yes",
    "appendfsync=always",
    "async.appendonly=no",
    # No snapshot or log rewrite falls into a run.
    "save=",
    "auto-aof-rewrite-percentage=0",
    # Otherwise each search creates a thread.
    "vset-force-single-threaded-execution=yes",
    "latency-tracking=no",
    "repl-diskless-sync-delay=0",
    "client-output-buffer-limit=replica 0 0 0",
]


def start_cluster(
    exit_stack: ExitStack, directory: Path, node_count: int, settings: Sequence[str]
) -> Nodes:
    nodes = Nodes(exit_stack, directory, signal.SIGKILL)
    ports = find_free_ports(node_count)
    for index, port in enumerate(ports):
        (directory / f"node{index}").mkdir()
        command = ["redis-server", "--port", str(port), "--dir", f"node{index}"]
        for name, value in select_settings([*SETTINGS, *settings], index).items():
            command += [f"--{name}", value]
        if index > 0:
            command += ["--replicaof", HOST, str(ports[0])]
        nodes.start_node(command, port)
        expected_status = "master_link_status:up" if index > 0 else "role:master"
        status_command = ["redis-cli", "-h", HOST, "-p", str(port), "INFO", "replication"]
        nodes.wait_for_output(status_command, expected_status, 1)
    return nodes
