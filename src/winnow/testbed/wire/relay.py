"""Relays one connection between two of the target's processes. It is really two connections, with
Winnow in between:

    caller ──> wire ──> splitter ──> exchange ──> wire ──> callee      the request channel
    caller <── wire <── exchange <── splitter <── wire <── callee      the reply channel

Nothing is read from the caller until the callee has accepted Winnow's connection. Each end
should see what plain TCP would show it: a close, a reset, or a wait for a slow reader.
"""

import re
import socket
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial

from winnow.testbed.policy import Channel
from winnow.testbed.system.addresses import Endpoint, ProcessId
from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.poller import OpenWire, Wire, reset_on_close
from winnow.testbed.wire.exchange import Exchange
from winnow.testbed.wire.framing.pieces import (
    LINE_END,
    MAX_MESSAGE_BYTES,
    FramingError,
    Piece,
    Splitter,
)
from winnow.testbed.wire.framing.splitters import FRAMINGS, split_opaque
from winnow.testbed.wire.hang_ups import HangUp
from winnow.trace.events import MessageRoute
from winnow.trace.targets.processes import ChannelSpec

_STUCK_AFTER_S = 1.0  # over loopback, no message takes that long to write
_LINE_END = re.compile(rb"\r?\n|\r")


@dataclass(eq=False)
class FramedFlow:
    """One direction of a relayed connection. It cuts what it reads into messages."""

    channel: Channel
    split: Splitter
    exchange: Exchange
    on_misfit: Callable[[str], None]  # is told why, if the bytes do not fit the framing
    may_end_lines_late: bool  # a message is whole without its newline, which may follow it
    unframed: bytes = b""  # the start of a message whose end has not come yet
    waiting_since_us: int = 0  # for the rest of that message
    sender_is_done: bool = False
    receiver_was_told: bool = False
    _latest: bytes = b""  # message
    _unended: bytes | None = None  # the same, if its newline may be yet to come
    _delivered: bytes | None = None  # the latest message to have been delivered
    # By a message's `id`: that message, and its newline if that came before it was delivered.
    _line_ends: dict[int, tuple[bytes, bytes]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self._write, self.channel.deliver = self.channel.deliver, self._deliver

    def _deliver(self, message: bytes) -> None:
        self._delivered = message
        _, line_end = self._line_ends.pop(id(message), (message, b""))
        self._write(message + line_end)

    def _take_line_end(self, message: bytes, data: bytes) -> bytes:
        """A newline that is written after its message shares that message's fate. Returns the rest
        of `data`.
        """
        line_end = found[0] if (found := _LINE_END.match(data)) else b""
        if data != b"\r":
            self._unended = None
        if line_end and self._delivered is message:
            self._write(line_end)
        elif line_end:
            _, before = self._line_ends.get(id(message), (message, b""))
            self._line_ends[id(message)] = (message, before + line_end)
        return data[len(line_end) :]

    def read(self, data: bytes) -> None:
        if not self.unframed:
            self.waiting_since_us = self.exchange.now_us
            if self._unended is not None:
                data = self._take_line_end(self._unended, data)
        self.unframed += data
        try:
            pieces, self.unframed = self.split(self.unframed)
        except FramingError as error:
            return self.on_misfit(str(error))
        if self.may_end_lines_late:
            if self.unframed.isspace():  # as a keep-alive is, which must not wait for a message
                pieces, self.unframed = [*pieces, Piece(self.unframed)], b""
            if pieces and not (self.unframed or pieces[-1].data.endswith(b"\n")):
                self._unended = pieces[-1].data
        for piece in pieces:
            self.waiting_since_us = self.exchange.now_us
            if piece.label == LINE_END:
                self._take_line_end(self._latest, piece.data)
            else:
                self._latest = piece.data
                self.exchange.send(self.channel, piece.data, label=piece.label)
        if len(self.unframed) > MAX_MESSAGE_BYTES:
            self.on_misfit(f"over {MAX_MESSAGE_BYTES:,} bytes make no whole message")
        return None

    @property
    def is_stuck(self) -> bool:
        waited_us = self.exchange.now_us - self.waiting_since_us
        return bool(self.unframed) and waited_us > _STUCK_AFTER_S * 1e6

    def stop_framing(self) -> None:
        self.split, self.may_end_lines_late, self._unended = split_opaque, False, None
        self.read(b"")

    def end(self) -> None:
        self.stop_framing()
        self.sender_is_done = True

    @property
    def has_messages_under_way(self) -> bool:
        return bool(self.channel.held) or self.exchange.conditions.is_in_transit(self.channel)

    def has_run_out(self, receiver: Wire) -> bool:
        """Whether the sender has closed its side, and every message that it sent before that has
        been delivered. Only then may the receiver be told.
        """
        if receiver.has_unsent:
            receiver.flush()  # the poller no longer retries a wire that has been read to its end
        return self.sender_is_done and not (self.has_messages_under_way or receiver.has_unsent)


def stop_framing(
    flows: list[FramedFlow], port: str, spec: ChannelSpec, reason: str, reset: Callable[[], None]
) -> None:
    """Passes both directions of a connection on as they come, since one has not fitted."""
    flows[0].exchange.recording.warn(
        f'a connection to port "{port}" does not fit `framing = "{spec.framing}"`, and was passed '
        f"on as it came: {reason}"
    )
    for flow in flows:
        flow.channel.reset = reset  # its pieces are no longer whole messages
        flow.stop_framing()


def stuck_complaint(port: str, spec: ChannelSpec) -> str:
    return (
        f'what was sent on port "{port}" makes no whole message, and has not been passed on; is '
        f'`framing = "{spec.framing}"` right? With "opaque", `winnow check` suggests one'
    )


@dataclass(eq=False)
class Relay:
    number: int
    caller: ProcessId
    called: Endpoint
    accepted: socket.socket  # the caller's connection to the proxy
    open_wire: OpenWire  # is called for the caller's side, and then for the other
    exchange: Exchange
    _dial: Dial
    may_wait: bool  # for the called process to listen, if it does not yet
    on_need: Callable[["Relay"], None]  # is called when `tend` has work to do again
    is_open: bool = True

    def __post_init__(self) -> None:
        self.ends, spec = (self.caller, self.called.owner), self.called.spec
        self._wires: list[Wire] = []  # to the caller and to the callee, once that has answered
        self.refused_at_idle_s: float | None = None  # since when nobody has listened for it
        is_json = spec.framing == "json"
        self._flows = [
            FramedFlow(self._channel(is_reply), split, self.exchange, self._stop_framing, is_json)
            for is_reply, split in zip((False, True), FRAMINGS[spec.framing](spec), strict=True)
        ]
        self.request, self.reply = (flow.channel for flow in self._flows)

    def _channel(self, is_reply: bool) -> Channel:
        sender, receiver = reversed(self.ends) if is_reply else self.ends
        route = MessageRoute(self.called.channel, sender.name, receiver.name, self.number, is_reply)
        return Channel(
            ~sender.machine,
            ~receiver.machine,
            deliver=partial(self._write, 0 if is_reply else 1),
            route=route,
            reset=None if self.called.spec.is_lossy else self.reset,
        )

    def _write(self, side: int, data: bytes) -> None:
        wire = self._wires[side]
        wire.write(data)
        if wire.is_backed_up:
            self.on_need(self)

    def _end(self, flow: FramedFlow) -> None:
        flow.end()
        self.on_need(self)

    @property
    def needs_tending(self) -> bool:
        """Whether it has yet to connect, to pass a close on, or to let a writer go on again."""
        is_ending = any(flow.sender_is_done for flow in self._flows)
        is_backed_up = any(wire.is_backed_up for wire in self._wires)
        return self.is_open and (is_ending or is_backed_up or not self._wires)

    def _stop_framing(self, reason: str) -> None:
        stop_framing(self._flows, self.called.channel, self.called.spec, reason, self.reset)

    @property
    def complaint(self) -> str:
        """A warning if bytes on this connection have long been waiting for the end of their
        message. That happens when the target file names the wrong message format. Otherwise it is
        empty.
        """
        if not (self.is_open and any(flow.is_stuck for flow in self._flows)):
            return ""
        return stuck_complaint(self.called.channel, self.called.spec)

    def tend(self) -> bool:
        """Moves this relayed connection on: dials the called process if that is still to do, or
        passes a close on from one end to the other. Returns False once the connection is closed.
        """
        if not self.is_open:
            return False
        there, back = self._flows
        if not self._wires:
            self._connect()
            if self.is_refused and not self.may_wait:
                self.reset()
            return self.is_open
        caller, callee = self._wires
        caller.hold_back(callee.is_backed_up)
        callee.hold_back(caller.is_backed_up)
        if there.sender_is_done or back.sender_is_done:
            self._pass_on_the_ends()
        return self.is_open

    def _pass_on_the_ends(self) -> None:
        ways = zip(self._flows, self._wires, reversed(self._wires), strict=True)
        ended = [way for way in ways if way[0].has_run_out(way[2])]
        for _, sender, receiver in ended:
            # A reset after an orderly end matters only to somebody who may still write.
            if sender.was_aborted or (len(ended) == 1 and sender.was_reset()):
                if not receiver.would_lose_by_a_reset:
                    self.reset()
                    return
                if sender.was_aborted:
                    return
        for flow, sender, receiver in ended:
            if not flow.receiver_was_told:
                receiver.end_writing(is_whole=not sender.may_be_cut_short)
                flow.receiver_was_told = True
        if len(ended) == len(self._flows):
            self.close()

    @property
    def withholds_a_reset(self) -> bool:
        """Whether one end has written to a peer that had hung up, and has not been told because it
        has yet to read what that peer sent.
        """
        ends = zip(self._wires, reversed(self._wires), strict=True) if self.is_open else ()
        return any(
            gone.was_reset() and not gone.was_aborted and writer.would_lose_by_a_reset
            for gone, writer in ends
        )

    @property
    def is_refused(self) -> bool:
        """Whether the called process was not listening when it was last dialled."""
        return self._dial.was_refused and not self.exchange.conditions.is_stalled(self.request)

    def _connect(self) -> None:
        # A call made across a partition must not be seen on the other side.
        if self.exchange.conditions.is_stalled(self.request):
            return
        if dialed := self._dial.attempt(self.exchange.now_us / 1e6):
            sides = zip((self.accepted, dialed), self._flows, strict=True)
            self._wires = [
                self.open_wire(end, flow.read, partial(self._end, flow)) for end, flow in sides
            ]

    def close_after(
        self, process: ProcessId, until_s: float, on_guess: Callable[[str], None]
    ) -> "HangUp | None":
        """Stops relaying, since one end has died. Returns what is left to do for the other end."""
        if not (self.is_open and self._wires) or self.caller == self.called.owner:
            self.close(resetting=[process])
            return None
        self._stop_relaying()
        dead, survivor = self._wires if process == self.caller else reversed(self._wires)
        other = self.called.owner if process == self.caller else self.caller
        return HangUp(dead, survivor, other, until_s, on_guess)

    def _stop_relaying(self) -> None:
        self.is_open = False
        self.on_need(self)
        self._dial.cancel()
        for flow in self._flows:
            self.exchange.close(flow.channel)

    def reset(self) -> None:
        self.close(resetting=self.ends)

    def close(self, resetting: Collection[ProcessId] = ()) -> None:
        if self.is_open:
            self._stop_relaying()
            self._close_sockets(resetting)

    def _close_sockets(self, resetting: Collection[ProcessId]) -> None:
        for process, wire in zip(self.ends, self._wires, strict=False):
            wire.close(reset=process in resetting)
        if not self._wires and self.caller in resetting:
            reset_on_close(self.accepted)
        self.accepted.close()
