"""Builds the shortened versions of a trace that the search tries, all in one standard form.

Two versions that would run alike then compare equal, and their replays are counted together.
"""

from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from winnow.minimize.clues.moves import (
    Port,
    among_masters,
    last_ports,
    origins_of,
    starts_of,
    to_free_ports,
)
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.outline import Outline
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Subsequence
from winnow.replay.graph import END
from winnow.trace.scenarios.fairness import network_needed_by
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS
from winnow.trace.scenarios.lines import Action, Line
from winnow.trace.seeds import Seed
from winnow.trace.topologies.topology import HostStart

# The simplest first. Each of these does less than the next of its sort, or is easier to picture.
_FAULTS_BY_SIMPLICITY: tuple[Action, ...] = (
    "link-down",
    "channel-down",
    "switch-down",
    "controller-crash",
    "controller-pause",
    "partition",
)
_MORE_THAN_ANY_FIELDS = 8
_AS_WRITTEN, _AS_RECORDED = 1, 2
MOST_INPUTS_OF_A_GUESS = 64  # a short guess has the best chance in its recorded order

SwitchChoice = Callable[[SwitchPicker, Sequence[Line]], set[int]]
# Equal for candidates that do the same things, on whichever switches and in any order.
Faults = tuple[tuple[int, ...], tuple[tuple[int, Line], ...]]


class Size(NamedTuple):
    """How large a shortened trace is.

    This is the search's one definition of "simpler": two sizes are compared field by field, and the
    first field that differs decides.
    """

    inputs: int
    complexity: int  # of its faults, against that of the recorded ones
    switches: int
    # Its orderings, unless they are listed: those that its author wrote are more than a list, and
    # all that the recording gives are more again.
    unlisted: int
    listed_orderings: int
    gaps_s: float
    seeds: int  # the values that it names

    @property
    def has_recorded_orderings(self) -> bool:
        return self.unlisted == _AS_RECORDED


