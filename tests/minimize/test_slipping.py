"""Two bugs with one witness: five flaps and a timer, or three of them and a race."""

import random
from dataclasses import dataclass

import pytest
from msgspec.structs import replace

from tests.minimize.planted import GRACE_S, Bug, Run
from tests.minimize.test_causes import cause_made_of, outline_with
from tests.minimize.test_search import result_of
from winnow.diagnosis.record import Diagnosis
from winnow.minimize.causes import Cause
from winnow.minimize.entries import Ended, Started
from winnow.minimize.outline import Outline
from winnow.minimize.probe import Conclusion, Probe
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Attempt, Subsequence
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.violation import Violation, Witness

LINK = "link 1-2"
FLAPS = (2, 10, 18, 26, 34)
TIMER, RACE = frozenset(FLAPS), frozenset(FLAPS[2:])
DEAD_LINK = Violation("blackhole", (Witness("dead-link", LINK, "", made_by=34),), 34, 34)

# The recorded harm showed only after other changes, so it may have been either.
HIDDEN = Diagnosis("blackhole", "dead", LINK, "link-down", FLAPS, "unclear")
HIDDEN = replace(HIDDEN, circumstances=("same-thing-changing",))
BY_A_RACE = replace(HIDDEN, course="answered-wrongly", is_course_certain=True)
BY_A_TIMER = replace(HIDDEN, course="undone", is_course_certain=True, circumstances=())


@dataclass(frozen=True)
class Flapping(Bug):
    """The first of its causes that a candidate has is the one that it fails by."""

    mistakes: tuple[Diagnosis, ...] = ()  # one for each cause
    recorded: Diagnosis = HIDDEN

    def outline(self) -> Outline:
        outline = super().outline()
        inputs = (
            replace(each, touched=(LINK,) * (each.number in FLAPS)) for each in outline.inputs
        )
        original = replace(outline.original, violation=DEAD_LINK)
        outline = replace(outline, original=original, inputs=tuple(inputs), end_s=1.7 + GRACE_S)
        return replace(outline, diagnosis=self.recorded)

    def attempt(self, subsequence: Subsequence, chance: random.Random) -> Attempt:
        attempt = super().attempt(subsequence, chance)
        if attempt.outcome != "reproduced":
            return attempt
        mistakes = zip(self.causes, self.mistakes, strict=True)
        mistake = next(each for cause, each in mistakes if cause.issubset(subsequence.inputs))
        is_small = len(subsequence.inputs) <= 32
        return replace(attempt, violation=DEAD_LINK, diagnosis=mistake if is_small else None)


@pytest.mark.parametrize("recorded", [BY_A_TIMER, HIDDEN])
@pytest.mark.parametrize("slots", [1, 15])
def test_a_search_does_not_slip_from_a_timers_bug_to_a_race_among_its_inputs(
    slots: int, recorded: Diagnosis
) -> None:
    bug = Flapping(60, (TIMER, RACE), mistakes=(BY_A_TIMER, BY_A_RACE), recorded=recorded)
    for seed in range(10):
        best = result_of(Run(bug, seed, slots, restart_chance=0.02))
        assert (best.subsequence.inputs, best.doubt) == (FLAPS, "")


@pytest.mark.parametrize("recorded", [BY_A_RACE, HIDDEN])
@pytest.mark.parametrize("slots", [1, 15])
def test_nor_from_a_race_to_a_timers_bug_that_needs_fewer_inputs(
    slots: int, recorded: Diagnosis
) -> None:
    causes = RACE, frozenset((FLAPS[0], FLAPS[-1]))
    bug = Flapping(60, causes, mistakes=(BY_A_RACE, BY_A_TIMER), recorded=recorded)
    for seed in range(10):
        best = result_of(Run(bug, seed, slots, restart_chance=0.02))
        assert (best.subsequence.inputs, best.doubt) == (FLAPS[2:], "")


def test_harm_that_was_done_at_once_and_only_showed_late_is_cut_to_its_race() -> None:
    for seed in range(10):
        best = result_of(Run(Flapping(60, (RACE,), mistakes=(BY_A_RACE,)), seed))
        assert (best.subsequence.inputs, best.doubt) == (FLAPS[2:], "")


def test_if_no_replay_shows_the_recorded_mistake_the_result_stands_and_states_its_doubt() -> None:
    best = result_of(Run(Flapping(60, (RACE,), mistakes=(BY_A_RACE,), recorded=BY_A_TIMER), 1))
    assert set(best.subsequence.inputs) == RACE
    assert "in the recording a timer brought the harm, and here the harm came at once" in best.doubt


