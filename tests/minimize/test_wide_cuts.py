"""Searches of 2,000 inputs on 400 switches whose guesses are wrong, in simulated time."""

import numpy as np
import pytest

from bench.minimizing.hard import hard_bug, search_for
from tests.minimize.planted import Run
from winnow.minimize.cutting.causes import Contents, ImaginedCauses
from winnow.minimize.cutting.kinship import Kinship
from winnow.minimize.entries import Started
from winnow.minimize.search import Limits


@pytest.mark.parametrize("case", ["flaky", "all-switches", "timer", "any-restart"])
def test_a_cause_that_no_guess_finds_is_found_exactly(case: str) -> None:
    assert search_for(case, has_guesses=True, slots=15, seed=1).is_exact


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_four_inputs_far_apart_cost_less_than_three_replays_of_the_whole_trace(seed: int) -> None:
    found = search_for("far-apart", has_guesses=False, slots=15, seed=seed)
    assert found.is_exact and found.inputs_s < 3 * hard_bug("far-apart", seed).outline().end_s


def test_cuts_of_hundreds_of_inputs_already_run_on_a_small_network() -> None:
    run = Run(hard_bug("far-apart", 1), 1, limits=Limits())
    run.until(lambda search: search.ledger.replays >= 60)
    tried = [each.subsequence for each in run.log if isinstance(each, Started)]
    assert any(len(each.inputs) > 150 and 0 < len(each.switches or ()) < 200 for each in tried)


def test_whoever_reads_the_log_of_a_long_search_chooses_the_same_cuts() -> None:
    run = Run(hard_bug("far-apart", 1), 1, limits=Limits())
    search = run.until(lambda search: search.ledger.replays >= 70)
    successor = Run(run.bug, 2, limits=Limits()).search
    for entry in run.log:
        successor.record(entry)
    plan = search.plan(20)
    assert plan.start and successor.plan(20) == plan


def test_a_restart_is_known_to_cost_far_more_than_a_links_failure() -> None:
    bug = hard_bug("far-apart", 1)
    kinds = [each.line.do for each in bug.steps]
    seconds = dict(zip(kinds, Kinship(bug.outline()).seconds, strict=True))
    assert seconds["controller-crash"] > 10 * seconds["link-down"]


@pytest.mark.parametrize("lack", [{"network": 0.02}, {"graces": 0.5}], ids=["switches", "time"])
def test_misses_that_had_every_input_are_blamed_on_what_else_they_lacked(
    lack: dict[str, float],
) -> None:
    kinship = Kinship(hard_bug("far-apart", 1).outline())
    whole = Contents(np.ones(len(kinship.numbers), dtype=bool), graces=20.0, network=1.0)
    lacking = Contents(whole.inputs, lack.get("graces", 20.0), lack.get("network", 1.0))
    causes = ImaginedCauses(kinship, whole)
    assert np.average(causes.within(lacking), weights=causes.weights) > 0.6
    for _ in range(5):
        causes.learn(whole, is_hit=True)
        causes.learn(lacking, is_hit=False)
    assert np.average(causes.within(lacking), weights=causes.weights) < 0.02


@pytest.mark.parametrize(("case", "needs_many"), [("far-apart", True), ("at-the-end", False)])
def test_a_search_needs_many_workers_only_once_its_guesses_have_missed(
    case: str, needs_many: bool
) -> None:
    run = Run(hard_bug(case, 1), 1, limits=Limits())
    search = run.until(lambda search: search.ledger.replays - len(search.ledger.running) >= 30)
    long_asks = [ask for ask in search.plan(60).start if len(ask.subsequence.inputs) > 100]
    assert (sum(not ask.speculative for ask in long_asks) > 20) == needs_many


def test_a_counter_that_needs_any_two_dozen_inputs_is_found_in_under_700_replays() -> None:
    found = search_for("counter", has_guesses=True, slots=15, seed=1004)
    assert found.is_exact and found.replays < 700
