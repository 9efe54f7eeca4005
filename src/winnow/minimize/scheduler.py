"""Decides which of the proposed traces to replay next, and how often. No other code counts replays
or *slots*, which are the replays that can run at once.

A *pass* is one way of shrinking a trace. It says what to try, and how likely that is to work. The
scheduler revises that chance by what that trace's replays have shown, and drops the proposal once
it is next to nothing. For a bug that comes nine times in ten, and a proposal to leave one input
out, where a *miss* is a replay in which the bug did not come:

    misses   0     1       2
    chance   8%    0.9%    0.1%: the input is needed

For a bug that comes every other time, the same proposal gets five tries.

Passes get their slots in order. All of them start from the *lead*, the best trace so far, and their
work is lost if an earlier pass replaces it. So a pass runs only while the lead is likely to outlast
all that was proposed before.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec import Struct

from winnow.minimize.entries import Started
from winnow.minimize.evidence.acceptance import TRIES_TO_MEASURE
from winnow.minimize.evidence.rates import DEPENDABLE, Standard, rate_of
from winnow.minimize.evidence.trials import MOST_TRIES, Trial
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence

# Beyond this many replays at once, each tells less than the one before.
NEEDED_WIDTH = 12
# A proposal is dropped below the first of these chances, and is expected to win above the second.
_LEAST_CHANCE, _LIKELY = 0.005, 0.4
# A candidate that has hit, but is still unlikely to be accepted, gets so many more tries at a time.
FEW_TRIES = 3


class Proposal(NamedTuple):
    candidate: Subsequence
    chance: float = 0.0  # that it will replace the lead, before any replay of it
    is_remedy: bool = False  # it has to be more dependable than the lead, and need not be simpler
    tries: int | None = None  # for a measurement: so many in all, whatever their outcomes


Pass = Callable[[Workbench, Trial], Iterable[Proposal]]


class Ask(Struct, frozen=True):
    """The minimizer's request for one replay of a shortened trace."""

    subsequence: Subsequence
    in_batch: bool  # one of a certificate's five
    speculative: bool  # worth a slot only if nobody else needs it
    cost_s: float  # an estimate
    limit_s: float = 600.0  # after this long, it is taken to hang
    keep_log: bool = False  # always, in a batch
    has_rival: bool = False  # a busy loop shares its core
    kind: str = ""  # the name of the pass that asked for it

    def started(self, number: int) -> Started:
        return Started(number, self.subsequence, self.in_batch, self.keep_log, self.kind)


class _Question(NamedTuple):
    """A proposed trace that needs more replays before the search can accept or drop it."""

    chance: float
    first: int  # how many more replays it should have now
    at_most: int  # and how many, if the lead is likely to stay for as long as they take


