"""A night's command that is killed and run again gives the answer of one that was not."""

import math

import pytest
from msgspec.structs import replace

from bench.farm.standin import standin_trace
from tests.farm.bugs.failures import failure
from tests.farm.bugs.project import Project, build, is_clean, project  # noqa: F401 (a fixture)
from tests.farm.simulation.test_setbacks import PLANTED
from tests.open_bugs import open_bug
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.client import Client
from winnow.farm.model.jobs import NightTerms
from winnow.farm.rechecks.farm_replays import FarmReplays
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import Target

# ruff: noqa: F811


def _run_the_command(project: Project, target: Target) -> str:
    return project.check(project.begin(target, key="key"))


def _end_after_a_run(project: Project, night: str) -> None:
    project.save(failure("run", None, part_of=night, submitted_by=f"campaign {night}"))
    project.end(night)


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_repeated_command_closes_no_bug_of_a_newer_build(
    project: Project, has_ended: bool
) -> None:
    night = _run_the_command(project, tonight := build("v1"))
    if has_ended:
        _end_after_a_run(project, night)
    job = project.fail(build("v2", "a1"), "a1")
    assert _run_the_command(project, tonight) == night
    assert project.bug(job).state == "new"
    assert has_ended or is_clean(project.end(night))


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_repeated_command_takes_no_fix_back(project: Project, has_ended: bool) -> None:
    job = project.fail(tonight := build("v1", "a1"), "a1")
    night = _run_the_command(project, tonight)
    if has_ended:
        _end_after_a_run(project, night)
    project.note_check(job, "fixed", build("v2"))
    _run_the_command(project, tonight)
    assert project.bug(job).state == "fixed"


def test_a_repeated_command_makes_no_fix_of_an_earlier_check_of_its_build(project: Project) -> None:
    _end_after_a_run(project, _run_the_command(project, tonight := build("v1")))
    job = project.fail(newer := build("v2", "a1"), "a1")
    project.night(newer)
    project.note_check(job, "fixed", tonight)
    assert project.bug(job).state == "new"
    _run_the_command(project, tonight)
    assert project.bug(job).state == "new"


@pytest.mark.parametrize("back_in", ["v1", "v3"])
def test_a_repeated_command_does_not_close_a_bug_again(project: Project, back_in: str) -> None:
    job = project.fail(old := build("v1", "a1"), "a1")
    project.night(old)
    _end_after_a_run(project, _run_the_command(project, tonight := build("v2")))
    project.night(build(back_in, "a1"))
    assert project.bug(job).state == "came-back"
    _run_the_command(project, tonight)
    assert project.bug(job).state == "came-back"


def test_a_repeated_command_closes_no_later_bug_of_a_build_that_was_fuzzed_before_its_own(
    project: Project,
) -> None:
    project.night(branch := build("v2", "a1"))
    _end_after_a_run(project, _run_the_command(project, tonight := build("v1")))
    project.night(branch)
    job = project.fail(branch, "a1")
    _run_the_command(project, tonight)
    assert project.bug(job).state == "new"


def test_a_command_whose_first_night_made_no_run_records_fixes(project: Project) -> None:
    project.end(first := _run_the_command(project, tonight := build("v2")))
    job = project.fail(build("v1", "a1"), "a1")
    second = _run_the_command(project, tonight)
    assert second != first and project.bug(job).state == "fixed"
    assert _run_the_command(project, tonight) == second


@pytest.mark.parametrize("is_older", [False, True])
def test_a_bug_is_new_to_a_night_that_began_while_the_one_that_found_it_was_under_way(
    project: Project, is_older: bool
) -> None:
    tonight = build("v1", "a1")
    if is_older:
        project.fail(tonight, "a1")
    project.start(tonight, NightTerms("new"), "monday")
    project.fail(tonight, "a1")
    retry = project.start(tonight, NightTerms("new"), "tuesday")
    assert project.end(retry).alarms


COMMIT = "4f2a91c07b"


@pytest.mark.parametrize(
    ("retry", "is_new"),
    [
        (build(COMMIT, "a1"), True),
        (build(COMMIT, "a1", "built again"), True),
        (replace(build(COMMIT, "a1"), label="relabelled"), True),
        (build("5e3b02d18c", "a1"), False),
    ],
)
def test_a_bug_is_new_to_a_retry_if_no_command_has_read_the_verdict_of_its_first_night(
    project: Project, retry: Target, is_new: bool
) -> None:
    first = project.start(tonight := build(COMMIT, "a1"), NightTerms("new"))
    project.fail(tonight, "a1")
    project.run_its_course(first)
    assert bool(project.night(retry, "new").alarms) == is_new


