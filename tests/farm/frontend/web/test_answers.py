"""The pages tell what is so, and keep what a user has typed."""

import asyncio
import json
from typing import Any

import httpx
import msgspec
import pytest
from playwright.sync_api import expect

from tests.browsing import browsing
from tests.farm.frontend.api.served import Served, served
from tests.farm.frontend.web.test_pages import CRASH, FLAP, contents, farm, sign_in  # noqa: F401 (fixtures)
from tests.farm.storage.access.memory import Contents, MemoryStorage
from tests.farm.triage.failures import failure, save
from winnow.diagnosis.record import Diagnosis
from winnow.farm.client import Client
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.triage.records import BugEdit
from winnow.trace.targets.build import Build

# ruff: noqa: F811


def _get(farm: Served, path: str, **query: str) -> httpx.Response:
    return httpx.get(farm.url + path, params=query, headers={"Authorization": "Bearer r"})


def test_a_list_and_a_status_give_the_same_record_of_an_old_job(
    farm: Served, contents: Contents
) -> None:
    old = msgspec.to_builtins(failure("old", "flap")) | {"since_removed": 1}
    del old["tenure"]
    ledger = MemoryStorage(contents).ledger
    asyncio.run(ledger.append("job.old", [json.dumps(old).encode()], EMPTY))
    assert _get(farm, "/v1/jobs").json()["jobs"][0] == _get(farm, "/v1/jobs/old").json()


def test_a_queued_failure_waits_for_look_alikes_only_if_one_is_being_searched(
    farm: Served, contents: Contents
) -> None:
    alike: dict[str, Any] = {"may_be_duplicate": True, "first_guess": Diagnosis("loop", "loop")}
    ledger = MemoryStorage(contents).ledger
    asyncio.run(save(ledger, failure("queued", None, **alike)))
    alone = _get(farm, "/jobs/queued").text
    assert "It waits for a worker" in alone and "There are no workers" in alone
    asyncio.run(save(ledger, failure("first", None, state="running", owner="other", **alike)))
    assert "It waits for the results of failures" in _get(farm, "/jobs/queued").text


def test_undoing_a_merge_takes_back_the_title_and_the_owner_that_it_brought(farm: Served) -> None:
    client = Client([farm.url], "s")
    client.edit(CRASH, BugEdit(title="A title", owner="team-a"))
    before = client.bug(FLAP).bug
    assert client.merge(CRASH, FLAP, "key").title == "A title"
    client.split(FLAP, (), "key")
    assert client.bug(FLAP).bug == before
    assert client.bug(CRASH).bug.owner == "team-a"


@pytest.mark.parametrize("button", ["edit", "mute"])
def test_either_button_keeps_both_the_owner_and_the_reason(farm: Served, button: str) -> None:
    with browsing(farm.url) as page:
        sign_in(page, f"{farm.url}/bugs/{CRASH}")
        page.click("#triage summary")
        page.fill("[name=owner]", "team-a")
        page.fill("[name=muted]", "waits for the rewrite")
        page.click(f"[value={button}]")
        expect(page.locator("#muted")).to_contain_text("waits for the rewrite")
        expect(page.locator("#owner")).to_contain_text("team-a")


def test_a_build_is_found_by_any_form_of_its_commit_and_as_the_page_prints_it(
    farm: Served, contents: Contents
) -> None:
    build = Build("b" * 64, "4f2a91c07b")
    asyncio.run(save(MemoryStorage(contents).ledger, failure("f", "flap", build=build)))
    for typed in ("4f2a91c", "4F2A91C07B" + "0" * 30, str(build), "4f2a91c07b ", "bbbbbb"):
        text = _get(farm, "/", build=typed).text
        assert f"/bugs/{FLAP}" in text and f"/bugs/{CRASH}" not in text, typed
    assert "No bug is like that" in _get(farm, "/", build="4f2a91d").text


def test_signing_in_keeps_the_filter_of_a_shared_link(farm: Served) -> None:
    with browsing(farm.url) as page:
        sign_in(page, f"{farm.url}/?search=flap&hours=72")
        expect(page).to_have_url(f"{farm.url}/?search=flap&hours=72")


def test_signing_out_ends_a_copied_cookie_everywhere_and_no_other_browsers(
    farm: Served, contents: Contents
) -> None:
    with httpx.Client(base_url=farm.url) as one, httpx.Client(base_url=farm.url) as other:
        for browser in (one, other):
            browser.post("/login", data={"token": "r"})
        copied = {"Cookie": f"winnow={one.cookies['winnow']}"}
        assert httpx.get(farm.url, headers=copied).status_code == 200
        one.post("/logout")
        with served(contents) as second:
            for url in (farm.url, second.url):
                assert httpx.get(url, headers=copied).status_code == 303
                assert other.get(url).status_code == 200
