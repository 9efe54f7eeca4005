"""Carries the routers' TCP connections, so that no kernel waits for a timer of its own. Those run
in real time, while the daemons' time is skipped.

The routers' own kernels shake hands, across however many links. From then on Winnow acknowledges
each segment on the first link that it takes, and is in charge of its bytes:

    router 1 ── data ──> Winnow ──> exchange ──> Winnow ── data ──> (other routers) ──> router 3
             <── ACK ───                                <── ACK ─────────────────────────┘

It cuts them into messages, which can be held for any time. What is delivered goes on from that
first link, in new segments. Winnow repeats them by the daemons' clock until they are acknowledged.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf

from winnow.fabric.wiring import Place
from winnow.protocols.packets import ACK, FIN, PUSH, RESET, SYN, Packet, Segment
from winnow.testbed.policy import Channel
from winnow.testbed.routers.cables import Cables
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.wire.exchange import Exchange
from winnow.testbed.wire.framing.splitters import FRAMINGS
from winnow.testbed.wire.relay import FramedFlow, stop_framing
from winnow.trace.events import MessageRoute
from winnow.trace.targets.processes import ChannelSpec

# Winnow's own segments have this urgent pointer, which means nothing without its flag.
OWN_MARK = 0x574E

Sockets = tuple[bytes, bytes, int, int]  # two addresses and their ports, the caller's first

_WINDOW_BYTES = 0xFFFF
_SEGMENT_SIZE_OPTION, _USUAL_SEGMENT_BYTES = 2, 536
_FIRST_WAIT_FOR_A_CALL_S, _FIRST_WAIT_S, _LONGEST_WAIT_S = 1.0, 0.2, 120.0  # all as in Linux
_MOST_REPEATS_OF_A_CALL, _MOST_REPEATS = 6, 15
_LONGEST_GAP_S = 10.0
_GREETINGS, _SHORTEST_SESSION_S, _LONGEST_SILENCE_S = 2, 0.5, 4.0


def _distance(start: int, sequence: int) -> int:
    return (sequence - start + 2**31) % 2**32 - 2**31


class _Sender:
    """One router's side of a connection, and what it sends to the other."""

    def __init__(self, cables: Cables, place: Place, packet: Packet, opening: Segment) -> None:
        self._cables = cables
        self.place, self.packet = place, packet  # of its latest segment
        self.ports, self.window_bytes = opening.ports, opening.window
        self.taken = opening.sequence + 1  # Winnow has acknowledged all before this
        self.arrived = opening.sequence  # and the other router all before this
        self.sent = self.taken
        self.waiting = bytearray()  # what has been delivered, from `arrived` on
        self.unread = bytearray()  # what has been taken, and waits at a link that is silent
        self.early: list[Segment] = []
        self.give_up_at_s = inf  # on the segment that those wait for
        self.messages = 0  # that have been delivered
        self.ending = 0  # FIN or RESET, once it has sent that
        self.fin_at: int | None = None  # once Winnow has sent that on
        self.repeat_at_s, self.repeats = inf, 0
        # Without the other options, no window is scaled, and no segment has the real time.
        size = opening.options_by_kind().get(_SEGMENT_SIZE_OPTION, b"")
        size = size if len(size) == 4 else b""
        self.segment_bytes = int.from_bytes(size[2:]) or _USUAL_SEGMENT_BYTES
        plain = opening._replace(flags=opening.flags & (SYN | ACK), options=size, data=b"")
        self.opening: Segment | None = plain._replace(urgent=OWN_MARK)  # until that has arrived

    def send_on(self, segment: Segment) -> None:
        self._cables.cross(self.place, self.packet.frame_with(segment.packed()))

    def tell(self, sequence: int, flags: int) -> None:
        """Answers this router in the other's name."""
        answer = Segment(self.ports[::-1], sequence, self.taken, flags, _WINDOW_BYTES, OWN_MARK)
        self._cables.hand_to(self.place, self.packet.turned_round().frame_with(answer.packed()))

    @property
    def has_ended(self) -> bool:
        """Whether its FIN has arrived."""
        return self.fin_at is not None and self.arrived > self.fin_at


@dataclass(frozen=True)
class Called:
    """What a connection leads to, once some router has taken the call."""

    number: int
    ends: tuple[ProcessId, ProcessId]  # the caller comes first
    channel: str
    spec: ChannelSpec
    exchange: Exchange
    at_s: float
    is_routed: bool  # it is not between the addresses of one link, and so can take another path


