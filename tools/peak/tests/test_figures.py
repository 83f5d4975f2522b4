import math

from tools.peak.caller_figures import format_caller_figures, merge_timelines
from tools.peak.generator_steal import classify_by_steal
from tools.peak.replica_figures import sum_rates
from tools.peak.tables import format_balance


def test_timelines_are_aligned_and_a_failure_counts_as_slow():
    fast = {"latency_counts": [[1000, 99]], "failure_counts": {}}
    failed = {"latency_counts": [[10_000_000, 2]], "failure_counts": {"Overloaded": 2}}
    reports = [
        {"start_time": 50.1, "searches": {"0": fast, "1": fast, "2": fast}},
        {"start_time": 51.0, "searches": {"0": failed}},
    ]
    timeline = merge_timelines(reports, "searches")
    assert [timeline[second].failure_counts.total() for second in range(3)] == [0, 2, 0]
    assert format_caller_figures(list(timeline.values())) == (
        "count=299 p50=1.0 p99=1.0 p99.9=10000.0 worst_second_p99=10000.0"
        " failed_or_over_1s=2 failed={'Overloaded': 2}"
    )


def test_rates_sum_over_replicas_and_skip_a_restart():
    steady, restarted = (
        [{"time": 5 * index, "cpu_seconds": value} for index, value in enumerate(values)]
        for values in ([0, 10, 20], [100, 110, 1])
    )
    assert sum_rates([steady, restarted])["cpu_seconds"] == 3


def test_operations_are_classified_by_the_steal_of_their_generator():
    fast = {"latency_counts": [[1000, 10]], "failure_counts": {}}
    slow = {"latency_counts": [[2_000_000, 10]], "failure_counts": {}}
    report = {
        "start_time": 100,
        "searches": {str(second): slow if second >= 5 else fast for second in range(10)},
        "writes": {},
        "usage": [
            {"time": time, "steal": steal} for time, steal in [(100, 0), (105, 1), (110, 21)]
        ],
    }
    [classes] = classify_by_steal([report], [range(3, 10)])
    counts = {
        bound: (each.count_operations(), each.searches.count_slow())
        for bound, each in classes.items()
    }
    assert counts == {0.4: (20, 0), math.inf: (50, 50)}


def test_the_balance_shows_each_deviation_from_the_mean():
    assert format_balance({"r1-1": (1200, 1.0), "r1-2": (800, 3.0)}) == [
        ["r1-1", "1,200 (+20%)", "1.00 (-50%)"],
        ["r1-2", "800 (-20%)", "3.00 (+50%)"],
    ]
