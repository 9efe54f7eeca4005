"""Shrinks the inputs until no single one can go.

The lead is the smallest candidate that has hit. Failures are cut with their recoveries first, then
inputs one by one. What is left is then checked directly, since beliefs can be wrong: every single
input, and every pair, is left out until it has missed often enough for this bug's rate.
"""

import math
from dataclasses import dataclass
from enum import Enum
from typing import NamedTuple

from winnow.minimize.agenda import Agenda
from winnow.minimize.bits import Bits
from winnow.minimize.cutting import Cutting
from winnow.minimize.evidence import Evidence, Standard, Trial, measured_rate
from winnow.minimize.pacing import longest_gap_s, with_gaps_capped, with_time_at_the_end
from winnow.minimize.parts import Clues, Parts

# The whole trace is the dearest replay, so it waits until so many guesses have been tried.
_GUESSES_BEFORE_WHOLE = 12
_WHOLE_TRIES = 8
_TRIES_PAST_ANOTHER_BUG = 150
# With so few, single inputs are cut on any slots that the last cuts of pairs leave free.
_FEW_INPUTS = 32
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

    def fits_control(self, control: Trial, part_of_the_hits: float = 1.0) -> bool:
        allowed_misses = self.control_misses * control.hits / self.control_hits
        has_enough = control.hits >= part_of_the_hits * self.control_hits
        return has_enough and control.misses <= allowed_misses


_SLIGHT, _DEEP = _Contrast(3, 11, 22, 1), _Contrast(9, 16, 12, 4)
_HITS_TO_CLEAR = 2 / 3  # of those that a control needs


class _Grounds(NamedTuple):
    """All that can change whether the pass is done. Other passes' trials bear on the last two."""

    input_changes: int
    input_cost_s: float
    strict: Standard | None


class Stage(Enum):
    GUESSING = "looking for a first hit"
    CUTTING = "shrinking the inputs"
    CHECKING = "checking each input"
    DONE = "done"
    HOPELESS = "does not come back"


