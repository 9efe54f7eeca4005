"""Lets those inputs of a long trace go in together that share nothing.

A controller works in rounds, and to route around ten dead links costs it little more than to route
around one. An input need follow only the earlier ones that acted on the same things. So these three
bursts can be played as two *layers*:

    recorded      1-2 down, h1 moves | 1-2 up, 3-4 down | h2 moves, 3-4 up
    overlapped    1-2 down, h1 moves, 3-4 down, h2 moves | 1-2 up, 3-4 up

The inputs of one burst that share something are a *strand*. It may be a race, so it stays in one
piece and keeps the waits that it was written with. It goes into the first layer after those of the
strands that it must follow.

A burst *stays* as it was recorded if it is near the violation, in time or in place, or if its
effects have no one place, like those of an election. No input is moved past such a burst.

A race between two things that share nothing is lost, if it lies far from the violation. So only a
search asks for this, and tries the recorded order too. journal/overlapping-bursts.md has the gains.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from math import inf

from msgspec.structs import replace

from winnow.replay.derive import limits
from winnow.replay.derive.reading import Mark
from winnow.replay.derive.timers import Onset
from winnow.replay.graph import Edge
from winnow.replay.history import Habits
from winnow.testbed.gate.player import Cue
from winnow.trace.events import Input
from winnow.trace.scenarios.kinds import touched_by
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation

# So many of the last bursts stay, and so many of the last at what the violation names.
_NEAR_BURSTS = 4
_NEAR_IN_GRACES = 1.25  # and all this close to it, since one may have started the timer behind it


def may_move(line: Line, leader: int | None) -> bool:
    """Whether an input acts on one link, switch or host, or on a replica that is only a backup of
    the `leader`. Any other may change all that the controller does.
    """
    if line.name or line.command:
        return False
    switch = line.selector.switch if line.selector else line.switch
    is_of_a_backup = line.replica is not None and leader not in (None, line.replica, line.peer)
    return is_of_a_backup or (line.a, switch, line.host) != (None, None, None)


@dataclass(eq=False)
class _Strand:
    inputs: list[Input]
    changes: set[str]
    rests_on: set[str]  # things that it needs as they are. Other strands may rest on them too

    def meets(self, other: "_Strand") -> bool:
        uses = other.changes | other.rests_on
        return not (self.changes.isdisjoint(uses) and self.rests_on.isdisjoint(other.changes))

    def joined(self, other: "_Strand") -> "_Strand":
        inputs = sorted(self.inputs + other.inputs, key=lambda it: (it.time_us, it.number))
        return _Strand(inputs, self.changes | other.changes, self.rests_on | other.rests_on)


@dataclass
class _Layers:
    strands: list[list[_Strand]] = field(default_factory=list)
    # For each thing, how many layers reach up to its latest change, and up to its latest use.
    _to_change: dict[str, int] = field(default_factory=dict)
    _to_use: dict[str, int] = field(default_factory=dict)

    def add(self, strand: _Strand) -> None:
        after_uses = (self._to_use.get(each, 0) for each in strand.changes)
        after_changes = (self._to_change.get(each, 0) for each in strand.rests_on)
        index = max((*after_uses, *after_changes), default=0)
        if index == len(self.strands):
            self.strands.append([])
        self.strands[index].append(strand)
        self._to_change |= dict.fromkeys(strand.changes, index + 1)
        for each in strand.changes | strand.rests_on:
            self._to_use[each] = max(self._to_use.get(each, 0), index + 1)


class Overlap:
    """Divides the kept inputs into the bursts that stay, and the layers between those."""

    def __init__(
        self,
        bursts: Sequence[list[Mark]],
        kept: Mapping[int, Line],
        topology: Topology,
        violation: Violation | None,
        onset: Onset,
        habits: Habits,
    ) -> None:
        """`kept` has the lines that are to go in, by their numbers."""
        self._habits = habits
        self._ports = {host.name: (host.switch, host.port) for host in topology.hosts}
        self.staying: list[int] = []  # the numbers of those bursts' inputs
        self._layers_before: dict[int, _Layers] = {}  # by the first input of each such burst
        played = [(burst, inputs) for burst in bursts if (inputs := _kept_in(burst, kept))]
        near, layers = _near(violation, [inputs for _, inputs in played]), _Layers()
        for index, (burst, inputs) in enumerate(played):
            strands = self._strands_of(inputs)
            has_election = habits.has_leader and len({it.record.master for it in burst}) > 1
            ago_s = onset.ago_s.get(inputs[-1].number, inf)
            is_near = index in near or ago_s <= _NEAR_IN_GRACES * habits.grace_s
            if is_near or has_election or not all(map(self._may_move, inputs)):
                self.staying += (each.number for each in inputs)
                self._layers_before[inputs[0].number], layers = layers, _Layers()
            else:
                for strand in strands:
                    layers.add(strand)

    def with_layers(self, cues: Iterable[Cue]) -> Iterator[Cue]:
        """Puts the layers among the cues of the bursts that stay."""
        for cue in cues:
            layers = None if cue.number is None else self._layers_before.get(cue.number)
            for layer in layers.strands if layers else ():
                # The strands that wait for nothing go first, and so all at once.
                in_order = sorted(layer, key=lambda strand: any(self._edges_in(strand)))
                for it in (each for strand in in_order for each in strand.inputs):
                    leaders = dict(it.leaders)
                    yield Cue(it.line, it.number, master=it.master, leaders=leaders, is_moved=True)
                yield Cue(SETTLE, master=layer[-1].inputs[-1].master)
            yield cue

    def edges(self) -> Iterator[Edge]:
        for layers in self._layers_before.values():
            for strand in (each for layer in layers.strands for each in layer):
                yield from self._edges_in(strand)

    def _edges_in(self, strand: _Strand) -> Iterator[Edge]:
        """A line that followed an input of another strand has nothing left to wait for."""
        for before, each in pairwise(strand.inputs):
            if each.number != before.number + 1:
                continue
            if each.line.wait_s:
                yield Edge("wait", each.number, seconds=each.line.wait_s)
            if each.line.after:
                waited_s = (each.time_us - before.time_us - before.took_us) / 1e6
                seconds = limits.to_await(waited_s, False, self._habits)
                yield Edge("aim", each.number, first=each.line.after, seconds=seconds)

    def _may_move(self, step: Input) -> bool:
        has_one_leader = self._habits.has_leader and not step.leaders  # a store may have another
        return may_move(step.line, step.master if has_one_leader else None)

    def _strands_of(self, inputs: list[Input]) -> list[_Strand]:
        strands: list[_Strand] = []
        for strand in map(self._strand_of, inputs):
            for other in [each for each in strands if each.meets(strand)]:
                strands.remove(other)
                strand = other.joined(strand)
            strands.append(strand)
        return strands

    def _strand_of(self, step: Input) -> _Strand:
        """Call it for each input in turn, since it follows the hosts from port to port."""
        line, changes = step.line, set(touched_by(step.line))
        hosts = [each for each in (line.host, line.to) if each in self._ports]
        ports = [self._ports[each] for each in hosts]
        if line.host and line.switch is not None and line.port is not None:
            changes |= {f"port {switch}:{port}" for switch, port in ports}
            self._ports[line.host] = line.switch, line.port
        switches = {line.a, line.b, line.switch, *(switch for switch, _ in ports)} - {None}
        rests_on = {f"switch {each}" for each in switches} | {f"host {each}" for each in hosts}
        return _Strand([step], changes, rests_on | {f"port {at}:{port}" for at, port in ports})


def _kept_in(burst: list[Mark], kept: Mapping[int, Line]) -> list[Input]:
    inputs = (mark.record for mark in burst if isinstance(mark.record, Input))
    return [replace(each, line=kept[each.number]) for each in inputs if each.number in kept]


def _near(violation: Violation | None, bursts: list[list[Input]]) -> set[int]:
    """The indices of the last bursts, and of the last ones that touch what the violation names."""
    named: set[str] = set()
    for witness in violation.witnesses[:1] if violation else ():
        named |= {witness.place, *(f"host {host}" for host in witness.hosts[1:])}
    at_the_place = [
        index
        for index, inputs in enumerate(bursts)
        if any(not named.isdisjoint(touched_by(each.line)) for each in inputs)
    ]
    return {*range(len(bursts))[-_NEAR_BURSTS:], *at_the_place[-_NEAR_BURSTS:]}
