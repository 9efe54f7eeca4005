"""The farm's pages, in headless Chromium."""

import asyncio
import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir
from functools import partial
from pathlib import Path
from typing import Any

import httpx
import pytest
from msgspec import msgpack
from msgspec.structs import replace
from playwright.sync_api import Page, expect
from prometheus_client.parser import text_string_to_metric_families
from typer.testing import CliRunner

from tests.browsing import PHONE, browsing, too_wide_in
from tests.farm.bugs.failures import failure, save
from tests.farm.frontend.api.served import Served, served
from tests.farm.storage.access.memory import Contents, MemoryStorage
from tests.report.examples import HOSTILE, result_of, trace_of
from winnow.cli.main import app
from winnow.diagnosis.record import Diagnosis, digest
from winnow.farm.bugs.records import BugEdit, FixCheck
from winnow.farm.client import Client
from winnow.farm.model.jobs import Job
from winnow.farm.records.tokens import FRESH_S
from winnow.report.page.explanation import explain
from winnow.trace.file import parse_trace

RESULT = result_of(trace_of(words=HOSTILE))
CRASH, FLAP, OLD = (digest("dead-link", shape) for shape in ("crash", "flap", HOSTILE))
PATIENCE_MS = 30_000


@pytest.fixture
def contents() -> Contents:
    contents = Contents()
    storage, now_s = MemoryStorage(contents), time.time()

    async def fill() -> None:
        told = explain(parse_trace(RESULT))
        blobs = {
            "result": await storage.blobs.put(RESULT),
            "explanation": await storage.blobs.put(msgpack.encode(told)),
        }
        nonsense = await storage.blobs.put(msgpack.encode(replace(told, steps=[])))
        await save(
            storage.ledger,
            failure("a", "crash", now_s, **blobs),
            failure("b", "crash", now_s, **blobs),
            failure("c", "flap", now_s, result=blobs["result"], explanation=nonsense),
            failure("d", HOSTILE, 100, target=HOSTILE, symptom=HOSTILE, reason=HOSTILE, **blobs),
            failure("e", None, now_s, state="running"),
        )

    asyncio.run(fill())
    return contents


@pytest.fixture
def farm(contents: Contents) -> Iterator[Served]:
    with served(contents) as farm:
        yield farm


def sign_in(page: Page, url: str, token: str = "s") -> None:
    page.goto(url)
    page.fill("#token", token)
    page.click("button")


def test_every_page_wants_a_token_and_the_cookie_is_no_good_at_the_api(farm: Served) -> None:
    paths = [
        "/",
        "/jobs",
        "/jobs/a",
        "/jobs/a/story",
        "/farm",
        f"/bugs/{CRASH}",
        "/files/x/y.trace",
    ]
    with httpx.Client(base_url=farm.url) as http:
        assert http.post("/login", data={"token": "wrong"}).status_code == 401
        for path in paths:
            assert http.get(path).headers["location"].startswith("/login")
        signed_in = http.post("/login", data={"token": "r", "then": "//elsewhere.test"})
        assert signed_in.headers["location"] == "/"
        assert [http.get(path).status_code for path in paths] == [200] * 6 + [404]
        cookie = {"Authorization": f"Bearer {http.cookies['winnow']}"}
        assert http.get("/v1/jobs", headers=cookie).status_code == 401


def test_a_reader_and_a_form_from_another_site_change_nothing(farm: Served) -> None:
    form = {"action": "merge", "into": CRASH, "secret": "guess"}
    for token in ("r", "s"):
        with httpx.Client(base_url=farm.url) as http:
            http.post("/login", data={"token": token})
            assert http.post(f"/bugs/{FLAP}", data=form).status_code == 403
    assert len(Client([farm.url], "r").bugs().bugs) == 4


