"""Tells a sick machine from a build that fails to start now and then, by a night's counts. No I/O.

Say that 40 runs had no verdict even before their first input. If the build were to blame, they
would be spread over the machines as all runs are. If all 40 are of one machine, which made a
quarter of the runs, then that machine is sick, and they say nothing of the controller.

Machines are compared only on the same topology, since a build may fail on a large one alone.

The runs of one shift share a sandbox, so a build that damages its own files once can fail all the
rest. So the same must hold if whole shifts are counted in place of runs.
"""

import math
from collections import Counter
from collections.abc import Mapping

from msgspec import Struct

# As for a single campaign, it takes four such runs, and at most two machines are excused.
_LEAST_RUNS, _MOST_MACHINES = 4, 2
_MOST_CHANCE = 0.001


class Starts(Struct, array_like=True):
    """The runs, or the shifts, of one machine on one topology."""

    judged: int = 0
    failed: int = 0  # the controller kept them from a verdict even before their first input


def sick_machines(starts: Mapping[str, Mapping[str, Starts]]) -> list[str]:
    """The machines whose failed starts are their own doing. `starts` is by topology and machine."""
    failed: Counter[str] = Counter()
    for by_machine in starts.values():
        failed.update({machine: each.failed for machine, each in by_machine.items()})
    suspects = sorted(+failed)
    if len(suspects) > _MOST_MACHINES or any(failed[it] < _LEAST_RUNS for it in suspects):
        return []
    # The chance that failures which strike at random all fall on so few machines, whichever.
    log_chance = _log_of_choices(len(failed), len(suspects))
    for by_machine in starts.values():
        runs = {machine: each.judged + each.failed for machine, each in by_machine.items()}
        failures = sum(each.failed for each in by_machine.values())
        log_chance += _log_of_choices(sum(runs.get(it, 0) for it in suspects), failures)
        log_chance -= _log_of_choices(sum(runs.values()), failures)
    return suspects if log_chance < math.log(_MOST_CHANCE) else []


def _log_of_choices(among: int, chosen: int) -> float:
    return math.lgamma(among + 1) - math.lgamma(chosen + 1) - math.lgamma(among - chosen + 1)
