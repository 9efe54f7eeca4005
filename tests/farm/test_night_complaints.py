"""A night is clean only with evidence that its work was done, and could have failed."""

import pytest
from msgspec.structs import replace

from winnow.farm.intake.shapes import NightReport
from winnow.farm.model.jobs import NIGHTS, Job, Night
from winnow.farm.nights.complaints import complaints_about
from winnow.night.book import Book
from winnow.night.counts import ShiftCounts
from winnow.night.coverage import coverage_of
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome

NIGHT = Night(plans={}, seed=1, events=1000, fuzz_until_unix_s=3600, until_unix_s=4000, book="")
JOB = Job(
    job="night",
    kind="night",
    state="done",
    target="toy",
    group=NIGHTS,
    night=NIGHT,
    submitted_by="cron",
    submitted_unix_s=0,
)
SOUND = ShiftCounts(runs=10)


def report_of(*large: ShiftCounts, small: ShiftCounts = SOUND) -> NightReport:
    book = Book.opened(["large", "small"])
    book.take_shift("small", small)
    for counts in large:
        book.take_shift("large", counts)
    total, outcomes = book.total, OutcomeTally()
    outcomes.add(CLEAN, total.runs)
    outcomes.add(RunOutcome(Reason.HANG, total.why_unfinished), total.unfinished)
    outcomes.add(RunOutcome(Reason.OVERLOADED), total.unjudged - total.unfinished)
    return NightReport(JOB, coverage_of(book), [], 0, [], 0, total.runs, outcomes=outcomes)


def _starved(runs: int) -> ShiftCounts:
    return ShiftCounts.of_unjudged(runs, "it was busy", is_unfinished=False)


def test_a_few_runs_on_a_busy_machine_and_a_short_outage_do_not_spoil_a_night() -> None:
    assert not complaints_about(replace(report_of(SOUND, _starved(3)), idle_s=600), ["small"])


def test_a_night_whose_runs_mostly_had_no_verdict_is_no_good_news() -> None:
    report = report_of(ShiftCounts(runs=3), _starved(97), small=ShiftCounts(runs=1000))
    assert "Half of the runs on large" in complaints_about(report)[0]
    lines = report.coverage.in_words()
    assert any("97 had no verdict" in line and "busy" in line for line in lines)


@pytest.mark.parametrize(
    ("report", "words"),
    [
        (report_of(), "No run on large"),
        (report_of(SOUND, small=ShiftCounts()), "No run on small"),
        (report_of(SOUND, ShiftCounts.of_unjudged(1, "it hangs")), "finished, such as: it hangs"),
        (report_of(replace(SOUND, without_input=10)), "before its first input"),
        (replace(report_of(SOUND), missing_failures=1), "lacks 1 failing trace"),
        (replace(report_of(SOUND), idle_s=1200), "for 1,200 of its 3,600 s"),
        (
            replace(report_of(SOUND), job=replace(JOB, night=replace(NIGHT, most_campaigns=21))),
            "Only 20 of its 21",
        ),
    ],
)
def test_each_gap_in_the_evidence_is_a_complaint(report: NightReport, words: str) -> None:
    (complaint,) = complaints_about(report, ["large", "small"])
    assert words in complaint


def test_an_invariant_that_judged_nothing_all_night_is_a_complaint() -> None:
    both, one = (replace(SOUND, idle_invariants=names) for names in (("a", "b"), ("b",)))
    (complaint,) = complaints_about(report_of(one, _starved(1), both, small=both))
    assert '"b" had nothing to judge' in complaint


def test_a_lost_run_that_was_made_again_is_no_complaint_in_a_night_of_one_run() -> None:
    report = report_of(ShiftCounts(runs=1), _starved(1), small=ShiftCounts())
    assert not complaints_about(replace(report, job=JOB.with_night(most_campaigns=1)))
