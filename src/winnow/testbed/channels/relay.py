"""Relays one connection between two of the target's processes. It is really two connections, with
Winnow in between:

    caller ──> wire ──> splitter ──> exchange ──> wire ──> callee      the request channel
    caller <── wire <── exchange <── splitter <── wire <── callee      the reply channel

Nothing is read from the caller until the callee has accepted Winnow's connection.
"""

import socket
from collections.abc import Callable, Collection
from dataclasses import dataclass

from winnow.testbed.channels.addresses import Endpoint, ProcessId
from winnow.testbed.channels.dialing import Dial
from winnow.testbed.channels.poller import OpenWire, Wire
from winnow.testbed.exchange import Exchange
from winnow.testbed.framing.pieces import FramingError, Splitter
from winnow.testbed.framing.splitters import FRAMINGS, split_opaque
from winnow.testbed.policy import Channel
from winnow.trace.events import MessageRoute

MAX_MESSAGE_BYTES = 16 << 20
_STUCK_AFTER_S = 1.0  # over loopback, no message takes that long to write


@dataclass(eq=False)
class _Flow:
    """One direction of a relayed connection. It cuts what it reads into messages."""

    channel: Channel
    split: Splitter
    exchange: Exchange
    on_misfit: Callable[[str], None]  # is told why, if the bytes do not fit the framing
    unframed: bytes = b""  # the start of a message whose end has not come yet
    waiting_since_us: int = 0  # for the rest of that message
    sender_is_done: bool = False
    receiver_was_told: bool = False

    def read(self, data: bytes) -> None:
        if not self.unframed:
            self.waiting_since_us = self.exchange.now_us
        self.unframed += data
        try:
            pieces, self.unframed = self.split(self.unframed)
        except FramingError as error:
            return self.on_misfit(str(error))
        for piece in pieces:
            self.waiting_since_us = self.exchange.now_us
            self.exchange.send(self.channel, piece.data, label=piece.label)
        if len(self.unframed) > MAX_MESSAGE_BYTES:
            self.on_misfit(f"over {MAX_MESSAGE_BYTES:,} bytes make no whole message")
        return None

    @property
    def is_stuck(self) -> bool:
        waited_us = self.exchange.now_us - self.waiting_since_us
        return bool(self.unframed) and waited_us > _STUCK_AFTER_S * 1e6

    def stop_framing(self) -> None:
        self.split = split_opaque
        self.read(b"")

    def end(self) -> None:
        self.stop_framing()
        self.sender_is_done = True

    def pass_on_the_end(self, receiver: Wire) -> None:
        """Tells the receiver that the sender has closed its side, but only once every message that
        was sent before that has been delivered.
        """
        if receiver.has_unsent:
            receiver.flush()  # the poller no longer retries a wire that has been read to its end
        is_on_its_way = self.exchange.conditions.is_in_transit(self.channel)
        is_drained = not (self.channel.held or is_on_its_way or receiver.has_unsent)
        if self.sender_is_done and is_drained and not self.receiver_was_told:
            receiver.end_writing()
            self.receiver_was_told = True

    def brings_a_reset(self, sender: Wire) -> bool:
        """Whether the receiver must now learn that nobody reads what it writes."""
        is_stalled = self.exchange.conditions.is_stalled(self.channel)
        return self.receiver_was_told and not is_stalled and sender.is_dead


@dataclass(eq=False)
class Relay:
    number: int
    caller: ProcessId
    called: Endpoint
    accepted: socket.socket  # the caller's connection to the proxy
    wire_openers: tuple[OpenWire, OpenWire]  # for the caller's side, and for the other
    exchange: Exchange
    is_open: bool = True

    def __post_init__(self) -> None:
        self.ends, spec = (self.caller, self.called.owner), self.called.spec
        self._dial = Dial(self.called.real_port)
        self._wires: list[Wire] = []  # to the caller and to the callee, once that has answered
        self._flows = [
            _Flow(self._channel(is_reply), split, self.exchange, self._stop_framing)
            for is_reply, split in zip((False, True), FRAMINGS[spec.framing](spec), strict=True)
        ]
        self.request, self.reply = (flow.channel for flow in self._flows)

    def _channel(self, is_reply: bool) -> Channel:
        sender, receiver = reversed(self.ends) if is_reply else self.ends
        route = MessageRoute(self.called.channel, sender.name, receiver.name, self.number, is_reply)
        return Channel(
            ~sender.machine,
            ~receiver.machine,
            deliver=lambda data: self._wires[0 if is_reply else 1].write(data),
            route=route,
            reset=None if self.called.spec.is_lossy else self.reset,
        )

    def _stop_framing(self, reason: str) -> None:
        self.exchange.recording.warn(
            f'a connection to port "{self.called.channel}" does not fit `framing = '
            f'"{self.called.spec.framing}"`, and was passed on as it came: {reason}'
        )
        for flow in self._flows:
            flow.channel.reset = self.reset  # its pieces are no longer whole messages
            flow.stop_framing()

    @property
    def complaint(self) -> str:
        """A warning if bytes on this connection have long been waiting for the end of their
        message. That happens when the target file names the wrong message format. Otherwise it is
        empty.
        """
        if not (self.is_open and any(flow.is_stuck for flow in self._flows)):
            return ""
        return (
            f'what was sent on port "{self.called.channel}" makes no whole message, and has not '
            f'been passed on; is `framing = "{self.called.spec.framing}"` right? With "opaque", '
            "`winnow check` suggests one"
        )

    def tend(self) -> bool:
        """Moves this relayed connection on: dials the called process if that is still to do, or
        passes a close on from one end to the other. Returns False once the connection is closed.
        """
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
            elif there.brings_a_reset(self._wires[0]) or back.brings_a_reset(self._wires[1]):
                self.reset()
        return self.is_open

    def _connect(self) -> None:
        # A call made across a partition must not be seen on the other side.
        if self.exchange.conditions.is_stalled(self.request):
            return
        if dialed := self._dial.attempt(self.exchange.now_us / 1e6):
            sides = zip(self.wire_openers, (self.accepted, dialed), self._flows, strict=True)
            self._wires = [open_wire(end, flow.read, flow.end) for open_wire, end, flow in sides]

    def reset(self) -> None:
        self.close(resetting=self.ends)

    def close(self, resetting: Collection[ProcessId] = ()) -> None:
        if not self.is_open:
            return
        self.is_open = False
        self._dial.cancel()
        for flow in self._flows:
            self.exchange.close(flow.channel)
        for process, wire in zip(self.ends, self._wires, strict=False):
            wire.close(reset=process in resetting)
        self.accepted.close()
