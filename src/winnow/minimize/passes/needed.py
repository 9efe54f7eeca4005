"""Checks that each input and each long wait of the best trace so far is needed."""

from collections.abc import Iterable, Iterator
from itertools import pairwise

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.cutting.input_groups import TIME
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.passes import inputs
from winnow.minimize.passes.inputs import cut_of
from winnow.minimize.passes.network import on_network
from winnow.minimize.passes.simplifying import is_hopeful
from winnow.minimize.passes.stronger import each_less_one_extra
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.graph import END

FEW_ENOUGH_TO_TRY_EACH = 5
MOST_TO_CLOSE_IN_ON = 20  # with many slots
_FEW_ANSWERS = 2  # a turn does not wait for so many stragglers
# Long waits are cut to these shares side by side, each with its chance, down to so many graces.
_SHARES_OF_THE_WAITS, _FEWEST_GRACES = ((1 / 2, 0.3), (1 / 4, 0.1), (1 / 8, 0.05)), 1.25
# The chance that one more input of a short trace can go, and that at which it is taken to be
# needed. A needless input misleads a reader more than a needless switch or ordering does.
CHANCE_OF_A_NEEDLESS_INPUT, _LEAST_CHANCE = 0.15, 0.001


def least_chance(bench: Workbench) -> float:
    """The chance to be needless below which an input is called needed.

    An unreliable trace was picked for its hits, so its rate flatters it, and misses prove less.
    """
    is_flattered = bench.acceptance.is_shaky and not bench.lead.repeats
    return _LEAST_CHANCE / (10 if is_flattered else 1)


