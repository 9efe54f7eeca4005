"""Gives a trace that misses now and then the input or the ordering back that made it dependable.

One hit is enough for the search to leave something out, so it also drops what only made the bug
likelier. That is found again by halving. The likeliest of what was dropped are put back, until the
chance that a cure is among them is even (evidence/explanations.py). A miss rules them all out.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import islice
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.evidence.acceptance import LEAST_RATE_OF_A_ROUND
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence
from winnow.replay.graph import Edge, sorted_edges

Part = TypeVar("Part")

RESTORED = "what_was_dropped"
_AT_ONCE = 8
_MOST_PARTS = 80  # that are put back at a time
_ROUNDS = 6
_COST_IN_REMEDIES = 4  # to find a cure by halving takes as many replays as to try so many
# From this chance of a cure on, it is sought before the trace is cut any further.
_WORTH_SEEKING_FIRST = 0.35


def likely_cures(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Does as `what_was_dropped` if larger traces have clearly done better than the smallest."""
    # Cuts in rounds are cheap, and whatever makes those a little likelier can wait.
    is_worth_it = not lead.repeats or bench.acceptance.rate_of_a_round(lead) < LEAST_RATE_OF_A_ROUND
    if is_worth_it:
        yield from _halves(bench, lead, _WORTH_SEEKING_FIRST)


def what_was_dropped(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the smallest failing trace with some of the orderings or inputs that it has lost."""
    return _halves(bench, lead, _COST_IN_REMEDIES * bench.least_chance_of_a_remedy)


def contenders(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Once a larger trace has replaced the smallest, replays the simpler ones that may do as well.

    Each drops out at its first miss.
    """
    acceptance = bench.acceptance
    simpler = (it for it in bench.evidence.leads if acceptance.smallest.size <= it.size < lead.size)
    spotless = (each for each in simpler if not (each.misses or acceptance.is_unfit(each)))
    hopeful = (each for each in spotless if acceptance.promise_of(each) >= _WORTH_SEEKING_FIRST / 2)
    for each in islice(hopeful, 2):
        yield Proposal(each.subsequence, 0.3, tries=min(each.tries + FEW_TRIES, 4 * FEW_TRIES))


def _halves(bench: Workbench, lead: Trial, least_chance: float) -> Iterator[Proposal]:
    acceptance, plain = bench.acceptance, bench.first_rounds
    smallest = acceptance.smallest
    if not acceptance.is_unreliable(smallest):
        return
    running = [plain.running[number] for number in plain.running_for(RESTORED)]
    for each in dict.fromkeys(running):
        chance = acceptance.explanations.chance_to_beat(each.subsequence, smallest.subsequence)
        yield Proposal(each.subsequence, chance / 3, is_remedy=True, tries=each.tries + 1)
    spent = plain.started_by[RESTORED]
    room = min(_AT_ONCE - len(running), bench.effort.replays_to_restore - spent)
    # Most of the replays are kept for a cure that is likely to exist.
    if least_chance > _WORTH_SEEKING_FIRST or 12 * spent >= bench.effort.replays_to_restore:
        least_chance = _WORTH_SEEKING_FIRST
    if acceptance.explanations.chance_to_lack_a_cure(smallest.subsequence) < least_chance:
        return
    asked = [each.subsequence for each in running]
    for seed in range(spent, spent + room):
        choose = partial(_half_of, bench, np.random.default_rng(seed), len(asked))
        offers = [*_with_orderings(bench, lead, choose), *_with_inputs(bench, choose)]
        is_better = partial(_could_replace, bench, lead)
        offers = [each for each in offers if each.chance >= least_chance and is_better(each)]
        if not offers:
            return
        if seed == spent and acceptance.sureness_of(smallest) > 0.05:
            # No trace can be shown to do better until the smallest has missed a few times.
            yield Proposal(smallest.subsequence, tries=smallest.tries + 2, kind="control")
        candidate, chance, *_ = offers[seed % len(offers)]
        asked.append(candidate)
        tries = plain.trial(candidate).tries + min(asked.count(candidate), FEW_TRIES + 1)
        rounds = min(_ROUNDS, bench.most_rounds(candidate)) if lead.repeats else 1
        yield Proposal(candidate, chance / 3, True, tries, rounds, kind=RESTORED)


def _could_replace(bench: Workbench, lead: Trial, offer: Proposal) -> bool:
    return bench.acceptance.is_shaky or bench.candidates.size_of(offer.candidate) < lead.size


def _half_of(
    bench: Workbench,
    random: np.random.Generator,
    others: int,
    bare: Subsequence,
    parts: dict[Part, list[int]],
) -> tuple[list[Part], float]:
    """Picks parts to put back into the trace `bare`, and returns them with the chance that they
    hold a cure. `parts` has the ingredients of each.

    Choices that run side by side tell more if they differ. So if there are `others`, the likeliest
    parts are drawn by lot.
    """
    explanations, names, numbers = bench.acceptance.explanations, [*parts], [*parts.values()]
    if not parts:
        return [], 0.0
    ranks = explanations.suspicions([each[0] for each in numbers])
    ranks += explanations.suspicions([each[-1] for each in numbers])
    if others:
        ranks /= random.exponential(size=len(parts))
    order = np.argsort(-ranks.round(9), kind="stable")[:_MOST_PARTS]
    chances = explanations.chances_with(bare, [numbers[at] for at in order])
    last = int(chances.searchsorted(min(0.45, 0.85 * chances[-1])))
    return [names[at] for at in order[: last + 1]], float(chances[last])


_Choose = Callable[[Subsequence, dict[Part, list[int]]], tuple[Sequence[Part], float]]


def _with_orderings(bench: Workbench, lead: Trial, choose: _Choose[Edge]) -> Iterator[Proposal]:
    acceptance = bench.acceptance
    smallest = acceptance.smallest.subsequence
    if smallest.orderings is None:
        return
    recorded = acceptance.explanations.recorded_orderings.get(smallest.style, ())
    parts = {edge: bench.ingredients.of_orderings([edge]) for edge in recorded}
    bare = smallest
    if acceptance.helpers and lead.subsequence.style == smallest.style:
        bare = replace(lead.subsequence, orderings=smallest.orderings)
    edges, chance = choose(bare, parts)
    yield Proposal(replace(bare, orderings=sorted_edges((*smallest.orderings, *edges))), chance)


def _with_inputs(bench: Workbench, choose: _Choose[tuple[int, ...]]) -> Iterator[Proposal]:
    """The inputs are put back into the first form that hit, which still has all the orderings."""
    smallest, candidates = bench.acceptance.smallest, bench.candidates
    inputs = smallest.subsequence.inputs
    forms = (each for each in bench.evidence.leads if each.subsequence.inputs == inputs)
    bare = min(forms, key=lambda each: each.first_hit_rank).subsequence
    inputs = tuple(sorted(smallest.inputs & bench.lead.inputs))
    bare = replace(bare, inputs=inputs)
    faults, chance = choose(bare, bench.faults)
    added = [number for fault in faults for number in fault]
    if len(faults) == 1 and set(added) <= set(bench.lead.subsequence.inputs):
        # A failure that helps may do so without its recovery.
        faults, chance = choose(bare, {(it,): bench.ingredients.of_inputs([it]) for it in added})
        added = [number for fault in faults for number in fault]
    longer = replace(bare, inputs=tuple(sorted({*inputs, *added})))
    if bare.switches:
        own = candidates.on_switches(longer, SwitchPicker.as_recorded).switches
        longer = replace(longer, switches=own and tuple(sorted({*own, *bare.switches})))
    yield Proposal(candidates.tidied(longer), chance)
