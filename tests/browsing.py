"""A page in headless Chromium, which fails the test if anything goes wrong in it."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from playwright.sync_api import Page, sync_playwright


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
