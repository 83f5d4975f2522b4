"""The figures that the replicas' samples give for a range of time."""

import collections
import itertools
import math
import re

from tools.peak.sampler import Sample


def sum_rates(replicas: list[list[Sample]]) -> Sample:
    """Sums each counter's mean rate over the replicas. An interval with a restart is omitted."""
    rates: Sample = collections.defaultdict(float)
    for samples in replicas:
        for first, last in itertools.pairwise(samples):
            if last["cpu_seconds"] >= first["cpu_seconds"]:
                seconds = samples[-1]["time"] - samples[0]["time"]
                for name, value in last.items():
                    rates[name] += (value - first.get(name, 0)) / seconds
    return rates


def sum_values(sample: Sample, prefix: str, *labels: str) -> float:
    return sum(
        value
        for name, value in sample.items()
        if name.startswith(prefix) and all(f'"{label}"' in name for label in labels)
    )


def find_bucket_bound_ms(rates: Sample, operation: str, quantile: float) -> float:
    """Returns the upper bound of the histogram bucket that holds `quantile`."""
    buckets = sorted(
        (float(re.findall(r'le="([^"]+)"', name)[0]), rate)
        for name, rate in rates.items()
        if name.startswith("request_duration_seconds_bucket") and f'"{operation}"' in name
    )
    bounds = (1000 * bound for bound, rate in buckets if rate >= quantile * buckets[-1][1])
    return next(bounds, math.nan)


def format_parts(sample: Sample, prefix: str, divisor: float) -> str:
    """Lists the values whose names start with `prefix`, by the rest of the name."""
    parts = {
        re.sub(r'\w+=|[{}"]', "", name.removeprefix(prefix)): value / divisor
        for name, value in sample.items()
        if name.startswith(prefix) and value / divisor >= 0.005
    }
    return " ".join(f"{name}={value:.2f}" for name, value in parts.items())


def format_replica_figures(replicas: list[list[Sample]]) -> list[str]:
    """Returns the main figures as the first line, and their parts as further lines."""
    rates = sum_rates(replicas)
    if not rates["cpu_seconds"]:
        return ["no samples"]
    samples = list(itertools.chain.from_iterable(replicas))
    largest = max(samples, key=lambda sample: sample.get("anonymous_bytes", 0))
    stored_gb = [sum_values(sample, "stored ") / 1e9 for sample in samples]
    answered = sum_values(rates, "requests_total", "ok")
    searches = max(sum_values(rates, "requests_total", "search", "ok"), 1)
    search_bounds = [find_bucket_bound_ms(rates, "search", value) for value in (0.5, 0.99, 0.999)]
    return [
        f"answered/s={answered:.0f} cores={rates['cpu_seconds']:.2f}"
        f" answered/core={answered / rates['cpu_seconds']:.0f} steal={rates['steal_seconds']:.1f}"
        f" reads/search={rates['disk_reads'] / searches:.2f}"
        f" KB/search={rates['disk_read_bytes'] / searches / 1e3:.0f}"
        f" max_anonymous_MiB={largest['anonymous_bytes'] / 2**20:.0f}",
        f"at the replica, ms: search p50, p99, p99.9 <= {search_bounds},"
        f" add p99 <= {find_bucket_bound_ms(rates, 'add', 0.99)}",
        f"each disk: written_MB/s={rates['disk_written_bytes'] / rates['time'] / 1e6:.0f}"
        f" mean_read_ms={1000 * rates['disk_read_seconds'] / max(rates['disk_reads'], 1):.2f}"
        f" mean_GB={sum(stored_gb) / len(stored_gb):.2f} max_GB={max(stored_gb):.2f}",
        f"cores by thread: {format_parts(rates, 'thread ', 1)}",
        f"reads/search by cause: {format_parts(rates, 'device_reads_total', searches)}",
        f"KB/search by cause: {format_parts(rates, 'device_read_bytes_total', searches * 1e3)}",
        f"repeated calls/search: {format_parts(rates, 'call_retries_total', searches)}",
        f"MiB at the memory peak: {format_parts(largest, 'memory_', 2**20)}",
        f"refused attempts/s: {format_parts(rates, 'request_errors_total', 1)}",
    ]
