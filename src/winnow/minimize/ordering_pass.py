"""Shrinks a lead's orderings, its gaps among them, to those that the race needs.

Without an ordering that it needs, a race is left to chance, and still hits now and then. So a hit
proves little here, and a candidate is trusted only after a run of them.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from winnow.minimize.agenda import Agenda
from winnow.minimize.cutting import PINNED_AT, Cutting, Part
from winnow.minimize.evidence import Evidence, Standard, Trial, measured_rate
from winnow.replay.attempt import Gap, Subsequence

Ordering = int | Gap

_EXPECTED_ORDERINGS = 2.0
# After so many replays, an ordering that is at all in doubt stays. After so many, all do.
_REPLAYS_TO_SETTLE, _MOST_REPLAYS = 200, 280
_IN_DOUBT_AT = 0.05


class OrderingPass:
    """One look at the evidence, for a lead whose inputs are settled."""

    def __init__(self, full: Trial, evidence: Evidence) -> None:
        self._full = full
        self._evidence = evidence
        self._all = _orderings_of(full.subsequence)
        self._standard = Standard(measured_rate([full], least=0.4, most=0.96), strict=True)
        self._trials = [
            (kept, trial)
            for trial in evidence.narrowed_trials
            if trial.subsequence.switches is None and trial.inputs == full.inputs
            if (kept := _orderings_of(trial.subsequence)) <= self._all
        ]
        trusted = [pair for pair in self._trials if self._standard.trusts(pair[1])]
        self._kept, self.lead = min(
            trusted, key=lambda pair: len(pair[0]), default=(self._all, full)
        )

    def ask(self, agenda: Agenda) -> bool:
        """False once there is nothing more to try."""
        replays = sum(trial.tries for _, trial in self._trials)
        if self.lead.orderings == 0 or replays >= _MOST_REPLAYS:
            return False
        # Many bugs are no race at all.
        bare = self._trial_of(frozenset())
        if not bare.misses or self._standard.blame(bare.hits, bare.misses) < 0:
            tries = self._standard.tries_to_trust(bare) if bare.hits else 2
            if agenda.want(bare, tries):
                return True
        if not self._kept:
            return False
        prior = min(0.4, _EXPECTED_ORDERINGS / len(self._kept))
        cutting = Cutting(
            parts=[Part(frozenset([each]), prior) for each in sorted(self._kept, key=_position)],
            trials=self._trials,
            standard=self._standard,
            trial_of=self._trial_of,
            pinned_at=PINNED_AT if replays < _REPLAYS_TO_SETTLE else _IN_DOUBT_AT,
        )
        return cutting.ask(agenda)

    def neighbours(self) -> Iterator[Trial]:
        """The lead with one of its dropped orderings back."""
        for ordering in sorted(self._all - self._kept, key=_position, reverse=True):
            yield self._trial_of(self._kept | {ordering})

    def _trial_of(self, kept: frozenset[Ordering]) -> Trial:
        full = self._full.subsequence
        ids = tuple(sorted(each for each in kept if isinstance(each, int)))
        gaps = tuple(gap for gap in full.gaps if gap in kept)
        return self._evidence.trial(replace(full, orderings=ids, gaps=gaps))


def _orderings_of(subsequence: Subsequence) -> frozenset[Ordering]:
    return frozenset((*(subsequence.orderings or ()), *subsequence.gaps))


def _position(ordering: Ordering) -> tuple[bool, int]:
    return (False, ordering) if isinstance(ordering, int) else (True, ordering.before)
