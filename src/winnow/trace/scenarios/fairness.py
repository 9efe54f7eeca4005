"""Says which scenarios are fair to a target. Under any other, a correct controller may fail too.

A fair scenario keeps to these rules, whatever the target's invariants are:

- It has only faults that the target claims to survive.
- A *brief* fault, such as a channel that is down, ends before the next settle.
- A host announces its move only once. So it moves only after some calm, and nothing that could lose
  the announcement comes until the controller has answered it.

The fuzzer writes such scenarios. But any edit of one can break a rule:

    recorded    channel-down 2, 0.1 s, channel-up 2     an alarm 1.5 s later: a bug
    a cut       channel-down 2                          an alarm 1.5 s later, and rightly so

So replay/demands.py holds every replay of a search, and every variation that checks a fix, to these
rules as it was really played. A scenario that a person wrote may go beyond them, and its replays
may then go as far as it did.
"""

from collections.abc import Iterable, Iterator, Sequence
from math import inf
from typing import Literal, NamedTuple

from msgspec import Struct

from winnow.trace.scenarios.kinds import FAILURE_OF, FAULT_KINDS, KINDS, RECOVERY_OF, lifts
from winnow.trace.scenarios.lines import Action, Line, ReplicaName
from winnow.trace.scenarios.rounds import ends
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.routers import suits_routers
from winnow.trace.targets.target import Target
from winnow.trace.violation import NAMED_BY_WORDS, Violation

# All of these times are shares of the target's `grace`.
# For so long after a fault of the controller, it may rightly miss a host's move.
CALM_IN_GRACES = 1 / 3
# A controller that does not answer a move has read its announcement after the first of these times,
# and has saved it or told its peers after the second.
READ_IN_GRACES, ANSWER_IN_GRACES = 1 / 30, 1 / 5
# With messages held for longer than this, a controller may call an election.
LONG_HOLD_IN_GRACES = 1 / 20
# A brief fault is seldom longer than this, and a controller may complain while it is.
BRIEF_IN_GRACES = 1 / 3
# Now and then it lasts up to this long, and the controller must still recover once it has ended.
LONGEST_PAUSE_IN_GRACES = 1.5

NEVER_ENDS = "that never ends"

NetworkNeed = Literal["any", "redundant", "whole"]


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
    """Whether this fault may stay in force through a settle. Otherwise it is a brief one."""
    kind = KINDS[failure.do]
    if kind.lasts == "burst" or not kind.cuts_off:
        return kind.lasts != "burst"
    # Routers are judged only while all their daemons run and hear each other. And plain Raft may
    # never get a working leader while a partition is one-way or leaves a bridge.
    is_partial = failure.peer is not None or failure.way is not None
    return not target.routers and (target.fuzz_lasting_partial_partitions or not is_partial)


def longest_stretch_in_graces(failure: Line) -> float:
    """Up to which length a search may draw this fault out."""
    return BRIEF_IN_GRACES if KINDS[failure.do].lasts == "burst" else 1.0


def quorums_of(target: Target) -> list[frozenset[int]]:
    """The groups of machines of which the controller needs a majority."""
    return [frozenset(range(target.replicas)), *Layout(target).services]


def most_to_spare(quorum: frozenset[int]) -> int:
    return (len(quorum) - 1) // 2


def deafens(line: Line) -> bool:
    """A replica that is paused or cut off still has its switches, and no settle shows it. It
    swallows their announcements until the others take over, which may take all of `grace`.
    """
    return KINDS[line.do].cuts_off and KINDS[line.do].delays


def upsets(line: Line) -> bool:
    """Whether this input may set off a timeout or an election, whichever messages come."""
    return KINDS[line.do].upsets and line.selector is None


def reconnects(line: Line) -> bool:
    """Whether this input ends or begins the connections of the switch that it names."""
    kind = KINDS[FAILURE_OF.get(line.do, line.do)]
    return kind.disturbs and line.switch is not None and line.port is None and not line.selector


def could_lose(line: Line, move: Line) -> bool:
    """Whether the input `line` could keep the controller from seeing the frame with which a host
    has just announced its `move`.
    """
    if line.do == "host-move":  # announcements from two switches may be read in either order
        return line.host == move.host and line.switch != move.switch
    return KINDS[line.do].upsets or line.switch == move.switch


def patience_in_graces(line: Line) -> float:
    """How long after an unanswered move this input may come, if it could lose that.

    A fault of the calls between processes leaves the news with the replica that has read it, which
    must send it again, just as it must after a `drop`.
    """
    is_between_processes = "channel" in KINDS[line.do].optional and line.switch is None
    is_mild = is_between_processes and not KINDS[line.do].cuts_off
    return READ_IN_GRACES if is_mild else ANSWER_IN_GRACES


