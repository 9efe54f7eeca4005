"""The policy of a scenario: every message goes on at once, unless a drop or a hold catches it."""

from dataclasses import dataclass

from winnow.testbed.policy import Channel, Moment
from winnow.testbed.queues import Queues
from winnow.trace.events import Fate, StateChange
from winnow.trace.lines import Line, Selector
from winnow.trace.selecting import contradict, selects_message


@dataclass(eq=False)
class _Trap:
    number: int
    selector: Selector
    is_drop: bool


class Traps:
    def __init__(self) -> None:
        self._queues = Queues()
        self.orders = self._queues.orders
        self._armed: list[_Trap] = []
        self._holding: list[_Trap] = []

    def take(self, number: int, line: Line) -> None:
        """Any line may be passed; only a drop, a hold or a release does something."""
        selector = line.selector or Selector()
        if line.do in ("drop", "hold"):
            self._armed.append(_Trap(number, selector, is_drop=line.do == "drop"))
        elif line.do == "release":
            self.release(selector)

    def release(self, selector: Selector) -> None:
        self._armed = [
            trap for trap in self._armed if trap.is_drop or contradict(trap.selector, selector)
        ]
        ended = [trap for trap in self._holding if not contradict(trap.selector, selector)]
        self._holding = [trap for trap in self._holding if trap not in ended]
        self._queues.lift(*ended)

    def disarm(self) -> None:
        self._armed = []

    def sent(self, position: int, channel: Channel, data: bytes, label: str = "") -> Fate:
        trap = self._spring(position, channel, data, label) if self._armed else None
        if trap and trap.is_drop:
            return Fate.LOST
        return self._queues.admit(position, channel, trap)

    def _spring(self, position: int, channel: Channel, data: bytes, label: str) -> _Trap | None:
        for trap in self._armed:
            if selects_message(
                trap.selector, channel.source, channel.dest, data, channel.route, label
            ):
                self._armed.remove(trap)
                if not trap.is_drop:
                    self._holding.append(trap)
                self.orders.catches.append((trap.number, position))
                return trap
        return None

    def closed(self, channel: Channel) -> None:
        self._queues.closed(channel)

    def state_changed(self, position: int, change: StateChange) -> None:
        """A scenario finds these in the recording."""

    def tick(self, moment: Moment) -> None:
        """Nothing here ends by itself."""
