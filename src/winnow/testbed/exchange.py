"""Every message passes through here: it is recorded, and the policy says what becomes of it."""

from winnow.fabric.network import Network
from winnow.testbed.channels.conditions import Conditions, InTransit
from winnow.testbed.channels.poller import Poller
from winnow.testbed.policy import Channel, Policy
from winnow.testbed.recording import Recording
from winnow.testbed.settling.quiet import Quiet
from winnow.trace.events import NO_CAUSE, Caught, Fate, Message, Node, Outcome, StateChange

_DELIVERED, _HELD, _LOST = Fate.DELIVERED, Fate.HELD, Fate.LOST


class Exchange:
    def __init__(
        self,
        poller: Poller,
        recording: Recording,
        network: Network,
        quiet: Quiet,
        policy: Policy,
        controller: str,
    ) -> None:
        """`controller` is the name of the process that speaks OpenFlow."""
        self._poller = poller
        self._recording = recording
        self._network = network
        self._quiet = quiet
        self._policy = policy
        self._held: dict[int, tuple[Channel, bytes]] = {}
        self._doomed: set[int] = set()  # of those, the ones that were sent across a partition
        # The latest message to reach each node, and each of the processes of a node.
        self._latest_at: dict[Node, int] = {}
        self._latest_at_process: dict[tuple[Node, str], int] = {}
        self._controller = controller
        self.to_controller: dict[tuple[int, int], Channel] = {}  # by switch and replica
        self.conditions = Conditions()

    @property
    def now_us(self) -> int:
        return int(self._poller.now_s * 1e6)

    @property
    def holds_any(self) -> bool:
        return bool(self._held)

    def latest_at(self, replica: int) -> int:
        """The position of the last message that reached it."""
        return self._latest_at.get(~replica, NO_CAUSE)

    def _cause_at(self, node: Node, process: str) -> int:
        return self._latest_at_process.get((node, process), NO_CAUSE)

    def send(
        self, channel: Channel, data: bytes, cause: int | None = None, label: str = ""
    ) -> None:
        if not channel.is_open:
            return  # it was reset over an earlier message of the same read
        if cause is None:
            route = channel.route
            cause = self._cause_at(channel.source, route.sender if route else self._controller)
        if self.conditions.are_any:
            message = InTransit(self._poller.now_s, data, cause, label)
            if self.conditions.detain(channel, message):
                return
        self._offer(channel, data, cause, label)

    def take_arrivals(self) -> None:
        """Takes in what a slow channel or a partition has kept until now."""
        for channel, message in self.conditions.arrivals(self._poller.now_s):
            self._offer(channel, message.data, message.cause, message.label)

    def _offer(self, channel: Channel, data: bytes, cause: int, label: str) -> None:
        """Records the message, and does with it as the policy says."""
        recording = self._recording
        source, dest, route = channel.source, channel.dest, channel.route
        position = recording.next_position
        fate = self._policy.sent(position, channel, data, label, self._poller.now_s)
        if route:
            self._quiet.heard_peer(source, dest, data, self._poller.now_s)
            if self.conditions.loses(channel):
                if fate is _HELD:  # the policy counts on its outcome, so it is lost only then
                    self._doomed.add(position)
                else:
                    fate = _LOST
        time_us = int(self._poller.now_s * 1e6)
        recording.unwritten.append(Message(time_us, source, dest, data, cause, fate, route, label))
        recording.events += 1
        recording.step_bytes += len(data)
        if fate is _DELIVERED:
            self._deliver(position, channel, data)
        elif fate is _HELD:
            self._held[position] = (channel, data)
            channel.held += 1
        else:
            self._lose(channel)

    def _deliver(self, position: int, channel: Channel, data: bytes) -> None:
        route = channel.route
        self._latest_at[channel.dest] = position
        self._latest_at_process[channel.dest, route.receiver if route else self._controller] = (
            position
        )
        channel.deliver(data)
        if channel.dest >= 0 and self._network.outbox:
            self.send_from_switches(position)

    def _lose(self, channel: Channel) -> None:
        """TCP never leaves a hole in a stream: what follows a lost piece is lost with it."""
        if channel.reset and channel.is_open:
            channel.reset()

    def send_from_switches(self, cause: int) -> None:
        outbox = self._network.outbox
        for switch, replica, data in outbox:
            channel = self.to_controller.get((switch, replica))
            if channel:
                self.send(channel, data, cause)
        outbox.clear()

    def change_state(
        self, replica: int, name: str, groups: tuple[tuple[str, str], ...], process: str = ""
    ) -> None:
        cause = self._cause_at(~replica, process or self._controller)
        change = StateChange(self.now_us, replica, name, groups, cause, process)
        self._recording.events += 1
        self._quiet.heard_state(replica, name, self._poller.now_s)
        self._policy.state_changed(self._recording.add(change), change)

    def close(self, channel: Channel) -> None:
        channel.is_open = False
        self.conditions.closed(channel)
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
        if position in self._doomed or self.conditions.loses(channel):
            self._doomed.discard(position)
            fate = _LOST
        self._recording.add(Outcome(self.now_us, position, fate))
        if fate is _DELIVERED:
            self._quiet.released()
            self._deliver(position, channel, data)
        else:
            self._lose(channel)
