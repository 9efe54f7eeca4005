"""Sees to it that the controller hears of every move of a host.

A host announces a move only once. If one of the fuzzer's own faults lost the announcement, the
blackhole that follows would be no bug. So a host moves only while the replicas and its new switch
are steady, and whatever could lose the announcement waits until the controller has acted on it.
"""

from collections import Counter
from collections.abc import Collection
from itertools import dropwhile
from math import inf

from msgspec.structs import replace

from winnow.fuzz.terrain import Terrain
from winnow.protocols.southbound import ENTRY_WRITES
from winnow.trace.scenarios.fairness import (
    ANSWER_IN_GRACES,
    CALM_IN_GRACES,
    LONG_HOLD_IN_GRACES,
    LONGEST_PAUSE_IN_GRACES,
    could_lose,
    deafens,
    reconnects,
)
from winnow.trace.scenarios.kinds import KINDS, undo_of
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.topologies.topology import EdgePort

# These may be caught while the next fault waits for the controller to act on a move.
_ANSWERS = (*ENTRY_WRITES, "BARRIER_REQUEST", "BARRIER_REPLY", "WRITE_REPLY", "GNMI_SET_REPLY")
# For so many bursts after a switch has reconnected, no host moves to it. If its table-miss entry
# may have been dropped, it sends no packet-ins until the controller next checks its tables.
_UNSTEADY_AFTER_RECONNECT = 2
_UNSTEADY_AFTER_LOSSY_RECONNECT = 20


