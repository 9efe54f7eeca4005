"""Follows a frame along every way that its flow could take, where switches choose one by a hash.

A real switch has a hash of its own, and two hosts have many flows. So some flow takes each bucket
of a select group and each equal next hop, and one bad way among good ones is a fault:

    switch 1 sends h1's flows to h2 out of port 2 or out of port 3
    port 2 leads to h2, and port 3 to a switch with no entry          some flows are lost

A loop or a leak on any way counts, so one walk finds those, as if each way had got a copy. A host
is lost only if the switches can choose so that no copy at all reaches it or a controller. To find
such choices, each arrival gets the set of hosts that are *sure* from there, whatever is chosen.
"""

from msgspec import Struct

from winnow.fabric.checking.walk import Arrival, Probe, Trail, Walk, Walker, walk
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.wiring import Wiring

_ALL_HOSTS = -1  # sets of hosts are kept as bits


def walk_every_way(
    wiring: Wiring, sender: str, addressee: str, traffic: str, probe: Probe, past_loops: bool = True
) -> Walk:
    """As `walk`, but with the loops, leaks and losses of the flows that hash otherwise too."""
    result = walk(wiring, sender, addressee, traffic, probe, past_loops)
    if not result.has_other_ways or (result.loop and not past_loops):
        return result
    ways: dict[Arrival, tuple[Forwarding, ...]] = {}

    def take_all(arrival: Arrival) -> Forwarding:
        forwarding = probe(arrival)
        ways[arrival] = forwarding, *forwarding.other_ways
        return _joined(ways[arrival]) if forwarding.other_ways else forwarding

    anywhere = walk(wiring, sender, addressee, traffic, take_all, may_cut=False)
    result.loop = result.loop or anywhere.loop
    overheard = {each.host for each in result.leaks}
    result.leaks += (each for each in anywhere.leaks if each.host not in overheard)
    result.reached_by_other_ways, result.all_arrivals = anywhere.reached, list(ways)
    if len(anywhere.dead_ends) == 1 and addressee in anywhere.reached and not anywhere.refused:
        return result  # every way ends at the addressee
    walker = Walker(wiring, wiring.hosts[sender], wiring.is_routed(sender, addressee, traffic))
    choices = _Choices(ways, walker)
    # The empty name stands for the hosts that no way reaches.
    for host in (*anywhere.reached, ""):
        if not result.worst_for(host).loses(host) and (avoiding := choices.avoiding(host, probe)):
            result.worse += (walk(wiring, sender, addressee, traffic, avoiding),)
    return result


def _joined(ways: tuple[Forwarding, ...]) -> Forwarding:
    """What a switch would do if it gave a copy to each way."""
    return Forwarding(
        exits=list(dict.fromkeys(copy for way in ways for copy in way.exits)),
        dropped=max(way.dropped for way in ways),
        rule=ways[0].rule,
    )


class _Way(Struct, gc=False):
    forwarding: Forwarding
    onward: list[Arrival]
    hosts: int  # that it hands the frame to. A controller may hand it to any.


class _Choices:
    """The ways of one frame at each of its arrivals, of which the first is its start."""

    def __init__(self, ways: dict[Arrival, tuple[Forwarding, ...]], walker: Walker) -> None:
        self._walker = walker
        self._bits = {name: 1 << at for at, name in enumerate(("", *walker.wiring.hosts))}
        self._ways = {at: [self._leading(at, it) for it in each] for at, each in ways.items()}
        # The sets grow from nothing, so that no host is sure by way of a loop.
        self._sure = dict.fromkeys(ways, 0)
        has_grown = True
        while has_grown:
            has_grown = False
            for arrival in reversed(self._ways):
                sure = _ALL_HOSTS
                for way in self._ways[arrival]:
                    sure &= self._sure_by(way)
                has_grown |= sure != self._sure[arrival]
                self._sure[arrival] = sure

    def _leading(self, arrival: Arrival, forwarding: Forwarding) -> _Way:
        self._walker.result = Walk()
        trail = Trail(arrival, None)
        onward = [*filter(None, (self._walker.leave(trail, *it, None) for it in forwarding.exits))]
        hosts = sum(self._bits[name] for name in self._walker.result.reached)
        return _Way(forwarding, onward, _ALL_HOSTS if forwarding.to_controller else hosts)

    def _sure_by(self, way: _Way) -> int:
        sure = way.hosts
        for arrival in way.onward:  # nothing is held against one that was beyond the walk's budget
            sure |= self._sure.get(arrival, _ALL_HOSTS)
        return sure

    def avoiding(self, host: str, probe: Probe) -> Probe | None:
        """Switches that choose so as to lose this host's frame, if they can."""
        bit = self._bits[host]

        def choose(arrival: Arrival) -> Forwarding:
            losing = (it for it in self._ways.get(arrival, ()) if not self._sure_by(it) & bit)
            return way.forwarding if (way := next(losing, None)) else probe(arrival)

        return None if next(iter(self._sure.values())) & bit else choose
