"""Checks how replicas report a disk that stays full, and an entry without an intact copy."""

from collections.abc import Iterator

from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.blackbox.checks.ordering import verify_watermark

STALE_READ_LIMIT_S = 10


def check_stalled_replicas(history: TenantHistory) -> Iterator[str]:
    """A replica that cannot apply what its connected peers offered at `start` stops answering."""
    for stall in history.cluster.events["stall"]:
        offered = history.origins.encode_watermark(stall["watermark"])
        deadline = min(stall["unready_time"] or stall["time"], stall["start"] + STALE_READ_LIMIT_S)
        for read in history.reads:
            if read.replica == stall["replica"] and deadline < read.start < stall["time"]:
                yield from verify_watermark(history, read, offered)


def check_stall_readiness(history: ClusterHistory) -> Iterator[str]:
    for stall in history.events["stall"]:
        if not stall["unready_time"]:
            yield "{replica} passes /readyz at {time:.3f}, stalled since {start:.3f}".format(
                **stall
            )


def check_loss_reports(history: ClusterHistory) -> Iterator[str]:
    """The list, the status and the audit report exactly the destroyed entries until accepted."""
    for report in history.events["loss_report"]:
        expected = [tuple(each) for each in report["unaccepted_entry_ids"]]
        listed = [
            (loss["origin"], sequence)
            for loss in report["losses"]
            for sequence in range(loss["first_sequence"], loss["last_sequence"] + 1)
        ]
        actual = listed, report["lost_entry_count"], report["audit"]["ok"]
        if actual != (expected, len(expected), not expected):
            yield f"{report['replica']} reports {report}, expected the losses {expected}"
