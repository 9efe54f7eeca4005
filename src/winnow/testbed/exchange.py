"""Every message passes through here: it is recorded, and the policy says what becomes of it."""

from winnow.fabric.network import Network
from winnow.testbed.policy import Channel, Policy
from winnow.testbed.poller import Poller
from winnow.testbed.quiet import Quiet
from winnow.testbed.recording import Recording
from winnow.trace.events import NO_CAUSE, Caught, Fate, Message, Node, Outcome, StateChange

_DELIVERED, _HELD, _LOST = Fate.DELIVERED, Fate.HELD, Fate.LOST


class Exchange:
    def __init__(
        self, poller: Poller, recording: Recording, network: Network, quiet: Quiet, policy: Policy
    ) -> None:
        self._poller = poller
        self._recording = recording
        self._network = network
        self._quiet = quiet
        self._policy = policy
        self._held: dict[int, tuple[Channel, bytes]] = {}
        self._latest_at: dict[Node, int] = {}
        self.to_controller: dict[tuple[int, int], Channel] = {}  # by switch and replica
        self.partitioned: set[int] = set()

    @property
    def now_us(self) -> int:
        return int(self._poller.now_s * 1e6)

    @property
    def holds_any(self) -> bool:
        return bool(self._held)

    def latest_at(self, replica: int) -> int:
        """The position of the last message that reached it."""
        return self._latest_at.get(~replica, NO_CAUSE)

    def send(self, channel: Channel, data: bytes, cause: int | None = None) -> None:
        recording = self._recording
        source, dest = channel.source, channel.dest
        position = recording.next_position
        fate = self._policy.sent(position, channel, data)
        if source < 0 and dest < 0:
            self._quiet.heard_peer(source, dest, data, self._poller.now_s)
            if fate is _DELIVERED and self._is_cut(channel):
                fate = _LOST
        if cause is None:
            cause = self._latest_at.get(source, NO_CAUSE)
        time_us = int(self._poller.now_s * 1e6)
        recording.unwritten.append(Message(time_us, source, dest, data, cause, fate))
        recording.events += 1
        recording.step_bytes += len(data)
        if fate is _DELIVERED:
            self._deliver(position, channel, data)
        elif fate is _HELD:
            self._held[position] = (channel, data)
            channel.held += 1

    def _deliver(self, position: int, channel: Channel, data: bytes) -> None:
        self._latest_at[channel.dest] = position
        channel.deliver(data)
        if channel.dest >= 0 and self._network.outbox:
            self.send_from_switches(position)

    def _is_cut(self, channel: Channel) -> bool:
        if channel.source >= 0 or channel.dest >= 0:
            return False
        return ~channel.source in self.partitioned or ~channel.dest in self.partitioned

    def send_from_switches(self, cause: int) -> None:
        outbox = self._network.outbox
        for switch, replica, data in outbox:
            channel = self.to_controller.get((switch, replica))
            if channel:
                self.send(channel, data, cause)
        outbox.clear()

    def change_state(self, replica: int, name: str, groups: tuple[tuple[str, str], ...]) -> None:
        change = StateChange(self.now_us, replica, name, groups, self.latest_at(replica))
        self._recording.events += 1
        self._quiet.heard_state(replica, name, self._poller.now_s)
        self._policy.state_changed(self._recording.add(change), change)

    def close(self, channel: Channel) -> None:
        if channel.held:
            for position in [at for at, (on, _) in self._held.items() if on is channel]:
                self._conclude(position, _LOST)
        self._policy.closed(channel)

    def follow_orders(self) -> bool:
        """Acts on what the policy has decided. False if there was nothing."""
        orders = self._policy.orders
        if not (orders.outcomes or orders.catches):
            return False
        # A delivery can bring an answer, and that more orders, which join the end of the list.
        for position, fate in orders.outcomes:
            self._conclude(position, fate)
            self._poller.keep_up()
        for number, position in orders.catches:
            self._recording.add(Caught(self.now_us, number, position))
        orders.outcomes.clear()
        orders.catches.clear()
        return True

    def _conclude(self, position: int, fate: Fate) -> None:
        if position not in self._held:
            return
        channel, data = self._held.pop(position)
        channel.held -= 1
        if self._is_cut(channel):
            fate = _LOST
        self._recording.add(Outcome(self.now_us, position, fate))
        if fate is _DELIVERED:
            self._deliver(position, channel, data)
