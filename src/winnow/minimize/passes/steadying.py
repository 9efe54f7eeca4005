"""Makes a lead dependable before any more is cut from it.

A miss of a cut means nothing if the lead itself misses, so the lead is replayed beside its cuts.
If it proves shaky, there are three remedies, in this order:

1. Add orderings: those that held in its hits and not in its misses, or more time at its end.
2. Go back: a larger lead may have had an input that helped. If it proves a better rate, that is
   the new floor, and `evidence/leads.py` passes the shaky lead over.
3. If neither helps, the controller decides by chance. The lead stays, and its rate is stated.
"""

import math
from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.leads import TRIES_TO_MEASURE, Lead
from winnow.minimize.evidence.rates import (
    DEPENDABLE,
    is_beyond_luck,
    measured_rate,
    proven_rate,
    tries_to_be_beyond_luck,
)
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.passes.workbench import Workbench
from winnow.replay.attempt import Subsequence
from winnow.replay.graph import END, sorted_edges

# A larger lead that is shaky is cut first. Its noise is the likeliest reason for its misses, and
# among its many events too many orders would tell its hits from its misses by chance.
_MOST_INPUTS_TO_STEADY_FIRST = 12
# The lead is replayed once for so many misses of later candidates.
_MISSES_FOR_EACH_CONTROL = 3
# Replays of candidates with added orderings: for one set of faults, and for all together.
_MOST_FOR_ONE_REPAIR, _MOST_FOR_ALL_REPAIRS = 30, 70
_ADDED_AT_ONCE = (1, 3)
# Most remedies do nothing, and so many replays show that. One that survives them gets all the
# rest of its proof at once.
_FIRST_TRIES = 4
# A larger lead is replayed for as long as it looks this much better.
_MOST_TRIES_OF_LARGER, _CLEARLY_BETTER = 18, 0.15
# Below this, the lead would most likely fail its batch.
_RATE_TO_SPARE_NO_COST = 0.5
_SHAKY_TO_LOSE_HOPE = 8
_OPENING_TRIALS = 5


