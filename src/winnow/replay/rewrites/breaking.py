"""Writes the lines that lose one sort of traffic between the controller and its store.

link 2-4 fails
a moment later replica 0's connection to the store is reset, and until then it is told nothing
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from winnow.replay.learn.mishaps import Mishap
from winnow.replay.rewrites.recording import FailedRun, PastInput
from winnow.trace.events import MessageRoute
from winnow.trace.scenarios.lines import Line, Ordering, Selector


class NewCall(NamedTuple):
    """The first message on a new connection from the controller to another process."""

    at_s: float
    replica: int
    route: MessageRoute

    @classmethod
    def after(cls, mishap: Mishap) -> "NewCall":
        return cls(mishap.at_s, mishap.replica, mishap.route)


class BrokenCall(NamedTuple):
    fault: PastInput
    news: PastInput  # it came while that fault kept a replica from its store
    call: NewCall  # by which that replica came back


class StoreTraffic:
    """Selects the requests on one port, all that the store sends there, and what it announces.

    If it has no kind of message that it sends unasked, all that it sends counts as announced.
    """

    def __init__(self, recording: FailedRun, route: MessageRoute) -> None:
        self._recording, self._route = recording, route
        self.requests = Selector(channel=route.channel, sender_process=route.sender)
        self.answers = replace(self.requests, sender_process=route.receiver)
        self.announcements = recording.store_calls.announcing.get(route.channel, self.answers)

    def reset(self, caller: int) -> Line:
        route = self._route
        return Line("channel-reset", replica=caller, process=route.sender, channel=route.channel)

    def losing(self, lost: Selector, *callers: int, during: Sequence[Line] = ()) -> list[Line]:
        """Holds these messages from the line before on, and then resets these callers."""
        if len(callers) == 1:
            end = "sender" if lost.sender_process == self._route.sender else "receiver"
            lost = replace(lost, **{end: callers[0]})
        *others, last = *during, *in_a_moment(self._recording, [*map(self.reset, callers)])
        return [*others, replace(last, orderings=(Ordering(then=lost, since=len(others) + 1),))]


def in_a_moment(recording: FailedRun, lines: list[Line]) -> list[Line]:
    """Makes these lines go in together, once the controller has done all that it can."""
    return [*(replace(first, wait_s=recording.moment_s) for first in lines[:1]), *lines[1:]]
