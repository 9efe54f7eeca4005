"""Finds the few *orderings* that a race needs. An ordering is a rule that an input or a message
waits for some event, and a plain wait counts as one too.

Many bugs are no race at all, and most others need one ordering. So orderings are first built up
from none, and only then cut down from all.
"""

from collections import Counter
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from winnow.minimize.cutting.cutter import Cutter, Parts, best_cuts
from winnow.minimize.evidence.acceptance import MANY_ORDERINGS
from winnow.minimize.evidence.rates import DEPENDABLE
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.graph import END, Edge, sorted_edges

Ordering = Edge | Gap

# With the same faults, the search spends at most so many replays on their orderings.
_MOST_REPLAYS = 300


def none(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far with no constraints at all on the order of events.

    Its random seeds are dropped too: most bugs need neither, and to drop both at once saves proving
    each step.
    """
    bare, unseeded = keeping(lead, ()), replace(lead.subsequence, seeds=())
    if lead.size.seeds and not bench.evidence.trial(unseeded).misses:
        bare = replace(bare, seeds=())
    yield Proposal(bare, chance=0.3 if any(map(_is_aimed, lead.binding)) else 0.5)


def built_up(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far with only one of its timing constraints, for each of the
    likeliest. Then it proposes it with just its waits and the events that its inputs were aimed at.
    """
    if _is_open(bench, lead):
        yield from (Proposal(each, chance=0.08) for each in each_alone(lead))
        yield Proposal(keeping(lead, filter(_is_aimed, orderings_of(lead))), chance=0.1)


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
                yield Proposal(keeping(each, kept), chance=0.03, is_remedy=True)


def cut_down(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes copies of the best trace so far that lack many of its timing constraints at once, as
    is done with inputs. When no more can go, it proposes to halve the longest wait.
    """
    if not _is_open(bench, lead):
        return
    clues = {each: _clues(lead, each) for each in orderings_of(lead)}
    # Of the orderings that ever made something wait, one or two are expected to be needed.
    counts = Counter(clues.values())
    priors: dict[tuple[Ordering, ...], float] = {
        (each,): min(0.5, (1.2 if clue[0] else 0.2) / counts[clue]) for each, clue in clues.items()
    }
    trials = [
        each
        for each in bench.evidence.kin(lead)
        if each.subsequence.orderings is not None and each.size.switches == lead.size.switches
        if each.hits or lead.subsequence.seeds in ((), each.subsequence.seeds)
    ]
    cutter = Cutter(Parts(priors, _listed), trials, bench.acceptance.without_an_ordering)
    # The simplest cut that has hit and is not ruled out is followed up, though the belief moves on.
    hopeful = (
        it for it in trials if it.hits and not bench.acceptance.standard_for(it).rules_out(it)
    )
    if simplest := min(hopeful, key=lambda each: each.size, default=None):
        yield Proposal(simplest.subsequence, chance=0.3)
    yield from (Proposal(it.subsequence, tries=it.tries + 1) for it in trials if it.running)
    yield from (Proposal(keeping(lead, kept), chance / 2) for kept, chance in best_cuts([cutter]))
    between = (gap for gap in lead.subsequence.gaps if gap.before != END and gap.seconds >= 0.5)
    if cutter.belief.is_settled and (
        longest := max(between, key=lambda gap: gap.seconds, default=None)
    ):
        halved = Gap(longest.before, round(longest.seconds / 2, 2))
        gaps = tuple(halved if gap is longest else gap for gap in lead.subsequence.gaps)
        yield Proposal(replace(lead.subsequence, gaps=gaps), chance=0.1)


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
    has_few_enough = DEPENDABLE.rules_out(lead) and lead.ordering_count <= 4
    has_budget = sum(each.tries for each in bench.evidence.kin(lead)) < _MOST_REPLAYS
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
