"""Finds the few orderings, gaps among them, that a race needs.

Many bugs are no race at all, and most others need one ordering. So they are first built up from
none, and only then cut down from all.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import islice

import numpy as np
from msgspec.structs import replace

from winnow.minimize.clues.pacing import with_longest_gap_halved
from winnow.minimize.cutting.bits import Bits
from winnow.minimize.cutting.cutter import Cutter, best_cuts
from winnow.minimize.cutting.parts import Parts
from winnow.minimize.evidence.acceptance import MANY_ORDERINGS
from winnow.minimize.evidence.rates import DEPENDABLE
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import FEW_INPUTS, Workbench
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.graph import Edge, sorted_edges

Ordering = Edge | Gap

# How many orderings are expected to be needed, by whether they were aimed and ever made any wait.
_EXPECTED = {(True, True): 1.5, (True, False): 0.2, (False, True): 1.0, (False, False): 0.2}
_MOST_ALONE = 6
# A reader can take in this many. In a random bug, each would take dozens of replays to judge.
_FEW_ORDERINGS = 4
_MOST_REPLAYS = 300


def none(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    is_aimed = any(map(_is_aimed, lead.binding))
    bare = keeping(lead, ())
    # Most bugs need no seed either, and to try both at once saves a round.
    unseeded = bench.evidence.trial(replace(lead.subsequence, seeds=()))
    if lead.size.seeds and not unseeded.misses:
        bare = replace(bare, seeds=())
    yield Proposal(bare, chance=0.3 if is_aimed else 0.5)


def built_up(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Each of the likeliest alone, and then all that the inputs were aimed at."""
    orderings = orderings_of(lead)
    if lead.orderings is None or _has_few_enough(lead):
        return
    aimed = [each for each in orderings if _is_aimed(each)]
    # Those of the last inputs are nearest to the failure.
    likeliest = sorted(orderings, key=lambda each: (_binds(lead, each), _is_aimed(each)))
    for each in reversed(likeliest[-_MOST_ALONE:]):
        yield Proposal(keeping(lead, [each]), chance=0.08)
    yield Proposal(keeping(lead, aimed), chance=0.1)


def an_input_instead(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Dozens of orderings can imitate a fault that has been cut, such as a crash that kept a
    replica from answering. The fault says what happened, so the next larger leads are tried."""
    if lead.ordering_count > MANY_ORDERINGS:
        larger = (each for each in bench.evidence.leads if each.size.inputs > lead.size.inputs)
        for each in islice(larger, 3):
            aimed = filter(_is_aimed, orderings_of(each))
            for candidate in keeping(each, ()), keeping(each, aimed):
                if len(candidate.inputs) + len(_listed(candidate)) <= FEW_INPUTS:
                    yield Proposal(candidate, chance=0.03, is_remedy=True)


def cut_down(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Group testing, as for the inputs. Gaps are then made shorter."""
    orderings, kin = orderings_of(lead), bench.evidence.kin(lead)
    is_enough = _has_few_enough(lead) or sum(each.tries for each in kin) >= _MOST_REPLAYS
    if lead.orderings is None or not orderings or is_enough:
        return
    numbers = {each: number for number, each in enumerate(orderings)}
    trials = [
        (Bits.of([numbers[it] for it in _listed(each.subsequence) if it in numbers]), each)
        for each in kin
        if each.subsequence.orderings is not None and each.size.switches == lead.size.switches
        if each.hits or lead.subsequence.seeds in ((), each.subsequence.seeds)
    ]
    positions = np.arange(len(orderings))
    standard = bench.acceptance.standard_for(bench.evidence.trial(keeping(lead, ())))
    cutter = Cutter(Parts(positions, positions, _priors(lead, orderings)), trials, standard)
    # One that has hit is followed up, though the belief has moved on.
    hopeful = (each for _, each in trials if each.hits or each.running)
    for each in sorted(hopeful, key=lambda each: each.size):
        yield Proposal(each.subsequence, chance=0.1)
    for _, kept in best_cuts([cutter]):
        yield Proposal(keeping(lead, (orderings[at] for at in kept.members)), kept.chance / 2)
    if cutter.is_done and (shorter := with_longest_gap_halved(lead.subsequence)):
        yield Proposal(shorter, chance=0.1)


def orderings_of(lead: Trial) -> list[Ordering]:
    return [*sorted_edges(lead.orderings or ()), *lead.subsequence.gaps]


def keeping(lead: Trial, kept: Iterable[Ordering]) -> Subsequence:
    """The lead with only these orderings."""
    kept = set(kept)
    edges = sorted_edges(each for each in kept if isinstance(each, Edge))
    gaps = tuple(gap for gap in lead.subsequence.gaps if gap in kept)
    return replace(lead.subsequence, orderings=edges, gaps=gaps, added=())


def _listed(candidate: Subsequence) -> tuple[Ordering, ...]:
    return (*(candidate.orderings or ()), *candidate.added, *candidate.gaps)


def _has_few_enough(lead: Trial) -> bool:
    return DEPENDABLE.rules_out(lead) and lead.ordering_count <= _FEW_ORDERINGS


def _priors(lead: Trial, orderings: list[Ordering]) -> np.ndarray:
    added = lead.subsequence.added
    clues = [(_is_aimed(each) or each in added, _binds(lead, each)) for each in orderings]
    counts = Counter(clues)
    return np.array([min(0.5, _EXPECTED[clue] / counts[clue]) for clue in clues])


def _binds(lead: Trial, ordering: Ordering) -> bool:
    return isinstance(ordering, Gap) or ordering in lead.binding


def _is_aimed(ordering: Ordering) -> bool:
    """Whether it is time, or a line's own `after`, and not one of the many orders of messages."""
    return isinstance(ordering, Gap) or ordering.rule in ("aim", "late", "wait", "ending")
