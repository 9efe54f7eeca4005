"""The network of one router: its interfaces, and what its daemons have done to them.

All of a router's processes share one namespace, its *inside*. Each port is a veth, whose far end is
in the run's *outside*. That has no addresses, and only Winnow moves frames there (see cables.py):

    inside of router 1          the outside          inside of router 3
    eth1  100.64.1.2/31  ─────  far1   far2  ─────   100.64.1.3/31  eth1

To fail a port, Winnow takes the far end down, and the router loses its carrier. A host is the peer
address of its port, so that the router has a connected route to it.
"""

import os
import socket
from collections.abc import Collection, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import cached_property
from ipaddress import IPv4Interface, ip_address
from math import inf, prod

from winnow.fabric.routing import KernelRoute
from winnow.protocols.packets import Packet
from winnow.testbed.routers import kernel_tables, rate_limits
from winnow.testbed.routers.kernel_tables import Interface, TableRoute
from winnow.testbed.routers.plan import MANAGEMENT, RouterPlan, mac_of
from winnow.testbed.routers.tap import Tap
from winnow.testbed.system import netlink
from winnow.testbed.system.namespaces import Namespaces
from winnow.testbed.system.stacks import PrivateStack
from winnow.trace.targets.layout import Layout

_FIRST_INDEX = 1000  # some kernels put tunnels at the first indexes
_NO_TUNNELS = {"", "veth", "bridge", "dummy", "vlan", "macvlan", "vrf"}
_SETTINGS = {
    "ipv6/conf/all/forwarding": "1",
    # The check for a duplicate address would take a second of real time.
    "ipv6/conf/all/accept_dad": "0",
    "ipv6/conf/default/accept_dad": "0",
    # Others, such as BBR, pace their segments by the machine's clock.
    "ipv4/tcp_congestion_control": "reno",
    # A new namespace would have the machine's own.
    "ipv4/conf/all/rp_filter": "0",
    "ipv4/conf/default/rp_filter": "0",
    # The hash that picks a next hop takes the ports too, so that probes can try each.
    "ipv4/fib_multipath_hash_policy": "1",
    "ipv6/fib_multipath_hash_policy": "1",
}