class Candidates:
    def __init__(self, outline: Outline) -> None:
        self.inputs = {each.number: each for each in outline.inputs}
        self.as_recorded = Subsequence(tuple(sorted(self.inputs)))
        # All that is cut from this one can be certified, since it names none of the recorded seeds.
        self.whole = replace(self.as_recorded, seeds=() if outline.seeds else None)
        # The inputs that end a fault which keeps messages from the controller while it lasts.
        self.outage_ends = {
            each.number
            for each in outline.inputs
            if each.failure in self.inputs and _is_an_outage(self.inputs[each.failure].line)
        }
        self.network = SwitchPicker(outline.topology, outline.original.violation.witnesses[0])
        self._topology = outline.topology
        self._needs_redundancy = network_needed_by(outline.original.violation) == "redundant"
        self._may_overlap = outline.may_overlap
        self._has_shares = outline.has_shares
        self._recorded_seeds = outline.seeds
        self._moves = {
            each.number: each.line
            for each in outline.inputs
            if each.line.do == "host-move" and each.had_effect
        }
        self._origins = origins_of(self._moves.items(), outline.topology)
        self._last_ports = last_ports(self._moves.values(), outline.topology)
        self._witness = outline.original.violation.witnesses[0]
        # The search asks for the same few candidates after every replay, so they are remembered.
        self.on_switches = lru_cache(maxsize=128)(self._on_switches)
        self.tidied = lru_cache(maxsize=128)(self._tidied)

    def size_of(self, candidate: Subsequence) -> Size:
        complexity = sum(
            complexity_of(line) - complexity_of(self.inputs[number].line)
            for number, line in candidate.rewrites
            if number in self.inputs
        )
        switches = len(candidate.switches or self._topology.switches)
        gaps_s = sum(gap.seconds for gap in candidate.gaps)
        listed = len(candidate.orderings or ()) + len(candidate.added) + len(candidate.gaps)
        listed += len(candidate.extras)
        unlisted = _AS_RECORDED if candidate.style == "recorded" else _AS_WRITTEN
        unlisted *= candidate.orderings is None
        seeds = sum(len(seed.values) for seed in self.seeds_of(candidate))
        return Size(len(candidate.inputs), complexity, switches, unlisted, listed, gaps_s, seeds)

    def overlapped(self, candidate: Subsequence) -> Subsequence:
        """The same trace with its far bursts played together, if that is much quicker."""
        is_long = len(candidate.inputs) > MOST_INPUTS_OF_A_GUESS and candidate.style == "recorded"
        return replace(candidate, overlaps=True) if self._may_overlap and is_long else candidate

    def seeds_of(self, candidate: Subsequence) -> tuple[Seed, ...]:
        return self._recorded_seeds if candidate.seeds is None else candidate.seeds

    def faults_of(self, candidate: Subsequence) -> Faults:
        rewrites = (each for each in candidate.rewrites if each[0] not in self._moves)
        return candidate.inputs, tuple(rewrites)

    def lines_of(self, candidate: Subsequence) -> dict[int, Line]:
        """Returns the inputs that a shortened trace keeps, by their numbers in the recording.

        A fault that was rewritten to a simpler one is given as rewritten. A host's move is given as
        recorded, even if a replay has to send that host to another port.
        """
        rewritten = {n: line for n, line in candidate.rewrites if n not in self._moves}
        return {n: rewritten.get(n) or self.inputs[n].line for n in candidate.inputs}

    def _tidied(self, candidate: Subsequence) -> Subsequence:
        """Makes a shortened trace consistent again after inputs or switches were left out of it.

        The waits and rewrites that belonged to the missing inputs are removed, and each host that
        moves is sent to a port which is free.
        """
        kept = set(candidate.inputs)
        has_switch = set(candidate.switches or self._topology.switches).__contains__
        moves = [(number, line) for number, line in self._moves.items() if number in kept]
        starts = self._starts_for(candidate.inputs, candidate.switches)
        topology = self._topology.with_hosts_at(starts) if moves else self._topology
        rewrites = to_free_ports(moves, self._origins, topology, has_switch) if moves else {}
        rewrites |= {
            n: line for n, line in candidate.rewrites if n in kept and n not in self._moves
        }
        added = tuple(edge for edge in candidate.added if edge.line == END or edge.line in kept)
        return replace(
            candidate,
            added=added,
            extras=tuple(it for it in candidate.extras if it.beside < 0 or it.beside in kept),
            gaps=tuple(gap for gap in candidate.gaps if gap.before == END or gap.before in kept),
            rewrites=tuple(sorted(rewrites.items())),
            starts=starts,
            overlaps=candidate.overlaps and len(kept) > MAX_INPUTS_WITH_HISTORY,
        )

    def _starts_for(
        self, inputs: tuple[int, ...], switches: tuple[int, ...] | None = None
    ) -> tuple[HostStart, ...]:
        """Chooses the port at which each host starts, to make up for recorded moves that are left
        out.

        A host that still moves starts where its first kept move found it. Any other that matters to
        the violation or to an input starts where the recording left it.
        """
        if not self._moves:
            return ()
        wanted: dict[str, Port] = {}
        named: set[object] = {*self._witness.hosts}
        for number in inputs:
            line = self.inputs[number].line
            if number in self._origins:
                wanted.setdefault(line.host or "", self._origins[number])
            else:
                named.update((line.a, line.b, line.switch, line.host, line.to))
        # On a switch that is gone, the host would be too, and the cut would miss for that alone.
        spares = [(each.switch, each.port) for each in self._topology.spare_ports if switches]
        for host, port in wanted.items():
            if switches and port[0] not in switches:
                free = (at for at in spares if at[0] in switches and at not in wanted.values())
                wanted[host] = next(free, port)
        for host, port in self._last_ports.items():
            if host in named or port[0] in named:
                wanted.setdefault(host, port)
        if self._has_shares and self._witness.path:
            moves = [self._moves[number] for number in inputs if number in self._moves]
            wanted = among_masters(wanted, moves, self._witness, self._topology)
        return starts_of(wanted, self._last_ports, self._topology)

    def _on_switches(self, candidate: Subsequence, choose: SwitchChoice) -> Subsequence:
        if not self._topology.switches:
            return candidate  # the target brings its own, so there are none to leave out
        network = self.network.with_hosts_at(self._starts_for(candidate.inputs))
        extras = (each.line for each in candidate.extras)
        lines = [*self.lines_of(candidate).values(), *extras]
        switches = choose(network, lines)
        if self._needs_redundancy:
            switches = network.with_spares(switches, lines)
        is_all = len(switches) == len(self._topology.switches)
        return self.tidied(replace(candidate, switches=None if is_all else tuple(sorted(switches))))


def _is_an_outage(line: Line) -> bool:
    return KINDS[line.do].delays or KINDS[line.do].cuts_off


def complexity_of(line: Line) -> int:
    """Scores a fault by how hard it is for a reader to picture, so that the minimizer can prefer
    simpler ones.

    A recovery scores as its failure does. Each optional field, such as one that names a process,
    adds to the score.
    """
    fault = FAILURE_OF.get(line.do, line.do)
    is_ranked = fault in _FAULTS_BY_SIMPLICITY
    rank = _FAULTS_BY_SIMPLICITY.index(fault) if is_ranked else len(_FAULTS_BY_SIMPLICITY)
    narrowing = sum(getattr(line, name) is not None for name in KINDS[line.do].optional)
    return _MORE_THAN_ANY_FIELDS * rank + narrowing
