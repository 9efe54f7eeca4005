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
from itertools import takewhile
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from winnow.minimize.entries import ALONE, Started
from winnow.minimize.evidence.repeating import FEWEST_ROUNDS
from winnow.minimize.evidence.trials import FEW_INPUTS, MOST_TRIES, ROUNDS_AS_ONE_MISS, Trial
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence

# Beyond this many replays at once, each tells less than the one before.
NEEDED_WIDTH = 12
# But the cuts of a long trace add up, and its search is the one that keeps a user waiting longest.
_WIDTH_OF_LONG_CUTS = 45
# The chance that the lead must have of outlasting all that has been asked for: for one more
# proposal of the same stage to be started, and for the next stage.
_CHANCE_FOR_A_PROPOSAL, _CHANCE_FOR_A_STAGE = 0.1, 0.4
FEW_TRIES = 3
# With many slots, a rate that is in doubt gets as many replays again as it has had, up to this.
_MOST_AT_ONCE = 8
# A form that may well be the result gets the replays that must come before its batch all at once.
_CHANCE_TO_MEASURE_AHEAD = 0.4
# A replay with a rival takes twice as long, and the batch would wait for it if it were the third.
# So with many slots it changes places with one that runs beside the batch.
_SWAPPED_TURNS = {2: 9, 9: 2}
_USUAL_SLOTS = 16
_ROUNDS_AS_LONG_AS_A_REPLAY = 6


class Proposal(NamedTuple):
    candidate: Subsequence
    chance: float = 0.0  # that it will replace the lead, before any replay of it
    # Only its first rounds count, since it is meant to do better there than the lead does.
    is_remedy: bool = False
    tries: int | None = None  # for a measurement: so many in all, whatever their outcomes
    rounds: int = 1  # in each of those tries
    # What the other proposals show still holds if this one replaces the lead, so they do not wait.
    is_aside: bool = False
    kind: str = ""  # a name for the log, if not that of its pass
    least: float = 0.02  # it is dropped once its misses have brought its chance below this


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
        self._measured_ahead: set[Trial] = set()
        self.is_wide = slots >= NEEDED_WIDTH
        # With many slots, a few wasted replays cost less than a turn of waiting, if they are cheap.
        self.is_roomy = self.is_wide and not bench.effort.are_starts_dear
        self._runs_ahead = self.is_roomy and bench.lead.size.inputs <= FEW_INPUTS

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
        is_in_doubt = trial.hits and count > 1 and (trial.misses or not trial.has_batch)
        if self._runs_ahead and is_in_doubt:
            count = max(count, min(trial.tries, _MOST_AT_ONCE, MOST_TRIES - trial.tries))
        lacking = count - trial.running - self._asked[trial]
        if lacking <= 0 or self._free_slots <= 0 or trial.verdict:
            return
        candidate = trial.subsequence
        if trial.repeats and (trial.hits or keep_log):
            rounds = trial.rounds
        elif trial.repeats:
            rounds = max(rounds, 2, self._bench.rounds_of_a_question(candidate, FEWEST_ROUNDS))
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
            turn = _SWAPPED_TURNS.get(turn, turn) if self._runs_ahead else turn
            is_measured = trial.hits > 0 or trial in self._measured_ahead
            has_rival = is_measured and turn % 3 == 2 and not (in_batch or kind == ALONE)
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
        acceptance = self._acceptance
        if trial.hits or trial.size >= lead.size:
            return None
        like = self._bench.anchor if trial.size.inputs < lead.size.inputs else lead
        # Its chance now, and after each further miss that would still leave it one.
        counts = range(self.misses_against(trial), 2 * MOST_TRIES)
        chances = (acceptance.chance_after(proposal.chance, count, like) for count in counts)
        hopes = [*takewhile(lambda chance: chance >= proposal.least, chances)]
        if not hopes or acceptance.is_barred(trial):
            return None
        lacking = len(hopes) - sum(it.running + self._asked[it] for it in self._covering(trial))
        rounds = self._rounds_for(trial, lacking)
        starts = math.ceil(lacking / (1 + (rounds - 1) // ROUNDS_AS_ONE_MISS))
        is_last_form = trial.subsequence.orderings is not None and trial.inputs == lead.inputs
        is_likely = is_last_form and hopes[0] >= _CHANCE_TO_MEASURE_AHEAD
        if self._runs_ahead and is_likely and self._bench.is_spotless:
            self._measured_ahead.add(trial)
            return _Question(hopes[0], min(starts, 1), FEW_TRIES, rounds)
        return _Question(hopes[0], min(starts, 1), min(starts, FEW_TRIES), rounds)

    def misses_against(self, trial: Trial) -> int:
        """How many misses speak against a trace that has never hit: its own and those of kin."""
        trials = trial, *self._covering(trial)
        if self._bench.has_had_a_second_round and self._bench.are_rounds_in_vain:
            return sum(each.misses - each.later_tries for each in trials)
        return sum(each.missed_rounds for each in trials)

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
        if trial.repeats:
            return self._bench.rounds_of_a_question(trial.subsequence, FEWEST_ROUNDS)
        if trial.later_hits or misses <= 1 or not self._acceptance.is_shaky:
            return 1
        most = self._bench.rounds_of_a_question(trial.subsequence)
        return min(1 + ROUNDS_AS_ONE_MISS * misses, most)