STEPS = [f"link-{way} {LINK}" for way in ("down", "up", "down", "up", "down")]
RACES_CAUSE = replace(cause_made_of(*STEPS[2:]), diagnosis=BY_A_RACE)
TIMERS_CAUSE = replace(cause_made_of(*STEPS), diagnosis=BY_A_TIMER)


def _probed(recorded: Diagnosis, of_five: Diagnosis | None, *causes: Cause) -> Conclusion:
    """The last three flaps fail by the race, and all five as `of_five` says."""
    violation = Violation("blackhole", (replace(DEAD_LINK.witnesses[0], made_by=4),), 4, 4)
    outline, recorded = outline_with(*STEPS), replace(recorded, history=(0, 1, 2, 3, 4))
    original = replace(outline.original, violation=violation)
    probe = Probe(replace(outline, original=original, grace_s=GRACE_S, diagnosis=recorded))
    while isinstance(step := probe.next_step(causes), Subsequence):
        attempt = Attempt("missed", step.identity())
        mistake = of_five if len(step.inputs) == len(STEPS) else BY_A_RACE
        if {2, 3, 4} <= set(step.inputs) and mistake:
            attempt = Attempt("reproduced", step.identity(), violation=violation, diagnosis=mistake)
        number = probe.ledger.next_number
        probe.record(Started(number, step))
        probe.record(Ended(number, attempt))
    return step


@pytest.mark.parametrize("recorded", [BY_A_TIMER, HIDDEN])
def test_a_timers_bug_is_no_duplicate_of_a_race_among_its_inputs(recorded: Diagnosis) -> None:
    assert _probed(recorded, BY_A_TIMER, RACES_CAUSE).finding == "another-mistake"
    assert _probed(recorded, BY_A_TIMER, RACES_CAUSE, TIMERS_CAUSE) == Conclusion("duplicate", 1)


@pytest.mark.parametrize("recorded", [BY_A_RACE, HIDDEN])
def test_a_race_is_its_duplicate(recorded: Diagnosis) -> None:
    assert _probed(recorded, BY_A_RACE, RACES_CAUSE) == Conclusion("duplicate", 0)


@pytest.mark.parametrize("of_five", [BY_A_RACE, BY_A_TIMER])
def test_a_race_is_no_duplicate_of_a_timers_bug_whose_inputs_it_has(of_five: Diagnosis) -> None:
    assert _probed(BY_A_RACE, of_five, TIMERS_CAUSE).finding != "duplicate"


def test_a_failure_that_may_be_either_bug_is_a_duplicate_of_neither() -> None:
    assert _probed(HIDDEN, None, RACES_CAUSE, TIMERS_CAUSE).finding != "duplicate"


def test_a_failure_with_a_new_mistake_is_known_to_be_novel_with_no_replay() -> None:
    probe = Probe(replace(outline_with(*STEPS), diagnosis=BY_A_TIMER))
    assert probe.next_step([RACES_CAUSE]) == Conclusion("another-mistake")


def test_a_scene_leaves_out_a_hold_that_caught_nothing() -> None:
    outline = outline_with("hold switch 1", "release switch 1", STEPS[0])
    hold, release, down = (replace(each, burst=0) for each in outline.inputs)
    hold = replace(hold, line=Line("hold", selector=Selector(switch=1)), had_effect=False)
    release = replace(release, line=Line("release", selector=Selector(switch=1)), failure=0)
    recorded = replace(HIDDEN, history=(2,))
    probe = Probe(replace(outline, inputs=(hold, release, down), diagnosis=recorded))
    assert probe.next_step([]) == Conclusion("unexplained")


def test_a_scene_among_many_faults_is_still_small_enough_to_be_diagnosed() -> None:
    outline = outline_with(*["drop switch 1"] * 40, STEPS[0])
    drop = Line("drop", selector=Selector(switch=1))
    inputs = tuple(replace(each, burst=0, line=drop) for each in outline.inputs)
    outline = replace(outline, inputs=inputs, diagnosis=replace(HIDDEN, history=(40,)))
    guard, lead = SlipGuard(outline, lambda scene: scene), Subsequence((40,))
    guard.record(lead, Attempt("reproduced", lead.identity(), diagnosis=BY_A_TIMER))
    scene = guard.experiment(lead)
    assert scene and len(scene.inputs) <= MAX_INPUTS_WITH_HISTORY


def test_a_result_that_is_too_large_to_be_diagnosed_says_so() -> None:
    outline = replace(outline_with(*STEPS * 8), diagnosis=BY_A_RACE)
    large = Subsequence(tuple(range(MAX_INPUTS_WITH_HISTORY + 1)))
    assert "too many inputs" in SlipGuard(outline, lambda scene: scene).doubt(large)
