"""The console shows only current data, and names the real cause of a failure."""

import re

import pytest
from playwright.async_api import expect

from tools.console.browser import submit_key
from tools.console.tests.support import build_put, run_query, select_assistant, write_batch
from tools.regressions.support import purge_replicas, run_cli

pytestmark = pytest.mark.asyncio(loop_scope="session")

CLUSTER_ROUTE = "**/v1/cluster"
RATE_LIMIT = {"error": {"code": "rate_limited", "message": "the key's rate limit is exceeded"}}


async def open_trace(cluster, page, assistant):
    await write_batch(cluster, assistant, [build_put("card", "Card number")])
    await select_assistant(page, assistant)
    await page.locator("#results .item").click()
    await expect(page.locator("#trace")).to_contain_text("Card number")


async def refuse_polls(page):
    await expect(page.locator("#connection")).to_have_text("Connected to r1-1")
    await page.route(CLUSTER_ROUTE, lambda route: route.fulfill(status=429, json=RATE_LIMIT))


async def test_query_removes_erased_text_from_trace(cluster, page):
    await open_trace(cluster, page, "deleted")
    await write_batch(cluster, "deleted", [{"op": "delete", "id": "card"}])
    await run_query(page, "Contains", "Card")
    await expect(page.locator("#results")).to_have_text("No memory matches.")
    current = page.locator(".version:first-child", has_text="Card number")
    await expect(current).to_have_count(0)


async def test_open_views_follow_an_update_and_a_delete(cluster, page):
    await open_trace(cluster, page, "followed")
    current = page.locator(".version", has=page.get_by_text("Current", exact=True))
    await write_batch(cluster, "followed", [{"op": "update", "id": "card", "text": "Replaced"}])
    await expect(current.locator(".memory-text")).to_have_text("Replaced")
    selected = page.locator("#results [aria-current=true] .memory-text")
    await expect(selected).to_have_text("Replaced")
    await write_batch(cluster, "followed", [{"op": "delete", "id": "card"}])
    await expect(current.locator("b")).to_have_text("delete")
    await expect(page.locator("#results")).to_have_text("No memory matches.")


async def test_erased_text_leaves_the_page_without_a_query(cluster, page):
    await open_trace(cluster, page, "erased")
    replica, body = cluster.replicas[0], {"assistant": "erased"}
    await cluster.send_until_accepted(replica, "POST", "/v1/assistants/erased/erase", body)
    await expect(page.locator(".version:first-child b")).to_have_text("erase")
    await purge_replicas(cluster)
    await expect(page.locator("body")).not_to_contain_text("Card number")


async def test_text_leaves_the_page_while_the_replica_does_not_answer(cluster, page):
    await open_trace(cluster, page, "unanswered")
    await page.evaluate("() => { window.fetch = () => new Promise(() => {}); }")
    await expect(page.locator("body")).not_to_contain_text("Card number")


async def test_refresh_keeps_loaded_pages_and_ignores_an_unsubmitted_filter(cluster, page):
    await write_batch(cluster, "paged", [build_put(f"n{index}", "Note") for index in range(60)])
    await select_assistant(page, "paged")
    await page.locator("#results").get_by_role("button", name="Load more").click()
    await expect(page.locator("#results .item")).to_have_count(60)
    await page.get_by_label("Filter").fill("{incomplete")
    await write_batch(cluster, "paged", [{"op": "delete", "id": "n0"}])
    await expect(page.locator("#results .item")).to_have_count(59)


async def test_selected_assistant_hides_memories_of_previous_one(cluster, page):
    await write_batch(cluster, "selected", [build_put("drink", "Tea")])
    await open_trace(cluster, page, "previous")
    await page.route("**/v1/list", lambda route: None)
    await select_assistant(page, "selected")
    await expect(page.locator("#results")).not_to_contain_text("Card")


