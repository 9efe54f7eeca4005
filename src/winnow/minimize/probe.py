"""Tells, in a few short replays, whether a trace fails for a cause that is already known.

Say that a known result is "a switch reboots, and then a link next to it fails". The probe finds the
two inputs of this trace that are most like those, and replays them alone. If that gives the trace's
own violation, it replays the trace's suspects without the reboot, and again without the link
failure. If neither fails, the trace is a duplicate: it fails with that cause, and not without it.

It is novel, with no replay at all, if its diagnosis differs from that of each known cause.
It is novel too if it fails without a part of each. Many a race that was won by luck shows
neither. Such a trace is alike if it ends as a known cause does, and otherwise unexplained. Only a
duplicate may go without a search of its own. The other findings say which to minimize first.

All of that can hold for another bug with the same witness: the match is replayed at the cause's
pace, which may bring about a race or a timer that the trace never had. So a hit counts only if the
trace, the hit and the known result all show one mistake (`slipping.py`).

A probe's attempts are entries of the trace's own search, which takes a hit as its first lead. As
with the search, what comes next depends only on the entries so far.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import product
from typing import Literal

from msgspec import Struct

from winnow.minimize.candidates import Candidates
from winnow.minimize.causes import Cause, CauseMatcher
from winnow.minimize.clues.pacing import Pacing
from winnow.minimize.entries import Ended, Entry
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.outline import Outline
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import Subsequence

# Only the causes that fit the trace best are replayed, however many its group has.
_MOST_CAUSES_TRIED = 4
# Which candidate is replayed after the first try of the best match, and for which time. 0 is the
# best match, 1 the same with its hosts in place, and 2 the next best. The best is seldom wrong, and
# a bug that misses three times in ten should still be known again.
_LATER_TRIES = ((0, 2), (1, 1), (2, 1), (0, 3))
_MOST_CAUSES_TRIED_AGAIN = 2
_MOST_TRIES_WITHOUT = 4
_MOST_INCONCLUSIVE = 3


class Conclusion(Struct, frozen=True):
    finding: Literal[
        "duplicate",
        "another-mistake",
        "fails-with-less",
        "fails-without",
        "alike",
        "unexplained",
        "unread",
    ]
    cause: int | None = None  # the position of the one that hit, or that it is like


class Probe:
    def __init__(self, outline: Outline) -> None:
        self.ledger = SearchLedger()
        self._matcher = CauseMatcher(outline)
        self._timeline = Pacing(outline)
        self._without: dict[frozenset[str], Subsequence] = {}
        self._matches: dict[Cause, list[Subsequence]] = {}
        self._likelihoods: dict[Cause, float] = {}
        self._answers: Counter[Subsequence] = Counter()  # inconclusive ones too, so that it ends
        # Hosts start where earlier moves had put them, or their traffic may not meet the match.
        self._stage = Candidates(outline).tidied
        self._guard = SlipGuard(outline, self._stage)

    def record(self, entry: Entry) -> None:
        standing = self.ledger.running.get(entry.number) if isinstance(entry, Ended) else None
        self.ledger.record(entry)
        if standing is None or not isinstance(entry, Ended):
            return
        self._answers[standing.subsequence] += 1
        self._guard.record(standing.subsequence, entry.attempt)

    def next_step(self, causes: Sequence[Cause]) -> Subsequence | Conclusion:
        """One replay at a time: a second worker would have to load the trace first."""
        allowed = [at for at, cause in enumerate(causes) if self._guard.allows(cause.diagnosis)]
        if causes and not allowed:
            return Conclusion("another-mistake")
        positions = self._likeliest(causes, allowed)
        matches = {at: self._matches_of(causes[at]) for at in positions}
        staged = {at: self._stage(found[0]) for at, found in matches.items()}
        for at, found in list(matches.items()):
            hit = next(filter(self._has_hit, (staged[at], *found)), None)
            if hit is None:
                continue
            experiment = None if self._guard.differs(hit) else self._guard.experiment(hit)
            if experiment is not None and self.ledger.may_start(experiment, False):
                return experiment
            if self._guard.confirms(hit, causes[at].diagnosis):
                return self._confirm(found[0] if hit == staged[at] else hit, at)
            del matches[at]
        for found in matches.values():
            if self._is_due(found[0], 1):
                return found[0]
        for candidate in self._without_any_of(
            [causes[at] for at in positions or allowed[:_MOST_CAUSES_TRIED]]
        ):
            if self._has_hit(candidate):
                return Conclusion("fails-without")
            if self._is_due(candidate, 1):
                return candidate
        for rank, times in _LATER_TRIES:
            for at in list(matches)[:_MOST_CAUSES_TRIED_AGAIN]:
                found = [matches[at][0], staged[at], *matches[at][1:]]
                if rank < len(found) and self._is_due(found[rank], times):
                    return found[rank]
        for position in allowed:
            if self._matcher.ends_like(causes[position]):
                return Conclusion("alike", position)
        return Conclusion("unexplained")

    def _likeliest(self, causes: Sequence[Cause], allowed: list[int]) -> list[int]:
        for cause in (causes[at] for at in allowed):
            if cause not in self._likelihoods:
                self._likelihoods[cause] = self._matcher.likelihood(cause)
        positions = [at for at in allowed if self._matches_of(causes[at])]
        positions.sort(key=lambda at: -self._likelihoods[causes[at]])
        return positions[:_MOST_CAUSES_TRIED]

    def _without_any_of(self, causes: Sequence[Cause]) -> Iterator[Subsequence]:
        """Those that give up the fewest kinds come first."""
        choices = dict.fromkeys(map(frozenset, product(*map(Cause.needed_kinds, causes))))
        least = (kinds for kinds in choices if not any(other < kinds for other in choices))
        for kinds in sorted(least, key=len)[:_MOST_TRIES_WITHOUT] if causes else ():
            if kinds not in self._without:
                suspects = self._matcher.suspects_without(kinds)
                self._without[kinds] = self._timeline.with_its_last_timers(suspects)
            yield self._without[kinds]

    def _confirm(self, match: Subsequence, position: int) -> Subsequence | Conclusion:
        for number in self._matcher.essentials(match):
            without = self._matcher.without(match, number)
            standing = self.ledger.standings.get(without)
            if standing and standing.hits and not self._guard.differs(without):
                return Conclusion("fails-with-less", position)
            if standing and (standing.misses or standing.hits):
                continue
            # An inconclusive replay does not show that the trace needs the input.
            is_due = self._is_due(without, _MOST_INCONCLUSIVE)
            return without if is_due else Conclusion("alike", position)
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
