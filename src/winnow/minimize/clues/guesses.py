"""Guesses at which inputs a bug needs. They decide what is tried first, and nothing else.

An input is suspect if it is recent, if its fault is still in force at the end, or if it touched a
suspect thing. Things (links, switches, ports, hosts) are suspect if the evidence for the violation
names them, or if a suspect input touched them.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from winnow.minimize.clues.history import OutlinedInput
from winnow.trace.scenarios.kinds import RECOVERY_OF
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation, Witness

_MOST = 0.6
_EXPECTED_CAUSE_INPUTS = 4.0
# How much of a thing's suspicion falls on inputs that only came near it.
_NEARBY_SHARE = 0.25
# How much of an input's suspicion falls on the things that it touched.
_PASSED_ON = 0.6
# Of a busy thing's inputs, about so many of the latest are suspect.
_LATEST_INPUTS = 6


def guess_suspicion(
    steps: list[OutlinedInput], violation: Violation, topology: Topology
) -> list[float]:
    """Estimates, for each input of a failing trace, the chance that the bug needs it."""
    if not steps:
        return []
    named: dict[str, float] = {}
    for thing, suspicion in _things_named(violation.witnesses[0], topology):
        named[thing] = max(named.get(thing, 0.0), suspicion)
    by_time = _by_time_and_kind(steps)
    first_hand = list(map(_either, by_time, _by_things(steps, named)))
    touched = dict(named)
    for step, suspicion in zip(steps, first_hand, strict=True):
        for things, share in ((step.touched, 1.0), (step.nearby, _NEARBY_SHARE)):
            for thing in things:
                passed_on = _PASSED_ON * share * suspicion * step.had_effect
                touched[thing] = max(touched.get(thing, 0.0), passed_on)
    return _calibrated(list(map(_either, by_time, _by_things(steps, touched))))


def switches_of_place(place: str) -> list[int]:
    if not re.fullmatch(r"(link|port|switch|switches) [\d:, -]+", place):
        return []
    return [int(number) for number in re.findall(r"(?<![:\d])\d+", place)]


def _things_named(witness: Witness, topology: Topology) -> Iterator[tuple[str, float]]:
    yield witness.place, 0.6
    switches = switches_of_place(witness.place)
    yield from ((f"switch {switch}", 0.3) for switch in switches)
    # Most faults are in the routes to a host, and the sender is just one of many.
    for position, host in enumerate(witness.hosts):
        yield f"host {host}", 0.4 if position else 0.15
    if not switches:
        # An error message, or an invariant of the user's own, may name anything.
        words = set(re.findall(r"[\w:.]*\w", witness.text.partition(": ")[2] or witness.text))
        yield from ((f"switch {word}", 0.2) for word in words if word.isdigit())
        for each in topology.hosts:
            if not words.isdisjoint((each.name, each.mac, each.ip)):
                yield f"host {each.name}", 0.5


def _by_time_and_kind(steps: list[OutlinedInput]) -> list[float]:
    last = steps[-1]
    commonness = Counter(step.line.do for step in steps)
    undone = {step.failure for step in steps}
    # Each clue is expected to explain so many inputs, and shares that out by these weights.
    clues = [
        (2.5, [float(step.burst == last.burst) for step in steps]),
        (0.8, [1 / (1 + last.burst - step.burst) ** 1.5 for step in steps]),
        (0.5, [float(_is_lasting(step) and step.number not in undone) for step in steps]),
        (0.1, [float(step.burst == 0) for step in steps]),
        (0.3, [1 / commonness[step.line.do] for step in steps]),
    ]
    suspicions = [0.0] * len(steps)
    for expected_inputs, weights in clues:
        total = sum(weights) or 1.0
        for index, weight in enumerate(weights):
            suspicions[index] += expected_inputs * weight / total
    return [min(_MOST, suspicion) for suspicion in suspicions]


def _is_lasting(step: OutlinedInput) -> bool:
    return step.had_effect and step.line.do in RECOVERY_OF and step.line.do != "hold"


def _by_things(steps: list[OutlinedInput], suspects: dict[str, float]) -> list[float]:
    later_inputs: defaultdict[tuple[str, float], int] = defaultdict(int)
    suspicions = []
    for step in reversed(steps):
        most = 0.0
        for things, share in ((step.touched, 1.0), (step.nearby, _NEARBY_SHARE)):
            for thing in things:
                age = later_inputs[thing, share] / _LATEST_INPUTS
                most = max(most, share * suspects.get(thing, 0.0) / (1 + age**2))
                later_inputs[thing, share] += 1
        suspicions.append(most)
    return suspicions[::-1]


def _calibrated(suspicions: list[float]) -> list[float]:
    """Scales down the estimates of how likely each input is to be needed for the bug.

    The raw ones rank the inputs well, but add up to more inputs than a bug usually needs.
    """
    sharpened = [min(_MOST, suspicion) ** 1.5 for suspicion in suspicions]
    scale = min(1.0, _EXPECTED_CAUSE_INPUTS / sum(sharpened))
    return [scale * suspicion for suspicion in sharpened]


def _either(one: float, other: float) -> float:
    return one + other - one * other
