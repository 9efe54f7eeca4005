"""Nothing that another command, branch, project or team does changes a night's verdict."""

import time
from pathlib import Path

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from tests.browsing import browsing
from tests.cli.test_commands import as_json
from tests.farm.bugs.failures import failure
from tests.farm.bugs.project import Project, build, is_clean, project  # noqa: F401 (a fixture)
from tests.farm.frontend.web.test_pages import sign_in
from tests.night.toys import toy_target
from winnow.cli.farm.night import _write_junit
from winnow.farm.bugs.records import BugEdit
from winnow.farm.model.jobs import NightTerms
from winnow.farm.rechecks.farm_replays import FarmReplays, Leftovers
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import build_of

# ruff: noqa: F811

V1, V2 = build("v1", "a1"), build("v2", "a1")


def test_a_second_request_cannot_loosen_a_nights_terms(project: Project) -> None:
    project.fail(V1, "a1")
    night = project.start(V1, NightTerms("any"), "key")
    with pytest.raises(BadInputError, match="key was used"):
        project.start(V1, NightTerms("new"), "key")
    assert project.end(night).name == "failed"


def test_a_second_request_cannot_take_back_what_replays_have_shown(project: Project) -> None:
    bug = project.bug(project.fail(build("v1", "a1", name="former"), "a1")).bug
    project.start(V2, NightTerms(present=(bug,)), "key")
    assert project.end(project.start(V2, NightTerms(), "key")).alarms == (bug,)


def test_a_repeated_night_does_not_blame_a_bug_whose_failing_part_has_left_it(
    project: Project,
) -> None:
    one, other = (project.fail(build("v1", "a1", "b1"), cause) for cause in ("a1", "b1"))
    project.client.merge(other, one)
    project.check(project.begin(tonight := build("v2", "b1"), key="key"))
    project.client.split(one, [])
    verdict = project.end(project.check(project.begin(tonight, key="key")))
    assert verdict.alarms == (project.bug(other).bug,)


def test_an_open_bug_that_nobody_has_replayed_costs_a_night_its_verdict(project: Project) -> None:
    project.fail(V1, "a1")
    assert not is_clean(project.end(project.start(V2, NightTerms())))


@pytest.mark.parametrize("is_fixed_there", [False, True])
def test_a_check_on_a_branch_hides_no_bug_from_a_night_that_is_starting(
    project: Project, is_fixed_there: bool
) -> None:
    job = project.fail(V1, "a1")
    night = project.begin(V1)
    project.note_check(job, "fixed" if is_fixed_there else "still-there", build("branch"))
    assert project.end(project.check(night)).name == "failed"


@pytest.mark.parametrize("change", ["listed", "listed and fixed", "reopened", "merged"])
@pytest.mark.parametrize("replays", ["none", "clean", "failing"])
def test_a_bug_that_opens_during_a_night_must_be_replayed_on_its_build_too(
    project: Project, change: str, replays: str
) -> None:
    earlier, tonight = project.fail(V1, "a1"), build("v2", *["a2", "b1"] * (replays == "failing"))
    night = project.check(project.begin(tonight))
    later = project.fail(build("branch", "a2", "b1"), "a2" if change == "reopened" else "b1")
    if change == "listed and fixed":
        project.note_check(later, "fixed", build("the branch's fix"))
    elif change == "merged":
        project.client.merge(later, earlier)
    listed = project.bug(later)
    if replays != "none":
        project.check(night)
    verdict = project.end(night)
    assert (is_clean(verdict), bool(verdict.alarms)) == (replays == "clean", replays == "failing")
    if replays == "failing":  # what the night has seen is a fact about its build
        assert build_of(tonight).digest in project.client.bug(later).seen_in
        states = {"listed and fixed": "fixed", "merged": "came-back"}
        assert project.bug(later).state == states.get(change, "new")
        assert not project.bug(later).is_closed
    elif change.startswith("listed") or replays == "none":  # this build may never have had it
        assert project.bug(later) == listed
    else:
        assert project.bug(later).is_closed == (change == "reopened" or replays == "clean")


@pytest.mark.parametrize("is_replayed", [False, True])
def test_a_road_that_joins_a_bug_after_its_clean_replays_must_be_replayed_too(
    project: Project, is_replayed: bool
) -> None:
    night = project.begin(build("v2", "a2"))
    for cause in ("a1", "a2"):
        project.check(night)
        project.fail(build("branch", "a1", "a2"), cause)
    verdict = project.end(project.check(night) if is_replayed else night)
    assert not is_clean(verdict) and bool(verdict.alarms) == is_replayed


@pytest.mark.parametrize("is_replayed", [False, True])
def test_an_old_builds_road_that_joins_a_fixed_bug_during_a_night_must_be_replayed(
    project: Project, is_replayed: bool
) -> None:
    project.fail(old := build("v1", "a1", "a2"), "a1")
    night = project.check(project.begin(build("v2", "a2")))
    assert project.bug(project.fail(old, "a2")).state == "fixed"
    if is_replayed:
        project.check(night)
    verdict = project.end(night)
    assert not is_clean(verdict) and bool(verdict.alarms) == is_replayed


def test_a_merge_across_projects_hides_the_bug_from_neither(project: Project) -> None:
    names = "main", "stable"
    one, other = (project.fail(build("v1", "a1", name=name), "a1") for name in names)
    project.client.merge(one, other)
    assert [project.night(build("v2", "a1", name=it)).name for it in names] == ["failed"] * 2


