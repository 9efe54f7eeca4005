"""Finds the few *orderings* that a race needs. An ordering is a rule that an input or a message
waits for some event, and a plain wait counts as one too.

Many bugs are no race at all, and most others need one ordering. So orderings are first built up
from none, and only then cut down from all.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import islice

from msgspec.structs import replace

from winnow.minimize.cutting.cutter import Cutter, Parts, best_cuts
from winnow.minimize.evidence.acceptance import MANY_ORDERINGS
from winnow.minimize.evidence.trials import FEW_INPUTS, FEW_ORDERINGS, Trial
from winnow.minimize.passes.simplifying import in_likely_setting, is_hopeful
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.graph import END, Edge, sorted_edges

Ordering = Edge | Gap

# Up to this many orderings are each left out alone, side by side. More are left out in groups.
_MOST_TO_TRY_EACH = 12
_MOST_AT_ONCE = 2  # of the waits and aims that are tried alone before any other question is settled


def none(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far with no constraints at all on the order of events, and with
    only those that the fuzzer or a person wrote. It keeps any that were added as a remedy.

    If the trace has a wait, or an input that was aimed at an event, it is tried with that alone at
    the same time.
    """
    candidate = lead.subsequence
    forms = [replace(keeping(lead, ()), extras=()), replace(candidate, orderings=(), gaps=())]
    if bench.is_small_enough(lead) and (candidate.extras or candidate.added or lead.repeats):
        return
    if lead.size.has_recorded_orderings and lead.ordering_count > _MOST_TO_TRY_EACH:
        forms.append(replace(candidate, style="written"))
    for each in dict.fromkeys(forms):
        yield Proposal(in_likely_setting(bench, lead, each), 0.5, is_aside=True)
    aimed = any(map(_is_aimed, lead.binding)) + len(candidate.gaps)
    for each in islice(each_alone(lead), min(aimed, _MOST_AT_ONCE) * _is_open(bench, lead)):
        likely = in_likely_setting(bench, lead, each)
        yield Proposal(likely, chance=0.4, is_aside=True, kind=built_up.__name__)