def test_the_night_leads_to_a_bug_and_its_minimal_trace(farm: Served) -> None:
    Client([farm.url], "s").note_check(FLAP, FixCheck("fixed", "build 2", "all were clean"))
    with browsing(farm.url) as page:
        sign_in(page, farm.url, "r")
        for section in ("new", "ongoing", "fixed", "unsorted"):
            expect(page.locator(f"#{section} td a")).to_have_count(1)
        page.click("#new td a")
        expect(page.locator(".timeline .input.race")).to_have_count(1)
        assert page.locator("#logs .log").count() == 5
        assert f"winnow fixed {CRASH}" in page.inner_text("#reproduce")
        with page.expect_download() as download:
            page.click("text=Minimal trace")
        assert Path(download.value.path()).read_bytes() == RESULT


def test_a_job_says_that_it_was_never_examined_and_whose_duplicate_it_seems(
    farm: Served, contents: Contents
) -> None:
    late = failure("late", None, may_be_duplicate=True, first_guess=Diagnosis("loop", "loop"))
    asyncio.run(save(MemoryStorage(contents).ledger, late.left_out("a", 200.0)))
    with browsing(farm.url) as page:
        sign_in(page, farm.url)
        page.goto(f"{farm.url}/jobs/late")
        expect(page.locator("dl")).to_contain_text("never examined")
        page.click(".facts a[href='/jobs/a']")
        expect(page).to_have_url(f"{farm.url}/jobs/a")


def test_text_from_a_controller_is_shown_and_never_run(farm: Served) -> None:
    with browsing(farm.url) as page:
        sign_in(page, farm.url)
        for path in ("/", f"/bugs/{OLD}", "/jobs", "/jobs/d", "/jobs/d/story"):
            page.goto(farm.url + path)
            assert HOSTILE in page.inner_text("main")
            assert page.locator("img, body script").count() == 0


def test_an_explanation_that_makes_no_sense_spoils_only_its_own_part(farm: Served) -> None:
    reply = httpx.get(f"{farm.url}/bugs/{FLAP}", headers={"Authorization": "Bearer r"})
    assert reply.status_code == 200
    assert "cannot be drawn" in reply.text


def test_a_split_and_a_merge_on_one_coordinator_show_on_another(
    farm: Served, contents: Contents
) -> None:
    with served(contents) as second, browsing(farm.url) as page:
        other = Client([second.url], "r")
        sign_in(page, f"{farm.url}/bugs/{CRASH}")
        page.check("input[value=b]")
        page.click("text=Split the chosen")
        expect(page.locator("#failures h2")).to_contain_text("1 failure ")
        assert [each.job for each in other.bug(CRASH).failures] == ["a"]

        page.select_option("select", FLAP)
        page.click("text=Merge this bug")
        expect(page.locator("h1")).to_have_text("Are these one bug?")
        assert {each.job for each in other.bug(FLAP).failures} == {"c"}
        page.click("text=Merge them")
        expect(page).to_have_url(f"{farm.url}/bugs/{FLAP}")
        assert {each.job for each in other.bug(FLAP).failures} == {"b", "c"}

        page.click("text=Undo the merges")
        expect(page.locator("#failures h2")).to_contain_text("1 failure ")


def test_a_new_title_from_an_old_page_leaves_a_newer_ticket_and_owner_alone(
    contents: Contents,
) -> None:
    with served(contents) as farm, browsing(farm.url) as page:
        sign_in(page, f"{farm.url}/bugs/{CRASH[:6]}")
        client = Client([farm.url], "s")
        client.edit(CRASH, BugEdit(ticket="NET-1", owner="ann"))
        page.click("#triage summary")
        page.fill("[name=title]", "A title")
        page.click("[value=edit]")
        expect(page.locator("h1")).to_have_text("A title")
        bug = client.bug(CRASH).bug
        assert (bug.ticket, bug.owner) == ("NET-1", "ann")
        page.click("#triage summary")
        for name in ("title", "ticket", "owner"):
            page.fill(f"[name={name}]", "")
        page.click("[value=edit]")
        expect(page.locator("h1")).not_to_have_text("A title")
        bug = client.bug(CRASH).bug
        assert (bug.title, bug.ticket, bug.owner) == ("", "", "")


