"""A result claims no more than was shown, and has what makes its bug dependable."""

import random
from dataclasses import dataclass, replace

import pytest
from msgspec.structs import replace as replace_field

from bench.searching.model import SkippingRun
from tests.minimize.planted import GRACE_S, RECORDED, Bug, Run
from tests.minimize.test_search import result_of
from winnow.minimize.entries import Ended, Started
from winnow.minimize.outline import Outline
from winnow.minimize.search import Search
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Attempt, Gap, Subsequence

CAUSE = (2, 7, 8)
BUG = Bug(10, (frozenset(CAUSE),), round_s=1.5)


def reason_of(run: Run) -> str:
    finished = run.until().ledger.finished
    assert finished is not None
    return finished.reason


def replayed(reader: Search | Workbench, *outcomes: tuple[Subsequence, str]) -> None:
    """Tells of the replays of each trace. "+" is a hit, and "-" a miss."""
    replays = [(candidate, sign) for candidate, signs in outcomes for sign in signs]
    for number, (candidate, sign) in enumerate(replays):
        hit = Attempt("reproduced", candidate.identity(), violation=RECORDED, seconds=20.0)
        reader.record(Started(number, candidate))
        reader.record(Ended(number, hit if sign == "+" else Attempt("missed", hit.subsequence)))


@pytest.mark.parametrize("startup_s", [1.0, 15.0])
def test_a_needless_input_goes_though_the_first_four_rounds_without_it_miss_by_chance(
    startup_s: float,
) -> None:
    class Unlucky(SkippingRun):
        rounds_to_miss = 4

        def attempt(self, started: Started) -> Attempt:
            attempt, rounds = super().attempt(started), started.subsequence.repeat
            if started.subsequence.inputs != CAUSE or self.rounds_to_miss < rounds:
                return attempt
            self.rounds_to_miss -= rounds
            return replace_field(attempt, outcome="missed", violation=None, rounds=rounds)

    for seed in range(5):
        run = Unlucky(replace(BUG, rate=0.6, startup_s=startup_s), seed, slots=1)
        assert result_of(run).subsequence.inputs == CAUSE


def test_an_input_is_not_called_needed_if_the_bug_is_too_rare_to_show_that() -> None:
    runs = [SkippingRun(replace(BUG, rate=0.08), seed) for seed in range(4)]
    reasons = {reason_of(run) for run in runs if run.until().ledger.best}
    assert reasons
    assert reasons.isdisjoint({"no input can go", "its first round needs each input"})


def test_a_search_that_rounds_have_misled_does_not_try_every_shorter_trace_in_rounds() -> None:
    bug = Bug(30, (frozenset([0, 7, 23]),), rate=0.3, round_s=1.0, done_by_a_round=frozenset([0]))
    for seed in range(4):
        run = SkippingRun(bug, seed)
        assert 0 in result_of(run).subsequence.inputs
        assert run.search.ledger.replays < 800


@pytest.mark.parametrize("startup_s", [1.0, 15.0])
def test_an_input_that_makes_the_bug_dependable_is_put_back_and_the_result_does_not_repeat(
    startup_s: float,
) -> None:
    bug = replace(BUG, helper=3, chance_of_a_free_race=0.5, startup_s=startup_s)
    results = [result_of(SkippingRun(bug, seed)).subsequence for seed in range(12)]
    assert sum((each.inputs, each.repeat) == ((2, 3, 7, 8), 1) for each in results) >= 10


def test_a_failed_batch_leads_to_no_result_with_more_inputs() -> None:
    runs = [Run(replace(BUG, rate=0.55, round_s=None), seed) for seed in range(12)]
    verdicts = [[each.verdict for each in run.until().ledger.standings.values()] for run in runs]
    after_a_failure = [run for run, its in zip(runs, verdicts, strict=True) if "flaky" in its]
    assert len(after_a_failure) >= 2
    assert {result_of(run).subsequence.inputs for run in after_a_failure} == {CAUSE}


