"""A summary of a run: its inputs, and the messages and state changes that came between them.

What each input of a replay must wait for is derived from this summary, and not from the trace's
records. It is small enough to be sent back with a replay's outcome, so the search can derive such
constraints from a replay too.

It leaves out the events whose order a replay cannot get wrong, or need not get right. Those are
heartbeats and polls, a switch's report of an input, and a switch's answer to a request.
"""

from msgspec import Struct

from winnow.trace.events import MessageRoute
from winnow.trace.scenarios.lines import Line, Ordering, Selector


class Wave(Struct, frozen=True, array_like=True, gc=False):
    """Events of one kind between the same nodes that came without a pause, such as a batch of
    flow-mods.
    """

    # Only a switch that a line of the burst names has its number here. Which of the others are
    # written to depends on the paths that the controller chose.
    fingerprint: Selector
    sent_us: int
    delivered_us: int | None  # None if it was lost, or a hold caught it, and so is in no race
    delivered_after: int  # the index in its burst of the last step before it was delivered, or -1
    # Heartbeats or polls have this fingerprint too, so counting them would go wrong.
    is_like_chatter: bool = False
    held_by: int | None = None  # the number of the hold that it waited for
    route: MessageRoute | None = None  # of a client's call, or of a server's answer

    @property
    def is_anonymous(self) -> bool:
        """Whether these events are described without naming any replica, as messages between the
        members of a store are.
        """
        fingerprint = self.fingerprint
        return (fingerprint.replica, fingerprint.sender, fingerprint.receiver) == (None,) * 3


class Aim(Struct, frozen=True, array_like=True):
    """The recorded event that an input was timed to follow, by the `after` of its scenario line."""

    fingerprint: Selector
    sent_us: int
    is_chatter: bool


class PlayedLine(Struct, frozen=True, omit_defaults=True):
    """One step of a run (an input, or a wait for the network to go quiet), with the time at which
    it began and the events that followed it.
    """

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
        """The time at which this input had taken effect, and the next one began to wait."""
        return self.time_us + self.took_us


# A burst is the lines after one settle, up to and including the next.
Burst = tuple[PlayedLine, ...]


class Habits(Struct, frozen=True, array_like=True):
    """The few facts about a controller and its recording that decide what a replay waits for, and
    for how long.
    """

    quiet_s: float  # its batching delay: how long it may sleep in the middle of some work
    grace_s: float
    # One replica is master of nearly all switches. The others are then alike, and which of them
    # takes over is chance.
    has_leader: bool
    is_scripted: bool  # a person wrote its waits, and meant them


class History(Struct, frozen=True, array_like=True):
    habits: Habits
    bursts: tuple[Burst, ...]
