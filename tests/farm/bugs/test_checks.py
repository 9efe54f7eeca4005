"""The farm makes a night's replays of known bugs itself, and any coordinator can carry on."""

from collections.abc import Callable, Iterator
from typing import Any

import pytest
from msgspec.structs import replace

from bench.farm.rig import wait_until
from tests.farm.bugs.failures import failure
from tests.farm.bugs.project import Project, build, is_clean, project  # noqa: F401 (a fixture)
from winnow.cli.farm import night as night_command
from winnow.farm.bugs.records import BugEdit
from winnow.farm.intake.shapes import CheckOutcome, ReplayedBug
from winnow.farm.model import jobs
from winnow.farm.nights.ending import MAKE_UP_S, with_time_to_make_up
from winnow.farm.rechecks import known_bugs
from winnow.fixes.replaying import FailingTrace
from winnow.fixes.reports import FixReport
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target

# ruff: noqa: F811

V1 = build("v1", "a1", "b1")


def _findings(project: Project, night: str) -> list[str]:
    return [each.finding for each in project.client.night(night).known]


def test_one_request_stores_a_night_and_makes_its_build_the_current_one(project: Project) -> None:
    bug = project.bug(project.fail(V1, "a1"))
    night = project.begin(tonight := build("v2"))
    assert [each.build for each in project.client.builds()] == [build_of(tonight)]
    assert [each.bug.bug for each in project.client.due_checks(night).replays] == [bug.bug]
    assert _findings(project, project.check(night)) == ["gone"]
    assert project.bug(bug.job).is_closed and not project.client.due_checks(night).replays


@pytest.mark.parametrize("name", ["sample", "a former name"])
def test_a_fixed_bug_that_was_not_replayed_in_time_costs_a_night_its_verdict(
    project: Project, name: str
) -> None:
    job = project.fail(build("v1", "a1", name=name), "a1")
    project.note_check(job, "fixed", build("v2", name=name))
    assert not is_clean(project.end(project.begin(build("v3"))))


@pytest.mark.parametrize(("causes", "finding"), [((), "gone"), (("a1",), "still-there")])
@pytest.mark.parametrize("was_fixed", [False, True])
def test_a_check_that_was_recorded_and_never_reported_is_made_again_with_the_same_finding(
    project: Project, causes: tuple[str, ...], finding: str, was_fixed: bool
) -> None:
    job = project.fail(V1, "a1")
    if was_fixed:
        project.night(build("v2"))
        finding = {"gone": "still-fixed", "still-there": "back"}[finding]
    night = project.begin(tonight := build("v3", *causes))
    due = project.client.due_checks(night)
    known_bugs.KnownBugs(project.client, tonight, "lost", due).replay(due.replays[0])
    state = project.bug(job).state
    assert _findings(project, project.check(night)) == [finding]
    assert (project.bug(job).state, is_clean(project.end(night))) == (state, not causes)


def test_a_check_that_trips_winnow_up_is_inconclusive_and_the_others_are_made(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    for cause in ("a1", "b1"):
        project.fail(V1, cause)
    checks: Iterator[Callable[..., object]] = iter([lambda *_: 1 / 0, project.check_build])
    monkeypatch.setattr(known_bugs, "check_build", lambda *given: next(checks)(*given))
    night = project.check(project.begin(build("v2")))
    assert sorted(_findings(project, night)) == ["gone", "inconclusive"]
    assert not is_clean(project.end(night))


def test_a_doubt_counts_though_the_record_has_no_room_for_its_reason(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(jobs, "MOST_UNTOLD", 1)
    fixed = project.bug(project.fail(V1, "a1")).bug
    project.night(build("v2"))
    muted = project.client.edit(project.fail(V1, "b1"), BugEdit(muted="it can wait")).bug
    night = project.begin(build("v3"))
    for bug in (fixed, muted):
        found = ReplayedBug(bug, "inconclusive", "it hung", (bug,))
        project.client.note_outcome(night, CheckOutcome(found))
    assert not is_clean(project.end(night))


def test_a_finding_that_comes_after_the_verdict_changes_nothing(project: Project) -> None:
    bug = project.bug(project.fail(V1, "a1")).bug
    project.end(night := project.begin(build("v2")))
    ended = project.client.status(night)
    late = CheckOutcome(ReplayedBug(bug, "gone", "it passed", (bug,)))
    assert (project.client.note_outcome(night, late), _findings(project, night)) == (ended, [])


@pytest.mark.parametrize("causes", [("a1",), ()], ids=["failed", "cancelled"])
def test_neither_the_command_nor_the_farm_has_an_ended_night_judged_anew(
    project: Project, causes: tuple[str, ...]
) -> None:
    first = project.fail(V1, "a1")
    night = project.check(project.begin(build("v2", *causes), key="key"))
    assert (project.end(night).name == "failed") == bool(causes)
    ended = project.client.status(night)
    project.client.edit(first, BugEdit(muted="known"))
    project.fail(V1, "b1")
    assert not project.client.due_checks(night).replays
    assert night_command._follow(project.client, ended).verdict == ended.verdict
    assert [*project.client.jobs(kind="night")] == [project.client.status(project.check(night))]
    assert project.client.status(night) == ended


def test_checks_that_are_under_way_get_the_time_that_a_loss_has_added(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    project.fail(V1, "a1")
    night, added_s = project.begin(build("v2")), []

    def check_build(traces: Iterator[FailingTrace], target: Target, site: Any, _: Any) -> FixReport:
        deadline_s = site.deadline_s
        project.save(with_time_to_make_up(project.client.status(night)))
        wait_until(lambda: site.deadline_s > deadline_s + MAKE_UP_S / 2, 30)
        added_s.append(site.deadline_s - deadline_s)
        return project.check_build(traces, target)

    monkeypatch.setattr(known_bugs, "check_build", check_build)
    assert _findings(project, project.check(night)) == ["gone"]
    assert MAKE_UP_S - 30 < added_s[0] < MAKE_UP_S + 5  # it includes a request's latency


def test_a_repeated_night_keeps_its_verdict_until_the_later_bugs_have_been_replayed(
    project: Project,
) -> None:
    night = project.begin(tonight := build("v2", "a1"), key="key")
    project.save(failure("run", None, part_of=night, submitted_by=f"campaign {night}"))
    verdict = project.end(night)
    project.fail(V1, "a1")
    job = project.client.status(project.begin(tonight, key="key"))
    assert (job.job, job.verdict, job.is_open, job.is_settled) == (night, verdict, False, False)


def test_only_a_bug_that_the_night_has_found_in_a_new_build_is_bisected(project: Project) -> None:
    project.night(build("v0"))
    night = project.begin(V1)
    tonights, _ = (project.client.status(project.fail(V1, cause)) for cause in ("a1", "b1"))
    assert not project.client.due_checks(night).bisections
    project.save(replace(tonights, job="tonight", part_of=night))
    (bug,) = project.client.due_checks(night).bisections
    assert bug.bug == project.bug(tonights.job).bug
    (origin,) = project.client.night(project.check(night)).bisected
    assert origin.suspects == [build_of(V1)] == [*project.bug(bug.job).brought_in]
