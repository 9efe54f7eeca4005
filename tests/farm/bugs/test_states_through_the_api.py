"""The states of bugs, as a client of the real HTTP API sees them."""

import asyncio
import time
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

import pytest

from tests.farm.bugs.failures import failure, save
from tests.farm.frontend.api.served import Served, served
from tests.farm.storage.access.memory import Contents, MemoryStorage
from winnow.cli.farm import fixes
from winnow.farm.bugs.records import BugEdit, FixCheck, FixVerdict, News
from winnow.farm.bugs.service import Triage
from winnow.farm.client import Client, FarmError
from winnow.farm.intake.shapes import BuildUse
from winnow.farm.model.jobs import Job
from winnow.farm.rechecks import bug_traces
from winnow.farm.rechecks.farm_replays import FarmReplays, Leftovers
from winnow.farm.rechecks.leftovers import sort_leftovers
from winnow.farm.records.catalog import Catalog
from winnow.fixes.counts import Counts
from winnow.fixes.reports import BuildComparison, FixReport, Source
from winnow.trace.targets.build import Build, build_of
from winnow.trace.targets.target import Target

V1, V2, V3 = (Build(str(number) * 64, f"v{number}") for number in (1, 2, 3))


@pytest.fixture
def contents() -> Contents:
    return Contents()


@pytest.fixture
def farm(contents: Contents) -> Iterator[Served]:
    with served(contents) as farm:
        yield farm


@pytest.fixture
def client(farm: Served) -> Client:
    return Client([farm.url], "s")


def _save(contents: Contents, *jobs: Job) -> None:
    asyncio.run(save(MemoryStorage(contents).ledger, *jobs))


def _check(verdict: FixVerdict, build: Build) -> FixCheck:
    return FixCheck(verdict, build.label, "", build.digest)


def test_a_build_in_which_a_check_reproduced_the_bug_is_not_the_one_that_fixed_it(
    client: Client, contents: Contents
) -> None:
    """A rare race is seen in v2 by one check. The check is run again, and misses it."""
    _save(contents, failure("job1", "flap", build=V1))
    bug = client.bug("job1").bug.bug
    client.note_check(bug, _check("still-there", V2))
    found = client.note_check(bug, _check("fixed", V2))
    assert found.state != "fixed", (
        f"the bug is {found.state} in {found.fixed_build}, and was last seen in {found.last_build}"
    )


def test_a_clean_check_of_a_build_from_before_the_bug_does_not_close_it(
    client: Client, contents: Contents
) -> None:
    """The farm has known v1 for longer than v2, which brought the bug in."""
    _save(contents, failure("job0", "another bug", 50, build=V1))
    _save(contents, failure("job1", "flap", 100, build=V2))
    found = client.note_check(client.bug("job1").bug.bug, _check("fixed", V1))
    assert found.state != "fixed", (
        f"the bug is {found.state} in {found.fixed_build}, though it was first seen in the later "
        f"build {found.first_build}"
    )


@pytest.mark.parametrize("later_use", [None, "night", "campaign"])
def test_a_clean_check_of_the_latest_nights_build_closes_a_bug_of_a_build_that_came_later(
    client: Client, contents: Contents, later_use: BuildUse | None
) -> None:
    """The bug is in a branch or an old release. But if the farm has moved on, it may be in main."""
    nights = client.store_build(Target("t", ("t",)), "night").build
    if later_use:
        client.store_build(Target("t", ("later",)), later_use)
    _save(contents, failure("job1", "flap", time.time(), build=V2))
    found = client.note_check(client.bug("job1").bug.bug, _check("fixed", nights))
    assert found.fixed_build == (None if later_use else nights)
    client.store_build(Target("t", ("next",)), "night")
    assert (client.bug("job1").bug.state == "fixed") == (later_use is None)


