"""When a bug is fixed, and what brings it back. The check is at the time 500."""

import random

import pytest
from msgspec.structs import replace

from tests.farm.bugs.failures import failure
from tests.farm.bugs.test_sorting import FLAP
from winnow.diagnosis.record import digest
from winnow.farm.bugs.records import (
    Announced,
    BugEdit,
    Checked,
    Decision,
    Edited,
    Entry,
    FixCheck,
    FixVerdict,
    Merged,
    Split,
    Stored,
    StoredBuild,
    Unmerged,
)
from winnow.farm.bugs.sorting import Sorter
from winnow.farm.model.jobs import Job
from winnow.trace.targets.build import Build

V0, V1, V2, V3, V4 = (Build(str(number) * 64, f"v{number}") for number in range(5))


def seen(build: Build, recorded_s: float, submitted_s: float | None = None) -> Job:
    name = f"{build.label}-{recorded_s}"
    return failure(name, "flap", submitted_s or recorded_s, build=build, recorded_unix_s=recorded_s)


def at(unix_s: float, decision: Decision) -> Entry:
    return Entry("key", "test", unix_s, decision)


def checked(verdict: FixVerdict, build: Build, unix_s: float) -> Entry:
    return at(unix_s, Checked(FLAP, FixCheck(verdict, build.label, "", build.digest)))


def begun(build: Build, unix_s: float, is_night: bool, target: str = "sample") -> Entry:
    return at(unix_s, Stored(StoredBuild(target, build, "0" * 64), is_night))


def after(*steps: Job | Entry) -> Sorter:
    sorter = Sorter()
    for step in (seen(V1, 100), checked("fixed", V2, 500), *steps):
        sorter.take_job(step) if isinstance(step, Job) else sorter.take_entry(step)
        sorter.bugs(0)  # so that whatever is cached must be kept right
    return sorter


@pytest.mark.parametrize(
    "steps",
    [
        [seen(V1, 200, submitted_s=600)],
        [seen(V1, 600)],
        [begun(V1, 550, is_night=False), seen(V1, 600)],
        [seen(V0, 50, submitted_s=600)],
        [seen(V0, 600), seen(V0, 50, submitted_s=700)],
        [seen(Build(V1.digest, "relabelled"), 200, submitted_s=600)],
        [seen(Build(V1.digest, "relabelled"), 600)],
        [begun(V1, 550, is_night=True), seen(V1, 200, submitted_s=600)],
        [checked("still-there", V1, 600)],
        [checked("inconclusive", V3, 600)],
        [checked("fixed", V3, 600)],
    ],
)
def test_an_old_trace_or_an_old_build_cannot_reopen_a_fixed_bug(steps: list[Job | Entry]) -> None:
    bug = after(*steps).bug(FLAP, 0)
    assert (bug.state, bug.fixed_build, bug.back_build) == ("fixed", V2, None)


@pytest.mark.parametrize(
    ("steps", "build"),
    [
        ([seen(V3, 600)], V3),
        ([checked("still-there", V3, 600)], V3),
        ([seen(V2, 400, submitted_s=600)], V2),
        ([seen(V2, 400)], V2),  # whose minimization ended after the check
        ([begun(V1, 550, is_night=True), checked("still-there", V1, 600)], V1),
    ],
)
def test_a_later_build_brings_it_back_and_so_does_the_one_that_was_called_fixed(
    steps: list[Job | Entry], build: Build
) -> None:
    bug = after(*steps).bug(FLAP, 0)
    assert (bug.state, bug.fixed_build, bug.back_build) == ("came-back", V2, build)


def test_first_and_last_go_by_the_age_of_builds_and_not_by_the_order_of_submission() -> None:
    bug = after(seen(V3, 600), seen(V0, 50, submitted_s=700)).bug(FLAP, 0)
    assert (bug.first_build, bug.last_build) == (V0, V3)


def test_each_fix_and_return_is_news_once_in_whatever_order_jobs_are_read() -> None:
    entries = [checked("fixed", V4, 700), checked("fixed", V4, 900)]
    for seed in range(20):
        steps: list[Job | Entry] = list(entries)
        for job in (seen(V3, 600), seen(V3, 650), seen(V3, 800)):
            steps.insert(random.Random(f"{seed} {job.job}").randint(0, len(steps)), job)
        sorter = after(*steps)
        told = [(news.event, news.build) for news in sorter.news()]
        assert told == [("new-bug", None), ("fixed", V2), ("came-back", V3), ("fixed", V4)]
    sorter.take_entry(at(1000, Announced(FLAP, sorter.news()[1].key)))
    assert [news.event for news in sorter.news()] == ["new-bug", "came-back", "fixed"]


