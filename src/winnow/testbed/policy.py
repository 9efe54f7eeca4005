"""The interface between the testbed and a *policy*, which decides whether each message is
delivered, held or lost. The only policy is the one in gate/, which enforces a scenario's order of
events.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from winnow.trace.events import Fate, MessageRoute, Node, StateChange
from winnow.trace.scenarios.lines import ALL_PROCESSES


@dataclass(eq=False, slots=True)
class Channel:
    """One direction of one connection. When a connection is made again, it gets new channels."""

    source: Node
    dest: Node
    deliver: Callable[[bytes], None]
    held: int = 0  # how many of its messages are waiting
    route: MessageRoute | None = None  # None for OpenFlow
    # Set only for a stream that cannot skip a message, such as HTTP/2. To lose one of its messages,
    # the exchange calls this, which resets the whole connection.
    reset: Callable[[], None] | None = None
    is_open: bool = True
    can_skip: Callable[[bytes], bool] | None = None  # says which messages need no such reset


class TimerOrder(NamedTuple):
    """An instruction to delay the timers of one of the controller's processes, or to let one
    replica's fire before the others', so that it wins an election.
    """

    process: str
    replica: int | None  # whose timers are delayed; None for those of every replica
    winner: int | None  # whose timer is to fire first; None if nobody's is to fire
    is_due: bool = False  # the ordering's `wait` is over, so the winner's is to fire now

    @property
    def is_hurrying(self) -> bool:
        """Whether one replica's clock is being run faster than the others' just now, so that its
        timer fires first.
        """
        return self.is_due and self.process != ALL_PROCESSES


@dataclass(slots=True)
class Orders:
    """The decisions about held messages and timers that the testbed has yet to carry out.

    The code that enforces the scenario adds to them. A message is named by its position in the
    trace.
    """

    # The fates of messages that it had held.
    outcomes: list[tuple[int, Fate]] = field(default_factory=list)
    # The input number of a drop or a hold, and the message that it caught.
    catches: list[tuple[int, int]] = field(default_factory=list)
    timers: list[TimerOrder] = field(default_factory=list)  # all that are in force just now
    # The processes, by name, whose leader is cut off. Their winners cannot be hurried.
    unhurried: set[str] = field(default_factory=set)
    is_starting_up: bool = False  # the run has just begun, and some process is not up yet


@dataclass(slots=True)
class Moment:
    now_s: float = 0.0
    idle_s: float = 0.0  # a clock that runs only while the controller has nothing to do
    is_still: bool = False  # every replica is idle, with nothing left to read


class Policy(Protocol):
    """Decides whether each message is delivered, held back or lost.

    It must keep the order on each channel, so once it holds a message, it must hold or lose all
    that follow on that channel.
    """

    orders: Orders

    def sent(
        self, position: int, channel: Channel, data: bytes, label: str, now_s: float
    ) -> Fate: ...

    def state_changed(self, position: int, change: StateChange) -> None: ...

    def tick(self, moment: Moment) -> None: ...

    def closed(self, channel: Channel) -> None:
        """Tells the policy that a channel has closed, and that any messages held on it are lost."""
