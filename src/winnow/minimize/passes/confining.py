"""Confines a shaky lead's faults to one process of their replica.

    replica 1 is killed          process "app" of replica 1 is killed
    replica 1 starts       ->    process "app" of replica 1 starts

Killing all of a replica may also cost its store an election, or may not, as chance has it. The
confined fault has more words, so it leads only where it proves to be the dependable one.
"""

from msgspec.structs import replace

from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.rates import DEPENDABLE, tries_to_be_beyond_luck
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.workbench import Workbench

_MOST_INPUTS = 8
_FIRST_TRIES = 3


def ask_for_confined_faults(bench: Workbench, processes: tuple[str, ...], agenda: Agenda) -> bool:
    """For the smallest faults that have hit, once a candidate with them has proved shaky."""
    leads = bench.evidence.leads
    alike = (each for each in leads if each.size[:2] == leads[0].size[:2])
    smallest = next(filter(DEPENDABLE.rules_out, alike), None)
    if smallest is None or smallest.size.inputs > _MOST_INPUTS:
        return False
    confined = (_confined(bench, smallest, each) for each in processes if len(processes) > 1)
    is_open = [
        agenda.want(each, _tries_for(each))
        for each in confined
        if each is not smallest and not each.misses
    ]
    return any(is_open)


def _tries_for(trial: Trial) -> int:
    return _FIRST_TRIES if trial.tries < _FIRST_TRIES else tries_to_be_beyond_luck(trial)


def _confined(bench: Workbench, trial: Trial, process: str) -> Trial:
    candidate = trial.subsequence
    rewrites = dict(candidate.rewrites) | {
        number: replace(line, process=process)
        for number, line in bench.candidates.lines_of(candidate).items()
        if line.do.startswith("controller-") and line.process is None
    }
    return bench.trial(replace(candidate, rewrites=tuple(sorted(rewrites.items()))))
