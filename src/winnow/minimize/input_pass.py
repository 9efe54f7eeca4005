"""Shrinks the inputs until no single one can go.

The lead is the smallest candidate that has hit. Failures are cut with their recoveries first, then
inputs one by one. What is left is then checked directly, since beliefs can be wrong: every single
input, and every pair, is left out until it has missed often enough for this bug's rate.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum

from winnow.minimize.agenda import Agenda
from winnow.minimize.cutting import Cutting, Part
from winnow.minimize.evidence import Evidence, Standard, Trial, measured_rate
from winnow.minimize.pacing import (
    Timeline,
    longest_gap_s,
    with_gaps_capped,
    with_latest_gaps,
    with_time_at_the_end,
)
from winnow.replay.attempt import Subsequence

_OPENING_SIZES = (3, 6, 10, 16, 26)
# The whole trace is the dearest replay, so it waits until so many guesses have been tried.
_GUESSES_BEFORE_WHOLE = 12
_WHOLE_TRIES = 8
_TRIES_PAST_ANOTHER_BUG = 150
# So many inputs of any lead are expected to be needed for no reason that a guess can see.
_UNFORESEEN_INPUTS = 0.7
# One cut in so many keeps the lead's pace, in case the bug needs time.
_PACED_EVERY, _PACED_EVERY_WHILE_GUESSING = 12, 4
# Such cuts get this much time at first, and twice as much each time that so many have missed.
_FIRST_PACE_S, _MISSES_FOR_EACH_PACE = 4.0, 6
_SHORT_LEAD_S = 20.0  # its cuts get all the time that it takes
_GAP_CAPS_S = (0.25, 0.5, 1.0, 2.0, 4.0, 8.0, 16.0)

# A lead that has never missed in so many tries is taken to be dependable.
_CLEAN_TRIES = 6
# Weighing rates is dear, so it stops after so many replays, with the lead that it has.
_MOST_STRICT_REPLAYS = 700


@dataclass(frozen=True)
class _Contrast:
    """Records of a lead and of a larger control that one and the same rate would seldom give."""

    lead_misses: int
    lead_tries: int
    control_hits: int
    control_misses: int

    def fits_lead(self, lead: Trial) -> bool:
        return lead.misses >= self.lead_misses * max(1.0, lead.tries / self.lead_tries)

    def fits_control(self, control: Trial) -> bool:
        allowed_misses = self.control_misses * control.hits / self.control_hits
        return control.hits >= self.control_hits and control.misses <= allowed_misses


_SLIGHT, _DEEP = _Contrast(3, 11, 22, 1), _Contrast(9, 16, 12, 4)


class Stage(Enum):
    GUESSING = "looking for a first hit"
    CUTTING = "shrinking the inputs"
    CHECKING = "checking each input"
    DONE = "done"
    HOPELESS = "does not come back"


class InputPass:
    """One look at the evidence. Nothing is carried from one look to the next."""

    def __init__(self, timeline: Timeline, evidence: Evidence) -> None:
        self._inputs = timeline.inputs
        self._timeline = timeline
        self._evidence = evidence
        self.leads = sorted((trial for trial in evidence.input_trials if trial.hits), key=_size)
        strict = self._strict_standard()
        self._is_strict = strict is not None
        trusted = (lead for lead in self.leads if strict is None or strict.trusts(lead))
        self.lead = next(trusted, None) or evidence.trial(Subsequence(tuple(self._inputs)))
        self._is_paced = bool(self.lead.gaps_s) and self._without_gaps().misses > 0
        self._tries = sum(trial.tries for trial in evidence.input_trials)
        self.has_given_up = self._is_strict and self._tries >= _MOST_STRICT_REPLAYS
        self._pace_s = self._time_to_allow_s()
        self._standard = strict or Standard(self._rate_so_far(), strict=False)

    def ask(self, agenda: Agenda) -> Stage:
        if not self.lead.hits:
            return self._ask_for_first_hit(agenda)
        if self.has_given_up:
            return Stage.DONE
        is_open = self._ask_for_shorter_gaps(agenda)
        if self._ask_for_cuts(agenda):
            return Stage.CUTTING
        is_open |= self._ask_how_dependable(agenda)
        is_open |= self._ask_for_checks(agenda)
        return Stage.CHECKING if is_open else Stage.DONE

    def _ask_for_first_hit(self, agenda: Agenda) -> Stage:
        whole = self.lead
        has_failed = whole.misses >= _WHOLE_TRIES or whole.is_spent
        detour = self._detour()
        if has_failed and (detour is whole or self._tries >= _TRIES_PAST_ANOTHER_BUG):
            return Stage.HOPELESS
        is_open = bool(whole.misses) and agenda.want(detour, 2)
        for kept in self._opening_guesses():
            agenda.want(self._trial_of(kept, is_paced=False), 1)
        if len(self._evidence.input_trials) >= _GUESSES_BEFORE_WHOLE:
            agenda.want(whole, min(_WHOLE_TRIES, 3 * whole.misses + 1))
        is_open |= self._ask_for_cuts(agenda) or agenda.want(whole, _WHOLE_TRIES)
        return Stage.GUESSING if is_open else Stage.HOPELESS

    def _detour(self) -> Trial:
        """The whole trace, less the bursts at which another violation has cut a replay short."""
        strayed = (self._inputs.get(number) for number in self._evidence.strayed_after)
        bursts = {each.burst for each in strayed if each is not None}
        bursts.discard(max((each.burst for each in self._inputs.values()), default=0))
        if not bursts:
            return self.lead
        clear = (pair for pair in self._pairs() if self._inputs[min(pair)].burst not in bursts)
        return self._trial_of(frozenset[int]().union(*clear), is_paced=False)

    def _opening_guesses(self) -> Iterator[frozenset[int]]:
        """The few most suspect faults. If the clues are good, no long replay is ever needed."""
        ranked = sorted(self._pairs(), key=lambda pair: -self._prior(pair, unforeseen=0.0))
        for count in _OPENING_SIZES:
            if 2 * count <= len(ranked):
                yield frozenset[int]().union(*ranked[:count])

    def _ask_for_cuts(self, agenda: Agenda) -> bool:
        trials = self._evidence.input_trials
        pairs = self._pairs()
        if not self._is_paced and not agenda.is_full:
            every = _PACED_EVERY if self.lead.hits else _PACED_EVERY_WHILE_GUESSING
            due = (len(trials) + agenda.free_slots) // every
            lacking = due - sum(bool(trial.gaps_s) for trial in trials)
            if lacking > 0:
                self._cutting(pairs, is_paced=True).ask(agenda, most=lacking)
        if self._cutting(pairs, self._is_paced).ask(agenda):
            return True
        singles = self._singles()
        return len(singles) > len(pairs) and self._cutting(singles, self._is_paced).ask(agenda)

    def _ask_for_checks(self, agenda: Agenda) -> bool:
        standard = self._standard
        if not self._is_strict:
            standard = Standard(measured_rate([self.lead], least=0.4, most=0.9), strict=False)
        is_open = False
        for group in dict.fromkeys([*self._singles(), *self._pairs()]):
            kept = self.lead.inputs - group
            trial = self._trial_of(kept, self._is_paced)
            is_open |= agenda.want(trial, standard.tries_to_rule_out(trial))
            if len(group) == 1 and not self._is_paced:
                # It may be filler that does nothing but take time, where it is or before the end.
                paced = self._trial_of(kept, is_paced=True)
                for each in (paced.subsequence, Subsequence(tuple(sorted(kept)))):
                    patient = self._timeline.with_its_last_timers(each)
                    is_open |= agenda.want(self._evidence.trial(patient), 1)
        return is_open

    def _ask_for_shorter_gaps(self, agenda: Agenda) -> bool:
        if not self.lead.gaps_s:
            return False
        is_open = agenda.want(self._without_gaps(), 2)
        if not self._is_paced:
            return is_open
        too_hurried = (
            longest_gap_s(trial.subsequence)
            for trial in self._evidence.input_trials
            if trial.misses and not trial.hits and trial.inputs >= self.lead.inputs
            if trial.gaps_s < self.lead.gaps_s
        )
        too_short_s = max(too_hurried, default=0.0)
        for cap_s in _GAP_CAPS_S:
            if too_short_s < cap_s < 0.7 * longest_gap_s(self.lead.subsequence):
                capped = with_gaps_capped(self.lead.subsequence, cap_s)
                is_open |= agenda.want(self._evidence.trial(capped), 1)
        return is_open

    def _ask_how_dependable(self, agenda: Agenda) -> bool:
        """A lead that misses may have lost an input that helps, or the bug may be flaky."""
        lead = self.lead
        if self._is_strict:
            return False
        tries = _SLIGHT.lead_tries if lead.misses else _CLEAN_TRIES
        if agenda.want(lead, _DEEP.lead_tries if lead.misses > lead.hits else tries):
            return True
        contrast = next((each for each in (_DEEP, _SLIGHT) if each.fits_lead(lead)), None)
        if contrast is None:
            return False
        # The replay may be ending just as a timer is about to fire.
        patient = with_time_at_the_end(lead.subsequence, self._timeline.last_timer_s)
        controls = [(self._evidence.trial(patient), 3), (self._control(), 8)]
        return any(
            agenda.want(each, min(each.tries + at_once, contrast.control_hits + each.misses))
            for each, at_once in controls
            if each is not lead and each.misses <= contrast.control_misses
        )

    def _control(self) -> Trial:
        """A larger candidate that is likely to hold whatever helped, and is not too dear."""
        most_s = 0.8 * self.most_worthwhile_s()
        affordable = (
            lead
            for lead in reversed(self.leads)
            if self._timeline.cost_s(lead.subsequence) <= most_s and lead.verdict is None
        )
        larger = next(affordable, self.lead)
        if larger.gaps_s:
            return larger
        bursts = {self._inputs[number].burst for number in self.lead.inputs}
        mates = (each.number for each in self._inputs.values() if each.burst in bursts)
        return self._trial_of(larger.inputs.union(mates), is_paced=False)

    def most_worthwhile_s(self) -> float:
        """A replay that costs more than this has been overtaken."""
        return 2 * self._timeline.cost_s(self.lead.subsequence) + 2 * self._timeline.empty_cost_s

    def _strict_standard(self) -> Standard | None:
        """Once a lead has proved weaker than a larger one, a single hit is no longer enough."""
        for contrast in (_SLIGHT, _DEEP):
            weak = next(filter(contrast.fits_lead, self.leads), None)
            steady = list(filter(contrast.fits_control, self.leads))
            if weak is not None and steady and _size(steady[-1]) > _size(weak):
                return Standard(measured_rate(steady, least=0.75, most=0.95), strict=True)
        return None

    def _rate_so_far(self) -> float:
        complete = (
            trial for trial in self._bearing_on(self._is_paced) if trial.inputs >= self.lead.inputs
        )
        return measured_rate(complete, least=0.5, most=0.9)

    def _time_to_allow_s(self) -> float:
        """The most that the gaps of a paced cut may add up to."""
        is_short = self._timeline.cost_s(self.lead.subsequence) <= _SHORT_LEAD_S
        if self.lead.gaps_s or (self.lead.hits and is_short):
            return math.inf
        paced = (trial for trial in self._evidence.input_trials if trial.gaps_s >= _FIRST_PACE_S)
        misses = sum(trial.misses for trial in paced)
        return _FIRST_PACE_S * 2.0 ** min(10, misses // _MISSES_FOR_EACH_PACE)

    def _bearing_on(self, is_paced: bool) -> Iterator[Trial]:
        """A miss in a hurry says nothing of what would happen with more time."""
        least_s = 0.0
        if is_paced:
            least_s = max(0.01, 0.8 * self.lead.gaps_s)
        if is_paced and not self.lead.hits:
            least_s = 0.8 * min(self._pace_s, self._timeline.end_s)
        for trial in self._evidence.input_trials:
            if trial.hits or trial.gaps_s >= least_s:
                yield trial

    def _cutting(self, groups: list[frozenset[int]], is_paced: bool) -> Cutting[int]:
        unforeseen = _UNFORESEEN_INPUTS / max(1, len(groups))
        return Cutting(
            parts=[Part(group, self._prior(group, unforeseen)) for group in groups],
            trials=[(trial.inputs, trial) for trial in self._bearing_on(is_paced)],
            standard=self._standard,
            trial_of=lambda kept: self._trial_of(kept, is_paced),
            part_cost=self._part_cost(groups),
        )

    def _part_cost(self, groups: list[frozenset[int]]) -> float:
        inputs_each = len(self.lead.inputs) / max(1, len(groups))
        return inputs_each * self._timeline.input_cost_s / self._timeline.empty_cost_s

    def _prior(self, group: frozenset[int], unforeseen: float) -> float:
        members = [self._inputs[number] for number in group]
        if not any(member.had_effect for member in members):
            return 0.05 * unforeseen
        return min(0.6, unforeseen + max(member.suspicion for member in members))

    def _trial_of(self, kept: frozenset[int], is_paced: bool) -> Trial:
        if is_paced:
            paced = self._timeline.at_same_pace(self.lead.subsequence, kept)
            return self._evidence.trial(with_latest_gaps(paced, self._pace_s))
        return self._evidence.trial(Subsequence(tuple(sorted(kept))))

    def _without_gaps(self) -> Trial:
        return self._trial_of(self.lead.inputs, is_paced=False)

    def _singles(self) -> list[frozenset[int]]:
        return [frozenset([number]) for number in self.lead.subsequence.inputs]

    def _pairs(self) -> list[frozenset[int]]:
        """Each failure with its recovery: a fault that is left in force can hide the bug."""
        groups: dict[int, list[int]] = {}
        for number in self.lead.subsequence.inputs:
            failure = self._inputs[number].failure
            first = failure if failure is not None and failure in groups else number
            groups.setdefault(first, []).append(number)
        return [frozenset(group) for group in groups.values()]


def _size(trial: Trial) -> tuple[int, float]:
    return len(trial.inputs), trial.gaps_s
