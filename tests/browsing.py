"""A page in headless Chromium, which fails the test if anything goes wrong in it."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from playwright.sync_api import Page, ViewportSize, sync_playwright

PHONE = ViewportSize(width=390, height=844)

# A chart or a controller's log may scroll sideways within its own box. Nothing else may.
_TOO_WIDE = """() => [...document.body.querySelectorAll("*")]
    .filter(each => !each.closest("svg, pre, select"))
    .filter(each => each.getBoundingClientRect().right > document.documentElement.clientWidth)
    .map(each => each.outerHTML.slice(0, 80))"""


def too_wide_in(page: Page) -> list[str]:
    """The elements that reach past the window's edge, with everything unfolded."""
    page.evaluate("document.querySelectorAll('details').forEach(each => each.open = true)")
    found: list[str] = page.evaluate(_TOO_WIDE)
    return found


@contextmanager
def browsing(*allowed: str) -> Iterator[Page]:
    """Every request must begin with one of `allowed`."""
    chromium = shutil.which("chromium")
    if chromium is None:
        pytest.skip("chromium is not installed")
    troubles: list[str] = []

    def note_request(url: str) -> None:
        if not url.startswith((*allowed, "data:")):
            troubles.append(f"it loaded {url}")

    def note_message(text: str) -> None:
        if "Content Security Policy" in text:
            troubles.append(text)

    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page()
        page.on("request", lambda request: note_request(request.url))
        page.on("console", lambda message: note_message(message.text))
        page.on("pageerror", lambda error: troubles.append(str(error)))
        yield page
    assert not troubles
