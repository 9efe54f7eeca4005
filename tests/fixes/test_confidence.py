"""A build that has the bug at its old rate passes no more often than the confidence allows.

The replays are played by dice with a fixed seed, and all else is the real check.
"""

import random
from collections.abc import Callable, Sequence
from functools import cache

import pytest

from tests.fixes.builds import FakeBuild, checked
from tests.testbed.toys import LINK_DOWN, toy
from winnow import api
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import check_build
from winnow.fixes.replaying import FailingTrace, Replayable, ReplayOrder
from winnow.replay.attempt import Attempt
from winnow.replay.plan import stored_plan
from winnow.trace.file import encode_trace, parse_trace

CHECKS = 1000


@cache
def _has_fresh_seeds(data: bytes) -> bool:
    plan = stored_plan(parse_trace(data))
    return plan is not None and not plan.seeds


class Dice:
    """Where `is_even` says so, both builds fail half the time. Elsewhere only the old one does."""

    at_once = 2

    def __init__(self, is_even: Callable[[Replayable], bool]) -> None:
        self._is_even, self._chance = is_even, random.Random(1)

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        rates = (0.5 if self._is_even(each.trace) else each.is_control for each in orders)
        hits = (self._chance.random() < rate for rate in rates)
        return [Attempt("reproduced" if is_hit else "missed", "") for is_hit in hits]


@pytest.fixture(scope="module")
def data() -> bytes:
    """A recording of the toy controller, which names its hash seed as any recording does."""
    return encode_trace(api.record(toy(grace_s=0.2, MODE="crash"), "ring:4", [LINK_DOWN]))


def _passes(traces: list[FailingTrace], dice: Dice, confidence: float) -> int:
    target, assurance = traces[0].cover.header.target, Assurance(confidence)
    verdicts = [check_build(traces, target, dice, assurance).verdict for _ in range(CHECKS)]
    return verdicts.count("fixed")


@pytest.mark.parametrize(("confidence", "most"), [(0.99, 20), (0.9999, 2)])
def test_a_bug_that_has_moved_to_the_other_half_of_the_seeds_is_not_fixed(
    data: bytes, confidence: float, most: int
) -> None:
    dice = Dice(lambda trace: _has_fresh_seeds(trace.data))
    assert _passes([FailingTrace("result", data)], dice, confidence) <= most


def test_a_bug_that_the_original_shows_as_often_as_ever_is_not_fixed(data: bytes) -> None:
    traces = [FailingTrace("result", data), FailingTrace("original", data)]
    assert _passes(traces, Dice(lambda trace: trace.name == "original"), 0.99) <= 20


@pytest.mark.parametrize("confidence", [0.75, 0.9, 0.99])
@pytest.mark.parametrize("rate", [0.2, 0.3, 0.5])
def test_the_confidence_holds_for_an_original_that_fails_once_in_five_replays_or_more(
    rate: float, confidence: float
) -> None:
    flaky, chance = FakeBuild(rate), random.Random(1)
    pairs = [(FakeBuild(1.0), FakeBuild()), (flaky, flaky)]
    verdicts = [checked(pairs, chance, Assurance(confidence)).verdict for _ in range(2 * CHECKS)]
    assert verdicts.count("fixed") <= (1 - confidence) * len(verdicts)


def test_the_verdict_names_a_trace_in_which_the_old_build_failed_too_seldom() -> None:
    found = checked([(FakeBuild(1.0), FakeBuild()), (FakeBuild(), FakeBuild())], random.Random(1))
    assert (found.verdict, found.comparisons[1].new.clean) == ("fixed", 26)
    assert "less than once in 5 replays of the original" in found.reason
