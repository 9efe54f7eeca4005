"""One connection from one of the target's processes to another, as two with Winnow in between.

    caller ──> wire ──> splitter ──> exchange ──> wire ──> callee      the request channel
    caller <── wire <── exchange <── splitter <── wire <── callee      the reply channel

Nothing is read from the caller until the callee has answered the call.
"""

import socket
from collections.abc import Callable, Collection

from winnow.testbed.channels.addresses import Endpoint, ProcessId
from winnow.testbed.channels.dialing import Dial
from winnow.testbed.channels.poller import OpenWire, Wire
from winnow.testbed.exchange import Exchange
from winnow.testbed.framing.pieces import FramingError, Splitter
from winnow.testbed.framing.splitters import FRAMINGS, split_opaque
from winnow.testbed.policy import Channel
from winnow.trace.events import MessageRoute
from winnow.trace.targets.processes import ChannelSpec

MAX_MESSAGE_BYTES = 16 << 20
_STUCK_AFTER_S = 1.0  # over loopback, no message takes that long to write


class _Flow:
    """One direction of a relay."""

    def __init__(
        self,
        channel: Channel,
        split: Splitter,
        exchange: Exchange,
        on_misfit: Callable[[str], None],
    ) -> None:
        self.channel = channel
        self._split = split
        self._exchange = exchange
        self._on_misfit = on_misfit
        self._unframed = b""
        self._waiting_since_us = 0  # for the rest of a message
        self.sender_is_done = False
        self.receiver_was_told = False

    def read(self, data: bytes) -> None:
        if not self._unframed:
            self._waiting_since_us = self._exchange.now_us
        self._unframed += data
        try:
            pieces, self._unframed = self._split(self._unframed)
        except FramingError as error:
            return self._on_misfit(str(error))
        for piece in pieces:
            self._waiting_since_us = self._exchange.now_us
            self._exchange.send(self.channel, piece.data, label=piece.label)
        if len(self._unframed) > MAX_MESSAGE_BYTES:
            self._on_misfit(f"over {MAX_MESSAGE_BYTES:,} bytes make no whole message")
        return None

    @property
    def is_stuck(self) -> bool:
        waited_us = self._exchange.now_us - self._waiting_since_us
        return bool(self._unframed) and waited_us > _STUCK_AFTER_S * 1e6

    def stop_framing(self) -> None:
        self._split = split_opaque
        self.read(b"")

    def end(self) -> None:
        self.stop_framing()
        self.sender_is_done = True

    def pass_on_the_end(self, receiver: Wire) -> None:
        """A process that sends and hangs up has still sent, so its messages go first."""
        if receiver.has_unsent:
            receiver.flush()  # a wire that has been read to its end is no longer watched for room
        conditions = self._exchange.conditions
        is_on_its_way = conditions.is_in_transit(self.channel) or conditions.is_stalled(
            self.channel
        )
        is_drained = not (self.channel.held or is_on_its_way or receiver.has_unsent)
        if self.sender_is_done and is_drained and not self.receiver_was_told:
            receiver.end_writing()
            self.receiver_was_told = True


class Relay:
    def __init__(
        self,
        number: int,
        caller: ProcessId,
        endpoint: Endpoint,
        spec: ChannelSpec,
        connection: socket.socket,
        wire_openers: tuple[OpenWire, OpenWire],
        exchange: Exchange,
        warn: Callable[[str], None],
    ) -> None:
        self.ends = (caller, endpoint.owner)
        self.is_open = True
        self._number = number
        self._port_name = endpoint.channel
        self._spec = spec
        self._accepted = connection
        self._dial = Dial(endpoint.real_port)
        self._wire_openers = wire_openers
        self._wires: list[Wire] = []  # to the caller and to the callee, once that has answered
        self._exchange = exchange
        self._warn = warn
        self._flows = [
            _Flow(self._channel(is_reply), split, exchange, self._stop_framing)
            for is_reply, split in zip((False, True), FRAMINGS[spec.framing](spec), strict=True)
        ]
        self.request, self.reply = (flow.channel for flow in self._flows)

    def _channel(self, is_reply: bool) -> Channel:
        sender, receiver = reversed(self.ends) if is_reply else self.ends
        return Channel(
            ~sender.machine,
            ~receiver.machine,
            deliver=lambda data: self._wires[0 if is_reply else 1].write(data),
            route=MessageRoute(self._port_name, sender.name, receiver.name, self._number, is_reply),
            reset=None if self._spec.is_lossy else self.reset,
        )

    def _stop_framing(self, reason: str) -> None:
        self._warn(
            f'a connection to port "{self._port_name}" does not fit `framing = '
            f'"{self._spec.framing}"`, and was passed on as it came: {reason}'
        )
        for flow in self._flows:
            flow.channel.reset = self.reset  # its pieces are no longer whole messages
            flow.stop_framing()

    @property
    def complaint(self) -> str:
        """With the wrong framing, bytes wait for an end that never comes."""
        if not (self.is_open and any(flow.is_stuck for flow in self._flows)):
            return ""
        return (
            f'what was sent on port "{self._port_name}" makes no whole message, and has not been '
            f'passed on; is `framing = "{self._spec.framing}"` right? With "opaque", '
            "`winnow check` suggests one"
        )

    def tend(self) -> bool:
        """Carries on with connecting or closing. False once it is closed."""
        if not self.is_open:
            return False
        there, back = self._flows
        if not self._wires:
            self._connect()
        elif there.sender_is_done or back.sender_is_done:
            there.pass_on_the_end(self._wires[1])
            back.pass_on_the_end(self._wires[0])
            if there.receiver_was_told and back.receiver_was_told:
                self.close()
        return self.is_open

    def _connect(self) -> None:
        # A call made across a partition must not be seen on the other side.
        if self._exchange.conditions.is_stalled(self.request):
            return
        if dialed := self._dial.attempt(self._exchange.now_us / 1e6):
            sides = zip(self._wire_openers, (self._accepted, dialed), self._flows, strict=True)
            self._wires = [open_wire(end, flow.read, flow.end) for open_wire, end, flow in sides]

    def reset(self) -> None:
        self.close(resetting=self.ends)

    def close(self, resetting: Collection[ProcessId] = ()) -> None:
        if not self.is_open:
            return
        self.is_open = False
        self._dial.cancel()
        for flow in self._flows:
            self._exchange.close(flow.channel)
        for process, wire in zip(self.ends, self._wires, strict=False):
            wire.close(reset=process in resetting)
        self._accepted.close()
