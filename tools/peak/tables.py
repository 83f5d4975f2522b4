"""Prints where the time of a run went, as Markdown tables."""

import collections
import dataclasses
import math
import statistics
from collections.abc import Mapping, Sequence

from tools.peak.caller_figures import Results, sum_results
from tools.peak.generator_steal import classify_by_steal
from tools.peak.network_probe import format_round_trips
from tools.peak.phases import (
    PHASE_HEADER,
    Phase,
    Replica,
    explain_outlier,
    format_time_parts,
    measure_application,
    measure_growth,
    measure_recovery,
    measure_start,
)
from tools.peak.plan import Fault, Plan
from tools.peak.replica_figures import sum_rates, sum_values
from tools.peak.resource_figures import format_attempts, format_resources, format_spread
from tools.peak.sampler import SAMPLE_INTERVAL_SECONDS
from tools.peak.summary import Run

# The CPU time that an operation needs at least, in microseconds; see README.md.
MIN_REQUEST_US, MIN_COPY_US, MIN_DEVICE_READ_US = 53, 3.2, 10
# A fault's availability counts until this long after the recovery.
AFTERMATH_SECONDS = 60
WORST_WINDOW_SECONDS = 10
LISTED_WARNING_COUNT = 8
STEAL_HEADER = [
    "Seconds",
    "Cores stolen from the generator, at most",
    "Operations",
    "Search / write p99, ms",
    "Failed or over 1 s",
]
BALANCE_COLUMNS = ["Answers a second", "Cores", "Stored at the end, GB"]
AVAILABILITY_HEADER = [
    "Event",
    "Seconds",
    "Failed or over 1 s",
    "Without `behind_token`",
    f"The worst {WORST_WINDOW_SECONDS} s",
]


