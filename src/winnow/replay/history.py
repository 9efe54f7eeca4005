"""A run, boiled down to what its order is made of: its lines, and the waves of events among them.

Edges are derived from this, and never from the records. So a replay's own history, which is small
enough to travel with its answer, can stand in for the recording.

Left out is all that no replay could get wrong, or need get right: heartbeats and polls, a switch's
report of an input, and its answer to a request, which all come at once. Holding the request holds
the answer.
"""

from msgspec import Struct

from winnow.trace.events import MessageRoute
from winnow.trace.scenarios.lines import Line, Ordering, Selector


class Wave(Struct, frozen=True, array_like=True, gc=False):
    """Events with one fingerprint that came without a break."""

    # Only a switch that a line of the burst names has its number here. Which of the others are
    # written to depends on the paths that the controller chose.
    fingerprint: Selector
    sent_us: int
    delivered_us: int | None  # None if it was lost, or a hold caught it, and so is in no race
    delivered_after: int  # the index in its burst of the last step before it was delivered, or -1
    # Heartbeats or polls have this fingerprint too, so counting them would go wrong.
    is_like_chatter: bool = False
    held_by: int | None = None  # the number of the hold that it waited for
    # It was never sent, but was due: the usual sequel in a conversation that was cut short.
    is_due_only: bool = False
    route: MessageRoute | None = None  # of a client's call, or of a server's answer

    @property
    def is_anonymous(self) -> bool:
        """It is among the members of a store, say, so its fingerprint names no replica."""
        fingerprint = self.fingerprint
        return (fingerprint.replica, fingerprint.sender, fingerprint.receiver) == (None,) * 3


class Aim(Struct, frozen=True, array_like=True):
    """The event that a line's `after` met."""

    fingerprint: Selector
    sent_us: int
    is_chatter: bool


class PlayedLine(Struct, frozen=True, omit_defaults=True):
    """A line as it went in."""

    line: Line
    number: int | None  # None for a settle
    time_us: int  # of a settle, when it began
    waited_us: int = 0  # since the line before was done with
    master: int | None = None
    had_effect: bool = True  # of a drop or a hold: it caught something
    waves: tuple[Wave, ...] = ()  # those that were sent after it, and before the next line
    aim: Aim | None = None
    victim: Selector | None = None  # the fingerprint of what a drop or a hold caught
    # The switches that reported its frame, in the order in which the controller answered them.
    reporters: tuple[int, ...] = ()
    races: tuple[Ordering, ...] = ()  # of its own `order`, those between two messages
    took_us: int = 0  # a command takes its time, in the replay too
    leaders: tuple[tuple[str, int], ...] = ()

    @property
    def done_us(self) -> int:
        """When the next line began to wait."""
        return self.time_us + self.took_us


# The steps up to and including a settle.
Burst = tuple[PlayedLine, ...]


class Habits(Struct, frozen=True, array_like=True):
    """The little that the rules need to know of the controller and the run."""

    quiet_s: float  # its batching delay: how long it may sleep in the middle of some work
    grace_s: float
    # One replica is master of nearly all switches. The others are then alike, and which of them
    # takes over is chance.
    has_leader: bool
    is_scripted: bool  # a person wrote its waits, and meant them


class History(Struct, frozen=True, array_like=True):
    habits: Habits
    bursts: tuple[Burst, ...]
