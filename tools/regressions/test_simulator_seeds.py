"""Simulator seeds with an open violation, each of which fails on commit a001039.

Any change of the product can change their schedules, so a pass does not show a fix.
"""

import subprocess

import pytest

from tools.blackbox.tests.scenario import get_binary
from tools.regressions.known_issues import check_promise, mark_known_issue

VIOLATIONS = {
    8_708_270: "S7: an entry with an intact copy is declared lost",
    15_001_982: "S3: a session is told of a loss that did not occur",
    8_602_471: "S6: repairs stay pending",
    8_609_663: "E2: a purge does not end",
    8_500_411: "C5: a report names a later attempt of the winner",
    3_005_363: "C5: two puts that are not concurrent are reported",
    15_004_750: "C5: a put that arrived superseded is misreported",
    601_936: "W4: a write is refused for a backlog that has ended",
    408_395: "R3: a backlog enters a region twice",
    8_402_346: "R3: a backlog enters a region twice",
    15_015_328: "R3: a backlog enters a region twice",
}


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(seed, marks=mark_known_issue(reason, is_deterministic=False))
        for seed, reason in VIOLATIONS.items()
    ],
)
def test_seed_has_no_violation(seed):
    command = [get_binary().with_name("recallstore-simulator"), f"--seed={seed}"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert "of 1 seeds failed" in result.stdout, result.stderr
    with check_promise():
        assert result.returncode == 0, result.stdout.splitlines()[0]