def built_up(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far with only one of its timing constraints, for each of the
    likeliest. Then it proposes it with just its waits and the events that its inputs were aimed at.
    """
    if _is_open(bench, lead):
        aimed = keeping(lead, filter(_is_aimed, orderings_of(lead)))
        for each in (*each_alone(lead), aimed):
            yield Proposal(in_likely_setting(bench, lead, each), chance=0.15)


def each_alone(lead: Trial) -> Iterator[Subsequence]:
    """Yields copies of a trace that each keep just one of its timing constraints, the likeliest
    first.

    Among equally likely constraints the later ones go first, since they are nearest to the failure.
    """
    ranked = sorted(orderings_of(lead), key=lambda each: _clues(lead, each))
    return (keeping(lead, [each]) for each in reversed(ranked[-7:]))


def an_input_instead(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes going back to a trace with a few more inputs, if the best has many timing
    constraints.

    Dozens of constraints can imitate a fault that was left out, such as a crash that kept a replica
    from answering. The fault is easier to understand, so the larger traces are tried with few
    constraints or none.
    """
    larger = [it for it in bench.evidence.leads if lead.size.inputs < it.size.inputs <= FEW_INPUTS]
    for each in (*larger[:2], *larger[-1:]) if lead.ordering_count > MANY_ORDERINGS else ():
        for kept in [], [*filter(_is_aimed, orderings_of(each))]:
            if each.size.inputs + len(kept) <= FEW_INPUTS:
                yield Proposal(keeping(each, kept), chance=0.03, is_remedy=True, tries=1)


def cut_down(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes copies of the best trace so far that lack some of its timing constraints, and one
    that lacks all that were not missed in any of those. Then it proposes to halve the longest wait.
    """
    if not _is_open(bench, lead):
        return
    orderings = orderings_of(lead)
    trials = [
        each
        for each in bench.evidence.kin(lead)
        if each.subsequence.orderings is not None and each.size.switches == lead.size.switches
        if each.hits or lead.subsequence.seeds in ((), each.subsequence.seeds)
    ]
    if len(orderings) > _MOST_TO_TRY_EACH:
        yield from _in_groups(bench, lead, trials)
        return
    own = [each for each in trials if each.kind == cut_down.__name__]
    # Those that are still running will show more that can go, so all of that goes in one step.
    awaited = [each for each in own if each.running and not each.attempts]
    yield from (Proposal(each.subsequence, chance=0.15, tries=1) for each in awaited)
    if any(each.size >= lead.size for each in awaited):
        return
    spotless = [each for each in own if each.hits and not each.misses]
    common = set(orderings).intersection(*map(_listed, spotless))
    if len(common) < len(orderings):
        yield Proposal(keeping(lead, common), chance=0.65)
        if is_hopeful(bench, keeping(lead, common)):
            return
    lacking = (set(orderings).difference(_listed(each)) for each in own if each.misses)
    needed = set().union(*(each for each in lacking if len(each) == 1))
    for each in sorted(orderings, key=lambda each: _clues(lead, each)):
        if each not in needed or bench.acceptance.is_shaky:
            yield Proposal(keeping(lead, set(orderings) - {each}), chance=0.18)
    between = (gap for gap in lead.subsequence.gaps if gap.before != END and gap.seconds >= 0.5)
    if longest := max(between, key=lambda gap: gap.seconds, default=None):
        halved = Gap(longest.before, round(longest.seconds / 2, 2))
        gaps = tuple(halved if gap is longest else gap for gap in lead.subsequence.gaps)
        yield Proposal(replace(lead.subsequence, gaps=gaps), chance=0.3)


def _in_groups(bench: Workbench, lead: Trial, trials: list[Trial]) -> Iterator[Proposal]:
    """Proposes to leave out many timing constraints at once, as is done with inputs."""
    clues = {each: _clues(lead, each) for each in orderings_of(lead)}
    # Of the orderings that ever made something wait, one or two are expected to be needed.
    counts = Counter(clues.values())
    priors: dict[tuple[Ordering, ...], float] = {
        (each,): min(0.5, (1.2 if clue[0] else 0.2) / counts[clue]) for each, clue in clues.items()
    }
    cutter = Cutter(Parts(priors, _listed), trials, bench.acceptance.standard)
    yield from (Proposal(it.subsequence, 0.2, tries=it.tries + 1) for it in trials if it.running)
    yield from (Proposal(keeping(lead, kept), chance / 2) for kept, chance in best_cuts([cutter]))


def orderings_of(lead: Trial) -> list[Ordering]:
    return [*sorted_edges(lead.orderings or ()), *lead.subsequence.gaps]


def keeping(lead: Trial, kept: Iterable[Ordering]) -> Subsequence:
    """Returns a copy of the trace `lead` that has only these timing constraints and waits."""
    kept = set(kept)
    edges = sorted_edges(each for each in kept if isinstance(each, Edge))
    gaps = tuple(gap for gap in lead.subsequence.gaps if gap in kept)
    return replace(lead.subsequence, orderings=edges, gaps=gaps, added=())


def _is_open(bench: Workbench, lead: Trial) -> bool:
    """Whether it is worth more replays to find out which of this trace's constraints on the order
    of events the bug needs.
    """
    # In a bug that comes by chance, each ordering would take dozens of replays to judge.
    is_by_chance = bench.acceptance.is_shaky
    has_few_enough = (
        is_by_chance and lead.ordering_count <= FEW_ORDERINGS
    ) or bench.is_small_enough(lead)
    kinds = built_up.__name__, cut_down.__name__
    spent = sum(each.kind in kinds for each in bench.evidence.kin(lead))
    has_budget = spent < bench.effort.sets_of_orderings
    return lead.orderings is not None and has_budget and not has_few_enough


def _listed(trial: Trial) -> tuple[Ordering, ...]:
    candidate = trial.subsequence
    return (*(candidate.orderings or ()), *candidate.added, *candidate.gaps)


def _clues(lead: Trial, ordering: Ordering) -> tuple[bool, bool]:
    """Returns two signs that the bug needs a timing constraint: whether it ever made anything wait,
    and whether it was put there on purpose.
    """
    has_bound = isinstance(ordering, Gap) or ordering in lead.binding
    return has_bound, _is_aimed(ordering) or ordering in lead.subsequence.added


def _is_aimed(ordering: Ordering) -> bool:
    """Whether a timing constraint was meant: it is a wait, or an event that an input was aimed at.

    The others are the many that only copy the order in which messages happened to come.
    """
    return isinstance(ordering, Gap) or ordering.rule not in (
        "after",
        "before",
        "race",
        "pace",
        "election",
    )