async def test_banner_claims_no_health_while_poll_is_unanswered(page):
    banner = page.get_by_role("status")
    await expect(banner).to_contain_text("All 6 replicas are ready")
    # Without the poll's own timeout, only the age of the data can change the banner.
    await page.evaluate("() => { window.fetch = () => new Promise(() => {}); }")
    await expect(banner).not_to_contain_text("All 6 replicas")


async def test_rate_limit_is_not_shown_as_outage(page):
    await refuse_polls(page)
    await expect(page.get_by_role("status")).to_have_text(
        re.compile("^This replica refuses.*rate limit")
    )


async def test_reload_during_rate_limit_keeps_the_key(page):
    await refuse_polls(page)
    await page.reload()
    await expect(page.locator("body")).to_contain_text("rate limit")
    assert await page.evaluate("sessionStorage.length") == 1


async def test_revocation_of_own_key_is_explained(cluster, page):
    replica = cluster.replicas[0]
    key = await cluster.send_until_accepted(replica, "POST", "/v1/keys", {"role": "read"})
    await page.get_by_role("button", name="Sign out").click()
    await submit_key(page, key["key"])
    await expect(page.locator("#application")).to_be_visible()
    path = f"/v1/keys/{key['id']}/revoke"
    await cluster.send_until_accepted(replica, "POST", path, {"id": key["id"]})
    await expect(page.get_by_label("API key")).to_be_visible()
    await expect(page.locator("#sign-in-error")).not_to_be_empty()


async def test_refused_writes_are_not_counted_as_writes(page):
    rate = await page.evaluate(
        """async () => {
          const meter = new (await import("/ui/traffic.js")).TrafficMeter();
          const samples = [0, 20].map((count) => {
            const writes = { request_count: count, failure_count: count, latency_counts: [] };
            const report = { origin: "r1-1.0", uptime_seconds: count, reads: writes, writes };
            return meter.measureTraffic({ members: [{ name: "r1-1", report }] });
          });
          return samples[1].get("r1-1").writes.rate;
        }"""
    )
    assert rate == 0


async def test_long_decimal_is_not_rounded(page):
    text = '{"amount":1234567890123456.78}'
    script = "async (text) => JSON.stringify((await import('/ui/api.js')).parseJson(text))"
    assert await page.evaluate(script, text) == text


async def test_filter_false_is_refused(cluster, page):
    await open_trace(cluster, page, "filtered")
    await run_query(page, "Contains", "", "false")
    await expect(page.locator("#results .error")).to_be_visible()


async def test_merging_update_is_marked(cluster, page):
    async def mark_as_merged(route):
        trace = await (await route.fetch()).json()
        trace["current"] |= {"op": "update", "merged": True}
        await route.fulfill(json=trace)

    await page.route("**/trace", mark_as_merged)
    await open_trace(cluster, page, "compacted")
    assert re.search("(?i)merged|merging", await page.locator("#trace").inner_text())


async def test_trace_shows_merge_of_concurrent_updates_as_current(cluster, page):
    await write_batch(cluster, "merged", [build_put("drink", "Tea")])
    await cluster.wait_until_replicated()
    cluster.network.silence_links(cluster.get_boundary_links(cluster.get_region("r3")))
    update = {"op": "update", "id": "drink"}
    await write_batch(cluster, "merged", [update | {"text": "Coffee"}])
    await write_batch(cluster, "merged", [update | {"metadata_patch": {"hot": True}}], "r3-1")
    cluster.network.heal_links()
    await cluster.wait_until_replicated()
    await select_assistant(page, "merged")
    await run_query(page, "Trace id", "drink")
    current = page.locator(".version", has=page.get_by_text("Current", exact=True))
    await expect(current.locator(".user-text")).to_have_text(["Coffee", '{"hot":true}'])
    result = await run_cli(cluster, cluster.replicas[0], "trace", "merged", "drink", "--timeout=60")
    [line] = [line for line in result.stdout.splitlines() if "current" in line]
    assert line.endswith("Coffee")