@pytest.mark.parametrize(("shape", "why"), [("flap", "has been seen in"), ("other", "is older")])
def test_fixed_says_why_its_verdict_leaves_a_bug_open(
    client: Client, contents: Contents, monkeypatch: pytest.MonkeyPatch, shape: str, why: str
) -> None:
    target, notes = Target("t", ("t",)), list[str]()
    _save(contents, failure("job0", shape, 50, build=build_of(target)))
    if shape != "flap":
        _save(contents, failure("job1", "flap", 100, build=V2))
    bug = client.bug("job0" if shape == "flap" else "job1").bug.bug
    monkeypatch.setattr(fixes, "connect", lambda: client)
    monkeypatch.setattr(fixes, "note", notes.append)
    fixes._tell_the_farm(client.bug(bug).bug, FixReport("fixed", "all were clean", []), target)
    assert client.bug(bug).bug.state != "fixed"
    assert notes and notes[-1].startswith("The fix is not recorded") and why in notes[-1]


def test_two_fixed_bugs_that_are_merged_are_still_replayed_by_regress(
    client: Client, contents: Contents
) -> None:
    """`winnow regress` takes the bugs that have a `fixed_build`."""
    _save(contents, failure("job1", "flap", build=V1), failure("job2", "reboot", build=V1))
    one, other = (client.bug(job).bug.bug for job in ("job1", "job2"))
    for bug in (one, other):
        assert client.note_check(bug, _check("fixed", V2)).state == "fixed"
    merged = client.merge(one, other)
    undone = client.split(other, [])
    assert (merged.fixed_build, undone.fixed_build) == (V2, V2), (
        f"both were fixed in v2. Merged, they are {merged.state} with fixed_build="
        f"{merged.fixed_build}; with the merge undone, one is {undone.state} with fixed_build="
        f"{undone.fixed_build}"
    )


def test_a_duplicate_is_counted_under_the_bug_of_the_job_that_it_duplicates(
    client: Client, contents: Contents
) -> None:
    """Two bugs have one pattern. One is split off, and the other is muted."""
    results = [
        failure(job, shape, build=V1, pattern="one pattern")
        for job, shape in (("job1", "flap"), ("job2", "reboot"))
    ]
    _save(contents, *results)
    old = client.bug("job1").bug.bug
    new = client.split(old, ["job2"]).bug
    client.edit(old, BugEdit(muted="harmless"))
    _save(contents, failure("job3", None, 200, build=V1, state="duplicate", duplicate_of="job2"))
    found = client.bug("job3").bug
    assert found.bug == new, (
        f"job2 is of bug {new}, and its duplicate is counted under {found.bug}, which is "
        f"{found.state}"
    )


@pytest.mark.parametrize("has_come_back", [True, False])
def test_a_bug_that_is_merged_with_an_entry_of_a_later_build_has_come_back(
    client: Client, contents: Contents, has_come_back: bool
) -> None:
    """So `winnow regress` still replays it, and it is news to a night."""
    _save(contents, failure("job1", "flap", build=V1))
    bug = client.bug("job1").bug.bug
    client.note_check(bug, _check("fixed", V2))
    later_s = time.time() + 1
    _save(contents, failure("job2", "reboot", later_s, build=V3))
    if has_come_back:
        _save(contents, failure("job3", "flap", later_s, build=V3))
    merged = client.merge(client.bug("job2").bug.bug, bug)
    assert (merged.state, merged.fixed_build, merged.back_build) == ("came-back", V2, V3)


@pytest.mark.parametrize("mishap", ["its own failure fails", "the farm goes down"])
def test_a_fix_is_not_recorded_unless_the_bugs_other_failures_are_gone_or_set_apart(
    client: Client, contents: Contents, monkeypatch: pytest.MonkeyPatch, mishap: str
) -> None:
    """The smallest result came with a merge, and a bug cannot be split from all that is its own."""
    _save(contents, failure("job1", "flap", build=V1), failure("job2", "reboot", 200, build=V1))
    bug = client.merge(*(client.bug(job).bug.bug for job in ("job1", "job2"))).bug

    def still_failing(*_: object) -> Leftovers:
        if mishap == "the farm goes down":
            raise FarmError("no coordinator answers")
        return Leftovers(["job2"], [])

    monkeypatch.setattr(FarmReplays, "still_failing", still_failing)
    monkeypatch.setattr(Client, "farm", lambda _: SimpleNamespace(workers=1))
    monkeypatch.setattr(fixes, "connect", lambda: client)
    told = fixes._tell_the_farm(
        client.bug(bug).bug, FixReport("fixed", "all were clean", []), Target("t", ("t",))
    )
    assert client.bug(bug).bug.fixed_build is None
    assert told.verdict == ("inconclusive" if mishap == "the farm goes down" else "still-there")


