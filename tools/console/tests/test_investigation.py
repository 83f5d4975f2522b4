"""An operator finds a hot tenant and a failing shard, behind a load balancer."""

import asyncio
import os
import signal

import pytest
from playwright.async_api import expect

from clients.python.tests.proxies import start_balancer
from recallstore import AsyncClient, Put
from tools.console.browser import submit_key
from tools.console.tests.support import run_query
from tools.harness.local_cluster import start_cluster

pytestmark = pytest.mark.asyncio(loop_scope="session")

HOT_ASSISTANT = "z <img src=x> & co"


@pytest.fixture(scope="module")
def shards(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("shards") / "cluster", boundaries=["m"]) as cluster:
        yield cluster


@pytest.mark.parametrize("path", ["ui", "ui/"])
async def test_hot_tenant_leads_to_its_memories_and_their_count(shards, browser, tmp_path, path):
    async with AsyncClient(directory=shards.directory, timeout=60) as client:
        await client.write_batch(HOT_ASSISTANT, [Put(str(id), f"tea {id}") for id in range(225)])
        for _ in range(50):
            await client.search_memories(HOT_ASSISTANT, "tea", k=200)
        await client.put_memory("ada", "1", "coffee")
    with start_balancer(tmp_path, shards.urls.values(), "/memory/") as url:
        async with await browser.new_page() as page:
            await page.goto(f"{url}{path}#activity")
            await submit_key(page, shards.read_key())
            table = page.locator("#activity table", has_text="CPU time")
            await expect(table.get_by_role("link")).to_have_text([HOT_ASSISTANT, "ada"])
            await table.get_by_role("link").first.click()
            await expect(page.locator("#results .count")).to_have_text("225 memories")
            await run_query(page, "Contains", "tea 22")
            await expect(page.locator("#results .count")).to_have_text("6 memories match")
            await page.locator("#results .item", has_text="tea 224").click()
            await page.reload()
            await expect(page.locator("#trace")).to_contain_text("tea 224")
            await expect(page.locator("#trace dl").first.locator(".badge")).to_have_count(2)


async def test_shard_list_shows_another_shards_outage(shards, browser):
    async with await browser.new_page() as page:
        await page.goto(shards.urls["r1-1"] + "/ui#shards")
        await submit_key(page, shards.read_key())
        rows = page.locator("#shards tbody tr")
        await expect(rows.locator("td:nth-child(4)")).to_have_text(["Healthy", "Healthy"])
        await expect(rows.locator("td:nth-child(7)")).to_have_text(["complete", "complete"])
        await expect(page.get_by_role("status")).to_contain_text("of shard s0")
        names = await rows.last.locator("td:last-child .badge").all_inner_texts()
        try:
            os.kill(shards.process_ids[names[0]], signal.SIGSTOP)
            await expect(rows.last).to_contain_text(f"{names[0]}: unreachable")
            os.kill(shards.process_ids[names[1]], signal.SIGSTOP)
            await expect(rows.locator("td:nth-child(4)")).to_have_text(["Healthy", "No answer"])
            await page.get_by_role("link", name="Activity").click()
            await expect(page.locator("#activity .error")).to_contain_text(" and ".join(names))
        finally:
            for name in names:
                os.kill(shards.process_ids[name], signal.SIGCONT)


async def test_open_console_follows_a_split(browser, tmp_path):
    with start_cluster(tmp_path / "cluster", replicas_per_region=4) as cluster:
        async with await browser.new_page() as page:
            await page.goto(cluster.urls["r1-1"] + "/ui#shards")
            await submit_key(page, cluster.read_key())
            rows = page.locator("#shards tbody tr")
            await expect(rows.locator("td:first-child")).to_have_text(["s"])
            await asyncio.to_thread(cluster.run_command, "shard", "split", "s", "--at=m", "--wait")
            await expect(rows.locator("td:first-child")).to_have_text(["s0", "s1"])
            await expect(rows.locator("td:nth-child(7)")).to_have_text(["complete", "complete"])
            await expect(page.get_by_role("status")).to_contain_text("All 2 replicas of shard s")
