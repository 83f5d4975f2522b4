"""Opens the console in the Chromium that is on PATH."""

import contextlib
import shutil
from collections.abc import AsyncIterator

from playwright.async_api import Browser, Page, async_playwright, expect

TIMEOUT_MS = 60_000


@contextlib.asynccontextmanager
async def launch_browser() -> AsyncIterator[Browser]:
    path = shutil.which("chromium")
    if path is None:
        raise FileNotFoundError("chromium is not on PATH")
    expect.set_options(timeout=TIMEOUT_MS)
    async with (
        async_playwright() as playwright,
        await playwright.chromium.launch(executable_path=path) as browser,
    ):
        yield browser


async def submit_key(page: Page, api_key: str) -> None:
    await page.get_by_label("API key").fill(api_key)
    await page.get_by_role("button", name="Sign in").click()
