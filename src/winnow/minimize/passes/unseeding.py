"""Gets a search off the controller's recorded seeds, with which no trace can be certified.

A search begins with fresh seeds in every replay, since most bugs need no other. It falls back on
the recorded ones only if the whole trace misses. They then make the cuts sure, and the short trace
that is left must hit once without them: as it is, in a later round, or with a stronger fault. From
that hit on, the search forgets that it had seeds (`Evidence.set_seeded_aside`).
"""

from collections.abc import Iterator
from itertools import chain

from msgspec.structs import replace

from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.passes.steadying import longer_outages
from winnow.minimize.passes.stronger import stronger
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.trace.seeds import without_steering


def once(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Gives each short lead one replay with fresh seeds. A long one gets that only where starts are
    dear, since the time may then run out before it is short.
    """
    if lead.size.inputs <= FEW_INPUTS or bench.effort.are_starts_dear:
        yield Proposal(replace(lead.subsequence, seeds=()), chance=0.4, tries=1)


def in_every_way(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the lead with fresh seeds, also in the forms that may force what a seed had decided.

    It also tries the lead without steering alone. A hit of that certifies nothing, but it shows
    that the failure is the build's own.
    """
    seeds, tries = bench.candidates.seeds_of(lead.subsequence), bench.effort.tries_to_measure
    fresh = replace(lead.subsequence, seeds=())
    yield Proposal(fresh, chance=0.3, tries=tries, rounds=bench.most_rounds(fresh))
    for each in chain(stronger(bench, fresh), longer_outages(bench, lead)):
        yield Proposal(replace(each, seeds=()), chance=0.1, tries=2)
    if without_steering(seeds) not in (seeds, ()):
        yield Proposal(replace(fresh, seeds=without_steering(seeds)), chance=0.1, tries=FEW_TRIES)


def back_to_the_seeds(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Looks for a trace to hand over that the recorded seeds make sure, since the lead was only
    lucky. That is the lead with those seeds, or else the whole trace.
    """
    if bench.outline.seeds and not bench.first_rounds.seeded and bench.was_only_lucky(lead):
        for each in replace(lead.subsequence, seeds=None), bench.candidates.as_recorded:
            yield Proposal(each, is_remedy=True, tries=1)
