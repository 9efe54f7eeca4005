"""Keeps track of what is plugged into each port, and of which links and switches are up."""

from functools import cache
from ipaddress import IPv4Address, IPv4Network
from typing import Any

from msgspec import structs

from winnow.fabric.frame import Frame, arp_reply, gratuitous_arp, ipv4_frame
from winnow.fabric.openflow.fields import ETH_DST
from winnow.trace.targets.reach import BROADCAST, PLAIN_TRAFFIC
from winnow.trace.topologies.topology import Host, Topology

Place = tuple[int, int]  # a switch and one of its ports
LinkEnds = tuple[int, int]  # two switches, the lower first


_EVERYONE = (b"\xff" * 6, b"\xff" * 4)


def _mac_bytes(mac: str) -> bytes:
    return bytes.fromhex(mac.replace(":", ""))


def link_between(one: int, other: int) -> LinkEnds:
    return (one, other) if one < other else (other, one)


class Wiring:
    def __init__(self, topology: Topology) -> None:
        self.hosts = {host.name: host for host in topology.hosts}  # each where it is now
        self.host_at = {(host.switch, host.port): host for host in topology.hosts}
        self.link_count = len(topology.links)
        self.down_switches: set[int] = set()
        self.down_links: set[LinkEnds] = set()
        self.down_ports: set[Place] = set()  # edge ports
        # For each switch, where each port leads: None for an edge port.
        self.far_ends: dict[int, dict[int, Place | None]] = {each: {} for each in topology.switches}
        # For each switch, the port that leads to each neighbour.
        self.port_towards: dict[int, dict[int, int]] = {switch: {} for switch in topology.switches}
        for link in topology.links:
            self.far_ends[link.a][link.a_port] = (link.b, link.b_port)
            self.far_ends[link.b][link.b_port] = (link.a, link.a_port)
            self.port_towards[link.a][link.b] = link.a_port
            self.port_towards[link.b][link.a] = link.b_port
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
        """Whether the link from a live switch to this neighbour is up, and the neighbour too."""
        return (
            neighbour not in self.down_switches
            and link_between(switch, neighbour) not in self.down_links
        )

    def port_states(self, switch: int) -> dict[int, bool]:
        states = {port: (switch, port) not in self.down_ports for port in self.far_ends[switch]}
        for neighbour, port in self.port_towards[switch].items():
            states[port] = self.carries(switch, neighbour)
        return states

    def set_link(self, one: int, other: int, up: bool) -> bool:
        exists = other in self.port_towards.get(one, ())
        return exists and self._set(self.down_links, link_between(one, other), up)

    def set_switch(self, switch: int, up: bool) -> bool:
        return switch in self.far_ends and self._set(self.down_switches, switch, up)

    def set_edge_port(self, switch: int, port: int, up: bool) -> bool:
        ports = self.far_ends.get(switch, {})
        is_edge = port in ports and ports[port] is None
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

    def move_host(self, name: str, switch: int, port: int) -> Host | None:
        """Plugs a host into another edge port. Returns the host as it was before the move, or None
        if that port is taken by a link or a host.
        """
        ports = self.far_ends.get(switch)
        if name not in self.hosts or ports is None:
            return None
        if (switch, port) in self.host_at or ports.get(port) is not None:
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
        self._islands[start] = start
        pending = [start]
        while pending:
            switch = pending.pop()
            for neighbour in self.port_towards[switch]:
                if neighbour not in self._islands and self.carries(switch, neighbour):
                    self._islands[neighbour] = start
                    pending.append(neighbour)
