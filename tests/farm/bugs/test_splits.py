"""A split or a fix moves only the failures that it meant, and closes none that was not replayed."""

import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.farm.bugs.failures import failure
from tests.farm.bugs.project import Project, build, is_clean, project  # noqa: F401 (a fixture)
from tests.farm.bugs.test_sorting import members, sorted_from
from tests.farm.coordinator.waiting import diagnosis
from winnow.cli.farm import fixes
from winnow.cli.main import app
from winnow.farm.bugs.records import BugEdit, Edited, Entry, Split
from winnow.farm.client import Client
from winnow.farm.rechecks.farm_replays import FarmReplays, Leftovers
from winnow.fixes.reports import FixReport
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target

# ruff: noqa: F811

V1 = build("v1", "a1", "a2", "a3")
ON_THE_FARM = FarmReplays.still_failing


def test_a_fix_that_splits_a_road_off_still_replays_the_duplicates(project: Project) -> None:
    for cause in ("a1", "a1", "a2"):
        project.fail(V1, cause)
    hidden = project.fail(V1, "a3", is_duplicate=True)
    project.night(build("v2", "a2", "a3"))
    assert project.night(build("v3", "a3")).alarms == (project.bug(hidden).bug,)


def test_the_results_of_a_leftover_do_not_bring_the_fixed_bug_back(project: Project) -> None:
    fixed = [project.fail(V1, "a1", is_duplicate) for is_duplicate in (False, False, True)]
    hidden, v2 = project.fail(V1, "a3", is_duplicate=True), build("v2", "a3")
    project.night(v2)
    found_again = project.fail(v2, "a3")
    assert project.night(v2).alarms == (project.bug(hidden).bug,) == (project.bug(found_again).bug,)
    assert {project.bug(job).state for job in fixed} == {"fixed"}


def test_a_split_with_roads_means_the_same_after_a_restart(project: Project) -> None:
    project.save(failure("one", None), failure("two", None))
    project.client.split("one", ["one"], with_roads=True)
    project.save(*(failure(job, "flap", ended_unix_s=time.time()) for job in ("one", "two")))
    assert members(project.restarted().sorter) == {project.bug(it).bug: it for it in ("one", "two")}


def test_a_stored_split_may_name_packed_failures_that_are_read_after_it() -> None:
    sorter = sorted_from(failure("a", "flap"), Split("mine", ("p",), with_roads=True))
    sorter.take_packed(failure("p", None, state="duplicate"), 10)
    assert members(sorter)["mine"] == "p"


