"""How many replays in a row a search needs on many slots, in simulated time."""

from itertools import takewhile
from statistics import median

import pytest
from msgspec.structs import replace

from bench.minimizing.hard import hard_bug
from tests.minimize.planted import RECORDED, Bug, Run
from winnow.minimize.entries import Ended, Lost, Started
from winnow.minimize.scheduler import Ask
from winnow.minimize.search import Limits, Search, SearchPlan
from winnow.replay.attempt import Attempt, Gap, Subsequence
from winnow.replay.graph import END

CAUSE = frozenset([2, 7, 8, 14])
BUG = Bug(40, (CAUSE,))


def having_hit(bug: Bug, *inputs: range | list[int], gaps: tuple[Gap, ...] = ()) -> Search:
    search = Search(bug.outline(), Limits(topology=False))
    for number, candidate in enumerate(Subsequence(tuple(each), gaps=gaps) for each in inputs):
        search.record(Started(number, candidate))
        hit = Attempt("reproduced", candidate.identity(), violation=RECORDED, seconds=1.0, edges=())
        search.record(Ended(number, hit))
    return search


def turns_to_the_batch(search: Search, bug: Bug, slots: int) -> int:
    """In each turn, all that the search asks for starts and ends together."""
    for turn in range(20):
        asks, first = search.plan(slots).start, search.ledger.next_number
        if any(ask.in_batch for ask in asks):
            return turn
        for number, ask in enumerate(asks, first):
            search.record(ask.started(number))
        for number, ask in enumerate(asks, first):
            missed = Attempt("missed", ask.subsequence.identity(), seconds=1.0)
            hit = replace(missed, outcome="reproduced", violation=RECORDED, edges=())
            search.record(Ended(number, hit if bug.true_rate(ask.subsequence) else missed))
    raise AssertionError("no batch")


def test_eighteen_inputs_come_down_to_their_batch_in_three_turns() -> None:
    assert turns_to_the_batch(having_hit(BUG, range(18)), BUG, slots=24) == 3


def test_ten_inputs_that_are_all_needed_take_two_turns() -> None:
    bug = Bug(40, (frozenset(range(0, 40, 4)),))
    assert turns_to_the_batch(having_hit(bug, range(0, 40, 4)), bug, slots=24) == 2


def test_what_two_hits_share_is_weeded_before_it_has_hit_itself() -> None:
    search = having_hit(BUG, range(25), [2, 7, 8, 9, 10, 14, *range(25, 40)])
    assert turns_to_the_batch(search, BUG, slots=24) == 3


def test_hits_with_different_causes_still_lead_to_one_of_them() -> None:
    bug = Bug(40, (frozenset([2, 7, 14]), frozenset([3, 7, 14])))
    search = having_hit(bug, range(18))
    assert turns_to_the_batch(search, bug, slots=24) <= 6
    assert search.progress().lead_inputs == 3


@pytest.mark.parametrize(("wait_s", "turns"), [(4.0, 1), (32.0, 3)])
def test_a_timers_wait_is_kept_alone_and_shortened_in_few_turns(wait_s: float, turns: int) -> None:
    bug = Bug(40, (frozenset([2, 14]),), timer_s=3.0)
    search = having_hit(bug, [2, 14], gaps=(Gap(14, wait_s), Gap(END, 1.0)))
    assert turns_to_the_batch(search, bug, slots=24) <= turns


def test_no_replay_with_a_rival_holds_the_batch_up_and_yet_three_have_one() -> None:
    class Noting(Run):
        def __post_init__(self) -> None:
            super().__post_init__()
            plan, self.asks = self.search.plan, list[Ask]()

            def noting(slots: int) -> SearchPlan:
                made = plan(slots)
                self.asks += made.start
                return made

            self.search.plan = noting  # type: ignore[method-assign]

    run = Noting(BUG, seed=1, slots=24)
    best = run.until().ledger.best
    own = [ask for ask in run.asks if best and ask.subsequence == best.subsequence]
    before = takewhile(lambda ask: not ask.in_batch, own)
    assert not any(ask.has_rival for ask in before)
    assert sum(ask.has_rival for ask in own) >= 3


def test_the_longest_guess_starts_beside_the_shortest_only_on_many_slots() -> None:
    outline = hard_bug("one-kind", 1).outline()
    wide, narrow = (Search(outline).plan(slots).start for slots in (15, 8))
    assert sum(len(ask.subsequence.inputs) > 600 for ask in wide) == 1
    assert all(len(ask.subsequence.inputs) < 100 for ask in narrow)


def test_most_cuts_of_a_crowd_keep_little_more_than_half_of_the_trace() -> None:
    run = Run(hard_bug("far-apart", 1), 1, slots=32, limits=Limits())
    run.until(lambda search: search.progress().lead_inputs < run.bug.inputs)
    sizes = [len(it.subsequence.inputs) for it in run.log if isinstance(it, Started)]
    long = [size / run.bug.inputs for size in sizes if 600 < size < run.bug.inputs]
    assert median(long[:32]) < 0.58


def test_causes_of_one_kind_need_no_replay_of_the_whole_trace() -> None:
    run = Run(hard_bug("one-kind", 1), 1, slots=24, limits=Limits())
    run.until(lambda search: search.progress().lead_inputs <= 100)
    sizes = {it.number: len(it.subsequence.inputs) for it in run.log if isinstance(it, Started)}
    ended = [each for each in run.log if isinstance(each, Ended)]
    first_hit = next(each for each in ended if each.attempt.outcome == "reproduced")
    assert sizes[first_hit.number] < 0.7 * run.bug.inputs
    assert run.bug.inputs not in {sizes[each.number] for each in ended}


def test_only_a_hit_that_came_after_its_start_stops_a_cut() -> None:
    """Otherwise a search could start and stop cuts for ever, if its hits share too little."""
    run = Run(hard_bug("any-restart", 1), 1, limits=Limits())
    run.until(lambda search: search.ledger.replays >= 100)
    hits, hits_at_start, stops = 0, {}, []
    for entry in run.log:
        if isinstance(entry, Started):
            hits_at_start[entry.number] = hits
        elif isinstance(entry, Lost):
            stops.append(hits > hits_at_start[entry.number])
        elif isinstance(entry, Ended):
            hits += entry.attempt.outcome == "reproduced"
    assert stops and all(stops)
