"""Holds what each step of the minimizer works with: the trace's hints and the replays so far.

A replay may play its inputs for several *rounds* on one controller. So the replays are counted in
two ways, and the search goes by one of them at a time:

    a replay of A that       by first rounds    by all rounds
    hit in its only round    a hit of A
    hit in round 1 of 6      a hit of A         a hit of A
    hit in round 4 of 6      a miss of A        a hit of A
    missed all 6             a miss of A        a miss of A

It goes by first rounds wherever it can, since a hit in a later round may rest on the rounds before.
It goes by all rounds while no trace of about the same size hits often enough in its first. The
result then repeats, unless some change makes the first round hit after all.
"""

import math
from functools import cached_property
from statistics import fmean

from winnow.minimize.candidates import Candidates
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import Pacing
from winnow.minimize.cutting.input_groups import InputGroups
from winnow.minimize.cutting.peeling import Peeler
from winnow.minimize.effort import effort_for
from winnow.minimize.entries import Ended, Entry, Started
from winnow.minimize.evidence.acceptance import MANY_ORDERINGS, NEARLY_DEPENDABLE, Acceptance
from winnow.minimize.evidence.rates import DECIDED, DEPENDABLE
from winnow.minimize.evidence.trials import FEW_INPUTS, Evidence, Trial
from winnow.minimize.outline import Outline
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.scenarios.rounds import can_repeat

# A replay has at most so many rounds, and at most so many inputs in all of them together.
_MOST_ROUNDS, _MOST_INPUTS_IN_ROUNDS = 9, 120
# If so many replays could not go on to a second round, and none could, rounds are not asked for.
_TRIES_OF_A_SECOND_ROUND = 3
_LEAST_RATE_TO_TELL = 0.2  # from none at all, within the replays that one trace may have
_FEW_SWITCHES = 20  # they add next to nothing to the cost of a replay


