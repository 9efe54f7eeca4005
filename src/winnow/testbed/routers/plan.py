"""Gives each router its interfaces, addresses and AS number, and fills in its files. No I/O.

All follows from the numbers of switches and ports, so it stays the same when a search leaves other
switches out. A link is a /31, named after its first end:

    switch 1, port 2:  eth2, 100.64.1.4  ──────  100.64.1.5, eth1:  switch 4, port 1

The routers of a lab keep their interfaces' names, and give themselves their addresses.
"""

import re
from ipaddress import IPv4Address, IPv4Network, IPv6Address
from typing import NamedTuple

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import listing
from winnow.trace.targets.layout import Layout, machines_in, most_routers
from winnow.trace.topologies.containerlab import without_addresses
from winnow.trace.topologies.topology import Lab, Link, Topology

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


MANAGEMENT = EdgeEnd(0, "eth0")


class RouterPlan(NamedTuple):
    """Its fields are the variables of the target's templates."""

    switch: int
    asn: int
    router_id: str  # which is also its address towards its hosts
    links: list[LinkEnd]
    edge_ports: list[EdgeEnd]
    name: str
    management_address: str  # "" if there is no management network

    @property
    def ends(self) -> list[LinkEnd | EdgeEnd]:
        return [*self.links, *self.edge_ports]


def mac_of(place: tuple[int, int]) -> bytes:
    switch, port = place
    return b"\x02W" + switch.to_bytes(2) + port.to_bytes(2)


def plan_routers(topology: Topology, layout: Layout) -> dict[int, RouterPlan]:
    """Also plans the machines beside them, which are routers with no ports."""
    _require_room(topology, layout)
    of_the_lab = {each.switch: each for each in (topology.lab or Lab()).routers}

    def interface(switch: int, port: int) -> str:
        given = of_the_lab[switch].interfaces.get(str(port)) if layout.nodes else None
        return given or f"eth{port}"

    plans = {}
    for number in machines_in(layout.target, topology):
        name = of_the_lab[number].name if number in of_the_lab else f"r{number}"
        name = layout.name_of(number) if layout.groups[number] else name
        router_id = "100.127.{}.{}".format(*divmod(number, 256))
        management = layout.ip_of(number) if layout.has_management_network else ""
        plans[number] = RouterPlan(number, _FIRST_ASN + number, router_id, [], [], name, management)
    for link in topology.links:
        first, second = ("", "") if layout.nodes else _addresses_of(link)
        for near, port, own, far, other in (
            (link.a, link.a_port, first, link.b, second),
            (link.b, link.b_port, second, link.a, first),
        ):
            end = LinkEnd(port, interface(near, port), own, far, other, plans[far].asn)
            plans[near].links.append(end)
    places = {(each.switch, each.port) for each in topology.host_rows}
    for switch, port in sorted(places | {(it.switch, it.port) for it in topology.spare_ports}):
        plans[switch].edge_ports.append(EdgeEnd(port, interface(switch, port)))
    for plan in plans.values():
        _require_usable_ports(plan)
    return plans


def ipv6_addresses(topology: Topology, layout: Layout) -> dict[str, bytes]:
    """Each host's, by its IPv4 address. There are none unless they are judged."""
    if not layout.target.judges_ipv6(topology.reach):
        return {}
    if not layout.nodes:
        numbers = {each.ip: int(IPv4Address(each.ip)) for each in topology.hosts}
        return {ip: (IPv6Address("fd57::1") + (it << 16)).packed for ip, it in numbers.items()}
    given = {each.name: each.ipv6 for each in (topology.lab or Lab()).hosts}
    if lacking := [each.name for each in topology.hosts if not given[each.name]]:
        remedy = "give each a label such as `ipv6: 2001:db8::2/64`"
        raise BadInputError(f"the lab gives no IPv6 address to {listing(lacking)} ({remedy})")
    return {each.ip: IPv6Address(given[each.name]).packed for each in topology.hosts}


