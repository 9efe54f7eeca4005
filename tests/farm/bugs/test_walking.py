"""Which results a walk joins to a plainer pattern, and which it must leave apart."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from tests.farm.bugs.races import HELPED, HISTORY, HIT, PLAIN, RESULT, STEPS, Racing
from winnow.diagnosis.pattern import pattern_of
from winnow.diagnosis.record import Diagnosis
from winnow.farm.bugs.walking import ResultWalk
from winnow.replay.attempt import Attempt, Subsequence


def walked(
    answer: Callable[[Subsequence], Attempt], witness: str = ""
) -> tuple[str | None, list[Subsequence]]:
    walk, steps = ResultWalk(RESULT, HIT), []
    while wanted := walk.wanted():
        for step in wanted.elements():
            steps.append(step)
            walk.record(step, answer(step), witness or str(len(steps)))
        assert len(steps) < 30
    return walk.pattern, steps


def test_a_fault_that_only_holds_a_race_open_is_left_out_of_the_pattern() -> None:
    assert walked(Racing().answer)[0] == pattern_of(PLAIN) != pattern_of(HELPED)


def test_no_step_of_a_walk_has_more_inputs_than_the_result() -> None:
    _, steps = walked(Racing().answer)
    assert max(len(each.inputs) + len(each.extras) for each in steps) == len(RESULT.inputs)


def test_a_race_that_needs_its_fault_keeps_its_pattern() -> None:
    assert walked(Racing(window="none").answer)[0] is None


def test_a_second_bug_whose_inputs_hold_those_of_a_race_is_not_joined_to_it() -> None:
    assert walked(Racing(fails_at_any_pace=True).answer)[0] is None


@pytest.mark.parametrize(
    "other",
    [
        replace(PLAIN, course="undone"),
        replace(PLAIN, harm="leak"),
        replace(PLAIN, subject="host h2"),
    ],
)
def test_a_walk_that_meets_another_mistake_joins_nothing(other: Diagnosis) -> None:
    assert walked(Racing(shows=other).answer)[0] is None


def test_one_witness_joins_nothing() -> None:
    assert walked(Racing().answer, witness="alone")[0] is None


def test_a_walk_whose_replays_get_no_verdict_ends_and_joins_nothing() -> None:
    assert walked(lambda _: Attempt("inconclusive", ""))[0] is None


@pytest.mark.parametrize(
    "hit",
    [
        pytest.param(replace(HIT, diagnosis=PLAIN), id="it has no fault"),
        pytest.param(replace(HIT, diagnosis=replace(HELPED, harm="misrouted")), id="stale routes"),
        pytest.param(replace(HIT, history=None), id="too long"),
        pytest.param(
            replace(HIT, history=replace(HISTORY, bursts=(STEPS[:2], STEPS[2:]))), id="no hurry"
        ),
        pytest.param(
            replace(
                HIT, history=replace(HISTORY, bursts=((*STEPS[:2], replace(STEPS[2], master=1)),))
            ),
            id="two masters",
        ),
    ],
)
def test_a_result_of_which_a_walk_could_prove_nothing_costs_no_replay(hit: Attempt) -> None:
    assert not ResultWalk(RESULT, hit).wanted()
