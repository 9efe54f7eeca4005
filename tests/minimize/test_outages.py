"""Replays that were lost or spoilt prove nothing, and count towards no budget or limit."""

from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from tests.minimize.planted import Bug, Run
from winnow.minimize.entries import Lost, Rate, Started
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import Attempt
from winnow.trace.outcome import Reason

CAUSE = (7, 30, 58)
BUG = Bug(60, (frozenset(CAUSE),))
FROZEN = Attempt("inconclusive", "", reason="Winnow was frozen", seconds=1.0)
SPUN = replace(FROZEN, reason="it never finished", cause=Reason.STILL_WORKING)
NO_START = replace(SPUN, reason="it did not start", has_run=False, cause=Reason.FAILED_START)
FLOODED = replace(NO_START, reason="it flooded", cause=Reason.FLOOD)


@dataclass
class Troubled(Run):
    """A replay ends in `trouble` if its number is in `during`, or it lacks the input `needs`."""

    trouble: Attempt = FROZEN
    during: range = range(0)
    needs: int | None = None
    limits: Limits = field(default_factory=lambda: Limits(400, topology=False))

    def attempt(self, started: Started) -> Attempt:
        inputs = started.subsequence.inputs
        is_lacking = self.needs is not None and inputs and self.needs not in inputs
        if started.number in self.during or is_lacking:
            return replace(self.trouble, subsequence=started.subsequence.identity())
        return super().attempt(started)


@dataclass
class SeldomHitting(Run):
    """Two of three replays that would have hit end in `trouble` instead."""

    trouble: Attempt = SPUN
    hits: int = 0

    def attempt(self, started: Started) -> Attempt:
        attempt = super().attempt(started)
        self.hits += attempt.outcome == "reproduced"
        if attempt.outcome == "reproduced" and self.hits % 3:
            return replace(self.trouble, subsequence=attempt.subsequence)
        return attempt


def outcome_of(search: Search) -> tuple[tuple[int, ...] | None, str]:
    best, finished = search.ledger.best, search.ledger.finished
    assert finished is not None
    return best.subsequence.inputs if best else None, finished.reason


@pytest.mark.parametrize("slots", [1, 8])
@pytest.mark.parametrize("trouble", [FROZEN, NO_START], ids=["machine", "no-start"])
def test_an_outage_at_any_point_costs_only_time(trouble: Attempt, slots: int) -> None:
    for first in range(0 if trouble is FROZEN else 30, 100, 6):
        run = Troubled(BUG, first, slots, trouble=trouble, during=range(first, first + 500))
        assert outcome_of(run.until()) == (CAUSE, "no input can go")


def test_a_search_in_an_outage_says_why_it_has_stalled() -> None:
    search = Troubled(BUG, 1, during=range(20, 10**6)).until(lambda search: search.why_stalled)
    assert search.why_stalled == "its replays are inconclusive: Winnow was frozen"


def test_lost_replays_use_up_no_budget() -> None:
    run = Troubled(BUG, 1)
    for number in range(500):
        run.search.record(run.search.plan(1).start[0].started(number))
        run.search.record(Lost(number, "its log could not be saved"))
    assert outcome_of(run.until()) == (CAUSE, "no input can go")


@pytest.mark.parametrize("slots", [1, 8])
def test_an_input_without_which_no_replay_is_judged_is_not_called_needed(slots: int) -> None:
    run = Troubled(BUG, 1, slots, needs=59, limits=Limits(topology=False))
    inputs, reason = outcome_of(run.until())
    assert inputs == (*CAUSE, 59)
    assert reason.startswith("shorter traces could not be judged")
    assert run.search.was_hindered


def test_an_early_result_is_not_called_minimal_when_no_smaller_one_could_be_certified() -> None:
    class FailingSmallBatches(Run):
        def attempt(self, started: Started) -> Attempt:
            attempt = super().attempt(started)
            if started.in_batch and len(started.subsequence.inputs) <= 12:
                return Attempt("missed", attempt.subsequence, seconds=attempt.seconds)
            return attempt

    bug = Bug(200, (frozenset(range(3, 200, 20)),))
    inputs, reason = outcome_of(FailingSmallBatches(bug, 0, 4).until())
    assert inputs is not None and len(inputs) > 12
    assert reason == "a smaller lead could not be certified"


def test_replays_that_flood_count_against_a_batch_though_they_are_replaced() -> None:
    assert SeldomHitting(BUG, 1, 1, trouble=FLOODED).until().ledger.best is None


def test_a_stated_rate_leaves_out_starved_hits_as_it_does_starved_misses() -> None:
    class StarvedButForItsBatch(Run):
        def attempt(self, started: Started) -> Attempt:
            attempt = super().attempt(started)
            is_starved = attempt.outcome == "reproduced" and not started.in_batch
            return replace(attempt, was_starved=is_starved)

    best = StarvedButForItsBatch(BUG, 1).until().ledger.best
    assert best is not None
    assert best.rate == Rate(5, 5)
