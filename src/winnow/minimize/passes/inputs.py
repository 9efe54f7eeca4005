"""Shrinks the inputs until no single one can go.

Failures are cut with their recoveries first, then inputs one by one. What is left is then checked
directly, since beliefs can be wrong: every single input, and every pair, is left out until it has
missed often enough for this bug's rate.

A replay does not sit out the time that pruned inputs took, so noise can survive as filler for a
timer. Some cuts are therefore *paced*: they put gaps in the place of what they leave out. Once the
lead is known to need its gaps, all cuts are paced, and the gaps are shortened.
"""

import math

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import longest_gap_s, with_gaps_capped, with_gaps_halved
from winnow.minimize.cutting.bits import Bits
from winnow.minimize.cutting.cutter import Cutter, ask_for_cuts
from winnow.minimize.cutting.parts import Parts
from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.rates import DEPENDABLE, Standard, measured_rate
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.passes.workbench import Workbench
from winnow.replay.attempt import Subsequence

# The whole trace is the dearest replay, so it waits until so many other candidates have been tried.
_TRIALS_BEFORE_WHOLE = 16
WHOLE_TRIES = 8
_GUESSES_NOT_WAITED_FOR = 3
_FEW_PAIRS = 6
_TRIES_PAST_ANOTHER_BUG = 150
# One cut in so many is paced, in case the bug needs time. More are, once so many have all missed.
_PACED_EVERY, _PACED_EVERY_WHEN_STUCK, _STUCK_AFTER = 12, 3, 4
# Such cuts get this much time at first, and twice as much each time that so many have missed.
_FIRST_PACE_S, _MISSES_FOR_EACH_PACE = 6.0, 6
_SHORT_LEAD_S = 20.0  # its cuts get all the time that it takes
_GAP_CAPS_S = (0.25, 0.5, 1.0, 2.0, 4.0, 8.0, 16.0)
# One hit is one draw of a timer's jitter, and the next may be several times as long.
_ENDINGS_S, _ENDING_MARGIN = (0.25, 1.0), 3