def test_a_merge_during_a_night_drops_no_doubt_about_a_bug(project: Project) -> None:
    one, other = (project.bug(project.fail(V1, cause)).bug for cause in ("a1", "b1"))
    project.note_check(other, "fixed", V2)
    night = project.start(V2, NightTerms(untold={one: "it hung"}))
    project.client.merge(one, other)
    assert not is_clean(project.end(night))


def test_another_teams_night_hides_no_bug_of_a_former_name(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    other = project.client.status(project.start(build("v0", name="other"), NightTerms()))
    project.save(replace(other, job="theirs", team="storage", target="sample"))
    former = project.bug(project.fail(build("v1", "a1", name="former"), "a1"))
    project.fail(V2, "b1")
    tried = []
    monkeypatch.setattr(
        "winnow.farm.rechecks.known_bugs.KnownBugs._try",
        lambda _, due, __: tried.append(due.bug.bug),
    )
    project.recheck(V2)
    assert tried == [former.bug]


def _cut_all_short(_: FarmReplays, blobs: dict[str, str], *__: object) -> Leftovers:
    return Leftovers([], [*blobs], [], [*blobs])


def test_a_night_replays_the_bug_that_its_own_check_has_left_open(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    first, cut_short = project.fail(V1, "a1"), project.fail(V1, "a1")
    monkeypatch.setattr(FarmReplays, "still_failing", _cut_all_short)
    known = project.client.night(project.check(project.begin(build("v2")))).known
    gone = [each.bug.bug for each in known if each.finding == "gone"]
    assert sorted(project.bug(each).bug for each in (first, cut_short)) == sorted(gone)
    assert project.bug(cut_short).check is not None


@pytest.mark.parametrize(("later", "is_muted"), [("a1", True), ("a2", False)])
def test_what_a_fix_leaves_open_is_muted_only_if_the_old_mute_covered_it(
    project: Project, monkeypatch: pytest.MonkeyPatch, later: str, is_muted: bool
) -> None:
    first = project.fail(old := build("v1", "a1", "a2"), "a1")
    project.client.edit(first, BugEdit(muted="it can wait"))
    cut_short = project.fail(old, later)
    with monkeypatch.context() as patch:
        patch.setattr(FarmReplays, "still_failing", _cut_all_short)
        project.recheck(build("v2"))
    assert project.bug(first).state == "fixed"
    assert bool(project.bug(cut_short).muted) == is_muted
    assert is_muted or project.night(build("v3", "a2")).name == "failed"


def test_a_cancelled_night_keeps_its_verdict_and_counts_its_failures(project: Project) -> None:
    night = project.start(V1, NightTerms())
    ours = {"part_of": night, "submitted_by": f"campaign {night}"}
    project.save(failure("one", "flap", 1.0, **ours), failure("two", "flap", 2.0, **ours))
    verdict = project.end(night)
    project.client.edit("one", BugEdit(muted="it can wait"))
    job = project.client.status(night)
    assert job.verdict == project.client.night(night).verdict == verdict
    assert job.night and (verdict.name, job.night.runs, job.night.failures) == ("failed", 2, 2)


def _end_before_the_result(project: Project) -> str:
    night = project.start(V1, NightTerms("new"))
    found = failure("found", None, time.time(), part_of=night, build=build_of(V1))
    project.save(found)
    assert project.end(night).name == "failed"
    project.save(replace(found, state="done", version=2, shape="flap", ended_unix_s=time.time()))
    return night


def test_the_bug_of_a_cancelled_night_is_new_in_the_next(project: Project) -> None:
    _end_before_the_result(project)
    assert project.night(V1, "new").name == "failed"


def test_the_junit_file_of_a_failed_night_fails_though_its_failure_was_sorted_since(
    project: Project, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_URL", project.url)
    report = project.client.night(_end_before_the_result(project))
    assert report.verdict is not None
    _write_junit(tmp_path / "night.xml", report, report.verdict, 1.0)
    assert "<failure" in (tmp_path / "night.xml").read_text()


def test_a_junit_file_that_cannot_be_saved_does_not_end_the_command(
    project: Project, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.setenv("WINNOW_URL", project.url)
    report = project.client.night(_end_before_the_result(project))
    assert report.verdict is not None
    _write_junit(Path("/dev/full"), report, report.verdict, 1.0)
    assert "The JUnit file is missing" in capsys.readouterr().err


def test_a_night_makes_the_folder_of_its_junit_file_or_refuses_it_before_it_begins(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("WINNOW_URL", raising=False)
    night = "night", toy_target(tmp_path / "toy"), "-t", "ring:4", "--junit"
    assert "not a plain file" in as_json(*night, tmp_path, status=2)["error"]
    assert "WINNOW_URL" in as_json(*night, tmp_path / "reports/night.xml", status=2)["error"]
    assert (tmp_path / "reports").is_dir()


def test_the_morning_page_counts_each_failing_run_of_a_night_once(project: Project) -> None:
    night = project.start(V1, NightTerms())
    one, two = (
        failure(job, None, time.time(), part_of=night, submitted_by=f"campaign {night}")
        for job in ("one", "two")
    )
    project.save(one, two, replace(two, job="again", submitted_by="job two"))
    project.end(night)
    with browsing(project.url) as page:
        sign_in(page, project.url)
        expect(page.locator("#nights td")).to_contain_text(
            ["At its verdict", "2 runs", "2 failures"]
        )
        expect(page.locator(".tile", has_text="failing runs").locator("b")).to_have_text("2")
        page.goto(f"{project.url}/jobs/{night}")
        expect(page.locator(".tile").nth(1).locator("b")).to_have_text("2")
