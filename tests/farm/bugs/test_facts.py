"""Each word about a bug or a night follows from what was replayed, and on which digest."""

import asyncio
import math
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from bench.farm.standin import TOPOLOGY
from tests.farm.bugs.failures import failure, save
from tests.farm.bugs.project import Project, build, is_clean, project  # noqa: F401 (a fixture)
from tests.farm.storage.access.memory import MemoryStorage
from winnow.cli.bug_line import describe_bug
from winnow.cli.farm.regress import _fixed_bugs
from winnow.farm.bugs import records
from winnow.farm.bugs.records import BugEdit, CheckRequest, MetViolation
from winnow.farm.bugs.service import Triage
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.model.jobs import CHECK_WITHIN_S, NightTerms
from winnow.farm.nights.leading import Nights
from winnow.farm.rechecks import known_bugs
from winnow.farm.rechecks.farm_replays import FarmReplays, _is_forbidden_by
from winnow.farm.records.catalog import Catalog
from winnow.fixes.checking import Assurance
from winnow.fixes.reports import FixReport
from winnow.night.book import Book, pack
from winnow.trace.targets.build import build_of, git_commit_of
from winnow.trace.targets.target import Target
from winnow.trace.violation import Violation, Witness

# ruff: noqa: F811

V1 = build("v1", "a1", "a2", "b1")


def _smaller(project: Project, job: str) -> str:
    project.save(replace(project.client.status(job), inputs=1, version=3))
    return job


@pytest.mark.parametrize("cause", ["a2", "b1"], ids=["a look-alike", "a merge"])
def test_a_fix_is_not_credited_to_a_result_that_joins_during_its_check(
    project: Project, cause: str
) -> None:
    first, late = project.fail(V1, "a1"), list[str]()

    def join() -> None:
        late.append(_smaller(project, project.fail(V1, cause)))
        project.client.merge(late[0], first)

    project.check_fix(first, build("v2", cause), meanwhile=join)
    assert project.bug(late[0]).state != "fixed"


def test_a_check_that_leaves_a_road_out_fixes_nothing(project: Project) -> None:
    one, other = (project.fail(V1, cause) for cause in ("a1", "a2"))
    check = CheckRequest("fixed", "v2", "", "2" * 64, cleared=(one,))
    assert project.client.note_check(one, check).state == "new"
    assert project.client.note_check(one, replace(check, cleared=(one, other))).is_closed


