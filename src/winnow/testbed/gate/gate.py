"""Decides when each input of a scenario is applied and when each message is delivered. No I/O.

A scenario is a list of *lines*. Each is an input, or a *settle*, which waits for a quiet network. A
line may carry *orderings*, which say that it or some message must wait for an event. The gate has
one rule: a line or a message goes once all that it waits for has happened, or has been given up.
All else flows freely. Here a link fails while an update is under way:

    {"do": "link-up", "a": 2, "b": 9}
    {"do": "link-down", "a": 2, "b": 9,
     "order": [{"first": {"from": "master", "contains": "update"}},
               {"then": {"to": "master", "contains": "ack"}}]}

    link-up goes in         from now on, updates are looked for and acks are held
    update is sent          and delivered, since nothing is ordered before it
    ack is sent             and held
    the controller is idle  so the backups have read the update: link-down goes in
    the controller is idle  so the master has read the port's report: the ack is delivered

Waiting for the controller to be idle is what turns the order of delivery into the order in which it
acts. Every line that waits for anything waits for that too, for a few milliseconds at most.
Meanwhile all that the replicas send is *frozen*, so that the moment which the line was aimed at
does not pass. Lines that wait for nothing go in with the line before, all in one go, so that no
timer of the controller's can come between them.

An ordering is given up after its `within`, counted while the controller is idle, so a run that
has gone another way is delayed but never stuck. Nothing overtakes another message on its channel,
and no ordering holds a message past the end of a settle.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from winnow.protocols.southbound import type_of
from winnow.testbed.gate.barriers import Barrier, Barriers, OrderingKey
from winnow.testbed.gate.elections import Elections
from winnow.testbed.gate.traps import Trap, Traps
from winnow.testbed.gate.watching import (
    PEER_GROUP,
    EventLog,
    LiveEvent,
    LoggedState,
    SelectorMatcher,
    SentMessage,
    has_lapsed,
)
from winnow.testbed.policy import Channel, Moment
from winnow.trace.events import Fate, StateChange
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line, Ordering, Selector
from winnow.trace.scenarios.selecting import Renaming, renamed_ordering, renamed_selector

# How long a line waits for a busy controller to read what it has been given.
_TIME_TO_READ_S = 0.005
_FROZEN = "a line is about to go in"


class _Start(NamedTuple):
    """The moment at which a step of the scenario was applied.

    A later step that waits for an event or for some time may count from here.
    """

    time_s: float
    position: int  # of the first event after it
    # The messages that orderings were holding at that moment. They count as sent after the line.
    in_flight: list[SentMessage]


@dataclass(eq=False)
class _Watch:
    """An event that the scenario's next step is waiting for, and how far the run's events have been
    searched for it.
    """

    key: OrderingKey
    matcher: SelectorMatcher
    within_s: float | None
    in_flight: list[SentMessage]
    events: Sequence[LiveEvent]
    next_index: int

    def find(self) -> LiveEvent | None:
        news = [*self.in_flight, *self.events[self.next_index :]]
        self.in_flight, self.next_index = [], len(self.events)
        return next((each for each in news if self.matcher.names(each)), None)


def _may_wait(line: Line) -> bool:
    waits = (not each.then for each in line.orderings)
    return bool(line.wait_s or line.after or any(waits))


class Gate:
    """Makes one run keep to the order of events that its scenario asks for, by delaying inputs and
    holding messages back.

    The player calls `load` with the scenario's steps, up to the next wait for a quiet network. For
    each step in turn it then calls `is_due` until that is true, `put_in` just before the step takes
    effect, and `went` after.
    """

    def __init__(self, number_of: Renaming, grace_s: float) -> None:
        self._number_of = number_of
        self._grace_s = grace_s
        self._now = Moment()
        self._log = EventLog()
        self._next_position = 0
        self._traps = Traps()
        self._barriers = Barriers()
        self._queues = self._barriers.queues
        self.orders = self._queues.orders
        self._elections = Elections(self.orders, grace_s)

        self._lines: dict[int, Line] = {}  # those that have yet to go in, by their index
        self._loaded = 0
        self._starts: dict[int, _Start] = {}
        self._holds_from: dict[int, list[tuple[OrderingKey, Ordering]]] = defaultdict(list)
        self._binding: set[OrderingKey] = set()
        self._lapsed: list[OrderingKey] = []
        self._frozen: list[SentMessage] | None = None  # None unless a line is about to go in
        self.matched: list[OrderingKey] = []  # a line waited for an event, and it came
        self.last_to_log: dict[str, int] = {}  # a replica, for the name of each state

        # These fields describe the line that is to go in next.
        self.next_line = 0
        self._next_since_s = 0.0  # when the line before was done with
        self._after_position = 0  # where its `after` begins to look
        self.after: Selector | None = None  # its `after`, with each replica given by number
        self._trigger: LiveEvent | None = None
        self._watches: list[_Watch] | None = None  # None until the line's `wait` is over
        self._watching_since = self._now
        self._ready_since_s: float | None = None
        self.wake_at_s = float("inf")
        self.late_s = 0.0  # by how much the latest wait before a line was too long

    # What the testbed tells it.

    def sent(self, position: int, channel: Channel, data: bytes, label: str, now_s: float) -> Fate:
        """Decides whether a message that has just been sent is delivered, held or lost."""
        group = type_of(data) if channel.source >= 0 or channel.dest >= 0 else PEER_GROUP
        message = SentMessage(position, now_s, channel, data, label, group)
        if self._elections.open:
            self._elections.saw(message)
        if not self._loaded:
            return Fate.DELIVERED  # the controller is starting
        self._log.add(message)
        self._next_position = position + 1
        trap = self._traps.spring(message) if self._traps.armed else None
        if trap:
            self.orders.catches.append((trap.number, position))
            if trap.is_drop:
                return Fate.LOST
        reasons: list[Hashable] = []
        if self._barriers.standing:
            reasons += self._barriers.stopping(message)
        if trap:
            reasons.append(trap)
        elif self._frozen is not None and channel.source < 0:
            reasons.append(_FROZEN)
            self._frozen.append(message)
        return self._queues.admit(message, reasons)

    def state_changed(self, position: int, change: StateChange) -> None:
        self.last_to_log[change.name] = change.replica
        event = LoggedState(position, change.time_us / 1e6, change)
        self._elections.saw(event)
        if self._loaded:
            self._log.add(event)
            self._next_position = position + 1

    def closed(self, channel: Channel) -> None:
        self._queues.closed(channel)

    def tick(self, moment: Moment) -> None:
        self._now = moment
        if self.next_line in self._starts:
            self._thaw()  # the line is a command, which is still running
        self._barriers.tick(moment)
        if self._elections.open or self.orders.timers:
            self._elections.tick(moment)

    # What the player asks of it.

    def start(self, first_line: Line) -> None:
        """Puts in force any rule on the scenario's first line that says which replica's timer is to
        fire first at start-up, and so who wins the first election. Call it before the controller
        starts.
        """
        for place, ordering in enumerate(first_line.orderings):
            if ordering.is_of_timers and ordering.since:
                renamed = renamed_ordering(ordering, self._number_of)
                self._elections.begin(OrderingKey(0, place), renamed, 0.0)

    def begin_round(self) -> None:
        """Counts the scenario's lines from 0 again, and ends the rules on timers. Call it only
        after a settle.
        """
        self.next_line = self._loaded = 0
        self._after_position = self._next_position
        self._log.forget_before(self._next_position)
        self._starts.clear()
        self._elections.open.clear()

    def load(self, lines: Iterable[Line], now_s: float) -> None:
        """Takes all the steps of the scenario up to the next wait for a quiet network.

        A step may ask that messages be held back from an earlier step on, so the gate must know the
        later steps in advance.
        """
        if not self._loaded:
            self._starts[-1], self._next_since_s = _Start(now_s, 0, []), now_s
        for line in lines:
            self._lines[self._loaded] = line
            for place, ordering in enumerate(line.orderings):
                if ordering.then:
                    key = OrderingKey(self._loaded, place)
                    self._holds_from[self._loaded - ordering.since].append((key, ordering))
            self._loaded += 1

    def is_due(self, moment: Moment) -> bool:
        """Whether the scenario's next step may be applied now, because it has nothing left to wait
        for.

        If it may not, ask again once any event has happened, or at the time `wake_at_s`.
        """
        self._now, self.wake_at_s = moment, float("inf")
        line = self._lines[self.next_line]
        if self._watches is None and not (_may_wait(line) or self._barriers.is_releasing):
            return True
        if self._ready_since_s is None:
            self._thaw()
            if not self._is_ready(line):
                return False
            if line.after and KINDS[line.do].cuts_off:
                return True  # a crash must hit the replica in the middle of its work
            self._ready_since_s, self._frozen = moment.now_s, []
        self.wake_at_s = self._ready_since_s + _TIME_TO_READ_S
        return (moment.is_still and not self.orders.outcomes) or moment.now_s >= self.wake_at_s

    def _thaw(self) -> None:
        """Delivers the replicas' messages that were held back just before an input, so that the
        moment which the input was aimed at would not pass.
        """
        if self._frozen is not None:
            self._frozen = None
            self._queues.lift([_FROZEN])

    def _is_ready(self, line: Line) -> bool:
        if self._watches is None:
            if not self._has_its_time_come(line):
                return False
            self._watches, self._watching_since = self._watches_of(line), self._now
        self._watches = [each for each in self._watches if not self._is_over(each)]
        self._binding.update(each.key for each in self._watches)
        return not (self._watches or self._barriers.is_releasing)

    def _has_its_time_come(self, line: Line) -> bool:
        index = self.next_line
        due_s = {OrderingKey(index, "wait"): self._next_since_s + line.wait_s}
        for place, ordering in enumerate(line.orderings):
            if ordering.wait_s and not ordering.then:
                began_s = self._starts[index - ordering.since].time_s
                due_s[OrderingKey(index, place)] = began_s + ordering.wait_s
        latest = max(due_s, key=due_s.__getitem__)
        if self._now.now_s >= due_s[latest]:
            self.late_s = self._now.now_s - due_s[latest]
            return True
        self._binding.add(latest)
        self.wake_at_s = due_s[latest]
        return False

    def _watches_of(self, line: Line) -> list[_Watch]:
        index, watches = self.next_line, []
        if line.after:
            start = self._starts[index - 1]._replace(position=self._after_position)
            key = OrderingKey(index, "after")
            watches.append(self._watch(key, line.after, start, line.within_s))
            self.after = watches[0].matcher.selector
        for place, ordering in enumerate(line.orderings):
            if ordering.first and not ordering.then:
                key, start = OrderingKey(index, place), self._starts[index - ordering.since]
                watches.append(self._watch(key, ordering.first, start, ordering.within_s))
        return watches

    def _watch(
        self, key: OrderingKey, selector: Selector, start: _Start, within_s: float | None
    ) -> _Watch:
        matcher = self._matcher(selector)
        events = self._log.of(matcher.group)
        first = bisect_left(events, start.position, key=lambda each: each.position)
        return _Watch(key, matcher, within_s, start.in_flight, events, first)

    def _matcher(self, selector: Selector) -> SelectorMatcher:
        return SelectorMatcher(renamed_selector(selector, self._number_of))

    def _is_over(self, watch: _Watch) -> bool:
        now, began = self._now, self._watching_since
        if event := watch.find():
            self.matched.append(watch.key)
            if watch.key.place == "after":
                self._trigger = event
            return True
        if watch.within_s is None:
            is_given_up = now.now_s - began.now_s >= self._grace_s
        else:
            is_given_up = has_lapsed(watch.within_s, began, now)
        if is_given_up:
            self._lapsed.append(watch.key)
        return is_given_up

    @property
    def was_triggered(self) -> bool:
        """Whether the event has happened that the scenario's next step waits for with its `after`
        key.
        """
        return self._trigger is not None

    def put_in(
        self,
        number: int | None,
        line: Line,
        is_armed: bool = True,
        number_of: Renaming | None = None,
    ) -> None:
        """Notes that the scenario's next step takes effect now, and begins to hold back the
        messages that the scenario wants held from this step on.

        The step must name its replicas by number. If it also decides who wins an election,
        `number_of` turns the names of those replicas into numbers, since they may go by their roles
        in a database.
        """
        index = self.next_line
        in_flight = self._queues.waiting_but_for(Trap)
        self._starts[index] = _Start(self._now.now_s, self._next_position, in_flight)
        # An event that came just behind this line's `after` may be the one that the next awaits.
        self._after_position = self._trigger.position + 1 if self._trigger else self._next_position
        for key, ordering in self._holds_from.pop(index, ()):
            if ordering.is_of_timers:
                renamed = renamed_ordering(ordering, number_of or self._number_of)
                self._elections.begin(key, renamed, self._now.now_s)
            else:
                self._barriers.set_up(self._barrier(key, ordering), in_flight)
        self._barriers.line_is_in(index, has_taken_effect=not (line.name or line.command))
        selector = line.selector or Selector()
        if line.do in ("release", "settle"):
            self._queues.lift(self._traps.release(selector))
        elif line.do in ("drop", "hold") and is_armed and number is not None:
            self._arm(Trap(number, selector, is_drop=line.do == "drop"))
        if line.do == "settle":
            self._thaw()
            self._log.forget_before(self._after_position)

    def _arm(self, trap: Trap) -> None:
        """Sets a `drop` or `hold` input up to catch the next message that matches its pattern.

        The replicas' messages are held back for a moment just before an input. Those count as sent
        after it, so one of them may be caught at once.
        """
        self._traps.armed.append(trap)
        frozen = self._frozen or []
        for message in frozen:
            if message.channel.is_open and message.fits(trap.selector):
                self._traps.catch(trap)
                frozen.remove(message)
                self.orders.catches.append((trap.number, message.position))
                if trap.is_drop:
                    self._queues.doom(message)
                else:
                    self._queues.add_reason(message, trap)
                return

    def _barrier(self, key: OrderingKey, ordering: Ordering) -> Barrier:
        assert ordering.then is not None
        within_s = self._grace_s if ordering.within_s is None else ordering.within_s
        first = self._matcher(ordering.first) if ordering.first else None
        return Barrier(key, self._matcher(ordering.then), first, within_s)

    def went(self, now_s: float) -> None:
        """Moves on to the scenario's next step, once an input has taken effect or a wait for a
        quiet network has ended.
        """
        self._barriers.line_is_in(self.next_line, has_taken_effect=True)
        if self._lines.pop(self.next_line).do == "settle":
            self._traps.disarm()
            self._barriers.take_all_down()
        self.next_line += 1
        self._next_since_s = now_s
        self._watches = self.after = self._trigger = self._ready_since_s = None

    # What became of the orderings, for the report of a replay.

    @property
    def binding(self) -> set[OrderingKey]:
        """Those of the scenario's rules about the order of events that had an effect on this run,
        because they delayed an input, a message or a timer.
        """
        return self._binding | self._barriers.binding | self._elections.binding

    @property
    def lapsed(self) -> list[OrderingKey]:
        """Those of the scenario's rules about the order of events that were given up, because the
        event that they waited for did not come.
        """
        return self._lapsed + self._barriers.lapsed + self._elections.lapsed

    @property
    def met(self) -> list[OrderingKey]:
        """Those of the scenario's rules about the order of events that found their event: one that
        a line waited for, or a message to hold back.
        """
        return [*self.matched, *self._barriers.binding]

    @property
    def catches(self) -> list[int]:
        """The numbers of the `drop` and `hold` inputs that have found a message to act on."""
        return self._traps.catches

    @property
    def empty_traps(self) -> list[int]:
        """The numbers of the `drop` and `hold` inputs that no message ever matched."""
        return self._traps.missed
