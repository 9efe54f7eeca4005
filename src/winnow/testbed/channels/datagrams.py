"""Carries the UDP datagrams between the target's processes. Each is one message, which is recorded,
held or lost like any other.

Winnow has a *slot*, a UDP socket, in the sender's network for each port of another process. It
delivers from a slot in the receiver's network that has the sender's address, and makes one if there
is none. An answer comes back through that slot:

    replica 0's network                             replica 1's network
    process :41000  ──>  slot :21001      ...       slot :41000  ──>  process :21001
"""

import socket
import struct
from collections import OrderedDict
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from winnow.protocols.bfd import bfd_label
from winnow.testbed.channels.doors import RECEIVE_BUFFER_BYTES
from winnow.testbed.policy import Channel
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.dialing import bind_like
from winnow.testbed.system.netlink import Address
from winnow.testbed.system.stacks import ANY_HOST, Stack, StackSocket
from winnow.testbed.wire.exchange import Exchange
from winnow.trace.events import MessageRoute
from winnow.trace.targets.processes import ChannelSpec

# A process may send each datagram from a new socket, so only the latest senders are remembered.
_MOST_SENDERS = 2048
_READS_AT_ONCE = 256
_IP_PKTINFO, _IP_RECVTTL = 8, 12
_PACKET_INFO = struct.Struct("=4x4s4s")  # the source to send from, and the address that was sent to
_DETAILS_BYTES = socket.CMSG_SPACE(_PACKET_INFO.size) + socket.CMSG_SPACE(4)


class PathToPort(NamedTuple):
    """Where the datagrams that come to a slot are from, and where they go."""

    sender: ProcessId
    stack: Stack
    receiver: ProcessId
    far_stack: Stack
    port: int  # the receiver's


class _Envelope(NamedTuple):
    source: Address
    called_host: str
    time_to_live: bytes  # BFD, for one, accepts only 255


@dataclass(eq=False)
class Slot:
    way: PathToPort
    socket: StackSocket
    channel: str
    is_reply: bool
    exchange: Exchange
    on_datagram: Callable[["Slot", _Envelope, bytes], None]
    _unsent: list[tuple[bytes, _Envelope, int]] = field(default_factory=list)

    def read(self) -> None:
        for _ in range(_READS_AT_ONCE):
            try:
                data, attached, _, source = self.socket.recvmsg(1 << 16, _DETAILS_BYTES)
            except OSError:
                return
            details = {kind: value for _, kind, value in attached}
            called_host = socket.inet_ntoa(_PACKET_INFO.unpack(details[_IP_PKTINFO])[1])
            self.exchange.poller.urgent[self] = None  # it may carry heartbeats
            self.on_datagram(self, _Envelope(source, called_host, details[socket.IP_TTL]), data)

    def write(self, data: bytes, envelope: _Envelope, port: int) -> None:
        self._unsent.append((data, envelope, port))
        poller = self.exchange.poller
        poller.unflushed[self] = poller.urgent[self] = None

    @property
    def has_unsent(self) -> bool:
        return bool(self._unsent)

    def flush(self) -> None:
        unsent, self._unsent = self._unsent, []
        for data, (source, called_host, time_to_live), port in unsent:
            sent_from = _PACKET_INFO.pack(socket.inet_aton(source[0]), b"")
            details = [
                (socket.IPPROTO_IP, _IP_PKTINFO, sent_from),
                (socket.IPPROTO_IP, socket.IP_TTL, time_to_live),
            ]
            with suppress(OSError):  # UDP tells nobody that a datagram was lost
                self.socket.sendmsg([data], details, 0, (called_host, port))

    def close(self) -> None:
        self.flush()
        self.exchange.poller.urgent.pop(self, None)
        self.exchange.poller.forget(self.socket.fileno())
        self.socket.close()