def test_a_check_may_clear_more_failures_than_one_request_can_name(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(records, "MAX_CLEARED_JOBS", 2)
    jobs = [project.fail(V1, "a1", is_duplicate=number > 1) for number in range(7)]
    assert is_clean(project.night(build("v2")))
    assert sorted(project.client.bug(jobs[0]).retired) == jobs


def test_a_road_that_takes_the_place_of_one_that_was_split_off_is_replayed(
    project: Project,
) -> None:
    old = build("v1", "a1", "a2", "a3")
    first, second = (project.fail(old, cause) for cause in ("a1", "a2"))
    night = project.check(project.begin(build("v2", "a3")))
    project.client.split(first, [second])
    third = project.fail(old, "a3")
    assert project.end(project.check(night)).alarms == (project.bug(third).bug,)
    assert [project.bug(it).is_closed for it in (first, second, third)] == [True, True, False]


def test_a_night_replays_every_road_of_a_closed_bug(project: Project) -> None:
    causes = [f"a{number}" for number in range(12)]
    jobs = [project.fail(build("v1", *causes), cause) for cause in causes]
    assert is_clean(project.night(build("v2")))
    assert project.night(build("v3", "a1")).alarms == (project.bug(jobs[1]).bug,)


def test_a_look_alike_that_a_user_has_split_off_and_muted_does_not_reopen_the_first(
    project: Project,
) -> None:
    first, second = (project.fail(V1, cause) for cause in ("a1", "a2"))
    project.client.edit(project.client.split(first, [second]).bug, BugEdit(muted="it can wait"))
    assert is_clean(project.night(build("v2", "a2")))
    night = project.begin(later := build("v3", "a2"))
    again = project.fail(later, "a2", part_of=night)
    assert is_clean(project.end(project.check(night)))
    assert project.bug(first).is_closed and project.bug(again).bug == project.bug(second).bug


@pytest.mark.parametrize("state", ["queued", "not-certified"])
@pytest.mark.parametrize("is_retry", [False, True])
def test_a_failure_with_no_result_counts_in_each_night_of_its_own_build(
    project: Project, state: str, is_retry: bool
) -> None:
    project.save(failure("rare", None, time.time(), state=state, build=build_of(V1)))
    assert is_clean(project.night(V1 if is_retry else build("v2"))) != is_retry


@pytest.mark.parametrize("has_had_a_night", [False, True])
def test_a_bug_that_no_night_has_reported_is_new_under_any_name(
    project: Project, has_had_a_night: bool
) -> None:
    if has_had_a_night:
        project.run_its_course(project.check(project.begin(build("v1", name="toy-1"))))
    project.fail(second := build("v2", "a1", name="toy-2"), "a1")
    assert project.night(second, "new").alarms


def test_a_bug_that_a_night_has_reported_is_old_under_the_next_name(project: Project) -> None:
    project.fail(first := build("v1", "a1", name="toy-1"), "a1")
    project.run_its_course(project.check(project.begin(first)))
    assert is_clean(project.night(build("v2", "a1", name="toy-2"), "new"))


def test_a_night_of_a_build_that_lacks_a_bug_passes_though_a_newer_one_has_become_current(
    project: Project,
) -> None:
    job = project.fail(newer := build("v1.1", "a1"), "a1")
    night = project.begin(build("v1.0"))
    project.begin(newer)
    assert is_clean(project.end(project.check(night))) and project.bug(job).state == "new"


def test_an_old_bug_stays_old_for_a_night_though_a_later_build_closes_it(project: Project) -> None:
    job = project.fail(V1, "a1")
    project.run_its_course(project.check(project.begin(V1)))
    night = project.check(project.begin(build("v2", "a1"), "new"))
    project.night(build("v3"))
    assert project.bug(job).is_closed and is_clean(project.end(night))


@pytest.mark.parametrize("is_a_trace", [False, True])
@pytest.mark.parametrize(
    ("label", "state", "may_be_back"),
    [("v1.0", "fixed", False), ("v3.0", "came-back", False), ("pr-12", "fixed", True)],
)
def test_only_a_build_that_is_known_to_follow_the_fix_reopens_a_bug(
    project: Project, is_a_trace: bool, label: str, state: str, may_be_back: bool
) -> None:
    job, other = project.fail(build("v2.0", "a1"), "a1"), build(label, "a1")
    project.night(build("v2.1"))
    project.fail(other, "a1") if is_a_trace else project.check_fix(job, other)
    bug = project.bug(job)
    assert (bug.state, "may be back" in describe_bug(bug)) == (state, may_be_back)
    assert project.night(other, "new").alarms and project.bug(job).state == "came-back"


@pytest.mark.parametrize("label", ["v1", "5f6a7b8c9d"])
def test_a_bug_is_back_if_a_check_finds_it_in_a_build_that_is_called_current(
    project: Project, label: str
) -> None:
    job = project.fail(build("v1", "a1"), "a1")
    project.night(build("v2"))
    digest = build_of(build(label, "a1")).digest
    check = CheckRequest("still-there", label, "", digest, is_current=True)
    assert project.client.note_check(job, check, jobs=[job]).state == "came-back"


@pytest.mark.parametrize("is_before_the_night", [False, True])
def test_a_look_alike_that_takes_the_place_of_a_reported_bug_is_news(
    project: Project, is_before_the_night: bool
) -> None:
    project.fail(first := build("v1", "a1"), "a1")
    project.run_its_course(project.check(project.begin(first)))
    second = build("v2", "a2")
    if is_before_the_night:
        project.fail(second, "a2")
    night = project.check(project.begin(second, "new"))
    project.fail(second, "a2")
    assert project.end(project.check(night)).alarms


def test_a_rollback_brings_a_bug_back_once_and_leaves_its_past_alone(project: Project) -> None:
    job = project.fail(V1, "a1")
    project.night(second := build("v2"))
    project.fail(V1, "a1")
    for target in (build("v3"), V1):
        project.night(target)
    events = [each.event for each in project.restarted().sorter.news()]
    assert (events, project.bug(job).fixed_build) == (
        ["new-bug", "fixed", "came-back"],
        build_of(second),
    )


@pytest.mark.parametrize("never", ["WARNING", "CRITICAL"])
def test_a_line_that_only_the_recorded_target_forbids_is_not_held_against_a_build(
    never: str,
) -> None:
    line = Witness("forbidden", "WARNING: slow", "it has logged", patterns=("WARNING",))
    target = replace(V1, check=replace(V1.check, never=(never,)))
    violation = Violation(target.check.names[-1], (line,))
    assert _is_forbidden_by(target, violation) == (never == "WARNING")


def test_a_fix_on_a_branch_does_not_come_back_in_the_main_line(project: Project) -> None:
    job = project.fail(first := build("0a1b2c3d4e", "a1"), "a1")
    project.run_its_course(project.check(project.begin(first)))
    project.check_fix(job, build("branch"))
    night = project.check(project.begin(build("5f6a7b8c9d", "a1"), "new"))
    assert [each.finding for each in project.client.night(night).known] == ["still-there"]
    assert is_clean(project.end(night))
    assert "came-back" not in [each.event for each in project.restarted().sorter.news()]


@pytest.mark.parametrize("checked_out", ["main", "fix"])
def test_regress_holds_a_fix_that_was_never_closed_only_against_builds_that_have_it(
    project: Project, tmp_path: Path, checked_out: str
) -> None:
    def git(*words: str) -> None:
        identity = "-c", "user.name=test", "-c", "user.email=test@example.org"
        subprocess.run(["git", *identity, *words], cwd=tmp_path, check=True, capture_output=True)

    git("init")
    for branch in ("main", "fix"):
        git("checkout", "-b", branch)
        git("commit", "--allow-empty", "-m", branch)
    project.client.store_build(V1, "campaign")
    project.check_fix(project.fail(V1, "a1"), build(git_commit_of(tmp_path)))
    git("checkout", checked_out)
    assert bool(_fixed_bugs(project.client, build("change"), tmp_path)) == (checked_out == "fix")


def test_the_failure_of_an_upgrade_is_not_held_against_the_new_build_until_it_is_replayed(
    project: Project,
) -> None:
    job = project.fail(V1, "a1")
    project.night(second := build("v2"))
    project.fail(second, "a1", is_of_an_upgrade=True)
    assert is_clean(project.night(second)) and project.bug(job).is_closed


def test_a_night_waits_for_failures_that_may_be_of_a_bug_which_is_muted_and_fixed(
    project: Project,
) -> None:
    project.client.edit(project.fail(V1, "a1"), BugEdit(muted="the old build has it"))
    night = project.check(project.begin(build("v2")))
    ours = {"part_of": night, "first_guess": project.client.status("job0000").first_guess}
    project.save(failure("open", None, time.time(), build=build_of(V1), **ours))
    verdict = project.end(night)
    assert not verdict.alarms and "still being sorted" in " ".join(verdict.complaints)


@pytest.mark.parametrize(("group", "is_explained"), [("dead-link", True), ("crash", False)])
def test_a_violation_that_a_replay_has_met_counts_in_each_night_of_that_build(
    project: Project, group: str, is_explained: bool
) -> None:
    job = project.client.edit(project.fail(V1, "a1"), BugEdit(muted="it can wait")).job
    met = (MetViolation((group,), "crash: it has ended."),)
    digest = build_of(V1).digest
    project.client.note_check(job, CheckRequest("inconclusive", "v1", "", digest, met=met))
    assert ("it has ended" in " ".join(project.night(V1).complaints)) != is_explained


def test_fixed_does_not_pass_a_build_in_which_the_bug_has_been_seen(project: Project) -> None:
    job = project.fail(V1, "a1")
    project.note_check(job, "still-there", second := build("v2"))
    assert project.check_fix(job, second).verdict == "inconclusive"
    assert [each.event for each in project.restarted().sorter.news()] == ["new-bug"]


def test_a_known_bugs_replays_have_as_long_as_the_night(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    project.fail(V1, "a1")
    left_s = []

    def check_build(traces: Any, target: Target, site: FarmReplays, _: Any) -> FixReport:
        left_s.append(site.deadline_s - time.monotonic())
        return project.check_build(traces, target)

    monkeypatch.setattr(known_bugs, "check_build", check_build)
    request = NightRequest(build("v2"), {"ring": TOPOLOGY}, 8 * 3600, 1, with_checks=True)
    project.check(project.client.start_night(request).job)
    assert 5 * CHECK_WITHIN_S < left_s[0] < math.inf


def test_a_night_that_has_judged_no_run_keeps_its_key(project: Project) -> None:
    project.end(night := project.start(V1, NightTerms(), "key"))
    job = project.client.status(night).with_night(tried_runs=6)
    project.save(replace(job, state="failed", version=job.version + 1))
    assert project.start(V1, NightTerms(), "key") == night


@pytest.mark.parametrize("has_nights", [False, True])
def test_campaigns_of_branches_do_not_mislead_a_bisection(
    project: Project, has_nights: bool
) -> None:
    def fuzz(target: Target, is_of_main: bool) -> None:
        project.client.store_build(target, "night" if is_of_main and has_nights else "campaign")

    branches = [build(f"pr-{number}") for number in range(7)]
    second, third = build("v2", "a1"), build("v3", "a1")
    for target in (build("v1"), second, *branches, third):
        fuzz(target, target not in branches)
    bug, client = project.bug(project.fail(third, "a1")), project.client
    builds = known_bugs.builds_up_to(client, bug.target)
    origin, _ = known_bugs.bisect_stored(client, bug, builds, FarmReplays(client), Assurance())
    assert origin.suspects == [build_of(second)]


def test_a_report_that_has_an_outdated_record_does_not_lose_its_nights_totals(
    project: Project,
) -> None:
    night = project.start(V1, NightTerms())
    job, book = project.client.status(night), Book.opened(["ring"])
    book.total.runs = 85

    async def report() -> int:
        storage = MemoryStorage(project.contents)
        catalog = Catalog(storage.ledger)
        nights = Nights(storage, catalog, triage := Triage(storage.ledger, catalog))
        await triage.refresh()
        later = job.with_night(book=await storage.blobs.put(pack(book)))
        await save(storage.ledger, replace(later, version=job.version + 1))
        assert job.night is not None
        await storage.blobs.delete(job.night.book)
        return (await nights.report(job)).coverage.runs

    book.topologies["ring"].runs = 85
    assert asyncio.run(report()) == 85