def less_time(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far with its long waits dropped or shortened.

    That is tried early, since every later replay would otherwise pay for them.
    """
    candidate, graces = lead.subsequence, lead.size.gaps_s / bench.pacing.last_timer_s
    hurried = (each for each in bench.evidence.a_little_larger(lead) if not each.size.gaps_s)
    if graces > 1 and not any(each.misses for each in hurried):
        yield Proposal(replace(candidate, gaps=()), chance=0.3, tries=1, is_aside=True)
    for share, chance in _SHARES_OF_THE_WAITS:
        gaps = tuple(Gap(gap.before, round(share * gap.seconds, 2)) for gap in candidate.gaps)
        if share * graces > _FEWEST_GRACES and is_hopeful(bench, replace(candidate, gaps=gaps)):
            yield Proposal(replace(candidate, gaps=gaps), chance, tries=1, is_aside=True)


def closing_in(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Finds, in one turn of many slots, which of a few inputs are needed: each is left out alone.

    It starts from what the hits have in common, without waiting for that to hit by itself. Once
    few answers are missing, it proposes what is left, also with no waits on a small network.
    If that misses, the other inputs are put back: one, two, three and so on, all in one turn.
    """
    shared, has_missed, are_causes_several = bench.shared
    if len(lead.inputs if are_causes_several else shared) > MOST_TO_CLOSE_IN_ON:
        return
    if has_missed:
        others = sorted(lead.inputs - shared, reverse=True)
        for count in range(1, len(others)):
            cut = _with_only(bench, shared.union(others[:count]))
            yield Proposal(cut, chance=0.4, tries=1, is_aside=True)
        return
    answered, awaited = _left_out_alone(bench)
    if len(shared) < lead.size.inputs and len(awaited) <= _FEW_ANSWERS:
        left = _with_only(bench, shared)
        quick = on_network(bench, replace(left, gaps=()), SwitchPicker.as_recorded)
        yield Proposal(left, chance=0.7, is_aside=True, least=0.2)
        yield Proposal(quick, chance=0.1, tries=1, is_aside=True)
    for number in sorted(shared - answered):
        if number in awaited and len(shared) < lead.size.inputs:
            yield Proposal(awaited[number], chance=0.3, tries=1, is_aside=True)
        elif len(shared) > FEW_ENOUGH_TO_TRY_EACH:
            cut = awaited.get(number) or _with_only(bench, shared - {number})
            yield Proposal(cut, chance=0.3, tries=1, is_aside=True)


def _left_out_alone(bench: Workbench) -> tuple[set[int], dict[int, Subsequence]]:
    """Looks for short traces that lack just one of the inputs that the hits have in common.

    Returns the inputs for which such a trace has missed, and for the others any that is running.
    """
    shared, least_gaps_s = bench.shared.inputs, bench.anchor.size.gaps_s / 2
    answered, awaited = set[int](), {}
    for trial in bench.evidence.trials.values():
        is_alike = trial.size.inputs <= MOST_TO_CLOSE_IN_ON and trial.size.gaps_s >= least_gaps_s
        if is_alike and not trial.hits and len(lacking := shared - trial.inputs) == 1:
            if trial.misses:
                answered |= lacking
            elif trial.running:
                awaited[min(lacking)] = trial.subsequence
    return answered, {number: it for number, it in awaited.items() if number not in answered}


def _all_but_needed(bench: Workbench) -> set[int]:
    """The inputs without which a trace has missed, as long as none has ever missed by chance."""
    return _left_out_alone(bench)[0] if bench.is_spotless else set()


def _undoing_each_other(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Inputs that are each needed may still go together, if they act on the same thing."""
    for group in bench.groups_of(bench.anchor).grouped_by(lambda each: each.touched[:1]):
        for kept in map(lead.inputs.difference, (group, *pairwise(group))):
            if 0 < len(kept) < lead.size.inputs - 1:
                yield Proposal(_with_only(bench, kept), chance=0.01, tries=1)


def cuts(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes to leave out many inputs at once, while there are too many to try each alone.

    What the cuts of a long trace show adds up, so they do not wait for each other.
    """
    if lead.size.inputs > FEW_ENOUGH_TO_TRY_EACH:
        is_long = lead.size.inputs > FEW_INPUTS
        if not is_long and lead.inputs <= _all_but_needed(bench):
            yield from _undoing_each_other(bench, lead)
            return
        for cut in inputs.cuts(bench, bench.anchor):
            if not (helpers := bench.acceptance.helpers).issubset(cut.candidate.inputs):
                cut = cut._replace(candidate=_with_only(bench, helpers.union(cut.candidate.inputs)))
            yield cut._replace(is_aside=is_long)
        return
    # If several inputs could each go alone, they can probably all go.
    alike = (each for each in bench.evidence.leads if each.size.inputs <= lead.size.inputs + 1)
    common = set(lead.subsequence.inputs).intersection(*(it.subsequence.inputs for it in alike))
    # So can a recovery whose failure has gone.
    undoes = {number: bench.candidates.inputs[number].failure for number in common}
    for kept in {it for it in common if undoes[it] is None or undoes[it] in common}, common:
        if 0 < len(kept) < lead.size.inputs:
            yield Proposal(_with_only(bench, kept), chance=0.6, least=0.2)


def each_less_one(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far without each input in turn, since the estimates of what is
    needed can be wrong. For a bug that always comes, that is one replay of each.
    """
    needed = _all_but_needed(bench)
    for each in without_each_input(bench):
        if needed.issubset(each.inputs):
            yield Proposal(each, CHANCE_OF_A_NEEDLESS_INPUT)
        else:  # it gets as many replays, but nothing waits for them
            yield Proposal(each, CHANCE_OF_A_NEEDLESS_INPUT / 20, least=0.001)


def each_less_one_with_time(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the same with ample time and all the timing constraints, since an input may be
    needed only because it stands in for those. A miss of this also confirms the one before.
    """
    for kept in filter(None, bench.groups_of(bench.anchor).each_less_one):
        paced = cut_of(bench, bench.anchor, [*kept, TIME])
        patient = with_time_at_the_end(paced, bench.pacing.last_timer_s / 2)
        yield Proposal(patient if patient.added else replace(patient, orderings=None), chance=0.025)


def each_less_one_for_sure(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the same until so many replays have missed that the input is surely needed.

    It also tries the trace in its last form, if that has waits or a remedy. More time can overshoot
    a window, and a remedy can do the work of an input, so the other misses say nothing against it.
    """
    for each in without_each_input(bench):
        yield Proposal(each, CHANCE_OF_A_NEEDLESS_INPUT, least=least_chance(bench))
    if lead.size.inputs == 1:
        yield Proposal(_only_its_time(bench, lead), chance=0.01, is_remedy=True, tries=2)
    is_likely_to_stay = lead.ordering_count <= 2 or lead.tries >= FEW_TRIES
    tries = 2 if lead.subsequence.gaps else int(not bench.anchor.covers(lead))
    if tries and is_likely_to_stay:
        for kept in filter(None, bench.groups_of(bench.anchor).each_less_one):
            gaps = bench.pacing.own_gaps(lead.subsequence, kept)
            yield Proposal(replace(cut_of(bench, lead, kept), gaps=gaps), chance=0.02, tries=tries)
    # An input may do nothing but pass the time that a window needs, so a wait takes just that time.
    # Two replays can tell that only of a trace that comes back dependably.
    may_fill_a_window = lead.waits_s and is_likely_to_stay and not bench.acceptance.is_shaky
    for gone in lead.subsequence.inputs[1:-1] if may_fill_a_window else ():
        if waits := bench.pacing.gaps_in_place_of(lead.subsequence, gone, lead.orderings or ()):
            cut = replace(cut_of(bench, lead, lead.inputs - {gone}), gaps=waits)
            yield Proposal(cut, chance=0.01, tries=2)


def without_each_input(bench: Workbench) -> Iterator[Subsequence]:
    """Yields the best trace so far without each of its inputs in turn.

    The inputs that a strong fault has added belong together, and stay unless they are too many.
    """
    for kept in filter(None, bench.groups_of(bench.anchor).each_less_one):
        yield _with_only(bench, kept)
    if bench.lead.size.inputs == 1:
        yield _only_its_time(bench, bench.lead)
    if bench.lead.events > FEW_INPUTS:
        yield from each_less_one_extra(bench.lead.subsequence)


def _only_its_time(bench: Workbench, lead: Trial) -> Subsequence:
    """No input at all, and one wait that is as long as all of this trace's waits."""
    seconds = round(lead.waits_s, 2)
    return replace(_with_only(bench, ()), gaps=(Gap(END, seconds),) if seconds else ())


def _with_only(bench: Workbench, kept: Iterable[int]) -> Subsequence:
    anchor = bench.anchor
    return cut_of(bench, anchor, [*kept, TIME] if anchor.subsequence.gaps else [*kept])