class ReplayScheduler:
    """Chooses the replays to start in one round of the search, and collects them in `asks`."""

    def __init__(self, bench: Workbench, free_slots: int) -> None:
        self.asks: list[Ask] = []
        self._bench = bench
        self._free_slots = free_slots
        self._asked: Counter[Subsequence] = Counter()
        self._kind = ""

    def run(self, passes: Iterable[tuple[str, Pass]], lead: Trial) -> str | None:
        """Asks each way of shrinking in turn for traces to try, until no more replays can be
        started.

        Returns the words that describe the first one that still has work to do, or None if none
        has.
        """
        doing, chances = None, {}
        for words, propose in passes:
            self._kind, repeats = propose.__name__, []
            for proposal in propose(self._bench, lead):
                trial = self._bench.evidence.trial(proposal.candidate)
                question = None if trial.is_spent else self._weigh(proposal, trial, lead)
                if question and question.at_most > 0:
                    doing = doing or words
                    self.want(trial, question.first)
                    if self._free_slots <= 0:
                        return doing
                    chances[proposal.candidate] = question.chance
                    repeats.append((trial, question.at_most))
            if math.prod(1 - chance for chance in chances.values()) < _LIKELY:
                break
            for trial, count in repeats:
                self.want(trial, count)
        self._kind = ""
        return doing

    def want(self, trial: Trial, count: int, keep_log: bool = False) -> None:
        """Asks for as many more replays of this shortened trace as it takes to have `count`
        running.
        """
        lacking = count - trial.running - self._asked[trial.subsequence]
        # If a lead is never certified, the log of a hit is all that there is to show.
        self.add(trial, lacking, False, keep_log or (trial.hits > 0 and trial.logged_hit is None))

    def add(self, trial: Trial, count: int, in_batch: bool, keep_log: bool) -> None:
        candidate, pacing, evidence = trial.subsequence, self._bench.pacing, self._bench.evidence
        for _ in range(min(count, self._free_slots)):
            is_wide = len(evidence.running) + len(self.asks) >= NEEDED_WIDTH
            is_speculative = is_wide and not (trial.hits or keep_log)
            # A race may hang on the machine's speed. So once a candidate has hit, every third
            # replay of it gets half a core. A certificate's replays are left undisturbed.
            turn = trial.started + self._asked[candidate]
            has_rival = trial.hits > 0 and turn % 3 == 0 and not in_batch
            times_s = pacing.cost_s(candidate), pacing.limit_s(candidate)
            ask = Ask(
                candidate, in_batch, is_speculative, *times_s, keep_log, has_rival, self._kind
            )
            self.asks.append(ask)
            self._asked[candidate] += 1
            self._free_slots -= 1

    def _weigh(self, proposal: Proposal, trial: Trial, lead: Trial) -> _Question | None:
        acceptance = self._bench.acceptance
        if proposal.tries is not None:
            lacking = min(proposal.tries, MOST_TRIES) - trial.tries
            return _Question(proposal.chance, lacking, lacking)
        is_possible = trial is not lead and (proposal.is_remedy or trial.size < lead.size)
        if not is_possible or acceptance.is_barred(trial):
            return None
        standard = _remedying(lead) if proposal.is_remedy else acceptance.standard_for(trial)
        misses = trial.misses + self._misses_of_kin(trial, lead)
        chance = standard.chance(proposal.chance, trial.hits, misses)
        if chance < _LEAST_CHANCE:
            return None
        if not trial.hits:
            odds = chance / (1 - chance)
            to_give_up = math.ceil(math.log(odds / _LEAST_CHANCE) / standard.blame(0, 1))
            return _Question(chance, 1, min(to_give_up, MOST_TRIES - trial.tries))
        # One that has never missed may become the result, which needs all these replays anyway.
        tries = max(
            standard.tries_to_trust(trial), 0 if trial.misses else DEPENDABLE.tries_to_trust(trial)
        )
        lacking = min(TRIES_TO_MEASURE if proposal.is_remedy else tries, MOST_TRIES) - trial.tries
        count = lacking if chance >= _LIKELY else min(lacking, FEW_TRIES)
        return _Question(chance, count, count)

    def _misses_of_kin(self, trial: Trial, lead: Trial) -> int:
        """Counts the replays of similar traces that did not reproduce the bug, and so speak against
        this one too. Those traces lacked the same inputs or switches, and nothing else.
        """
        if trial.faults == lead.faults and trial.size.switches == lead.size.switches:
            return 0
        kin = (each for each in self._bench.evidence.kin(trial) if each is not trial)
        as_slow = (each for each in kin if each.size.gaps_s >= trial.size.gaps_s)
        return sum(each.misses for each in as_slow if each.has_setting_of(trial) and not each.hits)


def _remedying(lead: Trial) -> Standard:
    """Returns the test for a change that is meant to make the trace `lead` more reliable.

    The change is worth following if it may raise the rate of reproduction by a half (from 30% to
    80%, say), or to nearly every time.
    """
    rate = rate_of([lead])
    good = min(rate + 0.5, 0.99)
    return Standard(good, bad=min(rate, 0.85 * good))
