import random

from msgspec.structs import replace

from tests.farm.triage.failures import failure
from winnow.farm.jobs import Job
from winnow.farm.triage.records import (
    Checked,
    Decision,
    Entry,
    FixCheck,
    Merged,
    Road,
    Split,
    Unmerged,
)
from winnow.farm.triage.sorting import Sorter, pile_of

FLAP, CRASH = pile_of("dead-link", "flap"), pile_of("dead-link", "crash")
FIXED = FixCheck("fixed", "build 2", "it was clean")


def sorted_from(*steps: Job | Decision) -> Sorter:
    sorter = Sorter()
    for step in steps:
        if isinstance(step, Job):
            sorter.take_job(step)
        else:
            sorter.take_entry(Entry("key", "test", 500.0, step))
        sorter.bugs(0)  # so that whatever is cached must be kept right
    return sorter


def members(sorter: Sorter) -> dict[str, str]:
    return {
        bug.bug: "".join(sorted(each.job for each in sorter.failures(bug.bug)))
        for bug in sorter.bugs(0)
    }


def test_a_failure_goes_by_its_violation_until_its_job_is_done_and_then_by_its_shape() -> None:
    half_way = failure("b", "crash and much else", state="running")
    sorter = sorted_from(failure("a", None), half_way, failure("c", None))
    assert members(sorter) == {"dead-link": "abc"}
    for job in (failure("a", "flap"), failure("b", "crash"), failure("c", "flap")):
        sorter.take_job(job)
    assert members(sorter) == {FLAP: "ac", CRASH: "b"}


def test_one_shape_with_two_violations_is_two_bugs() -> None:
    sorter = sorted_from(failure("a", "flap"), failure("b", "flap", group="loop"))
    assert len(sorter.bugs(0)) == 2


def test_crashes_with_one_error_stay_apart_and_are_listed_side_by_side() -> None:
    shapes = {"a": "flap", "b": "flap", "c": "flap", "d": "move"}
    crashes = [failure(job, shapes[job], group="KeyError", invariant="crash") for job in shapes]
    sorter = sorted_from(*crashes, failure("e", "flap"), failure("f", "flap"))
    assert list(members(sorter).values()) == ["abc", "d", "ef"]


def test_failures_with_no_result_are_never_called_a_bug() -> None:
    sorter = sorted_from(failure("a", None, state="not-certified"), failure("b", "flap"))
    assert [(bug.state, bug.failures) for bug in sorter.bugs(0)] == [("new", 1), ("unsorted", 1)]
    assert sorter.unannounced() == [FLAP]


def test_later_failures_follow_a_merge_until_it_is_undone() -> None:
    steps = (failure("a", "flap"), failure("b", "crash"), Merged(FLAP, CRASH), failure("c", "flap"))
    assert members(sorted_from(*steps)) == {CRASH: "abc"}
    assert sorted_from(*steps).bug(FLAP, 0).bug == CRASH
    assert members(sorted_from(*steps, Unmerged(CRASH))) == {FLAP: "ac", CRASH: "b"}


def test_a_failure_that_was_split_off_stays_there_whatever_its_shape() -> None:
    steps = (failure("a", None), failure("b", "flap"), Split("mine", ("a",)), failure("a", "flap"))
    assert members(sorted_from(*steps)) == {FLAP: "b", "mine": "a"}


def test_a_bug_is_new_then_ongoing_then_fixed_and_may_come_back() -> None:
    first, check = failure("a", "flap", at_s=100), Checked(FLAP, FIXED)
    assert sorted_from(first).bug(FLAP, 50).state == "new"
    assert sorted_from(first).bug(FLAP, 10**9).state == "ongoing"  # silence fixes nothing
    assert sorted_from(first, check).bug(FLAP, 50).state == "fixed"
    assert sorted_from(first, check, failure("b", "flap", 600)).bug(FLAP, 50).state == "came-back"


def test_a_bug_that_is_merged_into_a_fixed_one_is_not_fixed_by_that() -> None:
    steps = (
        failure("a", "flap"),
        failure("b", "crash"),
        Checked(CRASH, FIXED),
        Merged(FLAP, CRASH),
    )
    assert sorted_from(*steps).bug(CRASH, 0).state == "new"


def test_the_order_in_which_jobs_and_decisions_are_read_makes_no_difference() -> None:
    jobs = [failure(name, shape) for name, shape in zip("abcd", ["flap", "crash"] * 2, strict=True)]
    decisions: list[Decision] = [Split("mine", ("a",)), Merged("mine", CRASH), Checked(FLAP, FIXED)]
    expected = sorted_from(*jobs, *decisions).bugs(0)
    for seed in range(50):
        chance = random.Random(seed)
        steps: list[Job | Decision] = list(decisions)
        for job in jobs:
            steps.insert(chance.randint(0, len(steps)), job)
        assert sorted_from(*steps).bugs(0) == expected


def test_results_of_one_pattern_are_one_bug_whatever_their_shapes_and_recorded_witnesses() -> None:
    jobs = [
        failure("a", "flap", pattern="same"),
        replace(failure("b", "flap, helped", pattern="same"), group="dead-switch"),
        failure("c", "flap", pattern="other"),
    ]
    assert sorted(members(sorted_from(*jobs)).values()) == ["ab", "c"]


def test_a_bug_is_named_by_its_mistake_and_lists_its_roads() -> None:
    mistake = "A link that fails during a takeover is never routed round"
    shapes = {"a": "master paused", "b": "master killed", "c": "master killed"}
    jobs = [failure(job, shapes[job], pattern="same", mistake=mistake) for job in shapes]
    sorter = sorted_from(*jobs, failure("d", "master cut off", pattern="same", doubt="It may be"))
    (bug,) = sorter.bugs(0)
    assert (bug.name, bug.shapes, bug.roads[0]) == (mistake, 3, Road("master killed", 2))
    assert [each.job for each in sorter.failures(bug.bug) if each.is_in_doubt] == ["d"]
