"""Moves the best trace so far to a handful of switches.

Switches are not cut at random, which would mostly leave the network in pieces. `clues/network.py`
makes three networks around the inputs.
"""

from collections.abc import Iterable, Iterator

from winnow.minimize.candidates import SwitchChoice
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence

# More inputs than this name so many switches that a smaller network would gain little.
_MOST_INPUTS_ON_FEW_SWITCHES = 128


def far_fewer_switches(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far on a network with at most half of its switches.

    This is tried early, since every later replay then starts sooner and has fewer paths to take. If
    the bug does not come back, it is not tried again until half of the inputs have gone.
    """
    larger = bench.evidence.a_little_larger(lead)
    if not any(each.misses and each.size.switches < lead.size.switches for each in larger):
        for each in _on_networks(bench, lead.subsequence, [SwitchPicker.as_recorded]):
            if len(each.switches or ()) <= lead.size.switches / 2:
                yield Proposal(each, chance=0.3)


def fewer_switches(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    choices = SwitchPicker.fewest, SwitchPicker.as_recorded, SwitchPicker.with_neighbours
    yield from (Proposal(each, 0.2) for each in _on_networks(bench, lead.subsequence, choices))


def _on_networks(
    bench: Workbench, candidate: Subsequence, choices: Iterable[SwitchChoice]
) -> Iterator[Subsequence]:
    """Yields the shortened trace on each of the smaller networks that `choices` pick.

    It omits those with too few switches: no more than in a network that has already broken an
    invariant before any input went in.
    """
    if bench.shrinks_topology and len(candidate.inputs) <= _MOST_INPUTS_ON_FEW_SWITCHES:
        for choose in choices:
            smaller = bench.candidates.on_switches(candidate, choose)
            if len(smaller.switches or ()) > bench.evidence.unsound_switches:
                yield smaller
