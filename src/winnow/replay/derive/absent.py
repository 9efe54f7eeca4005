"""Fits the description of a recorded message to a network from which parts have been left out.

A `drop` is narrowed to the very flow-mod that it caught, such as the one that matched

    in_port=3, eth_src=h7, eth_dst=h2

On a network without h7, no such entry is ever written, and the drop would catch nothing. So it is
widened to what is still there, `eth_dst=h2`. With h2 gone too, it catches the first flow-mod of
that kind.
"""

from ipaddress import ip_address

from msgspec.structs import replace

from winnow.replay.history import Burst
from winnow.trace.scenarios.lines import Selector
from winnow.trace.topologies.topology import Host, Topology

IN_PORT = bytes.fromhex("80000004")  # the head of that field in a match


def addresses_of(host: Host) -> tuple[bytes, bytes]:
    return bytes.fromhex(host.mac.replace(":", "")), ip_address(host.ip).packed


def _names_in(topology: Topology, switch: int | None) -> list[bytes]:
    """The bytes by which an entry of this switch can name the network's hosts, and its links."""
    ends = [end for it in topology.links for end in ((it.a, it.a_port), (it.b, it.b_port))]
    ports = [IN_PORT + port.to_bytes(4) for at, port in ends if at == switch]
    return [*(address for host in topology.hosts for address in addresses_of(host)), *ports]


def fitted(victim: Selector, recorded: Topology, network: Topology) -> Selector:
    """Widens the description of a lost flow-mod, if it names a host or a link that is gone."""
    match, present = bytes.fromhex(victim.hex or ""), set(_names_in(network, victim.switch))
    named = [each for each in _names_in(recorded, victim.switch) if each in match]
    if present.issuperset(named):
        return victim
    left = [each for each in named if each in present]
    return replace(victim, hex=left[0].hex() if left else None)


def with_victims_fitted(burst: Burst, recorded: Topology, network: Topology) -> Burst:
    """Bytes that a scenario itself gave are left alone, since they are part of its input."""
    return tuple(
        replace(step, victim=fitted(step.victim, recorded, network))
        if step.victim and step.victim.hex and not (step.line.selector and step.line.selector.hex)
        else step
        for step in burst
    )
