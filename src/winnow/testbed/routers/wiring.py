"""Finds the routers' messages among the frames on their links, and gives them to the exchange.

    TCP                                 streams.py. It is recorded if its port is declared
    UDP to or from a declared port      each datagram is a message, on the first link that it takes
    OSPF and IS-IS                      each packet is a message
    every other frame                   crosses its link at once

A router's processes share a network, so a message is taken to be from the process that has the same
port itself. OSPF and IS-IS have no ports, and belong to the process that is named after them.
"""

from collections.abc import Iterator, Mapping
from math import inf
from socket import IPPROTO_TCP, IPPROTO_UDP

from winnow.fabric.wiring import Place
from winnow.protocols.bfd import bfd_label
from winnow.protocols.link_state import (
    OSPF_PROTOCOL,
    is_without_adjacency,
    isis_in,
    isis_label,
    ospf_label,
)
from winnow.protocols.packets import ACK, SYN, Packet, Segment
from winnow.testbed.policy import Channel
from winnow.testbed.routers.cables import Cables
from winnow.testbed.routers.kernel import RouterKernel
from winnow.testbed.routers.streams import OWN_MARK, Called, Sockets, Stream
from winnow.testbed.system.addresses import Addresses, Endpoint, ProcessId
from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.namespaces import Entrance
from winnow.testbed.system.ports import LOOPBACK
from winnow.testbed.wire.conditions import affects
from winnow.testbed.wire.exchange import Exchange
from winnow.testbed.wire.relay import stuck_complaint
from winnow.testbed.wire.wiring import ProcessWiring
from winnow.trace.events import MessageRoute
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.processes import ChannelSpec
from winnow.trace.targets.routers import LINK_STATE_CHANNELS

_SIGNATURE_OPTIONS = (19, 29)  # TCP-MD5 and TCP-AO
_LONGEST_DELAY_OF_AN_ACK_S = 0.5  # RFC 1122, 4.2.3.2
_UDP_HEADER_BYTES, _LDP_PORT = 8, 646
_TO_ANNOUNCE_A_LINK_S = 6.0  # OSPF lets a router renew its advertisement every 5 s
_MOST_LANES = 4096  # a process may send each datagram from a new socket


class _Lane:
    """The datagrams from one socket to another. The exchange has only their contents."""

    def __init__(self, cables: Cables, ends: tuple[int, int], route: MessageRoute) -> None:
        self.channel = Channel(~ends[0], ~ends[1], self._deliver, route=route)
        self._cables = cables
        self.frames: dict[int, tuple[bytes, Place, bytes]] = {}  # by the `id` of their contents

    def _deliver(self, contents: bytes) -> None:
        _, place, frame = self.frames.pop(id(contents))
        self._cables.deliver(place, frame)


