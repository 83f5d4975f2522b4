"""Memory limits through Linux control groups."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

MOUNT_DIRECTORY = Path("/sys/fs/cgroup")


@contextlib.contextmanager
def create_memory_cgroup(limit_mb: int) -> Iterator[Path]:
    """Yields a child of this process's group. Its limit includes the page cache."""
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
    group = parent / f"recallstore-{os.getpid()}"
    group.mkdir()
    try:
        (group / limit_name).write_text(str(limit_mb << 20))
        yield group
    finally:
        group.rmdir()