def test_a_muted_bug_makes_no_news_until_it_is_unmuted() -> None:
    sorter = after(at(550, Edited(FLAP, BugEdit(muted="known"))), seen(V3, 600))
    assert (sorter.bug(FLAP, 0).state, sorter.news()) == ("muted", [])
    sorter.take_entry(at(700, Edited(FLAP, BugEdit(muted=""))))
    assert (sorter.bug(FLAP, 0).state, sorter.news()[-1].event) == ("came-back", "came-back")


REBOOT = digest("dead-link", "reboot")
REBOOT_SEEN = failure("reboot", "reboot", 100, build=V1)
REBOOT_FIXED = at(700, Checked(REBOOT, FixCheck("fixed", V4.label, "", V4.digest)))


@pytest.mark.parametrize(
    ("steps", "state", "fixed_in", "alone"),
    [
        ([REBOOT_FIXED], "fixed", V4, "fixed"),
        ([], "new", V2, "fixed"),
        ([seen(V3, 600), REBOOT_FIXED], "came-back", V2, "came-back"),
    ],
)
def test_a_merged_bug_is_fixed_only_if_each_part_was_and_undoing_that_restores_each(
    steps: list[Job | Entry], state: str, fixed_in: Build, alone: str
) -> None:
    sorter = after(REBOOT_SEEN, *steps, at(800, Merged(REBOOT, FLAP)))
    merged = sorter.bug(FLAP, 0)
    assert (merged.state, merged.fixed_build) == (state, fixed_in)
    sorter.take_entry(at(900, Unmerged(FLAP)))
    assert (sorter.bug(FLAP, 0).state, sorter.bug(FLAP, 0).fixed_build) == (alone, V2)


def split_off(*jobs: Job, out_of: str = FLAP, made: str = "made", unix_s: float = 800) -> Entry:
    return at(unix_s, Split(made, tuple(each.job for each in jobs), out_of=out_of))


def test_a_result_that_has_passed_a_check_keeps_that_fix_when_it_is_split_off() -> None:
    """`regress` replays the bugs that have a `fixed_build`."""
    early = seen(V1, 200), seen(V1, 300)
    sorter = after(*early, split_off(*early), split_off(early[0], out_of="made", made="again"))
    for bug in (sorter.bug("made", 0), sorter.bug("again", 0)):
        assert (bug.state, bug.fixed_build) == ("new", V2)
    found = FixCheck("still-there", V3.label, "", V3.digest)
    sorter.take_entry(at(900, Checked("made", found, (early[1].job,))))
    assert (sorter.bug("made", 0).state, sorter.bug("made", 0).back_build) == ("came-back", V3)
    sorter.take_job(REBOOT_SEEN)
    sorter.take_entry(at(950, Merged("again", REBOOT)))
    assert sorter.bug(REBOOT, 0).fixed_build == V2


@pytest.mark.parametrize(
    "job",
    [seen(V3, 600), seen(V1, 200, 600), seen(V2, 400), failure("queued", None, 200, build=V1)],
    ids=["of a later build", "submitted later", "of the checked build", "with no result"],
)
def test_a_split_off_failure_that_no_check_has_cleared_has_no_fix(job: Job) -> None:
    assert after(job, split_off(job)).bug("made", 0).fixed_build is None


@pytest.mark.parametrize(("steps", "fixed_in"), [([], None), ([REBOOT_FIXED], V4)])
def test_a_split_off_failure_has_no_fix_if_a_part_of_its_merged_bug_never_had_one(
    steps: list[Entry], fixed_in: Build | None
) -> None:
    sorter = after(REBOOT_SEEN, *steps, at(750, Merged(REBOOT, FLAP)), split_off(REBOOT_SEEN))
    assert sorter.bug("made", 0).fixed_build == fixed_in


