"""Follows one imagined frame, and every copy of it, from a host through the switches' tables."""

from collections.abc import Callable

from msgspec import Struct

from winnow.fabric.frame import Frame
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.switches.tables import Rule
from winnow.fabric.wiring import LinkEnds, Wiring, link_between
from winnow.trace.topologies.topology import Host
from winnow.trace.violation import Hop

Arrival = tuple[int, int, Frame]  # a switch, the port that the frame enters it by, and the frame

# Rewritten headers can make the arrivals of one frame all but endless, so a walk has a budget.
# With its headers unchanged, a frame arrives twice for each link at most.
_MIN_ARRIVALS = 4096
_ARRIVALS_PER_LINK = 4

# A flooded frame has many dead ends. The one to blame is the first in this order: the last few
# are the ordinary ends of a sound flood.
LOSSES = (
    "dead-link",
    "dead-switch",
    "dead-group",
    "disabled-port",
    "ttl-expired",
    "switch-limit",
    "loop",
    "no-port",
    "no-entry",
    "drop-entry",
    "ingress-port",
    "dead-port",
    "empty-port",
    "wrong-host",
)
_RANK = {kind: rank for rank, kind in enumerate(LOSSES)}


class Trail(Struct, frozen=True, gc=False):
    """The way that a copy took, as a list linked backwards, which copies share."""

    arrival: Arrival
    before: "Trail | None"

    def arrivals(self) -> list[Arrival]:
        backwards = []
        trail: Trail | None = self
        while trail is not None:
            backwards.append(trail.arrival)
            trail = trail.before
        return backwards[::-1]

    def hops(self) -> tuple[Hop, ...]:
        return tuple(Hop(switch, in_port) for switch, in_port, _ in self.arrivals())


class Ending(Struct, frozen=True, gc=False):
    """Where and how one copy went wrong."""

    kind: str
    place: str
    trail: Trail
    rule: Rule | None  # the last that it hit
    host: str = ""  # the one that it reached


def ending_at(host: Host, kind: str, trail: Trail, rule: Rule | None) -> Ending:
    return Ending(kind, f"port {host.switch}:{host.port}", trail, rule, host.name)


class Walk(Struct, gc=False):
    reached: dict[str, tuple[Trail, Rule | None]] = {}  # the hosts that took a copy, and its way
    refused: dict[str, Ending] = {}  # the hosts that were sent a copy that they ignore
    to_controller: bool = False
    loop: Ending | None = None
    leaks: list[Ending] = []  # copies that left by the port of another tenant's host
    loss: Ending | None = None  # to blame if the addressee is not reached; None if a controller is
    links: list[LinkEnds] = []


def walk(
    wiring: Wiring,
    sender: Host,
    frame: Frame,
    probe: Callable[[Arrival], Forwarding],
    *,
    is_routed: bool,
    past_loops: bool,
) -> Walk:
    """Without `past_loops`, it ends at its first loop, and only that loop is to be trusted."""
    if not wiring.is_attached(sender):
        return Walk()
    walker = _Walker(wiring, sender, probe, is_routed)
    walker.run(Trail((sender.switch, sender.port, frame), None), past_loops)
    if not walker.result.to_controller:
        walker.result.loss = walker.worst_loss()
    return walker.result


