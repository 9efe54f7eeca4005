"""Two bugs with one witness: five flaps and a timer, or three of them and a race."""

import random
from dataclasses import dataclass

import pytest
from msgspec.structs import replace

from tests.minimize.planted import GRACE_S, Bug, Run
from tests.minimize.test_causes import cause_made_of, outline_with
from tests.minimize.test_search import result_of
from winnow.minimize.entries import Ended, Started
from winnow.minimize.outline import Outline
from winnow.minimize.probe import Probe
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.violation import Violation, Witness

LINK = "link 1-2"
FLAPS = (2, 10, 18, 26, 34)
TIMER, RACE = frozenset(FLAPS), frozenset(FLAPS[2:])
DEAD_LINK = Violation("blackhole", (Witness("dead-link", LINK, "", made_by=34),), 34, 34)


@dataclass(frozen=True)
class Flapping(Bug):
    """The recorded harm showed long after the last flap."""

    late_s: float = 1.0  # when the harm comes with all five flaps

    def outline(self) -> Outline:
        outline = super().outline()
        inputs = (
            replace(each, touched=(LINK,) * (each.number in FLAPS)) for each in outline.inputs
        )
        original = replace(outline.original, violation=DEAD_LINK)
        return replace(outline, original=original, inputs=tuple(inputs), end_s=1.7 + GRACE_S)

    def attempt(self, subsequence: Subsequence, chance: random.Random) -> Attempt:
        attempt = super().attempt(subsequence, chance)
        if attempt.outcome != "reproduced":
            return attempt
        late_s = self.late_s if TIMER.issubset(subsequence.inputs) else 0.01
        return replace(attempt, violation=DEAD_LINK, late_s=late_s)


@pytest.mark.parametrize("slots", [1, 15])
def test_a_search_does_not_slip_from_a_timers_bug_to_a_race_among_its_inputs(slots: int) -> None:
    for seed in range(10):
        run = Run(Flapping(60, (TIMER, RACE)), seed, slots, restart_chance=0.02)
        assert result_of(run).subsequence.inputs == FLAPS


def test_harm_that_was_done_at_once_and_only_showed_late_is_cut_to_its_race() -> None:
    for seed in range(10):
        best = result_of(Run(Flapping(60, (RACE,), late_s=0.01), seed))
        assert set(best.subsequence.inputs) == RACE


@pytest.mark.parametrize(("late_s", "finding"), [(1.0, "unexplained"), (0.01, "duplicate")])
def test_a_timers_bug_is_no_duplicate_of_a_race_among_its_inputs(
    late_s: float, finding: str
) -> None:
    steps = [f"link-{way} {LINK}" for way in ("down", "up", "down", "up", "down")]
    violation = Violation("blackhole", (replace(DEAD_LINK.witnesses[0], made_by=4),), 4, 4)
    outline = outline_with(*steps)
    original = replace(outline.original, violation=violation)
    probe = Probe(replace(outline, original=original, grace_s=GRACE_S, late_violation_s=100.0))
    while isinstance(step := probe.next_step([cause_made_of(*steps[2:])]), Subsequence):
        attempt = Attempt("missed", step.identity())
        if {2, 3, 4} <= set(step.inputs):
            came_s = late_s if len(step.inputs) == len(steps) else 0.01
            attempt = Attempt("reproduced", step.identity(), violation=violation, late_s=came_s)
        number = probe.ledger.next_number
        probe.record(Started(number, step))
        probe.record(Ended(number, attempt))
    assert step.finding == finding
