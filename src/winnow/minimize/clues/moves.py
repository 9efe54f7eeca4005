"""Sends each move of a host to a port that is free.

The fuzzer moves h1 away from port 7:3, and later moves h2 there. Leave out the first move, and the
second does nothing, since the port is taken. So the first would stay in the result, though all
that it did was to make room. Instead, the second is rewritten to a free port.

Likewise, a host may move to A, then to B, and straight back to A. Leave out the first move, and
the last is rewritten to take it back to where it now came from.
"""

from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from winnow.trace.scenarios.lines import Line
from winnow.trace.topologies.topology import Topology

Port = tuple[int, int]  # a switch, and a port of it


def origins_of(moves: Iterable[tuple[int, Line]], topology: Topology) -> dict[int, Port]:
    """Of all the recorded moves, by number: the port that each left."""
    port_of = {host.name: (host.switch, host.port) for host in topology.hosts}
    origins = {}
    for number, line in moves:
        if line.host in port_of and line.switch is not None and line.port is not None:
            origins[number], port_of[line.host] = port_of[line.host], (line.switch, line.port)
    return origins


def to_free_ports(
    moves: Iterable[tuple[int, Line]],
    origins: Mapping[int, Port],
    topology: Topology,
    has_switch: Callable[[int], bool],
) -> dict[int, Line]:
    """Of these moves, by number, those that must go elsewhere, as they then are."""
    moves = list(moves)
    port_of = {
        host.name: (host.switch, host.port) for host in topology.hosts if has_switch(host.switch)
    }
    taken = set(port_of.values())
    spares = [(each.switch, each.port) for each in topology.spare_ports if has_switch(each.switch)]
    edge_ports = [*spares, *port_of.values()]
    wanted = {(line.switch, line.port) for _, line in moves}
    # Two moves to one port still go to one port: a bug may be in what the first left behind there.
    stand_ins: dict[Port, Port] = {}
    came_from: dict[str, Port] = {}
    last_recorded: dict[str, tuple[Port | None, Port]] = {}  # each host's last move: from, and to
    rewritten = {}
    for number, line in moves:
        if line.host not in port_of or line.switch is None or line.port is None:
            continue
        recorded = line.switch, line.port
        port = stand_ins.get(recorded, recorded)
        if last_recorded.get(line.host) == (recorded, origins.get(number)):
            port = came_from[line.host]
        if port in taken or not has_switch(port[0]):
            free = [each for each in edge_ports if each not in taken]
            if not free:
                continue
            here, before = port_of[line.host][0], came_from.get(line.host)
            # As like the recorded move as can be: to that switch, or else to another than the host
            # is on. Going straight back is another thing to do, and may bring out another bug.
            port = min(
                free,
                key=lambda at: (at[0] != recorded[0], at == before, at[0] == here, at in wanted),
            )
            stand_ins[recorded] = port
        if port != recorded:
            rewritten[number] = replace(line, switch=port[0], port=port[1])
        taken.remove(port_of[line.host])
        taken.add(port)
        last_recorded[line.host] = origins.get(number), recorded
        came_from[line.host], port_of[line.host] = port_of[line.host], port
    return rewritten
