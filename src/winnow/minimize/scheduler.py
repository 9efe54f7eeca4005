"""Decides which of the proposed traces to replay next, and how often. No other code counts replays
or *slots*, which are the replays that can run at once.

A *pass* is one way of shrinking a trace. It says what to try, and how likely that is to work. The
scheduler revises that chance by what the replays have shown, and drops the proposal once it is next
to nothing. For a bug that comes nine times in ten, and a proposal to leave one input out, where a
*miss* is a replay in which the bug did not come:

    misses   0     1       2
    chance   8%    0.9%    0.1%: the input is needed

The misses of any trace with the same inputs and more of all else count too. So a question stays
settled when the *lead*, the best trace so far, loses switches or timing constraints. If a proposal
needs several more misses, it gets them as *rounds* of one replay, which share the controller's
start.

All proposals start from the lead, and their work is lost if another replaces it. So they are
started only while the lead has a fair chance to outlast those before them.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from winnow.minimize.entries import ALONE, Started
from winnow.minimize.evidence.acceptance import NEARLY_DEPENDABLE
from winnow.minimize.evidence.rates import BEST_RATE, Standard, rate_of
from winnow.minimize.evidence.trials import (
    MOST_TRIES,
    ROUNDS_AS_ONE_MISS,
    ROUNDS_OF_A_RESULT,
    Trial,
)
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence

# Beyond this many replays at once, each tells less than the one before.
NEEDED_WIDTH = 12
# But the cuts of a long trace add up, and its search is the one that keeps a user waiting longest.
_WIDTH_OF_LONG_CUTS = 45
# A proposal is dropped below this chance. An input that stays in a result for no reason misleads
# its reader more than a switch or an ordering does, so it takes more misses to keep one.
_LEAST_CHANCE, _LEAST_CHANCE_OF_FEWER_INPUTS = 0.02, 0.005
# The chance that the lead must have of outlasting all that has been asked for: for one more
# proposal of the same stage to be started, and for the next stage.
_CHANCE_FOR_A_PROPOSAL, _CHANCE_FOR_A_STAGE = 0.1, 0.4
# It takes many more replays to prove a remedy that has hit, so that must be fairly likely to work.
LEAST_CHANCE_OF_A_REMEDY = 0.08
FEW_TRIES = 3
_USUAL_SLOTS = 16
_ROUNDS_AS_LONG_AS_A_REPLAY = 6


class Proposal(NamedTuple):
    candidate: Subsequence
    chance: float = 0.0  # that it will replace the lead, before any replay of it
    # It has to hit more often in its first round than the lead does, and need not be simpler.
    is_remedy: bool = False
    tries: int | None = None  # for a measurement: so many in all, whatever their outcomes
    rounds: int = 1  # in each of those tries
    # What the other proposals show still holds if this one replaces the lead, so they do not wait.
    is_aside: bool = False
    kind: str = ""  # a name for the log, if not that of its pass


Pass = Callable[[Workbench, Trial], Iterable[Proposal]]
# The words that a user sees while it runs, and passes that run side by side.
Stage = tuple[str, list[Pass]]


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
    first: int  # how many replays of it should be running now
    at_most: int  # and how many, if the lead is likely to stay for as long as they take
    rounds: int = 1


class ReplayScheduler:
    """Chooses the replays to start in one plan of the search, and collects them in `asks`."""

    def __init__(self, bench: Workbench, slots: int, free_slots: int) -> None:
        self.asks: list[Ask] = []
        self.chance_to_stay = 1.0  # that no open proposal will replace the lead
        self._chance_to_matter = 1.0  # the same, but for those that are aside
        # With more slots than usual, the wait counts for more, and a wasted replay for less.
        self._least_to_matter = _CHANCE_FOR_A_PROPOSAL ** max(1, slots / _USUAL_SLOTS)
        self._bench = bench
        self._evidence, self._acceptance = bench.evidence, bench.acceptance
        self._free_slots = free_slots
        self._asked: Counter[Trial] = Counter()
        self._trials: dict[tuple[Subsequence, bool], Trial] = {}
        self._open: set[Trial] = set()

    def run(self, stages: Iterable[Stage], lead: Trial) -> str | None:
        """Asks each stage in turn for traces to try, until no more replays should be started.

        Returns the words of the first stage that still has work to do, or None if none has.
        """
        doing = None
        for words, passes in stages:
            asked = self._run_stage(passes, lead)
            doing = doing or (words if asked else None)
            if doing and (self._free_slots <= 0 or self._chance_to_matter < _CHANCE_FOR_A_STAGE):
                break
            for trial, question, kind in asked:
                self.want(trial, question.at_most, kind, question.rounds)
            if self.chance_to_stay < _CHANCE_FOR_A_STAGE:
                break
        return doing

    def _run_stage(self, passes: list[Pass], lead: Trial) -> list[tuple[Trial, _Question, str]]:
        asked = []
        for propose in passes:
            for proposal in propose(self._bench, lead):
                trial = self._trial_of(proposal)
                is_new = not (trial.is_spent or (trial in self._open and proposal.tries is None))
                if question := is_new and self._weigh(proposal, trial, lead):
                    kind = proposal.kind or propose.__name__
                    self.want(trial, question.first, kind, question.rounds)
                    asked.append((trial, question, kind))
                    self._open.add(trial)
                    self.chance_to_stay *= 1 - question.chance
                    self._chance_to_matter *= 1 if proposal.is_aside else 1 - question.chance
                    if self._free_slots <= 0 or self._chance_to_matter < self._least_to_matter:
                        return asked
        return asked

    def _trial_of(self, proposal: Proposal) -> Trial:
        evidence = self._bench.first_rounds if proposal.is_remedy else self._evidence
        key = proposal.candidate, evidence.counts_later_rounds
        if key not in self._trials:
            self._trials[key] = evidence.trial(proposal.candidate)
        return self._trials[key]

    def want(
        self, trial: Trial, count: int, kind: str = "", rounds: int = 1, keep_log: bool = False
    ) -> None:
        """Asks for as many more replays of this shortened trace as it takes to have `count`
        running.
        """
        lacking = count - trial.running - self._asked[trial]
        if lacking <= 0 or self._free_slots <= 0 or trial.verdict:
            return
        candidate = trial.subsequence
        if trial.repeats and (trial.hits or keep_log):
            rounds = ROUNDS_OF_A_RESULT
        elif trial.repeats:
            rounds = max(rounds, 2, self._bench.most_rounds(candidate))
        elif rounds > 1 and self._bench.all_rounds.trial(candidate).verdict:
            rounds = 1
        # If nothing is ever certified, the log of a hit is all that there is to show.
        keep_log |= trial.hits > 0 and trial.misses > 0 and trial.logged_hit is None and rounds == 1
        self.add(trial, replace(candidate, repeat=rounds), lacking, kind, keep_log=keep_log)

    def add(
        self,
        trial: Trial,
        played: Subsequence,
        count: int,
        kind: str,
        in_batch: bool = False,
        keep_log: bool = False,
    ) -> None:
        pacing, running = self._bench.pacing, self._bench.first_rounds.running
        length = 1 + (played.repeat - 1) / _ROUNDS_AS_LONG_AS_A_REPLAY
        cost_s, limit_s = length * pacing.cost_s(played), length * pacing.limit_s(played)
        width = _WIDTH_OF_LONG_CUTS if pacing.is_long(played) else NEEDED_WIDTH
        for _ in range(min(count, self._free_slots)):
            is_wide = len(running) + len(self.asks) >= width
            is_speculative = is_wide and not (trial.hits or keep_log)
            # A race may hang on the machine's speed. So once a candidate has hit, every third
            # replay of it gets half a core. A certificate's replays are left undisturbed.
            turn = trial.started + self._asked[trial]
            has_rival = trial.hits > 0 and turn % 3 == 2 and not (in_batch or kind == ALONE)
            ask = Ask(played, in_batch, is_speculative, cost_s, limit_s, keep_log, has_rival, kind)
            self.asks.append(ask)
            self._asked[trial] += 1
            self._free_slots -= 1

    def _weigh(self, proposal: Proposal, trial: Trial, lead: Trial) -> _Question | None:
        if proposal.tries is not None:
            lacking = min(proposal.tries, MOST_TRIES) - trial.tries
            is_open = lacking > 0
            return (
                _Question(proposal.chance, lacking, lacking, proposal.rounds) if is_open else None
            )
        acceptance = self._bench.acceptance_of(trial)
        is_possible = trial is not lead and (proposal.is_remedy or trial.size < lead.size)
        if not is_possible or acceptance.is_barred(trial):
            return None
        is_a_form = trial.subsequence.inputs == lead.subsequence.inputs
        if is_a_form and trial.hits and (proposal.is_remedy or not acceptance.is_shaky):
            return None  # whether it is sure is for the pass `contenders` to find out
        standard = acceptance.standard_for(trial)
        if is_a_form and not trial.hits:
            # After a failed batch, a remedy is of use even if it does only as well as the lead.
            must_be_sure = proposal.is_remedy and not self._evidence.flaky
            standard = Standard(BEST_RATE if must_be_sure else acceptance.rate, bad=0.01)
        elif proposal.is_remedy:
            standard = self._remedying(lead)
        covering = [] if proposal.is_remedy or trial.hits else self._covering(trial)
        misses = trial.misses + sum(each.misses for each in covering)
        chance = standard.chance(proposal.chance, trial.hits, misses)
        is_a_cut = trial.size.inputs < lead.size.inputs
        least = _LEAST_CHANCE_OF_FEWER_INPUTS if is_a_cut else _LEAST_CHANCE
        if proposal.is_remedy and trial.hits and not self._acceptance.is_hopeless:
            least = LEAST_CHANCE_OF_A_REMEDY
        if chance < least:
            return None
        if trial.hits:
            # Its replays double from plan to plan, so that few are wasted if it was only lucky.
            needed = MOST_TRIES if proposal.is_remedy else standard.tries_to_trust(trial)
            lacking = min(needed, MOST_TRIES) - trial.tries
            first = min(lacking, trial.hits + 1 if chance > _CHANCE_FOR_A_PROPOSAL else 1)
            at_most = min(lacking, max(first, FEW_TRIES))
            return _Question(min(chance, 0.8), first, at_most) if lacking > 0 else None
        to_give_up = math.ceil(math.log(chance / (1 - chance) / least) / standard.blame(0, 1))
        coming = sum(each.running + self._asked[each] for each in covering)
        lacking = min(to_give_up - coming, MOST_TRIES - trial.tries)
        rounds = 1 if proposal.is_remedy else self._rounds_for(trial, lacking)
        starts = math.ceil(lacking / (1 + (rounds - 1) // ROUNDS_AS_ONE_MISS))
        # Its last try waits, since a miss of some other trace will often settle the question.
        at_most = max(min(starts, 1), starts - 1 if chance < 2 * _CHANCE_FOR_A_PROPOSAL else 0)
        return _Question(chance, min(starts, 1), at_most, rounds)

    def _covering(self, trial: Trial) -> list[Trial]:
        """Returns the other traces whose misses speak against this one too: they have the same
        faults and no less of anything else, and have never reproduced the bug.
        """
        new = (each for each in self._asked if not each.started and each.faults == trial.faults)
        kin = (*self._evidence.kin(trial), *new)
        return [each for each in kin if each is not trial and not each.hits and each.covers(trial)]

    def _rounds_for(self, trial: Trial, misses: int) -> int:
        """How many rounds a replay of this trace should have, if it is to tell as much as so many
        replays that miss. One that has hit in a later round must show what it does in a first.
        """
        is_worth_it = (
            self._bench.effort.are_starts_dear or self._acceptance.rate < NEARLY_DEPENDABLE
        )
        if trial.repeats or trial.later_hits or misses <= 2 or not is_worth_it:
            return 1
        most = self._bench.most_rounds(trial.subsequence)
        return min(1 + ROUNDS_AS_ONE_MISS * (misses - 1), most)

    def _remedying(self, lead: Trial) -> Standard:
        """Returns the test for other inputs that are meant to do better than those of `lead`.

        They are worth following if they may raise the rate of reproduction by a half (from 30%
        to 80%, say), or to nearly every time.
        """
        rate = 0.3 if lead.repeats else rate_of(self._acceptance.family)
        good = min(rate + 0.5, 0.99)
        return Standard(good, bad=min(rate, 0.85 * good))