class Datagrams:
    def __init__(
        self,
        next_number: Callable[[], int],
        on_use: Callable[[Channel], None],
        channels: Mapping[str, ChannelSpec],
    ) -> None:
        """Datagrams between the same two sockets get one number, as a connection does."""
        self._next_number, self._on_use = next_number, on_use
        self._of_bfd = {name for name, spec in channels.items() if spec.framing == "bfd"}
        self._slots: dict[PathToPort, Slot] = {}
        self.senders: set[tuple[ProcessId, int]] = set()  # each with a port that it has sent from
        # In both, those that were used longest ago come first.
        self._reply_slots: OrderedDict[PathToPort, Slot] = OrderedDict()
        self._channels: OrderedDict[tuple[Slot, _Envelope], Channel] = OrderedDict()

    def open(self, way: PathToPort, host: str, channel: str, exchange: Exchange) -> None:
        """Begins to take datagrams for a port. Raises OSError if the sender has that port too."""
        if earlier := self._reply_slots.pop(way, None):
            earlier.close()
        bound = way.stack.make_socket(socket.SOCK_DGRAM)
        self._slots[way] = self._make_slot(way, bound, channel, False, exchange)
        try:
            bound.bind((host, way.port))
        except OSError:
            self.shut(way)
            raise

    def shut(self, way: PathToPort) -> None:
        self._slots.pop(way).close()

    def ports_in(self, stack: Stack) -> set[int]:
        """The UDP ports that Winnow itself holds there."""
        slots = (*self._slots.values(), *self._reply_slots.values())
        return {each.socket.getsockname()[1] for each in slots if each.way.stack is stack}

    def _make_slot(
        self,
        way: PathToPort,
        unbound: StackSocket,
        channel: str,
        is_reply: bool,
        exchange: Exchange,
    ) -> Slot:
        unbound.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
        unbound.setsockopt(socket.IPPROTO_IP, _IP_RECVTTL, 1)
        unbound.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        slot = Slot(way, unbound, channel, is_reply, exchange, self._take)
        exchange.poller.watch(unbound.fileno(), slot.read)
        return slot

    def _take(self, slot: Slot, envelope: _Envelope, data: bytes) -> None:
        channel = self._channels.pop((slot, envelope), None) or self._make_channel(slot, envelope)
        self._channels[slot, envelope] = channel
        label = bfd_label(data) if slot.channel in self._of_bfd else ""
        slot.exchange.send(channel, data, label=label)

    def _make_channel(self, slot: Slot, envelope: _Envelope) -> Channel:
        if len(self._channels) >= _MOST_SENDERS:
            (its_slot, _), oldest = self._channels.popitem(last=False)
            if not (oldest.held or its_slot.exchange.conditions.is_in_transit(oldest)):
                its_slot.exchange.close(oldest)
        sender, receiver = slot.way.sender, slot.way.receiver
        self.senders.add((sender, envelope.source[1]))
        number = self._next_number()
        route = MessageRoute(slot.channel, sender.name, receiver.name, number, slot.is_reply)
        deliver = partial(self._deliver, slot, envelope)
        channel = Channel(~sender.machine, ~receiver.machine, deliver, route=route)
        if slot.exchange.records:
            self._on_use(channel)
        return channel

    def _deliver(self, entry: Slot, envelope: _Envelope, data: bytes) -> None:
        way, (source_host, source_port) = entry.way, envelope.source
        back = PathToPort(way.receiver, way.far_stack, way.sender, way.stack, source_port)
        if not (slot := self._slots.get(back)):
            if not (slot := self._reply_slots.pop(back, None)):
                self._forget_closed_senders(back)
                fresh = back.stack.make_socket(socket.SOCK_DGRAM)
                slot = self._make_slot(
                    back, fresh, entry.channel, not entry.is_reply, entry.exchange
                )
                # In a process's own namespace, the sender may use any of the loopback addresses.
                is_inside = back.stack.far_stack is back.stack
                bind_like(fresh, (ANY_HOST if is_inside else source_host, source_port))
            self._reply_slots[back] = slot
            if len(self._reply_slots) > _MOST_SENDERS:
                self._reply_slots.popitem(last=False)[1].close()
        slot.write(data, envelope, way.port)

    def _forget_closed_senders(self, back: PathToPort) -> None:
        """Frees the port of a new sender, if it is held for another's socket that has closed."""
        for way in [it for it in self._reply_slots if it.port == back.port]:
            if way.stack is back.stack and not way.far_stack.far_stack.has_udp_port(way.port):
                self._reply_slots.pop(way).close()

    def close(self) -> None:
        for slots in (self._slots, self._reply_slots):
            while slots:
                slots.popitem()[1].close()
