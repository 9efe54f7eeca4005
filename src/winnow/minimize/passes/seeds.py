"""Leaves the controller's seeds to chance, unless the bug needs one."""

from msgspec.structs import replace

from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.rates import DEPENDABLE
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.passes.workbench import Workbench
from winnow.trace.seeds import Seed, simpler_seeds


def ask_for_other_seeds(
    bench: Workbench, lead: Trial, recorded: tuple[Seed, ...], agenda: Agenda
) -> bool:
    """Measures the lead with each choice of seeds, from none up, until one is dependable."""
    if not recorded or lead.size.inputs > FEW_INPUTS:
        return False
    for seeds in dict.fromkeys([(), *simpler_seeds(recorded), None]):
        trial = bench.trial(replace(lead.subsequence, seeds=seeds))
        if not DEPENDABLE.rules_out(trial):
            is_remedy = trial is not lead and lead.subsequence.seeds is not None
            return agenda.want(trial, DEPENDABLE.tries_to_trust(trial) if is_remedy else 1)
    return False
