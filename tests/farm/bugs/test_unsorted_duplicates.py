"""A duplicate that is listed under no bug is replayed when those that explain it are fixed."""

import pytest

from tests.farm.bugs.project import Project, build, is_clean, project  # noqa: F401 (a fixture)
from winnow.farm.bugs.records import BugEdit

# ruff: noqa: F811

V1 = build("v1", "a1", "b1", "c1")


def _two_bugs_and_a_duplicate(project: Project, cause: str) -> tuple[str, str, str]:
    jobs = project.fail(V1, "a1"), project.fail(V1, "b1"), project.fail(V1, cause, True)
    assert project.bug(jobs[-1]).state == "unsorted"
    return jobs


@pytest.mark.parametrize("left", [(), ("c1",)])
def test_a_night_that_fixes_two_bugs_replays_a_duplicate_that_both_explain(
    project: Project, left: tuple[str, ...]
) -> None:
    one, other, duplicate = _two_bugs_and_a_duplicate(project, "c1")
    verdict = project.night(build("v2", *left))
    assert verdict.alarms == (project.bug(duplicate).bug,) if left else is_clean(verdict)
    assert project.bug(one).state == project.bug(other).state == "fixed"


def test_the_check_of_a_fix_replays_a_duplicate_that_its_only_result_explains(
    project: Project,
) -> None:
    result, duplicate = project.fail(V1, "a1"), project.fail(V1, "c1", True)
    project.check_fix(result, build("v2", "c1"))
    assert project.bug(duplicate).state == "new"


def test_a_fix_makes_no_new_bug_of_a_duplicate_that_a_muted_bug_still_explains(
    project: Project,
) -> None:
    one, other, duplicate = _two_bugs_and_a_duplicate(project, "b1")
    project.client.edit(other, BugEdit(muted="it can wait"))
    assert all(is_clean(project.night(build(label, "b1"))) for label in ("v2", "v3"))
    assert (project.bug(one).state, project.bug(duplicate).state) == ("fixed", "unsorted")


def test_a_fix_makes_no_new_bug_of_a_duplicate_of_a_muted_bug_with_no_result_in_that_build(
    project: Project,
) -> None:
    project.client.edit(project.fail(build("v0", "c1"), "c1"), BugEdit(muted="it can wait"))
    _two_bugs_and_a_duplicate(project, "c1")
    assert is_clean(project.night(build("v2", "c1")))


def test_a_mute_covers_no_duplicate_that_a_fix_has_set_apart_if_its_trigger_is_another(
    project: Project,
) -> None:
    project.client.edit(project.fail(build("v0", "c2"), "c2"), BugEdit(muted="it can wait"))
    *_, duplicate = _two_bugs_and_a_duplicate(project, "c1")
    assert project.night(build("v2", "c1", "c2")).alarms == (project.bug(duplicate).bug,)


@pytest.mark.parametrize("are_merged", [False, True])
@pytest.mark.parametrize("cause", ["a1", "c1"])
def test_a_night_replays_a_duplicate_whose_two_bugs_were_fixed_on_separate_branches(
    project: Project, cause: str, are_merged: bool
) -> None:
    one, other, duplicate = _two_bugs_and_a_duplicate(project, cause)
    assert project.check_fix(one, build("one branch", "b1", "c1")).verdict == "fixed"
    assert project.check_fix(other, build("another", "a1", "c1")).verdict == "fixed"
    assert project.bug(duplicate).state == "unsorted"
    if are_merged:
        project.client.merge(one, other)
    assert is_clean(project.night(build("both", "c1"))) == (cause == "a1")
    trace = project.client.status(duplicate).trace
    assert (trace in project.passed) == (cause == "a1")


def test_a_night_replays_an_unsorted_duplicate_that_came_after_both_fixes(project: Project) -> None:
    _two_bugs_and_a_duplicate(project, "a1")
    assert is_clean(project.night(build("v2", "c1")))
    project.fail(V1, "c1", True)
    assert project.night(build("v3", "c1")).name == "failed"
