"""Port ranges that concurrent tests, also in other processes, do not share."""

import contextlib
import fcntl
import functools
import os
import random
import socket
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tools.harness.network import LOOPBACK

# The Rust tests have other locks, and take the ports below this one.
MIN_PORT = 11_264
# Linux defaults to 32,768, but some machines start their range here.
MIN_EPHEMERAL_PORT = 16_384
MAX_ATTEMPT_COUNT = 10_000

# File locks do not exclude their own process, so this set does.
_reserved_ports: set[int] = set()


@functools.cache
def open_port_locks() -> int:
    """Returns the file in which a process reserves a port by locking the byte at that offset."""
    path = Path(tempfile.gettempdir()) / f"recallstore-blackbox-ports-{os.getuid()}.lock"
    return os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)


def find_free_ports(port_count: int) -> int:
    """Reserves `port_count` consecutive ports until the process exits, and returns the first.

    They are below the ephemeral range, so no connection takes the port of a stopped replica.
    """
    for _ in range(MAX_ATTEMPT_COUNT):
        base_port = random.randrange(MIN_PORT, MIN_EPHEMERAL_PORT - port_count)
        ports = range(base_port, base_port + port_count)
        if _reserved_ports.intersection(ports):
            continue
        try:
            fcntl.lockf(open_port_locks(), fcntl.LOCK_EX | fcntl.LOCK_NB, port_count, base_port)
        except OSError:
            continue
        _reserved_ports.update(ports)
        # The lock comes first, because this probe would otherwise occupy the port of another
        # process's replica while that one starts.
        try:
            for port in ports:
                socket.create_server((LOOPBACK, port)).close()
        except OSError:
            release_ports(base_port, port_count)
        else:
            return base_port
    raise RuntimeError(f"no range of {port_count} ports from {MIN_PORT} on is free")


def release_ports(base_port: int, port_count: int) -> None:
    fcntl.lockf(open_port_locks(), fcntl.LOCK_UN, port_count, base_port)
    _reserved_ports.difference_update(range(base_port, base_port + port_count))


@contextlib.contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Like `find_free_ports`, but releases the ports on exit."""
    base_port = find_free_ports(port_count)
    try:
        yield base_port
    finally:
        release_ports(base_port, port_count)