@pytest.mark.parametrize("label", ["", "main", "v1.2"])
@pytest.mark.parametrize("commits", [("", ""), (COMMIT, COMMIT), (COMMIT, ""), (COMMIT, "5e3b02")])
def test_a_build_with_another_digest_is_taken_for_a_retry_only_by_its_commit_or_its_version(
    project: Project, label: str, commits: tuple[str, str]
) -> None:
    is_new = commits == (COMMIT, COMMIT) or (label == "v1.2" and "5e3b02" not in commits)
    first = project.start(tonight := build(label, "a1"), NightTerms("new", commit=commits[0]))
    bug = project.bug(project.fail(tonight, "a1")).bug
    project.run_its_course(first)
    terms = NightTerms("new", present=(bug,), commit=commits[1])
    assert bool(project.end(project.start(build(label, "a1", "again"), terms)).alarms) == is_new


@open_bug("outside git, nothing tells a retry that has built anew from the next night's build")
def test_a_retry_with_another_digest_and_a_constant_label_fails_too(project: Project) -> None:
    first = project.start(tonight := build("main", "a1"), NightTerms("new"))
    bug = project.bug(project.fail(tonight, "a1")).bug
    project.run_its_course(first)
    retry = project.start(build("main", "a1", "again"), NightTerms("new", present=(bug,)))
    assert project.end(retry).alarms


def test_a_retry_answers_alike_though_a_later_build_has_had_its_night(project: Project) -> None:
    first = project.start(tonight := build("v1", "a1"), NightTerms("new"))
    project.fail(tonight, "a1")
    project.run_its_course(first)
    project.run_its_course(project.start(build("v2", "a1"), NightTerms("new")))
    assert project.night(tonight, "new").alarms


def test_a_night_that_was_cut_short_is_no_baseline(project: Project) -> None:
    first = project.start(tonight := build("v1", "a1"), NightTerms("new"))
    project.fail(tonight, "a1")
    project.end(first)
    assert project.night(build("v2", "a1"), "new").alarms


def test_a_bug_that_only_a_branch_had_during_the_last_night_is_new_once_it_is_merged(
    project: Project,
) -> None:
    night = project.start(build("v1"), NightTerms("new"))
    project.fail(build("branch", "a1"), "a1")
    project.run_its_course(night)
    assert project.night(build("v2", "a1"), "new").alarms


@pytest.mark.parametrize("step", ["a branch passes", "a user splits it"])
def test_a_bug_of_the_baseline_stays_old(project: Project, step: str) -> None:
    night = project.start(first := build("v1", "a1", "a2"), NightTerms("new"))
    one, other = (project.fail(first, cause) for cause in ("a1", "a2"))
    project.run_its_course(night)
    tonight = build("v2", "a1", "a2")
    assert is_clean(project.night(tonight, "new"))
    if step == "a branch passes":
        project.check_fix(one, build("branch"))
    else:
        project.client.split(one, [other])
    for target in (tonight, build("v3", "a1", "a2")):
        assert is_clean(project.night(target, "new"))


def test_a_user_can_name_an_ended_night_as_the_baseline(project: Project) -> None:
    first = project.start(tonight := build("v1", "a1"), NightTerms("new"))
    project.fail(tonight, "a1")
    terms = NightTerms("new", baseline=first[:8])
    with pytest.raises(BadInputError, match="does not name one night"):
        project.start(tonight, terms)
    project.end(first)
    assert is_clean(project.end(project.start(tonight, terms)))
    assert is_clean(project.night(tonight, "new"))


def test_a_repeated_command_neither_reopens_one_bug_nor_makes_a_fix_of_anothers_check(
    project: Project,
) -> None:
    back = project.fail(tonight := build("v1", "a1"), "a1")
    _end_after_a_run(project, _run_the_command(project, tonight))
    later = project.fail(newer := build("v2", "b1"), "b1")
    project.night(newer)
    project.note_check(later, "fixed", tonight)
    assert (project.bug(back).state, project.bug(later).state) == ("fixed", "new")
    listed = project.client.bugs(0.0).bugs
    _run_the_command(project, tonight)
    assert project.client.bugs(0.0).bugs == listed


def test_a_repeated_command_asks_again_for_the_replays_that_it_gave_up(project: Project) -> None:
    client = project.client
    stored = client.store_build(build("v1"), "replays")
    data = standin_trace(PLANTED, "look", "run")
    trace = Client([project.url], "a").submit(data, minimize=False).trace
    request = ReplayRequest(trace, 1, stored)
    hurried = FarmReplays(client, "key", deadline_s=-math.inf)
    assert hurried._ended(hurried._start(request)).state == "cancelled"
    second, third = (FarmReplays(client, "key")._start(request) for _ in range(2))
    assert second.is_open and third.job == second.job
