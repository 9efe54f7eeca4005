"""Gives each router its interfaces, addresses and AS number, and fills in its files. No I/O.

All follows from the numbers of switches and ports, so it stays the same when a search leaves other
switches out. A link is a /31, named after its first end:

    switch 1, port 2:  eth2, 100.64.1.4  ──────  100.64.1.5, eth1:  switch 4, port 1
"""

from ipaddress import IPv4Address, IPv4Network
from typing import NamedTuple

from winnow.trace.errors import BadInputError
from winnow.trace.targets.layout import MOST_ROUTERS
from winnow.trace.topologies.topology import Topology

_OWN_ADDRESSES = IPv4Network("100.64.0.0/10")
_LINKS_IN_A_BYTE = 128
_HIGHEST_PORT = 4095
_FIRST_ASN = 65000


class LinkEnd(NamedTuple):
    port: int
    interface: str
    address: str
    neighbour: int
    neighbour_address: str
    neighbour_asn: int


class EdgeEnd(NamedTuple):
    port: int
    interface: str


class RouterPlan(NamedTuple):
    """Its fields are the variables of the target's templates."""

    switch: int
    asn: int
    router_id: str  # which is also its address towards its hosts
    links: list[LinkEnd]
    edge_ports: list[EdgeEnd]

    @property
    def ends(self) -> list[LinkEnd | EdgeEnd]:
        return [*self.links, *self.edge_ports]


def plan_routers(topology: Topology) -> dict[int, RouterPlan]:
    plans = {
        switch: RouterPlan(switch, _FIRST_ASN + switch, f"100.127.0.{switch}", [], [])
        for switch in topology.switches
    }
    for link in topology.links:
        high, low = divmod(link.a_port, _LINKS_IN_A_BYTE)
        first, second = (f"100.{64 + high}.{link.a}.{2 * low + end}" for end in (0, 1))
        for near, port, own, far, other in (
            (link.a, link.a_port, first, link.b, second),
            (link.b, link.b_port, second, link.a, first),
        ):
            plans[near].links.append(LinkEnd(port, f"eth{port}", own, far, other, plans[far].asn))
    places = {(each.switch, each.port) for each in topology.host_rows}
    for switch, port in sorted(places | {(it.switch, it.port) for it in topology.spare_ports}):
        plans[switch].edge_ports.append(EdgeEnd(port, f"eth{port}"))
    _require_room(topology, plans)
    return plans


def _require_room(topology: Topology, plans: dict[int, RouterPlan]) -> None:
    if not plans:
        raise BadInputError("this target runs a router for each switch (give a topology with some)")
    for switch, plan in plans.items():
        ports = [end.port for end in plan.ends]
        if not 1 <= switch <= MOST_ROUTERS or max(ports, default=0) > _HIGHEST_PORT:
            raise BadInputError(
                f"switch {switch} cannot be a router (number the switches from 1 to "
                f"{MOST_ROUTERS}, and their ports up to {_HIGHEST_PORT})"
            )
    owners: dict[str, str] = {}
    for host in topology.hosts:
        owner = owners.setdefault(host.ip, host.name)
        if owner != host.name or IPv4Address(host.ip) in _OWN_ADDRESSES:
            raise BadInputError(
                f"routers cannot reach host {host.name} at {host.ip} (give each host an address "
                f"of its own, outside {_OWN_ADDRESSES})"
            )


def fill_in_files(templates: dict[str, str], plans: list[RouterPlan]) -> list[dict[str, str]]:
    """Returns the text of each file for each router."""
    from jinja2 import StrictUndefined
    from jinja2.sandbox import SandboxedEnvironment

    jinja = SandboxedEnvironment(
        undefined=StrictUndefined, trim_blocks=True, lstrip_blocks=True, keep_trailing_newline=True
    )
    files: list[dict[str, str]] = [{} for _ in plans]
    for name, text in templates.items():
        try:
            template = jinja.from_string(text)
            for own, plan in zip(files, plans, strict=True):
                own[name] = template.render(plan._asdict())
        except Exception as error:  # a template can divide by zero, as any program can
            known = ", ".join(RouterPlan._fields)
            raise BadInputError(
                f'"{name}" under [routers.files] cannot be filled in: {error} (it is a Jinja '
                f"template, with the variables {known})"
            ) from error
    return files