def test_misses_rule_out_every_input_that_they_had_as_a_cure() -> None:
    bench = Workbench(BUG.outline(), shrinks_topology=False)
    replayed(
        bench,
        (Subsequence(tuple(range(10))), "++++++++"),
        (Subsequence(CAUSE), "+--+--+-"),
        (Subsequence((0, 1, 2, 4, 5, 6, 7, 8, 9)), "-+--"),
    )
    suspicions = bench.acceptance.explanations.suspicions(bench.ingredients.of_inputs([3, 4]))
    assert suspicions[0] > 0.5 > 0.05 > suspicions[1]


def test_six_hits_in_a_row_convince_only_if_similar_traces_have_not_missed() -> None:
    sureness = []
    for others in ("++++", "++-+"):
        bench = Workbench(BUG.outline(), shrinks_topology=False)
        longer = [Subsequence(tuple(sorted({*CAUSE, each}))) for each in (0, 1, 3, 4, 5, 6, 9)]
        replayed(bench, *((each, others) for each in longer), (Subsequence(CAUSE), "++++++"))
        sureness.append(bench.acceptance.sureness_of(bench.lead))
    assert sureness[0] > 0.95
    assert sureness[1] < 0.5


@pytest.mark.parametrize(
    ("hits", "left_s", "is_cut"), [(4, 3.0, True), (4, 90, False), (2, 3, False)]
)
def test_a_batch_that_has_passed_ends_its_last_replay_before_the_time_is_up(
    hits: int, left_s: float, is_cut: bool
) -> None:
    search, candidate = Run(BUG, seed=0).search, Subsequence(CAUSE, repeat=18)
    replayed(search, (candidate, "+"))
    hit = Attempt("reproduced", candidate.identity(), violation=RECORDED, seconds=20.0)
    for number in range(1, 6):
        search.record(Started(number, candidate, in_batch=True))
    for number in range(1, 1 + hits):
        search.record(Ended(number, hit))
    search.wrap_up("its time ran out", left_s, slots=5)
    assert search.plan(5).cut_short == [5] * is_cut


def test_a_time_limit_allows_for_the_slowest_replay_of_a_result_that_repeats() -> None:
    bug, results = replace(BUG, inputs=9, rate=0.4, startup_s=15.0, round_s=20.0), 0
    for seed in range(10):
        run = SkippingRun(bug, seed)

        def mind_the_time(search: Search, run: Run = run) -> None:
            search.mind_the_time(700, 700 - run.now_s, 15)

        results += run.until(mind_the_time).ledger.best is not None and run.now_s <= 700
    assert results >= 9


@dataclass(frozen=True)
class Window(Bug):
    """Its last input must come 2 to 2.4 s after its first. Each takes a tenth of a second, and the
    recording waited 0.3 s more.
    """

    def outline(self) -> Outline:
        outline = super().outline()
        slow = (replace_field(it, at_s=0.4 * it.number, wait_s=0.3) for it in outline.inputs)
        return replace_field(outline, inputs=tuple(slow), end_s=0.4 * self.inputs + GRACE_S)

    def true_rate(self, subsequence: Subsequence) -> float:
        gaps_s = {gap.before: gap.seconds for gap in subsequence.gaps}
        apart_s = sum(max(0.1, gaps_s.get(number, 0.0)) for number in subsequence.inputs[1:])
        return super().true_rate(subsequence) * (1.999 < apart_s < 2.4)


@pytest.mark.parametrize("slots", [1, 15])
def test_inputs_that_only_fill_up_a_window_in_time_give_way_to_a_wait(slots: int) -> None:
    """The first hit lies at the window's edge, so it needs the time of every one of its inputs."""
    run = Run(Window(8, (frozenset([0, 7]),), 1, orderings_of_each_input=0), 1, slots)
    at_the_edge = Subsequence((0, 3, 4, 5, 6, 7), gaps=(Gap(3, 1.6),))
    run.search.record(Started(0, at_the_edge))
    run.search.record(Ended(0, run.bug.attempt(at_the_edge, random.Random(1))))
    best = run.until().ledger.best
    assert best and best.subsequence.inputs == (0, 7)
