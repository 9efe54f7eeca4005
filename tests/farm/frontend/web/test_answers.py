"""The pages tell what is so, and keep what a user has typed."""

import asyncio
import json
import time
from typing import Any

import httpx
import msgspec
import pytest
from playwright.sync_api import expect

from tests.browsing import PHONE, browsing
from tests.farm.bugs.failures import failure, save
from tests.farm.frontend.api.served import Served, served
from tests.farm.frontend.web.test_pages import CRASH, FLAP, contents, farm, sign_in  # noqa: F401 (fixtures)
from tests.farm.storage.access.memory import Contents, MemoryStorage
from winnow.diagnosis.record import Diagnosis
from winnow.farm.bugs.records import BugEdit
from winnow.farm.client import Client
from winnow.farm.frontend.web.users import Use, Workers, users_of
from winnow.farm.intake.shapes import Share
from winnow.farm.model.jobs import CAMPAIGNS, Campaign, Job, JobVerdict, Night
from winnow.farm.model.teams import DEFAULT_TEAM
from winnow.farm.records.catalog import Catalog
from winnow.farm.storage.access.interface import EMPTY
from winnow.night.book import Book, pack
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


def test_the_page_of_a_queued_campaign_says_why_it_waits_and_that_it_is_urgent(
    farm: Served, contents: Contents
) -> None:
    fields: dict[str, Any] = {"kind": "campaign", "group": CAMPAIGNS, "priority": "urgent"}
    queued = msgspec.structs.replace(failure("queued", None), symptom="", **fields)
    asyncio.run(save(MemoryStorage(contents).ledger, queued))
    page = _get(farm, "/jobs/queued").text
    assert "It waits for a place among the active jobs" in page and ">urgent</span>" in page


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


async def _save_a_night(contents: Contents, **fields: Any) -> None:
    storage, now_s = MemoryStorage(contents), time.time()
    book = await storage.blobs.put(pack(Book({})))
    night = Night(plans={}, seed=1, events=1, fuzz_until_unix_s=0, until_unix_s=0, book=book)
    job = Job(
        job="night1",
        kind="night",
        target="sample",
        build=Build("b" * 64, "v7"),
        group="nights",
        night=night,
        submitted_by="routing-ci",
        submitted_unix_s=now_s - 600,
        **fields,
    )
    await save(storage.ledger, job, failure("tonights", "a reboot", now_s, part_of="night1"))


def test_the_morning_page_first_gives_the_nights_verdict_its_build_and_its_new_bugs(
    farm: Served, contents: Contents
) -> None:
    assert "No night has ended" in _get(farm, "/").text
    verdict = JobVerdict("failed", 1, "Failed: 1 bug, of which 1 new.")
    asyncio.run(_save_a_night(contents, state="done", ended_unix_s=time.time(), verdict=verdict))
    with browsing(farm.url) as page:
        sign_in(page, farm.url)
        first = page.locator("main > header + *")
        expect(first).to_contain_text("The last night of sample failed on build v7")
        expect(first.locator("li a")).to_have_text(["a reboot"])


def test_a_bugs_events_rate_and_replay_command_need_no_scrolling(farm: Served) -> None:
    with browsing(farm.url) as page:
        sign_in(page, f"{farm.url}/bugs/{CRASH}")
        for part in ("#story .steps", "#rate", f'text="winnow replay {CRASH}.trace"'):
            expect(page.locator(part)).to_be_in_viewport(ratio=1)


def test_workers_are_put_down_to_the_night_or_the_campaign_that_found_a_failure() -> None:
    contents = Contents()
    catalog = Catalog(MemoryStorage(contents).ledger)
    campaign = failure("run", None, kind="campaign", campaign=Campaign("plan", 1, 1), owner="c-1")

    async def fill() -> None:
        await _save_a_night(contents)
        found = failure("found", None, submitted_by="campaign run")
        await save(MemoryStorage(contents).ledger, campaign, found)
        await catalog.refresh()

    asyncio.run(fill())
    running = [("x", "night1", 20), ("tonights", "", 5), ("y", "plan", 2), ("found", "", 1)]
    shares = [Share(job, "", "c-1", 1.0, count, 0, 3, night=night) for job, night, count in running]
    assert users_of(shares, catalog, lambda _: False) == [(Use(DEFAULT_TEAM), Workers(4.0, 28, 12))]
    assert users_of(shares, catalog, lambda _: True) == [
        (Use(DEFAULT_TEAM, "routing-ci", "sample", "night1"), Workers(2.0, 25, 6)),
        (Use(DEFAULT_TEAM, "test", "sample", ""), Workers(2.0, 3, 6)),
    ]


def test_a_search_finds_a_quoted_phrase_and_a_jobs_id(farm: Served, contents: Contents) -> None:
    asyncio.run(save(MemoryStorage(contents).ledger, failure("5c1e0a7b", "flap")))
    client = Client([farm.url], "s")
    client.edit(FLAP, BugEdit(title="etcd loses a watch"))
    client.edit(CRASH, BugEdit(title="a watch loses etcd"))
    for typed in ('"loses a watch"', "etcd “Loses a”", "5c1e0a7b", " 5C1E0 "):
        text = _get(farm, "/", search=typed).text
        assert ">etcd loses a watch<" in text and f"/bugs/{CRASH}" not in text, typed


def test_the_list_of_bugs_can_be_put_in_another_order(farm: Served, contents: Contents) -> None:
    asyncio.run(save(MemoryStorage(contents).ledger, failure("f", "tiny", time.time(), inputs=1)))
    for order, is_tiny_first in (("failures", False), ("smallest", True), ("latest", True)):
        text = _get(farm, "/", order=order).text
        assert (text.index(">tiny<") < text.index(">crash<")) == is_tiny_first


def test_a_jobs_story_names_the_file_that_its_page_downloads(farm: Served) -> None:
    assert '/a.trace"' in _get(farm, "/jobs/a").text
    assert "winnow replay a.trace" in _get(farm, "/jobs/a/story").text


@pytest.mark.parametrize(("typed", "meant"), [("/bugs", "/"), ("/farm/", "/farm")])
def test_an_address_that_is_nearly_a_pages_leads_there(
    farm: Served, typed: str, meant: str
) -> None:
    assert _get(farm, typed).headers["location"] == meant


def test_a_live_page_goes_on_after_a_download_and_says_when_it_is_revoked(
    farm: Served, contents: Contents
) -> None:
    trace = Client([farm.url], "r").status("a").result
    asyncio.run(
        save(MemoryStorage(contents).ledger, failure("live", None, state="running", trace=trace))
    )
    with browsing(farm.url) as page:
        page.set_viewport_size(PHONE)
        sign_in(page, f"{farm.url}/jobs/live")
        with page.expect_download():
            page.click("text=Original")
        page.evaluate(
            "const box = document.getElementById('search'); box.scrollLeft = 90; box.title = 'old'"
        )
        expect(page.locator("#search[title]")).to_have_count(0, timeout=30_000)
        assert page.evaluate("document.getElementById('search').scrollLeft") == 90
        page.context.clear_cookies()
        expect(page.locator("#signed-out")).to_be_visible(timeout=30_000)
        expect(page.locator("#stale")).to_be_hidden()
