"""Two bugs with one witness: five flaps and a timer, or three of them and a race."""

import random
from dataclasses import dataclass
from itertools import combinations

import pytest
from msgspec.structs import replace

from tests.minimize.planted import GRACE_S, Bug, Run
from tests.minimize.test_search import result_of
from winnow.diagnosis.record import Diagnosis
from winnow.minimize.clues.history import OutlinedInput
from winnow.minimize.outline import Outline
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Attempt, Subsequence
from winnow.replay.history import Habits, History, PlayedLine, Wave
from winnow.report.story import claim_in_words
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
        return replace(attempt, violation=DEAD_LINK, diagnosis=mistake)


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
def test_a_search_does_not_slip_from_a_race_to_a_timers_bug_that_needs_fewer_inputs(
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


def outline_with(*inputs: str) -> Outline:
    """Each is like "link-down link 3-4". The witness is at link 1-2."""
    outlined = (
        OutlinedInput(number, number, number, 0.1, kind=kind, touched=(thing,))
        for number, (kind, thing) in enumerate(each.split(" ", 1) for each in inputs)
    )
    return replace(Bug(1, ()).outline(), inputs=tuple(outlined))


def test_a_scene_leaves_out_a_hold_that_caught_nothing() -> None:
    outline = outline_with("hold switch 1", "release switch 1", STEPS[0])
    hold, release, down = (replace(each, burst=0) for each in outline.inputs)
    hold = replace(hold, line=Line("hold", selector=Selector(switch=1)), had_effect=False)
    release = replace(release, line=Line("release", selector=Selector(switch=1)), failure=0)
    recorded = replace(HIDDEN, history=(2,))
    outline = replace(outline, inputs=(hold, release, down), diagnosis=recorded)
    guard, lead = SlipGuard(outline, lambda scene: scene), Subsequence((2,))
    guard.record(lead, Attempt("reproduced", lead.identity(), diagnosis=BY_A_TIMER))
    scene = guard.experiment(lead)
    assert scene and 0 not in scene.inputs


def test_a_scene_among_many_faults_is_still_short() -> None:
    outline = outline_with(*["drop switch 1"] * 40, STEPS[0])
    drop = Line("drop", selector=Selector(switch=1))
    inputs = tuple(replace(each, burst=0, line=drop) for each in outline.inputs)
    outline = replace(outline, inputs=inputs, diagnosis=replace(HIDDEN, history=(40,)))
    guard, lead = SlipGuard(outline, lambda scene: scene), Subsequence((40,))
    guard.record(lead, Attempt("reproduced", lead.identity(), diagnosis=BY_A_TIMER))
    scene = guard.experiment(lead)
    assert scene and len(scene.inputs) <= MAX_INPUTS_WITH_HISTORY


def _doubt_about_a_timer(recorded: Diagnosis) -> str:
    outline = replace(outline_with(*STEPS), diagnosis=replace(recorded, history=(3, 4)))
    guard, lead = SlipGuard(outline, lambda scene: scene), Subsequence((0, 4))
    guard.record(lead, Attempt("reproduced", lead.identity(), diagnosis=BY_A_TIMER))
    return guard.doubt(lead)


def test_an_unclear_recording_casts_doubt_only_if_it_has_a_race_that_could_explain_it() -> None:
    assert "a race may have" in _doubt_about_a_timer(HIDDEN)
    assert not _doubt_about_a_timer(replace(HIDDEN, circumstances=("write-lost",)))


def test_a_race_that_the_scene_loses_is_aimed_at_each_window_of_the_controllers_work() -> None:
    outline = replace(outline_with(*STEPS), diagnosis=replace(BY_A_RACE, history=(3, 4)))
    guard, lead = SlipGuard(outline, lambda scene: scene), Subsequence((0, 4))
    guard.record(lead, Attempt("reproduced", lead.identity(), diagnosis=BY_A_TIMER))
    update, ack, write = (
        Selector(contains="up"),
        Selector(contains="ack"),
        Selector(type="FLOW_MOD"),
    )
    waves = tuple(Wave(each, 0, 0, 0) for each in (update, ack, write))
    played = PlayedLine(Line("link-up"), 3, 0), PlayedLine(Line("link-down"), 4, 0, waves=waves)
    history = History(Habits(0.02, GRACE_S, True, False), (played,))
    while scene := guard.experiment(lead):
        is_hit = [(each.first, each.then) for each in scene.added] == [(ack, None), (None, write)]
        hit = Attempt("reproduced", scene.identity(), diagnosis=BY_A_RACE)
        guard.record(scene, hit if is_hit else Attempt("missed", scene.identity(), history=history))
    assert guard.is_another_bug(Attempt("reproduced", lead.identity()))


@pytest.mark.parametrize("hits", [1, 2])
def test_a_result_that_its_scene_contradicts_states_its_doubt(hits: int) -> None:
    """Its batch may have begun before the scene was replayed, and it is then reported anyway."""
    outline = replace(outline_with(*STEPS), diagnosis=replace(HIDDEN, history=(3, 4)))
    guard, lead = SlipGuard(outline, lambda scene: scene), Subsequence((0, 4))
    guard.record(lead, Attempt("reproduced", lead.identity(), diagnosis=BY_A_RACE))
    scene = guard.experiment(lead)
    assert scene is not None
    assert not guard.doubt(lead)
    for _ in range(hits):
        guard.record(scene, Attempt("reproduced", scene.identity(), diagnosis=BY_A_TIMER))
    assert "may be another bug" in guard.doubt(lead)


def test_a_result_claims_no_more_than_its_violation_since_two_bugs_can_look_like_one() -> None:
    """The race is another bug than the first controller's recorded one, and the second's only one.
    Every replay of the two ends alike, so they get the same result.
    """
    two_bugs = Flapping(60, (TIMER, RACE), mistakes=(BY_A_TIMER, BY_A_TIMER), recorded=BY_A_TIMER)
    one_bug = Flapping(60, (RACE,), mistakes=(BY_A_TIMER,), recorded=BY_A_TIMER)
    for count in range(len(FLAPS) + 1):
        for kept in map(Subsequence, combinations(FLAPS, count)):
            one, other = (each.attempt(kept, random.Random(1)) for each in (two_bugs, one_bug))
            assert one == other
    best = result_of(Run(two_bugs, 1))
    assert best.subsequence == result_of(Run(one_bug, 1)).subsequence
    (claim,) = claim_in_words(best)
    assert "two bugs may look alike" in claim and "the original trace too" in claim


@pytest.mark.parametrize("has_it", [True, False])
def test_a_hit_with_the_recorded_mishap_counts_and_says_that_its_diagnosis_differs(
    has_it: bool,
) -> None:
    guard = SlipGuard(Flapping(60, (RACE,), recorded=BY_A_TIMER).outline(), lambda scene: scene)
    whole, lead = Subsequence(FLAPS), Subsequence(FLAPS[1:])
    for _ in range(2):
        guard.record(whole, Attempt("reproduced", whole.identity(), diagnosis=BY_A_TIMER))
    hit = Attempt("reproduced", lead.identity(), diagnosis=BY_A_RACE, has_recorded_mishap=has_it)
    guard.record(lead, hit)
    assert guard.is_another_bug(hit) != has_it
    assert "may be another bug" in guard.doubt(lead)
