import random
from itertools import permutations
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from tests.farm.bugs.failures import failure
from tests.farm.coordinator.waiting import diagnosis
from winnow.diagnosis.record import Circumstance, Diagnosis, digest
from winnow.farm.bugs import sorting
from winnow.farm.bugs.records import (
    BugEdit,
    Checked,
    Decision,
    Edited,
    Entry,
    Failure,
    FixCheck,
    Merged,
    Road,
    Split,
    Unmerged,
)
from winnow.farm.bugs.sorting import Sorter
from winnow.farm.model.jobs import Job
from winnow.minimize.entries import Rate, SearchProgress

FLAP, CRASH = digest("dead-link", "flap"), digest("dead-link", "crash")
FROZEN: dict[str, Any] = {"was_frozen": True, "recording_doubt": "Winnow was frozen for 3.0 s"}
REFUTED: dict[str, Any] = {"state": "not-certified", "tenure": 1, "other_violations": "none"}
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


def test_a_bug_from_before_results_had_patterns_keeps_its_id_and_so_its_title() -> None:
    record = msgspec.to_builtins(failure("a", "flap")) | {"form": "a link flaps"}
    bug = digest("sample", "a link flaps")
    sorter = sorted_from(msgspec.convert(record, Job), Edited(bug, BugEdit(title="Mine")))
    assert [(each.bug, each.title) for each in sorter.bugs(0)] == [(bug, "Mine")]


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


def test_crashes_with_one_error_stay_apart_and_the_most_unlike_bugs_are_listed_first() -> None:
    shapes = {"a": "flap", "b": "flap", "c": "flap", "d": "move"}
    crashes = [failure(job, shapes[job], group="KeyError", invariant="crash") for job in shapes]
    sorter = sorted_from(*crashes, failure("e", "flap"), failure("f", "flap"))
    assert list(members(sorter).values()) == ["abc", "ef", "d"]


def test_failures_with_no_result_are_never_called_a_bug() -> None:
    sorter = sorted_from(failure("a", None, state="not-certified"), failure("b", "flap"))
    assert [(bug.state, bug.failures) for bug in sorter.bugs(0)] == [("new", 1), ("unsorted", 1)]
    assert [each.bug for each in sorter.news()] == [FLAP]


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


def _result(job: str, needs: Circumstance) -> Job:
    return failure(job, needs, first_guess=diagnosis(needs), diagnosis=diagnosis(needs))


def _unexamined(job: str, *circumstances: Circumstance) -> Job:
    return failure(job, None, state="duplicate", first_guess=diagnosis(*circumstances))


def test_an_unexamined_failure_leaves_its_bug_once_another_bug_explains_it_as_well() -> None:
    first, second = _result("a", "takeover"), _result("b", "role-lost")
    clear, unclear = _unexamined("c", "takeover"), _unexamined("d", "takeover", "role-lost")
    one, other = digest("dead-link", "takeover"), digest("dead-link", "role-lost")
    assert members(sorted_from(first, clear, unclear)) == {one: "a", "dead-link": "cd"}
    attested = first, replace(first, job="e")
    sorter = sorted_from(*attested, clear, unclear)
    assert members(sorter) == {one: "acde"} and sorter.bug(one, 0).unexamined == 2
    for steps in ((*attested, clear, unclear, second), (*attested, second, clear, unclear)):
        assert members(sorted_from(*steps)) == {one: "ace", other: "b", "dead-link": "d"}
        assert members(sorted_from(*steps, Merged(other, one))) == {one: "abcde"}


def test_packed_failures_are_filed_as_duplicates_are_and_weigh_as_many_as_they_count() -> None:
    first, packed = _result("a", "takeover"), _unexamined("p", "takeover")
    sorter, bug = sorted_from(first), digest("dead-link", "takeover")

    def counts() -> dict[str, tuple[int, int, int]]:
        return {it.bug: (it.failures, it.unexamined, it.recent_failures) for it in sorter.bugs(0)}

    sorter.take_packed(packed, 1000)
    assert counts() == {bug: (1, 0, 1), "dead-link": (1000, 1000, 1000)}
    sorter.take_job(replace(first, job="b"))
    assert counts() == {bug: (1002, 1000, 1002)}
    sorter.take_packed(replace(packed, ended_unix_s=900.0), 5000)
    assert counts() == {bug: (5002, 5000, 5002)} and sorter.bug(bug, 0).last_unix_s == 900
    sorter.take_packed(packed, 0)
    assert counts() == {bug: (2, 0, 2)}


