"""What luck can and cannot do to the result of a planted bug."""

import random
from dataclasses import dataclass, replace

import pytest

from bench.searching.random_bugs import flaws_of
from tests.minimize.planted import Bug, Run
from tests.minimize.test_search import planted
from winnow.minimize.entries import Entry, Started
from winnow.minimize.search import Search
from winnow.replay.attempt import Attempt, Subsequence


def test_a_rare_bug_is_not_certified_by_giving_one_trace_after_another_its_batch() -> None:
    bug = Bug(10, (frozenset([2, 7]),), rate=0.3)
    results = [Run(bug, seed).until().ledger.best for seed in range(500, 560)]
    assert sum(map(bool, results)) <= len(results) / 6  # the chance that one batch passes


RARE = Bug(10, (frozenset([2, 7]),), rate=0.3)
# It is sure with all 16 orderings of its two inputs, and never comes with fewer.
NARROW = replace(
    RARE,
    rate=1.0,
    orderings_of_each_input=8,
    races=tuple(frozenset([each]) for each in (*range(16, 24), *range(56, 64))),
    chance_of_a_free_race=0,
)


@pytest.mark.parametrize("bug", [RARE, NARROW], ids=["rare in every form", "sure in one form"])
def test_a_rare_bug_gets_no_batch_while_under_35_percent_of_its_replays_have_hit(
    bug: Bug, monkeypatch: pytest.MonkeyPatch
) -> None:
    shares, record = [], Search.record

    def count_and_record(search: Search, entry: Entry) -> None:
        standings = search.ledger.standings
        if isinstance(entry, Started) and entry.in_batch and entry.subsequence not in begun:
            begun.add(entry.subsequence)
            inputs = entry.subsequence.inputs
            kin = [it for it in standings.values() if it.subsequence.inputs == inputs]
            shares.append(sum(it.hits for it in kin) / sum(it.hits + it.misses for it in kin))
        record(search, entry)

    monkeypatch.setattr(Search, "record", count_and_record)
    for seed in (516, 517, 522, 532, 546, 551, 553):
        begun: set[object] = set()
        assert Run(bug, seed).until().ledger.best or bug.rate < 1
    assert min(shares) >= 0.35


def test_a_result_that_repeats_calls_no_input_needed_as_if_it_were_sure() -> None:
    assert "a needless input that is called needed" not in flaws_of(89265)[1]


@pytest.mark.parametrize("seed", [177, 192])
def test_eight_misses_do_not_make_an_input_of_a_flaky_bug_needed(seed: int) -> None:
    ledger = Run(replace(planted(seed), rate=0.5), seed).until().ledger
    assert ledger.best and ledger.best.inputs == 4


@pytest.mark.xfail(reason="too few replays tell", raises=AssertionError, strict=True)
def test_the_result_of_a_rare_bug_has_no_needless_input() -> None:
    """A few searches in a hundred keep one, and any change to the search changes which."""
    assert not any("a needless input" in flaws_of(seed)[1] for seed in range(89000, 89300))


@dataclass(frozen=True)
class Unlucky(Bug):
    """It does not need input 5. But every replay without that input happens to miss."""

    def attempt(self, subsequence: Subsequence, chance: random.Random) -> Attempt:
        needy = Bug(self.inputs, (self.causes[0] | {5},), rate=self.rate)
        return needy.attempt(subsequence, chance)


def test_an_input_that_is_needless_only_by_chance_cannot_be_told_from_a_needed_one() -> None:
    unlucky = Unlucky(10, (frozenset([2, 7]),), rate=0.7)
    best = Run(unlucky, 1).until().ledger.best
    assert best and best.subsequence.inputs == (2, 5, 7)
    assert best == Run(Bug(10, (frozenset([2, 5, 7]),), rate=0.7), 1).until().ledger.best
    assert unlucky.true_rate(Subsequence((2, 7))) == 0.7


@pytest.mark.xfail(reason="too few replays tell", raises=AssertionError, strict=True)
def test_a_result_does_not_repeat_if_two_slight_cures_would_make_it_dependable() -> None:
    for seed in (89029, 89247, 89265, 89317, 89578):
        assert "dependable bugs whose result repeats" not in flaws_of(seed)[1]
