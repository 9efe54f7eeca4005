"""Searches, the keyboard and wrong addresses, in a browser."""

from collections.abc import Iterator

import pytest
from playwright.sync_api import Page, expect

from tests.browsing import browsing
from tests.farm.frontend.api.served import Served
from tests.farm.frontend.web import test_pages
from tests.farm.frontend.web.test_pages import CRASH, FLAP, PATIENCE_MS, sign_in
from winnow.farm.bugs.records import BugEdit
from winnow.farm.client import Client

contents, farm = test_pages.contents, test_pages.farm


@pytest.fixture
def page(farm: Served) -> Iterator[Page]:
    with browsing(farm.url) as page:
        sign_in(page, farm.url)
        page.wait_for_selector("#filter")
        yield page


@pytest.mark.parametrize("words", ["net-1", "sessions leak"])
def test_a_search_finds_a_merged_bugs_notes_and_shows_the_bug_without_scrolling(
    page: Page, farm: Served, words: str
) -> None:
    client = Client([farm.url], "s")
    client.edit(CRASH, BugEdit("Sessions leak", "NET-1"))
    client.edit(FLAP, BugEdit("A flap", "NET-2"))
    client.merge(CRASH, FLAP)
    page.set_viewport_size({"width": 1280, "height": 400})
    page.fill("[name=search]", words)
    with page.expect_navigation():
        page.keyboard.press("Enter")
    links = page.locator("a[href^='/bugs/']:not([href*='#'])")
    expect(links).to_have_text(["A flap"])
    expect(links).to_be_in_viewport()


def test_a_live_page_keeps_the_keyboards_focus(page: Page, farm: Served) -> None:
    link = page.locator(f"a[href='/bugs/{CRASH}']")
    link.focus()
    Client([farm.url], "s").edit(CRASH, BugEdit("Renamed"))
    expect(link).to_have_text("Renamed", timeout=PATIENCE_MS)
    expect(link).to_be_focused()


def test_a_live_page_that_is_no_longer_found_does_not_blame_the_farm(
    page: Page, farm: Served
) -> None:
    page.goto(f"{farm.url}/jobs/e")
    page.route(page.url, lambda route: route.fulfill(status=404))
    expect(page.get_by_text("belongs to another team")).to_be_visible(timeout=PATIENCE_MS)
    expect(page.get_by_text("does not answer")).to_be_hidden()


@pytest.mark.parametrize(
    ("path", "words"), [("/nowhere", "Not Found"), ("/?state=x", "should be 'new', 'came-back'")]
)
def test_a_wrong_address_gives_a_page_on_which_one_can_sign_out(
    page: Page, farm: Served, path: str, words: str
) -> None:
    page.goto(farm.url + path)
    expect(page.get_by_role("alert")).to_contain_text(words)
    assert "literal[" not in page.content()
    page.click("text=Sign out")
    page.wait_for_url("**/login")
