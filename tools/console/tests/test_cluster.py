import re

import pytest
from playwright.async_api import expect

from tools.console.tests.support import build_put, run_query, select_assistant, write_batch

pytestmark = pytest.mark.asyncio(loop_scope="session")


async def test_partition_heal_and_conflict_loser_are_shown(cluster, page):
    banner = page.get_by_role("status")
    await write_batch(cluster, "conflict", [build_put("drink", "Tea"), build_put("food", "Rice")])
    await cluster.wait_until_replicated()

    # Lag counts from a peer's last report, and the page may still show the time before the batch.
    async def has_current_reports():
        statuses = await cluster.fetch_statuses(cluster.replicas)
        return not any(peer["entries_behind"] for status in statuses for peer in status["peers"])

    await cluster.wait_until("heartbeats after the batch", has_current_reports)
    await expect(banner).to_contain_text("All 6 replicas are ready and connected")
    await expect(page.locator("#links td.ok")).to_have_text(["0"] * 30)

    cluster.network.silence_links(cluster.get_boundary_links(cluster.get_region("r3")))
    await write_batch(cluster, "conflict", [{"op": "delete", "id": "drink"}])
    await write_batch(
        cluster, "conflict", [{"op": "update", "id": "drink", "text": "Coffee"}], "r3-1"
    )
    await expect(banner).to_contain_text("Partition or outage: region r3 is unreachable")
    await expect(banner).to_contain_text("Writes are accepted by r1-1, r1-2, r2-1 and r2-2.")
    await expect(banner).to_have_class("critical")
    await expect(page.locator(".region.critical .name")).to_have_text("r3")
    await expect(page.locator(".line.critical")).to_have_text(["down · lag 1"] * 2)
    await expect(page.locator("#links td.critical")).to_have_count(16)

    cluster.network.heal_links()
    await expect(banner).to_contain_text("Healed at")
    await expect(page.locator("#events li")).to_contain_text(["Healthy", "Healing", "region r3"])
    await expect(page.locator("#topology .critical, #links .critical")).to_have_count(0)

    await select_assistant(page, "conflict")
    await run_query(page, "Trace id", "drink")
    versions = page.locator(".version")
    await expect(versions.locator(".badge")).to_have_text(
        ["Current", "Lost a conflict", "Superseded"]
    )
    await expect(versions).to_contain_text(["delete", "Coffee", "Tea"])
    await expect(versions.locator("code")).to_contain_text(["r1-1.", "r3-1.", "r1-1."])
    loss = re.compile(r"text.* to the delete \d+ of r1-1\.")
    await expect(versions.nth(1)).to_contain_text(loss)
    await page.get_by_label("Kind of query").select_option("Conflicts")
    results = page.locator("#results .item")
    await expect(results).to_have_text([loss])

    await page.get_by_role("button", name="Conflicts of all assistants").click()
    await expect(versions).to_have_count(0)
    await expect(results.locator(".user-text")).to_have_text(["conflict", "drink"])
    await results.click()
    await expect(versions.nth(1)).to_contain_text(loss)
    await expect(page).to_have_url(re.compile(r"#memories\?assistant=conflict&id=drink$"))


async def test_replica_without_a_peer_is_not_shown_as_ready(cluster, page):
    cluster.network.reset_links(cluster.get_boundary_links(cluster.replicas[:1]))
    banner = page.get_by_role("status")
    await expect(banner).to_contain_text("r1-1 reaches no other member")
    await expect(banner).to_contain_text("None of them accepts writes.")
    await expect(page.locator("#replicas .badge")).to_have_text(["No peer", *5 * ["Unreachable"]])


async def test_single_broken_link_is_not_reported_as_an_outage(cluster, page):
    cluster.network.reset_links([("r1-1", "r2-1")])
    await expect(page.get_by_role("status")).to_contain_text("1 of 15 links down")
    await expect(page.locator("#replicas .badge")).to_have_text(["Ready"] * 6)


async def test_requests_to_another_replica_appear_in_the_charts(cluster, page):
    read_rate = page.locator("#throughput-chart li.reads b")
    read_latency = page.locator("#latency-chart li.reads.p99 b")

    async def is_traffic_shown():
        await cluster.transport.send_request("r3-2", "POST", "/v1/assistants/a/list")
        rate, latency = await read_rate.inner_text(), await read_latency.inner_text()
        return rate.isdigit() and int(rate) > 0 and latency.endswith("s")

    await cluster.wait_until("traffic in the charts", is_traffic_shown)
    percentiles = await page.evaluate(
        """async () => {
          const { estimateLatency } = await import("/ui/traffic.js");
          const traffic = { latencyRates: [10, 80, 10] };
          return [0.05, 0.5, 0.99].map((quantile) => estimateLatency(traffic, [1, 3], quantile));
        }"""
    )
    assert percentiles == [0.5, 2, 3]


async def test_restart_catch_up_and_rebuild_of_the_serving_replica_are_shown(cluster, page):
    replica, banner = cluster.replicas[0], page.get_by_role("status")
    activities = page.locator("#replicas tbody tr").first.locator(".activity")
    await write_batch(cluster, "rebuild", [build_put("m", "text")])
    await cluster.compact_log(replica)
    await expect(banner).to_contain_text("Healthy")
    await replica.kill()
    await expect(banner).to_contain_text("This replica does not answer")

    # Without links or a usable compaction rate, neither the catch-up nor the rebuild can end.
    cluster.network.reset_links(cluster.get_boundary_links([replica]))
    replica.set_tuning({"compaction_bytes_per_second": 1})
    await cluster.restart_without_data(replica, "index")
    await expect(activities).to_contain_text(["Catch-up", "Index rebuild0%"])

    cluster.network.heal_links()
    replica.set_tuning({})
    await cluster.restart_replica(replica)
    await expect(banner).to_contain_text("Healthy")
    await expect(activities).to_have_count(0)
