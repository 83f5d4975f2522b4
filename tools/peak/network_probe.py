"""Measures the round trip from a generator's machine to the replicas of its region, under load.

The two kernels complete a TCP handshake, and time it. So the result includes the queues of the
network, but no time that a request waits for a replica or for the generator.
"""

import contextlib
import itertools
import socket
import struct
import time
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

from tools.peak.phases import find_quantile

PROBE_INTERVAL_SECONDS = 0.2
CONNECT_TIMEOUT_SECONDS = 1
# The start of Linux's `struct tcp_info`, up to `tcpi_rtt` in microseconds.
TCP_INFO_FORMAT = struct.Struct("68xI")


def measure_round_trip_us(url: str) -> int:
    parts = urlsplit(url)
    with socket.create_connection((parts.hostname, parts.port), CONNECT_TIMEOUT_SECONDS) as stream:
        info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_FORMAT.size)
    return int(TCP_INFO_FORMAT.unpack(info)[0])


def record_round_trips(
    urls: list[str], round_trips: list[tuple[int, int]], is_running: Callable[[], bool]
) -> None:
    """Appends pairs of a Unix time and microseconds. A failed connection is omitted."""
    for url in itertools.takewhile(lambda _: is_running(), itertools.cycle(urls)):
        with contextlib.suppress(OSError):
            round_trips.append((int(time.time()), measure_round_trip_us(url)))
        time.sleep(PROBE_INTERVAL_SECONDS)


def format_round_trips(generators: list[dict[str, Any]], window: range) -> str:
    """Returns the median and the 99th percentile in milliseconds."""
    values_ms = [
        microseconds / 1000
        for report in generators
        for second, microseconds in report.get("round_trips", [])
        if second - round(report["start_time"]) in window
    ]
    if not values_ms:
        return "no samples"
    return " / ".join(f"{find_quantile(values_ms, quantile):.1f}" for quantile in (0.5, 0.99))
