"""A check with workers to spare takes few rounds, and is as hard to pass as any other."""

import random
import statistics
from collections.abc import Sequence

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.fixes.builds import RECORDED
from tests.fixes.scripted import DOWN, UP
from tests.fixes.test_moved import Timed
from tests.testbed.toys import toy
from winnow import api
from winnow.fixes.checking import Assurance, BugCheck
from winnow.fixes.clearing import Pace, check_build
from winnow.fixes.neighbourhood import neighbours_of
from winnow.fixes.pairs import PairedReplays
from winnow.fixes.replaying import FailingTrace, ReplayOrder
from winnow.replay.attempt import Attempt
from winnow.replay.driver import Replayer
from winnow.replay.plan import PLAN
from winnow.testbed.options import Options
from winnow.trace.file import encode_trace

NEVER = (-1, -1)


@pytest.fixture(scope="module")
def flap() -> FailingTrace:
    recorded = api.record(toy(grace_s=0.3, MODE="window", WINDOW="0 99"), "ring:4", [DOWN, UP])
    return FailingTrace("trace", encode_trace(recorded))


class InRounds(Timed):
    rounds: tuple[int, ...] = ()  # how many replays each had

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        self.rounds += (len(orders),)
        return super().run(orders)


@pytest.mark.parametrize("width_s", [0.03, 0.3], ids=["narrow", "wide"])
def test_a_hurried_check_of_a_true_fix_makes_the_same_replays_in_two_rounds(
    flap: FailingTrace, width_s: float
) -> None:
    build, site = flap.cover.header.target, InRounds(1, (0, width_s), NEVER)
    announced: list[int] = []
    hurried = check_build([flap], build, site, Assurance(), Pace(True, announced.append))
    assert hurried == check_build([flap], build, Timed(1, (0, width_s), NEVER), Assurance())
    assert (hurried.verdict, len(site.rounds), announced[-1]) == ("fixed", 2, site.rounds[-1])


def test_a_hurried_check_finds_a_narrow_race_that_has_moved(flap: FailingTrace) -> None:
    site = Timed(1, (0, 0.005), (0.437, 0.442))
    found = check_build([flap], flap.cover.header.target, site, Assurance(), Pace(True))
    assert found.verdict == "still-there"


def hurried(old_rate: float, new_rate: float, seed: int) -> tuple[str, int]:
    """The verdict, and the rounds that it took."""
    check = BugCheck([PairedReplays("result", RECORDED)], Assurance(), is_hurried=True)
    chance, rounds = random.Random(seed), 0
    while wanted := check.wanted():
        rounds += 1
        for trial, is_old in wanted:
            is_hit = chance.random() < (old_rate if is_old else new_rate)
            attempt = Attempt("reproduced" if is_hit else "missed", "")
            (trial.old if is_old else trial.new).append(attempt)
    return check.report().verdict, rounds


@pytest.mark.parametrize("rate", [0.1, 0.3, 0.6])
def test_a_hurried_check_passes_an_unchanged_build_less_than_once_in_a_hundred(rate: float) -> None:
    assert sum(hurried(rate, rate, seed)[0] == "fixed" for seed in range(2000)) < 20


def test_a_hurried_check_of_a_flaky_bug_mostly_takes_two_rounds() -> None:
    verdicts, rounds = zip(*(hurried(0.45, 0, seed) for seed in range(200)), strict=True)
    assert verdicts.count("fixed") > 190 and statistics.median(rounds) == 2


def test_the_longest_ending_is_cut_short_where_idle_time_is_dear(flap: FailingTrace) -> None:
    neighbours = neighbours_of(Replayer(flap.decoded).whole_plan(), ending_real_s=0.5)
    (plan,) = (each.plan for each in neighbours.values() if each.kind == "longer-ending")
    varied = replace(flap.decoded, attachments={PLAN: msgpack.encode(plan)})
    correct = toy(grace_s=0.3, MODE="window", WINDOW="98 99")
    attempt = Replayer(varied, correct, Options(real_time=True)).attempt()
    assert attempt.violation is None and 7000 < attempt.tally.unwaited_s < 7500
