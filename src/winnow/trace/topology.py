"""The shape of a network: switches, links and hosts."""

from msgspec import Struct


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


class EdgePort(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    switch: int
    port: int
    late: bool = False  # the switch gets this port only when a host first moves to it


class Topology(Struct, frozen=True, forbid_unknown_fields=True):
    """Encoded as JSON, this is the topology file."""

    switches: tuple[int, ...]
    links: tuple[Link, ...] = ()
    hosts: tuple[Host, ...] = ()
    spare_ports: tuple[EdgePort, ...] = ()

    def restricted_to(self, switches: frozenset[int]) -> "Topology":
        """The part of the network that lies on these switches."""
        return Topology(
            switches=tuple(switch for switch in self.switches if switch in switches),
            links=tuple(link for link in self.links if {link.a, link.b} <= switches),
            hosts=tuple(host for host in self.hosts if host.switch in switches),
            spare_ports=tuple(port for port in self.spare_ports if port.switch in switches),
        )
