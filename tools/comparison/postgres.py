"""Starts a PostgreSQL primary and its hot standbys."""

import os
import shutil
import signal
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from tools.comparison.processes import HOST, Nodes, find_free_ports
from tools.comparison.settings import select_settings

SETTINGS = [
    f"listen_addresses={HOST}",
    "unix_socket_directories=",
    "synchronous_standby_names=node1",
    "max_wal_senders=100",
    "async.fsync=off",
    "shared_buffers=2GB",
    "work_mem=64MB",
    "maintenance_work_mem=1GB",
    # No checkpoint, and so no full-page write, falls into a run.
    "max_wal_size=32GB",
    "checkpoint_timeout=1h",
    # Without it, replay and searches conflict over removed rows.
    "hot_standby_feedback=on",
    "plan_cache_mode=force_generic_plan",
    "enable_seqscan=off",
    "enable_bitmapscan=off",
    "jit=off",
    "max_parallel_workers_per_gather=0",
    "track_activities=off",
    "update_process_title=off",
    "io_method=sync",
]


def start_cluster(
    exit_stack: ExitStack, directory: Path, node_count: int, settings: Sequence[str]
) -> Nodes:
    # PostgreSQL refuses to run as root. SIGQUIT skips the shutdown checkpoint.
    user = "nobody" if os.geteuid() == 0 else None
    nodes = Nodes(exit_stack, directory, signal.SIGQUIT, user)
    if user:
        shutil.chown(directory, user)
    initdb_options = ["--username=postgres", "--auth=trust", "--locale=C", "--encoding=UTF8"]
    nodes.run_command(["initdb", *initdb_options, "--no-data-checksums", "--no-sync", "node0"])
    for index in range(1, node_count):
        # A copy of a stopped primary is a valid base backup.
        nodes.run_command(["cp", "-Rp", "node0", f"node{index}"])
        nodes.run_command(["touch", f"node{index}/standby.signal"])
    ports = find_free_ports(node_count)
    primary = f"host={HOST} port={ports[0]} user=postgres"
    for index, port in enumerate(ports):
        identity = [f"port={port}", f"cluster_name=node{index}", f"primary_conninfo={primary}"]
        selected = select_settings([*SETTINGS, *identity, *settings], index)
        options = [f"--{name}={value}" for name, value in selected.items()]
        nodes.start_node(["postgres", "-D", f"node{index}", *options], port)
        nodes.wait_for_output(["psql", f"{primary} port={port}", "-XAtc", "SELECT 1"], "1", 1)
    query = "SELECT state FROM pg_stat_replication"
    nodes.wait_for_output(["psql", primary, "-XAtc", query], "streaming", node_count - 1)
    return nodes
