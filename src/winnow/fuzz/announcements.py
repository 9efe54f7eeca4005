"""Sees to it that the controller hears of every move of a host.

A host announces a move only once. If a fault of ours lost the announcement, the blackhole that
follows would be no bug. So a host moves only while the replicas and its new switch are steady, and
whatever could lose the announcement waits until the controller has acted on it.
"""

from collections.abc import Collection

from msgspec.structs import replace

from winnow.fuzz.terrain import Terrain
from winnow.trace.scenarios.kinds import KINDS, undo_of
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.topologies.topology import EdgePort

# These may be caught while the next fault waits for the controller to act on a move.
_ANSWERS = ("FLOW_MOD", "BARRIER_REQUEST", "BARRIER_REPLY")
# In bursts. If its table-miss entry was dropped, a switch is deaf until the next audit.
_UNSTEADY_AFTER_RECONNECT = 2
_UNSTEADY_AFTER_LOSSY_RECONNECT = 20
# With messages held for longer than this part of `grace`, a controller may call an election.
_LONG_HOLD = 1 / 20


class Announcements:
    def __init__(self, terrain: Terrain, grace_s: float) -> None:
        self._terrain = terrain
        self._grace_s = grace_s
        self._burst = 0
        self._now_s = self._calm_from_s = 0.0
        self._steady_from: dict[int, int] = {}  # a burst, by switch
        self._lines: list[Line] = []  # of this burst
        self._unheard: list[Line] = []
        # The controller might hear of a newcomer before it hears that the other host has left.
        self._left: set[EdgePort] = set()
        self._is_rough = False

    @property
    def calm_in_s(self) -> float:
        """A settle cannot see an election timer that is about to fire, so a move waits longer."""
        return max(self._calm_from_s - self._now_s, 0.0)

    @property
    def longest_pause_s(self) -> float:
        return self._grace_s * (_LONG_HOLD if self._unheard else 1.5)

    def begin_burst(self, now_s: float) -> None:
        self._burst += 1
        self._now_s = now_s
        if self._is_rough:
            # A replica that is paused or cut off still has its switches, and no settle shows it.
            # It swallows their announcements until the others take over, which may take `grace`.
            is_deaf = bool(_left_deaf(self._lines))
            calm_from_s = now_s + self._grace_s / (1 if is_deaf else 3)
            self._calm_from_s = max(self._calm_from_s, calm_from_s)
        if any(line.do == "drop" for line in self._lines):
            for line in filter(_reconnects, self._lines):
                self._unsteady(line, _UNSTEADY_AFTER_LOSSY_RECONNECT)
        self._lines, self._unheard, self._is_rough = [], [], False
        self._left.clear()

    def free_ports(self, out_of_order: Collection[int | None]) -> list[EdgePort]:
        terrain = self._terrain
        taken = {*terrain.places.values(), *self._left}
        return [
            port
            for port in terrain.edge_ports
            if port not in taken
            and port.switch not in out_of_order
            and self._steady_from.get(port.switch, 0) <= self._burst
        ]

    def timing_for(self, line: Line, wanted: Line) -> Line | None:
        """When the line may go in, as a settle's `wait` and `after`. None if not in this burst."""
        is_rough = self._is_rough or self._holds_too_long(wanted)
        if _is_move(line) and (is_rough or (self.calm_in_s and self._lines)):
            return None
        if _is_move(line) and any(each.do == "port-up" for each in self._lines):
            return None  # that port's host has just announced itself, and may be heard last
        if _is_move(line) and self.calm_in_s:
            return Line("settle", wait_s=round(self.calm_in_s, 3))
        if not any(_could_lose(line, move) for move in self._unheard):
            return wanted
        # Only if nothing else is under way does a flow-mod at the new switch show that it heard.
        *traps, move = self._lines
        acted = Selector(move.switch, "to-switch", "FLOW_MOD")
        if not all(trap.selector and trap.selector.type in _ANSWERS for trap in traps):
            return None
        # A controller that sets up routes only on demand never shows that it heard.
        return Line("settle", after=acted, within_s=self._grace_s / 5) if _is_move(move) else None

    def take(self, line: Line) -> None:
        """The line has been added to the burst. The terrain does not yet know of its move."""
        is_calm_wait = not self._lines and line.wait_s == round(self.calm_in_s, 3)
        if is_calm_wait:
            self._calm_from_s = 0.0
        else:
            self._is_rough |= self._holds_too_long(line)
        self._lines.append(line)
        if line.selector is not None:
            return
        if any(_could_lose(line, move) for move in self._unheard):
            self._unheard = []  # it has waited for that
        self._is_rough |= KINDS[line.do].upsets
        if _reconnects(line):
            self._unsteady(line, _UNSTEADY_AFTER_RECONNECT)
        if _is_move(line) and line.host:
            self._unheard.append(line)
            self._left.add(self._terrain.places[line.host])

    def _holds_too_long(self, waiting: Line) -> bool:
        """Whether messages are kept back for so long, while this line waits for its turn."""
        is_long = max(waiting.wait_s, waiting.within_s or 0) > self._grace_s * _LONG_HOLD
        return is_long and any(KINDS[each.do].delays for each in self._lines)

    def _unsteady(self, line: Line, bursts: int) -> None:
        assert line.switch is not None
        earlier = self._steady_from.get(line.switch, 0)
        self._steady_from[line.switch] = max(earlier, self._burst + bursts)


def _is_move(line: Line) -> bool:
    return line.do == "host-move"


def _left_deaf(lines: list[Line]) -> list[Line]:
    """The pauses and partitions that these lines begin, and do not end."""
    untimed = {replace(line, wait_s=0.0, after=None, within_s=None, orderings=()) for line in lines}
    deafening = (line for line in lines if KINDS[line.do].cuts_off and KINDS[line.do].delays)
    return [line for line in deafening if undo_of(line) not in untimed]


def _reconnects(line: Line) -> bool:
    return line.switch is not None and line.port is None and line.selector is None


def _could_lose(line: Line, move: Line) -> bool:
    if _is_move(line):  # announcements from two switches may be read in either order
        return line.host == move.host
    return KINDS[line.do].upsets or line.switch == move.switch