def test_a_token_that_cannot_replay_the_other_failures_is_not_told_that_they_are_fixed(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    job, _ = (project.fail(V1, "a1") for _ in range(2))
    monkeypatch.setattr(FarmReplays, "still_failing", ON_THE_FARM)
    monkeypatch.setattr(Client, "farm", lambda _: SimpleNamespace(workers=1))
    monkeypatch.setattr(fixes, "connect", lambda: Client([project.url], "r"))
    assert (
        fixes._tell_the_farm(project.bug(job), FixReport("fixed", ""), build("v2")).verdict
        == "inconclusive"
    )


def test_a_fix_closes_no_failure_whose_trace_was_deleted(project: Project) -> None:
    first, _, deleted = (project.fail(V1, "a1", it) for it in (False, False, True))
    project.delete_trace_of(deleted)
    assert not is_clean(project.night(v2 := build("v2")))
    assert (project.bug(first).state, project.bug(deleted).state) == ("fixed", "new")
    assert not is_clean(project.night(v2))
    assert (project.bug(first).state, project.bug(deleted).state) == ("fixed", "new")
    project.client.edit(deleted, BugEdit(muted="nothing is left of it"))
    assert is_clean(project.night(v2))


def test_a_failure_that_joins_a_fixed_bug_is_replayed_in_the_next_night(project: Project) -> None:
    first, _, old = (project.fail(V1, "a1", it) for it in (False, False, True))
    assert is_clean(project.night(v2 := build("v2", "a3")))
    project.delete_trace_of(old)
    late = project.fail(V1, "a3", is_duplicate=True)
    assert project.night(v2).alarms == (project.bug(late).bug,)
    assert project.bug(first).state == project.bug(old).state == "fixed"


def test_a_fix_of_one_of_two_merged_bugs_does_not_take_the_other_from_its_id(
    project: Project,
) -> None:
    one, other = (project.bug(project.fail(build("v1", "a1", "b1"), it)).bug for it in ("a1", "b1"))
    project.client.merge(other, one)
    assert project.night(build("v2", "b1")).alarms
    assert project.bug(other).state != "fixed"
    project.client.split(one, [])
    assert project.bug(other).bug == other


def test_undoing_a_merge_keeps_a_later_edit_that_equals_what_the_merge_brought(
    project: Project,
) -> None:
    one, other = (project.fail(V1, cause) for cause in ("a1", "b1"))
    project.client.edit(other, BugEdit(owner="alice"))
    project.client.merge(other, one)
    for owner in ("bob", "alice"):
        project.client.edit(one, BugEdit(owner=owner))
    assert project.client.split(one, []).owner == "alice"


def test_a_note_is_refused_for_a_failure_that_will_leave_its_unsorted_entry(
    project: Project,
) -> None:
    project.save(failure("fresh", None))
    with pytest.raises(BadInputError, match="have no result"):
        project.client.edit("fresh", BugEdit(owner="bob"))


def test_a_muted_bugs_failure_stays_muted_if_a_fix_cannot_replay_it(project: Project) -> None:
    first, _, deleted = (project.fail(V1, "a1", it) for it in (False, False, True))
    project.delete_trace_of(deleted)
    project.client.edit(first, BugEdit(muted="it can wait"))
    assert is_clean(project.night(build("v2")))
    assert project.bug(deleted).state == "muted"


def test_a_fix_stands_if_another_check_has_just_set_the_same_failure_apart(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    first, _, hidden = (project.fail(V1, it, it == "a3") for it in ("a1", "a1", "a3"))

    def overtaken(_site: object, blobs: dict[str, str], target: Target, times: int) -> Leftovers:
        if hidden in blobs:
            project.client.split(first, [hidden], is_news=True)
        return project.still_failing(blobs, target, times)

    monkeypatch.setattr(FarmReplays, "still_failing", overtaken)
    assert project.check_fix(first, build("v2", "a3")).verdict == "fixed"
    assert project.bug(hidden).state != "fixed"


def test_an_unsorted_duplicate_that_joins_a_fixed_bug_is_replayed_too(project: Project) -> None:
    _, hidden = project.fail(V1, "a1"), project.fail(V1, "a3", is_duplicate=True)
    project.night(v2 := build("v2", "a3"))
    project.fail(V1, "a1")  # the second result, which files the duplicate
    assert project.night(v2).alarms == (project.bug(hidden).bug,)


def test_a_run_that_is_searched_twice_counts_once() -> None:
    first = failure("a", "flap", doubt="It may be another bug")
    second = replace(first, job="again", doubt=None, shape="crash", rules_out=diagnosis())
    sorter = sorted_from(first, second, failure("b", "flap"))
    assert sorter.runs_since(0.0) == 2
    assert sum(bug.failures for bug in sorter.bugs(0.0)) == 2


def _complaint_about(project: Project, job: str) -> str:
    return (
        f"The result of job {job} has a trigger that bug {project.bug(job).bug} lacked when it was "
        "muted, so it may be another bug. Split it off, or mute the bug again."
    )


NO_SEARCH = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a search could tell")


@pytest.mark.parametrize("is_duplicate", [False, pytest.param(True, marks=NO_SEARCH)])
def test_muting_a_bug_mutes_no_other_that_looks_just_like_it(
    project: Project, is_duplicate: bool
) -> None:
    common, _ = (project.fail(V1, "a1") for _ in range(2))
    project.client.edit(common, BugEdit(muted="it can wait"))
    rare = project.fail(V1, "a2", is_duplicate)
    assert _complaint_about(project, rare) in project.night(V1).complaints


@pytest.mark.parametrize("muted", [1, 2])
def test_a_duplicate_that_two_bugs_explain_fails_no_night_once_both_are_muted(
    project: Project, muted: int
) -> None:
    one, other, duplicate = (project.fail(V1, "a1", it) for it in (False, False, True))
    project.client.split(one, [other])
    for job in (one, other)[:muted]:
        project.client.edit(job, BugEdit(muted="it can wait"))
    night = project.start(V1, project.recheck(V1))
    project.save(replace(project.client.status(duplicate), job="tonight", part_of=night))
    entry = project.bug("tonight")
    assert entry.state == "unsorted" and (entry.bug in project.end(night).alarms) == (muted < 2)


@pytest.mark.parametrize("kind", ["never searched", "given up", "of two muted bugs", "minimized"])
def test_a_nights_verdict_counts_each_failure_that_is_muted_with_no_result(
    project: Project, kind: str
) -> None:
    one, other = (project.fail(V1, "a1") for _ in range(2))
    if kind == "of two muted bugs":
        project.client.split(one, [other])
    for job in (one, other):
        project.client.edit(job, BugEdit(muted="it can wait"))
    night = project.start(V1, project.recheck(V1))
    found = project.client.status(one)
    if kind != "minimized":
        found = replace(found, state="duplicate", trace="0" * 64, result=None, shape=None)
    if kind == "given up":
        found = replace(found, lane="sample", tenure=1, replays=20)
    project.save(replace(found, job="tonight", part_of=night))
    verdict = project.end(night)
    assert not verdict.alarms
    assert ("up to 1 failure muted by looks alone" in verdict.headline) == (kind != "minimized")


def test_the_merge_command_says_why_the_bugs_are_now_muted(project: Project) -> None:
    muted, other = (project.fail(V1, cause) for cause in ("a1", "b1"))
    project.client.edit(muted, BugEdit(muted="it can wait"))
    env = {"WINNOW_URL": project.url, "WINNOW_TOKEN": "a"}
    assert "it can wait" in CliRunner().invoke(app, ["merge", other, muted], env=env).stdout


@pytest.mark.parametrize("step", ["a new build", "a merge that is undone"])
def test_only_a_user_can_widen_a_mute(project: Project, step: str) -> None:
    project.client.edit(common := project.fail(V1, "a1"), BugEdit(muted="it can wait"))
    rare = project.fail(V1, "a2")
    if step == "a merge that is undone":
        project.client.edit(other := project.fail(V1, "b1"), BugEdit(muted="so can this"))
        project.client.merge(other, common)
        project.client.split(common, [])
    verdict = project.night(build("v2", "a1", "a2") if step == "a new build" else V1)
    assert _complaint_about(project, rare) in verdict.complaints


def test_a_bug_that_is_merged_into_a_muted_one_is_muted_too(project: Project) -> None:
    project.client.edit(common := project.fail(V1, "a1"), BugEdit(muted="it can wait"))
    project.client.merge(project.fail(V1, "b1"), common)
    assert is_clean(project.night(V1))


def test_a_merge_into_a_muted_bug_mutes_what_came_after_an_earlier_merge(project: Project) -> None:
    muted, middle, first = (project.fail(V1, cause) for cause in ("a1", "b1", "c1"))
    project.client.edit(muted, BugEdit(muted="it can wait"))
    project.client.merge(first, middle)
    project.fail(V1, "c2")
    project.client.merge(middle, muted)
    later = project.fail(V1, "c3")
    assert project.client.bug(muted).beyond_mute == [later]


def test_a_mute_covers_the_triggers_that_its_bug_had_when_it_was_last_muted(
    project: Project,
) -> None:
    for cause in ("a1", "a2"):
        project.client.edit(project.fail(V1, cause), BugEdit(muted="it can wait"))
        project.fail(V1, cause)
        assert is_clean(project.night(V1))


@pytest.mark.parametrize(
    ("kinds", "stack", "is_covered"),
    [(("link-down", "wait"), (), True), (("host-move",), ("route",), True), (("wait",), (), False)],
    ids=["its inputs and more", "the same crash", "other inputs"],
)
def test_a_mute_covers_other_roads_with_the_same_trigger(
    kinds: tuple[str, ...], stack: tuple[str, ...], is_covered: bool
) -> None:
    found = replace(diagnosis(), stack=stack)
    first = failure("first", "flap", 1.0, pattern="p", build=build_of(V1), diagnosis=found)
    later = replace(first, job="later", shape="other", ended_unix_s=3.0, needed_kinds=kinds)
    sorter = sorted_from(replace(first, needed_kinds=("link-down",)), later)
    bug = sorter.bug_of("first") or ""
    sorter.take_entry(Entry("key", "test", 2.0, Edited(bug, BugEdit(muted="it can wait"))))
    uncovered = sorter.mutes.uncovered(bug, sorter.failures(bug))
    assert uncovered == ([] if is_covered else ["later"])


def test_a_mute_of_a_repeated_input_does_not_cover_a_trigger_that_has_it_once() -> None:
    first = failure("first", "move x3", 1.0, pattern="p", needed_kinds=("host-move",) * 3)
    kinds = "host-move", "link-down"
    later = replace(first, job="later", shape="other", ended_unix_s=3.0, needed_kinds=kinds)
    sorter = sorted_from(first, later)
    bug = sorter.bug_of("first") or ""
    sorter.take_entry(Entry("key", "test", 2.0, Edited(bug, BugEdit(muted="it can wait"))))
    assert sorter.mutes.uncovered(bug, sorter.failures(bug)) == ["later"]


def test_the_mute_of_a_fixed_bug_hides_no_other_trigger_from_a_night_that_wants_only_news(
    project: Project,
) -> None:
    project.client.edit(project.fail(V1, "a1"), BugEdit(muted="it can wait"))
    assert is_clean(project.night(build("v2"), "new"))
    new = project.fail(later := build("v3", "a2"), "a2")
    assert project.night(later, "new").alarms == (project.bug(new).bug,)


@pytest.mark.parametrize("is_muted", [False, True])
def test_the_mute_of_a_trigger_that_was_split_off_covers_its_later_results(
    project: Project, is_muted: bool
) -> None:
    project.client.edit(common := project.fail(V1, "a1"), BugEdit(muted="it can wait"))
    made = project.client.split(common, [project.fail(V1, "a2")])
    project.client.edit(made.bug, BugEdit(muted="so can this" * is_muted))
    later = project.fail(V1, "a2")
    verdict = project.night(V1)
    assert project.bug(later).bug == made.bug and is_clean(verdict) == is_muted
    assert verdict.alarms == (() if is_muted else (made.bug,))


def test_a_title_hides_neither_the_fix_nor_the_return_of_a_later_look_alike(
    project: Project,
) -> None:
    project.client.edit(project.fail(V1, "a1"), BugEdit(title="Frames are lost"))
    smaller = project.client.status(project.fail(V1, "a2"))
    project.save(replace(smaller, inputs=1, version=3))
    project.night(build("v2", "a1"), "new")
    verdict = project.night(build("v3", "a1", "a2"), "new")
    assert project.bug(smaller.job).state == "came-back" and verdict.name == "failed"


@pytest.mark.parametrize("note", [BugEdit(muted="it can wait"), BugEdit(ticket="NET-1")])
def test_the_fix_of_a_smaller_look_alike_closes_no_bug_that_was_muted_or_filed_before_it_came(
    project: Project, note: BugEdit
) -> None:
    noted = project.client.edit(first := project.fail(V1, "a1"), note)
    smaller = project.client.status(project.fail(V1, "a2"))
    project.save(replace(smaller, inputs=1, version=3))
    project.client.edit(first, note)
    verdict = project.night(build("v3", "a1"))
    assert (project.bug(first).bug, project.bug(first).state) == (noted.bug, noted.state)
    assert is_clean(verdict) == bool(note.muted)
    assert is_clean(project.night(build("v4"))) and project.bug(first).state == "fixed"


@pytest.mark.parametrize("is_by_a_night", [False, True])
@pytest.mark.parametrize("left", ["a1", "a2"])
def test_a_ticket_is_closed_by_the_fix_of_the_result_that_it_was_given_to_and_by_no_other(
    project: Project, left: str, is_by_a_night: bool
) -> None:
    filed = project.client.edit(first := project.fail(V1, "a1"), BugEdit(ticket="NET-1"))
    smaller = project.client.status(project.fail(V1, "a2"))
    project.save(replace(smaller, inputs=1, version=3))
    for _ in range(2):  # a command that has split a road off asks for another check
        v2 = build("v2", left)
        project.night(v2) if is_by_a_night else project.check_fix(first, v2)
    bug = project.bug(first)
    assert (bug.bug, bug.ticket, bug.is_closed) == (filed.bug, "NET-1", left == "a2")
    if is_by_a_night or left == "a2":
        other = project.bug(smaller.job)
        assert (other.ticket, other.is_closed) == ("", left == "a1")


def test_a_ticket_belongs_to_the_smallest_result_of_its_own_time(project: Project) -> None:
    project.client.edit(first := project.fail(V1, "a1"), BugEdit(owner="ann"))
    smaller = project.client.status(project.fail(V1, "a2"))
    project.save(replace(smaller, inputs=1, version=3))
    project.client.edit(first, BugEdit(ticket="NET-1"))
    project.night(build("v2", "a1"))
    assert (project.bug(smaller.job).ticket, project.bug(first).ticket) == ("NET-1", "")


@pytest.mark.parametrize("was_meant", [False, True])
def test_a_road_that_a_fix_sets_apart_keeps_the_mute_that_it_was_given(
    project: Project, was_meant: bool
) -> None:
    project.client.edit(first := project.fail(V1, "a1"), BugEdit(muted="it can wait"))
    other = project.fail(V1, "a2")
    if was_meant:
        project.client.edit(first, BugEdit(muted="both can wait"))
    assert is_clean(project.night(build("v2", "a2"))) == was_meant
    assert (project.bug(first).state, bool(project.bug(other).muted)) == ("fixed", was_meant)


@pytest.mark.parametrize("disputed", ["", "leader"])
def test_a_mute_covers_no_unsearched_failure_whose_recording_contradicts_its_results(
    project: Project, disputed: str
) -> None:
    found = replace(diagnosis("takeover"), upsets=())
    for job in (project.client.status(project.fail(V1, "a1")) for _ in range(2)):
        project.save(replace(job, diagnosis=found, version=3))
    project.client.edit(job.job, BugEdit(muted="it can wait"))
    night = project.start(V1, project.recheck(V1))
    unsearched = replace(job, job="tonight", state="duplicate", trace="0" * 64, part_of=night)
    guess = replace(found, disputed=disputed)
    project.save(replace(unsearched, result=None, shape=None, first_guess=guess))
    assert project.bug("tonight").state == "muted"
    complaints = " ".join(project.end(night).complaints)
    assert (f"winnow submit {unsearched.trace}" in complaints) == bool(disputed)


def test_a_merged_bugs_id_outlasts_a_users_split_of_all_its_failures(project: Project) -> None:
    one, other, third = (project.fail(V1, cause) for cause in ("a1", "b1", "c1"))
    old_id = project.client.edit(other, BugEdit(ticket="NET-1")).bug
    project.client.merge(third, other)
    project.client.merge(other, one)
    project.client.split(one, [other])
    assert project.bug(third) == project.bug(one) and not project.bug(one).ticket
    for job in (one, other):
        project.client.split(job, [])
    assert project.bug(old_id) == project.bug(other) == project.restarted().bug(old_id)
    assert project.bug(old_id).ticket == "NET-1"
