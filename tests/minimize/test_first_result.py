"""On one machine, a controller that is slow to start gets an early result, and a better later."""

import pytest
from msgspec.structs import replace

from bench.searching.one_machine import STACKS, LocalRun, SlowBug, local_run, search
from tests.minimize.planted import Run
from tests.minimize.test_search import assert_promises_kept
from winnow.minimize.entries import ALONE, Certificate, Ended, Reported, Started
from winnow.minimize.search import Limits
from winnow.replay.attempt import Attempt


def reports_of(run: LocalRun) -> list[Certificate]:
    assert_promises_kept(run)
    return [each.certificate for each in run.log if isinstance(each, Reported)]


@pytest.mark.parametrize("seed", range(4))
def test_a_short_trace_is_reported_early_and_the_search_goes_on_to_the_cause(seed: int) -> None:
    run = local_run("etcd", "sure", seed)
    run.finish(jobs=4, budget_s=3600)
    first, *_, last = reports_of(run)
    assert first.is_early and first.events <= 12
    assert run.first_result_s and run.first_result_s < 0.75 * run.now_s
    assert not last.is_early and set(last.subsequence.inputs) == run.bug.causes[0]


@pytest.mark.parametrize("seed", range(4))
def test_a_bug_that_often_misses_gets_no_result_before_its_remedies_are_tried(seed: int) -> None:
    run = local_run("etcd", "40%", seed)
    run.finish(jobs=4, budget_s=3600)
    assert [each.is_early for each in reports_of(run)] == [False]


@pytest.mark.parametrize("seed", range(100, 110))
def test_five_minutes_give_a_good_result_though_a_replay_in_real_time_takes_over_one(
    seed: int,
) -> None:
    assert search("JVM", "sure", jobs=None, budget_s=300, seed=seed).is_good


def test_a_search_with_no_time_limit_spends_nothing_on_an_early_result() -> None:
    run = local_run("etcd", "sure", seed=0)
    run.finish(jobs=4, budget_s=None)
    assert [each.is_early for each in reports_of(run)] == [False]


@pytest.mark.parametrize("seed", range(100, 108))
def test_a_first_result_that_never_missed_does_not_give_way_to_one_that_repeats(seed: int) -> None:
    run = local_run("etcd", "a race", seed, overlaps=True)
    run.finish(jobs=4, budget_s=300)
    assert [each.subsequence.repeat for each in reports_of(run)][-1] == 1


def test_the_lone_replays_run_while_a_long_batch_sleeps() -> None:
    run = local_run("JVM", "sure", seed=0, overlaps=True)
    run.finish(jobs=4, budget_s=300)
    first, started = reports_of(run)[0], (each for each in run.log if isinstance(each, Started))
    own = [each for each in started if each.subsequence == first.subsequence]
    last = [(each.kind, each.in_batch) for each in own if each.in_batch or each.kind == ALONE]
    assert last == [("", True)] * 5 + [(ALONE, False)] * 2
    ends = [each.number for each in run.log if isinstance(each, Ended)]
    lone = max(ends.index(each.number) for each in own if each.kind == ALONE)
    assert lone < min(ends.index(each.number) for each in first.attempts)


class RunThatNeedsTheLoad(LocalRun):
    def attempt(self, started: Started) -> Attempt:
        attempt = super().attempt(started)
        is_alone = started.kind == ALONE
        return replace(attempt, outcome="missed", violation=None) if is_alone else attempt


def test_a_batch_that_has_passed_is_not_reported_if_its_trace_then_misses_alone() -> None:
    model = local_run("JVM", "sure", seed=0, overlaps=True)
    run = RunThatNeedsTheLoad(model.bug, 0, model.slots, model.limits)
    ledger = run.finish(jobs=4, budget_s=1000).ledger
    assert any(each.batch_hits >= 3 for each in ledger.standings.values())
    assert not reports_of(run)


@pytest.mark.parametrize(("round_s", "rounds"), [(1.0, 6), (20.0, 1)])
def test_a_guess_plays_further_rounds_only_if_they_are_quicker_than_a_start(
    round_s: float, rounds: int
) -> None:
    bug = SlowBug(60, (frozenset([0, 1]),), rate=0.0, startup_s=8.0, round_s=round_s)
    run = Run(bug, seed=0, slots=1)
    run.until(lambda search: search.ledger.replays >= 4)
    assert max(each.subsequence.repeat for each in run.log if isinstance(each, Started)) == rounds


def test_a_trace_that_misses_only_by_another_violation_is_not_repeated() -> None:
    cause = frozenset([55, 57])
    traits = {"orderings_of_each_input": 1, "rate": 0.7, "another_bug": cause, **STACKS["etcd"]}
    limits = Limits(topology=False, is_local=True)
    runs = [LocalRun(SlowBug(60, (cause,), **traits), seed, 64, limits) for seed in range(5)]
    results = [run.finish(jobs=4, budget_s=300).ledger.best for run in runs]
    assert {each.subsequence.repeat for each in results if each} == {1}


def test_a_search_goes_on_shrinking_after_a_long_result_while_a_short_one_may_fit() -> None:
    bug = SlowBug(60, (frozenset([3, 30, 59]),), orderings_of_each_input=1, **STACKS["etcd"])
    run = Run(bug, 0, 4, Limits(topology=False, is_local=True))
    search = run.until(lambda search: search.progress().lead_orderings)
    search.wrap_up("its time ran out", left_s=200, slots=4)
    best = run.until(lambda search: search.ledger.best).ledger.best
    assert best and best.events > 12
    assert search.plan(slots=4).start