class Stream:
    """One connection. Call `tend` for as long as it `needs_tending`."""

    def __init__(
        self,
        cables: Cables,
        call: tuple[Place, Packet, Segment],
        on_answer: Callable[["Stream", Place], Called],
        on_need: Callable[["Stream"], None],
    ) -> None:
        self._cables, self._on_answer, self._on_need = cables, on_answer, on_need
        self.ends = [_Sender(cables, *call)]
        _, packet, segment = call
        self.sockets: Sockets = (packet.source, packet.dest, *segment.ports)
        self.first_sequence = segment.sequence
        self.called: Called | None = None
        self._flows: list[FramedFlow] = []
        self.is_open = True
        self.is_severed = False
        on_need(self)

    @property
    def channels(self) -> list[Channel]:
        return [flow.channel for flow in self._flows]

    @property
    def is_stuck(self) -> bool:
        return self.is_open and any(flow.is_stuck for flow in self._flows)

    @property
    def holds_news(self) -> bool:
        """Whether a message is held that is not the first in its direction."""
        ends = zip(self.ends, self._flows, strict=False)
        return any(flow.channel.held and end.messages for end, flow in ends)

    def is_established(self, now_s: float) -> bool:
        """Two routers that call each other at once may both hang up, so a session must last. And
        one may take seconds after its greetings before it says anything.
        """
        has_talked = all(end.messages > _GREETINGS for end in self.ends)
        wait_s = _SHORTEST_SESSION_S if has_talked else _LONGEST_SILENCE_S
        is_up = self.is_open and not any(end.ending for end in self.ends)
        return is_up and self.called is not None and now_s - self.called.at_s >= wait_s

    def take(self, side: int, place: Place, packet: Packet, segment: Segment) -> None:
        """Takes a segment on the first link that it crosses. The caller's side is 0."""
        if self.is_severed:
            return None
        self._on_need(self)
        if len(self.ends) == 1:
            return self._take_before_the_answer(side, place, packet, segment)
        end, other = self.ends[side], self.ends[1 - side]
        end.place, end.packet = place, packet
        if segment.flags & SYN:
            if side and not end.opening:  # it has missed the caller's acknowledgement
                self._send(other, end, other.sent, ACK)
        elif segment.flags & RESET:
            end.ending = RESET
        elif segment.flags & ACK:
            self._note_arrival(other, end, segment)
            self._take_data(side, segment)
        return None

    def _take_before_the_answer(
        self, side: int, place: Place, packet: Packet, segment: Segment
    ) -> None:
        caller = self.ends[0]
        if side and segment.flags & SYN:
            self.ends.append(_Sender(self._cables, place, packet, segment))
            caller.opening, caller.arrived = None, caller.sent
            caller.repeat_at_s, caller.repeats = inf, 0
            self._open_channels(self._on_answer(self, place))
        elif not segment.flags & SYN:  # such as a refusal
            self._cables.cross(place, packet.frame_with(packet.payload))
            self.is_open = not (side and segment.flags & RESET)

    def _open_channels(self, called: Called) -> None:
        self.called = called
        for side, split in enumerate(FRAMINGS[called.spec.framing](called.spec)):
            sender, receiver = called.ends[side], called.ends[1 - side]
            route = MessageRoute(
                called.channel, sender.name, receiver.name, called.number, bool(side)
            )
            reset = None if called.spec.is_lossy else self.reset
            deliver = partial(self._deliver, self.ends[side])
            channel = Channel(~sender.machine, ~receiver.machine, deliver, route=route, reset=reset)
            is_json = called.spec.framing == "json"
            self._flows.append(
                FramedFlow(channel, split, called.exchange, self._stop_framing, is_json)
            )

    def _stop_framing(self, reason: str) -> None:
        assert self.called
        stop_framing(self._flows, self.called.channel, self.called.spec, reason, self.reset)

    def _note_arrival(self, sender: _Sender, receiver: _Sender, segment: Segment) -> None:
        receiver.window_bytes = segment.window
        count = _distance(sender.arrived, segment.acknowledged)
        if 0 < count <= sender.sent - sender.arrived:
            sender.arrived += count
            sender.repeat_at_s, sender.repeats = inf, 0
            if sender.opening:
                sender.opening = None
                self._send(receiver, sender, receiver.sent, ACK)
            else:
                del sender.waiting[:count]

    def _take_data(self, side: int, segment: Segment) -> None:
        """Two cores may hand segments over out of order, so early ones are kept."""
        end = self.ends[side]
        if segment.data or segment.flags & FIN or _distance(end.taken, segment.sequence) > 0:
            end.early.append(segment)
        elif not _distance(end.taken, segment.sequence):
            return  # it only acknowledges
        end.early.sort(key=lambda each: _distance(end.taken, each.sequence))
        while end.early and (known := -_distance(end.taken, end.early[0].sequence)) >= 0:
            segment, end.give_up_at_s = end.early.pop(0), inf
            end.unread += segment.data[known:]
            end.taken += len(segment.data[known:])
            if segment.flags & FIN and not end.ending:
                end.taken, end.ending = end.taken + 1, FIN
        self._read(side)
        if self.is_open:
            end.tell(self.ends[1 - side].sent, ACK)

    def _read(self, side: int) -> None:
        """A message is recorded only once it can cross its first link."""
        end, flow = self.ends[side], self._flows[side]
        if self._cables.is_silent(end.place):
            return
        if data := bytes(end.unread):
            end.unread.clear()
            flow.read(data)
        if end.ending and not flow.sender_is_done:
            flow.end()

    def _deliver(self, end: _Sender, message: bytes) -> None:
        end.waiting += message
        end.messages += 1
        self._on_need(self)

    def _send(
        self, end: _Sender, other: _Sender, sequence: int, flags: int, data: bytes = b""
    ) -> None:
        numbers = sequence, other.taken
        end.send_on(Segment(end.ports, *numbers, flags, _WINDOW_BYTES, OWN_MARK, data=data))

    @property
    def needs_tending(self) -> bool:
        return self.is_open and not self.is_severed and any(map(self._has_work, self.ends))

    @property
    def idle_until_s(self) -> float:
        """If it only waits for acknowledgements, `tend` has nothing to do until one is overdue."""
        busy = list(filter(self._has_work, self.ends))
        awaits_more = any(
            it.unread or it.early or it.ending or it.repeat_at_s == inf for it in busy
        )
        return 0.0 if awaits_more else min(each.repeat_at_s for each in busy)

    @staticmethod
    def _has_work(end: _Sender) -> bool:
        is_ending = end.ending == RESET or (end.ending and not end.has_ended)
        return bool(end.opening or end.early or end.unread or end.waiting or is_ending)

    def tend(self, now_s: float) -> None:
        """Sends what has been delivered, and repeats what is overdue."""
        for side, end in enumerate(self.ends):
            if self.is_open and not self.is_severed and self._has_work(end):
                self._tend(side, end, now_s)
        if len(self.ends) == 2 and all(end.has_ended for end in self.ends):
            self.close()

    def _tend(self, side: int, end: _Sender, now_s: float) -> None:
        flow = self._flows[side] if self._flows else None
        is_first, is_overdue = end.repeat_at_s == inf, now_s >= end.repeat_at_s
        end.repeats += is_overdue
        if end.early:  # it may have lost one on a dead link, which only its own timer would repeat
            end.give_up_at_s = min(end.give_up_at_s, now_s + _LONGEST_GAP_S)
        most_repeats = _MOST_REPEATS_OF_A_CALL if end.opening else _MOST_REPEATS
        if end.repeats > most_repeats or now_s >= end.give_up_at_s:
            return self.reset()
        if not end.opening:
            assert flow
            self._read(side)
            self._send_more(end, self.ends[1 - side], flow, is_overdue)
        elif flow and flow.exchange.conditions.is_stalled(self._flows[0].channel):
            return None  # a call that is made across a partition is answered once that has ended
        elif is_first or is_overdue:
            end.send_on(end.opening)
        if is_overdue or (is_first and end.sent > end.arrived):
            first_s = _FIRST_WAIT_FOR_A_CALL_S if end.opening else _FIRST_WAIT_S
            end.repeat_at_s = now_s + min(first_s * 2**end.repeats, _LONGEST_WAIT_S)
        return None

    def _send_more(self, end: _Sender, other: _Sender, flow: FramedFlow, is_overdue: bool) -> None:
        start = 0 if is_overdue else end.sent - end.arrived
        limit = min(len(end.waiting), other.window_bytes)
        size = min(end.segment_bytes, other.segment_bytes)
        for at in range(start, limit, size):
            data = bytes(end.waiting[at : min(at + size, limit)])
            # A kernel that gets a segment twice does not put off its acknowledgement.
            for _ in range(2 if at + size >= limit else 1):
                self._send(end, other, end.arrived + at, ACK | PUSH, data)
            end.sent = max(end.sent, end.arrived + at + len(data))
        if end.waiting or flow.has_messages_under_way or not (flow.sender_is_done and self.is_open):
            return
        if end.ending == RESET:
            self._send(end, other, end.sent, RESET | ACK)
            self.close()
        elif is_overdue or end.fin_at is None:
            end.fin_at, end.sent = end.arrived, end.arrived + 1
            self._send(end, other, end.fin_at, FIN | ACK)
            self._send(end, other, end.fin_at, FIN | ACK)

    def lose_messages(self) -> None:
        """Loses those that are held or delayed, and all that follow. An end still gets through."""
        for flow in self._flows:
            if flow.channel.is_open:
                flow.exchange.close(flow.channel)
        self._on_need(self)

    def sever(self) -> None:
        """Carries nothing more, and tells neither router. Call `reset` later."""
        self.is_severed = True
        self.lose_messages()

    def reset(self) -> None:
        if self.is_open and len(self.ends) == 2:
            for end, other in zip(self.ends, reversed(self.ends), strict=True):
                for sequence in {other.arrived, other.sent}:  # it takes only the one that is next
                    end.tell(sequence, RESET | ACK)
        self.close()

    def close(self) -> None:
        self.is_open = False
        self.lose_messages()
