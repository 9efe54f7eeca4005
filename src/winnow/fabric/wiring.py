"""Keeps track of what is plugged into each port, and of which links and switches are up."""

from collections import Counter
from functools import cache
from hashlib import blake2b
from ipaddress import IPv4Address, IPv4Network
from itertools import permutations
from typing import Any

from msgspec import structs

from winnow.fabric.frame import Frame, arp_reply, arp_request, gratuitous_arp, ipv4_frame
from winnow.fabric.openflow.fields import ETH_DST
from winnow.trace.scenarios.lines import Way
from winnow.trace.targets.reach import BROADCAST, PLAIN_TRAFFIC
from winnow.trace.topologies.topology import Host, Topology

Place = tuple[int, int]  # a switch and one of its ports
LinkEnds = tuple[int, int]  # two switches, the lower first


_EVERYONE = (b"\xff" * 6, b"\xff" * 4)


def _mac_bytes(mac: str) -> bytes:
    return bytes.fromhex(mac.replace(":", ""))


def link_between(one: int, other: int) -> LinkEnds:
    return (one, other) if one < other else (other, one)


class Losses:
    """Says which of the frames that leave a port are lost. It counts each sort of frame apart, so
    that a replay loses the same third update, though it has one more heartbeat before that.
    """

    def __init__(self, place: Place, percent: int) -> None:
        self.percent, self._place = percent, place
        self._counts: Counter[str] = Counter()

    def takes_the_next(self, sort: str) -> bool:
        self._counts[sort] += 1
        drawn = blake2b(f"{self._place} {sort} {self._counts[sort]}".encode(), digest_size=4)
        return int.from_bytes(drawn.digest()) % 100 < self.percent


