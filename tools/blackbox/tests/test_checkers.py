"""Each checker accepts a valid history and reports a fault that is planted in it."""

from collections import Counter

import pytest

from tools.blackbox.checks import (
    reads,
)
from tools.blackbox.checks.promises import PROMISES
from tools.blackbox.checks.report import REQUIRED_KEY_RESULTS, check_key_progress, check_progress
from tools.blackbox.tests.planted_faults import PLANTED_FAULTS
from tools.blackbox.tests.planted_faults.key_faults import send_limited_requests
from tools.blackbox.tests.planted_faults.memory_faults import omit_sequences
from tools.blackbox.tests.sample_history import (
    FIRST,
    SECOND,
    SampleHistory,
    create_operation,
)


def test_rate_limit_admits_its_burst(tmp_path):
    history = SampleHistory()
    send_limited_requests(history, [200, 200, 429])
    assert history.find_violations(tmp_path) == {}


def test_each_key_change_may_leave_a_gap(tmp_path):
    history = SampleHistory()
    omit_sequences(history, FIRST, 3)
    assert history.find_violations(tmp_path) == {}


def test_key_progress_requires_each_result():
    assert not list(check_key_progress(Counter(REQUIRED_KEY_RESULTS)))
    assert len(list(check_key_progress(Counter(REQUIRED_KEY_RESULTS[1:])))) == 1


def test_valid_history_has_no_violations(tmp_path):
    assert SampleHistory().find_violations(tmp_path) == {}


def test_compacted_logs_cause_no_violations(tmp_path):
    history = SampleHistory()
    for commit in history.commits.values():
        for entry in commit:
            entry.update(text=None, metadata=None)
    history.log_pages.append(history.log_pages[0] | {"is_final": False})
    history.log_pages[0].update(sequences=[4, 5], fingerprints=[4, 5])
    assert history.find_violations(tmp_path) == {}


@pytest.mark.parametrize(
    ("base_name", "time_source", "is_winner_applied", "is_valid"),
    [
        ("retry", "abandoned", True, True),
        ("retry", "abandoned", False, True),
        ("abandoned", "retry", False, True),
        ("abandoned", "retry", True, False),
        ("retry", "retry", True, False),
        ("retry", "update", False, False),
        ("retry", "batch", False, False),
    ],
)
def test_update_keeps_created_at_of_the_winning_add_attempt(
    tmp_path, base_name, time_source, is_winner_applied, is_valid
):
    """The attempt "abandoned" wins over "retry", which the update's origin committed."""
    history = SampleHistory()
    [base] = history.commits[base_name]
    operations = [create_operation("update", "z", 8)]
    history.add_write("update", "patch", operations, base=[base["origin"], base["sequence"]])
    [update], [retry] = history.commits["update"], history.commits["retry"]
    update["generation"] = 0
    for event in history.control:
        if event["type"] == "final":
            event["watermark"][FIRST] = update["sequence"]
    created_at = history.create_memory(time_source)["created_at"]
    responses = {
        "get loser": history.create_memory("retry") | {"watermark": {FIRST: retry["sequence"]}},
        "get update": history.create_memory("update")
        | {"created_at": created_at, "watermark": {FIRST: update["sequence"], SECOND: 1}},
    }
    for name, write_name in (("get loser", "retry"), ("get update", "update")):
        time = history.requests[write_name]["end"]
        history.requests[name] = history.requests["get"] | {
            "query": {"id": "z"},
            "start": time + 0.1,
            "end": time + 0.2,
            "response": responses[name],
        }
    if not is_winner_applied:
        history.requests["update"]["start"] = history.requests["get loser"]["end"] + 0.1
    violations = history.find_violations(tmp_path)
    assert (reads.check_memory_times.__name__ not in violations) == is_valid


@pytest.mark.parametrize(("plant_fault", "checker"), PLANTED_FAULTS)
def test_checker_reports_planted_fault(tmp_path, plant_fault, checker):
    history = SampleHistory()
    plant_fault(history)
    assert checker.__name__ in history.find_violations(tmp_path)


def test_every_checker_has_a_planted_fault():
    checkers = {
        each
        for promise in PROMISES
        for each in (*promise.tenant_checkers, *promise.cluster_checkers)
    }
    assert checkers == {checker for _, checker in PLANTED_FAULTS}


@pytest.mark.parametrize(
    ("changes", "violation_count"),
    [
        ({}, 0),
        ({("put", "ok"): 10}, 1),
        ({("put", "no_peer"): 100_000}, 1),
        ({("get", "ok"): 0}, 1),
        ({("total", "unverifiable_reads"): 50}, 1),
    ],
)
def test_progress_requires_enough_verified_successes(changes, violation_count):
    counts = {("put", "ok"): 2000, ("get", "ok"): 500, ("total", "verified_reads"): 500} | changes
    assert len(list(check_progress(Counter(counts), {"put", "get"}))) == violation_count
