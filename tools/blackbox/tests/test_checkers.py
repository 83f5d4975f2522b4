"""Each checker accepts a valid history and reports a fault that is planted in it."""

from collections import Counter

import pytest

from tools.blackbox.checks.promises import PROMISES
from tools.blackbox.checks.report import REQUIRED_KEY_RESULTS, check_key_progress, check_progress
from tools.blackbox.tests.planted_faults import PLANTED_FAULTS, merge_faults, time_faults
from tools.blackbox.tests.planted_faults.key_faults import send_limited_requests
from tools.blackbox.tests.planted_faults.memory_faults import (
    add_delete_without_a_match,
    destroy_last_write,
    drop_trace_of_deleted_memory,
    omit_sequences,
    read_without_last_write,
    report_lost_write,
)
from tools.blackbox.tests.sample_history import (
    FIRST,
    SampleHistory,
)


def test_rate_limit_admits_its_burst(tmp_path):
    history = SampleHistory()
    send_limited_requests(history, [200, 200, 429])
    assert history.find_violations(tmp_path) == {}


def test_each_key_change_may_leave_a_gap(tmp_path):
    history = SampleHistory()
    omit_sequences(history, FIRST, 3)
    assert history.find_violations(tmp_path) == {}


def test_expired_tombstone_may_leave_its_trace(tmp_path):
    history = SampleHistory()
    drop_trace_of_deleted_memory(history)
    history.get_last_control("cluster")["tombstone_retention_s"] = 0
    assert history.find_violations(tmp_path) == {}


def test_key_progress_requires_each_result():
    assert not list(check_key_progress(Counter(REQUIRED_KEY_RESULTS)))
    assert len(list(check_key_progress(Counter(REQUIRED_KEY_RESULTS[1:])))) == 1


def test_valid_history_has_no_violations(tmp_path):
    assert SampleHistory().find_violations(tmp_path) == {}


@pytest.mark.parametrize(
    "extend_history",
    [
        merge_faults.add_merged_updates,
        merge_faults.add_rival_updates_in_a_partition,
        merge_faults.add_conflict,
        merge_faults.add_put_above_an_update,
        merge_faults.add_retried_put_after_its_update,
        merge_faults.add_late_delete,
        merge_faults.add_late_delete_of_an_erased_put,
        merge_faults.add_repeated_add_after_a_delete,
        merge_faults.add_merging_update,
        merge_faults.add_erase_between_attempts,
        time_faults.add_put_after_clock_jump,
        time_faults.add_late_put,
        time_faults.add_put_with_corrected_date,
        time_faults.add_old_first_attempt,
        add_delete_without_a_match,
    ],
)
def test_history_is_valid_before_a_fault_is_planted(tmp_path, extend_history):
    history = SampleHistory()
    extend_history(history)
    assert history.find_violations(tmp_path) == {}


def test_session_may_continue_after_it_is_told_of_a_lost_write(tmp_path):
    history = SampleHistory()
    for extend_history in (destroy_last_write, report_lost_write, read_without_last_write):
        extend_history(history)
    history.include_in_final_state(row_count=4)
    assert history.find_violations(tmp_path) == {}


def test_compacted_logs_cause_no_violations(tmp_path):
    history = SampleHistory()
    for commit in history.commits.values():
        for entry in commit:
            entry.update(text=None, metadata=None)
    history.log_pages.append(history.log_pages[0] | {"is_final": False})
    history.log_pages[0].update(sequences=[4, 5], fingerprints=[4, 5])
    assert history.find_violations(tmp_path) == {}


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
        ({("put", "no_peer"): 1000, ("late_successes", "put"): 2000}, 0),
        ({("put", "no_peer"): 2000, ("late_successes", "put"): 2000}, 1),
        ({("late_successes", "put"): 2000, ("late_successes", "get"): 500}, 1),
    ],
)
def test_progress_requires_enough_verified_successes(changes, violation_count):
    counts = {("put", "ok"): 2000, ("get", "ok"): 500, ("total", "verified_reads"): 500} | changes
    assert len(list(check_progress(Counter(counts), {"put", "get"}))) == violation_count
