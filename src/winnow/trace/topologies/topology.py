"""The records that describe a network: its switches, links, hosts and subnets."""

from collections.abc import Collection, Iterable
from ipaddress import ip_address, ip_network
from typing import Annotated

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from winnow.trace.flaws import limited
from winnow.trace.targets.reach import ANYONE, ReachRule

PortNumber = Annotated[int, limited("is no port number (use 1 to 0xFFFFFF00)", ge=1, le=0xFFFFFF00)]
_MAC = r"^[0-9a-fA-F]{2}(:[0-9a-fA-F]{2}){5}\Z"
Mac = Annotated[str, limited("is no MAC address (write it like 02:00:00:00:00:01)", pattern=_MAC)]
VlanId = Annotated[int, limited("is no VLAN id (use 1 to 4094)", ge=1, le=4094)]


class Link(Struct, frozen=True, forbid_unknown_fields=True):
    a: int
    a_port: PortNumber
    b: int
    b_port: PortNumber


class EdgePort(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    switch: int
    port: PortNumber
    late: bool = False  # the switch gets this port only when a host first moves to it


class Host(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    mac: Mac
    ip: str
    switch: int
    port: PortNumber
    tenant: str = "default"
    vlan: VlanId | None = None  # the tag on the frames that it sends and takes
    # A host takes frames on all its ports, and sends by one. A file has a row for each port.
    other_ports: tuple[EdgePort, ...] | UnsetType = UNSET

    @property
    def rows(self) -> list["Host"]:
        """The host as it would be on each one of its ports."""
        ports = (EdgePort(self.switch, self.port), *(self.other_ports or ()))
        return [replace(self, switch=it.switch, port=it.port, other_ports=UNSET) for it in ports]


def joined_rows(rows: Iterable[Host]) -> tuple[Host, ...]:
    """Makes one host of all the rows that differ only in their switches and ports."""
    ports: dict[Host, list[EdgePort]] = {}
    for row in rows:
        ports.setdefault(replace(row, switch=0, port=1), []).append(EdgePort(row.switch, row.port))
    return tuple(
        replace(host, switch=first.switch, port=first.port, other_ports=tuple(others) or UNSET)
        for host, (first, *others) in ports.items()
    )


class Subnet(Struct, frozen=True, forbid_unknown_fields=True):
    """An IP subnet. Its hosts send frames for any address outside it to `gateway_mac`."""

    prefix: str  # "10.0.1.0/24"
    gateway_mac: Mac


class HostStart(Struct, frozen=True, forbid_unknown_fields=True):
    """Where a host is plugged in at the start of a run, if not where the topology has it."""

    host: str
    switch: int
    port: int


class LabRouter(Struct, frozen=True, forbid_unknown_fields=True):
    switch: int
    name: str
    interfaces: dict[str, str]  # the name of each port, by its number


class LabHost(Struct, frozen=True, forbid_unknown_fields=True):
    """A host whose address the lab gives."""

    name: str
    # The gateway for each prefix, which is "" for the host's own subnet, and the unspecified
    # address for a route that discards its packets.
    routes: dict[str, str] = {}
    ipv6: str = ""
    unread: str | UnsetType = UNSET  # a command of its own that may set further routes

    def next_hop(self, address: str) -> str | None:
        """The gateway, or the address itself if that is in the host's subnet."""
        covering = [it for it in self.routes if ip_address(address) in ip_network(it)]
        best = max(covering, key=lambda it: ip_network(it).prefixlen, default=None)
        hop = best and (self.routes[best] or address)
        return hop if hop and not ip_address(hop).is_unspecified else None

    def has_no_route_to(self, address: str) -> bool:
        """A host for which the lab names no gateway of that family is taken to use its router."""
        gateways = (ip_address(each) for each in self.routes.values() if each)
        has_gateways = any(each.version == ip_address(address).version for each in gateways)
        return has_gateways and not self.next_hop(address)


class Lab(Struct, frozen=True, forbid_unknown_fields=True):
    """What a containerlab file says beyond the wiring. Only a target with routers uses it."""

    routers: tuple[LabRouter, ...] = ()
    hosts: tuple[LabHost, ...] = ()


class Topology(Struct, frozen=True, forbid_unknown_fields=True):
    """A network, as a topology file describes it."""

    switches: tuple[int, ...]
    links: tuple[Link, ...] = ()
    hosts: tuple[Host, ...] = ()
    spare_ports: tuple[EdgePort, ...] = ()
    subnets: tuple[Subnet, ...] = ()
    reach: tuple[ReachRule, ...] = ()
    lab: Lab | UnsetType = UNSET

    @property
    def host_rows(self) -> list[Host]:
        return [row for host in self.hosts for row in (host.rows if host.other_ports else [host])]

    def names_for_hosts(self) -> set[str]:
        """The names that a reachability rule may use as its `from` or its `to`: those of all hosts
        and tenants, and "*" for anyone.
        """
        return {ANYONE, *(name for host in self.hosts for name in (host.name, host.tenant))}

    def with_hosts_at(self, starts: Collection[HostStart]) -> "Topology":
        """Returns a copy with these hosts plugged in elsewhere. Their old ports become
        spare ports.
        """
        if not starts:
            return self
        ports = {each.host: {"switch": each.switch, "port": each.port} for each in starts}
        hosts = tuple(replace(host, **ports.get(host.name, {})) for host in self.hosts)
        taken = {(host.switch, host.port) for host in hosts}
        edge_ports = (*self.spare_ports, *(EdgePort(each.switch, each.port) for each in self.hosts))
        spares = tuple(each for each in edge_ports if (each.switch, each.port) not in taken)
        return replace(self, hosts=hosts, spare_ports=spares)

    def restricted_to(self, switches: frozenset[int]) -> "Topology":
        """Returns the part of the network that consists of these switches, and their links and
        hosts.
        """
        part = replace(
            self,
            switches=tuple(switch for switch in self.switches if switch in switches),
            links=tuple(link for link in self.links if {link.a, link.b} <= switches),
            hosts=joined_rows(row for row in self.host_rows if row.switch in switches),
            spare_ports=tuple(port for port in self.spare_ports if port.switch in switches),
        )
        names = part.names_for_hosts()
        rules = tuple(rule for rule in self.reach if {rule.sender, rule.to} <= names)
        return replace(part, reach=rules)