class RouterWiring(ProcessWiring):
    is_private = True

    def __init__(
        self,
        addresses: Addresses,
        exchange: Exchange,
        cables: Cables,
        kernels: Mapping[int, RouterKernel],
    ) -> None:
        super().__init__(addresses, exchange)
        self._cables, self._kernels, self._layout = cables, kernels, addresses.layout
        self._names = {spec.port: name for name, spec in self._layout.channels.items()}
        self._names_at = {
            (it.owner.machine, it.real_port): it.channel for it in addresses.endpoints
        }
        self._processes = {
            it: [each.name for each in self._layout.processes_on(it)] for it in kernels
        }
        self._streams: dict[Sockets, Stream] = {}
        self._in_need: dict[Stream, float] = {}  # and from when
        self._lanes: dict[tuple[object, ...], _Lane] = {}  # the one used longest ago comes first
        self._unrecorded = ""
        self.has_seen_ldp = False
        # The latest data that a router has sent on a connection which passes untouched, and when.
        self._unacknowledged: dict[tuple[int, Sockets], tuple[Packet, float]] = {}
        self._alive: set[ProcessId] = set()
        links = ((switch, link.port) for switch, it in kernels.items() for link in it.plan.links)
        names = " ".join(self._layout.processes).lower()
        has_sessions = self._names or any(each in names for each in LINK_STATE_CHANNELS)
        self._ports_to_call = set(links) if has_sessions else set()
        self._called_ports: set[Place] = set()  # that have been seen with a session
        self._flooded_at_s: dict[Place, float] = {}  # when each port's adjacency first sent state
        cables.on_frame = self._take
        self.poller.urgent[self] = None  # it carries heartbeats

    def _take(self, place: Place, frame: bytes, packet: Packet | None) -> None:
        far_end = self._cables.entry_beyond(place, frame)
        assert far_end
        if packet and packet.protocol == IPPROTO_TCP:
            self._take_segment(place, frame, packet)
        elif packet and packet.protocol == IPPROTO_UDP:
            self._take_datagram(place, frame, packet, far_end[0])
        elif packet and packet.protocol == OSPF_PROTOCOL and packet.source in self._own(place[0]):
            lane = self._lane((place, "ospf"), place[0], far_end[0], "ospf")
            self._send(lane, place, frame, packet.payload, ospf_label(packet.payload))
        elif not packet and (contents := isis_in(frame)):
            lane = self._lane((place, "isis"), place[0], far_end[0], "isis")
            self._send(lane, place, frame, contents, isis_label(contents))
        else:
            self._cables.cross(place, frame)

    def _own(self, switch: int) -> set[bytes]:
        return self._kernels[switch].addresses

    def _take_datagram(self, place: Place, frame: bytes, packet: Packet, neighbour: int) -> None:
        source_port, port = packet.ports
        self.has_seen_ldp |= port == _LDP_PORT
        name = self._names.get(port) or self._names.get(source_port)
        if not (name and packet.source in self._own(place[0])):
            return self._cables.cross(place, frame)
        owners = (it for it in (neighbour, *self._kernels) if packet.dest in self._own(it))
        key = place[0], packet.source, packet.dest, source_port, port
        lane = self._lane(key, place[0], next(owners, neighbour), name, port not in self._names)
        contents = packet.payload[_UDP_HEADER_BYTES:]
        is_bfd = self._layout.channels[name].framing == "bfd"
        return self._send(lane, place, frame, contents, bfd_label(contents) if is_bfd else "")

    def _process_for(self, channel: str, machine: int) -> str:
        names = self._processes[machine]
        if channel in self._layout.channels:
            channel = self._names_at.get((machine, self._layout.channels[channel].port), channel)
            if (owner := self._layout.owners[channel].name) in names:
                return owner
        return next((name for name in names if channel and channel in name.lower()), names[0])

    def _lane(
        self, key: tuple[object, ...], sender: int, receiver: int, name: str, is_reply: bool = False
    ) -> _Lane:
        if not (lane := self._lanes.pop(key := (*key, receiver), None)):
            ends = self._process_for(name, sender), self._process_for(name, receiver)
            route = MessageRoute(name, *ends, next(self.numbers), is_reply)
            lane = _Lane(self._cables, (sender, receiver), route)
            self.note_use(lane.channel)
        self._lanes[key] = lane
        if len(self._lanes) > _MOST_LANES:
            oldest = self._lanes.pop(next(iter(self._lanes)))
            if not oldest.frames:
                self.exchange.close(oldest.channel)
        return lane

    def _send(self, lane: _Lane, place: Place, frame: bytes, contents: bytes, label: str) -> None:
        if self._cables.loses(place, " ".join(label.split()[:2])):
            return
        if label.startswith(("OSPF Update", "IS-IS LSP")):
            self._flooded_at_s.setdefault(place, self.poller.now_s)
        elif is_without_adjacency(label, contents):
            self._flooded_at_s.pop(place, None)
        if not (lane.channel.held or self.exchange.conditions.is_in_transit(lane.channel)):
            lane.frames.clear()  # those were lost
        lane.frames[id(contents)] = contents, place, frame
        self.exchange.send(lane.channel, contents, label=label)

    def _take_segment(self, place: Place, frame: bytes, packet: Packet) -> None:
        segment = Segment.parse(packet.payload)
        there = (packet.source, packet.dest, *segment.ports)
        back = (packet.dest, packet.source, *segment.ports[::-1])
        stream = self._streams.get(there)
        is_call = segment.flags & (SYN | ACK) == SYN
        if segment.urgent == OWN_MARK:
            self._cables.cross(place, frame)
        elif is_call and segment.options_by_kind().keys() & _SIGNATURE_OPTIONS:
            self._note_signed(place, segment)
            self._cables.cross(place, frame)
        elif is_call and not (stream and stream.first_sequence == segment.sequence):
            self._open(
                Stream(self._cables, (place, packet, segment), self._answer, self._note_need)
            )
        elif stream and stream.is_open:
            stream.take(0, place, packet, segment)
        elif (stream := self._streams.get(back)) and stream.is_open:
            stream.take(1, place, packet, segment)
            if segment.flags & SYN and stream.called and stream.called.channel:
                for channel in stream.channels:
                    self.note_use(channel)
        else:
            if segment.data and packet.source in self._own(place[0]):
                self._unacknowledged[place[0], there] = packet, self.poller.real_s
            self._cables.cross(place, frame)

    def awaits_an_acknowledgement(self) -> bool:
        """Winnow cannot acknowledge a signed segment. The receiver's kernel puts that off in real
        time, and until then the sender's keeps its next message back.
        """
        since_s = self.poller.real_s - _LONGEST_DELAY_OF_AN_ACK_S
        for key, (packet, sent_s) in list(self._unacknowledged.items()):
            if sent_s > since_s and self._kernels[key[0]].is_about_to_repeat(packet):
                return True
            del self._unacknowledged[key]
        return False

    def _note_signed(self, place: Place, call: Segment) -> None:
        self._ports_to_call.discard(place)
        self._unrecorded = self._unrecorded or (
            f"router {place[0]} made a call with a TCP password to port {call.ports[1]}, whose "
            "messages Winnow can neither record nor keep on the daemons' clock (leave it out)"
        )

    def _open(self, stream: Stream) -> None:
        if earlier := self._streams.get(stream.sockets):
            earlier.close()
        self._streams[stream.sockets] = stream

    def _answer(self, stream: Stream, place: Place) -> Called:
        caller = stream.ends[0]
        port, machines = caller.ports[1], (caller.place[0], place[0])
        name = self._names_at.get((place[0], port)) or self._names.get(port, "")
        calling, called = (ProcessId(it, self._process_for(name, it)) for it in machines)
        ends = calling, called
        is_routed = self._cables.far_end(place) != caller.place or not all(
            self._kernels[end.place[0]].is_of_port(end.packet.source, end.place[1])
            for end in stream.ends
        )
        if not name:
            return Called(0, ends, "", ChannelSpec(), self._bypass, self.poller.now_s, is_routed)
        spec = self._layout.channels[name]
        spec = ChannelSpec(port=spec.port) if spec.tls else spec
        return Called(
            next(self.numbers), ends, name, spec, self.exchange, self.poller.now_s, is_routed
        )

    def _note_need(self, stream: Stream) -> None:
        self._in_need[stream] = 0.0
        self.poller.unflushed[self] = None

    @property
    def has_unsent(self) -> bool:
        return bool(self._in_need) or self._cables.has_unsent

    def read(self) -> None:
        self._cables.read()

    def flush(self) -> None:
        with self._cables.lock:
            self.tend_streams()
            self._cables.flush()

    def tend_streams(self) -> None:
        now_s = self.poller.now_s
        for stream in [each for each, due_s in self._in_need.items() if due_s <= now_s]:
            self._in_need[stream] = inf
            stream.tend(now_s)
            if not stream.needs_tending:
                del self._in_need[stream]
            elif self._in_need[stream]:  # or else it has just been given more to do
                self._in_need[stream] = stream.idle_until_s
            if not stream.is_open and self._streams.get(stream.sockets) is stream:
                del self._streams[stream.sockets]

    def tend(self) -> None:
        """`tend_streams` is called earlier in the loop, so that what it sends is flushed."""

    def sever(self, place: Place) -> list[Stream]:
        """Silently ends the connections between the addresses of a link that has failed. The caller
        must reset them later. A kernel would repeat what it has lost there only in real time.
        """
        fixed = (it for it in self._streams.values() if it.called and not it.called.is_routed)
        streams = [it for it in fixed if it.ends[0].place == place]
        for stream in streams:
            stream.sever()
        return streams

    def awaits_a_kernel(self) -> bool:
        """Whether a router is about to repeat what it sent into a dead link, or had no route for.
        Winnow has never seen that, and so cannot repeat it in the router's place.
        """
        routed = (it for it in self._streams.values() if it.called and it.called.is_routed)
        ends = (end for stream in routed for end in stream.ends)
        return any(self._kernels[end.place[0]].is_about_to_repeat(end.packet) for end in ends)

    def reset(self, line: Line) -> bool:
        recorded = (it for it in self._streams.values() if it.called and it.called.channel)
        streams = [
            it for it in recorded if it.channels[0].is_open and affects(line, it.channels[0])
        ]
        for stream in streams:
            stream.reset()
        return bool(streams)

    def _ports_with_a_session(self) -> set[Place]:
        now_s = self.poller.now_s
        streams = (it for it in self._streams.values() if it.is_established(now_s))
        ports = {end.place for stream in streams for end in stream.ends}
        by_s = now_s - _TO_ANNOUNCE_A_LINK_S
        ports |= {it for it, at_s in self._flooded_at_s.items() if at_s <= by_s}
        self._called_ports |= ports
        return ports

    @property
    def has_links_without_a_session(self) -> bool:
        return bool(self._ports_to_call - self._ports_with_a_session())

    @property
    def has_lost_a_session(self) -> bool:
        return bool(self._called_ports - self._ports_with_a_session())

    @property
    def holds_only_greetings(self) -> bool:
        holds_a_datagram = any(lane.channel.held for lane in self._lanes.values())
        return not (holds_a_datagram or any(it.holds_news for it in self._streams.values()))

    def why_unfaithful(self) -> str:
        return self._cables.why_unfaithful

    def missed_calls(self) -> list[str]:
        stuck = (it.called for it in self._streams.values() if it.is_stuck)
        complaints = {stuck_complaint(it.channel, it.spec) for it in stuck if it}
        return sorted({self._unrecorded, *complaints} - {""})

    def entrance(self, process: ProcessId) -> Entrance:
        return self._kernels[process.machine].entrance

    def dial(self, process: ProcessId, port: int) -> Dial:
        return Dial(self._kernels[process.machine].inside, [LOOPBACK], port)

    def set_alive(self, process: ProcessId, is_alive: bool) -> None:
        (self._alive.add if is_alive else self._alive.discard)(process)
        for stream in () if is_alive else self._streams.values():
            if stream.called and stream.called.channel and process in stream.called.ends:
                stream.lose_messages()

    def is_closed(self, endpoint: Endpoint) -> bool:
        inside = self._kernels[endpoint.owner.machine].inside
        is_alive = endpoint.owner in self._alive
        return not (is_alive and inside.has_listener((LOOPBACK, endpoint.real_port)))

    def unrecorded_pairs(self) -> Iterator[tuple[ProcessId, ProcessId]]:
        return iter(())

    def close(self) -> None:
        self.poller.urgent.pop(self, None)
        self.poller.unflushed.pop(self, None)
        self._cables.close()