class Workbench:
    def __init__(self, outline: Outline, shrinks_topology: bool) -> None:
        # A user's own invariant may ask for things that only the whole network has.
        is_users_own = outline.original.violation.witnesses[0].kind in ("custom", "command")
        switches = len(outline.topology.switches)
        self.shrinks_topology = shrinks_topology and switches > 1 and not is_users_own
        self.effort = effort_for(outline)
        self.outline = outline
        self.pacing = Pacing(outline)
        self.candidates = Candidates(outline)
        self.first_rounds = Evidence(self.candidates, SlipGuard(outline, self._staged), False)
        self.all_rounds = Evidence(self.candidates, SlipGuard(outline, self._staged), True)
        self.guesses: list[Subsequence] | None = None  # the first candidates, once they are made
        self.openings: list[Subsequence] | None = None  # those in the words of the trace's author
        self._acceptances: dict[Evidence, Acceptance] = {}
        self._groups: InputGroups | None = None
        self.has_had_a_second_round = False
        self._replays_cut_short = 0

    def _staged(self, scene: Subsequence) -> Subsequence:
        """Moves a short trace that is replayed as an experiment on to a small network.

        That has the switches which the failing frame crossed, since the harm is known to show
        there.
        """
        if self.shrinks_topology:
            scene = self.candidates.on_switches(scene, SwitchPicker.as_recorded)
        return self.candidates.tidied(scene)

    def record(self, entry: Entry) -> None:
        if isinstance(entry, Ended) and entry.attempt.outcome != "inconclusive":
            self._learn(self.first_rounds.played[entry.number], entry.attempt)
        self.first_rounds.record(entry)
        self.all_rounds.record(entry)
        if not isinstance(entry, Started) or entry.in_batch:
            self._acceptances.clear()

    def _learn(self, played: Subsequence, attempt: Attempt) -> None:
        if played.repeat == 1:
            self.pacing.learn(played, attempt)
        else:
            self.has_had_a_second_round |= attempt.rounds > 1
            self._replays_cut_short += attempt.rounds == 1 and attempt.violation is None

    def forgive(self) -> None:
        self.first_rounds.forgive()
        self.all_rounds.forgive()
        self._acceptances.clear()

    @property
    def evidence(self) -> Evidence:
        """The way of counting replays that the search goes by for now."""
        repeated = self.acceptance_by(self.all_rounds).lead
        plain = self.acceptance_by(self.first_rounds)
        if repeated is None or not self.has_had_a_second_round:
            return self.first_rounds
        if plain.lead is None or plain.rate < self.effort.least_first_round_rate:
            return self.all_rounds
        # Only cheap replays can cut a long trace down in good time.
        is_long = plain.lead.size.inputs > repeated.size.inputs + FEW_INPUTS
        return self.all_rounds if is_long and self.effort.are_starts_dear else self.first_rounds

    @property
    def acceptance(self) -> Acceptance:
        return self.acceptance_by(self.evidence)

    def acceptance_by(self, evidence: Evidence) -> Acceptance:
        if evidence not in self._acceptances:
            leads = evidence.leads if evidence.counts_later_rounds else ()
            refuted = {each for each in leads if self.first_rounds_to_refute(each) == 0}
            self._acceptances[evidence] = Acceptance(evidence, self.effort.odds_to_go_back, refuted)
        return self._acceptances[evidence]

    def first_rounds_to_refute(self, trial: Trial) -> int | None:
        """How many more first rounds must miss to show that a trace lacks an input, whose work is
        done by an earlier round or by its undoing. Such a trace may well show another bug.

        None if there is no such doubt, or no trace with more inputs to go back to.
        """
        inputs, plain = set(trial.subsequence.inputs), self.first_rounds
        larger = next((it for it in plain.leads if inputs.issubset(it.subsequence.inputs)), None)
        if larger is None or not len(inputs) < larger.size.inputs <= self.effort.most_inputs_to_cut:
            return None
        rate = min(max(self.acceptance_by(plain).rate, _LEAST_RATE_TO_TELL), NEARLY_DEPENDABLE)
        misses = sum(len(each.attempts) for each in plain.kin(trial))
        return max(0, math.ceil(2 * DECIDED / -math.log(1 - rate)) - misses)

    def evidence_of(self, trial: Trial) -> Evidence:
        return self.all_rounds if trial.repeats else self.first_rounds

    def acceptance_of(self, trial: Trial) -> Acceptance:
        return self.acceptance_by(self.evidence_of(trial))

    @property
    def lead(self) -> Trial:
        """The shortened trace that the search builds on.

        Until some replay has reproduced the bug, it is the whole trace.
        """
        return self.acceptance.lead or self.evidence.trial(self.candidates.whole)

    @cached_property
    def peeler(self) -> Peeler:
        return Peeler(self.outline, self.pacing.last_timer_s, self.shrinks_topology)

    @property
    def anchor(self) -> Trial:
        """The first trace with the lead's inputs that did as well, and costs about as little.

        Cuts and remedies are built on this one. So they do not change, and are not tried anew, each
        time that the lead loses a few switches or timing constraints.
        """
        lead = self.lead
        as_cheap = (
            each
            for each in self.acceptance.equals
            if each.size.switches <= max(2 * lead.size.switches, _FEW_SWITCHES)
            and each.size.gaps_s <= 1.5 * lead.size.gaps_s + self.pacing.last_timer_s
            and each.ordering_count <= max(2 * lead.ordering_count, MANY_ORDERINGS)
        )
        return min(as_cheap, key=lambda each: each.first_hit_rank, default=lead)

    def most_rounds(self, candidate: Subsequence) -> int:
        """For how many rounds a search may play this shortened trace on one controller."""
        count = min(_MOST_ROUNDS, _MOST_INPUTS_IN_ROUNDS // (len(candidate.inputs) or 1))
        is_in_vain = self._replays_cut_short >= _TRIES_OF_A_SECOND_ROUND
        if count < 3 or not candidate.inputs or (is_in_vain and not self.has_had_a_second_round):
            return 1
        return count if can_repeat(self.candidates.lines_of(candidate).values()) else 1

    def groups_of(self, lead: Trial) -> InputGroups:
        is_noisy = self.acceptance.has_outdone_any or self.acceptance.rate < DEPENDABLE.bad
        groups = self._groups
        if groups is None or groups.lead is not lead or groups.is_noisy != is_noisy:
            groups = self._groups = InputGroups(lead, self.pacing, is_noisy)
        return groups

    def is_small_enough(self, trial: Trial) -> bool:
        """Whether this trace keeps its orderings as they are. Those of a strong fault belong
        together: each of them adds a little to the rate, and too little to measure.
        """
        added = set(trial.subsequence.added)
        is_strong = any(not added.isdisjoint(each.edges) for each in self.outline.rewrites)
        return trial.events <= (FEW_INPUTS if is_strong else self.effort.few_enough_events)

    def lengths_s(self, trial: Trial) -> tuple[float, float]:
        """Returns the mean length of this trace's replays that reproduced the bug, as two figures:
        as the search ran them, and as they would take with no idle time skipped.
        """
        attempts = (trial if trial.hits else self.first_rounds.trial(trial.subsequence)).attempts
        hits = [each for each in attempts if each.outcome == "reproduced"]
        return fmean(it.seconds for it in hits), fmean(it.seconds + it.skipped_s for it in hits)

    def is_dear(self, trial: Trial, lead: Trial) -> bool:
        """Whether one replay of `trial` takes longer than several of the best trace so far."""
        cost_s = self.pacing.cost_s
        return cost_s(trial.subsequence) > 2 * (cost_s(lead.subsequence) + self.pacing.empty_cost_s)
