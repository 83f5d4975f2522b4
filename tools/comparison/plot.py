"""Plots latency and efficiency against load."""

from collections.abc import Callable, Sequence
from pathlib import Path
from statistics import median

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, LogLocator, NullFormatter

from tools.comparison.results import (
    SEARCH_LIMITS_MS,
    WRITE_LIMIT_MS,
    RateResult,
    Report,
    group_rate_results,
)

# The title, the plotted value and its limit.
PANELS: list[tuple[str, Callable[[RateResult], float], float | None]] = [
    (
        "Search p99 in ms, up to 10,000 memories",
        lambda result: result.search_p99_ms[0],
        SEARCH_LIMITS_MS[0],
    ),
    ("Write p99 in ms", lambda result: result.write_p99_ms, WRITE_LIMIT_MS),
    ("Operations/s per core", lambda result: result.rate_per_core, None),
]


def draw_series(axes: Axes, label: str, points: Sequence[tuple[float, float]]) -> None:
    """Draws the median value at each rate, and shades the range of repeated measurements."""
    values_by_rate: dict[float, list[float]] = {}
    for rate, value in sorted(points):
        values_by_rate.setdefault(rate, []).append(value)
    rates, groups = list(values_by_rate), values_by_rate.values()
    (line,) = axes.plot(rates, [median(group) for group in groups], marker="o", label=label)
    minimums, maximums = [min(group) for group in groups], [max(group) for group in groups]
    axes.fill_between(rates, minimums, maximums, facecolor=line.get_color(), alpha=0.15)


def write_plot(reports: Sequence[Report], svg_path: Path) -> None:
    figure = Figure(figsize=(12, 4), layout="constrained")
    for index, (title, get_value, limit) in enumerate(PANELS):
        axes = figure.add_subplot(1, len(PANELS), index + 1)
        axes.set(title=title, xlabel="Offered operations/s", xscale="log")
        for system, results in group_rate_results(reports).items():
            points = [(result.offered_rate, get_value(result)) for result in results]
            draw_series(axes, system, points)
        if limit is None:
            axes.set_ylim(bottom=0)
        else:
            axes.set_yscale("log")
            axes.axhline(limit, color="gray", linestyle="--", label="limit")
        axes.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axes.xaxis.set_major_formatter(EngFormatter(sep=""))
        axes.xaxis.set_minor_formatter(NullFormatter())
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.3)
    figure.axes[0].legend(title="Median and range", fontsize="small")
    # Keeps the text selectable, and the file identical for identical reports.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "recallstore"}):
        figure.savefig(svg_path, format="svg", metadata={"Date": None})
