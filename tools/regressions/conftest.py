import asyncio
import time

import pytest

from tools.blackbox.harness.cluster import ClusterOptions
from tools.regressions.known_issues import BrokenPromiseError, check_promise

KNOWN_ISSUE_TIMEOUT_S = 4


@pytest.fixture
def wait_for_promise(request):
    """Returns a function that repeats async assertions in `check_promise` until they pass.

    An open bug always takes the whole timeout, so that is short while the test has its marker.
    """
    is_open = request.node.get_closest_marker("xfail") and not request.config.option.runxfail
    timeout_s = KNOWN_ISSUE_TIMEOUT_S if is_open else ClusterOptions.timeout_s

    async def repeat_assertions(run_assertions):
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                with check_promise():
                    return await run_assertions()
            except BrokenPromiseError:
                if time.monotonic() > deadline:
                    raise
            await asyncio.sleep(0.2)

    return repeat_assertions
