"""Guesses at which inputs a bug needs. They decide what is tried first, and nothing else.

This is a *backward slice*. The violation makes some things suspect: its place, its hosts, the
switches on its frame's path, and the bursts that last wrote the entries there. The trace is then
read from its end. An input that touched a suspect thing is suspect, and passes a share of that on
to all else that it touched, for the inputs before it:

    input                      is suspect through   and passes it on to
    link 7-9 goes down         the violation        switches 7 and 9, its burst, its kind
    h3 moves to port 7:2       switch 7             h3, both of its ports, the switch that it left
    switch 4 reboots           switch 4, h3's last  its burst, its kind

An input is also suspect by itself if it is recent or of a rare kind, and a fault if it lasted long.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from winnow.minimize.clues.history import OutlinedInput
from winnow.trace.scenarios.kinds import RECOVERY_OF, REPLICAS
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation, Witness

_MOST = 0.6
_EXPECTED_CAUSE_INPUTS = 4.0
# How much of a thing's suspicion falls on inputs that only came near it. Then how much passes
# between inputs of one burst, and between inputs of one kind.
_NEARBY_SHARE, _BURST_SHARE, _KIND_SHARE = 0.25, 0.35, 0.1
# How much of an input's suspicion falls on the things that it touched.
_PASSED_ON = 0.6
# A thing's suspicion counts half for an input if so many later ones have touched it too.
_LATEST_INPUTS = 6


def guess_suspicion(
    steps: list[OutlinedInput],
    violation: Violation,
    topology: Topology,
    writing_bursts: Iterable[int] = (),
) -> list[float]:
    """Estimates, for each input of a failing trace, the chance that the bug needs it.

    `writing_bursts` are those that last wrote the entries which the violation's frame has met.
    """
    if not steps:
        return []
    suspects: defaultdict[str, float] = defaultdict(float)
    for thing, suspicion in _things_named(violation.witnesses[0], topology):
        suspects[thing] = max(suspects[thing], suspicion)
    suspects.update((f"burst {burst}", 0.2) for burst in writing_bursts)
    return _calibrated(_sweep(steps, suspects))


def _sweep(steps: list[OutlinedInput], suspects: defaultdict[str, float]) -> list[float]:
    """Reads the inputs from the last to the first, and adds to the suspect things as it goes."""
    later_inputs: Counter[tuple[str, float]] = Counter()
    suspicions = []
    for step, by_itself in zip(reversed(steps), reversed(_by_time_and_kind(steps)), strict=True):
        ties, by_things = [*_ties_of(step)], 0.0
        for thing, share in ties:
            age = later_inputs[thing, share] / _LATEST_INPUTS
            by_things = max(by_things, share * suspects[thing] / (1 + age))
        suspicions.append(by_itself + by_things - by_itself * by_things)
        for thing, share in ties if step.had_effect else ():
            suspects[thing] = max(suspects[thing], _PASSED_ON * share * suspicions[-1])
            later_inputs[thing, share] += 1
    return suspicions[::-1]


def switches_of_place(place: str) -> list[int]:
    if not re.fullmatch(r"(link|port|switch|switches) [\d:, -]+", place):
        return []
    return [int(number) for number in re.findall(r"(?<![:\d])\d+", place)]


def _ties_of(step: OutlinedInput) -> Iterator[tuple[str, float]]:
    """Yields the things that tie an input to others, each with its share of suspicion."""
    yield from ((thing, 1.0) for thing in step.touched)
    yield from ((thing, _NEARBY_SHARE) for thing in step.nearby)
    yield f"burst {step.burst}", _BURST_SHARE
    yield f"kind {step.kind}", _KIND_SHARE


def _things_named(witness: Witness, topology: Topology) -> Iterator[tuple[str, float]]:
    yield witness.place, 0.6
    switches = switches_of_place(witness.place)
    yield from ((f"switch {switch}", 0.3) for switch in switches)
    yield from ((f"switch {hop.switch}", 0.2) for hop in witness.path)
    yield REPLICAS, 0.1  # all of the faulty state has been in their hands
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
    commonness = Counter(step.kind for step in steps)
    undone = {step.failure for step in steps}
    began_s: dict[int | None, float] = {step.number: step.at_s for step in steps}
    lasted_s = [step.at_s - began_s.get(step.failure, step.at_s) for step in steps]
    # Each clue is expected to explain so many inputs, and shares that out by these weights.
    clues = [
        (2.5, [float(step.burst == last.burst) for step in steps]),
        (0.8, [1 / (1 + last.burst - step.burst) ** 1.5 for step in steps]),
        (0.5, [float(_is_lasting(step) and step.number not in undone) for step in steps]),
        (0.2, [seconds**2 for seconds in lasted_s]),
        (0.1, [float(step.burst == 0) for step in steps]),
        (0.3, [1 / commonness[step.kind] for step in steps]),
    ]
    suspicions = [0.0] * len(steps)
    for expected_inputs, weights in clues:
        total = sum(weights) or 1.0
        for index, weight in enumerate(weights):
            suspicions[index] += expected_inputs * weight / total
    return [min(_MOST, suspicion) for suspicion in suspicions]


def _is_lasting(step: OutlinedInput) -> bool:
    return step.had_effect and step.line.do in RECOVERY_OF and step.line.do != "hold"


def _calibrated(suspicions: list[float]) -> list[float]:
    """Scales down the estimates of how likely each input is to be needed for the bug.

    The raw ones rank the inputs well, but add up to more inputs than a bug usually needs.
    """
    sharpened = [min(_MOST, suspicion) ** 1.5 for suspicion in suspicions]
    scale = min(1.0, _EXPECTED_CAUSE_INPUTS / sum(sharpened))
    return [scale * suspicion for suspicion in sharpened]