class Announcements:
    def __init__(self, terrain: Terrain, grace_s: float, entry_write: str = "FLOW_MOD") -> None:
        self._terrain, self._entry_write = terrain, entry_write
        self._grace_s = grace_s
        self._burst = 0
        self._now_s = self._calm_from_s = 0.0
        self._steady_from: Counter[int] = Counter()  # by switch: the first burst for a move to it
        self._lines: list[Line] = []  # of this burst
        self._unheard: list[Line] = []  # the moves that the controller may not have read yet
        # The controller might hear of a newcomer before it hears that the other host has left.
        self._left: set[EdgePort] = set()
        self._is_rough = False  # this burst may set off a timeout or an election

    @property
    def calm_in_s(self) -> float:
        """How many more seconds a host's move must wait, after a fault of a replica.

        Waiting for the network to go quiet is not enough, since that does not show an election
        timer which is about to fire.
        """
        return max(self._calm_from_s - self._now_s, 0.0)

    @property
    def longest_pause_s(self) -> float:
        """The longest wait that the fuzzer may put between two inputs just now.

        It is short while the controller may not yet have heard of a host's move.
        """
        return self._grace_s * (LONG_HOLD_IN_GRACES if self._unheard else LONGEST_PAUSE_IN_GRACES)

    @property
    def may_be_known_to_one_replica(self) -> bool:
        """Whether the latest group of inputs both moves a host and drops a message between
        replicas.

        Only one replica may then have heard of the move. The next inputs must not cut that replica
        off before it has told the others again.
        """
        drops = (each.selector for each in self._lines if each.do == "drop" and each.selector)
        return any(map(_is_move, self._lines)) and any(each.type is None for each in drops)

    def begin_burst(self, now_s: float) -> None:
        self._burst += 1
        self._now_s = now_s
        if self._is_rough:
            is_deaf = bool(_left_deaf(self._lines))
            calm_from_s = now_s + self._grace_s * (1 if is_deaf else CALM_IN_GRACES)
            self._calm_from_s = max(self._calm_from_s, calm_from_s)
        if any(line.do == "drop" for line in self._lines):
            for line in filter(reconnects, self._lines):
                self._unsteady(line, _UNSTEADY_AFTER_LOSSY_RECONNECT)
        self._lines, self._unheard, self._is_rough = [], [], False
        self._left.clear()

    def free_ports(self, out_of_order: Collection[int | None]) -> list[EdgePort]:
        """Lists the free ports to which a host may move.

        They are those from which the frame that announces its move is sure to reach the controller.
        """
        terrain = self._terrain
        taken = {*terrain.places.values(), *self._left}
        return [
            port
            for port in terrain.edge_ports
            if port not in taken
            and port.switch not in out_of_order
            and self._steady_from[port.switch] <= self._burst
        ]

    def timing_for(self, line: Line, wanted: Line, answer_s: float = inf) -> Line | None:
        """Decides when an input may go in, so that the controller still hears of every host that
        moves.

        `wanted` is the timing that the fuzzer would like, and the answer is the timing to use. Both
        are scenario lines of which only the waits (`wait` and `after`) matter. The answer is None
        if the input must be put off until the network has next gone quiet. `answer_s` is a generous
        bound on the time that the controller takes to answer a move.
        """
        is_rough = self._is_rough or self._holds_too_long(wanted)
        if _is_move(line) and (is_rough or (self.calm_in_s and self._lines)):
            return None
        if _is_move(line) and any(each.do == "port-up" for each in self._lines):
            return None  # that port's host has just announced itself, and may be heard last
        if _is_move(line) and self.calm_in_s:
            return Line("settle", wait_s=round(self.calm_in_s, 3))
        if not any(could_lose(line, move) for move in self._unheard):
            return wanted
        # Only if nothing else is under way does a flow-mod at the new switch show that it heard.
        *traps, move = self._lines
        acted = Selector(move.switch, "to-switch", self._entry_write)
        caught = {trap.selector.type if trap.selector else "an input" for trap in traps}
        # A second move needs only that the first has been read, and may race with its replication.
        # It has been once the controller has been idle for longer than its answer usually takes.
        is_quick = answer_s <= self._grace_s * LONG_HOLD_IN_GRACES
        if _is_move(line) and _is_move(move) and is_quick and caught <= {None, *_ANSWERS}:
            return Line("settle", after=acted, within_s=answer_s)
        if not caught <= set(_ANSWERS):
            return None
        # A controller that sets up routes only on demand never shows that it heard.
        within_s = ANSWER_IN_GRACES * self._grace_s
        return Line("settle", after=acted, within_s=within_s) if _is_move(move) else None

    def take(self, line: Line) -> None:
        """Notes an input that the fuzzer has just chosen, to keep track of which hosts' moves are
        at risk.

        For a move, call it before `Terrain.move`, while the host is still at its old port.
        """
        if not self._lines and line.wait_s == round(self.calm_in_s, 3):  # it has waited that out
            self._calm_from_s = 0.0
        else:
            self._is_rough |= self._holds_too_long(line)
        self._lines.append(line)
        if line.selector is not None:
            return
        if any(could_lose(line, move) for move in self._unheard):
            self._unheard = []  # it has waited for that
        self._is_rough |= KINDS[line.do].upsets
        if reconnects(line):
            self._unsteady(line, _UNSTEADY_AFTER_RECONNECT)
        if _is_move(line) and line.host:
            self._unheard.append(line)
            self._left.add(self._terrain.places[line.host])

    def _holds_too_long(self, waiting: Line) -> bool:
        """Whether messages that are being held or delayed would be kept so long that the replicas
        might call an election, if the wait before the input `waiting` were added.
        """
        lines = dropwhile(lambda each: not KINDS[each.do].delays, self._lines)
        waits_s = [max(each.wait_s, each.within_s or 0) for each in (*lines, waiting)]
        return sum(waits_s[1:]) > self._grace_s * LONG_HOLD_IN_GRACES

    def _unsteady(self, line: Line, bursts: int) -> None:
        assert line.switch is not None
        self._steady_from[line.switch] = max(self._steady_from[line.switch], self._burst + bursts)


def _is_move(line: Line) -> bool:
    return line.do == "host-move"


def _left_deaf(lines: list[Line]) -> list[Line]:
    """Returns the pauses and partitions of replicas that these inputs begin and do not end."""
    untimed = {replace(line, wait_s=0.0, after=None, within_s=None, orderings=()) for line in lines}
    return [line for line in lines if deafens(line) and undo_of(line) not in untimed]
