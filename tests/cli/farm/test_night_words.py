"""What a night prints agrees with its exit status."""

import pytest
from msgspec.structs import replace

from winnow.cli.farm.night import _describe
from winnow.farm.bugs.records import Bug, BugState
from winnow.farm.intake.shapes import NightReport
from winnow.farm.model.jobs import Job
from winnow.farm.nights.verdict import fails_a_night, judge_night
from winnow.night.book import Book
from winnow.night.coverage import coverage_of

BUG = Bug(
    bug="a" * 12,
    state="ongoing",
    target="toy",
    invariant="crash",
    symptom="It exits.",
    shape=None,
    group="crash",
    failures=2,
    recent_failures=2,
    open_jobs=0,
    first_unix_s=0,
    last_unix_s=0,
    job="job",
    inputs=None,
    orderings=None,
)


@pytest.mark.parametrize(
    ("state", "words"),
    [
        ("new", "1 new"),
        ("came-back", "1 back after a fix"),
        ("unsorted", "2 failures with no result"),
    ],
)
def test_the_first_line_names_whatever_fails_a_night_that_fails_only_on_news(
    state: BugState, words: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_URL", "https://farm")
    bug = replace(BUG, state=state)
    assert fails_a_night(bug, [bug], only_news=True)
    job = Job(
        job="night",
        kind="night",
        target="toy",
        group="",
        submitted_by="",
        submitted_unix_s=0,
        state="done",
    )
    report = NightReport(job, coverage_of(Book.opened(["ring"]), [], []), [(bug, 2)], 0, [], 2)
    verdict = judge_night(report, [bug])
    assert verdict.exit_status == 1
    assert words in _describe(report, verdict).splitlines()[0]
