"""Works out where a frame from one host would go, by following it and every copy of it through the
switches' tables. The frame is only imagined: nothing is sent, and no counter changes.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence

from msgspec import Struct, field

from winnow.fabric.frame import Frame
from winnow.fabric.openflow.fields import IP_TTL
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.switches.tables import Rule
from winnow.fabric.wiring import Wiring, link_between
from winnow.trace.topologies.topology import Host
from winnow.trace.violation import Hop

Arrival = tuple[int, int, Frame]  # a switch, the port that the frame enters it by, and the frame
Probe = Callable[[Arrival], Forwarding]  # says what that switch does with that frame

# Rewritten headers can make the arrivals of one frame all but endless, so a walk has a budget.
# With its headers unchanged, a frame arrives twice for each link at most.
_MIN_ARRIVALS = 4096
_ARRIVALS_PER_LINK = 4
_LOOK_FOR_A_STORM_AT = frozenset(2**power for power in range(7, 16))  # so many arrivals

# The kinds of dead end, the most telling first. The last few also occur when flooding works as it
# should. blame.py chooses among a frame's dead ends.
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
    "not-passed-on",
    "drop-entry",
    "not-forwarded",
    "kept-by-forwarder",
    "no-gateway",
    "no-host-route",
    "ingress-port",
    "dead-port",
    "empty-port",
    "wrong-host",
)
RANK = {kind: rank for rank, kind in enumerate(LOSSES)}


class Trail(Struct, frozen=True, gc=False):
    """The path of one copy of a frame, as a list linked backwards, so that copies can share it."""

    arrival: Arrival
    before: "Trail | None"

    def hops(self) -> tuple[Hop, ...]:
        backwards = []
        trail: Trail | None = self
        while trail is not None:
            backwards.append(Hop(*trail.arrival[:2]))
            trail = trail.before
        return tuple(reversed(backwards))


class Ending(Struct, frozen=True, gc=False):
    """Where and how one copy of a frame went wrong."""

    kind: str
    place: str
    trail: Trail
    rule: Rule | None  # the last flow entry that the copy matched
    host: str = ""  # the host that the copy reached, if any
    last_switch: int | None = None  # where it ended or was heading, unless it left by an edge port
    is_silent: bool = False  # it was lost on a link whose ports are up


def ending_at(host: Host, kind: str, trail: Trail, rule: Rule | None) -> Ending:
    return Ending(kind, f"port {host.switch}:{host.port}", trail, rule, host.name)


class Walk(Struct, gc=False):
    """What would become of one frame, and of all the copies that switches would make of it.

    It is worked out from the flow tables, and nothing is really sent.
    """

    # Each host that accepted a copy, with that copy's path and the last entry that it matched.
    reached: dict[str, tuple[Trail, Rule | None]] = {}
    refused: dict[str, Ending] = {}  # hosts that ignored their copy, for its tag or its address
    to_controller: bool = False
    loop: Ending | None = None
    leaks: list[Ending] = []  # copies that left by the port of another tenant's host
    dead_ends: list[Ending] = []
    # The first dead end of the most telling kind. None if a controller got a copy, since only a
    # real frame can then show whether it arrives.
    loss: Ending | None = None
    blamed: dict[int, Ending] = {}  # the answers of blame.py so far, by the addressee's switch
    # Whether some switch chose by a hash. ways.py then adds what becomes of the other flows.
    has_other_ways: bool = False
    reached_by_other_ways: dict[str, tuple[Trail, Rule | None]] | None = None
    all_arrivals: Sequence[Arrival] = ()
    worse: "tuple[Walk, ...]" = ()  # flows that lose a host which this one may not

    def loses(self, host: str) -> bool:
        return self.loss is not None and host not in self.reached

    def worst_for(self, host: str) -> "Walk":
        """The walk of a flow that is lost on its way to this host, or else this one."""
        if not self.worse or self.loses(host):
            return self
        return next((each for each in self.worse if each.loses(host)), self)

    def any_way_to(self, host: str) -> tuple[Trail, Rule | None] | None:
        return self.reached.get(host) or (self.reached_by_other_ways or {}).get(host)


def walk(
    wiring: Wiring,
    sender: str,
    addressee: str,
    traffic: str,
    probe: Probe,
    past_loops: bool = True,
    may_cut: bool = True,
) -> Walk:
    """Follows a frame from one host to another, asking `probe` what each switch does with it.

    Without `past_loops`, it stops at the first loop that it finds. Only the `loop` of the result is
    then complete, which is all that is needed to report that invariant. For `may_cut`, see
    `_TtlStorm`.
    """
    frame = wiring.frame_between(sender, addressee, traffic)
    is_routed = wiring.is_routed(sender, addressee, traffic)
    return walk_frame(wiring, sender, frame, probe, is_routed, past_loops, may_cut)


def walk_frame(
    wiring: Wiring,
    sender: str,
    frame: Frame,
    probe: Probe,
    is_routed: bool = False,
    past_loops: bool = True,
    may_cut: bool = True,
) -> Walk:
    result, host = Walk(), wiring.hosts[sender]
    if wiring.is_attached(host):
        walker = Walker(wiring, host, is_routed, result)
        walker.run(Trail((host.switch, host.port, frame), None), probe, past_loops, may_cut)
    if result.dead_ends and not result.to_controller:
        result.loss = min(result.dead_ends, key=lambda each: RANK[each.kind])
    return result


_Copy = tuple[Trail, int, Rule | None]  # with its depth in the search, and the entry that sent it


def _ttl_of(trail: Trail) -> int:
    return IP_TTL.read(trail.arrival[2].headers)


def _without_ttl(arrival: Arrival) -> Arrival:
    return arrival[0], arrival[1], arrival[2].with_field(IP_TTL, 0)


def _is_a_storm(arrivals: Collection[Arrival]) -> bool:
    """Whether some of them differ only in their TTL."""
    has_changed = len({frame for _, _, frame in arrivals}) > 1
    return has_changed and len(set(map(_without_ttl, arrivals))) < len(arrivals)


class _TtlStorm:
    """Cuts short the walk of a frame that is flooded round cycles, and loses TTL as it goes.

    Its headers never repeat, so it would enter each port once with every TTL. But no entry can
    match the TTL, so a copy goes nowhere that one with more TTL at the same port does not. Copies
    that have lost TTL are therefore put off, and only the one with the most is followed.

    That can cut a true loop open if an entry on it sets the TTL. The walk is then made again, in
    full as far as its budget goes.
    """

    def __init__(self) -> None:
        self.spent: _Copy | None = None  # one of those that were not followed
        self._later: defaultdict[int, list[_Copy]] = defaultdict(list)  # by TTL
        self._followed: set[Arrival] = set()
        self._is_renewed = False  # some entry raises the TTL, so that a cycle may be a true loop

    def puts_off(self, copy: _Copy) -> bool:
        trail = copy[0]
        lost = _ttl_of(trail.before or trail) - _ttl_of(trail)
        self._is_renewed |= lost < 0
        if lost > 0 and not self._is_renewed:
            self._later[_ttl_of(trail)].append(copy)
        return lost > 0 and not self._is_renewed

    def refill(self, pending: list[_Copy]) -> bool:
        """Begins a new search from the next copy that is worth following, if there is one."""
        while self._later and not pending:
            ttl = max(self._later)
            trail, _, sent_by = copy = self._later[ttl].pop()
            if not self._later[ttl]:
                del self._later[ttl]
            if (place := _without_ttl(trail.arrival)) not in self._followed:
                self._followed.add(place)
                pending.append((trail, 0, sent_by))
            else:
                self.spent = copy
        return bool(pending)


class Walker(Struct, gc=False):
    """Searches the copies of one frame depth first. Two copies that enter the same port are no
    loop. A copy that enters a port which is already on its own path, with the same headers, is one.
    """

    wiring: Wiring
    sender: Host
    is_routed: bool
    result: Walk = field(default_factory=Walk)

    def run(self, start: Trail, probe: Probe, past_loops: bool, may_cut: bool) -> None:
        was_ttl_set = False
        budget = _MIN_ARRIVALS + _ARRIVALS_PER_LINK * self.wiring.link_count
        depth_of: dict[Arrival, int] = {}
        path: list[Arrival] = []
        pending: list[_Copy] = [(start, 0, None)]
        storm: _TtlStorm | None = None
        while pending or (storm and storm.refill(pending)):
            trail, depth, sent_by = pending.pop()
            arrival = trail.arrival
            del path[depth:]
            earlier = depth_of.get(arrival)
            if earlier is not None:
                if self.result.loop is None and earlier < depth and path[earlier] == arrival:
                    switches = sorted({switch for switch, _, _ in path[earlier:]})
                    place = "switches " + ", ".join(map(str, switches))
                    self.result.loop = Ending("loop", place, trail, sent_by)
                    self._lose("loop", place, trail, sent_by, arrival[0])
                    if not past_loops:
                        return
                continue
            if len(depth_of) >= budget:
                self._drop("switch-limit", trail, sent_by)
                break
            depth_of[arrival] = depth
            path.append(arrival)
            forwarding = probe(arrival)
            self.result.to_controller |= forwarding.to_controller
            was_ttl_set |= forwarding.sets_ttl
            if forwarding.other_ways:
                self.result.has_other_ways = True
            if forwarding.dropped:
                rule = None if forwarding.dropped == "no-entry" else forwarding.rule
                self._drop(forwarding.dropped, trail, rule)
            elif forwarding.to_controller and not forwarding.exits:
                self._drop("not-passed-on", trail, forwarding.rule)
            for port, frame in forwarding.exits:
                if (onward := self.leave(trail, port, frame, forwarding.rule)) is not None:
                    copy = (Trail(onward, trail), depth + 1, forwarding.rule)
                    if not (storm and storm.puts_off(copy)):
                        pending.append(copy)
            is_time = may_cut and not storm and len(depth_of) in _LOOK_FOR_A_STORM_AT
            if is_time and _is_a_storm(depth_of):
                storm = _TtlStorm()
                pending = [copy for copy in pending if not storm.puts_off(copy)]
        if storm and storm.spent:
            trail, _, sent_by = storm.spent
            self._drop("ttl-expired", trail, sent_by)
        if storm and was_ttl_set and self.result.loop is None:
            self.run(start, probe, past_loops=False, may_cut=False)

    def leave(self, trail: Trail, port: int, frame: Frame, rule: Rule | None) -> Arrival | None:
        """Sends a copy of the frame that is being followed out of a port.

        Returns where it arrives if that is another switch. Otherwise it notes that the copy reached
        a host or was lost.
        """
        wiring, switch = self.wiring, trail.arrival[0]
        far_end = wiring.far_ends[switch].get(port)
        if far_end is not None:
            neighbour, in_port = far_end
            is_down = far_end in wiring.down_ends
            if is_down or (switch, port) in wiring.silent_ends:
                place = "link {}-{}".format(*link_between(switch, neighbour))
                ending = Ending("dead-link", place, trail, rule, "", neighbour, not is_down)
                self.result.dead_ends.append(ending)
            elif neighbour in wiring.down_switches:
                self._lose("dead-switch", f"switch {neighbour}", trail, rule, neighbour)
            else:
                return (neighbour, in_port, frame)
        elif (switch, port) in wiring.down_ports:
            self._lose("dead-port", f"port {switch}:{port}", trail, rule)
        elif (host := wiring.host_at.get((switch, port))) is not None:
            self._deliver(host, trail, frame, rule)
        else:
            kind = "empty-port" if port in wiring.far_ends[switch] else "no-port"
            self._lose(kind, f"port {switch}:{port}", trail, rule)
        return None

    def _deliver(self, host: Host, trail: Trail, frame: Frame, rule: Rule | None) -> None:
        result = self.result
        if host.name not in result.reached and host.name not in result.refused:
            # A loss is reported only if no copy reaches the addressee, so this is another host.
            result.dead_ends.append(ending_at(host, "wrong-host", trail, rule))
            if host.tenant != self.sender.tenant:
                result.leaks.append(ending_at(host, "leak", trail, rule))
        if why := self.wiring.why_refused(host, frame, self.is_routed):
            result.refused.setdefault(host.name, ending_at(host, why, trail, rule))
        else:
            result.reached.setdefault(host.name, (trail, rule))

    def _drop(self, kind: str, trail: Trail, rule: Rule | None) -> None:
        switch = trail.arrival[0]
        self._lose(kind, f"switch {switch}", trail, rule, switch)

    def _lose(
        self, kind: str, place: str, trail: Trail, rule: Rule | None, last_switch: int | None = None
    ) -> None:
        self.result.dead_ends.append(Ending(kind, place, trail, rule, last_switch=last_switch))
