"""Makes one block of a replica's file unreadable."""

import contextlib
import errno
import os
from pathlib import Path

from tools.harness.cluster import Cluster
from tools.harness.replica import Replica


async def inject_read_error(
    cluster: Cluster, replica: Replica, path: Path, offset: int, should_restart: bool
) -> bool:
    """Returns when the replica no longer uses the block, or False if `path` no longer has it.

    A disk remaps a bad sector at its next write, so the block is usable again from then on.
    """
    assert replica.disk is not None
    with contextlib.ExitStack() as stack:
        # The pause keeps the file from being removed, and its pages from being read, meanwhile.
        with replica.pause_process():
            if not path.exists() or path.stat().st_size <= offset:
                return False
            is_in_use = stack.enter_context(replica.disk.fail_block(path, offset))
            if not is_unreadable(path, offset):
                raise RuntimeError(f"offset {offset} of {path} is still readable")
        file_name = str(path.relative_to(replica.data_directory))
        cluster.recorder.record_control(
            "read_error", replica=replica.name, file=file_name, offset=offset
        )
        if should_restart:
            await cluster.restart_replica(replica)
        await cluster.wait_until(
            f"repair of {file_name} on {replica.name}", lambda: not is_in_use()
        )
    return True


def is_unreadable(path: Path, offset: int) -> bool:
    with path.open("rb") as file:
        try:
            os.pread(file.fileno(), 1, offset)
        except OSError as error:
            return error.errno == errno.EIO
    return False
