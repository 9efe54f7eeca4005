"""Collects the replays that the passes ask for, until the free slots are taken."""

from msgspec import Struct

from winnow.minimize.evidence import MOST_TRIES, Evidence, Trial
from winnow.minimize.pacing import Timeline
from winnow.replay.attempt import Subsequence


class Ask(Struct, frozen=True):
    subsequence: Subsequence
    in_batch: bool  # one of a certificate's five: its log must be kept
    speculative: bool  # worth a slot only if nobody else needs it
    cost_s: float  # an estimate


class Agenda:
    def __init__(self, evidence: Evidence, timeline: Timeline, free_slots: int) -> None:
        self.asks: list[Ask] = []
        self._evidence = evidence
        self._timeline = timeline
        self.free_slots = free_slots
        self._asked: dict[Subsequence, int] = {}

    @property
    def is_full(self) -> bool:
        return self.free_slots <= 0

    @property
    def width(self) -> int:
        """How many attempts will be running."""
        return len(self._evidence.running) + len(self.asks)

    def pending(self, trial: Trial) -> int:
        return trial.running + self._asked.get(trial.subsequence, 0)

    def want(self, trial: Trial, tries: int, speculative: bool = False) -> bool:
        """Asks for a trial to have had so many tries in all. True if that is yet to come."""
        lacking = 0 if trial.is_spent else min(tries, MOST_TRIES) - trial.tries
        if lacking > 0:
            self._add(trial.subsequence, lacking - self.pending(trial), False, speculative)
        return lacking > 0

    def want_one_more(self, trial: Trial) -> None:
        self._add(trial.subsequence, 1 - self.pending(trial), in_batch=False, speculative=False)

    def want_batch(self, subsequence: Subsequence, places: int) -> None:
        if not any(ask.in_batch and ask.subsequence == subsequence for ask in self.asks):
            self._add(subsequence, places, in_batch=True, speculative=False)

    def _add(self, subsequence: Subsequence, count: int, in_batch: bool, speculative: bool) -> None:
        count = min(count, self.free_slots)
        if count > 0:
            cost_s = self._timeline.cost_s(subsequence)
            self.asks += [Ask(subsequence, in_batch, speculative, cost_s)] * count
            self._asked[subsequence] = self._asked.get(subsequence, 0) + count
            self.free_slots -= count
