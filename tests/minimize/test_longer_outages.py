"""An outage that has to span a timer is made longer, so that its result need not repeat."""

from dataclasses import dataclass

import pytest

from bench.searching.model import SkippingRun
from bench.searching.one_machine import SlowBug
from tests.minimize.test_search import result_of
from winnow.replay.attempt import Subsequence
from winnow.trace.scenarios.lines import Action, Line

TIMER_S = 1.5
OUTAGE = {4: Line("controller-crash", replica=0), 5: Line("controller-start", replica=0)}
CHANNEL: dict[int, Action] = {4: "channel-down", 5: "channel-up"}


@dataclass(frozen=True)
class TimedBug(SlowBug):
    """It comes if a timer is due during the outage, which is one time in three as recorded."""

    def true_rate(self, subsequence: Subsequence) -> float:
        outage_s = sum(gap.seconds for gap in subsequence.gaps if gap.before == 5)
        return super().true_rate(subsequence) * min(1.0, max(1 / 3, outage_s / TIMER_S))


def results(startup_s: float, seeds: range) -> list[tuple[float, Subsequence]]:
    cause = frozenset([4, 5, 7])
    bug = TimedBug(10, (cause,), lines=OUTAGE, startup_s=startup_s, round_s=1.5, grace_s=8.0)
    found = (result_of(SkippingRun(bug, seed)).subsequence for seed in seeds)
    return [(bug.true_rate(each), each) for each in found]


@pytest.mark.parametrize("startup_s", [1.0, 15.0])
def test_an_outage_is_made_as_long_as_the_timer_and_not_much_longer(startup_s: float) -> None:
    cured = [each for rate, each in results(startup_s, range(5)) if (rate, each.repeat) == (1, 1)]
    assert len(cured) >= 4
    assert max(gap.seconds for it in cured for gap in it.gaps if gap.before == 5) <= 3 * TIMER_S


def test_a_fault_that_the_fuzzer_keeps_brief_is_not_drawn_out_beyond_a_third_of_grace() -> None:
    lines = {at: Line(do, switch=1, replica=0) for at, do in CHANNEL.items()}
    bug = TimedBug(10, (frozenset([4, 5, 7]),), lines=lines, round_s=1.5, grace_s=2.4)
    for seed in range(3):
        gaps = result_of(SkippingRun(bug, seed)).subsequence.gaps
        assert all(gap.seconds <= 0.8 for gap in gaps if gap.before == 5)
