"""The network of one router: its interfaces, and the routes that its daemons install.

All of a router's processes share one namespace, its *inside*. Each port is a veth, whose far end is
in a second namespace, its *outside*, where Winnow has the neighbour's address:

    inside of router 1                  its outside
    eth1  100.64.1.2/31   ──────────    100.64.1.3/31     as if it were router 3
    eth2  100.64.1.4/31   ──────────    100.64.1.5/31     as if it were router 4

To fail a port, Winnow takes the far end down, and the router loses its carrier. A host is the peer
address of its port, so that the router has a connected route to it.
"""

import os
import socket
from collections.abc import Collection, Iterator, Mapping
from contextlib import ExitStack, closing, suppress
from ipaddress import IPv4Address
from itertools import chain

from winnow.fabric.routing import KernelRoute, by_preference, route_to
from winnow.testbed.routers.plan import RouterPlan
from winnow.testbed.system import netlink
from winnow.testbed.system.namespaces import Namespaces
from winnow.testbed.system.stacks import PrivateStack, StackSocket

_FIRST_INDEX = 1000  # some kernels put tunnels at the first indexes
_HIGHEST_TTL = 255


class _Outside(PrivateStack):
    def make_socket(self, kind: int = socket.SOCK_STREAM) -> StackSocket:
        """A router may insist on the TTL that only a direct neighbour can give it (RFC 5082)."""
        made = super().make_socket(kind)
        made.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, _HIGHEST_TTL)
        return made


