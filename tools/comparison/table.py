"""Formats the comparison as compact text."""

from collections.abc import Iterator, Sequence

from tools.comparison.results import (
    RateResult,
    Report,
    compute_recall,
    group_rate_results,
    group_reports,
)


def format_search_costs(reports: Sequence[Report]) -> Iterator[str]:
    groups = group_reports(reports, "server_cpu_us")
    if groups:
        yield "CPU µs per search, size: unfiltered/10% filter"
    for system, group in groups.items():
        costs: dict[int, list[str]] = {}
        for report in group:
            costs.setdefault(report["memory_count"], []).append(f"{report['server_cpu_us']:.0f}")
        cells = ", ".join(f"{size}: {'/'.join(pair)}" for size, pair in costs.items())
        yield f"{system}  {cells}; lowest recall {min(map(compute_recall, group)):.3f}"


def format_rate(result: RateResult) -> str:
    searches = "/".join(f"{p99:.1f}" for p99 in result.search_p99_ms if p99)
    return (
        f"{result.offered_rate:6.0f}{result.rate_per_core:6.0f} {searches:>10}"
        f" {result.write_p99_ms:5.1f} {result.recall:.3f} {result.stale_share:.2%}"
        + ("" if result.holds_limits else " !")
    )


def format_best_rate(results: Sequence[RateResult]) -> str:
    best = max(results, key=lambda result: result.rate_per_core, default=None)
    return f"{best.rate_per_core:.0f} at {best.offered_rate:.0f}/s" if best else "none"


def format_rates(reports: Sequence[Report]) -> Iterator[str]:
    groups = group_rate_results(reports)
    if groups:
        yield "ops/s, per core, p99 ms: searches by size, writes; recall, stale; ! = over a limit"
    for system, results in groups.items():
        within_limits = format_best_rate([result for result in results if result.holds_limits])
        yield f"{system}: within limits {within_limits}; any latency {format_best_rate(results)}"
        yield from map(format_rate, results)


def format_table(reports: Sequence[Report]) -> str:
    return "\n".join([*format_search_costs(reports), *format_rates(reports)])
