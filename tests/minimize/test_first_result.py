"""On one machine, a controller that is slow to start gets an early result, and a better later."""

import pytest

from bench.searching.one_machine import LocalRun, local_run, search
from tests.minimize.test_search import assert_promises_kept
from winnow.minimize.entries import Certificate, Reported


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