def test_one_result_is_enough_to_file_the_duplicates_of_a_crash() -> None:
    jobs = _result("a", "takeover"), _unexamined("c", "takeover")
    guess = replace(diagnosis("takeover"), stack=("route", "check"))
    sorter = sorted_from(*(replace(job, invariant="crash", first_guess=guess) for job in jobs))
    assert list(members(sorter).values()) == ["ac"]


def test_one_result_does_not_file_the_crashes_that_show_no_stack() -> None:
    jobs = _result("a", "takeover"), _unexamined("c", "takeover")
    sorter = sorted_from(*(replace(job, invariant="crash") for job in jobs))
    assert list(members(sorter).values()) == ["a", "c"]


def test_unexamined_failures_follow_their_results_when_those_are_split_off() -> None:
    jobs = _result("a", "takeover"), _result("b", "takeover"), _unexamined("c", "takeover")
    assert members(sorted_from(*jobs, Split("mine", ("a", "b")))) == {"mine": "abc"}


def test_a_bug_that_was_seen_once_is_listed_though_it_looks_like_a_known_one() -> None:
    plain, odd = digest("dead-link", "takeover"), digest("dead-link", "takeover, and more")
    first, second = _result("a", "takeover"), _result("b", "takeover")
    rare = replace(_result("c", "takeover"), shape="takeover, and more", inputs=5)
    rare = replace(rare, diagnosis=diagnosis("takeover", "write-lost"))
    for jobs in permutations((first, second, rare)):
        sorter = sorted_from(*jobs, Edited(plain, BugEdit(muted="known")))
        assert members(sorter) == {plain: "ab", odd: "c"}
        assert sorter.bug(odd, 0).state == "new"


def test_later_results_of_a_road_that_a_fix_has_set_apart_follow_it() -> None:
    jobs = [failure(job, road, pattern="same") for job, road in zip("abc", "xyy", strict=True)]
    sorter = sorted_from(*jobs[:2], Split("left", ("b",), with_roads=True), jobs[2])
    assert members(sorter) == {digest("sample", "same"): "a", "left": "bc"}


def test_undoing_a_merge_takes_back_the_ticket_that_came_with_it() -> None:
    steps = failure("a", "flap"), failure("b", "crash"), Edited(CRASH, BugEdit(ticket="NET-1"))
    assert sorted_from(*steps, Merged(CRASH, FLAP)).bug(FLAP, 0).ticket == "NET-1"
    sorter = sorted_from(*steps, Merged(CRASH, FLAP), Unmerged(FLAP))
    assert [sorter.bug(each, 0).ticket for each in (FLAP, CRASH)] == ["", "NET-1"]


def test_a_failure_with_no_result_is_known_only_if_some_result_looked_like_it() -> None:
    by_a_timer = replace(diagnosis("takeover"), course="undone")
    like, unlike = (
        failure(job, None, state="not-certified", first_guess=guess)
        for job, guess in (("b", diagnosis("role-lost")), ("c", by_a_timer))
    )
    sorter = sorted_from(_result("a", "takeover"), like, unlike)
    assert sorter.unlike_any_result("ab") == set()
    assert sorter.unlike_any_result("abc") == {"dead-link"}


@pytest.mark.parametrize(
    ("other", "is_by_skipping"),
    [
        ({"state": "not-certified"}, True),  # it was left out for looking like the first
        ({"state": "not-certified", "first_guess": Diagnosis("blackhole", "other")}, False),
        ({"state": "not-certified", "tenure": 1}, False),  # it came back, but too seldom
        ({"state": "duplicate"}, False),
        ({"state": "queued"}, False),
        ({"state": "failed"}, False),
    ],
)
def test_a_failure_that_never_came_in_real_time_excuses_no_other(
    other: dict[str, Any], is_by_skipping: bool
) -> None:
    first = failure("a", None, state="not-certified", tenure=1, is_by_skipping=True)
    (pile,) = sorted_from(first, failure("b", None, **other)).bugs(0)
    assert pile.is_by_skipping == is_by_skipping


