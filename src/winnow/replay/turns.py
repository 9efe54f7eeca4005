"""Has the controller read one frame's packet-ins in the order in which it answered them.

A frame that crosses several switches may raise a packet-in at each, all at once. They arrive on
different connections, so the order of delivery does not fix the order in which the controller reads
them. Each is therefore held until the controller is done with the one before.
"""

from collections import deque
from collections.abc import Hashable

from winnow.replay.bursts import Burst, Step
from winnow.testbed.policy import Moment
from winnow.testbed.queues import Queues
from winnow.trace.events import Message

_MOST_TURNS = 32
# A controller that is never idle must not keep the others waiting for ever.
_LONGEST_TURN_S = 0.2


def recorded_turns(burst: Burst, step: Step) -> tuple[int, ...]:
    """The switches that reported this input's frame, and got a flow-mod before the next input."""
    if step.line.do not in ("host-send", "host-move"):
        return ()
    inputs = (each.position for each in burst.steps if each.number is not None)
    end = next((position for position in inputs if position > step.position), None)
    events = burst.following(step.position) if end is None else burst.between(step.position, end)
    reporters: set[int] = set()
    answered: dict[int, None] = {}
    for event in events:
        if isinstance(event.record, Message):
            if event.is_reflex and event.sort.type == "PACKET_IN":
                reporters.add(event.record.source)
            elif event.record.dest in reporters and event.sort.type.startswith("FLOW_MOD"):
                answered[event.record.dest] = None
    return tuple(answered) if 1 < len(answered) <= _MOST_TURNS else ()


class Turns:
    def __init__(self, queues: Queues) -> None:
        self._queues = queues
        self._waiting: deque[int] = deque()
        self._turn_began_s = 0.0

    @property
    def is_over(self) -> bool:
        return not self._waiting

    def begin(self, switches: tuple[int, ...], now_s: float) -> None:
        self._waiting, self._turn_began_s = deque(switches[1:]), now_s

    def reason_to_wait(self, switch: int) -> Hashable | None:
        return ("turn", switch) if switch in self._waiting else None

    def tick(self, moment: Moment) -> None:
        is_due = moment.is_still or moment.now_s - self._turn_began_s > _LONGEST_TURN_S
        if self._waiting and is_due:
            self._queues.lift(("turn", self._waiting.popleft()))
            self._turn_began_s = moment.now_s
