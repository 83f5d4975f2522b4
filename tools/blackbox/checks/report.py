"""Runs every checker on a history and summarizes the result."""

import functools
import gc
import itertools
import multiprocessing
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from tools.blackbox.checks.history import ClusterHistory, TenantHistory
from tools.blackbox.checks.model import count_final_rows
from tools.blackbox.checks.promises import PROMISES
from tools.harness.recording import (
    CONTROL_STREAM,
    KEY_STREAM,
    LOG_STREAM,
    get_result_code,
    list_tenants,
    read_events,
)

VIOLATION_LIMIT = 5
MESSAGE_LENGTH_LIMIT = 700
PARALLEL_THRESHOLD_BYTES = 16 << 20
MIN_SUCCESS_COUNT = 1000
MIN_SUCCESS_RATIO = 0.25
MAX_UNVERIFIABLE_RATIO = 0.02
REQUIRED_KEY_RESULTS = [
    *((kind, "ok") for kind in ("create_key", "revoke_key", "list_keys", "use_key")),
    ("use_key", "unauthorized"),
    ("use_key", "forbidden"),
    ("use_key", "rate_limited"),
]


@dataclass
class Report:
    violations: dict[str, list[str]] = field(default_factory=dict)
    """The first messages of each checker that failed."""
    counts: Counter[tuple[str, str]] = field(default_factory=Counter)

    def add_violations(self, checker_name: str, messages: Iterable[str]) -> None:
        remaining = VIOLATION_LIMIT - len(self.violations.get(checker_name, ()))
        for message in itertools.islice(messages, remaining):
            self.violations.setdefault(checker_name, []).append(message[:MESSAGE_LENGTH_LIMIT])

    def require_progress(self, kinds: Iterable[str]) -> None:
        self.add_violations(check_progress.__name__, check_progress(self.counts, set(kinds)))

    def require_key_progress(self) -> None:
        self.add_violations(check_key_progress.__name__, check_key_progress(self.counts))

    def format_text(self) -> str:
        lines = []
        for group, keys in itertools.groupby(sorted(self.counts), key=lambda key: key[0]):
            lines.append(f"{group:17}" + ", ".join(f"{key[1]} {self.counts[key]}" for key in keys))
        for promise in PROMISES:
            names = [checker.__name__ for checker in promise.tenant_checkers]
            names += [checker.__name__ for checker in promise.cluster_checkers]
            result = "FAIL" if self.violations.keys() & names else "ok"
            lines.append(f"{result:5}{promise.label:9}{promise.summary}")
        for name, messages in self.violations.items():
            lines += [f"{name}: {message}" for message in messages]
        return "\n".join([*lines, "FAILED" if self.violations else "PASSED"])


def check_progress(counts: Counter[tuple[str, str]], kinds: set[str]) -> Iterator[str]:
    """A cluster that refuses everything violates no other check.

    Requests after the schedule's end lengthen the history, but show no progress under faults.
    """
    request_count = sum(count for (kind, _), count in counts.items() if kind in kinds)
    success_count = sum(counts[kind, "ok"] for kind in kinds)
    late_success_count = sum(counts["late_successes", kind] for kind in kinds)
    late_count = late_success_count + sum(counts["late_failures", kind] for kind in kinds)
    timely_count, timely_success_count = (
        request_count - late_count,
        success_count - late_success_count,
    )
    if success_count < max(MIN_SUCCESS_COUNT, MIN_SUCCESS_RATIO * request_count):
        yield f"only {success_count} of {request_count} requests succeeded"
    elif timely_success_count < max(1, MIN_SUCCESS_RATIO * timely_count):
        yield f"only {timely_success_count} of {timely_count} requests succeeded during the faults"
    yield from (f"no {kind} succeeded" for kind in sorted(kinds) if not counts[kind, "ok"])
    unverifiable_count = counts["total", "unverifiable_reads"]
    if unverifiable_count > MAX_UNVERIFIABLE_RATIO * counts["total", "verified_reads"]:
        yield f"{unverifiable_count} reads reflect entries that are in no recorded log"


def check_key_progress(counts: Counter[tuple[str, str]]) -> Iterator[str]:
    for kind, code in REQUIRED_KEY_RESULTS:
        if not counts[kind, code]:
            yield f"no {kind} had the result {code}"


@functools.lru_cache(maxsize=1)
def load_control_events(directory: Path) -> ClusterHistory:
    return ClusterHistory(read_events(directory, CONTROL_STREAM))


def check_tenant(directory: Path, tenant: str) -> Report:
    history = TenantHistory(load_control_events(directory), read_events(directory, tenant))
    report = Report(counts=history.counts)
    for promise in PROMISES:
        for checker in promise.tenant_checkers:
            report.add_violations(checker.__name__, (f"{tenant}: {m}" for m in checker(history)))
    report.counts["total", "live_memories"] = count_final_rows(history)
    return report


def check_tenants(directory: Path) -> Iterable[Report]:
    check = functools.partial(check_tenant, directory)
    if sum(path.stat().st_size for path in directory.glob("*/*")) < PARALLEL_THRESHOLD_BYTES:
        return map(check, list_tenants(directory))
    # A history has millions of objects and no cycles, so garbage collection only costs time.
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(mp_context=context, initializer=gc.disable) as pool:
        return list(pool.map(check, list_tenants(directory)))


def check_history(directory: Path) -> Report:
    cluster = ClusterHistory(
        read_events(directory, CONTROL_STREAM),
        read_events(directory, LOG_STREAM),
        read_events(directory, KEY_STREAM),
    )
    if not cluster.events["final"]:
        raise ValueError(f"the history in {directory} has no final state; its run did not finish")
    report = Report()
    for tenant_report in check_tenants(directory):
        report.counts.update(tenant_report.counts)
        for name, messages in tenant_report.violations.items():
            report.add_violations(name, messages)
    report.counts.update(("faults", event["name"]) for event in cluster.events["fault"])
    report.counts.update(("disruptions", event["name"]) for event in cluster.events["disruption"])
    for request in cluster.key_requests + cluster.events["member_change"]:
        report.counts[request["kind"], get_result_code(request["status"], request["response"])] += 1
    cluster.expected_row_count = report.counts["total", "live_memories"]
    for promise in PROMISES:
        for checker in promise.cluster_checkers:
            report.add_violations(checker.__name__, checker(cluster))
    return report
