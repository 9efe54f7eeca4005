"""Finds out what a router does with a host's packet, by giving that packet to its kernel.

Such a *probe* goes one hop at a time. What comes out, in a tunnel if the router has put it into
one, is the probe for the next router:

    h1's packet into port 9 of router 1     it comes out of port 2, in VXLAN
    that, into port 1 of router 2           it comes out of port 4

A kernel picks one of several next hops by a hash of the flow. So the probe is sent from other
source ports, until it has gone in as many ways as the router's routes have next hops.

A host first asks for its gateway by ARP, and sends nothing if it gets no answer.

A filter may limit the rate of packets, which it counts in real time. A probe that a router with
such a rule loses is sent again after ever longer rests. If the limit is too slow for that, the loss
proves nothing. A limit that rate_limits.py cannot see shows only when a lost probe later passes.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from functools import lru_cache, partial
from ipaddress import ip_address
from math import inf
from socket import IPPROTO_TCP, IPPROTO_UDP, inet_aton, inet_ntoa
from time import sleep, thread_time
from typing import TypeVar

from winnow.fabric.checking.walk import Arrival
from winnow.fabric.frame import Frame
from winnow.fabric.routing import Copies, RoutedNetwork, addressee_of
from winnow.fabric.wiring import Place
from winnow.protocols.packets import Packet, contents_at, ipv6_frame, packet_in
from winnow.testbed.routers.cables import PROBE_END, Cables, probe_in
from winnow.testbed.routers.kernel import RouterKernel
from winnow.trace.topologies.topology import LabHost

_Got = TypeVar("_Got")

_FIRST_SOURCE_PORT = 49152
# So a next hop is missed once in nine million times.
_FLOWS_FOR_A_NEXT_HOP, _MOST_FLOWS = 16, 16_000
_HOSTS_FRAME_BYTES = 60
_REST_S, _SHORTEST_REST_S = 1.1, 0.001


class Probes:
    def __init__(
        self,
        cables: Cables,
        kernels: Mapping[int, RouterKernel],
        network: RoutedNetwork,
        lab_hosts: Iterable[LabHost],
    ) -> None:
        self._lab_hosts = {each.name: each for each in lab_hosts}
        self._cables, self._kernels = cables, kernels
        self._network, self._wiring = network, network.wiring
        # For each frame that did not come out, what sends its lost probe or question again.
        self._lost: dict[Arrival, Callable[[], object]] = {}
        self._gateways: dict[tuple[Place, bytes | None, int], bytes | None] = {}
        self._revision = -1
        self.is_paced, self._needed_s = False, 0.0
        # At which revision of the network, by router and by whether the frame must be blocked.
        self._rested_in_vain: dict[tuple[int, bool], int] = {}
        self._periods_s: dict[int, float] = {}  # of the routers' rate limits, at this revision
        # A router that has lost a probe, perhaps to a limit too slow to wait for: one that must
        # arrive, at this revision, and one that must be blocked, at any.
        self.doubted_loss: int | None = None
        self.doubted_block: int | None = None
        self.doubted_host: LabHost | None = None  # at this revision
        self.took_s = 0.0  # of CPU time, and of rests. The caller may set it back

    def forward(self, switch: int, in_port: int, frame: Frame) -> list[Copies]:
        """The different things that this router does with the flows of a frame. It is a host's own,
        or one that an earlier call has returned.
        """
        if self._revision != self._network.revision:
            self._revision, self.doubted_loss = self._network.revision, None
            self._gateways, self._periods_s, self.doubted_host = {}, {}, None
        kernel, probe, entry = self._kernels[switch], frame.original, (switch, in_port)
        if len(probe) == _HOSTS_FRAME_BYTES:
            own = self._lab_hosts.get(self._wiring.host_at[entry].name)
            if own and own.has_no_route_to(str(ip_address(self._network.destination_of(frame)))):
                self._doubt_the_routes(own, frame)
                self._network.without_a_hosts_route.add((*entry, frame))
                return [()]
            self._network.without_gateway.pop((*entry, frame), None)
            if not (mac := self._first_hop(entry, frame)):
                if own and self._next_hop(entry, frame):
                    self._doubt_the_routes(own, frame)
                self._network.without_gateway[*entry, frame] = bool(self._next_hop(entry, frame))
                self._lost[*entry, frame] = partial(self._ask_anew, entry, frame)
                return [()]
            packet = _outermost(mac + probe[6:])
            probe = packet.as_new().frame_with(payload := packet.payload + PROBE_END)
            if len(dest := self._network.destination_of(frame)) > 4:
                source = self._network.ipv6[inet_ntoa(packet.source)]
                probe = ipv6_frame(packet.head[:-2], packet.protocol, source, dest, payload)
        addresses, began_s = {_outermost(probe).dest}, thread_time()
        ways: dict[tuple[tuple[int, bytes], ...], None] = {}
        for flow in range(_MOST_FLOWS):
            send = partial(self._cables.try_out, entry, _as_flow(probe, flow))
            if not (caught := send() or self._after_rests(switch, frame, send) or []):
                self._lost[*entry, frame] = send
                # Its question may have gone into a link that had no carrier then.
                route = self._network.route_for(switch, frame)
                if route and any(map(kernel.is_asking_at, route.ports)):
                    self._cables.have_asked_in_vain.add(switch)
            copies = tuple(sorted((port, _as_new(copy)) for port, copy in caught))
            if copies not in ways:
                ways[copies] = None
                addresses.update(_outermost(copy).dest for _, copy in copies)
                hops, rarest_in = kernel.spread(addresses)
            if len(ways) >= hops or flow >= _FLOWS_FOR_A_NEXT_HOP * rarest_in:
                break
        self.took_s += thread_time() - began_s
        return [
            tuple(
                (port, Frame(frame.headers, frame.inner_tags, copy))
                for port, copy in copies
                if not self._is_refused((switch, port), copy, frame)
            )
            for copies in ways
        ]

    def _doubt_the_routes(self, host: LabHost, frame: Frame) -> None:
        """The host cannot send the frame by the routes that Winnow has read."""
        if host.unread and frame.headers not in self._network.to_be_blocked:
            self.doubted_host = host

    def _after_rests(self, switch: int, frame: Frame, send: Callable[[], _Got]) -> _Got | None:
        """After a router's first true loss, its others get only twice what has ever been needed.

        Frames that must be blocked get rests too, or the limit would hide their leak.
        """
        network, rested_s = self._network, 0.0
        ports = route.ports if (route := network.route_for(switch, frame)) else ()
        has_a_route = bool(ports) and all(network.has_carrier(switch, port) for port in ports)
        is_forbidden = frame.headers in network.to_be_blocked
        period_s = self._period_s(switch, frame)
        if period_s > _REST_S:
            self.doubted_block = switch if is_forbidden else self.doubted_block
            self.doubted_loss = self.doubted_loss if is_forbidden else switch
            return None
        patience_s = 2 * period_s
        if self.is_paced and has_a_route:
            is_failing = self._rested_in_vain.get((switch, is_forbidden)) == network.revision
            is_failing &= self._needed_s > 0 or not is_forbidden
            patience_s = max(patience_s, 2 * self._needed_s if is_failing else _REST_S)
        while rested_s < min(patience_s, _REST_S):
            sleep(rest_s := min(max(rested_s / 2, _SHORTEST_REST_S), _REST_S / 10))
            rested_s, self.took_s = rested_s + rest_s, self.took_s + rest_s
            if got := send():
                self._needed_s = max(self._needed_s, rested_s)
                return got
        if rested_s:
            self._rested_in_vain[switch, is_forbidden] = network.revision
        return None

    def _period_s(self, switch: int, frame: Frame) -> float:
        kernel = self._kernels[switch]
        if not kernel.may_forward(self._network.destination_of(frame)):
            return 0.0
        if kernel.has_kept_packets_back():
            return inf
        if switch not in self._periods_s:
            self._periods_s[switch] = kernel.rate_limits_period_s()
        return self._periods_s[switch]

    def router_with_a_rate_limit(self, losses: Collection[Arrival]) -> int | None:
        """Sends lost probes again after a rest, and names a router that then forwards one. Its
        filter counts packets in real time, and Winnow's own have used up what that allows.
        """
        if lost := [each for each in losses if each in self._lost]:
            sleep(_REST_S)
        return next((it[0] for it in lost if self._lost[it]()), None)

    def _first_hop(self, place: Place, frame: Frame) -> bytes | None:
        """A host hands its packets to its router, unless that bridges them to its own subnet."""
        mac, next_hop = frame.original[:6], self._next_hop(place, frame)
        is_on_link = any(_mac_of(it.mac) == mac for it in self._wiring.hosts.values())
        if (own := self._lab_hosts.get(self._wiring.host_at[place].name)) and own.routes:
            is_on_link = next_hop == self._network.destination_of(frame)
        if self._cables.await_forwarder and (is_on_link or not next_hop):
            return mac  # which is that of its subnet's gateway, if the topology has one
        if is_on_link and self._kernels[place[0]].bridges(place[1]):
            return mac
        if (
            key := (place, next_hop, len(self._network.destination_of(frame)))
        ) not in self._gateways:
            ask = partial(self._ask_anew, place, frame)
            self._gateways[key] = ask() or self._after_rests(place[0], frame, ask)
        return self._gateways[key]

    def _next_hop(self, place: Place, frame: Frame) -> bytes | None:
        """Only a host of a lab may know that."""
        own = self._lab_hosts.get(self._wiring.host_at[place].name)
        next_hop = own and own.next_hop(str(ip_address(self._network.destination_of(frame))))
        return ip_address(next_hop).packed if next_hop else None

    def _ask_anew(self, place: Place, frame: Frame) -> bytes | None:
        kernel, resolve = self._kernels[place[0]], partial(self._cables.resolve, place)
        if next_hop := self._next_hop(place, frame):
            return resolve(next_hop)
        address_bytes = len(self._network.destination_of(frame))
        mac = next(filter(None, map(resolve, kernel.gateways(place[1], address_bytes))), None)
        if mac or address_bytes > 4:
            return mac
        with kernel.as_if_in_the_hosts_subnet(place[1]) as was_strict:
            return resolve(inet_aton(kernel.plan.router_id)) if was_strict else None

    def _is_refused(self, place: Place, copy: bytes, frame: Frame) -> bool:
        """Whether the copy has come to its addressee in a form which that would not take."""
        host = self._wiring.host_at.get(place)
        if not (host and host.ip == addressee_of(frame)):
            return False
        packet = _outermost(copy)
        is_its_own = copy[:6] == _mac_of(host.mac) and packet.dest == self._network.destination_of(
            frame
        )
        return not (is_its_own and packet == probe_in(copy))


def _mac_of(written: str) -> bytes:
    return bytes.fromhex(written.replace(":", ""))


@lru_cache(maxsize=256)
def _outermost(probe: bytes) -> Packet:
    packet = packet_in(probe) or probe_in(probe)
    assert packet
    return packet


def _from_port(packet: Packet, port: int) -> bytes:
    has_ports = packet.protocol in (IPPROTO_TCP, IPPROTO_UDP)
    return packet.frame_with(port.to_bytes(2) + packet.payload[2:] if has_ports else packet.payload)


def _as_flow(probe: bytes, flow: int) -> bytes:
    return _from_port(_outermost(probe), _FIRST_SOURCE_PORT + flow) if flow else probe


@lru_cache(maxsize=4096)
def _as_new(copy: bytes) -> bytes:
    """Undoes what differs between flows and from hop to hop, so that a loop repeats the frame."""
    inner = probe_in(copy)
    assert inner
    copy = _from_port(inner.as_new(), _FIRST_SOURCE_PORT)
    if len(inner.head) == contents_at(copy):
        return copy
    outer = _outermost(copy)
    return copy if outer.head == inner.head else _from_port(outer.as_new(), _FIRST_SOURCE_PORT)
