import asyncio
import time

import pytest
import pytest_asyncio

import clients.python.tests.conftest  # noqa: F401 (disables the frameworks' telemetry)
from tools.regressions.known_issues import BrokenPromiseError, check_promise, get_promise_timeout_s
from tools.regressions.support import purge_replicas, run_cluster


@pytest.fixture
def wait_for_promise(request):
    """Returns a function that repeats async assertions in `check_promise` until they pass."""
    timeout_s = get_promise_timeout_s(request)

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


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def module_cluster(request, tmp_path_factory):
    """One cluster for a module, which can set `REGION_COUNT`. Its tests need the module's loop."""
    directory = tmp_path_factory.mktemp("module")
    region_count = getattr(request.module, "REGION_COUNT", 1)
    async with run_cluster(directory, region_count=region_count, replicas_per_region=2) as cluster:
        await purge_replicas(cluster)
        yield cluster