def print_table(header: list[str], rows: list[list[str]]) -> None:
    print("\n| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    for row in rows:
        print("| " + " | ".join(row) + " |")


def print_columns(title: str, columns: dict[str, dict[str, str]]) -> None:
    """Each column maps the same row names to its cells."""
    if names := next(iter(columns.values()), None):
        rows = [[name, *(each[name] for each in columns.values())] for name in names]
        print_table([title, *columns], rows)


class Tables:
    def __init__(self, run: Run, plan: Plan) -> None:
        self._run, self._plan = run, plan
        members = plan.members + plan.new_members
        host_counts = collections.Counter(member.host for member in members)
        self._replicas: list[Replica] = []
        """Each has the shard that it served last."""
        for member in members:
            if report := run.replicas.get(member.name):
                last = dataclasses.replace(member, shard_id=report.shard_id or member.shard_id)
                self._replicas.append(Replica(last, report, host_counts[member.host]))

    def print_machines(self) -> None:
        plan, reports = self._plan, self._run.generators
        kinds = {
            each.member.host: (each.report.core_count, each.report.processor)
            for each in self._replicas
        }
        print(
            f"{plan.memory_count:,} memories in {plan.count_shards()} shards, with"
            f" {len(plan.members + plan.new_members)} replicas,"
            f" of which {len(self._replicas)} have reported."
        )
        for (core_count, processor), count in collections.Counter(kinds.values()).items():
            print(f"{count} machines have {core_count} cores of {processor}.")
        operation_count = sum_results(self._run.timelines["start_delays"].values()).success_count
        cpu_us = 1e6 * sum(report["cpu_seconds"] for report in reports) / operation_count
        peak_mib = max(report.get("peak_resident_bytes", 0) for report in reports) >> 20
        print(
            f"{len(reports)} generators took {cpu_us:.0f} µs for each operation,"
            f" and at most {peak_mib} MiB."
        )

    def print_traffic(self, windows: list[range]) -> None:
        columns = {f"{each.start} to {each.stop}": self._measure_traffic(each) for each in windows}
        print_columns("Seconds", columns)

    def _measure_traffic(self, window: range) -> dict[str, str]:
        run, replicas = self._run, self._replicas
        searches, writes, delays = (run.sum_window(window, kind) for kind in run.timelines)
        total = sum_results([searches, writes])
        rate = max(total.success_count, 1) / len(window)
        search_rate = max(searches.success_count, 1) / len(window)
        times = run.start_time + window.start, run.start_time + window.stop
        usages = [replica.measure_usage(*times) for replica in replicas]
        cores = [usage["computing"] / max(usage["seconds"], 1) for usage in usages]
        samples = [run.select_samples(each.report.samples, window) for each in replicas]
        rates = [sum_rates([each]) for each in samples]
        generators = sum_rates(
            [run.select_samples(each.get("usage", []), window) for each in run.generators]
        )
        read_rate = sum(sum_values(each, "device_reads_total") for each in rates)
        copy_count = len(self._plan.members) / self._plan.count_shards()
        limit_us = MIN_REQUEST_US + MIN_COPY_US * copy_count + MIN_DEVICE_READ_US * read_rate / rate
        shard_rates: dict[str, float] = collections.defaultdict(float)
        for replica, each in zip(replicas, rates, strict=True):
            shard_rates[replica.member.shard_id] += sum_values(each, "requests_total", "ok")
        busiest = cores.index(max(cores))
        answer_ratio = sum_values(rates[busiest], "requests_total", "ok") / max(
            statistics.median(sum_values(each, "requests_total", "ok") for each in rates), 1
        )

        def format_latency(results: Results) -> str:
            return f"{results.find_quantile_ms(0.5):.1f} / {results.find_quantile_ms(0.99):.1f}"

        return {
            "Operations a second, offered": f"{delays.success_count / len(window):,.0f}",
            "Succeeded": f"{rate:,.0f}",
            "**CPU per operation, µs**": f"**{1e6 * sum(cores) / rate:.0f}**",
            "Its limit, µs": f"{limit_us:.0f}",
            "Search p50 / p99 at the callers, ms": format_latency(searches),
            "Search p99 of a generator, least / median / most": format_spread(
                run.list_generator_p99s_ms(window), 0
            ),
            "Write p50 / p99 at the callers, ms": format_latency(writes),
            "Of that, the generators' own delay, ms": format_latency(delays),
            "The network's round trip in a region, ms": format_round_trips(run.generators, window),
            "Failed or over 1 s": format_share(total.count_slow(), total),
            "Device reads per search": f"{read_rate / search_rate:.2f}",
            "The machines' time": format_time_parts(replicas, *times),
            "Cores of a replica, least / median / most": format_spread(cores, 2),
            "Answers a second of a shard, least / median / most": format_spread(
                [*shard_rates.values()], 0
            ),
            "The busiest replica": f"{replicas[busiest].member.name}: {answer_ratio:.1f} times the"
            f" answers; {explain_outlier(usages[busiest], usages)}",
            "The generators' CPU per operation / with their machines' / stolen, µs": " / ".join(
                f"{1e6 * generators[name] / rate:.0f}" for name in ("cpu_seconds", "busy", "steal")
            ),
            **format_attempts(run.generators, window),
            **format_resources(samples, max(writes.success_count, 1) / len(window)),
        }

    def print_steal_classes(self, windows: list[range]) -> None:
        """Shows how much of the callers' latency arises on the generators' own machines."""
        rows = []
        for window, classes in zip(
            windows, classify_by_steal(self._run.generators, windows), strict=True
        ):
            operation_count = sum(each.count_operations() for each in classes.values())
            for bound, each in sorted(classes.items()):
                total = sum_results([each.searches, each.writes])
                rows.append(
                    [
                        f"{window.start} to {window.stop}",
                        f"{bound:g}" if bound < math.inf else "More",
                        f"{each.count_operations() / max(operation_count, 1):.0%}",
                        f"{each.searches.find_quantile_ms(0.99):.0f}"
                        f" / {each.writes.find_quantile_ms(0.99):.0f}",
                        format_share(total.count_slow(), total),
                    ]
                )
        print_table(STEAL_HEADER, rows)

    def print_phases(self, faults: list[Fault]) -> None:
        run, replicas = self._run, self._replicas
        load_start_time = min(report["load_start_time"] for report in run.generators)
        end_time = run.start_time + run.duration_seconds
        recoveries = [measure_recovery(fault, replicas, run.start_time) for fault in faults]
        converged_time = end_time + max(
            each.get("convergence_seconds", 0) for each in run.generators
        )
        new_names = {member.name for member in self._plan.new_members}
        new = [replica for replica in replicas if replica.member.name in new_names]
        initial = [replica for replica in replicas if replica.member.name not in new_names]
        growth_time = run.start_time + self._plan.growth_start_seconds
        phases = [
            measure_start(initial),
            measure_application("Load", initial, load_start_time, run.start_time),
            *(measure_growth(replicas, new, growth_time) if new else []),
            *recoveries,
            measure_application("After the last write", replicas, end_time, converged_time + 1),
        ]
        print_table(PHASE_HEADER, [phase.format_row() for phase in phases if phase.finish_times])
        rows = []
        self._print_recovery_resources(recoveries)
        for fault, recovery in zip(faults, recoveries, strict=True):
            recovered_at = max((time for _, time in recovery.finish_times), default=math.inf)
            end = min(recovered_at - run.start_time + AFTERMATH_SECONDS, run.duration_seconds)
            rows.append(
                self._measure_availability(
                    str(fault), range(int(fault.start_seconds), math.ceil(end))
                )
            )
        if rows:
            print_table(AVAILABILITY_HEADER, rows)

    def _print_recovery_resources(self, recoveries: list[Phase]) -> None:
        """Each column covers the affected replicas, between the samples around the recovery."""
        columns = {}
        for phase in (each for each in recoveries if each.finish_times):
            end_time = min(max(time for _, time in phase.finish_times), phase.start_time + 3600)
            start = int(phase.start_time - self._run.start_time) - SAMPLE_INTERVAL_SECONDS + 1
            window = range(start, int(end_time - self._run.start_time) + SAMPLE_INTERVAL_SECONDS)
            replicas = [
                self._run.select_samples(each.report.samples, window)
                for each, _ in phase.finish_times
            ]
            write_rate = max(self._run.sum_window(window, "writes").success_count, 1) / len(window)
            columns[phase.name] = format_resources(replicas, write_rate)
        print_columns("", columns)

    def _measure_availability(self, event: str, window: range) -> list[str]:
        """`behind_token` refuses the sessions whose writes only the lost replicas have."""
        seconds = [
            self._run.sum_window(range(each, each + 1), "searches", "writes") for each in window
        ]
        total = sum_results(seconds)
        slow_counts = [results.count_slow() for results in seconds]
        worst_start = max(
            range(len(seconds)),
            key=lambda start: sum(slow_counts[start : start + WORST_WINDOW_SECONDS]),
            default=0,
        )
        worst = sum_results(seconds[worst_start : worst_start + WORST_WINDOW_SECONDS])
        return [
            event,
            f"{window.start} to {window.stop}",
            format_share(total.count_slow(), total),
            format_share(total.count_slow() - total.failure_counts["BehindToken"], total),
            f"{format_share(worst.count_slow(), worst)}, from {window.start + worst_start}",
        ]

    def print_growth(self, events: list[tuple[float, str]]) -> None:
        """Prints the output of `cluster grow`, and the availability while it ran."""
        if not events:
            return
        print()
        for time, text in events:
            print(f"- Second {time - self._run.start_time:.0f}: `{text[:160]}`")
        start = int(self._plan.growth_start_seconds)
        end = min(math.ceil(events[-1][0] - self._run.start_time), self._run.duration_seconds)
        print_table(AVAILABILITY_HEADER, [self._measure_availability("Growth", range(start, end))])

    def print_balance(self, window: range) -> None:
        """Prints each replica's load in `window` and its bytes at the end, beside their means."""
        figures = {}
        for replica in self._replicas:
            samples = self._run.select_samples(replica.report.samples, window)
            if len(samples) > 1:
                rates = sum_rates([samples])
                figures[f"{replica.member.name} of {replica.member.shard_id}"] = (
                    sum_values(rates, "requests_total", "ok"),
                    rates["cpu_seconds"],
                    sum_values(samples[-1], "stored ") / 1e9,
                )
        header = [f"Seconds {window.start} to {window.stop}", *BALANCE_COLUMNS]
        print_table(header, format_balance(figures))
        if omitted_count := len(self._replicas) - len(figures):
            print(f"\n**{omitted_count} replicas have too few samples in those seconds.**")

    def print_incidents(self) -> None:
        counts: collections.Counter[str] = collections.Counter()
        print()
        for replica in self._replicas:
            counts.update(replica.report.warning_counts)
            for time, status in replica.report.unexpected_exits:
                second = time - self._run.start_time
                print(
                    f"**{replica.member.name} exited with status {status} at second {second:.0f}.**"
                )
        for message, count in counts.most_common(LISTED_WARNING_COUNT):
            print(f"- {count} times in the logs: `{message}`")


def format_balance(figures: Mapping[str, Sequence[float]]) -> list[list[str]]:
    """Returns a row for each replica, with the deviation of each figure from its column's mean."""
    means = [statistics.mean(column) for column in zip(*figures.values(), strict=True)]

    def format_cell(value: float, mean: float) -> str:
        return f"{value:,.{0 if mean >= 100 else 2}f} ({value / mean - 1 if mean else 0:+.0%})"

    return [[name, *map(format_cell, values, means)] for name, values in figures.items()]


def format_share(count: int, total: Results) -> str:
    return f"{count:,} ({count / max(total.latency_counts.total(), 1):.4%})"
