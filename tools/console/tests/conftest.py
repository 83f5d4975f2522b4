import pytest_asyncio

from tools.console.browser import TIMEOUT_MS, launch_browser, submit_key
from tools.harness.binary import get_binary
from tools.harness.cluster import ClusterOptions, start_cluster


@pytest_asyncio.fixture(scope="session", loop_scope="session")
async def cluster(tmp_path_factory):
    options = ClusterOptions(get_binary(), region_count=3, replicas_per_region=2)
    async with start_cluster(tmp_path_factory.mktemp("console"), options) as cluster:
        yield cluster


@pytest_asyncio.fixture(scope="session", loop_scope="session")
async def browser():
    async with launch_browser() as browser:
        yield browser


@pytest_asyncio.fixture(loop_scope="session")
async def page(cluster, browser):
    """The console of r1-1. A script error, a policy violation or an outside request fails."""
    base_url = cluster.transport.endpoints.urls["r1-1"]
    errors, messages, urls = [], [], []
    async with await browser.new_page() as page:
        page.set_default_timeout(TIMEOUT_MS)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: messages.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        await page.goto(base_url + "/ui")
        await submit_key(page, cluster.transport.endpoints.api_key)
        yield page
    cluster.network.heal_links()
    assert errors == []
    assert [text for text in messages if not text.startswith("Failed to load resource")] == []
    assert [url for url in urls if not url.startswith(base_url + "/")] == []
