"""Leaves inputs out of the smallest failing trace so far, until no single one can go."""

import dataclasses
import math
from collections.abc import Collection, Iterator
from itertools import chain, dropwhile

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import LONG_TRACE_S
from winnow.minimize.cutting.causes import ImaginedCauses
from winnow.minimize.cutting.cutter import Cutter, best_cuts
from winnow.minimize.cutting.input_groups import TIME
from winnow.minimize.cutting.peeling import WideCut
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence

# If the cuts of the pool have missed against such odds, the pool itself is tried.
_CHANCE_TO_DOUBT_THE_POOL = 0.25
_MISSES_FOR_A_HIT = 3  # among cuts of the right width, for a bug that always comes
_MOST_SURPLUS = 46  # after so many further misses, the bug is taken to need dozens of inputs
_MOST_USELESS_CUTS, _MOST_SPOILT_TRIALS = 4, 12


def cuts(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes copies of the best trace so far that lack many of its inputs at once.

    While few of its inputs are needed, the cuts come from imagined causes (`cutting/peeling.py`).
    After that they come from a belief in each failure with its recovery, and at last in each input.
    """
    fresh = chain(_wide_cuts(bench, lead), _fine_cuts(bench, lead))
    if first := next(fresh, None):
        for each in bench.evidence.running.values():
            if each.size.inputs < lead.size.inputs and each.has_setting_of(_on_any_network(lead)):
                yield Proposal(each.subsequence, chance=0.3, tries=each.tries + 1)
        yield first
        yield from fresh


def _on_any_network(lead: Trial) -> Trial:
    return dataclasses.replace(lead, size=lead.size._replace(switches=0))


def _imagined_causes(bench: Workbench, lead: Trial) -> ImaginedCauses | None:
    """They are of no use for an input that only helps, or if cuts keep missing or are spoilt."""
    evidence, anywhere = bench.evidence, _on_any_network(lead)
    if bench.pacing.end_s < LONG_TRACE_S or lead.size.inputs <= FEW_INPUTS:
        return None
    if bench.acceptance.helpers or _surplus_of_misses(bench, lead) is not None:
        return None
    if sum(each.charges > 0 for each in evidence.trials.values()) > _MOST_SPOILT_TRIALS:
        return None
    # A hit may since have turned out to be of another bug.
    outcomes = ((trial, was_hit and trial.hits > 0) for trial, was_hit in evidence.outcomes)
    telling = (each for each in outcomes if each[1] or each[0].has_setting_of(anywhere))
    return bench.peeler.learn([(trial.subsequence, is_hit) for trial, is_hit in telling])


def _wide_cuts(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    if (causes := _imagined_causes(bench, lead)) is None:
        return
    peeler, evidence, weights = bench.peeler, bench.evidence, causes.weights
    own = peeler.contents_of(lead.subsequence)
    if causes.chance_of_no_hit < _CHANCE_TO_DOUBT_THE_POOL:
        shared = peeler.numbers_of(causes.pool.inputs & own.inputs)
        yield Proposal(cut_of(bench, lead, [*shared, TIME], causes.pool.graces), chance=0.5)
    for trial in evidence.running.values():
        if not trial.hits:
            weights = peeler.while_running(weights, trial.subsequence)
    proposed, useless = {lead.subsequence}, 0
    for seed in range(len(evidence.trials), len(evidence.trials) + peeler.fault_count):
        others = len(evidence.running) + len(proposed) - 1
        cut = useless < _MOST_USELESS_CUTS and peeler.next_cut(weights, own, seed, others)
        if not cut:
            return
        candidate = _built(bench, lead, cut)
        # The waits may have come out shorter than the cut had counted on.
        chance = weights[causes.within(peeler.contents_of(candidate))].sum() / weights.sum()
        weights = peeler.while_running(weights, candidate)
        if chance < cut.chance / 2 or candidate in proposed or candidate in evidence.trials:
            useless += 1
        else:
            proposed.add(candidate)
            yield Proposal(candidate, min(cut.chance, 0.7))


def _built(bench: Workbench, lead: Trial, cut: WideCut) -> Subsequence:
    candidate = cut_of(bench, lead, [*cut.inputs, TIME] if cut.graces else cut.inputs, cut.graces)
    if cut.has_own_network:
        small = bench.candidates.on_switches(candidate, SwitchPicker.as_recorded)
        if bench.evidence.unsound_switches < len(small.switches or ()) < lead.size.switches:
            return small
    return candidate


def _fine_cuts(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    groups, acceptance, pacing = bench.groups_of(lead), bench.acceptance, bench.pacing
    trials = [
        each
        for each in bench.evidence.trials.values()
        if each.hits or each.has_setting_of(lead)
        if each.hits or acceptance.helpers.issubset(each.subsequence.inputs)
    ]
    missed = [each for each in trials if each.rank > lead.rank and not each.hits and each.misses]
    surplus = _surplus_of_misses(bench, lead)
    needs_dozens = surplus is not None
    if needs_dozens:
        # Most cuts miss anyway, so only a miss of all that some hits share shows that they mislead.
        trials = [*(each for each in trials if not each.hits), *_agreeing_hits(trials, lead)]
    elif len(missed) > FEW_TRIES + len(bench.evidence.running):
        # The hits of larger candidates mislead, as they do if the trace holds a second cause.
        trials = [each for each in trials if not each.hits or each.size.inputs < lead.size.inputs]
    standard = acceptance.standard
    last_hit = max((each.rank for each in bench.evidence.leads), default=lead.rank)
    fruitless = max(surplus or 0, sum(each.misses for each in missed if each.rank > last_hit))
    weighing = trials, standard, pacing.input_cost_s / pacing.empty_cost_s, fruitless
    cutters = [Cutter(groups.pairs, *weighing)]
    if _has_no_cut(cutters[0]):
        cutters = [Cutter(groups.singles, *weighing)]
    elif lead.size.inputs > FEW_INPUTS and not needs_dozens:
        cutters += [Cutter(parts, *weighing) for parts in groups.coarse]
    if _has_no_cut(cutters[0]):
        return
    # Gaps cost something even when they are skipped. So a long candidate's cuts get three graces of
    # them at first, and twice as much whenever six cuts with gaps have missed.
    misses = sum(each.misses for each in missed if each.size.gaps_s)
    graces = max(3, 1.5 * lead.size.gaps_s / pacing.last_timer_s) * 2 ** min(misses // 6, 10)
    for kept, chance in best_cuts(cutters):
        cut = cut_of(bench, lead, kept, graces)
        is_brief = sum(gap.seconds for gap in cut.gaps) < pacing.last_timer_s / 8
        yield Proposal(replace(cut, gaps=()) if is_brief else cut, chance)


def _surplus_of_misses(bench: Workbench, lead: Trial) -> int | None:
    """Counts the latest misses that no hit among them excuses. None if they were never many.

    If any two dozen of many inputs will do, a cut that is far too wide still hits now and then.
    Such a hit must not make the next cuts as wide again.
    """
    if bench.pacing.end_s < LONG_TRACE_S or lead.size.inputs <= FEW_INPUTS:
        return None
    counts, excused = [0], round(_MISSES_FOR_A_HIT / bench.acceptance.rate**2)
    for trial in dropwhile(lambda each: not each.hits, bench.evidence.trials.values()):
        counts.append(max(counts[-1] + (-excused if trial.hits else bool(trial.misses)), 0))
    # Misses end sooner than hits, so each replay that is still running excuses one more.
    return counts[-1] if max(counts) > _MOST_SURPLUS + len(bench.evidence.running) else None


def _agreeing_hits(trials: list[Trial], lead: Trial) -> Iterator[Trial]:
    """Yields the hits from the smallest up, until what they all share is known not to be enough."""
    shared = set(lead.subsequence.inputs)
    missed = [
        shared.intersection(it.subsequence.inputs) for it in trials if it.misses and not it.hits
    ]
    for hit in sorted((each for each in trials if each.hits), key=lambda each: each.size):
        if len(fewer := shared.intersection(hit.subsequence.inputs)) < len(shared):
            if any(fewer <= each for each in missed):
                return
            shared = fewer
        yield hit


def _has_no_cut(cutter: Cutter[int]) -> bool:
    return all(cutter.parts.groups[at] == (TIME,) for at in cutter.belief.least_suspect()[0])


def cut_of(
    bench: Workbench, lead: Trial, kept: Collection[int], graces: float = math.inf
) -> Subsequence:
    """Returns a copy of the trace `lead` with only the `kept` inputs.

    If TIME is among them, waits take the place of the inputs that are left out. Those add up to at
    most `graces` times the time that the controller gets to mend a broken invariant.
    """
    inputs = tuple(sorted(number for number in kept if number != TIME))
    total_s = graces * bench.pacing.last_timer_s
    gaps = bench.pacing.gaps_at_same_pace(lead.subsequence, inputs, total_s) if TIME in kept else ()
    return bench.candidates.tidied(replace(lead.subsequence, inputs=inputs, gaps=gaps))
