import pytest

from tools.regressions.known_issues import BrokenPromiseError, check_promise


def test_failed_assertion_is_a_broken_promise():
    with pytest.raises(BrokenPromiseError, match="stale text"), check_promise():
        raise AssertionError("stale text")


def test_other_exception_is_no_broken_promise():
    with pytest.raises(TimeoutError), check_promise():
        raise TimeoutError
