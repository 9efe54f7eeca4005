"""A search overlaps the bursts of long replays, and does without that where it loses the bug."""

import random
from dataclasses import dataclass

import pytest
from msgspec.structs import replace

from tests.minimize.planted import ANOTHER, Bug, Run
from winnow.minimize.candidates import Candidates
from winnow.minimize.entries import Started
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.outline import Outline
from winnow.replay.attempt import Attempt, Subsequence

CAUSE = frozenset((40, 310, 455, 598))


@dataclass(frozen=True)
class LongBug(Bug):
    may_overlap: bool = True
    overlapped_rate: float = 1.0

    def outline(self) -> Outline:
        return replace(super().outline(), may_overlap=self.may_overlap)

    def attempt(self, subsequence: Subsequence, chance: random.Random) -> Attempt:
        attempt = super().attempt(subsequence, chance)
        if not subsequence.overlaps:
            return attempt
        if chance.random() >= self.overlapped_rate:
            stray = replace(ANOTHER, after_input=subsequence.inputs[0])
            attempt = Attempt("missed", attempt.subsequence, "", "", stray, attempt.seconds)
        return replace(attempt, seconds=self.startup_s + 0.3 * attempt.seconds)


def finished(slots: int, **traits: object) -> Run:
    run = Run(LongBug(600, (CAUSE,), slowness=4.0, **traits), seed=1, slots=slots)  # type: ignore[arg-type]
    run.until()
    return run


def result_of(run: Run) -> Subsequence:
    assert run.search.ledger.best
    return run.search.ledger.best.subsequence


def test_a_search_is_quicker_for_it_and_its_result_is_in_the_recorded_order() -> None:
    quick, plain = finished(4), finished(4, may_overlap=False)
    assert not any(type(each) is Started and each.subsequence.overlaps for each in plain.log)
    assert set(result_of(quick).inputs) == CAUSE
    assert not result_of(quick).overlaps
    assert quick.now_s < 0.8 * plain.now_s


@pytest.mark.parametrize("slots", [1, 15])
@pytest.mark.parametrize("overlapped_rate", [0.0, 0.4])
def test_a_bug_that_overlapping_loses_is_still_found(slots: int, overlapped_rate: float) -> None:
    run = finished(slots, overlapped_rate=overlapped_rate)
    assert set(result_of(run).inputs) == CAUSE
    assert not run.search.ledger.findings


def test_what_an_overlapped_replay_has_met_by_itself_is_no_finding() -> None:
    miss = Attempt("missed", "", violation=ANOTHER)
    assert SearchLedger().is_new_finding(miss)
    assert not SearchLedger().is_new_finding(miss, was_overlapped=True)


def test_a_short_cut_of_an_overlapped_trace_is_in_the_recorded_order_again() -> None:
    candidates = Candidates(LongBug(600, (CAUSE,)).outline())
    whole = candidates.overlapped(candidates.whole)
    cuts = (replace(whole, inputs=whole.inputs[-count:]) for count in (33, 32))
    assert [candidates.tidied(each).overlaps for each in cuts] == [True, False]


def test_a_result_along_the_way_is_never_overlapped() -> None:
    """One has few orderings, and a later result may not have more than an earlier one."""
    run = Run(LongBug(600, (frozenset(range(7, 600, 75)),), slowness=4.0), seed=1, slots=1)
    run.until()
    batches = [each.subsequence for each in run.log if type(each) is Started and each.in_batch]
    assert batches and not any(each.overlaps for each in batches)