def test_a_fix_is_not_recorded_while_no_worker_can_replay_the_bugs_other_failures(
    client: Client, contents: Contents, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Nothing would replay them later, since that is done only for a bug that is still open."""
    _save(contents, failure("job1", "flap", build=V1), failure("job2", "flap", 200, build=V1))
    bug = client.bug("job1").bug.bug
    monkeypatch.setattr(fixes, "connect", lambda: client)
    told = fixes._tell_the_farm(
        client.bug(bug).bug, FixReport("fixed", "all were clean", []), Target("t", ("t",))
    )
    assert client.bug(bug).bug.fixed_build is None
    assert told.verdict == "inconclusive"


@pytest.mark.parametrize(
    ("call", "verdict"),
    [("bug", "inconclusive"), ("farm", "inconclusive"), ("note_check", "fixed")],
)
def test_no_build_passes_if_the_farm_goes_before_the_other_failures_are_replayed(
    client: Client, contents: Contents, monkeypatch: pytest.MonkeyPatch, call: str, verdict: str
) -> None:
    _save(contents, failure("job1", "flap", build=V1), failure("job2", "flap", 200, build=V1))
    bug = client.bug("job1").bug

    def fail(*_: object, **__: object) -> None:
        raise FarmError("no coordinator answers")

    monkeypatch.setattr(FarmReplays, "still_failing", lambda *_: Leftovers([], []))
    monkeypatch.setattr(Client, "farm", lambda _: SimpleNamespace(workers=1))
    monkeypatch.setattr(Client, call, fail)
    monkeypatch.setattr(fixes, "connect", lambda: client)
    told = fixes._tell_the_farm(bug, FixReport("fixed", "all were clean", []), Target("t", ("t",)))
    assert told.verdict == verdict


def test_the_result_of_a_failure_is_replayed_if_its_original_was_deleted(
    client: Client, contents: Contents
) -> None:
    other = failure("job2", "flap", 200, build=V1, inputs=9, result="e" * 64)
    _save(contents, failure("job1", "flap", build=V1), other)
    bug = client.bug("job1").bug

    def still_failing(blobs: dict[str, str], *_: object) -> Leftovers:
        failing = [job for job, blob in blobs.items() if blob == other.result]
        return Leftovers(failing, [], [job for job in blobs if job not in failing])

    site: Any = SimpleNamespace(still_failing=still_failing)
    sort_leftovers(client, bug, Target("t", ("t",)), site)
    assert client.bug("job1").bug.bug != client.bug("job2").bug.bug


@pytest.mark.parametrize(("cut_short", "is_closed"), [(True, True), (False, False)])
def test_a_failure_that_was_not_tested_stays_open_when_its_bug_is_fixed(
    client: Client,
    contents: Contents,
    monkeypatch: pytest.MonkeyPatch,
    cut_short: bool,
    is_closed: bool,
) -> None:
    """If another bug cuts it short it is split off. With no verdict otherwise, it keeps its bug."""
    _save(contents, failure("job1", "flap", build=V1), failure("job2", "flap", 200, build=V1))
    bug = client.bug("job1").bug
    (other,) = {"job1", "job2"} - {bug.job}

    def still_failing(_: object, blobs: dict[str, str], *__: object) -> Leftovers:
        return Leftovers([], [*blobs], [], [*blobs] if cut_short else [])

    monkeypatch.setattr(FarmReplays, "still_failing", still_failing)
    monkeypatch.setattr(Client, "farm", lambda _: SimpleNamespace(workers=1))
    _tell(client, bug.bug, Target("t", ("t",)))
    assert (client.bug(bug.bug).bug.state == "fixed") == is_closed
    assert client.bug(other).bug.state in ("new", "ongoing")


def test_a_bug_that_a_fix_has_set_apart_is_news(client: Client, contents: Contents) -> None:
    """A night does that with nobody watching."""
    _save(contents, failure("job1", "flap", build=V1), failure("job2", "flap", 200, build=V1))
    site: Any = SimpleNamespace(still_failing=lambda blobs, *_: Leftovers([*blobs], []))
    sort_leftovers(client, client.bug("job1").bug, Target("t", ("t",)), site)

    async def news() -> list[News]:
        ledger = MemoryStorage(contents).ledger
        triage = Triage(ledger, Catalog(ledger))
        await triage.refresh()
        return triage.sorter.news()

    made = client.bug("job2").bug.bug
    assert made != client.bug("job1").bug.bug and News(made, "new-bug") in asyncio.run(news())


@pytest.mark.parametrize("shape", ["flap", "reboot"])
def test_the_result_of_a_return_is_replayed_however_many_results_have_come_since(
    client: Client, contents: Contents, monkeypatch: pytest.MonkeyPatch, shape: str
) -> None:
    def found(job: str, shape: str, at_s: float, build: Build) -> Job:
        return failure(job, shape, at_s, build=build, pattern="one", result=job)

    _save(contents, found("first", "flap", 100, V1))
    client.note_check(client.bug("first").bug.bug, _check("fixed", V2))
    now_s = time.time() + 1
    _save(contents, found("stale", "flap", now_s, V1), found("return", shape, now_s + 1, V3))
    for number in range(10, 30):
        road = "flap" if number % 2 else f"road {number}"
        _save(contents, found(f"job{number}", road, now_s + number, Build(str(number) * 32, "")))
    monkeypatch.setattr(Client, "fetch", lambda *_: b"")
    monkeypatch.setattr(bug_traces, "FailingTrace", lambda name, data, blob, *_: blob)
    monkeypatch.setattr(bug_traces, "_obstacle", lambda *_: "")
    bug, build = client.bug("first").bug, Target("t", ("t",))
    traces = bug_traces.traces_of_bug(
        client, bug, with_original=False, other_shapes=8, to_check=build
    )
    replayed = [*map(str, traces)]
    assert "return" in replayed and len(set(replayed)) == len(replayed) == 1 + 8 + 8 + 1


def _tell(client: Client, bug: str, target: Target, failing: str = "") -> None:
    """Records a check as `winnow fixed` does, in which the trace of this job has failed."""
    hit = BuildComparison("failure", Counts(reproduced=1), Counts(reproduced=1), Source(failing))
    report = FixReport("still-there", "", [hit]) if failing else FixReport("fixed", "")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(fixes, "connect", lambda: client)
        fixes._tell_the_farm(client.bug(bug).bug, report, target)


def test_a_check_that_only_another_bugs_failure_failed_leaves_with_that_failure(
    client: Client, contents: Contents
) -> None:
    _save(contents, failure("job1", "flap", build=V1), failure("job2", "flap", 200, build=V2))
    bug, mended = client.bug("job1").bug.bug, Target("t", ("t",))
    _tell(client, bug, mended, "job2")
    other = client.split(bug, ["job2"])
    _tell(client, bug, mended)
    assert (client.bug(bug).bug.state, other.last_build) == ("fixed", build_of(mended))


@pytest.mark.parametrize(
    ("jobs", "states"),
    [
        (["job1"], ["came-back", "fixed"]),
        (["job2"], ["fixed", "came-back"]),
        ([], ["came-back", "came-back"]),
    ],
)
def test_a_bug_that_came_back_while_it_was_merged_is_still_back_once_that_is_undone(
    client: Client, contents: Contents, jobs: list[str], states: list[str]
) -> None:
    _save(contents, failure("job1", "flap", build=V1), failure("job2", "reboot", build=V1))
    bugs = [client.bug(job).bug.bug for job in ("job1", "job2")]
    for bug in bugs:
        client.note_check(bug, _check("fixed", V2))
    merged = client.merge(*bugs).bug
    assert client.note_check(merged, _check("still-there", V3), jobs=jobs).state == "came-back"
    client.split(merged, [])
    assert [client.bug(bug).bug.state for bug in bugs] == states