def network_needed_by(violation: Violation) -> NetworkNeed:
    """How much of the topology a fair test of this violation must keep.

    Winnow knows what its own invariants ask of any network. A user's may ask for things that only
    the whole network has. And a controller may rightly give up when its last way to a switch goes.
    """
    kind = violation.witnesses[0].kind
    if kind in ("custom", "command", *NAMED_BY_WORDS - {"uncaught"}):
        return "whole"
    return "redundant" if violation.invariant in ("crash", "exception") else "any"


class Disturbance(NamedTuple):
    """An input after which a host must not move for a while."""

    at: int
    calm_s: float
    is_of_a_switch: bool = False  # a settle does in the place of that time


class Faults:
    """Follows the lines of a scenario, which name replicas by number, and says what they ask of the
    controller. Each line is known by a number of the caller's choice, such as its index.
    """

    def __init__(self, target: Target) -> None:
        self._target = target
        self._fair = fair_faults(target)
        self._quorums = [each for each in quorums_of(target) if each]
        self.in_force: dict[int, Line] = {}  # only those that hinder the controller or a switch
        self._last_upset: int | None = None
        self._reconnected: dict[int | None, int] = {}  # by switch, since the last settle

    def take(self, at: int, line: Line, had_effect: bool = True) -> list[str]:
        """Returns the name of each way in which this line goes beyond the target's claims."""
        if line.do == "settle":
            self._reconnected.clear()
            return [f"{name} that outlasts a settle" for name in self.brief.values()]
        kind = KINDS[line.do]
        excesses = [f"{line.do} of {it.process}" for it in self._fair.spared if it.is_hit_by(line)]
        if line.do in self._fair.ruled_out:
            excesses.append(line.do)
        self.in_force = {n: it for n, it in self.in_force.items() if not _ends_outage(line, it)}
        if not had_effect:
            return excesses
        # Until a wiped or upgraded replica has caught up, the others must carry on without it.
        others = (it for it in self.in_force.values() if it.replica != line.replica)
        if (
            kind.ends_process
            and kind.starts_process
            and any(KINDS[it.do].cuts_off for it in others)
        ):
            excesses.append(f"{line.do} while another replica is out")
        is_hindrance = kind.cuts_off or kind.lasts == "burst" or reconnects(line)
        if is_hindrance and line.do in RECOVERY_OF and not (line.selector or line.name):
            self.in_force[at] = line
        if upsets(line):
            self._last_upset = at
        if reconnects(line):
            self._reconnected[line.switch] = at
        return excesses

    @property
    def brief(self) -> dict[int, str]:
        """Names each fault in force that must end before the next settle."""
        brief = {
            n: f"a {it.do}" for n, it in self.in_force.items() if not may_last(it, self._target)
        }
        for quorum in self._quorums:
            out: set[ReplicaName | None] = set()
            for at, line in self.in_force.items():
                is_out = KINDS[line.do].cuts_off and line.peer is None and line.replica in quorum
                if is_out and len(out := out | {line.replica}) > most_to_spare(quorum):
                    brief.setdefault(at, "a loss of its majority")
        return brief

    def disturbances_before(self, move: Line) -> Iterator[Disturbance]:
        """Yields the inputs so far that must lie some time back if this move is to come next."""
        grace_s = self._target.check.grace_s
        if self._target.fuzz_finds_silent_hosts:
            return
        if self._last_upset is not None:
            yield Disturbance(self._last_upset, CALM_IN_GRACES * grace_s)
        yield from (Disturbance(at, grace_s) for at, it in self.in_force.items() if deafens(it))
        if move.switch in self._reconnected:
            yield Disturbance(self._reconnected[move.switch], CALM_IN_GRACES * grace_s, True)


def excesses_of(lines: Iterable[Line], target: Target) -> set[str]:
    """Names each way in which a scenario goes beyond the target's claims, whatever its timing."""
    faults = Faults(target)
    excesses = {each for at, line in enumerate(lines) for each in faults.take(at, line)}
    return excesses | {f"{name} {NEVER_ENDS}" for name in faults.brief.values()}


def factors_for_waits(lines: Sequence[Line], target: Target) -> tuple[float, float]:
    """The least and the greatest factor by which a round may scale the waits of these lines."""
    moves = (line for line in lines if line.do == "host-move")
    has_risk = any(could_lose(line, move) for move in moves for line in lines if line is not move)
    waits_s = sum(line.wait_s + sum(it.wait_s for it in line.orderings) for line in lines)
    is_brief = waits_s > 0 and not all(may_last(line, target) for line in lines)
    most = max(BRIEF_IN_GRACES * target.check.grace_s / waits_s, 1.0) if is_brief else inf
    return float(has_risk and not target.fuzz_finds_silent_hosts), most


def _ends_outage(line: Line, failure: Line) -> bool:
    if failure.replica is None or failure.do == "channel-down":
        return ends(line, failure)
    restarts = KINDS[line.do].starts_process and KINDS[failure.do].ends_process
    # A pause ends with its process.
    kills = KINDS[line.do].ends_process and failure.do == "controller-pause"
    return (restarts or kills or line.do == RECOVERY_OF[failure.do]) and lifts(line, failure)
