import pytest
from playwright.async_api import Error, expect

from tools.console.browser import submit_key
from tools.console.tests.support import build_put, run_query, select_assistant, write_batch

pytestmark = pytest.mark.asyncio(loop_scope="session")

MARKUP = '<img src=x onerror="window.injected=1"><script>window.injected=1</script>&amp;?#%2F'


async def test_key_is_checked_survives_a_reload_and_is_removed_by_signing_out(page):
    await expect(page.locator("#connection")).to_have_text("Connected to r1-1")
    await page.reload()
    await page.get_by_role("button", name="Sign out").click()
    await expect(page.get_by_label("API key")).to_be_visible()
    assert await page.evaluate("sessionStorage.length + localStorage.length") == 0
    await submit_key(page, "wrong")
    await expect(page.get_by_role("alert")).to_contain_text("key")
    await expect(page.locator("#application")).to_be_hidden()


async def test_security_policy_blocks_the_parsing_of_markup(cluster, browser):
    async with await browser.new_page() as page:
        response = await page.goto(cluster.transport.endpoints.urls["r1-1"] + "/ui/")
        assert response.headers["content-security-policy"].startswith("default-src 'none';")
        with pytest.raises(Error, match="TrustedHTML"):
            await page.evaluate("document.body.innerHTML = '<b>text</b>'")


async def test_markup_in_names_ids_text_and_metadata_stays_text(cluster, page):
    await write_batch(cluster, MARKUP, [build_put(MARKUP, MARKUP, **{"<i>key</i>": "<hr>"})])
    await select_assistant(page, MARKUP)
    await expect(page.locator("#results .memory-text")).to_have_text(MARKUP)
    await page.locator("#results .item").click()
    await expect(page.locator("#trace .user-text")).to_have_text(
        [MARKUP, MARKUP, '{"<i>key</i>":"<hr>"}']
    )
    await run_query(page, "Trace id", "<i>absent</i>")
    await expect(page.locator("#trace .error")).to_contain_text("<i>absent</i>")
    assert await page.locator("main :is(img, script, i, hr)").count() == 0
    assert await page.evaluate("window.injected") is None


async def test_dot_segments_are_traced(cluster, page):
    await write_batch(cluster, "..", [build_put(".", "Text of a dot")])
    await select_assistant(page, "..")
    await page.locator("#results .item").click()
    await expect(page.locator("#trace .user-text")).to_have_text([".", "Text of a dot"])


async def test_trace_names_the_version_of_each_field(cluster, page):
    await write_batch(cluster, "fields", [build_put("m", "Tea")])
    await cluster.wait_until_replicated()
    cluster.network.reset_links(cluster.get_boundary_links(cluster.get_region("r3")))
    await write_batch(cluster, "fields", [{"op": "update", "id": "m", "text": "Coffee"}], "r3-1")
    await write_batch(cluster, "fields", [{"op": "update", "id": "m", "metadata_patch": {"a": 1}}])
    cluster.network.heal_links()
    await cluster.wait_until_replicated()
    await select_assistant(page, "fields")
    await page.locator("#results .item").click()
    versions = page.locator(".version")
    await expect(versions.locator(".badge")).to_have_text(["Current", *3 * ["Partly current"]])
    await expect(versions).to_contain_text(["metadata.a", "text, embedding", "metadata"])

    await write_batch(cluster, "fields", [build_put("m", "Water")])
    await page.locator("#results .item").click()
    await expect(versions.locator(".badge")).to_have_text(["Current", *3 * ["Superseded"]])


async def test_memories_can_be_paged_searched_and_filtered(cluster, page):
    notes = [build_put(f"note-{index}", f"Note {index}", user=2**53) for index in range(60)]
    await write_batch(
        cluster, "travel", [*notes, build_put("seat", "Prefers a window seat", user=2**53 + 1)]
    )
    texts = page.locator("#results .memory-text")
    await select_assistant(page, "travel")
    await expect(texts).to_have_count(50)
    await page.get_by_role("button", name="Load more").click()
    await expect(texts).to_have_count(61)

    await run_query(page, "Keywords", "notes that prefer the window")
    await expect(page.locator("#results .badge")).to_have_count(50)
    await expect(texts.first).to_have_text("Prefers a window seat")
    await expect(page.locator("#results")).to_contain_text("Only the top 50 matches are shown.")
    await run_query(page, "Contains", "NOTE 59")
    await expect(texts).to_have_text(["Note 59"])
    # A JavaScript number would round this integer to that of the other memories.
    await run_query(page, "Contains", "e", '{"user": 9007199254740993}')
    await expect(page.locator("#results .metadata")).to_have_text(['{"user":9007199254740993}'])
    await run_query(page, "Contains", "", "{user")
    await expect(page.locator("#results")).to_contain_text("The filter is not valid JSON")
    await page.get_by_label("Name prefix").fill("absent")
    await expect(page.locator("#assistants")).to_have_text("No assistant matches.")


async def test_limited_key_sees_only_its_assistant_until_it_is_revoked(cluster, page):
    for assistant in ("own", "foreign"):
        await write_batch(cluster, assistant, [build_put("m", f"Text of {assistant}")])
    request = {"role": "read", "assistant": "own"}
    _, key = await cluster.transport.send_request("r1-1", "POST", "/v1/keys", request, timeout_s=60)
    await page.get_by_role("button", name="Sign out").click()
    await submit_key(page, key["key"])
    await select_assistant(page, "own")
    await expect(page.locator("#assistants .item")).to_have_text(["own"])
    await page.locator("#results .item").click()
    await expect(page.locator("#trace")).to_contain_text("Text of own")

    path = f"/v1/keys/{key['id']}/revoke"
    await cluster.transport.send_request("r1-1", "POST", path, {"id": key["id"]}, timeout_s=60)
    await expect(page.get_by_label("API key")).to_be_visible()
    assert "Text of own" not in await page.content()


async def test_trace_of_an_assistant_without_memories_has_a_url(cluster, page):
    assistant, memory_id = "emptied?a=b#c", "a&b ?"
    operations = [build_put(memory_id, "Tea"), {"op": "delete", "id": memory_id}]
    await write_batch(cluster, assistant, operations)
    await page.get_by_role("link", name="Memories").click()
    await page.get_by_label("Name prefix").fill(assistant)
    await page.get_by_label("Name prefix").press("Enter")
    await run_query(page, "Trace id", memory_id)
    await expect(page.locator(".version b")).to_have_text(["delete", "put"])
    await page.get_by_role("button", name="Sign out").click()
    await submit_key(page, cluster.transport.endpoints.api_key)
    await expect(page.locator("#selected-assistant")).to_have_text(assistant)
    await expect(page.locator(".version b")).to_have_text(["delete", "put"])


async def test_key_in_curly_quotes_gets_a_message_that_names_them(cluster, page):
    await page.get_by_role("button", name="Sign out").click()
    await submit_key(page, f"\u201c{cluster.transport.endpoints.api_key}\u201d")
    await expect(page.get_by_role("alert")).to_contain_text('the character "\u201c"')
