"""Simulator seeds with an open violation.

Any change of the product can change their schedules, so a pass does not show a fix.
"""

import subprocess

import pytest

from tools.blackbox.tests.scenario import get_binary
from tools.regressions.known_issues import check_promise, mark_known_issue

VIOLATIONS = {
    30_013_516: "R1: a replaced update is copied again after a loss",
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
