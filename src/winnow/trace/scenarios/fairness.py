"""The one rule for what a target claims to survive. Under anything else, a correct controller may
fail too.

The fuzzer keeps to it, and so does every fault that a search adds or rewrites. But a search can
also break it by leaving a recovery out:

    recorded    partition 0 "in", heal 0 "in"     no master afterwards: a bug
    a cut       partition 0 "in"                  no master meanwhile: plain Raft has none either

So each of its replays is held to the rule once more when it is judged. A scenario that a person
wrote may go beyond the target's claims, and its replays may then go as far as it did.
"""

from collections.abc import Iterable

from msgspec import Struct

from winnow.trace.scenarios.kinds import FAULT_KINDS, KINDS, RECOVERY_OF, lifts
from winnow.trace.scenarios.lines import Action, Line
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.routers import suits_routers
from winnow.trace.targets.target import Target

# For this share of `grace` after a fault of the controller, it may rightly miss a host's move.
CALM_IN_GRACES = 1 / 3


class Spared(Struct, frozen=True):
    """A process, and the kinds of fault that must not hit it."""

    process: str
    kinds: tuple[str, ...]
    machines: tuple[int, ...]
    speaks_openflow: bool

    def is_hit_by(self, line: Line) -> bool:
        if line.replica is None or {line.do, KINDS[line.do].variety_of}.isdisjoint(self.kinds):
            return False
        if line.switch is not None:
            return self.speaks_openflow
        if line.process is not None:
            return line.process == self.process
        # A role is a replica's, and all replicas have the same processes.
        return (line.replica if isinstance(line.replica, int) else 0) in self.machines


class FairFaults(Struct, frozen=True):
    """Says which faults a target claims to survive."""

    ruled_out: tuple[Action, ...] = ()
    spared: tuple[Spared, ...] = ()

    def allows(self, line: Line) -> bool:
        return line.do not in self.ruled_out and not self.spares(line)

    def spares(self, line: Line) -> bool:
        return any(each.is_hit_by(line) for each in self.spared)


def fair_faults(target: Target) -> FairFaults:
    spared = []
    for process in (each for each in target.processes if each.spared):
        layout = Layout(target)
        machines = tuple(at for at, group in enumerate(layout.groups) if group == process.on)
        speaks_openflow = process.name == layout.controller
        spared.append(Spared(process.name, process.spared, machines, speaks_openflow))
    ruled_out = tuple(kind for kind in FAULT_KINDS if not weight_of(kind, target))
    return FairFaults(ruled_out, tuple(spared))


def weight_of(kind: Action, target: Target) -> float:
    if target.routers and not suits_routers(Line(kind)):
        return 0
    is_ruled_out = target.fuzz_weights.get(KINDS[kind].variety_of or kind) == 0
    return target.fuzz_weights.get(kind, 0 if is_ruled_out else KINDS[kind].weight or 0)


def may_last(failure: Line, target: Target) -> bool:
    """Whether the target claims to keep its invariants for as long as this fault is in force."""
    if not KINDS[failure.do].cuts_off:
        return True
    # Routers are judged only while all their daemons run and hear each other. And plain Raft may
    # never get a working leader while a partition is one-way or leaves a bridge.
    is_partial = failure.peer is not None or failure.way is not None
    return not target.routers and (target.fuzz_lasting_partial_partitions or not is_partial)


def quorums_of(target: Target) -> list[frozenset[int]]:
    """The groups of machines of which the controller needs a majority."""
    return [frozenset(range(target.replicas)), *Layout(target).services]


def most_to_spare(quorum: frozenset[int]) -> int:
    return (len(quorum) - 1) // 2


def excesses_of(inputs: Iterable[Line], target: Target) -> set[str]:
    """Names each way in which a run that ends after these inputs goes beyond the target's claims.

    The inputs are as a trace has them, with numbers for their replicas.
    """
    fair = fair_faults(target)
    excesses: set[str] = set()
    outages: list[Line] = []
    for line in inputs:
        if line.do in fair.ruled_out:
            excesses.add(line.do)
        excesses |= {f"{line.do} of {it.process}" for it in fair.spared if it.is_hit_by(line)}
        outages = [each for each in outages if not _ends_outage(line, each)]
        if KINDS[line.do].cuts_off and line.do in RECOVERY_OF:
            outages.append(line)
    excesses |= {
        f"a lasting {each.do} of this kind" for each in outages if not may_last(each, target)
    }
    out = {each.replica for each in outages if each.peer is None}
    if any(len(out & quorum) > most_to_spare(quorum) for quorum in quorums_of(target) if quorum):
        excesses.add("a lasting loss of its majority")
    return excesses


def _ends_outage(line: Line, failure: Line) -> bool:
    restarts = KINDS[line.do].starts_process and KINDS[failure.do].ends_process
    # A pause ends with its process.
    kills = KINDS[line.do].ends_process and failure.do == "controller-pause"
    return (restarts or kills or line.do == RECOVERY_OF[failure.do]) and lifts(line, failure)
