"""Marks the test of an open bug, so that only its assertion counts as the expected failure."""

import contextlib

import pytest

from tools.harness.cluster import ClusterOptions

KNOWN_ISSUE_TIMEOUT_S = 4


class BrokenPromiseError(AssertionError):
    """An assertion inside `check_promise` failed."""


@contextlib.contextmanager
def check_promise():
    """Encloses the assertions that show a bug, and none of the setup."""
    try:
        yield
    except AssertionError as error:
        raise BrokenPromiseError(*error.args) from error


def mark_known_issue(reason, *, is_deterministic=True):
    """Expects a failure in `check_promise`. If `is_deterministic`, a pass fails the test."""
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=is_deterministic)


def get_promise_timeout_s(request):
    """An open bug always takes the whole timeout, so that is short while a test has its marker."""
    is_open = request.node.get_closest_marker("xfail") and not request.config.option.runxfail
    return KNOWN_ISSUE_TIMEOUT_S if is_open else ClusterOptions.timeout_s
