"""Collects the replays that the passes ask for, until the free slots are taken."""

from collections import Counter

from msgspec import Struct

from winnow.minimize.clues.pacing import Pacing
from winnow.minimize.entries import Started
from winnow.minimize.evidence.trials import MOST_TRIES, Evidence, Trial
from winnow.replay.attempt import Subsequence

# Beyond this many replays at once, each tells less than the one before.
NEEDED_WIDTH = 12


class Ask(Struct, frozen=True):
    subsequence: Subsequence
    in_batch: bool  # one of a certificate's five
    speculative: bool  # worth a slot only if nobody else needs it
    cost_s: float  # an estimate
    limit_s: float = 600.0  # after this long, it is taken to hang
    keep_log: bool = False  # always, in a batch

    def started(self, number: int) -> Started:
        return Started(number, self.subsequence, self.in_batch, self.keep_log)


class Agenda:
    """What is asked for first gets a slot first."""

    def __init__(self, evidence: Evidence, timeline: Pacing, free_slots: int) -> None:
        self.asks: list[Ask] = []
        self.free_slots = free_slots
        self._evidence = evidence
        self._timeline = timeline
        self._asked: Counter[Subsequence] = Counter()

    @property
    def is_full(self) -> bool:
        return self.free_slots <= 0

    @property
    def is_wide(self) -> bool:
        """Whether further cuts are worth only slots that nobody else needs."""
        return len(self._evidence.running) + len(self.asks) >= NEEDED_WIDTH

    def pending(self, trial: Trial) -> int:
        return trial.running + self._asked[trial.subsequence]

    def want(self, trial: Trial, tries: int, speculative: bool = False) -> bool:
        """Asks for a trial to have had so many tries in all. True if that is yet to come."""
        lacking = 0 if trial.is_spent else min(tries, MOST_TRIES) - trial.tries
        if lacking > 0:
            # If a lead is never certified, a hit's log is all that there is to show.
            keep_log = trial.hits > 0 and trial.logged_hit is None
            self._add(trial, lacking - self.pending(trial), False, speculative, keep_log)
        return lacking > 0

    def want_logs(self, trial: Trial, count: int) -> bool:
        """Asks, one at a time, for so many of its replays to have kept their logs."""
        is_lacking = trial.verdict is None and trial.logged < count
        if is_lacking:
            self._add(trial, 1 - self.pending(trial), False, False, keep_log=True)
        return is_lacking

    def want_batch(self, trial: Trial, places: int) -> None:
        if not any(ask.in_batch and ask.subsequence == trial.subsequence for ask in self.asks):
            self._add(trial, places, in_batch=True, speculative=False, keep_log=True)

    def _add(
        self, trial: Trial, count: int, in_batch: bool, speculative: bool, keep_log: bool
    ) -> None:
        count = min(count, self.free_slots)
        if count > 0:
            subsequence = trial.subsequence
            cost_s = self._timeline.cost_s(subsequence)
            limit_s = self._timeline.limit_s(cost_s)
            self.asks += [
                Ask(subsequence, in_batch, speculative, cost_s, limit_s, keep_log)
            ] * count
            self._asked[subsequence] += count
            self.free_slots -= count