class InputPass:
    """One look at the evidence. It serves for another only while it `is_still_done`."""

    def __init__(self, clues: Clues, evidence: Evidence) -> None:
        self._inputs = clues.timeline.inputs
        self._timeline = clues.timeline
        self._evidence = evidence
        self.leads = evidence.leads
        strict = self._strict_standard()
        self._is_strict = strict is not None
        trusted = (lead for lead in self.leads if strict is None or strict.trusts(lead))
        self.lead = next(trusted, None) or evidence.trial(clues.whole)
        self._parts = clues.of_lead(self.lead.subsequence)
        self._is_paced = bool(self.lead.gaps_s) and self._without_gaps().misses > 0
        self._tries = evidence.input_tries
        self.has_given_up = self._is_strict and self._tries >= _MOST_STRICT_REPLAYS
        self._pace_s = self._time_to_allow_s()
        self._standard = strict or Standard(self._rate_so_far(), strict=False)
        self._done_on: _Grounds | None = None

    @property
    def is_still_done(self) -> bool:
        """Half of all plans come after this pass, and would only weigh the same trials again."""
        return self._done_on is not None and self._done_on == self._grounds()

    def ask(self, agenda: Agenda) -> Stage:
        if not self.lead.hits:
            return self._ask_for_first_hit(agenda)
        if self.has_given_up:
            return Stage.DONE
        if self._done_on is not None:
            self._ask_for_paced_cuts(agenda)
            return Stage.DONE
        is_open = self._ask_for_shorter_gaps(agenda)
        if self._ask_for_cuts(agenda):
            return Stage.CUTTING
        is_open |= self._ask_how_dependable(agenda)
        is_open |= self._ask_for_checks(agenda)
        if is_open:
            return Stage.CHECKING
        self._done_on = self._grounds()
        return Stage.DONE

    def _grounds(self) -> _Grounds:
        changes = self._evidence.input_changes
        return _Grounds(changes, self._timeline.input_cost_s, self._strict_standard())

    def _ask_for_first_hit(self, agenda: Agenda) -> Stage:
        whole = self.lead
        has_failed = whole.misses >= _WHOLE_TRIES or whole.is_spent
        detour = self._detour()
        if has_failed and (detour is whole or self._tries >= _TRIES_PAST_ANOTHER_BUG):
            return Stage.HOPELESS
        is_open = bool(whole.misses) and agenda.want(detour, 2)
        for guess in self._parts.opening_guesses:
            agenda.want(self._evidence.trial(guess), 1)
        if len(self._evidence.input_trials) >= _GUESSES_BEFORE_WHOLE:
            agenda.want(whole, min(_WHOLE_TRIES, 3 * whole.misses + 1))
        is_open |= self._ask_for_cuts(agenda) or agenda.want(whole, _WHOLE_TRIES)
        return Stage.GUESSING if is_open else Stage.HOPELESS

    def _detour(self) -> Trial:
        """The whole trace, less the bursts at which another violation has cut a replay short."""
        if not self._evidence.strayed_after:
            return self.lead
        strayed = (self._inputs.get(number) for number in self._evidence.strayed_after)
        bursts = {each.burst for each in strayed if each is not None}
        bursts.discard(max((each.burst for each in self._inputs.values()), default=0))
        if not bursts:
            return self.lead
        clear = (
            number
            for pair in map(Bits.sorted, self._parts.pairs)
            if self._inputs[pair[0]].burst not in bursts
            for number in pair
        )
        return self._trial_of(Bits.of(list(clear)), is_paced=False)

    def _ask_for_cuts(self, agenda: Agenda) -> bool:
        self._ask_for_paced_cuts(agenda)
        pairs = self._parts.pairs
        is_open = self._cutting(pairs, self._is_paced).ask(agenda)
        count = len(self.lead.subsequence.inputs)
        if count == len(pairs) or (is_open and (agenda.is_full or count > _FEW_INPUTS)):
            return is_open
        return self._cutting(self._parts.singles, self._is_paced).ask(agenda) or is_open

    def _ask_for_paced_cuts(self, agenda: Agenda) -> None:
        """The pass does not wait for these."""
        if self._is_paced or agenda.is_full:
            return
        every = _PACED_EVERY if self.lead.hits else _PACED_EVERY_WHILE_GUESSING
        due = (len(self._evidence.input_trials) + agenda.free_slots) // every
        lacking = due - len(self._evidence.paced_trials)
        if lacking > 0:
            self._cutting(self._parts.pairs, is_paced=True).ask(agenda, most=lacking)

    def _ask_for_checks(self, agenda: Agenda) -> bool:
        standard = self._standard
        if not self._is_strict:
            standard = Standard(measured_rate([self.lead], least=0.4, most=0.9), strict=False)
        is_open = False
        checks = self._parts.each_less_one(self._pace_s if self._is_paced else None)
        patient = [] if self._is_paced else self._parts.each_less_one_patiently(self._pace_s)
        for position, check in enumerate(checks):
            trial = self._evidence.trial(check)
            is_open |= agenda.want(trial, standard.tries_to_rule_out(trial) - self._slower(trial))
            for each in patient[position] if position < len(patient) else ():
                is_open |= agenda.want(self._evidence.trial(each), 1)
        return is_open

    def _slower(self, trial: Trial) -> int:
        """The misses of the same inputs with more time, which stand when the lead's gaps shrink."""
        if not self._is_paced or self._is_strict:
            return 0
        return sum(
            other.missed
            for other in self._evidence.paced_trials
            if other.gaps_s > trial.gaps_s and not other.hits
            if other.subsequence.inputs == trial.subsequence.inputs
        )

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
        return self._trial_of(larger.inputs | self._parts.with_their_bursts, is_paced=False)

    def most_worthwhile_s(self) -> float:
        """A replay that costs more than this has been overtaken."""
        return 2 * self._timeline.cost_s(self.lead.subsequence) + 2 * self._timeline.empty_cost_s

    def _strict_standard(self) -> Standard | None:
        """Once a lead has proved weaker than a larger one, a single hit is no longer enough."""
        shaky = [lead for lead in self.leads if lead.misses >= _SLIGHT.lead_misses]
        for contrast in (_SLIGHT, _DEEP):
            weak = next((each for each in shaky if self._is_weak(each, contrast)), None)
            if weak is None:
                continue
            steady = list(filter(contrast.fits_control, self.leads))
            if steady and steady[-1].size > weak.size:
                return Standard(measured_rate(steady, least=0.75, most=0.95), strict=True)
        return None

    def _is_weak(self, lead: Trial, contrast: _Contrast) -> bool:
        """It was only unlucky if its inputs do as well as a control with fewer orderings."""
        return contrast.fits_lead(lead) and not any(
            contrast.fits_control(each, _HITS_TO_CLEAR) and each.inputs == lead.inputs
            for each in self._evidence.narrowed_trials
            if each.gaps_s <= lead.gaps_s
        )

    def _rate_so_far(self) -> float:
        lead = self.lead.inputs.mask
        bearing = self._bearing_on(self._is_paced)
        complete = [trial for trial in bearing if trial.inputs.mask & lead == lead]
        return measured_rate(complete, least=0.5, most=0.9)

    def _time_to_allow_s(self) -> float:
        """The most that the gaps of a paced cut may add up to."""
        is_short = self._timeline.cost_s(self.lead.subsequence) <= _SHORT_LEAD_S
        if self.lead.gaps_s or (self.lead.hits and is_short):
            return math.inf
        paced = (trial for trial in self._evidence.paced_trials if trial.gaps_s >= _FIRST_PACE_S)
        misses = sum(trial.misses for trial in paced)
        return _FIRST_PACE_S * 2.0 ** min(10, misses // _MISSES_FOR_EACH_PACE)

    def _bearing_on(self, is_paced: bool) -> list[Trial]:
        """A miss in a hurry says nothing of what would happen with more time."""
        trials = self._evidence.input_trials
        if not is_paced:
            return trials
        least_s = max(0.01, 0.8 * self.lead.gaps_s)
        if not self.lead.hits:
            least_s = 0.8 * min(self._pace_s, self._timeline.end_s)
        return [trial for trial in trials if trial.hits or trial.gaps_s >= least_s]

    def _cutting(self, parts: Parts, is_paced: bool) -> Cutting:
        inputs_each = len(self.lead.inputs) / max(1, len(parts))
        return Cutting(
            parts=parts,
            trials=[(trial.inputs, trial) for trial in self._bearing_on(is_paced)],
            standard=self._standard,
            trial_of=lambda kept: self._trial_of(kept, is_paced),
            part_cost=inputs_each * self._timeline.input_cost_s / self._timeline.empty_cost_s,
        )

    def _trial_of(self, kept: Bits, is_paced: bool) -> Trial:
        candidate = self._parts.candidate(kept, self._pace_s if is_paced else None)
        return self._evidence.trial(candidate, kept)

    def _without_gaps(self) -> Trial:
        return self._trial_of(self.lead.inputs, is_paced=False)
