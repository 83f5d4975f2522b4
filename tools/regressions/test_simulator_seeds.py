"""Simulator seeds with an open violation that no scenario reproduces.

Any change of the product can change their schedules, so a pass does not show a fix.
"""

import subprocess

from tools.blackbox.tests.scenario import get_binary
from tools.regressions.known_issues import check_promise, mark_known_issue


@mark_known_issue(
    "C5: the checker refuses a winner with the timestamp of a removed erase", is_deterministic=False
)
def test_delete_with_timestamp_of_removed_erase_is_accepted_as_winner():
    command = [get_binary().with_name("recallstore-simulator"), "--seed=7228830"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert "of 1 seeds failed" in result.stdout, result.stderr
    with check_promise():
        assert "violation C5" not in result.stdout
    assert result.returncode == 0, result.stdout.splitlines()[0]
