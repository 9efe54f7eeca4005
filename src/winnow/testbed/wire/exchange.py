"""The one place that every message passes through. The exchange records each message, and asks the
policy, which enforces the scenario's order of events, whether to deliver it, hold it or lose it.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import ClassVar

from winnow.fabric.network import Network
from winnow.fabric.reordering import Reordering
from winnow.testbed.policy import Channel, Policy
from winnow.testbed.recording import Recording
from winnow.testbed.system.poller import Poller
from winnow.testbed.wire.conditions import Conditions, InTransit
from winnow.testbed.wire.quiet import Quiet
from winnow.testbed.wire.turns import Delivery, Turns
from winnow.trace.events import NO_CAUSE, Caught, Fate, Message, Node, Outcome, StateChange

_DELIVERED, _HELD, _LOST = Fate.DELIVERED, Fate.HELD, Fate.LOST
_Delivery = tuple[int, Channel, bytes]  # a message, with its position in the trace


@dataclass(eq=False)
class Exchange:
    poller: Poller
    recording: Recording
    network: Network
    quiet: Quiet
    policy: Policy
    controller: str  # the name of the process that speaks OpenFlow
    turns: Turns | None = None  # only in a steered run
    records: ClassVar[bool] = True

    def __post_init__(self) -> None:
        self._held: dict[int, tuple[Channel, bytes]] = {}
        self._doomed: set[int] = set()  # held messages that were sent across a partition
        self._latest_at: dict[tuple[Node, str], int] = {}
        self.to_controller: dict[tuple[int, int], Channel] = {}  # by switch and replica
        self.conditions = Conditions()
        self.reordering: Reordering[_Delivery] = Reordering()
        # The messages that the scenario has had dropped. The referee empties it.
        self.dropped: list[tuple[Channel, bytes]] = []

    @property
    def now_us(self) -> int:
        return int(self.poller.now_s * 1e6)

    @property
    def holds_any(self) -> bool:
        return bool(self._held or self.reordering.batches)

    def latest_at(self, node: Node, process: str) -> int:
        """The position in the trace of the last message that was delivered to this process of a
        replica, or to this switch. It is recorded as the cause of what the process sends next.
        """
        return self._latest_at.get((node, process), NO_CAUSE)

    def send(
        self, channel: Channel, data: bytes, cause: int | None = None, label: str = ""
    ) -> None:
        if not channel.is_open:
            return  # losing an earlier message of the same read has reset the connection
        if cause is None:
            route = channel.route
            cause = self.latest_at(channel.source, route.sender if route else self.controller)
        if self.conditions.are_any and self.conditions.delays(channel):
            self.conditions.detain(channel, InTransit(self.poller.now_s, data, cause, label))
        elif self.turns:
            self._queue(channel, InTransit(self.poller.now_s, data, cause, label))
        else:
            self._offer(channel, data, cause, label)

    def take_arrivals(self) -> None:
        """Sends on the messages that a slow channel or a partition has delayed until now."""
        for channel, message in self.conditions.arrivals(self.poller.now_s):
            self._queue(channel, message)

    def _queue(self, channel: Channel, message: InTransit) -> None:
        if not (self.turns and self.turns.admit(channel, message, self.poller.now_s)):
            self._offer(channel, message.data, message.cause, message.label)

    def send_on(self, deliveries: Iterable[Delivery]) -> bool:
        """Sends on messages that have waited for their turn. Returns whether there were any."""
        position = self.recording.next_position
        for channel, message in deliveries:
            self._offer(channel, message.data, message.cause, message.label)
        return self.recording.next_position > position

    def end_waiting(self) -> None:
        if self.turns:
            self.send_on(self.turns.all())

    def _offer(self, channel: Channel, data: bytes, cause: int, label: str) -> None:
        """Records a message, and then delivers it, holds it back or loses it, as the scenario and
        any partition require.
        """
        recording = self.recording
        source, dest, route = channel.source, channel.dest, channel.route
        position = recording.next_position
        fate = self.policy.sent(position, channel, data, label, self.poller.now_s)
        if fate is _LOST:
            self.dropped.append((channel, data))
        if route:
            self.quiet.heard_peer(source, dest, data, self.poller.now_s)
            if self.conditions.loses(channel):
                if fate is _HELD:  # the policy expects to release it, so it is lost only then
                    self._doomed.add(position)
                else:
                    fate = _LOST
        time_us = int(self.poller.now_s * 1e6)
        recording.unwritten.append(Message(time_us, source, dest, data, cause, fate, route, label))
        recording.events += 1
        recording.step_bytes += len(data)
        if fate is _DELIVERED:
            self._deliver(position, channel, data)
        elif fate is _HELD:
            self._held[position] = (channel, data)
            channel.held += 1
        else:
            self._lose(channel, data)

    def _deliver(self, position: int, channel: Channel, data: bytes) -> None:
        route = channel.route
        self._latest_at[channel.dest, route.receiver if route else self.controller] = position
        if channel.dest >= 0 and (self.reordering.switches or self.reordering.batches):
            ends, delivery = (channel.dest, ~channel.source), (position, channel, data)
            self.hand_to_switches(self.reordering.take(ends, data, delivery, self.poller.now_s))
            return
        channel.deliver(data)
        if channel.dest >= 0 and self.network.outbox:
            self.send_from_switches(position)

    def hand_to_switches(self, deliveries: list[_Delivery]) -> None:
        for position, channel, data in deliveries:
            channel.deliver(data)
            self.send_from_switches(position)

    def _lose(self, channel: Channel, data: bytes) -> None:
        """Deals with a lost message.

        If its protocol cannot survive a missing message, as HTTP cannot, the whole connection is
        reset, since real TCP never leaves a gap in a stream.
        """
        if channel.reset and channel.is_open and not (channel.can_skip and channel.can_skip(data)):
            channel.reset()

    def send_from_switches(self, cause: int) -> None:
        outbox = self.network.outbox
        for switch, replica, data in outbox:
            channel = self.to_controller.get((switch, replica))
            if channel:
                self.send(channel, data, cause)
        outbox.clear()

    def change_state(
        self, replica: int, name: str, groups: tuple[tuple[str, str], ...], process: str = ""
    ) -> None:
        cause = self.latest_at(~replica, process or self.controller)
        change = StateChange(self.now_us, replica, name, groups, cause, process)
        self.recording.events += 1
        self.quiet.heard_state(replica, name, self.poller.now_s)
        self.policy.state_changed(self.recording.add(change), change)

    def close(self, channel: Channel) -> None:
        if self.turns:
            self.send_on(self.turns.all_of(channel))  # with no turns, these would have arrived
        self.hand_to_switches(self.reordering.end_batch((channel.dest, ~channel.source)))
        channel.is_open = False
        self.conditions.closed(channel)
        if channel.held:
            for position in [at for at, (on, _) in self._held.items() if on is channel]:
                self._conclude(position, _LOST)
        self.policy.closed(channel)

    def follow_orders(self) -> bool:
        """Delivers or loses the held messages whose fate has been decided since the last call, and
        records which messages the `drop` and `hold` inputs caught. Returns False if there was
        nothing to do.
        """
        orders = self.policy.orders
        if not (orders.outcomes or orders.catches):
            return False
        # A delivered message can bring an answer, and that can make the policy add to this list.
        for position, fate in orders.outcomes:
            if fate is _LOST and position in self._held:
                self.dropped.append(self._held[position])
            self._conclude(position, fate)
            self.poller.keep_up()
        for number, position in orders.catches:
            self.recording.add(Caught(self.now_us, number, position))
        orders.outcomes.clear()
        orders.catches.clear()
        return True

    def _conclude(self, position: int, fate: Fate) -> None:
        if position not in self._held:
            return
        channel, data = self._held.pop(position)
        channel.held -= 1
        if position in self._doomed or self.conditions.loses(channel):
            self._doomed.discard(position)
            fate = _LOST
        self.recording.add(Outcome(self.now_us, position, fate))
        if fate is _DELIVERED:
            self.quiet.released()
            self._deliver(position, channel, data)
        else:
            self._lose(channel, data)
