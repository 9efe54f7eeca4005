"""The shape of a network: switches, links and hosts."""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from winnow.trace.targets.reach import ANYONE, ReachRule


class Link(Struct, frozen=True, forbid_unknown_fields=True):
    a: int
    a_port: int
    b: int
    b_port: int


class Host(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    mac: str
    ip: str
    switch: int
    port: int
    tenant: str = "default"
    vlan: int | None = None  # the tag on the frames that it sends and takes


class Subnet(Struct, frozen=True, forbid_unknown_fields=True):
    """Its hosts send to any address outside it by way of the router."""

    prefix: str  # "10.0.1.0/24"
    gateway_mac: str


class EdgePort(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    switch: int
    port: int
    late: bool = False  # the switch gets this port only when a host first moves to it


class HostStart(Struct, frozen=True, forbid_unknown_fields=True):
    """Where a host is plugged in at the start of a run, if not where the topology has it."""

    host: str
    switch: int
    port: int


class Topology(Struct, frozen=True, forbid_unknown_fields=True):
    """What the topology file says."""

    switches: tuple[int, ...]
    links: tuple[Link, ...] = ()
    hosts: tuple[Host, ...] = ()
    spare_ports: tuple[EdgePort, ...] = ()
    subnets: tuple[Subnet, ...] = ()
    reach: tuple[ReachRule, ...] = ()

    def names_for_hosts(self) -> set[str]:
        """What a rule may have as its `from` and its `to`."""
        return {ANYONE, *(name for host in self.hosts for name in (host.name, host.tenant))}

    def with_hosts_at(self, starts: Collection[HostStart]) -> "Topology":
        """The ports that they leave empty become spare ones."""
        if not starts:
            return self
        ports = {each.host: {"switch": each.switch, "port": each.port} for each in starts}
        hosts = tuple(replace(host, **ports.get(host.name, {})) for host in self.hosts)
        taken = {(host.switch, host.port) for host in hosts}
        edge_ports = (*self.spare_ports, *(EdgePort(each.switch, each.port) for each in self.hosts))
        spares = tuple(each for each in edge_ports if (each.switch, each.port) not in taken)
        return replace(self, hosts=hosts, spare_ports=spares)

    def restricted_to(self, switches: frozenset[int]) -> "Topology":
        """The part of the network that lies on these switches."""
        part = replace(
            self,
            switches=tuple(switch for switch in self.switches if switch in switches),
            links=tuple(link for link in self.links if {link.a, link.b} <= switches),
            hosts=tuple(host for host in self.hosts if host.switch in switches),
            spare_ports=tuple(port for port in self.spare_ports if port.switch in switches),
        )
        names = part.names_for_hosts()
        rules = tuple(rule for rule in self.reach if {rule.sender, rule.to} <= names)
        return replace(part, reach=rules)