class RouterKernel:
    def __init__(
        self,
        plan: RouterPlan,
        layout: Layout,
        ipv6: Mapping[str, bytes],
        tap: Tap,
        namespaces: Namespaces,
        resources: ExitStack,
    ) -> None:
        """Makes the router's interfaces, with no carrier and no hosts yet."""
        self.plan, self._tap, self._namespaces = plan, tap, namespaces
        self._ipv6 = ipv6
        self._has_own_addresses = plan.switch in layout.nodes
        self._management = layout.management_of(plan.switch) if plan.management_address else ""
        self._ends = [*plan.ends, MANAGEMENT] if self._management else plan.ends
        hold = resources.enter_context
        self.inside = hold(closing(PrivateStack(namespaces, is_handed_over=True)))
        host_name = layout.name_of(plan.switch) if self._has_own_addresses else ""
        self.entrance = namespaces.entrance(self.inside.number, host_name, is_handed_over=True)
        self._far = hold(tap.outside.make_special(socket.AF_NETLINK, socket.NETLINK_ROUTE))
        self._until_reboot = hold(ExitStack())
        self._boot()

    def _boot(self) -> None:
        hold = self._until_reboot.enter_context
        self._near = hold(self.inside.make_special(socket.AF_NETLINK, socket.NETLINK_ROUTE))
        self.news = hold(self.inside.make_special(socket.AF_NETLINK, socket.NETLINK_ROUTE))
        self._carriers = {end.port: False for end in self._ends}
        self._hosts: Mapping[int, str] = {}
        self._far_indexes: dict[int, int] = {}
        self._namespaces.change_settings(self.inside.number, _SETTINGS)
        self._add_interfaces()
        kernel_tables.subscribe(self.news)
        self.forget_tables()

    def _add_interfaces(self) -> None:
        switch, far_namespace = self.plan.switch, os.open(self._tap.outside.file, os.O_RDONLY)
        try:
            for end in self._ends:
                index, far_end = _FIRST_INDEX + end.port, self._tap.new_far_end((switch, end.port))
                self._far_indexes[end.port] = far_end.interface
                netlink.add_cable(self._near, index, end.interface, far_namespace, far_end)
                netlink.make_transparent(self._far, far_end.interface)
                netlink.set_mac_address(self._near, index, mac_of((switch, end.port)))
                netlink.switch_off_offloads(self._near, end.interface)
                if end in self.plan.edge_ports:  # a host that has other ports is reached by those
                    netlink.ignore_routes_without_carrier(self._near, index)
                netlink.bring_up(self._near, index)
        finally:
            os.close(far_namespace)
        for link in () if self._has_own_addresses else self.plan.links:
            netlink.add_address(self._near, _FIRST_INDEX + link.port, link.address, 31)
        if self._management:
            own = IPv4Interface(self._management)
            netlink.add_address(self._near, _FIRST_INDEX, str(own.ip), own.network.prefixlen)

    def set_carriers(self, carriers: Mapping[int, bool]) -> list[int]:
        """Returns the ports that have changed."""
        changed = [port for port, is_up in carriers.items() if self._carriers[port] != is_up]
        for port in changed:
            self._carriers[port], far = carriers[port], self._far_indexes[port]
            if carriers[port]:
                self.forget_neighbours(port)
            (netlink.bring_up if carriers[port] else netlink.take_down)(self._far, far)
            netlink.await_carrier(self._far, far)
            netlink.await_carrier(self._near, _FIRST_INDEX + port)
        return changed

    def forget_neighbours(self, port: int) -> None:
        """Makes the kernel ask anew who is at this port, as it would after a time of its own."""
        index = _FIRST_INDEX + port
        links = (link.neighbour_address for link in self.plan.links if link.port == port)
        with suppress(OSError):  # the router has just deleted the interface
            kernel_tables.forget_neighbours(self._near, index)
            if expected := next(links, self._hosts.get(port)):
                kernel_tables.make_room_for_neighbour(self._near, index, expected)

    def is_asking_at(self, port: int) -> bool:
        """Whether the kernel still waits for a neighbour's address at this port, which is up."""
        index = _FIRST_INDEX + port
        return self._carriers[port] and kernel_tables.is_asking_for_a_neighbour(self._near, index)

    def set_hosts(self, hosts: Mapping[int, str]) -> list[int]:
        """Takes the address of the host at each port that has one. Returns the new ones' ports."""
        before, self._hosts = self._hosts, hosts
        changes = (before, hosts, False), (hosts, before, True)
        for ones, others, exists in () if self._has_own_addresses else changes:
            for port, host in sorted(ones.items() - others.items()):
                netlink.set_peer(self._near, _FIRST_INDEX + port, self.plan.router_id, host, exists)
                if self._ipv6:
                    self._set_ipv6_host(port, self._ipv6[host], exists)
        arrivals = sorted(port for port, _ in hosts.items() - before.items())
        for port in arrivals:
            self.forget_neighbours(port)
        return arrivals

    def _set_ipv6_host(self, port: int, host: bytes, exists: bool) -> None:
        """It has a /127 with its port, since FRR never forgets an IPv6 address that has a peer."""
        only_with_a_carrier = {f"ipv6/conf/eth{port}/ignore_routes_with_linkdown": "1"}
        self._namespaces.change_settings(self.inside.number, only_with_a_carrier)
        netlink.set_ipv6_address(self._near, _FIRST_INDEX + port, host[:-1] + b"\0", 127, exists)

    def reboot(self) -> None:
        """Gives the router a new namespace, so that nothing is left of what its processes have
        done. `news` is then another socket.
        """
        self._until_reboot.close()
        self.inside.renew()
        self._boot()

    def read_news(self) -> bool:
        """Whether anything has changed. The kernel removes some routes without a word, so its news
        only says when to look.
        """
        return kernel_tables.has_news(self.news)

    def forget_tables(self) -> None:
        """Call it after a change. The tables are read again once they are needed."""
        for name in ("addresses", "_addresses", "_interfaces", "_routes", "_has_a_policer"):
            vars(self).pop(name, None)
        self._spreads: dict[bytes, tuple[int, int]] = {}

    @cached_property
    def addresses(self) -> set[bytes]:
        return {address for _, address in self._addresses}

    @cached_property
    def _addresses(self) -> set[tuple[int, bytes]]:
        return kernel_tables.addresses(self._near)

    def is_of_port(self, address: bytes, port: int) -> bool:
        return (_FIRST_INDEX + port, address) in self._addresses

    def is_about_to_repeat(self, packet: Packet) -> bool:
        """Whether the connection that sent this has something that it will send by a timer, and
        has a route for that.
        """
        hosts = (str(ip_address(each)) for each in (packet.source, packet.dest))
        details = self.inside.find_socket(*zip(hosts, packet.ports, strict=True))
        is_repeating = details is not None and details.is_repeating
        return is_repeating and any(it.hops and it.covers(packet.dest) for it in self._routes)

    @cached_property
    def _interfaces(self) -> dict[int, Interface]:
        return kernel_tables.interfaces(self._near)

    @cached_property
    def _routes(self) -> list[TableRoute]:
        return kernel_tables.live_routes(self._near)

    @property
    def macs(self) -> dict[int, bytes]:
        """Of each port that the router has not deleted."""
        interfaces = ((index - _FIRST_INDEX, it) for index, it in self._interfaces.items())
        return {port: it.mac for port, it in interfaces if port in self._carriers}

    def shut_ports(self) -> set[int]:
        live = {index - _FIRST_INDEX for index, it in self._interfaces.items() if it.is_up}
        return self._carriers.keys() - live

    def bridges(self, port: int) -> bool:
        own = self._interfaces.get(_FIRST_INDEX + port)
        master = own and self._interfaces.get(own.master)
        return master is not None and master.kind == "bridge"

    def gateways(self, port: int, address_bytes: int) -> list[bytes]:
        """The addresses that a host at this port may have for its gateway: those of the port, and
        of devices such as its bridge. Only if there are none, it may have one of another port.
        """
        own = _FIRST_INDEX + port
        others = {netlink.LOOPBACK_INDEX, *(_FIRST_INDEX + it for it in self._carriers)} - {own}
        usable = sorted(it for it in self._addresses if len(it[1]) == address_bytes)
        usable = [each for each in usable if not ip_address(each[1]).is_loopback]
        near = [it for it in usable if it[0] not in others] or usable
        return [*dict.fromkeys(it[1] for it in sorted(near, key=lambda it: it[0] != own))]

    @contextmanager
    def as_if_in_the_hosts_subnet(self, port: int) -> Iterator[bool]:
        """With some values of `arp_ignore`, a kernel answers only for an address that lies in its
        interface's subnet. A real gateway's does, and the one that Winnow gives a port does not. So
        this lifts such a setting for a moment, and yields whether there was one.
        """
        number, strict = self.inside.number, {}
        if self.is_of_port(socket.inet_aton(self.plan.router_id), port) and not self.bridges(port):
            names = (f"ipv4/conf/{it}/arp_ignore" for it in ("all", f"eth{port}"))
            values = {name: self._namespaces.read_setting(number, name) for name in names}
            strict = {name: value for name, value in values.items() if value in ("1", "2", "3")}
        self._namespaces.change_settings(number, dict.fromkeys(strict, "0"))
        try:
            yield bool(strict)
        finally:
            self._namespaces.change_settings(number, strict)

    @property
    def has_timers(self) -> bool:
        return any(each.has_timers for each in self._interfaces.values())

    def rate_limits_period_s(self) -> float:
        interfaces = self._interfaces.values()
        if any(each.has_a_program for each in interfaces) or self._has_a_policer:
            return inf
        has_tunnels = not {each.kind for each in interfaces} <= _NO_TUNNELS
        return rate_limits.longest_period_s(self.inside, has_tunnels)

    @cached_property
    def _has_a_policer(self) -> bool:
        return rate_limits.has_a_policer(self._near)

    def has_kept_packets_back(self) -> bool:
        has_a_queue = any(each.has_a_queue for each in self._interfaces.values())
        return has_a_queue and rate_limits.has_kept_packets_back(self._near)

    def may_forward(self, address: bytes) -> bool:
        """Whether a bridge, or a route of any table, may have taken a packet that is lost."""
        has_a_bridge = any(each.kind == "bridge" for each in self._interfaces.values())
        return has_a_bridge or any(it.hops and it.covers(address) for it in self._routes)

    def routes(self) -> list[KernelRoute]:
        """Those of the main table. IPv6 is left out unless the hosts have it."""
        return [
            KernelRoute(
                int.from_bytes(it.prefix),
                it.prefix_bits,
                it.metric,
                self._ports_of(it),
                len(it.prefix),
            )
            for it in self._routes
            if it.table == kernel_tables.MAIN_TABLE and (self._ipv6 or len(it.prefix) == 4)
        ]

    def _ports_of(self, route: TableRoute) -> tuple[int, ...]:
        """None if any of its interfaces, such as the loopback, is no port."""
        ports = {hop.interface - _FIRST_INDEX for hop in route.hops}
        return tuple(sorted(ports)) if ports <= {it.port for it in self.plan.ends} else ()

    def spread(self, addresses: Collection[bytes]) -> tuple[int, int]:
        """In how many ways a packet may leave that is routed to each of these in turn, by whichever
        table. The rarest way takes one flow in the second number.
        """
        spreads = [self._spread_to(address) for address in addresses]
        return prod(hops for hops, _ in spreads), prod(rarest_in for _, rarest_in in spreads)

    def _spread_to(self, address: bytes) -> tuple[int, int]:
        if address not in self._spreads:
            covering = (route for route in self._routes if route.covers(address))
            by_preference = sorted(covering, key=lambda it: (it.prefix_bits, -it.metric))
            best = {route.table: route for route in by_preference}.values()
            weights = [[hop.weight for hop in route.hops] or [1] for route in best] or [[1]]
            rarest_in = max(sum(each) // min(each) for each in weights)
            self._spreads[address] = max(map(len, weights)), rarest_in
        return self._spreads[address]
