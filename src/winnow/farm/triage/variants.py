"""Files a pile under an earlier one of which it is a variant. No I/O.

Piles are taken in the order in which they got their first results, and each is judged once. So a
pile that has been listed as a bug stays one. A bug stands for the plainest of its piles, and a new
pile joins it by being a variant of that, or plainer still. Two causes that merely occur together in
some large result therefore stay two bugs.
"""

import math
from collections import defaultdict
from typing import NamedTuple

from winnow.farm.jobs import Job
from winnow.report.gist import Gist

# Of the bugs with one harm, only the plainest take variants, or filing would take quadratic time.
MOST_OPEN = 8

_Harm = tuple[str, str]  # a group, and the harm of a gist


class _Result(NamedTuple):
    ended_unix_s: float
    job: str


class Variants:
    def __init__(self) -> None:
        # Of each pile: its first result, and the first that had a gist.
        self._firsts: dict[str, _Result] = {}
        self._gists: dict[str, tuple[_Result, _Harm, Gist]] = {}
        self._piles: dict[_Harm, set[str]] = defaultdict(set)
        self._kept: set[str] = set()
        self._closed_unix_s: dict[str, float] = {}
        self._filed_under: dict[str, str] = {}
        self._stale: set[_Harm] = set()

    def take_result(self, pile: str, job: Job) -> None:
        result = _Result(job.ended_unix_s or 0.0, job.job)
        if pile not in self._firsts or result < self._firsts[pile]:
            self._firsts[pile] = result
            self._review(pile)
        if job.gist and (pile not in self._gists or result < self._gists[pile][0]):
            if pile in self._gists:
                self._review(pile)
                self._piles[self._gists[pile][1]].remove(pile)
            harm = (job.group, job.gist.harm)
            self._gists[pile] = (result, harm, job.gist)
            self._piles[harm].add(pile)
            self._review(pile)

    def keep(self, pile: str) -> None:
        """It stays a bug even if an earlier result turns up, as one may whose clock was behind."""
        if pile not in self._kept:
            self._kept.add(pile)
            self._review(pile)

    def close(self, pile: str, unix_s: float) -> None:
        """From then on it takes no new variants."""
        self._closed_unix_s.setdefault(pile, unix_s)
        self._review(pile)

    def refile(self) -> list[tuple[str, str, str]]:
        """Gives each pile that has moved, with the piles that it was under and is under now."""
        moves = []
        while self._stale:
            for pile, under in self._file(self._piles[self._stale.pop()]).items():
                if self.under(pile) != under:
                    moves.append((pile, self.under(pile), under))
                    self._filed_under[pile] = under
        return moves

    def under(self, pile: str) -> str:
        """As of the last `refile`. Itself, if it is under no other."""
        return self._filed_under.get(pile, pile)

    def _review(self, pile: str) -> None:
        if pile in self._gists:
            self._stale.add(self._gists[pile][1])

    def _file(self, piles: set[str]) -> dict[str, str]:
        plainest: dict[str, Gist] = {}  # of each bug that takes variants, the smallest first
        filed = {}
        for pile in sorted(piles, key=lambda each: self._gists[each][0]):
            result, _, gist = self._gists[pile]
            # A pile from a version that had no gists has long been listed.
            may_move = pile not in self._kept and result == self._firsts[pile]
            for bug in list(plainest):
                if self._closed_unix_s.get(bug, math.inf) <= result.ended_unix_s:
                    del plainest[bug]
            alike = (
                bug
                for bug, other in plainest.items()
                if may_move and (gist.is_variant_of(other) or other.is_variant_of(gist))
            )
            bug = filed[pile] = next(alike, pile)
            if plainest.setdefault(bug, gist).is_variant_of(gist):
                plainest[bug] = gist
                plainest = dict(sorted(plainest.items(), key=_size)[:MOST_OPEN])
        return filed


def _size(bug_and_gist: tuple[str, Gist]) -> int:
    return sum(map(len, bug_and_gist[1].steps))