class RouterKernel:
    def __init__(self, plan: RouterPlan, namespaces: Namespaces, resources: ExitStack) -> None:
        """Makes the router's interfaces, with no carrier and no hosts yet."""
        self.plan = plan
        hold = resources.enter_context
        self.inside = hold(closing(PrivateStack(namespaces, is_handed_over=True)))
        self.outside: PrivateStack = hold(closing(_Outside(namespaces)))
        self.outside.far_stack = self.inside
        self.entrance = namespaces.entrance(self.inside.number, is_handed_over=True)
        self._far = hold(self.outside.make_special(socket.AF_NETLINK, socket.NETLINK_ROUTE))
        self._until_reboot = hold(ExitStack())
        self._boot()

    def _boot(self) -> None:
        hold = self._until_reboot.enter_context
        self._near = hold(self.inside.make_special(socket.AF_NETLINK, socket.NETLINK_ROUTE))
        self.news = hold(self.inside.make_special(socket.AF_NETLINK, socket.NETLINK_ROUTE))
        self._carriers = {end.port: False for end in self.plan.ends}
        self._hosts: Mapping[int, str] = {}
        self._macs = {_FIRST_INDEX + port: netlink.SHARED_MAC for port in self._carriers}
        self._arp_entries: set[netlink.ArpEntry] = set()  # all that Winnow has made
        self._add_interfaces()
        self.stand_in_for_arp()
        netlink.subscribe_to_routes(self.news)

    def _add_interfaces(self) -> None:
        far_namespace = os.open(self.outside.file, os.O_RDONLY)
        try:
            for end in self.plan.ends:
                index = _FIRST_INDEX + end.port
                netlink.add_cable(self._near, index, end.interface, far_namespace)
                netlink.free_of_timers(self._near, index, has_arp=True)
                netlink.free_of_timers(self._far, index, has_arp=False)
                netlink.bring_up(self._near, index)
        finally:
            os.close(far_namespace)
        for link in self.plan.links:
            netlink.add_address(self._near, _FIRST_INDEX + link.port, link.address, 31)
            netlink.add_address(self._far, _FIRST_INDEX + link.port, link.neighbour_address, 31)

    def set_carriers(self, carriers: Mapping[int, bool]) -> None:
        for port, is_up in carriers.items():
            if self._carriers[port] != is_up:
                self._carriers[port], index = is_up, _FIRST_INDEX + port
                (netlink.bring_up if is_up else netlink.take_down)(self._far, index)
                netlink.await_carrier(self._far, index)
                netlink.await_carrier(self._near, index)

    def set_hosts(self, hosts: Mapping[int, str]) -> None:
        """Takes the address of the host at each port that has one."""
        before, self._hosts = self._hosts, hosts
        for ones, others, exists in ((before, hosts, False), (hosts, before, True)):
            for port, host in sorted(ones.items() - others.items()):
                netlink.set_peer(self._near, _FIRST_INDEX + port, self.plan.router_id, host, exists)
        if hosts != before:
            self.stand_in_for_arp()

    def reboot(self) -> None:
        """Gives the router a new namespace, so that nothing is left of what its processes have
        done. `news` is then another socket.
        """
        netlink.delete_cables(self._far)
        self._until_reboot.close()
        self.inside.renew()
        self._boot()

    def shut_ports(self) -> set[int]:
        live = netlink.carriers(self._near)
        return {port for port in self._carriers if _FIRST_INDEX + port not in live}

    def routes(self) -> list[KernelRoute]:
        return [
            KernelRoute(prefix, prefix_bits, metric, self._ports_of(interfaces))
            for prefix, prefix_bits, metric, interfaces in netlink.live_routes(self._near)
        ]

    def unmodelled_forwarding(self, hosts: Collection[str]) -> str:
        """Names what makes this router forward otherwise than `routes` says, if anything does."""
        if any(
            it - _FIRST_INDEX in self._carriers
            for it in netlink.interfaces_that_do_not_forward(self._near)
        ):
            return "forwarding switched off"
        without_arp = netlink.live_interfaces_without_arp(self._near)
        if any(index in without_arp for index, _ in self._far_ends):
            return "ARP switched off"
        if own := self._routers_own(netlink.fixed_neighbours(self._near)):
            return f"a static ARP entry for {min(own)[1]}"
        devices = (
            f"the {kind} interface {name}"
            for index, name, kind in netlink.live_interfaces(self._near)
            if kind != "dummy" and index - _FIRST_INDEX not in self._carriers
        )
        others = chain(devices, self._odd_next_hops(hosts))
        return netlink.detour_from_the_main_table(self._near) or next(others, "")

    def _odd_next_hops(self, hosts: Collection[str]) -> Iterator[str]:
        """On a real link, these work only if somebody answers ARP for another's address."""
        routers = {it.port for it in self.plan.links}
        neighbours, unaddressed = self._neighbours, set()
        for route, index, gateway in netlink.next_hops(self._near):
            if gateway and neighbours.get(index - _FIRST_INDEX, gateway) != gateway:
                yield f"a route by {gateway}, which is not the far end of its link"
            elif not gateway and index - _FIRST_INDEX in routers:
                unaddressed.add(route)
        routes = by_preference(self.routes()) if unaddressed else []
        for host in hosts if unaddressed else ():
            taken = route_to(int(IPv4Address(host)), routes)
            if taken and (taken.prefix, taken.prefix_bits, taken.metric) in unaddressed:
                yield f"a route with no gateway to {host} by a link to another router"

    @property
    def _neighbours(self) -> dict[int, str]:
        """The address at the far end of each port that has a host or a router there."""
        return {**self._hosts, **{it.port: it.neighbour_address for it in self.plan.links}}

    @property
    def _far_ends(self) -> set[tuple[int, str]]:
        return {(_FIRST_INDEX + port, host) for port, host in self._neighbours.items()}

    def stand_in_for_arp(self) -> None:
        """ARP's timers would run in real time. So a link's far end takes whatever MAC address the
        router gives its own, and the router has a permanent entry for it. The kernel drops that
        entry when the router shuts or changes its interface.
        """
        for index, mac in netlink.mac_addresses(self._near).items():
            if self._macs.get(index, mac) != mac:
                self._macs[index] = mac
                with suppress(OSError):  # the router has just deleted the interface
                    netlink.set_mac_address(self._far, index, mac)
        entries = netlink.fixed_neighbours(self._near)
        for index, host in self._far_ends - self._routers_own(entries):
            self._arp_entries.add(entry := netlink.ArpEntry(index, host, self._macs[index]))
            if entry not in entries:
                with suppress(OSError):
                    netlink.fix_neighbour(self._near, entry)

    def _routers_own(self, entries: set[netlink.ArpEntry]) -> set[tuple[int, str]]:
        """The far ends for which the router has made an entry. It may be right or wrong."""
        return self._far_ends & {(it.interface, it.host) for it in entries - self._arp_entries}

    def _ports_of(self, interfaces: list[int]) -> tuple[int, ...]:
        """A route discards traffic if any of its interfaces, such as the loopback, is no port."""
        ports = {index - _FIRST_INDEX for index in interfaces}
        return tuple(sorted(ports)) if ports <= self._carriers.keys() else ()

    def discard_news(self) -> None:
        """The kernel removes some routes without a word, so its news only says when to look."""
        with suppress(OSError):  # there is no more, or there was too much to keep
            while self.news.recv(1):
                continue
