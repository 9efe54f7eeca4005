"""Decides whether a build has fixed a bug. No I/O.

One hit proves that a bug is still there. No number of misses proves that it is gone, so *fixed*
needs all of these:

1. The old build, replayed alternately with the new one, hits so often that a build which is just as
   bad would have been this clean less than once in a hundred checks.
2. The new build breaks nothing else on the first trace, since that may be the bug in a new guise.
3. The replays on the new build could set the race up, if there is one.
4. Every other trace that still works on the old build runs clean on the new one, but for any
   second bug in which it had ended too.
"""

import math
from collections.abc import Callable, Sequence
from typing import Literal

from msgspec import Struct

from winnow.fixes.counts import Counts, count
from winnow.replay.attempt import Attempt

Verdict = Literal["fixed", "still-there", "inconclusive"]
Side = Literal["old", "new"]
# Replays each of these traces, by its index, on that build.
Replays = Callable[[Sequence[tuple[int, Side]]], list[Attempt]]

MOST_LUCK = 0.01
FEWEST_CLEAN = 5
# While the control is too weak, or replays are inconclusive, a trace gets up to this many batches.
MOST_BATCHES = 4


class BuildComparison(Struct, frozen=True):
    trace: str
    old: Counts
    new: Counts

    @property
    def luck(self) -> float:
        """The chance that every hit falls to the old build if the two are alike: Fisher's test."""
        old = self.old.reproduced + self.old.clean + self.old.other_violations
        hits = self.old.reproduced
        return math.comb(old, hits) / math.comb(old + self.new.clean, hits)


class FixReport(Struct, frozen=True):
    verdict: Verdict
    reason: str
    comparisons: list[BuildComparison]


def check_fix(rounds: dict[str, int], replay: Replays) -> FixReport:
    """`rounds` says how often to replay each trace on each build. The first carries the proof."""
    comparisons = []
    for index, (name, times) in enumerate(rounds.items()):
        attempts: list[Attempt] = []
        pair: tuple[tuple[int, Side], ...] = ((index, "old"), (index, "new"))
        for _ in range(MOST_BATCHES):
            attempts += replay(pair * times)
            compared = BuildComparison(name, count(attempts[::2]), count(attempts[1::2]))
            new, is_proof = compared.new, index == 0
            is_enough = new.clean >= times and (compared.luck <= MOST_LUCK or not is_proof)
            is_hopeless = not any(each.has_run for each in attempts[1::2])
            if is_enough or is_hopeless or new.reproduced or (is_proof and new.other_violations):
                break
        comparisons.append(compared)
    return FixReport(*judge(comparisons), comparisons)


def judge(comparisons: Sequence[BuildComparison]) -> tuple[Verdict, str]:
    for each in comparisons:
        if each.new.reproduced:
            hits = f"{each.new.reproduced} of {each.new.replays}"
            return "still-there", f"the {each.trace} reproduced in {hits} replays on the new build"
    first, *others = comparisons
    doubts = [_doubt_about_proof(first), *map(_doubt_about_other, others)]
    if doubt := next(filter(None, doubts), None):
        return "inconclusive", doubt
    reason = (
        f"the {first.trace} reproduced in {first.old.reproduced} of {first.old.replays} replays "
        f"on the old build, and in none of {first.new.clean} on the new one"
    )
    for each in others:
        if not each.old.reproduced:
            reason += f"; the {each.trace} says nothing, since it missed on the old build too"
    return "fixed", reason


def _doubt_about_proof(first: BuildComparison) -> str:
    old, new = first.old, first.new
    if new.other_violations:
        return f"the new build breaks in another way ({new.complaint})"
    if new.clean < FEWEST_CLEAN:
        return f"only {new.clean} replays on the new build were conclusive ({new.complaint})"
    if first.luck > MOST_LUCK:
        return (
            f"the old build reproduced it in only {old.reproduced} of {old.replays} replays, so "
            f"{new.clean} clean ones on the new build may be luck"
        )
    if 2 * old.followed > old.replays and not new.followed:
        return "the new build never sends what the trace waits for, so its race was not set up"
    return ""


def _doubt_about_other(other: BuildComparison) -> str:
    if other.old.reproduced and not other.new.clean:
        return f"the {other.trace} never ran clean on the new build ({other.new.complaint})"
    return ""
