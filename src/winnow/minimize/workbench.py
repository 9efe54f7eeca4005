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
from collections.abc import Iterator
from functools import cached_property, partial
from statistics import fmean

from msgspec.structs import replace

from winnow.minimize.candidates import MOST_INPUTS_OF_A_GUESS, Candidates
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import Pacing
from winnow.minimize.cutting.input_groups import InputGroups
from winnow.minimize.cutting.peeling import Peeler
from winnow.minimize.effort import effort_for
from winnow.minimize.entries import Ended, Entry, Started
from winnow.minimize.evidence.acceptance import LEAST_RATE, MANY_ORDERINGS, Acceptance
from winnow.minimize.evidence.explanations import RateExplanations, record_of
from winnow.minimize.evidence.ingredients import Ingredients
from winnow.minimize.evidence.rates import DECIDED, DEPENDABLE, rate_of
from winnow.minimize.evidence.repeating import RoundCosts, rounds_of_a_result
from winnow.minimize.evidence.sharing import Shared, shared_by_the_hits
from winnow.minimize.evidence.trials import FEW_INPUTS, MANY_SWITCHES, Evidence, Trial
from winnow.minimize.outline import Outline
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.scenarios.fairness import network_needed_by
from winnow.trace.scenarios.rounds import can_repeat

# A replay has at most so many rounds, and at most so many inputs in all of them together.
_MOST_ROUNDS, _MOST_INPUTS_IN_ROUNDS = 9, 120
# If so many replays could not go on to a second round, and none could, rounds are not asked for.
_TRIES_OF_A_SECOND_ROUND = 3
_LEAST_RATE_TO_TELL = 0.2  # from none at all, within the replays that one trace may have
FEW_EVENTS_TO_REPEAT = 9  # which leaves room for the repeat, and for what undoes a round
_FEW_SWITCHES = 20  # they add next to nothing to the cost of a replay


