"""A clean check of any build says that this build is fixed. Only the current one closes a bug."""

import shutil
import subprocess
from pathlib import Path

import pytest

from tests.farm.bugs.project import Project, build, project  # noqa: F401 (a fixture)
from winnow.cli.bug_line import describe_bug
from winnow.farm.bugs.records import FixCheck
from winnow.farm.intake.shapes import BuildUse
from winnow.trace.targets.build import build_of, git_commit_of

# ruff: noqa: F811

V1 = build("v1", "a1", "b1")


@pytest.mark.parametrize("use", ["night", "campaign"])
@pytest.mark.parametrize("label", ["v0", "v1", "", "never fuzzed"])
def test_an_old_version_that_has_a_new_digest_closes_no_later_bug(
    project: Project, use: BuildUse, label: str
) -> None:
    for each in (build("v0"), V1):
        project.client.store_build(each, use)
    job = project.fail(V1, "a1")
    project.check_fix(job, build(label, "built again"))
    bug = project.bug(job)
    assert not bug.is_closed
    assert bug.state == "new" if label == "v0" else "still open" in describe_bug(bug)


@pytest.mark.parametrize(
    ("buggy", "checked", "state"),
    [
        ("v2", "v1", "new"),
        ("v1.10", "1.9.7", "new"),
        ("router:10.2.1", "router:9.1", "new"),
        ("v1.9", "v1.10", "fixed"),
        ("v1.9", "v1.9", "fixed"),
        ("stable-3.0", "fork-1.0", "fixed"),
        ("pr-15", "pr-12", "fixed"),
        ("9876543210", "1234567890", "fixed"),
    ],
)
def test_a_lower_version_that_the_farm_has_never_seen_does_not_fix_a_bug(
    project: Project, buggy: str, checked: str, state: str
) -> None:
    project.night(failing := build(buggy, "a1"))
    job = project.fail(failing, "a1")
    assert project.check_fix(job, build(checked)).verdict == "fixed"
    assert project.bug(job).state == state


@pytest.mark.parametrize("has_nights", [False, True])
@pytest.mark.parametrize(
    ("checked", "state"),
    [("old", "new"), ("hotfix", "new"), ("buggy", "fixed"), ("fix", "fixed"), ("no git", "fixed")],
)
def test_a_checkout_that_git_shows_to_be_older_than_a_bug_does_not_fix_it(
    project: Project, tmp_path: Path, has_nights: bool, checked: str, state: str
) -> None:
    """The bug's own commit may have the fix as a change that has not been committed."""

    def git(*words: str) -> None:
        identity = "-c", "user.name=test", "-c", "user.email=test@example.org"
        subprocess.run(["git", *identity, *words], cwd=tmp_path, check=True, capture_output=True)

    git("init")
    commits = {}
    for name, parent in {"old": "", "hotfix": "old", "buggy": "old", "fix": "buggy"}.items():
        git("checkout", "-b", name, *filter(None, [parent]))
        git("commit", "--allow-empty", "-m", name)
        commits[name] = git_commit_of(tmp_path)
    job = project.fail(buggy := build(commits["buggy"], "a1"), "a1")
    if has_nights:
        project.night(buggy)
    if checked in commits:
        git("checkout", checked)
    else:
        shutil.rmtree(tmp_path / ".git")
    assert project.check_fix(job, build("never fuzzed"), tmp_path).verdict == "fixed"
    assert project.bug(job).state == state
    assert any(it.event == "fixed" for it in project.restarted().sorter.news()) == (
        state == "fixed"
    )


@pytest.mark.parametrize("is_merged", [False, True])
def test_a_branchs_fix_is_closed_by_the_first_night_whose_build_has_it(
    project: Project, is_merged: bool
) -> None:
    project.night(V1)
    job = project.fail(V1, "a1")
    project.check_fix(job, branch := build("branch"))
    project.night(build("v2") if is_merged else build("v2", "a1"))
    assert (project.bug(job).is_closed, project.bug(job).fixed_build) == (
        is_merged,
        build_of(branch),
    )
    assert project.restarted().bug(job).is_closed == is_merged


def test_a_night_closes_no_bug_that_only_a_branch_has_wholly_fixed(project: Project) -> None:
    project.night(V1)
    first, _, hidden = (project.fail(V1, it, it == "a3") for it in ("a1", "a1", "a3"))
    project.check_fix(first, build("branch"))
    assert project.night(build("v2", "a3")).alarms == (project.bug(hidden).bug,)
    assert project.bug(first).is_closed


def test_a_pull_requests_campaign_does_not_make_its_build_the_current_one(project: Project) -> None:
    project.night(V1)
    job = project.fail(V1, "a1")
    project.client.store_build(branch := build("branch"), "campaign")
    project.check_fix(job, branch)
    assert (project.bug(job).state, project.bug(job).is_closed) == ("fixed", False)


@pytest.mark.parametrize("label", ["v0", "v2"])
def test_a_user_can_state_that_a_build_is_the_current_one(project: Project, label: str) -> None:
    for each in (build("v0"), V1):
        project.night(each)
    job, current = project.fail(V1, "a1"), build_of(build(label))
    check = FixCheck("fixed", label, "", current.digest, is_current=True)
    assert project.client.note_check(job, check).is_closed


def test_a_check_closes_a_bug_if_its_project_has_never_been_fuzzed(project: Project) -> None:
    project.night(build("v1", name="another project"))
    project.check_fix(job := project.fail(V1, "a1"), build("v2"))
    assert project.bug(job).is_closed


@pytest.mark.parametrize("are_both_closed", [False, True])
def test_a_merged_bug_is_closed_only_if_each_part_was(
    project: Project, are_both_closed: bool
) -> None:
    project.night(V1)
    one, other = (project.fail(V1, cause) for cause in ("a1", "b1"))
    for job, is_current in ((one, are_both_closed), (other, True)):
        project.client.note_check(job, FixCheck("fixed", "v2", "", "2" * 64, is_current))
    merged = project.client.merge(one, other)
    assert (merged.state, merged.is_closed) == ("fixed", are_both_closed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a true fix looks just the same")
def test_an_old_build_whose_age_nothing_shows_does_not_make_a_bug_fixed(project: Project) -> None:
    project.night(V1)
    job = project.fail(V1, "a1")
    project.check_fix(job, build("last year's"))
    assert project.bug(job).state != "fixed"
