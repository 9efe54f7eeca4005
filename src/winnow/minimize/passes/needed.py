"""Checks that each input and each long wait of the best trace so far is needed."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.cutting.input_groups import TIME
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.passes import inputs
from winnow.minimize.passes.inputs import cut_of
from winnow.minimize.passes.stronger import each_less_one_extra
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Gap, Subsequence

_FEW_ENOUGH_TO_TRY_EACH = 5


def less_time(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far with its long waits dropped or halved.

    That is tried early, since every later replay would otherwise pay for them.
    """
    candidate, graces = lead.subsequence, lead.size.gaps_s / bench.pacing.last_timer_s
    hurried = (each for each in bench.evidence.a_little_larger(lead) if not each.size.gaps_s)
    if graces > 1 and not any(each.misses for each in hurried):
        yield Proposal(replace(candidate, gaps=()), chance=0.3, tries=1, is_aside=True)
    if graces > 2.5:
        halved = tuple(Gap(gap.before, round(gap.seconds / 2, 2)) for gap in candidate.gaps)
        yield Proposal(replace(candidate, gaps=halved), chance=0.3, tries=1, is_aside=True)


def cuts(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes to leave out many inputs at once, while there are too many to try each alone.

    What the cuts of a long trace show adds up, so they do not wait for each other.
    """
    if lead.size.inputs > _FEW_ENOUGH_TO_TRY_EACH:
        is_long = lead.size.inputs > FEW_INPUTS
        yield from (each._replace(is_aside=is_long) for each in inputs.cuts(bench, bench.anchor))
        return
    # If several inputs could each go alone, they can probably all go.
    alike = (each for each in bench.evidence.leads if each.size.inputs <= lead.size.inputs + 1)
    common = set(lead.subsequence.inputs).intersection(*(it.subsequence.inputs for it in alike))
    if 0 < len(common) < lead.size.inputs:
        yield Proposal(_with_only(bench, common), chance=0.7, tries=1)


def each_less_one(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far without each input in turn, and without each failure and its
    recovery. This is the last check, since the estimates of what is needed can be wrong.
    """
    for kept in bench.groups_of(bench.anchor).each_less_one:
        yield Proposal(_with_only(bench, kept), chance=0.15 if kept else 0.01)
    yield from (Proposal(each, chance=0.15) for each in each_less_one_extra(lead.subsequence))


def each_less_one_with_time(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the same with ample time and all the timing constraints, since an input may be
    needed only because it stands in for those.
    """
    for kept in filter(None, bench.groups_of(bench.anchor).each_less_one):
        paced = cut_of(bench, bench.anchor, [*kept, TIME])
        patient = with_time_at_the_end(paced, bench.pacing.last_timer_s / 2)
        yield Proposal(patient if patient.added else replace(patient, orderings=None), chance=0.02)


def each_less_one_on_time(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the same with just the waits that are left in the end, if there are any.

    More time can overshoot a window, so the misses with more time say nothing against these.
    """
    is_likely_to_stay = lead.ordering_count <= 2 or lead.tries >= FEW_TRIES
    if lead.subsequence.gaps and is_likely_to_stay:
        for kept in filter(None, bench.groups_of(bench.anchor).each_less_one):
            gaps = bench.pacing.own_gaps(lead.subsequence, kept)
            yield Proposal(replace(cut_of(bench, lead, kept), gaps=gaps), chance=0.02, tries=2)


def _with_only(bench: Workbench, kept: Iterable[int]) -> Subsequence:
    anchor = bench.anchor
    return cut_of(bench, anchor, [*kept, TIME] if anchor.subsequence.gaps else [*kept])
