"""Tells, in a few short replays, whether a trace fails for a cause that is already known.

It is a duplicate if the inputs that would be that cause fail by themselves, and no longer fail
when one of them is left out. That is a guess, good for choosing which trace to minimize first.

A probe's attempts are entries of the trace's own search, which takes a hit as its first lead. As
with the search, what comes next depends only on the entries so far.
"""

from collections import Counter
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from winnow.minimize.causes import Cause, Matcher
from winnow.minimize.entries import Ended, Entry
from winnow.minimize.ledger import Ledger
from winnow.minimize.outline import Outline
from winnow.replay.attempt import Subsequence

# Which match is replayed at each turn, and for which time. The best is seldom wrong, and a bug
# that misses three times in ten should still be known again.
_TURNS = ((0, 1), (0, 2), (1, 1), (0, 3), (2, 1))
# A smaller bug that hides in a match is mostly in its last inputs, so the first are left out.
_MOST_LEFT_OUT = 3


class Conclusion(Struct, frozen=True):
    finding: Literal["duplicate", "fails-with-less", "does-not-fail", "no-match", "unknown"]
    cause: int | None = None  # the position of the one that hit


class Probe:
    def __init__(self, outline: Outline) -> None:
        self.ledger = Ledger()
        self._matcher = Matcher(outline)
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
        for rank, times in _TURNS:
            for found in matches:
                if rank < len(found) and self._is_due(found[rank], times):
                    return found[rank]
        return Conclusion("does-not-fail" if any(matches) else "no-match")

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
