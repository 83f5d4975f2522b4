"""The counts that explain a range of time: attempts, system calls, traffic and memory."""

import collections
import statistics
from typing import Any

from tools.peak.replica_figures import sum_rates, sum_values
from tools.peak.sampler import Sample

# A commit writes its frames, and then the file of synced sequences.
WRITE_CALLS_PER_COMMIT = 2
UNCOUNTED_PARTS = ("other", "allocator")


def format_spread(values: list[float], precision: int) -> str:
    figures = (min(values), statistics.median(values), max(values)) if values else ()
    return " / ".join(f"{figure:,.{precision}f}" for figure in figures) or "no samples"


def format_attempts(generators: list[dict[str, Any]], window: range) -> dict[str, str]:
    counts: collections.Counter[str] = collections.Counter()
    for report in generators:
        for name, increases in report.get("attempts", {}).items():
            counts[name] += sum(increases[window.start : window.stop])
    call_count = max(counts["First started"], 1)
    return {
        f"{label}, % of calls: sent / to another region / successful": " / ".join(
            f"{100 * counts[f'{kind} {name}'] / call_count:.3f}"
            for name in ("started", "remote", "succeeded")
        )
        for kind, label in [("Hedge", "Hedges"), ("Retry", "Retries")]
    } | {"First attempts to another region": f"{counts['First remote'] / call_count:.3%}"}


def format_resources(replicas: list[list[Sample]], write_rate: float) -> dict[str, str]:
    """`write_rate` is the writes per second that succeeded at the callers."""
    replicas = [samples for samples in replicas if len(samples) > 1]
    rates = [sum_rates([samples]) for samples in replicas]

    def format_rate(name: str, divisor: float = 1, precision: int = 0) -> str:
        return format_spread([each[name] / divisor for each in rates], precision)

    def sum_uncounted(sample: Sample) -> float:
        return sum(sum_values(sample, "memory_used", part) for part in UNCOUNTED_PARTS)

    commit_rate = sum(each["write_calls commit"] for each in rates) / WRITE_CALLS_PER_COMMIT
    flush_rate = sum(each["disk_flushes"] for each in rates)
    caches = [min(each.get("cache_capacity_bytes", 0) for each in samples) for samples in replicas]
    uncounted = [max(map(sum_uncounted, samples)) for samples in replicas]
    stored = [sum_values(samples[-1], "stored ") / 1e9 for samples in replicas]
    return {
        "Commits / device flushes of all replicas, per write": (
            f"{commit_rate / write_rate:.2f} / {flush_rate / write_rate:.2f}"
        ),
        "*Least / median / most of the replicas:*": "",
        "Stored at the end, GB": format_spread(stored, 1),
        "Commits a second": format_rate("write_calls commit", WRITE_CALLS_PER_COMMIT),
        "Read from the disk, MB/s": format_rate("disk_read_bytes", 1e6),
        "Written to the disk, MB/s": format_rate("disk_written_bytes", 1e6),
        "Entries received, MB/s": format_rate("replication_received_bytes_total", 1e6, 1),
        "Entries sent, MB/s": format_rate("replication_sent_bytes_total", 1e6, 1),
        "TCP retransmissions a second": format_rate("network_retransmissions", precision=1),
        "Request threads waiting for a core": format_rate("run_queue request", precision=2),
        "Major page faults a second": format_rate("major_faults", precision=1),
        "The smallest cache, MiB": format_spread([each / 2**20 for each in caches], 0),
        "The most uncounted memory, MiB": format_spread([each / 2**20 for each in uncounted], 0),
    }
