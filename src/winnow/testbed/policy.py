"""What the testbed tells the gate, and what it is told in return."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from winnow.trace.events import Fate, MessageRoute, Node, StateChange


@dataclass(eq=False, slots=True)
class Channel:
    """One direction of one connection. A new connection is a new channel."""

    source: Node
    dest: Node
    deliver: Callable[[bytes], None]
    held: int = 0  # how many of its messages are waiting
    route: MessageRoute | None = None  # None for OpenFlow
    # Of a stream that can lose nothing, like HTTP/2: resets the connection, and closes the channel.
    # That is what the loss of one of its messages comes to.
    reset: Callable[[], None] | None = None
    is_open: bool = True


@dataclass(slots=True)
class Orders:
    """What a policy has decided since the testbed last looked. Messages go by their positions."""

    outcomes: list[tuple[int, Fate]] = field(default_factory=list)  # of messages that it held
    catches: list[tuple[int, int]] = field(default_factory=list)  # a drop or hold, and its message


@dataclass(slots=True)
class Moment:
    now_s: float = 0.0
    idle_s: float = 0.0  # a clock that runs only while the controller has nothing to do
    is_still: bool = False  # every replica is idle, with nothing left to read


class Policy(Protocol):
    """It must keep the order of each channel: behind a held message, it holds or loses all."""

    orders: Orders

    def sent(
        self, position: int, channel: Channel, data: bytes, label: str, now_s: float
    ) -> Fate: ...

    def state_changed(self, position: int, change: StateChange) -> None: ...

    def tick(self, moment: Moment) -> None: ...

    def closed(self, channel: Channel) -> None:
        """What was held on this channel is lost."""
