"""A save changes only what its author changed, on the bug that they saw, or says why it did not."""

from collections.abc import Iterator
from unittest.mock import AsyncMock

import httpx
import pytest
from msgspec.structs import replace
from playwright.sync_api import Page, expect

from tests.browsing import browsing
from tests.farm.frontend.api.served import Served
from tests.farm.frontend.web import test_pages
from tests.farm.frontend.web.test_pages import CRASH, FLAP, PATIENCE_MS, sign_in
from winnow.farm.bugs.records import BugEdit
from winnow.farm.bugs.service import Triage
from winnow.farm.client import Client
from winnow.farm.storage.access.interface import UnavailableError

contents, farm = test_pages.contents, test_pages.farm


@pytest.fixture
def colleague(farm: Served) -> Client:
    return Client([farm.url], "s")


@pytest.fixture
def page(farm: Served) -> Iterator[Page]:
    with browsing(farm.url) as page:
        sign_in(page, f"{farm.url}/bugs/{CRASH}")
        page.wait_for_selector("#triage")
        yield page


def _save(page: Page, name: str, text: str, action: str = "edit") -> None:
    """Waits for the next page, or for this one to say why there is none."""
    page.locator("#triage").evaluate("details => details.open = true")
    page.fill(f"[name={name}]", text)
    page.click(f"[value={action}]")
    page.locator("body:not(:has(#triage[open])), #unsaved:visible").wait_for()
    page.wait_for_load_state()


def test_a_mute_with_no_reason_keeps_what_was_typed(page: Page, colleague: Client) -> None:
    _save(page, "title", "A long title", "mute")
    expect(page.get_by_role("alert")).to_contain_text("Nothing was saved")
    page.fill("[name=muted]", "it can wait")
    with page.expect_navigation():
        page.click("[value=mute]")
    bug = colleague.bug(CRASH).bug
    assert (bug.title, bug.muted) == ("A long title", "it can wait")


def test_an_edit_with_no_quorum_says_so_and_keeps_what_was_typed(
    page: Page, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Triage, "refresh", AsyncMock(side_effect=UnavailableError("no quorum")))
    _save(page, "title", "A long title")
    expect(page.get_by_role("alert")).to_contain_text("Nothing was saved")
    expect(page.locator("[name=title]")).to_have_value("A long title")


def test_going_back_brings_no_old_owner_back(page: Page, colleague: Client) -> None:
    page.route("**/live.js", lambda route: route.abort())  # which leaves no page to go back to
    page.reload()
    _save(page, "owner", "ann")
    colleague.edit(CRASH, BugEdit(owner="bob"))
    page.go_back()
    _save(page, "ticket", "NET-1")
    bug = colleague.bug(CRASH).bug
    assert (bug.owner, bug.ticket) == ("bob", "NET-1")


def test_a_title_does_not_land_on_the_bug_that_has_taken_this_one_in(
    page: Page, colleague: Client
) -> None:
    colleague.edit(FLAP, BugEdit(title="A flap"))
    colleague.merge(CRASH, FLAP, "key")
    _save(page, "title", "A crash")
    assert colleague.bug(FLAP).bug.title == "A flap"
    expect(page.get_by_role("alert")).to_contain_text(f"part of bug {FLAP}")


def test_the_second_save_of_a_field_is_told_of_the_first(page: Page, colleague: Client) -> None:
    colleague.edit(CRASH, BugEdit(owner="bob"))
    _save(page, "owner", "ann")
    assert colleague.bug(CRASH).bug.owner == "bob"
    expect(page.get_by_role("alert")).to_contain_text("'bob' meanwhile. Your owner was 'ann'")


def test_a_note_of_two_lines_outlasts_the_save_of_another_field(
    page: Page, colleague: Client
) -> None:
    colleague.edit(CRASH, BugEdit(muted="one\ntwo"))
    page.reload()
    _save(page, "owner", "ann")
    bug = colleague.bug(CRASH).bug
    assert (bug.owner, bug.muted) == ("ann", "one\ntwo")


def test_a_save_after_signing_out_says_that_it_was_not_saved(page: Page) -> None:
    page.context.clear_cookies()
    _save(page, "owner", "ann")
    expect(page.get_by_role("alert")).to_contain_text("not saved")
    sign_in(page, page.url)
    page.wait_for_url(f"**/bugs/{CRASH}")


def test_a_merge_mutes_no_bug_and_hides_no_ticket_unannounced(
    page: Page, colleague: Client
) -> None:
    def ask_to_merge() -> None:
        page.goto(page.url)
        page.select_option("select", FLAP)
        page.click("text=Merge this bug")
        page.wait_for_selector("text=Merge them")

    colleague.edit(CRASH, BugEdit(ticket="NET-1"))
    ask_to_merge()
    colleague.edit(FLAP, BugEdit(ticket="NET-2", muted="known"))
    page.click("text=Merge them")
    page.wait_for_selector("text=Nothing was saved")
    ask_to_merge()
    expect(page.locator(".callout")).to_contain_text(["will be muted too", "NET-2, and not NET-1"])
    page.click("text=Merge them")
    page.wait_for_selector("text=also ticket NET-1")


def test_a_merge_that_was_undone_is_made_again_from_its_reloaded_confirmation(
    page: Page, colleague: Client
) -> None:
    page.select_option("select", FLAP)
    with page.expect_request(lambda request: request.method == "POST") as asking:
        page.click("text=Merge this bug")
    page.click("text=Merge them")
    page.wait_for_url(f"**/bugs/{FLAP}")
    colleague.split(FLAP, (), "key")
    headers = {"content-type": asking.value.headers["content-type"]}
    again = page.request.post(asking.value.url, data=asking.value.post_data, headers=headers)
    page.route(asking.value.url, lambda route: route.fulfill(response=again), times=1)
    page.goto(asking.value.url)
    page.click("text=Merge them")
    page.wait_for_url(f"**/bugs/{FLAP}")
    assert colleague.bug(FLAP).bug.merged == (CRASH,)


def test_a_live_page_names_the_token_whose_content_it_shows(page: Page, farm: Served) -> None:
    page.goto(f"{farm.url}/jobs")
    cookie = httpx.post(f"{farm.url}/login", data={"token": "r"}).cookies["winnow"]
    page.context.add_cookies([{"name": "winnow", "value": cookie, "url": farm.url}])
    expect(page.locator("nav small")).to_have_text("viewer", timeout=PATIENCE_MS)


def test_an_edit_is_saved_while_the_disks_are_nearly_full(
    page: Page, colleague: Client, farm: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    refuse = AsyncMock(side_effect=UnavailableError("the disk of store1 is nearly full"))
    monkeypatch.setattr(type(farm.storage), "require_writable", refuse)
    _save(page, "owner", "ann")
    assert colleague.bug(CRASH).bug.owner == "ann"


def test_a_page_mutes_no_bug_that_was_merged_into_its_own_meanwhile(
    page: Page, colleague: Client
) -> None:
    colleague.merge(FLAP, CRASH, "key")
    _save(page, "muted", "harmless")
    assert not colleague.bug(FLAP).bug.muted
    expect(page.get_by_role("alert")).to_contain_text(f"merges into bug {CRASH}")


def test_a_bug_with_packed_failures_offers_no_empty_page_of_older_ones(
    page: Page, monkeypatch: pytest.MonkeyPatch
) -> None:
    unpacked = Triage.bug
    monkeypatch.setattr(Triage, "bug", lambda *given: replace(unpacked(*given), failures=900))
    page.reload()
    expect(page.locator("main")).to_contain_text("900")
    expect(page.get_by_text("Older failures")).to_have_count(0)
