"""Lets a seed decide the order in which the target's processes get their messages. No I/O.

Say that a switch comes up, and three replicas each ask the store to make them its master. Left
alone, the store reads first whichever request the scheduler happens to let through first, and a
replay has another master than its recording. In a run that *takes turns*, messages wait until every
process is asleep, and then each process gets those of one channel, in an order that the seed gives:

    round   delivered in one turn                 sent meanwhile, for the next round
    1       1 > store                             store > 1
    1       0 > store                             store > 0
    1       2 > store                             store > 2
    2       store > 0,  store > 1,  store > 2     1 > switch

All that is sent during one round goes in the next. So what a process reads next depends neither on
how long any work took, nor on whether a heartbeat has come in between. Timers that were set in one
turn fire a little apart, in any order. So when a timer ends a rest, the first round is put off for
a few milliseconds, in which the others fire too.

To the controller this is a network with a delay of a few milliseconds, as any real one may have. No
thread is ordered and no clock is stopped. Once a message has waited for `PATIENCE_S`, all go, and
messages flow freely until the controller is next asleep. So a long spell of work delays its
heartbeats only once. A longer wait would order more races, but correct software has timeouts of a
fraction of a second, and Winnow cannot know them (journal/steering-proves-nothing.md).
"""

import zlib
from collections import deque
from collections.abc import Hashable, Iterator
from math import inf

from winnow.testbed.policy import Channel
from winnow.testbed.wire.conditions import InTransit

PATIENCE_S, _GATHERING_S = 0.01, 0.005

_Queues = dict[Channel, deque[InTransit]]
Delivery = tuple[Channel, InTransit]


class Turns:
    def __init__(self, seed: int, controller: str) -> None:
        self.is_at_rest = False  # all were asleep with nothing waiting, and no input has come since
        self.gathers_until_s = 0.0
        self._seed, self._controller = seed, controller
        self._this_round: _Queues = {}  # in the order in which they go
        self._next_round: _Queues = {}
        self._this_since_s = self._next_since_s = inf  # when each round's first message was sent
        self._is_overrun = False  # whether messages flow freely, until the controller is asleep

    @property
    def overdue_s(self) -> float:
        """When the oldest of the waiting messages will have waited long enough."""
        return (self._this_since_s if self._this_round else self._next_since_s) + PATIENCE_S

    @property
    def are_any_waiting(self) -> bool:
        return bool(self._this_round or self._next_round)

    def admit(self, channel: Channel, message: InTransit, now_s: float) -> bool:
        """Keeps a message until its turn. Returns False if it is to go at once."""
        if self._is_overrun and not self.are_any_waiting:
            return False
        if self.is_at_rest:
            self.is_at_rest, self.gathers_until_s = False, now_s + _GATHERING_S
        if not self._next_round:
            self._next_since_s = now_s
        self._next_round.setdefault(channel, deque()).append(message)
        channel.held += 1
        return True

    def due(self, is_still: bool, now_s: float) -> Iterator[Delivery]:
        """Yields the messages that go now. `is_still` says that all processes are asleep."""
        if self.are_any_waiting and now_s >= self.overdue_s:
            self._is_overrun = True
            yield from self.all()
            return
        if not is_still:
            return
        self._is_overrun, self.is_at_rest = False, not self.are_any_waiting
        if now_s < self.gathers_until_s:
            return
        if not self._this_round:
            self._begin_round()
        firsts: dict[Hashable, Channel] = {}
        for channel in self._this_round:
            firsts.setdefault(self._reader_of(channel), channel)
        for channel in firsts.values():
            yield from _taken(self._this_round, channel)

    def all(self) -> Iterator[Delivery]:
        """Yields every waiting message, and then those that are sent meanwhile."""
        self.is_at_rest, self.gathers_until_s = False, 0.0
        while self.are_any_waiting:
            if not self._this_round:
                self._begin_round()
            yield from _taken(self._this_round, next(iter(self._this_round)))

    def all_of(self, channel: Channel) -> Iterator[Delivery]:
        yield from _taken(self._this_round, channel)
        yield from _taken(self._next_round, channel)

    def _begin_round(self) -> None:
        ranked = sorted(self._next_round.items(), key=lambda each: self._rank(each[0]))
        self._this_round, self._next_round = dict(ranked), {}
        self._this_since_s = self._next_since_s

    def _rank(self, channel: Channel) -> tuple[int, int]:
        """It is the same in every run with this seed, and for a connection that is made again."""
        route = channel.route
        ends = (route.channel, route.sender, route.receiver, route.is_reply) if route else ()
        checksum = zlib.crc32(repr((channel.source, channel.dest, ends)).encode())
        return hash((self._seed, checksum)), route.connection if route else 0

    def _reader_of(self, channel: Channel) -> Hashable:
        if channel.dest >= 0:
            return channel  # a switch deals with each message at once, so it can take them all
        return channel.dest, channel.route.receiver if channel.route else self._controller


def _taken(queues: _Queues, channel: Channel) -> Iterator[Delivery]:
    """To deliver a message may close its channel, which takes the rest of them."""
    while queue := queues.get(channel):
        message = queue.popleft()
        channel.held -= 1
        if not queue:
            del queues[channel]
        yield channel, message
