"""Corrupts every copy of log entries, and follows the runbook for lost entries."""

import contextlib
import os

from tools.harness.recording import is_covered
from tools.regressions.support import ApiClient, kill_replicas, poll_until, run_cli


async def list_losses(cluster, replica):
    """Returns None if `replica` refuses the request."""
    return (await ApiClient(cluster).send_once(replica, "GET", "/v1/losses")).body.get("losses")


def corrupt_entries(replicas, *texts):
    """Flips a bit of each of `texts` in the logs of stopped or paused replicas."""
    for replica in replicas:
        for text in texts:
            for path, offset in replica.find_in_log(text.encode()):
                replica.flip_bit_at(path, offset)


def corrupt_headers(replicas, text):
    """Makes the operation and the lengths illegible in the header before each `text`."""
    for replica in replicas:
        for path, offset in replica.find_in_log(text.encode()):
            content = path.read_bytes()
            # The cluster id follows the magic number of a file, and the checksum of an entry.
            cluster_id = content[8:16]
            start = content.rindex(cluster_id, 0, offset) + len(cluster_id)
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), b"\xff" * 20, start)


async def wait_for_loss(cluster):
    """Waits until every replica reports a loss, has no pending repair, and serves."""
    for replica in cluster.replicas:
        await cluster.wait_for_status(
            replica,
            "declared loss",
            lambda status: (
                status["lost_entry_count"] and not status["counters"]["damage_pending_count"]
            ),
        )
    await cluster.wait_until_replicated()
    await cluster.wait_until_connected()


async def lose_entries_with_rows(cluster, *texts):
    """Corrupts running replicas, whose rows still identify the entries."""

    async def has_loss():
        # A concurrent compaction can replace a corrupt segment by an intact copy.
        with contextlib.ExitStack() as stack:
            for replica in cluster.replicas:
                stack.enter_context(replica.pause_process())
            corrupt_entries(cluster.replicas, *texts)
        for replica in cluster.replicas:
            await ApiClient(cluster).send_once(replica, "POST", "/v1/audit")
        return await poll_until(lambda: list_losses(cluster, cluster.replicas[0]), 3)

    await cluster.wait_until_replicated()
    await cluster.wait_until("declared loss", has_loss)
    await wait_for_loss(cluster)


async def lose_unflushed_entry(cluster, text):
    """Restarts all replicas with the entry corrupt, so that none can derive its row."""
    await cluster.wait_until_replicated()
    await kill_replicas(cluster.replicas)
    corrupt_entries(cluster.replicas, text)
    for replica in cluster.replicas:
        replica.start()
    await wait_for_loss(cluster)


async def create_backup(cluster):
    path = cluster.directory / "cluster.backup"
    await cluster.wait_until_replicated()
    await cluster.run_until_success(cluster.replicas[0], "backup", "create", path)
    return path


async def restore_replica(cluster, replica, backup_path):
    """Leaves `replica` stopped."""
    await replica.kill()
    await replica.delete_data()
    arguments = ("restore", "replica", backup_path, "--config", replica.config_path)
    result = await run_cli(cluster, None, *arguments)
    assert result.returncode == 0, result.stderr


async def recover_lost_entries(cluster, replica, backup_path):
    """Restores `replica`, and returns as soon as it has recovered all lost entries locally."""
    await restore_replica(cluster, replica, backup_path)
    target = (await cluster.wait_until_ready(cluster.replicas[0]))["watermark"]
    replica.start()
    await cluster.wait_for_status(
        replica,
        "recovery of the lost entries",
        lambda status: is_covered(target, status["watermark"]) and not status["lost_entry_count"],
    )


async def accept_losses(cluster, replica):
    if losses := (await ApiClient(cluster).send_until_ok(replica, "GET", "/v1/losses"))["losses"]:
        body = {"ids": [loss["id"] for loss in losses]}
        await ApiClient(cluster).send_until_final(replica, "POST", "/v1/losses/accept", body)
