"""Which results are listed with a known bug that a part of them shows, and which stay apart."""

import pytest
from msgspec.structs import replace

from winnow.diagnosis.pattern import pattern_of
from winnow.diagnosis.record import Diagnosis
from winnow.farm.bugs.dissecting import Dissection
from winnow.farm.bugs.known_results import KnownResult
from winnow.farm.bugs.matching import FailingParts
from winnow.minimize.clues.history import OutlinedInput
from winnow.replay.attempt import Attempt, Gap, Subsequence
from winnow.replay.graph import END
from winnow.trace.scenarios.kinds import touched_by
from winnow.trace.scenarios.lines import Line, Selector

MOVE, CUT = Line("host-move", host="h1", switch=3, port=4), Line("link-down", a=1, b=3)
HOLD = Line("hold", selector=Selector(type="BARRIER_REPLY"))
LOOP = Diagnosis("loop", "loop", "host h1", "host-move", course="answered-wrongly")
MISROUTED = replace(LOOP, invariant="blackhole", harm="misrouted")
DEAD = Diagnosis("blackhole", "dead", "link 1-3", "link-down")


def dissection(
    lines: tuple[Line, ...], whole: Diagnosis, known: Diagnosis, failing: FailingParts
) -> Dissection:
    """The known result needs two moves."""
    inputs = {
        number: OutlinedInput(number, 0, 0, 0, kind=line.do, touched=touched_by(line), line=line)
        for number, line in enumerate(lines)
    }
    result = Subsequence(tuple(inputs), gaps=(Gap(END, 2),))
    listed = KnownResult("a", known, "", ("host-move",) * 2, pattern_of(known), "its entry")
    return Dissection(result, Attempt("reproduced", "", diagnosis=whole), inputs, [listed], failing)


def dissected(
    lines: tuple[Line, ...] = (MOVE, MOVE, CUT),
    whole: Diagnosis = DEAD,
    known: Diagnosis = LOOP,
    part_shows: Diagnosis | None = LOOP,
    witness: str = "",
) -> tuple[bool, list[Subsequence]]:
    """Whether the result joins the known one, and the replays that were made."""
    experiment, steps = dissection(lines, whole, known, FailingParts()), list[Subsequence]()
    while wanted := experiment.wanted():
        for part in wanted:
            steps.append(part)
            attempt = Attempt("missed", "", finding=part_shows)
            experiment.record(len(steps), part, attempt, witness or str(len(steps)))
        assert len(steps) < 20
    return bool(experiment.shown()), steps


def test_a_lost_frame_joins_the_loop_that_its_first_inputs_already_make() -> None:
    assert dissected() == (True, [Subsequence((0, 1), gaps=(Gap(END, 2),))] * 2)


def test_a_loop_that_shows_late_joins_the_loop_that_a_part_of_it_makes() -> None:
    assert dissected(whole=replace(LOOP, news="link-down", course="never-mended"))[0]


def test_the_searchs_own_replays_of_a_part_save_further_ones() -> None:
    failing = FailingParts()
    for number, witness in enumerate("mn"):
        failing.record(number, Subsequence((0, 1)), Attempt("missed", "", finding=LOOP), witness)
    experiment = dissection((MOVE, MOVE, CUT), DEAD, LOOP, failing)
    assert experiment.shown() and not experiment.wanted()


@pytest.mark.parametrize(
    "seen", [None, MISROUTED, replace(LOOP, repeats=10)], ids=["none", "another", "more changes"]
)
def test_a_part_that_does_not_fail_as_the_known_result_does_joins_nothing(
    seen: Diagnosis | None,
) -> None:
    assert not dissected(part_shows=seen)[0]


def test_one_witness_of_a_part_joins_nothing() -> None:
    assert not dissected(witness="alone")[0]


def test_a_part_keeps_the_faults_of_its_result() -> None:
    assert {each.inputs for each in dissected((HOLD, MOVE, MOVE, CUT))[1]} == {(0, 1, 2)}


@pytest.mark.parametrize(
    ("lines", "whole", "known"),
    [
        pytest.param((MOVE,) * 5, MISROUTED, LOOP, id="more changes to one thing"),
        pytest.param((HOLD, MOVE, MOVE), MISROUTED, LOOP, id="a further fault"),
        pytest.param((MOVE, MOVE, CUT), replace(LOOP, harm="leak"), LOOP, id="a leak"),
        pytest.param((MOVE, MOVE, CUT), Diagnosis("crash", "status 1"), LOOP, id="a crash"),
        pytest.param((MOVE, MOVE, CUT), MISROUTED, MISROUTED, id="the same stale route"),
    ],
)
def test_a_result_that_may_be_of_a_second_bug_is_not_dissected(
    lines: tuple[Line, ...], whole: Diagnosis, known: Diagnosis
) -> None:
    assert dissected(lines, whole, known, part_shows=known) == (False, [])
