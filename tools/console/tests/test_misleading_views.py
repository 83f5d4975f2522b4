"""The console shows only current data, and names the real cause of a failure."""

import re

import pytest
from playwright.async_api import expect

from tools.console.browser import submit_key
from tools.console.tests.support import build_put, run_query, select_assistant, write_batch
from tools.regressions.known_issues import check_promise, mark_known_issue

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


@mark_known_issue("a query does not reload the trace")
async def test_query_removes_erased_text_from_trace(cluster, page, promise_timeout_ms):
    await open_trace(cluster, page, "deleted")
    await write_batch(cluster, "deleted", [{"op": "delete", "id": "card"}])
    await run_query(page, "Contains", "Card")
    await expect(page.locator("#results")).to_have_text("No memory matches.")
    current = page.locator(".version:first-child", has_text="Card number")
    with check_promise():
        await expect(current).to_have_count(0, timeout=promise_timeout_ms)


@mark_known_issue("a panel keeps its content until the next response")
async def test_selected_assistant_hides_memories_of_previous_one(cluster, page, promise_timeout_ms):
    await write_batch(cluster, "selected", [build_put("drink", "Tea")])
    await open_trace(cluster, page, "previous")
    await page.route("**/v1/list", lambda route: None)
    await select_assistant(page, "selected")
    with check_promise():
        await expect(page.locator("#results")).not_to_contain_text(
            "Card", timeout=promise_timeout_ms
        )


@mark_known_issue("the banner changes only when a poll ends", is_deterministic=False)
async def test_banner_claims_no_health_while_poll_is_unanswered(page, promise_timeout_ms):
    banner = page.get_by_role("status")
    await expect(banner).to_contain_text("All 6 replicas are ready")
    # Without the poll's own timeout, only the age of the data can change the banner.
    await page.evaluate("() => { window.fetch = () => new Promise(() => {}); }")
    with check_promise():
        await expect(banner).not_to_contain_text("All 6 replicas", timeout=promise_timeout_ms)


@mark_known_issue("every failed poll is shown as a missing answer")
async def test_rate_limit_is_not_shown_as_outage(page):
    await refuse_polls(page)
    await expect(page.get_by_role("status")).to_contain_text("rate limit")
    with check_promise():
        assert "does not answer" not in await page.get_by_role("status").inner_text()


@mark_known_issue("every failed sign-in removes the key")
async def test_reload_during_rate_limit_keeps_the_key(page):
    await refuse_polls(page)
    await page.reload()
    await expect(page.locator("body")).to_contain_text("rate limit")
    with check_promise():
        assert await page.evaluate("sessionStorage.length") == 1


@mark_known_issue("the sign-out after a revocation reloads the page")
async def test_revocation_of_own_key_is_explained(cluster, page, promise_timeout_ms):
    replica = cluster.replicas[0]
    key = await cluster.send_until_accepted(replica, "POST", "/v1/keys", {"role": "read"})
    await page.get_by_role("button", name="Sign out").click()
    await submit_key(page, key["key"])
    await expect(page.locator("#application")).to_be_visible()
    path = f"/v1/keys/{key['id']}/revoke"
    await cluster.send_until_accepted(replica, "POST", path, {"id": key["id"]})
    await expect(page.get_by_label("API key")).to_be_visible()
    with check_promise():
        await expect(page.locator("#sign-in-error")).not_to_be_empty(timeout=promise_timeout_ms)


@mark_known_issue("the rate of requests includes their failures")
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
    with check_promise():
        assert rate == 0


@mark_known_issue("only integers keep their notation")
async def test_long_decimal_is_not_rounded(page):
    text = '{"amount":1234567890123456.78}'
    script = "async (text) => JSON.stringify((await import('/ui/api.js')).parseJson(text))"
    with check_promise():
        assert await page.evaluate(script, text) == text


@mark_known_issue("a filter that JavaScript treats as false is omitted")
async def test_filter_false_is_refused(cluster, page, promise_timeout_ms):
    await open_trace(cluster, page, "filtered")
    await run_query(page, "Contains", "", "false")
    with check_promise():
        await expect(page.locator("#results .error")).to_be_visible(timeout=promise_timeout_ms)


@mark_known_issue("the trace ignores the field `merged`")
async def test_merging_update_is_marked(cluster, page):
    async def mark_as_merged(route):
        trace = await (await route.fetch()).json()
        trace["current"] |= {"op": "update", "merged": True}
        await route.fulfill(json=trace)

    await page.route("**/trace", mark_as_merged)
    await open_trace(cluster, page, "compacted")
    with check_promise():
        assert re.search("(?i)merged|merging", await page.locator("#trace").inner_text())
