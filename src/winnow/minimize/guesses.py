"""Guesses at which inputs a bug needs. They decide what is tried first, and nothing else."""

import re
from collections import Counter
from dataclasses import dataclass

from winnow.minimize.history import Step
from winnow.trace.topology import Topology
from winnow.trace.violation import Violation

# No input is ever beyond suspicion, or above it.
_LEAST, _MOST = 1e-5, 0.5


@dataclass(frozen=True)
class Neighbourhood:
    switches: frozenset[int]
    hosts: frozenset[str]


def nearness_to_witness(violation: Violation, topology: Topology) -> Neighbourhood:
    witness = violation.witnesses[0]
    switches = {hop.switch for hop in witness.path}
    if violation.invariant != "crash":
        place = re.sub(r":\d+", "", witness.place)
        switches.update(int(number) for number in re.findall(r"\d+", place))
    return Neighbourhood(frozenset(switches & set(topology.switches)), frozenset(witness.hosts))


def guess_suspicion(steps: list[Step], violation: Violation, topology: Topology) -> list[float]:
    """For each step, the chance that the bug needs it."""
    if not steps:
        return []
    near = nearness_to_witness(violation, topology)
    last_burst = steps[-1].burst
    commonness = Counter(step.line.do for step in steps)
    clues = [
        (2.0, [float(step.burst == last_burst) for step in steps]),
        (1.0, [1 / (1 + last_burst - step.burst) for step in steps]),
        (1.0, [float(bool(near.switches.intersection(step.switches))) for step in steps]),
        (1.0, [float(step.line.host in near.hosts) for step in steps]),
        (0.5, [1 / commonness[step.line.do] for step in steps]),
    ]
    suspicions = [0.0] * len(steps)
    for expected_inputs, weights in clues:
        total = sum(weights) or 1.0
        for index, weight in enumerate(weights):
            suspicions[index] += expected_inputs * weight / total
    return [
        min(_MOST, max(_LEAST, suspicion)) if step.had_effect else _LEAST
        for step, suspicion in zip(steps, suspicions, strict=True)
    ]
