"""A search plays several rounds on one controller where that pays, and is not misled by them."""

from dataclasses import replace

import pytest

from bench.searching.model import SkippingRun, planted, true_rate
from tests.minimize.planted import Bug, Run
from tests.minimize.test_search import result_of
from winnow.minimize.entries import Sealed, Started
from winnow.minimize.search import Limits, Search

SHORT_AND_DEAR = Bug(10, (frozenset([2, 7, 8]),), startup_s=15.0, round_s=1.5)


def started_in(run: Run) -> list[Started]:
    return [entry for entry in run.log if isinstance(entry, Started)]


@pytest.mark.parametrize("rate", [0.2, 0.5, 0.7])
def test_a_bug_that_tosses_a_coin_gets_a_result_that_repeats_and_states_one_rounds_rate(
    rate: float,
) -> None:
    bug, hits, replays = replace(SHORT_AND_DEAR, rate=rate), 0, 0
    for seed in range(30):
        best = result_of(SkippingRun(bug, seed))
        if best.round_rate is None:
            continue  # it has hit 13 times in a row
        assert best.events <= 12
        assert true_rate(bug, best.subsequence) > 0.95
        hits, replays = hits + best.round_rate.hits, replays + best.round_rate.replays
    assert replays >= 27 * 5
    assert abs(hits / replays - rate) < 0.15


def with_a_long_wait(rate: float) -> Bug:
    """Its bug needs one ordering, which is a wait of 50 s."""
    needs_a_wait = replace(SHORT_AND_DEAR, races=(frozenset([25]),), chance_of_a_free_race=0.0)
    return replace(needs_a_wait, rate=rate, startup_s=1.0, wait_s=50.0, round_s=50.0)


def test_a_result_with_long_waits_has_few_rounds_if_its_bug_mostly_comes_in_the_first() -> None:
    results = [result_of(SkippingRun(with_a_long_wait(0.75), seed)) for seed in range(6)]
    assert 1 < max(each.subsequence.repeat for each in results) <= 5


def test_a_result_with_long_waits_still_has_the_rounds_that_a_rare_bug_needs() -> None:
    bug = with_a_long_wait(0.3)
    for seed in range(6):
        assert true_rate(bug, result_of(SkippingRun(bug, seed)).subsequence) > 0.9


def test_a_dependable_bug_gets_no_repeat_and_a_cheap_controller_no_rounds() -> None:
    for seed in range(5):
        assert result_of(SkippingRun(SHORT_AND_DEAR, seed)).subsequence.repeat == 1
        run = SkippingRun(replace(SHORT_AND_DEAR, startup_s=1.0), seed)
        assert result_of(run).round_rate is None
        assert {each.subsequence.repeat for each in started_in(run)} == {1}


@pytest.mark.parametrize("rate", [1.0, 0.8])
def test_an_input_stays_if_only_an_earlier_round_can_do_its_work(rate: float) -> None:
    bug = replace(SHORT_AND_DEAR, done_by_a_round=frozenset([2]), rate=rate)
    for seed in range(8):
        assert result_of(SkippingRun(bug, seed)).subsequence.inputs == (2, 7, 8)


def test_a_bug_that_needs_another_replica_is_found_in_a_later_round_and_needs_no_repeat() -> None:
    bug = replace(SHORT_AND_DEAR, variants=frozenset(range(1, 18, 3)))
    for seed in range(5):
        result = result_of(SkippingRun(bug, seed)).subsequence
        assert (result.inputs, result.repeat, bug.true_rate(result)) == ((2, 7, 8), 1, 1.0)


def test_no_verdict_rests_on_a_miss_in_a_later_round() -> None:
    run = SkippingRun(replace(SHORT_AND_DEAR, rate=0.3), seed=1)
    result_of(run)
    rounds = {each.subsequence.identity(): each.subsequence.repeat for each in started_in(run)}
    assert sum(count > 1 for count in rounds.values()) > 10
    for entry in run.log:
        if isinstance(entry, Sealed) and entry.verdict == "does-not-reproduce":
            assert rounds[entry.subsequence] == 1


def test_a_controller_that_never_gets_to_a_second_round_gets_no_result_that_repeats() -> None:
    bug = replace(SHORT_AND_DEAR, rate=0.7, round_s=None)
    for seed in range(8):
        assert result_of(SkippingRun(bug, seed)).subsequence.repeat == 1


def test_a_search_with_rounds_keeps_its_promises_through_restarts() -> None:
    for seed in range(6):
        bug = replace(planted("dear, 30%", seed), inconclusive_rate=0.1)
        best = result_of(SkippingRun(bug, seed, restart_chance=0.01))
        assert bug.causes[0] <= set(best.subsequence.inputs)


@pytest.mark.parametrize("is_local", [False, True], ids=["farm", "one-machine"])
@pytest.mark.parametrize("rate", [1.0, 0.7, 0.3])
def test_five_minutes_on_15_slots_mostly_give_a_dependable_result_though_a_start_takes_15_s(
    rate: float, is_local: bool
) -> None:
    bug, dependable = replace(SHORT_AND_DEAR, rate=rate), 0
    for seed in range(20):
        run = SkippingRun(bug, seed, limits=Limits(topology=False, is_local=is_local))

        def mind_the_time(search: Search, run: Run = run) -> None:
            search.mind_the_time(300, 300 - run.now_s, 15)

        best = run.until(mind_the_time).ledger.best
        dependable += best is not None and true_rate(bug, best.subsequence) > 0.95
    assert dependable >= 16


def test_a_rare_bug_keeps_an_input_whose_work_an_earlier_round_can_do_or_states_its_doubt() -> None:
    bug = replace(SHORT_AND_DEAR, done_by_a_round=frozenset([2]), rate=0.3)
    results = [best for seed in range(20) if (best := SkippingRun(bug, seed).until().ledger.best)]
    assert all(best.doubt or 2 in best.subsequence.inputs for best in results)
    assert sum(2 in best.subsequence.inputs for best in results) >= 14
