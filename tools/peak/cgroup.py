"""Memory limits through Linux control groups."""

import contextlib
import functools
import os
from collections.abc import Iterator
from pathlib import Path

MOUNT_DIRECTORY = Path("/sys/fs/cgroup")


@functools.cache
def prepare_parent_group() -> tuple[Path, str]:
    """Returns the group in which this process has started, and the name of a child's limit."""
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    paths = {line.split(":")[1]: line.split(":/", 1)[1] for line in lines}
    if "memory" in paths:
        parent, limit_name = MOUNT_DIRECTORY / "memory" / paths["memory"], "memory.limit_in_bytes"
    else:
        parent, limit_name = MOUNT_DIRECTORY / paths[""], "memory.max"
        # In version 2, a group whose children have controllers may hold no process itself.
        (parent / "supervisor").mkdir(exist_ok=True)
        (parent / "supervisor/cgroup.procs").write_text(str(os.getpid()))
        (parent / "cgroup.subtree_control").write_text("+memory")
    return parent, limit_name


@contextlib.contextmanager
def create_memory_cgroup(name: str, limit_mb: int) -> Iterator[Path]:
    """Yields a child of this process's group. Its limit includes the page cache."""
    parent, limit_name = prepare_parent_group()
    group = parent / f"recallstore-{os.getpid()}-{name}"
    group.mkdir()
    try:
        (group / limit_name).write_text(str(limit_mb << 20))
        yield group
    finally:
        group.rmdir()