def test_a_bug_is_renamed_linked_muted_and_found_again_from_the_page(
    farm: Served, contents: Contents
) -> None:
    with served(contents) as second, browsing(farm.url) as page:
        sign_in(page, f"{farm.url}/bugs/{CRASH[:6]}")
        page.click("#triage summary")
        page.fill("[name=title]", "Takeover forgets a link")
        page.fill("[name=ticket]", "https://tracker.test/NET-7")
        page.click("[value=edit]")
        expect(page.locator("h1")).to_have_text("Takeover forgets a link")
        expect(page.locator("#ticket a")).to_have_attribute("href", "https://tracker.test/NET-7")
        page.click("#triage summary")
        page.fill("[name=ticket]", "javascript:alert(1)")
        page.click("[value=edit]")
        expect(page.locator("#ticket")).to_contain_text("javascript:")
        assert page.locator("#ticket a").count() == 0
        page.click("#triage summary")
        page.fill("[name=muted]", "waits for the rewrite")
        page.click("[value=mute]")
        expect(page.locator("#muted")).to_contain_text("waits for the rewrite")
        assert Client([second.url], "r").bug(CRASH).bug.state == "muted"

        page.goto(farm.url)
        page.fill("[name=search]", "FORGETS takeover")
        page.click("#filter button")
        expect(page.locator(".bugs td > a")).to_have_text(["Takeover forgets a link"])
        page.select_option("[name=state]", "new")
        page.click("#filter button")
        expect(page.locator("main")).to_contain_text("No bug is like that")


def test_no_page_is_wider_than_a_phone(farm: Served) -> None:
    with browsing(farm.url) as page:
        page.set_viewport_size(PHONE)
        sign_in(page, farm.url)
        for path in ("/", f"/bugs/{OLD}", "/jobs", "/jobs/d", "/jobs/a/story", "/farm", "/login"):
            page.goto(farm.url + path)
            assert too_wide_in(page) == [], path


def command_at(farm: Served, *arguments: str, status: int = 0) -> Any:
    env = {"WINNOW_URL": farm.url, "WINNOW_TOKEN": "s"}
    done = CliRunner().invoke(app, [*arguments, "--json"], env=env)
    assert done.exit_code == status, done.output
    return json.loads(done.stdout)


def test_the_commands_rename_link_mute_and_filter_too(farm: Served) -> None:
    winnow = partial(command_at, farm)
    winnow("rename", FLAP, "Lost flap")
    winnow("link", FLAP, "NET-8")
    muted = winnow("mute", FLAP, "--reason", "later")
    assert (muted["title"], muted["ticket"], muted["state"]) == ("Lost flap", "NET-8", "muted")
    for wanted in (("--search", "net-8"), ("--state", "muted")):
        assert [each["bug"] for each in winnow("bugs", *wanted)["bugs"]] == [FLAP]
    assert winnow("unmute", FLAP)["state"] == "new"
    assert "may be several bugs" in winnow("mute", "dead-link", "--reason", "x", status=2)["error"]


def test_the_start_of_an_id_will_do_and_a_bug_can_be_fetched(
    farm: Served, contents: Contents, tmp_path: Path
) -> None:
    winnow, out = partial(command_at, farm), tmp_path / "bug.trace"
    result = winnow("status", "a")["result"]
    twins = (failure("5c1e0a", "flap", result=result), failure("5c1e0b-open", None))
    asyncio.run(save(MemoryStorage(contents).ledger, *twins, failure("77d3a9", "flap")))
    for short in (CRASH, CRASH[:5], "5c1e0a"):
        winnow("fetch", short, "-o", str(out))
        assert out.read_bytes() == RESULT
        out.unlink()
    with chdir(tmp_path):
        assert winnow("report", CRASH[:6])["path"] == f"{CRASH[:6]}.html"
        assert "there is no job, bug or trace" in winnow("show", "abcdef", status=2)["error"]
    assert "may be any of" in winnow("status", "5c1e", status=2)["error"]
    assert winnow("status", "5c1e0b", "--history")["job"] == "5c1e0b-open"
    assert winnow("cancel", "5c1e0b")["state"] == "cancelled"
    assert winnow("bugs", "77d3")["bug"]["bug"] == FLAP
    assert winnow("split", FLAP[:4], "77d3")["job"] == "77d3a9"
    assert winnow("merge", FLAP[:4], CRASH[:4])["bug"] == CRASH


