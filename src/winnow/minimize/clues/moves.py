"""Keeps moves out of a result if all that they did was to put a host somewhere, or to make room.

The fuzzer moves h1 to switch 7, and much later fails a link there. The move is no part of the bug,
but without it no route crosses that link. So in a shortened trace, the hosts that matter *start*
where the moves that were left out had put them.

The fuzzer moves h1 away from port 7:3, and later moves h2 there. Leave out the first move, and the
second does nothing, since the port is taken. So the first would stay in the result, though all that
it did was to make room. Instead, the second is rewritten to a free port.

Likewise, a host may move to A, then to B, and straight back to A. If an earlier move is kept and
the one to A is not, the last is rewritten to take it back to where it now came from.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence

from msgspec.structs import replace

from winnow.trace.scenarios.lines import Line
from winnow.trace.topologies.topology import HostStart, Topology
from winnow.trace.violation import Witness

Port = tuple[int, int]  # a switch, and a port of it


def origins_of(moves: Iterable[tuple[int, Line]], topology: Topology) -> dict[int, Port]:
    """Returns, for each recorded move of a host, the port that it left, by the input's number."""
    port_of = {host.name: (host.switch, host.port) for host in topology.hosts}
    origins = {}
    for number, line in moves:
        if line.host in port_of and line.switch is not None and line.port is not None:
            origins[number], port_of[line.host] = port_of[line.host], (line.switch, line.port)
    return origins


def starts_of(
    wanted: Mapping[str, Port], last: Mapping[str, Port], topology: Topology
) -> tuple[HostStart, ...]:
    """Gives every host a port to start at, and returns the hosts that are not at their usual one.

    A port goes to the first host in `wanted` that asks for it. The host whose usual port that is
    then starts where the recording left it, which `last` gives.
    """
    home_of = {host.name: (host.switch, host.port) for host in topology.hosts}
    host_at: dict[Port, str] = {}
    for host, port in wanted.items():
        host_at.setdefault(port, host)
    rest = [host for host in home_of if host not in host_at.values()]
    for host in sorted(rest, key=lambda each: home_of[each] in host_at):
        choices = (home_of[host], last[host], *home_of.values())
        host_at[next(port for port in choices if port not in host_at)] = host
    moved = ((host, port) for port, host in host_at.items() if port != home_of[host])
    return tuple(HostStart(host, *port) for host, port in sorted(moved))


def among_masters(
    wanted: Mapping[str, Port], moves: Sequence[Line], witness: Witness, topology: Topology
) -> dict[str, Port]:
    """Mends the hosts' starts for a controller whose replicas share the switches.

    A move to another switch would be reported to another master, so hosts get out of the way of
    these moves. And a replica's mistake shows only at its own switches, which may be others than
    in the recording. So one more sender starts at the very switch that was hurt.
    """
    needed, movers = {(it.switch, it.port) for it in moves}, {each.host for each in moves}
    home_of = {host.name: (host.switch, host.port) for host in topology.hosts}
    ports = [*((each.switch, each.port) for each in topology.spare_ports), *home_of.values()]
    starts = {host: at for host, at in wanted.items() if host in movers or at not in needed}

    def start_near(host: str, switch: int) -> None:
        free = [each for each in ports if each not in needed and each not in starts.values()]
        idle = {at for other, at in home_of.items() if other not in starts and other != host}
        if free:
            starts[host] = min(free, key=lambda at: (at[0] != switch, at in idle))

    for host in [each for each in wanted if each not in starts]:
        start_near(host, wanted[host][0])
    tenants = {each.tenant for each in topology.hosts if each.name in witness.hosts[:1]}
    senders = [it.name for it in topology.hosts if it.tenant in tenants and it.name not in starts]
    hurt = witness.path[-1].switch if len(witness.path) > 1 else None
    for host in senders[:1] if any(at[0] == hurt for at in ports) else ():
        start_near(host, witness.path[-1].switch)
    for host, home in home_of.items():
        if host not in starts and (home in needed or home in starts.values()):
            start_near(host, home[0])
    return starts


def last_ports(moves: Iterable[Line], topology: Topology) -> dict[str, Port]:
    port_of = {host.name: (host.switch, host.port) for host in topology.hosts}
    for line in moves:
        if line.host in port_of and line.switch is not None and line.port is not None:
            port_of[line.host] = line.switch, line.port
    return port_of


def to_free_ports(
    moves: Iterable[tuple[int, Line]],
    origins: Mapping[int, Port],
    topology: Topology,
    has_switch: Callable[[int], bool],
) -> dict[int, Line]:
    """Redirects each host move whose destination port is occupied or on a switch that was left out.

    Returns only the moves that were changed, by their input numbers.
    """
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
            # What it waited for in the recording may be a message of the switch that it now avoids.
            rewritten[number] = replace(line, switch=port[0], port=port[1], after=None)
        taken.remove(port_of[line.host])
        taken.add(port)
        last_recorded[line.host] = origins.get(number), recorded
        came_from[line.host], port_of[line.host] = port_of[line.host], port
    return rewritten