class InputPass:
    def __init__(self, bench: Workbench, lead: Trial, strict: Standard | None = None) -> None:
        """Until something has hit, `lead` is the whole trace."""
        self._bench = bench
        self._timeline = bench.timeline
        self._lead = lead
        self._strict = strict
        self._groups = bench.facts.groups_of(lead.subsequence.inputs)
        self._trials = [each for each in bench.evidence.input_trials if self._bears(each)]
        self._hurried_misses = sum(
            each.misses
            for each in self._trials
            if each.inputs == lead.inputs and not each.size.gaps_s
        )
        self._is_paced = bool(lead.size.gaps_s and self._hurried_misses)
        self._pace_s = self._time_to_allow_s()

    def ask_for_first_hit(self, agenda: Agenda) -> bool:
        """False once there is no hope."""
        whole, evidence = self._lead, self._bench.evidence
        detour = self._detour()
        tries = sum(each.tries for each in evidence.input_trials)
        has_failed = whole.misses >= WHOLE_TRIES or whole.is_spent
        if has_failed and (detour is whole or tries >= _TRIES_PAST_ANOTHER_BUG):
            return False
        is_open = bool(whole.misses) and agenda.want(detour, 2)
        small, on_all = self._opening_guesses()
        # Most often one of the first hits, and all that was started beside it is wasted.
        if sum([agenda.want(guess, 1) for guess in small]) > _GUESSES_NOT_WAITED_FOR:
            return True
        for guess in (*small, *on_all):
            # A race that is seldom won is as likely to come in a short replay as in the whole.
            is_short = guess.size.inputs <= FEW_INPUTS
            is_open |= agenda.want(guess, 1 + is_short * whole.misses // 2) and bool(whole.misses)
        for kept in self._groups.tails:
            agenda.want(self._trial_of(kept, is_paced=False), 1)
        if len(evidence.input_trials) >= _TRIALS_BEFORE_WHOLE:
            agenda.want(whole, min(WHOLE_TRIES, 3 * whole.misses + 1))
        return self.ask_for_cuts(agenda) or agenda.want(whole, WHOLE_TRIES) or is_open

    def ask_for_cuts(self, agenda: Agenda) -> bool:
        groups, count = self._groups, self._lead.size.inputs
        is_open = self._ask_for_shorter_gaps(agenda)
        self._ask_for_paced_cuts(agenda)
        if ask_for_cuts(self._cutters(self._is_paced), agenda):
            # With few inputs, single ones are cut on any slots that the pairs leave free.
            if agenda.is_full or count > FEW_INPUTS:
                return True
            is_open = True
        if count > len(groups.pairs):
            is_open |= ask_for_cuts([self._cutter(groups.singles, self._is_paced)], agenda)
        return is_open

    def ask_for_checks(self, agenda: Agenda) -> bool:
        """Each is tried with ample time and all orderings too: an input may stand in for them."""
        lenient = Standard(measured_rate([self._lead], least=0.4, most=0.9), strict=False)
        standard = self._strict or lenient
        idle_inputs = self._bench.candidates.idle_in(self._lead.subsequence)
        idle = {self._lead.inputs - Bits.of([number]) for number in idle_inputs}
        is_open = False
        for kept in self._groups.each_less_one:
            plain = self._trial_of(kept, self._is_paced)
            patient = self._patient(kept)
            if kept in idle:
                # Its only use can be to pass the time, and a generous gap may overshoot a window.
                is_open |= agenda.want(self._bench.trial(with_gaps_halved(patient.subsequence)), 1)
            # Misses of the same inputs on more switches, or with more time, count too.
            alike = [each for each in self._trials if each.inputs == kept and not each.hits]
            missed = sum(each.misses for each in alike if _is_as_slow(each, plain))
            if not any(each.misses and _is_as_slow(each, patient) for each in alike):
                is_open |= agenda.want(patient, 1)
                missed += patient is not plain and not patient.tries  # it is on its way
            is_open |= agenda.want(plain, standard.tries_to_rule_out(plain) - missed)
        return is_open

    def _patient(self, kept: Bits) -> Trial:
        lead, cut = self._lead, self._cut(kept, is_paced=True)
        if lead.size.is_ordered or lead.size.gaps_s or lead.size.inputs <= _FEW_PAIRS:
            cut = cut if cut.added else replace(cut, orderings=None)
        else:
            # So many inputs that hit with no waits at all pass little time, and are no race.
            gaps = self._timeline.gaps_at_same_pace(lead.subsequence, cut.inputs, _GAP_CAPS_S[1])
            cut = replace(cut, gaps=gaps)
        return self._bench.trial(self._timeline.with_its_last_timers(cut))

    def _opening_guesses(self) -> tuple[list[Trial], list[Trial]]:
        """On a few switches, where a replay starts sooner; and on all."""
        bench = self._bench
        guesses = [self._trial_of(kept, is_paced=False) for kept in self._groups.most_suspect]
        guesses += [self._trial_of(kept, is_paced=True) for kept in self._groups.most_suspect[1:2]]
        # In a hurry, a timer that an early input started has not run down when the replay ends.
        hurried = (self._cut(kept, is_paced=False) for kept in self._groups.most_suspect[2:4])
        guesses += [bench.trial(self._timeline.with_all_time_at_the_end(each)) for each in hurried]
        small = [
            bench.trial(bench.candidates.on_switches(guess.subsequence, SwitchPicker.as_recorded))
            for guess in (guesses if bench.shrinks_topology else ())
        ]
        small = [each for each in small if bench.is_worth_moving(self._lead, each, factor=2)]
        # What their orderings wait for is mostly the doing of the faults that are left out.
        changes = (self._cut(kept, is_paced=False) for kept in self._groups.latest_changes)
        return [*(bench.trial(replace(each, orderings=())) for each in changes), *small], guesses

    def _detour(self) -> Trial:
        """The whole trace, less the bursts at which another violation has cut a replay short."""
        inputs = self._bench.candidates.inputs
        strayed = (inputs.get(number) for number in self._bench.evidence.strayed_after)
        bursts = {each.burst for each in strayed if each is not None}
        if bursts:
            bursts.discard(max(each.burst for each in inputs.values()))
        if not bursts:
            return self._lead
        pairs = map(Bits.sorted, self._groups.pairs)
        clear = [number for pair in pairs if inputs[pair[0]].burst not in bursts for number in pair]
        return self._trial_of(Bits.of(clear), is_paced=False)

    def _ask_for_paced_cuts(self, agenda: Agenda) -> None:
        """The pass does not wait for these."""
        if self._is_paced or agenda.is_full:
            return
        lead, trials, every = self._lead, self._trials, _PACED_EVERY
        later = [each for each in trials if each.rank > lead.rank or not lead.hits]
        is_stuck = lead.size.is_ordered and sum(each.misses for each in later) >= _STUCK_AFTER
        if is_stuck or not lead.hits:
            trials, every = later, _PACED_EVERY_WHEN_STUCK
        paced = sum(each.size.gaps_s > 0 for each in trials)
        lacking = (len(trials) + agenda.free_slots) // every - paced
        if lacking > 0:
            ask_for_cuts(self._cutters(is_paced=True), agenda, most=lacking)

    def _ask_for_shorter_gaps(self, agenda: Agenda) -> bool:
        lead = self._lead
        # Where time only lifts the rate, each shorter gap would need a long proof of its own.
        alike = (each for each in self._bench.evidence.leads if each.faults == lead.faults)
        if not lead.size.gaps_s or any(map(DEPENDABLE.rules_out, alike)):
            return False
        hurried = self._trial_of(lead.inputs, is_paced=False)
        is_open = agenda.want(hurried, hurried.tries + 2 - self._hurried_misses - hurried.hits)
        if not self._is_paced:
            return is_open
        too_hurried = (
            longest_gap_s(each.subsequence)
            for each in self._trials
            if each.misses and each.inputs >= lead.inputs and each.size.gaps_s < lead.size.gaps_s
        )
        too_short_s = max(too_hurried, default=0.0)
        for cap_s in _GAP_CAPS_S:
            if too_short_s < cap_s < 0.7 * longest_gap_s(lead.subsequence):
                capped = with_gaps_capped(lead.subsequence, cap_s)
                is_open |= agenda.want(self._bench.trial(capped), 1)
        return is_open

    def _time_to_allow_s(self) -> float:
        """The most that the gaps of a paced cut may add up to."""
        is_short = self._timeline.cost_s(self._lead.subsequence) <= _SHORT_LEAD_S
        if self._lead.size.gaps_s or (self._lead.hits and is_short):
            return math.inf
        misses = sum(each.misses for each in self._trials if each.size.gaps_s >= _FIRST_PACE_S)
        return _FIRST_PACE_S * 2.0 ** min(10, misses // _MISSES_FOR_EACH_PACE)

    def _bears(self, trial: Trial) -> bool:
        """A miss on fewer switches, with no orderings, or before a repair may be due to that."""
        ours, theirs = self._lead.subsequence, trial.subsequence
        if trial.hits:
            return True
        if ours.added and trial.rank < self._lead.rank and not theirs.added:
            return False
        if self._lead.size.is_ordered and not trial.size.is_ordered:
            return False
        return trial.size.switches >= self._lead.size.switches

    def _cutters(self, is_paced: bool) -> list[Cutter]:
        groups = self._groups
        # A coarser way of dividing them is worth weighing only if it is much coarser.
        coarse = (groups.objects, groups.kinds) if len(groups.pairs) > _FEW_PAIRS else ()
        ways = [
            groups.pairs,
            *(each for each in coarse if 1 < len(each) <= 0.7 * len(groups.pairs)),
        ]
        return [self._cutter(parts, is_paced) for parts in ways]

    def _cutter(self, parts: Parts, is_paced: bool) -> Cutter:
        trials = self._trials
        if is_paced:
            # A miss in a hurry says nothing of what would happen with more time.
            least_s = max(0.01, 0.8 * self._lead.size.gaps_s)
            if not self._lead.hits:
                least_s = 0.8 * min(self._pace_s, self._timeline.end_s)
            trials = [each for each in trials if each.hits or each.size.gaps_s >= least_s]
        complete = [each for each in trials if each.inputs >= self._lead.inputs]
        return Cutter(
            parts,
            [(each.inputs, each) for each in trials],
            self._strict or Standard(measured_rate(complete, least=0.5, most=0.9), strict=False),
            lambda kept: self._trial_of(kept, is_paced),
            member_cost=self._timeline.input_cost_s / self._timeline.empty_cost_s,
        )

    def _trial_of(self, kept: Bits, is_paced: bool) -> Trial:
        return self._bench.trial(self._cut(kept, is_paced), kept)

    def _cut(self, kept: Bits, is_paced: bool) -> Subsequence:
        lead, inputs = self._lead.subsequence, kept.sorted()
        gaps = self._timeline.gaps_at_same_pace(lead, inputs, self._pace_s) if is_paced else ()
        ending_s = None if is_paced else _ample_ending_s(self._lead)
        cut = replace(lead, inputs=inputs, gaps=gaps, longest_ending_s=ending_s)
        # A lead may have hit without its orderings by luck, and its cuts would all inherit that.
        if self._lead.misses and not self._lead.size.is_ordered:
            cut = replace(cut, orderings=None)
        return self._bench.candidates.tidied(cut)


def _is_as_slow(other: Trial, check: Trial) -> bool:
    is_as_ordered = other.size.is_ordered or not check.size.is_ordered
    return other is not check and is_as_ordered and other.size.gaps_s >= check.size.gaps_s


def _ample_ending_s(lead: Trial) -> float | None:
    """A miss waits at its end for as long as the recording did, in case a timer brings the harm.

    Once a hit has shown that it comes much sooner, that wait is most of what a miss costs.
    """
    ample_s = (each for each in _ENDINGS_S if each >= _ENDING_MARGIN * lead.late_s)
    return next(ample_s, None) if lead.hits else None