def test_the_commands_merge_and_split_too(farm: Served) -> None:
    winnow = partial(command_at, farm)
    assert winnow("merge", FLAP, OLD, CRASH)["failures"] == 4
    made = winnow("split", CRASH, "b", "c", "--key", "once")
    assert winnow("split", CRASH, "b", "c", "--key", "once")["bug"] == made["bug"]
    assert [each["job"] for each in winnow("bugs", made["bug"])["failures"]] == ["c", "b"]
    assert winnow("split", CRASH)["failures"] == 1
    assert "not a failure of" in winnow("split", CRASH, "e", status=2)["error"]
    assert "may be several bugs" in winnow("merge", "dead-link", CRASH, status=2)["error"]


def test_a_jobs_page_follows_it_and_says_when_it_cannot(farm: Served, contents: Contents) -> None:
    def update(job: Job) -> None:
        asyncio.run(save(MemoryStorage(contents).ledger, job))

    with browsing(farm.url) as page, ThreadPoolExecutor() as elsewhere:
        sign_in(page, f"{farm.url}/jobs/e")
        expect(page.locator("#search")).to_be_visible()
        better = failure("e", "flap", state="running", inputs=17, result="1" * 64)
        elsewhere.submit(update, better).result()
        expect(page.locator("text=Best result so far")).to_be_visible(timeout=PATIENCE_MS)
        assert "17" in page.inner_text(".tiles")

        farm.storage.faults.cut_off = True
        expect(page.locator("#stale")).to_be_visible(timeout=PATIENCE_MS)
        time.sleep(FRESH_S)  # until the sign-in must be confirmed again
        page.click("nav >> text=Farm")
        expect(page.get_by_role("alert")).to_contain_text("stores cannot be reached")


def test_prometheus_can_read_the_metrics_and_those_of_an_outage(farm: Served) -> None:
    def values_at(path: str, **headers: str) -> dict[tuple[str, ...], float]:
        text = httpx.get(farm.url + path, headers=headers).text
        return {
            (sample.name, *sample.labels.values()): sample.value
            for family in text_string_to_metric_families(text)
            for sample in family.samples
        }

    values = values_at("/metrics", Authorization="Bearer r")
    assert (values["winnow_jobs", "done"], values["winnow_bugs", "new"]) == (4, 2)
    assert {("winnow_reproduction_ratio",), ("winnow_inconclusive_ratio",)} <= values.keys()
    assert values["winnow_accepting",] == 1
    farm.storage.faults.cut_off = True
    assert values_at("/health?as_metrics=true")["winnow_accepting",] == 0


def test_a_night_that_never_ran_does_not_look_like_a_clean_one() -> None:
    def night_of(*changes: dict[str, Any]) -> str:
        contents, now_s = Contents(), time.time()
        runs = [
            replace(failure(f"run-{at}", None, now_s), kind="campaign", invariant=None, **change)
            for at, change in enumerate(changes)
        ]
        asyncio.run(save(MemoryStorage(contents).ledger, *runs))
        with served(contents) as farm:
            assert Client([farm.url], "r").bugs().runs.clean == changes.count({"state": "done"})
            return httpx.get(farm.url, headers={"Authorization": "Bearer r"}).text

    broken = {"state": "failed", "reason": "replica 0 exited.\nImportError: no module named <x>"}
    assert "No fuzzing run has been made" in night_of()
    assert 'id="unjudged"' not in night_of({"state": "done"})
    page = night_of(broken, broken, {"state": "done"})
    assert "2 of 3 fuzzing runs came to no verdict" in page
    assert page.count("ImportError: no module named &lt;x&gt;") == 1


def test_the_list_of_bugs_says_which_are_in_doubt(contents: Contents) -> None:
    slipped = failure("f", "slipped", time.time(), doubt="the recording had no takeover")
    asyncio.run(save(MemoryStorage(contents).ledger, slipped))
    with served(contents) as farm:
        text = httpx.get(farm.url, headers={"Authorization": "Bearer s"}).text
    assert text.count(">in doubt<") == 1
