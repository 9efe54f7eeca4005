"""The pages show all the work that is under way, and deny none."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from bench.farm.standin import TARGET
from tests.browsing import browsing
from tests.farm.frontend.api.served import served
from tests.farm.frontend.api.test_app import TRACE
from tests.farm.frontend.web.test_pages import PATIENCE_MS, sign_in
from tests.farm.simulation.test_night_accounts import REQUEST
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.client import Client
from winnow.farm.frontend.api.reading import view_of
from winnow.farm.frontend.web import pages
from winnow.farm.intake.shapes import Share
from winnow.farm.model.jobs import CAMPAIGNS
from winnow.farm.nights import leading as nights
from winnow.farm.nights.report import report_on


def test_the_farm_is_not_called_idle_while_another_teams_tasks_wait(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    theirs = Share("theirs", CAMPAIGNS, "c-1", 1.0, 1, 0, 11, team="red")
    monkeypatch.setattr(pages, "view_of", lambda node: replace(view_of(node), shares=[theirs]))
    with served() as farm, browsing(farm.url) as page:
        sign_in(page, f"{farm.url}/farm")
        assert "No job of your team wants" in page.inner_text("#shares")


def test_the_replays_with_which_a_night_begins_show_on_the_first_page() -> None:
    with served() as farm, browsing(farm.url) as page:
        client = Client([farm.url], "s")
        trace, build = client.submit(TRACE).trace, client.store_build(TARGET, "night")
        job = client.start_replays(ReplayRequest(trace, 1, build))
        sign_in(page, farm.url)
        assert f"being replayed on {TARGET.name}" in page.inner_text(".replaying")
        client.cancel(job.job)
        expect(page.locator(".replaying")).to_have_count(0, timeout=PATIENCE_MS)


def test_a_cancelled_nights_page_counts_the_runs_of_its_unfinished_shifts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Only a shift that has ended is in a night's totals, but each reports its runs as it goes."""
    monkeypatch.setattr(
        nights, "report_on", lambda *given: replace(report_on(*given), clean_runs=3, failing_runs=4)
    )
    with served() as farm, browsing(farm.url) as page:
        client = Client([farm.url], "s")
        night = client.cancel(client.start_night(REQUEST, "key").job)
        sign_in(page, f"{farm.url}/jobs/{night.job}")
        assert "7 runs" in " ".join(page.inner_text(".tiles").split())
