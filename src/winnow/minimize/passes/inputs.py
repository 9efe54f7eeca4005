"""Leaves inputs out, until no single one can go.

A replay does not sit out the time that pruned inputs took, so noise can survive as filler for a
timer. Some cuts are therefore *paced*: they put gaps in the place of what they leave out. Paced
cuts have a belief of their own, since a miss in a hurry says nothing of what more time would do.
"""

import math
from collections.abc import Iterator

from msgspec.structs import replace

from winnow.minimize.cutting.bits import Bits
from winnow.minimize.cutting.cutter import Cutter, best_cuts
from winnow.minimize.cutting.parts import Parts
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import FEW_INPUTS, Workbench
from winnow.replay.attempt import Subsequence

# About this share of bugs needs time to pass between its inputs.
_NEEDS_TIME = 0.3
# The gaps of a paced cut add up to so many graces, and twice that after every so many misses.
_FIRST_PACE_IN_GRACES, _MISSES_FOR_EACH_PACE = 3, 6


def cuts(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Group testing: of failures with their recoveries, objects or kinds, and then of inputs."""
    groups = bench.facts.groups_of(lead.subsequence.inputs)
    trials = [
        each for each in bench.evidence.trials.values() if each.hits or each.has_setting_of(lead)
    ]
    trials = [each for each in trials if not bench.acceptance.is_misleading(each)]
    with_time = [each for each in trials if each.hits or _has_time(each, lead)]
    standard = bench.acceptance.standard_for_inputs(lead.size.inputs - 1)
    input_cost = bench.pacing.input_cost_s / bench.pacing.empty_cost_s

    def cutter_of(parts: Parts, is_paced: bool, weight: float = 1.0) -> Cutter:
        outcomes = ((each.inputs, each) for each in (with_time if is_paced else trials))
        return Cutter(parts, outcomes, standard, input_cost, weight)

    needs_time = _needs_time(bench, lead)
    cutters = [cutter_of(groups.pairs, needs_time)]
    other_pace = None
    if cutters[0].is_done:
        cutters = [cutter_of(groups.singles, needs_time)]
    elif lead.size.inputs > FEW_INPUTS:
        # A coarser way of dividing them is worth weighing only if it is much coarser.
        coarse = (
            parts
            for parts in (groups.objects, groups.kinds)
            if 1 < len(parts) <= 0.7 * len(groups.pairs)
        )
        cutters += [cutter_of(parts, needs_time) for parts in coarse]
        other_pace = cutter_of(groups.pairs, not needs_time, _NEEDS_TIME)
        cutters.append(other_pace)
    if cutters[0].is_done:
        return
    for each in bench.evidence.running.values():
        if not each.inputs >= lead.inputs and each.has_setting_of(lead):
            yield Proposal(each.subsequence, chance=0.3, tries=each.tries + 1)
    for cutter, kept in best_cuts(cutters):
        is_paced = needs_time != (cutter is other_pace)
        yield Proposal(cut_of(bench, lead, kept.members, is_paced), kept.chance)


def without_the_gaps(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """A paced cut may have hit for no reason but that it kept the right inputs."""
    if lead.subsequence.gaps and not _needs_time(bench, lead):
        yield Proposal(replace(lead.subsequence, gaps=()), chance=0.2)


def each_less_one(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Beliefs can be wrong, so in the end each input and each pair is left out by itself.

    That is also tried with ample time and all orderings, for which an input may stand in.
    """
    for kept in bench.facts.groups_of(lead.subsequence.inputs).each_less_one:
        paced = cut_of(bench, lead, kept, is_paced=True)
        patient = bench.pacing.with_its_last_timers(
            paced if paced.added else replace(paced, orderings=None)
        )
        yield Proposal(patient, chance=0.02)
        yield Proposal(paced if lead.subsequence.gaps else cut_of(bench, lead, kept), chance=0.1)


def cut_of(bench: Workbench, lead: Trial, kept: Bits, is_paced: bool = False) -> Subsequence:
    """The lead with only these inputs."""
    inputs, candidate = kept.sorted(), lead.subsequence
    total_s = _time_to_allow_s(bench, lead) if is_paced else 0.0
    gaps = bench.pacing.gaps_at_same_pace(candidate, inputs, total_s)
    return bench.candidates.tidied(replace(candidate, inputs=inputs, gaps=gaps))


def _needs_time(bench: Workbench, lead: Trial) -> bool:
    """Whether the lead has gaps, and its inputs have missed more than once without them."""
    hurried = (each for each in bench.evidence.trials.values() if not each.size.gaps_s)
    alike = (each for each in hurried if each.inputs >= lead.inputs and each.has_setting_of(lead))
    return bool(lead.size.gaps_s) and sum(each.misses for each in alike if not each.hits) > 1


def _has_time(trial: Trial, lead: Trial) -> bool:
    return trial.size.gaps_s > 0 and trial.size.gaps_s >= 0.8 * lead.size.gaps_s


def _time_to_allow_s(bench: Workbench, lead: Trial) -> float:
    """The most that the gaps of a paced cut may add up to."""
    if lead.size.gaps_s or lead.size.inputs <= FEW_INPUTS:
        return math.inf
    first_s = _FIRST_PACE_IN_GRACES * bench.pacing.last_timer_s
    trials = bench.evidence.trials.values()
    misses = sum(each.misses for each in trials if each.size.gaps_s >= first_s)
    return first_s * 2.0 ** min(10, misses // _MISSES_FOR_EACH_PACE)