class Wiring:
    def __init__(self, topology: Topology) -> None:
        # Each host at the port by which it sends now, and as it is on each of its ports.
        self.hosts = {host.name: host.rows[0] for host in topology.hosts}
        self.host_at = {(row.switch, row.port): row for row in topology.host_rows}
        self._bonded = {host.name for host in topology.hosts if host.other_ports}
        self.link_count = len(topology.links)
        self.down_switches: set[int] = set()
        self.down_ends: set[Place] = set()  # both ports of each link that is down
        self.silent_ends: set[Place] = set()  # ports that are up, and lose all that they send
        self.lossy_ends: dict[Place, Losses] = {}
        self.down_ports: set[Place] = set()  # edge ports
        # For each switch, where each port leads: None for an edge port.
        self.far_ends: dict[int, dict[int, Place | None]] = {each: {} for each in topology.switches}
        # For each switch, a port that leads to each neighbour.
        self.port_towards: dict[int, dict[int, int]] = {switch: {} for switch in topology.switches}
        # The two ports of each link from one switch to another, as the topology has them.
        self._cables: dict[tuple[int, int], list[tuple[Place, Place]]] = {}
        self._moved_to: dict[Place, Place] = {}  # where such a port's plug is now, if elsewhere
        for link in topology.links:
            for near, far in permutations(((link.a, link.a_port), (link.b, link.b_port))):
                self.far_ends[near[0]][near[1]] = far
                self.port_towards[near[0]][far[0]] = near[1]
                self._cables.setdefault((near[0], far[0]), []).append((near, far))
        for switch, port in self.host_at:
            self.far_ends[switch][port] = None
        for spare in topology.spare_ports:
            if not spare.late:
                self.far_ends[spare.switch][spare.port] = None
        self._addresses = {
            host.name: (_mac_bytes(host.mac), IPv4Address(host.ip).packed)
            for host in topology.hosts
        }
        self._subnets = {
            host.name: subnet
            for subnet in topology.subnets
            for host in topology.hosts
            if IPv4Address(host.ip) in IPv4Network(subnet.prefix)
        }
        self.frame_between = cache(self._frame_between)
        self._has_tagged_hosts = any(host.vlan for host in topology.hosts)
        # Switches that live links join have the same value here. It is filled in when needed.
        self._islands: dict[int, int] = {}

    def is_up(self, switch: int) -> bool:
        return switch in self.far_ends and switch not in self.down_switches

    def is_attached(self, host: Host) -> bool:
        """Whether the host's port and switch are up, so that it can send and receive."""
        return self.is_up(host.switch) and (host.switch, host.port) not in self.down_ports

    def carries(self, switch: int, neighbour: int) -> bool:
        """Whether some link from a live switch to this neighbour carries frames both ways."""
        ends = (((switch, port), far) for port, far in self.far_ends[switch].items() if far)
        return any(self._is_live(near, far) for near, far in ends if far[0] == neighbour)

    def _is_live(self, near: Place, far: Place) -> bool:
        is_up = far[0] not in self.down_switches and far not in self.down_ends
        return is_up and self.silent_ends.isdisjoint((far, near))

    @property
    def down_links(self) -> set[LinkEnds]:
        """The pairs of switches between which some link is down."""
        ends = ((switch, self.far_ends[switch][port]) for switch, port in self.down_ends)
        return {link_between(switch, far[0]) for switch, far in ends if far}

    def is_port_up(self, switch: int, port: int) -> bool:
        if far := self.far_ends[switch][port]:
            return far[0] not in self.down_switches and far not in self.down_ends
        return (switch, port) not in self.down_ports

    def port_states(self, switch: int) -> dict[int, bool]:
        return {port: self.is_port_up(switch, port) for port in self.far_ends[switch]}

    def cables(self, one: int, other: int, port: int | None) -> list[tuple[Place, Place]]:
        """The ports that the topology gives the links between two switches, with that of `one`
        first. A `port` of `one` picks a single link.
        """
        return [each for each in self._cables.get((one, other), ()) if port in (None, each[0][1])]

    def plugs(self, one: int, other: int, port: int | None) -> list[tuple[Place, Place]]:
        """The ports into which those `cables` are plugged now."""
        now_at = self._moved_to.get
        return [
            (now_at(near, near), now_at(far, far)) for near, far in self.cables(one, other, port)
        ]

    # The next three methods return the ports at which anything has changed.

    def set_link(self, one: int, other: int, port: int | None, up: bool) -> list[Place]:
        """To bring a link up also ends its silence or losses, and plugs it in where it belongs."""
        changed: list[Place] = []
        for home in self.cables(one, other, port):
            ends = [self._moved_to.get(end, end) for end in home]
            if not up:
                changed += (end for end in ends if end not in self.down_ends)
                self.down_ends.update(ends)
            elif ends != [*home] or {*ends} & {
                *self.down_ends,
                *self.silent_ends,
                *self.lossy_ends,
            }:
                changed += dict.fromkeys((*ends, *home))
                self.down_ends.difference_update(ends)
                self.silent_ends.difference_update(ends)
                self.lossy_ends = {
                    at: it for at, it in self.lossy_ends.items() if at not in changed
                }
                self._plug_in(home, home)
        self._islands.clear()
        return changed

    def silence_link(self, one: int, other: int, port: int | None, way: Way | None) -> list[Place]:
        senders = self._senders(one, other, port, way)
        changed = [end for end in senders if end not in self.silent_ends]
        self.silent_ends.update(changed)
        self._islands.clear()
        return changed

    def move_link(self, one: int, other: int, port: int | None, place: Place) -> list[Place]:
        """Pulls a working link out of `other`, and plugs it into an edge port that is free."""
        is_edge = self.far_ends.get(place[0], {}).get(place[1], place) is None
        if not is_edge or place in (*self.host_at, *self.down_ports, *self._moved_to):
            return []
        for near, far in self.cables(one, other, port):
            if {near, far}.isdisjoint((*self.down_ends, *self.silent_ends, *self._moved_to)):
                self._plug_in((near, far), (near, place))
                self._islands.clear()
                return [near, far, place]
        return []

    def _senders(self, one: int, other: int, port: int | None, way: Way | None) -> list[Place]:
        return [
            end
            for plugs in self.plugs(one, other, port)
            for end, its_way in zip(plugs, ("out", "in"), strict=True)
            if way in (None, its_way)
        ]

    def make_lossy(
        self, one: int, other: int, port: int | None, way: Way | None, percent: int
    ) -> bool:
        known = {end for end, losses in self.lossy_ends.items() if losses.percent == percent}
        changed = [end for end in self._senders(one, other, port, way) if end not in known]
        self.lossy_ends |= {end: Losses(end, percent) for end in changed}
        return bool(changed)

    def loses_by_chance(self, exit_: Place, sort: str = "") -> bool:
        """Call it once for each frame that leaves this port."""
        return exit_ in self.lossy_ends and self.lossy_ends[exit_].takes_the_next(sort)

    def _plug_in(self, home: tuple[Place, Place], ends: tuple[Place, Place]) -> None:
        """Moves the plugs of the link that the topology has at the ports `home`."""
        old_ends = tuple(self._moved_to.pop(end, end) for end in home)
        if old_ends == ends:
            return
        self._moved_to |= {end: new for end, new in zip(home, ends, strict=True) if end != new}
        for switch, port in old_ends:
            self.far_ends[switch][port] = None
        for (switch, port), far in permutations(ends):
            self.far_ends[switch][port] = far
        for switch, _ in (*old_ends, *ends):
            ports = self.far_ends[switch].items()
            self.port_towards[switch] = {far[0]: port for port, far in ports if far}

    def set_switch(self, switch: int, up: bool) -> bool:
        return switch in self.far_ends and self._set(self.down_switches, switch, up)

    def set_edge_port(self, switch: int, port: int, up: bool) -> bool:
        ports = self.far_ends.get(switch, {})
        is_edge = port in ports and ports[port] is None and (switch, port) not in self._moved_to
        return is_edge and self._set(self.down_ports, (switch, port), up)

    def _set(self, those_down: set[Any], part: object, up: bool) -> bool:
        """Marks a link, switch or port as up or down in the set `those_down`.

        Returns False if it was in that state already.
        """
        if (part not in those_down) == up:
            return False
        those_down ^= {part}
        self._islands.clear()
        return True

    def fail_over(self) -> list[Host]:
        """Lets each host whose port has failed send by another, if it has one that is up, as an
        active-backup bond does. Returns those hosts.
        """
        changed = []
        for row in self.host_at.values() if self._bonded else ():
            is_needed = row.name in self._bonded and not self.is_attached(self.hosts[row.name])
            if is_needed and self.is_attached(row):
                self.hosts[row.name] = row
                changed.append(row)
        return changed

    def move_host(self, name: str, switch: int, port: int) -> Host | None:
        """Plugs a host into another edge port. Returns the host as it was before the move, or None
        if that port is taken by a link or a host.
        """
        ports = self.far_ends.get(switch)
        if name not in self.hosts or ports is None:
            return None
        if (switch, port) in self.host_at or (switch, port) in self._moved_to or ports.get(port):
            return None
        old = self.hosts[name]
        del self.host_at[old.switch, old.port]
        ports[port] = None
        moved = structs.replace(old, switch=switch, port=port)
        self.hosts[name] = self.host_at[switch, port] = moved
        return old

    def joined_hosts(self, one_name: str, other_name: str) -> bool:
        """Whether live ports, links and switches lead from one host to the other."""
        one, other = self.hosts[one_name], self.hosts[other_name]
        if not (self.is_attached(one) and self.is_attached(other)):
            return False
        if one.switch not in self._islands:
            self._explore_from(one.switch)
        return self._islands[one.switch] == self._islands.get(other.switch)

    def is_routed(self, sender: str, addressee: str, traffic: str = PLAIN_TRAFFIC) -> bool:
        subnet = self._subnets.get(sender)
        return subnet not in (None, self._subnets.get(addressee)) and traffic != BROADCAST

    def _frame_between(self, sender: str, addressee: str, traffic: str = PLAIN_TRAFFIC) -> Frame:
        """Builds the frame that `sender` sends to `addressee`, by way of its router if need be. A
        broadcast is the same frame for every addressee.
        """
        mac, ip = self._addresses[addressee]
        if traffic == BROADCAST:
            (mac, ip), traffic = _EVERYONE, PLAIN_TRAFFIC
        elif self.is_routed(sender, addressee):
            mac = _mac_bytes(self._subnets[sender].gateway_mac)
        frame = ipv4_frame(*self._addresses[sender], mac, ip, traffic)
        return frame.in_vlan(self.hosts[sender].vlan)

    def announcement_of(self, host: str) -> Frame:
        return gratuitous_arp(*self._addresses[host]).in_vlan(self.hosts[host].vlan)

    def question_of(self, host: Host, wanted_ip: bytes) -> Frame:
        return arp_request(*self._addresses[host.name], wanted_ip).in_vlan(host.vlan)

    def answer_of(self, host: Host, frame: Frame) -> Frame | None:
        if frame.vlan != host.vlan:
            return None
        answer = arp_reply(frame.with_tag_popped(), *self._addresses[host.name])
        return None if answer is None else answer.in_vlan(host.vlan)

    def why_refused(self, host: Host, frame: Frame, is_routed: bool) -> str:
        """Says why a host would ignore a frame that comes out of its port, or "" if it accepts it.

        The VLAN tag is checked only if the topology has tagged hosts, and the MAC address only if
        the frame was routed. Elsewhere a controller may rewrite both as it likes.
        """
        if self._has_tagged_hosts and (frame.vlan != host.vlan or frame.inner_tags):
            return "wrong-tag"
        if is_routed and ETH_DST.read(frame.headers).to_bytes(6) != self._addresses[host.name][0]:
            return "wrong-address"
        return ""

    def _explore_from(self, start: int) -> None:
        islands, pending = self._islands, [start]
        islands[start] = start
        while pending:
            switch = pending.pop()
            for port, far in self.far_ends[switch].items():
                if far and far[0] not in islands and self._is_live((switch, port), far):
                    islands[far[0]] = start
                    pending.append(far[0])