def test_bugs_that_were_fixed_while_they_were_merged_keep_that_fix_when_they_part() -> None:
    merged = at(200, Merged(REBOOT, FLAP))
    sorter = Sorter()
    for job in (seen(V1, 100), REBOOT_SEEN):
        sorter.take_job(job)
    for entry in (merged, checked("fixed", V2, 500), at(600, Unmerged(FLAP))):
        sorter.take_entry(entry)
    assert [(bug.state, bug.fixed_build) for bug in sorter.bugs(0)] == [("new", V2)] * 2


@pytest.mark.parametrize("is_night", [True, False])
@pytest.mark.parametrize(
    ("next_name", "buggy", "state"),
    [
        ("ctl-1.10", V2, "new"),
        ("ctl-1.10", V3, "new"),
        ("other", V2, "new"),
        ("other", V3, "fixed"),
    ],
)
def test_the_last_night_under_a_former_name_does_not_keep_its_build_current(
    next_name: str, buggy: Build, state: str, is_night: bool
) -> None:
    """Only in the last case is V2 of another controller, for all that the farm can tell."""
    sorter = Sorter()
    sorter.take_entry(begun(V1, 50, is_night=True, target="ctl-1.9"))
    sorter.take_entry(begun(V2, 90, is_night, next_name))
    sorter.take_job(seen(buggy, 100))
    sorter.take_entry(checked("fixed", V1, 200))
    assert sorter.bug(FLAP, 0).state == state


def test_an_old_build_fixes_a_bug_once_a_night_has_gone_back_to_it() -> None:
    sorter = Sorter()
    sorter.take_entry(begun(V1, 50, is_night=True))
    sorter.take_entry(begun(V2, 90, is_night=True))
    sorter.take_job(seen(V2, 100))
    sorter.take_entry(checked("fixed", V1, 200))
    assert sorter.bug(FLAP, 0).fixed_build is None
    sorter.take_entry(begun(V1, 300, is_night=True))
    sorter.take_entry(checked("fixed", V1, 400))
    assert sorter.bug(FLAP, 0).state == "fixed"


@pytest.mark.parametrize("seed", range(40))
def test_a_summary_that_is_kept_up_is_the_same_as_one_that_is_made_anew(seed: int) -> None:
    """Duplicates come late and out of order, between checks, nights and merges."""
    chance, kept, anew = random.Random(seed), Sorter(), Sorter()
    other = digest("dead-link", "crash")
    steps: list[Job | Entry] = [seen(V1, 1), failure("crash", "crash", 2, build=V1)]
    for now_s in range(100, 300):
        build, submitted_s = chance.choice([V1, V2, V3]), now_s - chance.choice([0, 0, 3, 40])
        check = FixCheck(chance.choice(["fixed", "still-there"]), build.label, "", build.digest)
        decisions: list[Decision] = [
            Checked(chance.choice([FLAP, other]), check, chance.choice([(), (f"j{now_s + 2}",)])),
            Checked(FLAP, check),
            Stored(StoredBuild("sample", build, "0" * 64), True),
            Merged(other, FLAP) if now_s % 2 else Unmerged(FLAP),
        ]
        if chance.random() < 0.06:
            steps.append(at(now_s, chance.choice(decisions)))
        recorded_s = submitted_s - chance.choice([0, 5, 60])
        queued = failure(f"j{now_s}", None, submitted_s, build=build, recorded_unix_s=recorded_s)
        like = chance.choice(["v1-1", "crash"])
        steps += [queued, replace(queued, state="duplicate", duplicate_of=like)][: now_s % 9 + 1]
        if now_s % 4 == 0:
            shape, inputs = ("flap", "crash")[now_s % 3 == 0], 3 + now_s % 5
            steps.append(replace(queued, job=f"r{now_s}", state="done", shape=shape, inputs=inputs))
    for step in steps:
        for sorter in (kept, anew):
            sorter.take_job(step) if isinstance(step, Job) else sorter.take_entry(step)
        anew._summaries.clear()
        assert (kept.bugs(200), kept.news()) == (anew.bugs(200), anew.news())
        assert kept.failures(FLAP) == anew.failures(FLAP)


def test_a_duplicate_reopens_a_bug_though_its_build_had_one_before_the_fix() -> None:
    early, late = (
        failure(f"at-{at_s}", None, at_s, state="duplicate", duplicate_of="v1-100", build=V1)
        for at_s in (200, 700)
    )
    assert after(early, begun(V1, 600, is_night=True), late).bug(FLAP, 0).state == "came-back"