class _Walker:
    """A depth-first search. Two copies that meet are no loop; one that meets its own trail is."""

    __slots__ = ("_is_routed", "_losses", "_probe", "_sender", "_wiring", "result")

    def __init__(
        self, wiring: Wiring, sender: Host, probe: Callable[[Arrival], Forwarding], is_routed: bool
    ) -> None:
        self._is_routed = is_routed
        self._wiring = wiring
        self._sender = sender
        self._probe = probe
        # The first of each kind: its place as a pattern and numbers, since most are never shown.
        self._losses: dict[str, tuple[str, tuple[int, ...], Trail, Rule | None]] = {}
        self.result = Walk()

    def run(self, start: Trail, past_loops: bool) -> None:
        budget = _MIN_ARRIVALS + _ARRIVALS_PER_LINK * self._wiring.link_count
        depth_of: dict[Arrival, int] = {}
        path: list[Arrival] = []
        pending: list[tuple[Trail, int, Rule | None]] = [(start, 0, None)]
        while pending:
            trail, depth, sent_by = pending.pop()
            arrival = trail.arrival
            del path[depth:]
            earlier = depth_of.get(arrival)
            if earlier is not None:
                if earlier < depth and path[earlier] == arrival:
                    self._loop(path[earlier:], trail, sent_by)
                    if not past_loops:
                        return
                continue
            if len(depth_of) >= budget:
                self._lose("switch-limit", "switch {}", (arrival[0],), trail, sent_by)
                return
            depth_of[arrival] = depth
            path.append(arrival)
            forwarding = self._probe(arrival)
            if forwarding.to_controller:
                self.result.to_controller = True
            if forwarding.dropped:
                rule = None if forwarding.dropped == "no-entry" else forwarding.rule
                self._lose(forwarding.dropped, "switch {}", (arrival[0],), trail, rule)
            for port, frame in forwarding.exits:
                onward = self._leave(trail, port, frame, forwarding.rule)
                if onward is not None:
                    pending.append((Trail(onward, trail), depth + 1, forwarding.rule))

    def worst_loss(self) -> Ending | None:
        if not self._losses:
            return None
        kind = min(self._losses, key=_RANK.__getitem__)
        pattern, numbers, trail, rule = self._losses[kind]
        host = self._wiring.host_at[numbers[0], numbers[1]].name if kind == "wrong-host" else ""
        return Ending(kind, pattern.format(*numbers), trail, rule, host)

    def _leave(self, trail: Trail, port: int, frame: Frame, rule: Rule | None) -> Arrival | None:
        wiring = self._wiring
        switch = trail.arrival[0]
        far_end = wiring.far_ends[switch].get(port)
        if far_end is None:
            self._leave_network(trail, (switch, port), frame, rule)
            return None
        neighbour, in_port = far_end
        link = link_between(switch, neighbour)
        if link in wiring.down_links:
            self._lose("dead-link", "link {}-{}", link, trail, rule)
        elif neighbour in wiring.down_switches:
            self._lose("dead-switch", "switch {}", (neighbour,), trail, rule)
        else:
            self.result.links.append(link)
            return (neighbour, in_port, frame)
        return None

    def _leave_network(
        self, trail: Trail, place: tuple[int, int], frame: Frame, rule: Rule | None
    ) -> None:
        host = self._wiring.host_at.get(place)
        if place in self._wiring.down_ports:
            self._lose("dead-port", "port {}:{}", place, trail, rule)
            return
        if host is None:
            kind = "empty-port" if place[1] in self._wiring.far_ends[place[0]] else "no-port"
            self._lose(kind, "port {}:{}", place, trail, rule)
            return
        result = self.result
        if host.name not in result.reached and host.name not in result.refused:
            # Shown only if no copy comes to the addressee, and then this host is not the addressee.
            self._lose("wrong-host", "port {}:{}", place, trail, rule)
            if host.tenant != self._sender.tenant:
                result.leaks.append(ending_at(host, "leak", trail, rule))
        if why := self._wiring.why_refused(host, frame, self._is_routed):
            result.refused.setdefault(host.name, ending_at(host, why, trail, rule))
        else:
            result.reached.setdefault(host.name, (trail, rule))

    def _loop(self, cycle: list[Arrival], trail: Trail, rule: Rule | None) -> None:
        if self.result.loop is None:
            switches = sorted({switch for switch, _, _ in cycle})
            place = "switches " + ", ".join(map(str, switches))
            self.result.loop = Ending("loop", place, trail, rule)
            self._lose("loop", place, (), trail, rule)

    def _lose(
        self, kind: str, pattern: str, numbers: tuple[int, ...], trail: Trail, rule: Rule | None
    ) -> None:
        if kind not in self._losses:
            self._losses[kind] = (pattern, numbers, trail, rule)
