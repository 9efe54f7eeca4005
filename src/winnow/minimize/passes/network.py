"""Moves the best trace so far to a handful of switches.

Switches are not cut at random, which would mostly leave the network in pieces. `clues/network.py`
makes three networks around the inputs.
"""

from collections.abc import Iterator

from winnow.minimize.candidates import SwitchChoice
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.evidence.trials import FEW_INPUTS, MANY_SWITCHES, Trial
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence

# More inputs than this name so many switches that a smaller network would gain little.
_MOST_INPUTS_ON_FEW_SWITCHES = 128
# A network that is only a little smaller tells a reader no more, and often makes a race harder to
# win. It then takes dozens of replays to notice that and to go back.
_MOST_SHARE_OF_THE_SWITCHES = 0.6


def far_fewer_switches(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the best trace so far on a network with at most half of its switches.

    This is tried early, since every later replay then starts sooner and has fewer paths to take. If
    the bug does not come back, it is not tried again until half of the inputs have gone.
    """
    if lead.size.inputs <= FEW_INPUTS and lead.size.switches > MANY_SWITCHES:
        # This must not be lost to one unlucky miss.
        smaller = on_network(bench, lead.subsequence, SwitchPicker.as_recorded)
        if smaller != lead.subsequence:
            yield Proposal(smaller, chance=0.6, least=0.005)
        return
    larger = bench.evidence.a_little_larger(lead)
    if not any(each.misses and each.size.switches < lead.size.switches for each in larger):
        smaller = on_network(bench, lead.subsequence, SwitchPicker.as_recorded)
        if 0 < len(smaller.switches or ()) <= lead.size.switches / 2:
            yield Proposal(smaller, chance=0.3)


def on_network(bench: Workbench, candidate: Subsequence, choose: SwitchChoice) -> Subsequence:
    """Returns the trace on the network that `choose` picks, unless that is hardly smaller.

    It is also unchanged if a network with as many switches broke an invariant before any input.
    """
    switches = len(candidate.switches or bench.outline.topology.switches)
    is_long = len(candidate.inputs) > _MOST_INPUTS_ON_FEW_SWITCHES
    if not bench.shrinks_topology or is_long or switches <= bench.effort.few_enough_switches:
        return candidate
    smaller = bench.candidates.on_switches(candidate, choose)
    most = _MOST_SHARE_OF_THE_SWITCHES * switches
    is_of_use = bench.evidence.unsound_switches < len(smaller.switches or ()) <= most
    return smaller if is_of_use else candidate
