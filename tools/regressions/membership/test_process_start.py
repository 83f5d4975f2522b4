"""A replica starts without privileges, and stops during its recovery as a container's PID 1."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from tools.regressions.failing_reads import build_read_fault_prefix
from tools.regressions.support import ApiClient, poll_until, run_cluster


def require_command_prefix(*prefix):
    if (result := subprocess.run([*prefix, "true"], capture_output=True, text=True)).returncode:
        pytest.skip(result.stderr)
    return list(prefix)


async def test_replica_starts_below_unreadable_parent_directory(tmp_path):
    # Without these capabilities, file modes apply to root too.
    prefix = require_command_prefix(
        "setpriv", "--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search"
    )
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica = cluster.replicas[0]
        replica.data_directory.parent.chmod(0o100)
        cluster.exit_stack.callback(replica.data_directory.parent.chmod, 0o700)
        replica.command_prefix = prefix
        await cluster.restart_replica(replica)

        async def has_exited_or_answered():
            return replica.get_process().poll() is not None or await cluster.fetch_status(replica)

        assert await poll_until(has_exited_or_answered, cluster.options.timeout_s)
        assert replica.get_process().poll() is None, replica.output_path.read_text()[-80:]


async def test_pid_1_stops_at_sigterm_during_recovery(tmp_path, wait_for_promise):
    prefix = require_command_prefix("unshare", "--pid", "--kill-child")
    async with run_cluster(tmp_path, replicas_per_region=2) as cluster:
        replica, fault_path = cluster.replicas[0], tmp_path / "fault"
        await ApiClient(cluster).put_memory(replica, "drink", "tea")
        # The recovery repeats its first read while that fails with ENOMEM.
        replica.command_prefix = prefix + build_read_fault_prefix(fault_path, "ENOMEM")
        fault_path.touch()
        await cluster.restart_replica(replica)
        await cluster.wait_until("read of the recovery", fault_path.read_bytes)
        parent = replica.get_process()
        child_id = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())
        os.kill(child_id, signal.SIGTERM)
        fault_path.unlink()

        async def assert_process_has_exited():
            assert parent.poll() is not None

        await wait_for_promise(assert_process_has_exited)