def _addresses_of(link: Link) -> tuple[str, str]:
    high, low = divmod(link.a_port, _LINKS_IN_A_BYTE)
    block = (96 if link.a > 255 else 64) + high
    return f"100.{block}.{link.a % 256}.{2 * low}", f"100.{block}.{link.a % 256}.{2 * low + 1}"


def _require_room(topology: Topology, layout: Layout) -> None:
    if not topology.switches:
        raise BadInputError("this target runs a router for each switch (give a topology with some)")
    if layout.nodes:
        _require_its_lab(topology, layout)
    for switch in topology.switches:
        if not 1 <= switch <= (most := most_routers(layout.target)):
            remedy = f"number the switches from 1 to {most}"
            raise BadInputError(f"switch {switch} cannot be a router ({remedy})")
    owners: dict[str, str] = {}
    for host in topology.hosts:
        is_taken = not layout.nodes and IPv4Address(host.ip) in _OWN_ADDRESSES
        if owners.setdefault(host.ip, host.name) != host.name or is_taken:
            raise BadInputError(
                f"routers cannot reach host {host.name} at {host.ip} (give each host an address "
                f"of its own{'' if layout.nodes else f', outside {_OWN_ADDRESSES}'})"
            )


def _require_its_lab(topology: Topology, layout: Layout) -> None:
    lab = topology.lab or Lab()
    wanted = {(node.switch, name) for name, node in layout.target.nodes.items()}
    given = {(it.switch, it.name) for it in lab.routers if it.switch in topology.switches}
    if not lab.routers:
        raise BadInputError("this target was made from a lab (give that file with --topology)")
    given |= {(it, f"switch {it}") for it in {*topology.switches} - dict(given).keys()}
    if wanted != given:
        names = listing(sorted({name for _, name in wanted ^ given}))
        raise BadInputError(
            f"the target's routers differ from the topology's in {names} (give the whole lab "
            "that it was made from, or make it anew with `winnow init --from`)"
        )
    if lacking := {each.name for each in topology.hosts} - {each.name for each in lab.hosts}:
        raise BadInputError(without_addresses(sorted(lacking)))


def _require_usable_ports(plan: RouterPlan) -> None:
    highest = _HIGHEST_PORT if plan.switch < 256 else _HIGHEST_PORT // 2
    names = [MANAGEMENT.interface, "lo"]
    for end in plan.ends:
        if end.port > highest:
            remedy = f"number its ports up to {highest}"
            raise BadInputError(f"switch {plan.switch} cannot be a router ({remedy})")
        if end.interface in names or not re.fullmatch(r"[\w.-]{1,15}", end.interface, re.ASCII):
            raise BadInputError(
                f'{plan.name} cannot have a link at "{end.interface}" (give each link an '
                "interface of its own, such as eth1)"
            )
        names.append(end.interface)


def fill_in_files(
    templates: dict[str, str], plans: list[RouterPlan], layout: Layout, topology: Topology
) -> list[dict[str, str]]:
    """Returns the text of each file for each router."""
    from jinja2 import StrictUndefined
    from jinja2.sandbox import SandboxedEnvironment

    jinja = SandboxedEnvironment(
        undefined=StrictUndefined, trim_blocks=True, lstrip_blocks=True, keep_trailing_newline=True
    )
    groups = {
        group: [each for each in plans if layout.groups[each.switch] == group]
        for group in ("", *layout.target.machines)
    }
    of_all = {"routers": groups.pop(""), "machines": groups, "hosts": topology.hosts}
    files: list[dict[str, str]] = [{} for _ in plans]
    for name, text in templates.items():
        try:
            template = jinja.from_string(text)
            for own, plan in zip(files, plans, strict=True):
                own[name] = template.render(plan._asdict() | of_all)
        except Exception as error:  # a template can divide by zero, as any program can
            known = ", ".join((*RouterPlan._fields, *of_all))
            raise BadInputError(
                f'"{name}" under [routers.files] cannot be filled in: {error} (it is a Jinja '
                f"template, with the variables {known})"
            ) from error
    return files
