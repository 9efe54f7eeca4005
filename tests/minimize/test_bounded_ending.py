"""Once a search knows the inputs, it takes few replays and one certificate to end."""

from random import Random
from statistics import mean

import pytest
from msgspec.structs import replace

from bench.searching.model import CLASSES_OF_MESSAGES, SkippingRun, planted
from tests.minimize.planted import Bug, Run
from tests.minimize.test_search import result_of
from winnow.minimize.entries import ALONE, Ended, Started
from winnow.minimize.passes import steadying
from winnow.minimize.search import Limits
from winnow.replay.attempt import Attempt, Subsequence


@pytest.fixture(autouse=True)
def _controller_with_many_messages(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(steadying, "late_edges", lambda histories: CLASSES_OF_MESSAGES)


def ending_of(run: Run) -> list[Started]:
    """The replays that started after the first hit with just the inputs of the result."""
    inputs = result_of(run).subsequence.inputs
    started = {each.number: each for each in run.log if isinstance(each, Started)}
    known_at = next(
        at
        for at, each in enumerate(run.log)
        if isinstance(each, Ended) and each.attempt.outcome == "reproduced"
        if started[each.number].subsequence.inputs == inputs
    )
    return [each for each in run.log[known_at:] if isinstance(each, Started)]


@pytest.mark.parametrize(("kind", "most"), [("sure", 35), ("a race", 50), ("dear, 75%", 90)])
def test_the_ending_of_a_search_takes_few_replays(kind: str, most: int) -> None:
    assert mean(len(ending_of(SkippingRun(planted(kind, it), it))) for it in range(8)) <= most


def test_a_dependable_bug_gets_one_batch_and_each_input_is_left_out_only_twice() -> None:
    for seed in range(8):
        ending = ending_of(SkippingRun(planted("a race", seed), seed))
        cuts = [each.subsequence.inputs for each in ending if each.kind.startswith("each_less_one")]
        assert sum(each.in_batch for each in ending) == 5
        assert max(map(cuts.count, cuts)) <= 2


def test_the_batch_starts_before_the_rate_is_known() -> None:
    ending = ending_of(SkippingRun(planted("sure", 1), seed=1))
    first = next(at for at, each in enumerate(ending) if each.in_batch)
    assert sum(each.kind == "measurement" for each in ending[first:]) >= 4


def test_the_one_remedy_that_cures_a_bug_of_75_percent_is_mostly_found() -> None:
    bugs = [planted("75%, with a cure", seed) for seed in range(16)]
    results = [result_of(SkippingRun(bug, seed)).subsequence for seed, bug in enumerate(bugs)]
    pairs = zip(bugs, results, strict=True)
    assert sum((bug.true_rate(each), each.repeat) == (1.0, 1) for bug, each in pairs) >= 11


class RunWithOneLoneMiss(SkippingRun):
    def attempt(self, started: Started) -> Attempt:
        attempt = super().attempt(started)
        alone = [each for each in self.log if isinstance(each, Started) and each.kind == ALONE]
        return replace(attempt, outcome="missed", violation=None) if alone == [started] else attempt


def test_a_trace_that_has_missed_alone_must_hit_alone_as_often_as_a_batch_must() -> None:
    limits = Limits(topology=False, is_local=True)
    run = RunWithOneLoneMiss(Bug(10, (frozenset([2, 7]),), startup_s=15.0), 1, limits=limits)
    alone = run.until().ledger.standings[result_of(run).subsequence].alone
    assert [each.outcome for each in alone] == ["missed"] + ["reproduced"] * 3


def test_with_fixed_jobs_two_replays_run_alone_with_time_skipped_before_the_batch() -> None:
    limits = Limits(topology=False, is_local=True, overlaps=False)
    run = SkippingRun(planted("dear, sure", 1), 1, limits=limits)
    last = [(it.kind, it.in_batch) for it in ending_of(run) if it.in_batch or it.kind == ALONE]
    assert last == [(ALONE, False)] * 2 + [("", True)] * 5


def test_with_many_slots_the_turn_that_checks_each_input_also_measures_the_plainest_form() -> None:
    bug, whole = Bug(3, (frozenset([0, 1, 2]),)), Subsequence((0, 1, 2))
    search = Run(bug, seed=1).search
    search.record(Started(0, whole))
    search.record(Ended(0, bug.attempt(whole, Random(1))))
    asked = [ask.subsequence for ask in search.plan(15).start]
    assert {each.inputs for each in asked} == {(0, 1, 2), (0, 1), (0, 2), (1, 2)}
    assert asked.count(replace(whole, orderings=())) == 3