class Steadying:
    def __init__(self, bench: Workbench, lead: Lead) -> None:
        self._bench = bench
        self._lead = lead.trial
        self._strict = lead.floor if lead.is_strict else None
        self._shaky = [each for each in bench.evidence.leads if DEPENDABLE.rules_out(each)]

    @property
    def is_first_trouble(self) -> bool:
        """If the remedies did nothing for one lead, the next must wait until it is the last."""
        small = (each for each in self._shaky if each.size.inputs <= _MOST_INPUTS_TO_STEADY_FIRST)
        is_small = self._lead.size.inputs <= _MOST_INPUTS_TO_STEADY_FIRST
        return is_small and len({each.faults for each in small}) <= 1

    @property
    def has_only_failed(self) -> bool:
        """Many leads have been tried, and together they hit too seldom to pass a batch."""
        leads = self._bench.evidence.leads
        hits, misses = sum(each.hits - 1 for each in leads), sum(each.misses for each in leads)
        has_none_better = max(map(proven_rate, leads)) < _RATE_TO_SPARE_NO_COST
        return len(self._shaky) >= _SHAKY_TO_LOSE_HOPE and 2 * hits < misses and has_none_better

    def ask_for_proof(self, agenda: Agenda) -> bool:
        """Once something as small has proved shaky, a lead needs a few hits to be built on."""
        lead = self._lead
        if strict := self._strict:
            # The same inputs, rewritten or on fewer switches. The cuts see to the rest.
            leads = self._bench.evidence.leads
            alike = (each for each in leads if each.inputs == lead.inputs and each.size < lead.size)
            hopeful = next((each for each in alike if not strict.rules_out(each)), None)
            return hopeful is not None and agenda.want(hopeful, strict.tries_to_trust(hopeful))
        if lead in self._shaky or all(each.size[:2] > lead.size[:2] for each in self._shaky):
            return False
        # A random bug has many remedies tried on it, and one of them is apt to be lucky.
        kin = [each for each in self._bench.evidence.leads if each.faults == lead.faults]
        is_remedy = any(each.size < lead.size for each in kin if each in self._shaky)
        if is_remedy and not any(map(is_beyond_luck, kin)):
            others = [each for each in kin if each not in self._shaky and each.size > lead.size]
            is_open = [agenda.want(each, _tries_to_prove(each)) for each in (lead, *others)]
            return is_open[0]
        return agenda.want(lead, DEPENDABLE.tries_to_build_on(lead))

    def ask_for_control(self, agenda: Agenda) -> bool:
        """These replays are not wasted: the last lead needs them anyway."""
        lead, evidence = self._lead, self._bench.evidence
        if lead.size.inputs > FEW_INPUTS or lead in self._shaky:
            return False
        if lead.misses:
            return agenda.want(lead, min(lead.tries + 4, DEPENDABLE.tries_to_build_on(lead)))
        misses = sum(each.misses for each in evidence.input_trials if each.rank > lead.rank)
        tries = 1 + misses // _MISSES_FOR_EACH_CONTROL
        return agenda.want(lead, min(tries, DEPENDABLE.tries_to_build_on(lead)))

    def ask_for_guesses_again(self, agenda: Agenda) -> None:
        """Once the lead has missed, so does the one miss of a smaller guess mean little, and so
        does its own hit without orderings."""
        lead = self._lead
        if lead.misses and not lead.size.is_ordered:
            ordered = self._bench.trial(replace(lead.subsequence, orderings=None))
            agenda.want(ordered, _FIRST_TRIES)
        if lead.misses and not any(map(DEPENDABLE.trusts, self._bench.evidence.leads)):
            guesses = self._bench.evidence.input_trials[:_OPENING_TRIALS]
            for guess in sorted(guesses, key=lambda each: each.size):
                if guess.size.inputs <= 0.8 * lead.size.inputs and not guess.hits:
                    agenda.want(guess, min(1 + lead.misses, _FIRST_TRIES))

    def ask_for_remedies(self, agenda: Agenda) -> bool:
        is_open = self._ask_for_repairs(agenda)
        if self._lead not in self._shaky:
            return is_open
        is_open |= agenda.want(self._lead, TRIES_TO_MEASURE)
        for larger in self._larger_leads():
            is_open |= self._ask_whether_better(larger, agenda)
        return is_open

    def _ask_for_repairs(self, agenda: Agenda) -> bool:
        """For the smallest faults that have hit, and never dependably."""
        by_faults: dict[tuple[int, int], list[Trial]] = defaultdict(list)
        for each in self._shaky:
            if each.size.inputs <= FEW_INPUTS:
                by_faults[each.faults] = []
        for each in self._bench.evidence.input_trials if by_faults else ():
            if each.faults in by_faults:
                by_faults[each.faults].append(each)
        has_budget = sum(map(_tries_of_repairs, by_faults.values())) < _MOST_FOR_ALL_REPAIRS
        for alike in by_faults.values():
            leads = [each for each in alike if each.hits]
            best = max(leads, key=lambda each: (each.size.is_ordered, measured_rate([each])))
            is_wanted = best.size[:2] <= self._lead.size[:2] and set(leads) <= set(self._shaky)
            is_wanted &= has_budget or best.faults == self._lead.faults
            if is_wanted and _tries_of_repairs(alike) < _MOST_FOR_ONE_REPAIR:
                repairs = map(self._bench.trial, self._repairs(best, alike))
                is_open = [agenda.want(repair, 1) for repair in repairs]
                # More hits and misses make for better proposals.
                if any(is_open) or (best is self._lead and agenda.want(best, TRIES_TO_MEASURE)):
                    return True
        return False

    def _repairs(self, best: Trial, alike: list[Trial]) -> Iterator[Subsequence]:
        candidate = best.subsequence
        if not best.size.is_ordered:
            yield replace(candidate, orderings=None)
        of_hit, proposals = self._bench.lessons_of(alike)
        proposals = [each for each in proposals if each not in candidate.added]
        for count in _ADDED_AT_ONCE if proposals else ():
            added = sorted_edges([*candidate.added, *proposals[:count]])
            yield replace(candidate, added=added)
        if of_hit:
            yield replace(candidate, orderings=(), added=of_hit)
        # The replay may be ending just as a timer is about to fire.
        yield with_time_at_the_end(candidate, self._bench.timeline.last_timer_s)
        # Or a gap may be so long that a timer now and then fires before the next input.
        if any(gap.before != END for gap in candidate.gaps):
            yield self._bench.timeline.with_all_time_at_the_end(candidate)

    def _larger_leads(self) -> list[Trial]:
        """The next larger one, and the largest that is not too dear, with all of its bursts."""
        bench, lead = self._bench, self._lead
        is_desperate = bench.evidence.flaky or measured_rate([lead]) < _RATE_TO_SPARE_NO_COST
        most_s = math.inf if is_desperate else 0.8 * bench.most_worthwhile_s(lead)
        larger = [
            each
            for each in bench.evidence.leads
            if each.size[:2] > lead.size[:2] and bench.timeline.cost_s(each.subsequence) <= most_s
        ]
        largest = larger[-1] if larger else lead
        if not largest.size.gaps_s:
            bursts = bench.facts.groups_of(lead.subsequence.inputs).with_their_bursts
            padded = Subsequence((largest.inputs | bursts).sorted())
            largest = bench.trial(bench.candidates.tidied(padded))
        return [each for each in dict.fromkeys([*larger[:1], largest]) if each is not lead]

    def _ask_whether_better(self, larger: Trial, agenda: Agenda) -> bool:
        rate = (larger.hits + 1) / (larger.tries + 1)
        if is_beyond_luck(larger) or rate < measured_rate([self._lead]) + _CLEARLY_BETTER:
            return False
        return agenda.want(larger, min(_tries_to_prove(larger), _MOST_TRIES_OF_LARGER))


def _tries_to_prove(trial: Trial) -> int:
    return _FIRST_TRIES if trial.tries < _FIRST_TRIES else tries_to_be_beyond_luck(trial)


def _tries_of_repairs(trials: list[Trial]) -> int:
    return sum(each.tries for each in trials if each.size.added)