class Workbench:
    def __init__(self, outline: Outline, shrinks_topology: bool) -> None:
        switches, violation = len(outline.topology.switches), outline.original.violation
        # The configuration of a lab's router counts on all the others, such as a reflector.
        is_needed_whole = network_needed_by(violation) == "whole" or outline.is_of_a_lab
        self.shrinks_topology = shrinks_topology and switches > 1 and not is_needed_whole
        self.effort = effort_for(outline)
        self.outline = outline
        self.pacing = Pacing(outline)
        self._round_costs = RoundCosts()
        self.candidates = Candidates(outline)
        self.first_rounds = Evidence(self.candidates, SlipGuard(outline, self._staged))
        rounds_of = partial(rounds_of_a_result, self.first_rounds)
        self.all_rounds = Evidence(self.candidates, SlipGuard(outline, self._staged), rounds_of)
        self.guesses: Iterator[Subsequence] | None = None  # the first candidates, to be copied
        self.openings: list[Subsequence] | None = None  # those in the words of the trace's author
        self.known_triggers: tuple[tuple[str, ...], ...] = ()  # see passes/known.py
        self.ingredients = Ingredients(self.candidates)
        self._acceptances: dict[Evidence, Acceptance] = {}
        self._explanations: dict[bool, RateExplanations] = {}  # the latest, by whether rounds count
        self._groups: InputGroups | None = None
        self.has_had_a_second_round = False
        self.replays_cut_short = 0

    def _staged(self, scene: Subsequence) -> Subsequence:
        """Moves a short trace that is replayed as an experiment on to a small network.

        That has the switches which the failing frame crossed, since the harm is known to show
        there.
        """
        if self.shrinks_topology:
            scene = self.candidates.on_switches(scene, SwitchPicker.as_recorded)
        return self.candidates.tidied(replace(scene, seeds=self.candidates.whole.seeds))

    def record(self, entry: Entry) -> None:
        if isinstance(entry, Ended) and entry.attempt.outcome != "inconclusive":
            self._learn(self.first_rounds.played[entry.number], entry.attempt)
        replayed = self.first_rounds.running[entry.number] if isinstance(entry, Ended) else None
        self.first_rounds.record(entry)
        self.all_rounds.record(entry)
        if replayed:
            self.all_rounds.revise_rounds(replayed)
            self._give_up_seeds()
        if not isinstance(entry, Started) or entry.in_batch:
            self._forget_conclusions()

    def _give_up_seeds(self) -> None:
        """Seeds only help to shrink a trace, so they go once a short one has hit without them."""
        leads = (*self.first_rounds.leads, *self.all_rounds.leads)
        seeded = min((each.size.inputs for each in leads if each.size.seeds), default=None)
        fresh = min((each.size.inputs for each in leads if not each.size.seeds), default=math.inf)
        if seeded is not None and fresh <= max(seeded, FEW_INPUTS):
            self.first_rounds.set_seeded_aside()
            self.all_rounds.set_seeded_aside()

    @property
    def hit_traces(self) -> list[Trial]:
        """All the traces that have hit in any round, whether or not the search builds on them."""
        counts = self.first_rounds, self.all_rounds
        return [trial for each in counts for trial in (*each.leads, *each.seeded)]

    def was_only_lucky(self, trial: Trial) -> bool:
        """Whether the traces with these faults have had many replays, and have seldom hit."""
        kin = self.evidence_of(trial).kin(trial)
        hits, tries = sum(each.hits for each in kin), sum(each.tries for each in kin)
        return tries >= self.effort.tries_to_measure and hits < LEAST_RATE * tries

    def _learn(self, played: Subsequence, attempt: Attempt) -> None:
        self._round_costs.learn(played, attempt)
        if played.repeat == 1:
            self.pacing.learn(played, attempt)
        else:
            self.has_had_a_second_round |= attempt.rounds > 1
            self.replays_cut_short += attempt.rounds == 1 and attempt.violation is None

    def forgive(self) -> None:
        self.first_rounds.forgive()
        self.all_rounds.forgive()
        self._forget_conclusions()

    def _forget_conclusions(self) -> None:
        self._acceptances.clear()
        for name in ("evidence", "have_rounds_misled", "are_rounds_in_vain", "anchor", "shared"):
            vars(self).pop(name, None)

    @cached_property
    def evidence(self) -> Evidence:
        """The way of counting replays that the search goes by for now."""
        if not (self.all_rounds.leads and self.has_had_a_second_round) or self.have_rounds_misled:
            return self.first_rounds
        plain = self.acceptance_by(self.first_rounds)
        if not plain.lead.hits or plain.rate < self.effort.least_first_round_rate:
            return self.all_rounds
        # Only cheap replays can cut a long trace down in good time.
        is_long = plain.lead.size.inputs > self.all_rounds.leads[0].size.inputs + FEW_INPUTS
        return self.all_rounds if is_long and self.effort.are_starts_dear else self.first_rounds

    @cached_property
    def have_rounds_misled(self) -> bool:
        """Whether some trace has hit only because an earlier round did the work of an input. Any
        other trace may then do so too, and so the search goes by first rounds alone.
        """
        by_faults = {each.faults: each for each in self.all_rounds.leads}
        return any(self.first_rounds_to_refute(each) == 0 for each in by_faults.values())

    @property
    def acceptance(self) -> Acceptance:
        return self.acceptance_by(self.evidence)

    def acceptance_by(self, evidence: Evidence) -> Acceptance:
        if evidence not in self._acceptances:
            self._acceptances[evidence] = Acceptance(evidence, self._explain)
        return self._acceptances[evidence]

    def _explain(self, smallest: Trial) -> RateExplanations:
        """Most replays lack an input of the smallest trace, and so change no explanation."""
        first, inputs = self.first_rounds.trial(smallest.subsequence), smallest.inputs
        others = (it for it in self.first_rounds.trials.values() if it is not first and it.attempts)
        others = (each for each in others if each not in self.first_rounds.seeded)
        telling = (each for each in others if each.hits or inputs <= each.inputs)
        records = [record_of(each, smallest) for each in (first, *telling)]
        if len(inputs) > FEW_INPUTS and not any(each.misses for each in records):
            del records[1:]  # nothing needs explaining, and a table of long traces is slow to weigh
        latest = self._explanations.get(smallest.repeats)
        if latest is None or latest.records != records:
            latest = self._explanations[smallest.repeats] = RateExplanations(
                self.ingredients, records
            )
        return latest

    def first_rounds_to_refute(self, trial: Trial) -> int | None:
        """How many more first rounds must miss to show that a trace lacks an input, whose work is
        done by an earlier round or by its undoing. Such a trace may well show another bug.

        None if there is no such doubt, or no trace with more inputs to go back to.
        """
        plain = self.first_rounds
        larger = next((each for each in plain.leads if trial.inputs <= each.inputs), None)
        if larger is None or larger.size.inputs > self.effort.most_inputs_to_cut:
            return None
        if any(each.inputs <= trial.inputs for each in plain.leads):
            return None
        kin = plain.kin(trial)
        hits, misses = sum(it.later_hits for it in kin), sum(it.later_misses for it in kin)
        rate = max((hits + 0.5) / (hits + misses + 2), _LEAST_RATE_TO_TELL)
        first_misses = sum(len(each.attempts) for each in kin)
        return max(0, math.ceil(2 * DECIDED / -math.log(1 - rate)) - first_misses)

    @property
    def least_chance_of_a_remedy(self) -> float:
        """The more often a trace hits as it is, the more replays it takes to see a remedy miss."""
        rate = self.acceptance.rate_of_a_round(self.acceptance.smallest)
        return self.effort.least_worth_of_a_remedy / (1 - rate)

    def evidence_of(self, trial: Trial) -> Evidence:
        return self.all_rounds if trial.repeats else self.first_rounds

    def acceptance_of(self, trial: Trial) -> Acceptance:
        return self.acceptance_by(self.evidence_of(trial))

    @property
    def lead(self) -> Trial:
        """The shortened trace that the search builds on.

        Until some replay has reproduced the bug, it is the whole trace.
        """
        return self.acceptance.lead if self.evidence.leads else self.evidence.whole

    @cached_property
    def peeler(self) -> Peeler:
        return Peeler(self.outline, self.pacing.last_timer_s, self.shrinks_topology)

    @cached_property
    def faults(self) -> dict[tuple[int, ...], list[int]]:
        """Each recorded failure with its recovery, and the numbers of those as ingredients."""
        groups = InputGroups(self.first_rounds.whole, self.pacing, is_noisy=False)
        pairs = groups.grouped_by(lambda each: each.number)
        return {pair: self.ingredients.of_inputs(pair) for pair in pairs}

    @cached_property
    def anchor(self) -> Trial:
        """The first trace with the lead's inputs that did as well, and costs about as little.

        Cuts and remedies are built on this one. So they do not change, and are not tried anew, each
        time that the lead loses a few switches or timing constraints.
        """
        lead, acceptance = self.lead, self.acceptance
        as_cheap = (
            each
            for each in (acceptance.forms if acceptance.is_shaky else acceptance.family)
            if each.size.switches <= max(2 * lead.size.switches, _FEW_SWITCHES)
            and each.size.gaps_s <= 1.5 * lead.size.gaps_s + self.pacing.last_timer_s
            and each.ordering_count <= max(2 * lead.ordering_count, MANY_ORDERINGS)
        )
        least_rate = 0.7 * acceptance.rate_of_a_round(lead)
        in_order = sorted(as_cheap, key=lambda each: each.first_hit_rank)
        return next((it for it in in_order if acceptance.rate_of_a_round(it) >= least_rate), lead)

    @property
    def is_spotless(self) -> bool:
        """Whether no trace has both hit and missed, so that one replay may answer a question."""
        return not any(each.misses for each in self.evidence.leads)

    @cached_property
    def shared(self) -> Shared:
        return shared_by_the_hits(self.evidence, self.lead, self.acceptance.helpers)

    @cached_property
    def are_rounds_in_vain(self) -> bool:
        """Whether later rounds are no further chance to hit: they cannot be played, or the bug
        hangs on a choice that the controller makes as it starts.
        """
        if not self.has_had_a_second_round:
            return self.replays_cut_short >= _TRIES_OF_A_SECOND_ROUND
        repeated = (self.all_rounds.trials.get(it.subsequence) for it in self.first_rounds.leads)
        later = [it for each in repeated if each for it in each.attempts if it.rounds > 1]
        hits = sum(each.outcome == "reproduced" for each in later)
        long_misses = sum(each.rounds >= _MOST_ROUNDS and not each.violation for each in later)
        rounds = sum(each.rounds - 1 for each in later)
        return long_misses > 1 and 6 * (hits + 1) < rounds * rate_of(self.first_rounds.leads)

    def most_rounds(self, candidate: Subsequence) -> int:
        """For how many rounds a search may play this shortened trace on one controller."""
        count = min(_MOST_ROUNDS, _MOST_INPUTS_IN_ROUNDS // (len(candidate.inputs) or 1))
        if count < 3 or not candidate.inputs or self.are_rounds_in_vain:
            return 1
        return count if can_repeat(self.candidates.lines_of(candidate).values()) else 1

    def rounds_of_a_question(self, candidate: Subsequence, least: int = 1) -> int:
        """The same, for a replay that may as well start afresh if rounds are slow."""
        most = self.most_rounds(candidate)
        if not self.effort.are_starts_dear:
            return most
        return min(most, max(least, self._round_costs.worth_a_start(candidate)))

    def groups_of(self, lead: Trial) -> InputGroups:
        is_noisy = bool(self.acceptance.helpers) or self.acceptance.rate < DEPENDABLE.bad
        groups = self._groups
        if groups is None or groups.lead is not lead or groups.is_noisy != is_noisy:
            groups = self._groups = InputGroups(lead, self.pacing, is_noisy)
        return groups

    def is_small_enough(self, trial: Trial) -> bool:
        """Whether this trace keeps its orderings as they are. Those of a strong fault belong
        together: each of them adds a little to the rate, and too little to measure. And a bug that
        seldom comes cannot afford to lose one.
        """
        added = set(trial.subsequence.added)
        is_strong = any(not added.isdisjoint(each.edges) for each in self.outline.rewrites)
        is_strong |= bool(trial.subsequence.extras) and self.effort.are_starts_dear
        most_events = FEW_EVENTS_TO_REPEAT if trial.repeats else self.effort.few_enough_events
        return trial.events <= (FEW_INPUTS if is_strong else most_events)

    def lengths_s(self, trial: Trial) -> tuple[float, float]:
        """Returns the mean length of this trace's replays that reproduced the bug, as two figures:
        as the search ran them, and as they would take with no idle time skipped.
        """
        attempts = (trial if trial.hits else self.first_rounds.trial(trial.subsequence)).attempts
        # A batch goes on to its verdict even if the hits that earned it have been taken back.
        hits = [each for each in attempts if each.outcome == "reproduced"] or attempts
        return fmean(it.seconds for it in hits), fmean(it.seconds + it.skipped_s for it in hits)

    def is_overtaken(self, number: int, trial: Trial) -> bool:
        """Whether a running replay takes longer than several of the best trace so far, or is a
        guess or a cut that has been made stale by the hits which have come since it started.
        """
        lead, size, cost_s = self.lead, trial.size, self.pacing.cost_s
        ran_s, hits = self.first_rounds.since_start_of(number)
        if hits and trial.kind in ("guesses", "cuts") and not trial.hits:
            hit_s = lead.first_hit.seconds
            if lead.size.switches <= MANY_SWITCHES < size.switches and ran_s > 2 * hit_s:
                return True
            # Without the inputs that those hits did without, it would end sooner if it began again.
            needless = size.inputs - len(trial.inputs.intersection(*(it.inputs for it in hits)))
            is_long = size.inputs > MOST_INPUTS_OF_A_GUESS and 3 * needless > size.inputs
            if is_long and needless * hit_s > lead.size.inputs * ran_s:
                return True
        return cost_s(trial.subsequence) > 2 * (cost_s(lead.subsequence) + self.pacing.empty_cost_s)
