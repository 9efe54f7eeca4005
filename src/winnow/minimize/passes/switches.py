"""Moves the lead to a handful of switches.

This comes early, since every later replay then starts sooner, and the controller has fewer paths
to choose from. Switches are not cut at random, which would mostly leave the network in pieces.
`clues/network.py` makes three networks around the lead, and the smallest that hits is taken.
"""

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.passes.workbench import Workbench

_CHOICES = (SwitchPicker.fewest, SwitchPicker.as_recorded, SwitchPicker.with_neighbours)
# With more, the inputs name so many switches that there is little to gain.
_MOST_INPUTS = 4 * FEW_INPUTS
# After so many, the bug seems to need its network, and the question waits for the last lead.
_MOST_EARLY_MISSES = 10
_NEAR_THE_END = 12
_TRIES = 2


def ask_for_far_fewer_switches(bench: Workbench, lead: Trial, agenda: Agenda) -> bool:
    """While inputs are still being cut, a smaller network is worth one replay if it halves this."""
    failed = (each for each in bench.evidence.input_trials if each.inputs >= lead.inputs)
    misses = sum(each.misses for each in failed if each.size.switches < lead.size.switches)
    if not bench.shrinks_topology or lead.size.inputs > _MOST_INPUTS or misses > _MOST_EARLY_MISSES:
        return False
    trial = bench.trial(bench.candidates.on_switches(lead.subsequence, SwitchPicker.as_recorded))
    is_open = bench.is_worth_moving(lead, trial, factor=2) and agenda.want(trial, 1)
    # So small a lead may be the last, and then this saves a round.
    if lead.size.inputs <= _NEAR_THE_END and not lead.misses:
        trial = bench.trial(bench.candidates.on_switches(lead.subsequence, SwitchPicker.fewest))
        is_open |= bench.is_worth_moving(lead, trial) and agenda.want(trial, 1)
    return is_open


def ask_for_fewer_switches(bench: Workbench, lead: Trial, agenda: Agenda) -> bool:
    if not bench.shrinks_topology or lead.size.inputs > _MOST_INPUTS:
        return False
    is_open = False
    for choose in _CHOICES:
        trial = bench.trial(bench.candidates.on_switches(lead.subsequence, choose))
        is_open |= bench.is_worth_moving(lead, trial) and agenda.want(trial, _TRIES)
    if is_open or lead.size.inputs > FEW_INPUTS:
        return is_open
    # An input may be needed only to close a path that its own switches have opened.
    fewest = bench.candidates.on_switches(lead.subsequence, SwitchPicker.fewest).switches
    for kept in bench.facts.groups_of(lead.subsequence.inputs).each_less_one:
        without = replace(lead.subsequence, inputs=kept.sorted())
        smaller = bench.candidates.on_switches(without, SwitchPicker.fewest)
        is_sound = len(smaller.switches or ()) > bench.evidence.unsound_switches
        if is_sound and smaller.switches not in (fewest, lead.subsequence.switches):
            is_open |= agenda.want(bench.trial(smaller), 1)
    return is_open