@pytest.mark.parametrize(
    ("other", "freeze"),
    [
        ({"state": "not-certified"}, "blamed"),  # it was left out for looking like the first
        ({"state": "not-certified", "first_guess": Diagnosis("blackhole", "other")}, "suspected"),
        ({"state": "not-certified", "tenure": 1, "reason": "all was inconclusive"}, "suspected"),
        ({"state": "queued"}, "suspected"),
        ({"state": "running", "lead": SearchProgress("", 1, 0, Rate(1, 9))}, ""),
        ({"state": "duplicate"}, ""),
        ({"state": "not-certified", "was_frozen": False, "recording_doubt": ""}, ""),
        ({"state": "not-certified", "tenure": 1, "other_violations": "some"}, ""),
        (REFUTED | {"was_frozen": False}, "suspected"),  # it was only short of CPU
    ],
)
def test_a_failure_that_a_pause_of_its_machine_has_caused_excuses_no_other(
    other: dict[str, Any], freeze: str
) -> None:
    first = failure("a", None, **FROZEN | REFUTED)
    (pile,) = sorted_from(first, failure("b", None, **FROZEN | other)).bugs(0)
    assert pile.freeze == freeze


@pytest.mark.parametrize(
    ("first_shape", "shape"),
    [
        pytest.param("flap", None, id="a duplicate"),
        pytest.param("flap", "flap", id="a result"),
        pytest.param(None, None, id="a duplicate in an unsorted pile"),
    ],
)
def test_one_more_failure_costs_no_more_for_a_bug_that_has_thousands(
    monkeypatch: pytest.MonkeyPatch, first_shape: str | None, shape: str | None
) -> None:
    """That work holds a coordinator's loop, and at some millions outlasts its lease."""
    sorter, looked_at, size_of = Sorter(), [], sorting._size_of
    like = "first" if first_shape else None
    sorter.take_job(failure("first", first_shape, state="done" if first_shape else "duplicate"))
    for number in range(2000):
        sorter.take_job(failure(str(number), None, state="duplicate", duplicate_of=like))
    sorter.bugs(0)

    def spy(each: Failure) -> object:
        looked_at.append(each)
        return size_of(each)

    monkeypatch.setattr(sorting, "_size_of", spy)
    if first_shape:  # it waits in the unsorted pile first, and then moves to the bug
        sorter.take_job(failure("last", None))
    duplicate = failure("last", None, state="duplicate", duplicate_of=like)
    sorter.take_job(failure("last", shape) if shape else duplicate)
    assert sorter.bugs(0)[0].failures == 2002 and len(looked_at) < 100


def test_a_bug_names_the_tickets_of_those_that_were_merged_into_it() -> None:
    one, other = digest("dead-link", "flap"), digest("dead-link", "reboot")
    links = Edited(one, BugEdit(ticket="ours")), Edited(other, BugEdit(ticket="theirs"))
    sorter = sorted_from(failure("a", "flap"), failure("b", "reboot"), *links, Merged(other, one))
    assert (sorter.bug(one, 0).ticket, sorter.bug(one, 0).merged_tickets) == ("ours", ("theirs",))


@pytest.mark.parametrize("ending", [{"state": "duplicate", "shape": None, "doubt": None}, {}])
def test_a_second_search_that_shows_no_bug_beyond_doubt_leaves_its_failure_unsorted(
    ending: dict[str, Any],
) -> None:
    first = replace(_result("a", "takeover"), doubt="It may be another bug")
    second = replace(first, job="b", rules_out=first.diagnosis, **ending)
    expected = {digest("dead-link", "takeover"): "a", "dead-link": "b"}
    assert members(sorted_from(first, second)) == expected


@pytest.mark.parametrize(("usual", "rare"), [(19, 1), (18, 1), (19, 3), (500, 1)])
def test_a_duplicate_is_unsorted_if_even_one_result_of_another_bug_explains_it(
    usual: int, rare: int
) -> None:
    results = [_result(f"u{number}", "takeover") for number in range(usual)]
    results += [replace(_result(f"r{number}", "takeover"), shape="odd") for number in range(rare)]
    sorter = sorted_from(_unexamined("c", "takeover"), *results)
    assert sorter.bug_of("c") == "dead-link"
    assert sorter.bug(digest("dead-link", "odd"), 0).failures == rare


def test_failures_that_a_pause_has_caused_are_blamed_on_it_in_packs_too() -> None:
    sorter = sorted_from(failure("a", None, **FROZEN | REFUTED))
    sorter.take_packed(failure("p", None, state="duplicate", trace=None, **FROZEN), 100)
    assert [bug.freeze for bug in sorter.bugs(0)] == ["blamed"]
