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

To the controller this is a network with a short delay. No thread is ordered and no clock is
stopped. Once a message has waited for `patience_s`, all go, and messages flow freely until the
controller is next asleep. So a long spell of work delays its heartbeats only once.
"""

import zlib
from collections import deque
from collections.abc import Hashable, Iterator
from math import inf

from winnow.testbed.policy import Channel
from winnow.testbed.wire.conditions import InTransit
from winnow.trace.targets.target import Check

_PATIENCE_IN_STARTUPS = 1 / 8
_PATIENCE_IN_GRACES, _MOST_PATIENCE_S = 1 / 100, 0.3
_GATHERING_IN_GRACES, _LONGEST_GATHERING_S = 1 / 1000, 0.025

_Queues = dict[Channel, deque[InTransit]]
Delivery = tuple[Channel, InTransit]


class Turns:
    def __init__(self, seed: int, controller: str, check: Check) -> None:
        self.has_started = False  # whether the run's start-up is over
        self.is_at_rest = False  # all were asleep with nothing waiting, and no input has come since
        self.gathers_until_s = 0.0
        self._seed, self._controller, self._check = seed, controller, check
        self._gathering_s = min(_GATHERING_IN_GRACES * check.grace_s, _LONGEST_GATHERING_S)
        self._this_round: _Queues = {}  # in the order in which they go
        self._next_round: _Queues = {}
        self._this_since_s = self._next_since_s = inf  # when each round's first message was sent
        self._is_overrun = False  # whether messages flow freely, until the controller is asleep

    @property
    def patience_s(self) -> float:
        """During the start-up no invariant is checked, so a message may wait out a whole boot."""
        if not self.has_started:
            return _PATIENCE_IN_STARTUPS * self._check.startup_s
        return min(_PATIENCE_IN_GRACES * self._check.grace_s, _MOST_PATIENCE_S)

    @property
    def are_any_waiting(self) -> bool:
        return bool(self._this_round or self._next_round)

    def admit(self, channel: Channel, message: InTransit, now_s: float) -> bool:
        """Keeps a message until its turn. Returns False if it is to go at once."""
        if self._is_overrun and not self.are_any_waiting:
            return False
        if self.is_at_rest:
            self.is_at_rest, self.gathers_until_s = False, now_s + self._gathering_s
        if not self._next_round:
            self._next_since_s = now_s
        self._next_round.setdefault(channel, deque()).append(message)
        channel.held += 1
        return True

    def due(self, is_still: bool, now_s: float) -> Iterator[Delivery]:
        """Yields the messages that go now. `is_still` says that all processes are asleep."""
        if not is_still:
            since_s = self._this_since_s if self._this_round else self._next_since_s
            if self.are_any_waiting and now_s - since_s >= self.patience_s:
                self._is_overrun = True
                yield from self.all()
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
