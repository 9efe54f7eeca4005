"""Which results join an earlier one's entry, and where the failures go that have matched one."""

from itertools import permutations
from typing import Any

import pytest
from msgspec.structs import replace

from tests.farm.bugs.failures import failure
from tests.farm.bugs.test_sorting import members, sorted_from
from winnow.diagnosis.pattern import pattern_of, pattern_of_result
from winnow.diagnosis.record import Diagnosis
from winnow.farm.bugs.known_results import KnownResults
from winnow.farm.bugs.matching import FailingParts
from winnow.farm.model.jobs import Job
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.targets.build import Build

STALE = Diagnosis("blackhole", "dead", "link 1-2", "link-down", course="never-mended")
RACE = replace(STALE, circumstances=("same-thing-changing",), said=("link down", "link up"))
HELPED = replace(RACE, circumstances=("same-thing-changing", "replicas-apart"))
TONIGHT, TOMORROW = Build("v1", "1" * 16), Build("v2", "2" * 16)


def own(found: Diagnosis, inputs: int) -> str:
    return pattern_of_result(found, f"{inputs} inputs")


def result(job: str, found: Diagnosis, inputs: int = 3, **fields: Any) -> Job:
    usual: dict[str, Any] = {"pattern": own(found, inputs), "needed_kinds": ("link-down",) * inputs}
    usual |= {"build": TONIGHT, "first_guess": found}
    return failure(job, f"{inputs} inputs", diagnosis=found, **usual | fields)


def knowing(*results: Job) -> KnownResults:
    known = KnownResults()
    for each in results:
        known.take_job(each)
    return known


def entry_for(known: KnownResults, new: Job) -> str | None:
    assert new.diagnosis and new.shape
    return known.entry_for(new, new.diagnosis, new.shape)


@pytest.mark.parametrize(
    ("one", "other", "inputs", "are_one"),
    [
        pytest.param(RACE, HELPED, 5, True, id="the same two steps were logged"),
        pytest.param(RACE, replace(HELPED, said=("link damped", "link up")), 5, False, id="others"),
        pytest.param(RACE, replace(RACE, circumstances=("takeover",)), 5, False, id="a takeover"),
        pytest.param(
            replace(RACE, said=None), replace(HELPED, said=None), 5, False, id="nothing was logged"
        ),
        pytest.param(STALE, replace(STALE, course="undone"), 3, True, id="the same inputs"),
        pytest.param(STALE, replace(STALE, course="undone"), 4, False, id="one more input"),
        pytest.param(
            replace(STALE, is_course_certain=True),
            replace(STALE, course="undone", is_course_certain=True),
            3,
            False,
            id="surely at once, and surely by a timer",
        ),
        pytest.param(STALE, replace(STALE, earlier=("write-lost",)), 3, False, id="another fault"),
    ],
)
def test_a_result_joins_another_pattern_only_on_evidence_beyond_its_harm(
    one: Diagnosis, other: Diagnosis, inputs: int, are_one: bool
) -> None:
    assert pattern_of(one) != pattern_of(other)
    joined = entry_for(knowing(result("a", one)), result("b", other, inputs))
    assert joined == (pattern_of(one) if are_one else None)


def test_a_longer_stray_in_another_entry_keeps_no_result_from_its_plainest_kin() -> None:
    stray = result("c", replace(RACE, circumstances=("replica-restart",)), 6)
    assert entry_for(knowing(result("a", RACE), stray), result("b", HELPED, 5)) == pattern_of(RACE)


def test_the_same_logged_steps_join_no_two_results_in_a_takeover() -> None:
    both = replace(RACE, circumstances=("same-thing-changing", "takeover"))
    assert entry_for(knowing(result("a", both, 4)), result("b", both, 5)) is None


def test_a_road_that_an_earlier_release_listed_by_its_pattern_alone_keeps_its_entry() -> None:
    known = knowing(result("a", HELPED, 5, pattern=pattern_of(HELPED)))
    assert entry_for(known, result("b", HELPED, 5, build=TOMORROW)) == pattern_of(HELPED)
    assert entry_for(known, result("c", HELPED, 6, build=TOMORROW)) is None


def test_a_result_joins_nothing_that_is_muted_or_of_another_build_or_one_of_two_entries() -> None:
    helped, known = result("b", HELPED, 5), knowing(result("a", RACE))
    assert entry_for(known, replace(helped, build=TOMORROW)) is None
    rival = result("c", replace(RACE, circumstances=("report-lost",)))
    assert entry_for(knowing(result("a", RACE), rival), helped) is None
    known.is_muted = lambda _team, job: job == "a"
    assert entry_for(known, helped) is None


def test_a_plain_result_that_has_joined_an_entry_finds_it_again_in_the_next_build() -> None:
    known = knowing(result("a", HELPED, 5), result("b", RACE, pattern=own(HELPED, 5)))
    assert entry_for(known, result("c", RACE, build=TOMORROW)) == own(HELPED, 5)
    known = knowing(result("a", RACE), result("b", HELPED, 5, pattern=pattern_of(RACE)))
    assert entry_for(known, result("c", HELPED, 5, build=TOMORROW)) is None


def test_a_join_takes_along_no_result_of_that_pattern_for_which_other_steps_were_logged() -> None:
    known = knowing(result("a", HELPED, 5), result("b", RACE, pattern=own(HELPED, 5)))
    other = result("c", replace(RACE, said=()), 9)
    assert other.pattern == pattern_of(RACE) and entry_for(known, other) is None
    known.take_job(other)
    assert entry_for(known, result("d", RACE)) == own(HELPED, 5)


def test_where_one_walk_has_led_says_nothing_of_the_next_result_with_that_pattern() -> None:
    known = knowing(result("a", HELPED, 5, pattern=pattern_of(RACE)))
    assert entry_for(known, result("b", HELPED, 5, build=TOMORROW)) is None


@pytest.mark.parametrize(("road", "is_matched"), [("2 inputs", True), ("2 others", False)])
def test_a_crash_with_no_stack_is_matched_only_by_its_own_road(road: str, is_matched: bool) -> None:
    found, part, parts = Diagnosis("crash", "status 1"), Subsequence((3, 5)), FailingParts()
    crash = result("a", found, 2)
    for number, witness in enumerate("mn"):
        parts.record(number, part, Attempt("reproduced", "", diagnosis=found, road=road), witness)
    matches = parts.matches(knowing(crash).by_trigger(crash), dict.fromkeys((3, 5), "link-down"))
    assert any(each.is_confirmed for each in matches) == is_matched


def test_matches_and_their_look_alikes_go_with_the_result_in_whatever_order_they_are_read() -> None:
    looks: dict[str, Any] = {"first_guess": STALE, "state": "duplicate", "build": TONIGHT}
    matches = [failure(job, None, diagnosis=RACE, duplicate_of="a", **looks) for job in "bc"]
    known, unexamined = result("a", RACE), failure("d", None, **looks)
    for jobs in permutations([known, *matches, unexamined]):
        assert [*members(sorted_from(*jobs, *jobs)).values()] == ["abcd"]
    assert members(sorted_from(known, matches[0], unexamined))["dead-link"] == "d"
