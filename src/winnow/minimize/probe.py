"""Tells, in a few short replays, whether a trace fails for a cause that is already known.

It is a duplicate if the inputs that would be that cause fail by themselves, and no longer fail
when one of them is left out. It is novel if it fails without a kind of input that each known cause
needs. Many a race that was won by luck shows neither. Such a trace is alike if it ends as a known
cause does, and otherwise unexplained. These are guesses, good for choosing which to minimize first.

A probe's attempts are entries of the trace's own search, which takes a hit as its first lead. As
with the search, what comes next depends only on the entries so far.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import product
from typing import Literal

from msgspec import Struct

from winnow.minimize.causes import Cause, Matcher
from winnow.minimize.entries import Ended, Entry
from winnow.minimize.ledger import Ledger
from winnow.minimize.outline import Outline
from winnow.minimize.pacing import Timeline
from winnow.replay.attempt import Subsequence

# Which match is replayed after the first try of the best, and for which time. The best is seldom
# wrong, and a bug that misses three times in ten should still be known again.
_LATER_TURNS = ((0, 2), (1, 1), (0, 3), (2, 1))
_MOST_TRIES_WITHOUT = 4
# A smaller bug that hides in a match is mostly in its last inputs, so the first are left out.
_MOST_LEFT_OUT = 3


class Conclusion(Struct, frozen=True):
    finding: Literal[
        "duplicate", "fails-with-less", "fails-without", "alike", "unexplained", "unread"
    ]
    cause: int | None = None  # the position of the one that hit, or that it is like


class Probe:
    def __init__(self, outline: Outline) -> None:
        self.ledger = Ledger()
        self._matcher = Matcher(outline)
        self._timeline = Timeline(outline)
        self._without: dict[frozenset[str], Subsequence] = {}
        self._matches: dict[Cause, list[Subsequence]] = {}
        self._answers: Counter[Subsequence] = Counter()  # inconclusive ones too, so that it ends

    def record(self, entry: Entry) -> None:
        standing = self.ledger.running.get(entry.number) if isinstance(entry, Ended) else None
        self.ledger.record(entry)
        if standing is not None:
            self._answers[standing.subsequence] += 1

    def next_step(self, causes: Sequence[Cause]) -> Subsequence | Conclusion:
        """One replay at a time: a second worker would have to load the trace first."""
        matches = [self._matches_of(cause) for cause in causes]
        for position, found in enumerate(matches):
            if hit := next(filter(self._has_hit, found), None):
                return self._confirm(hit, position)
        for found in matches:
            if found and self._is_due(found[0], 1):
                return found[0]
        for candidate in self._without_any_of(causes):
            if self._has_hit(candidate):
                return Conclusion("fails-without")
            if self._is_due(candidate, 1):
                return candidate
        for rank, times in _LATER_TURNS:
            for found in matches:
                if rank < len(found) and self._is_due(found[rank], times):
                    return found[rank]
        for position, cause in enumerate(causes):
            if self._matcher.ends_like(cause):
                return Conclusion("alike", position)
        return Conclusion("unexplained")

    def _without_any_of(self, causes: Sequence[Cause]) -> Iterator[Subsequence]:
        """Those that give up the fewest kinds come first."""
        choices = dict.fromkeys(map(frozenset, product(*map(Cause.needed_kinds, causes))))
        least = (kinds for kinds in choices if not any(other < kinds for other in choices))
        for kinds in sorted(least, key=len)[:_MOST_TRIES_WITHOUT] if causes else ():
            if kinds not in self._without:
                suspects = self._matcher.suspects_without(kinds)
                self._without[kinds] = self._timeline.with_its_last_timers(suspects)
            yield self._without[kinds]

    def _confirm(self, hit: Subsequence, position: int) -> Subsequence | Conclusion:
        for number in hit.inputs[:-1][:_MOST_LEFT_OUT]:
            smaller = Subsequence(
                tuple(each for each in hit.inputs if each != number),
                gaps=tuple(gap for gap in hit.gaps if gap.before != number),
            )
            if self._has_hit(smaller):
                return Conclusion("fails-with-less", position)
            if self._is_due(smaller, 1):
                return smaller
        return Conclusion("duplicate", position)

    def _matches_of(self, cause: Cause) -> list[Subsequence]:
        if cause not in self._matches:
            self._matches[cause] = self._matcher.matches(cause)
        return self._matches[cause]

    def _has_hit(self, subsequence: Subsequence) -> bool:
        standing = self.ledger.standings.get(subsequence)
        return standing is not None and standing.hits > 0

    def _is_due(self, subsequence: Subsequence, times: int) -> bool:
        return self._answers[subsequence] < times and self.ledger.may_start(subsequence, False)
