"""Keeps track of where the frames between every two hosts would go, and after a change to the
network redoes as little of that work as it can.

A *journey* is one kind of frame from one host to another. Following it through the switches is a
*walk*, and each switch that it enters is a *step*. Each step is remembered at its switch, with the
table lookups that it made. A change discards only the steps that it could alter: a new or removed
entry must match one of those lookups, and a changed port must be one that the step leaves by. A
journey that has lost a step is walked again, and reuses its other steps.

A flooded frame takes hundreds of steps, and mostly the same ones whichever host it is for. So after
a long walk, each switch is asked which other destinations would match the same entries there. The
journeys to destinations that are alike at every switch share that walk: they *follow* its *lead*,
and have no steps of their own.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from winnow.fabric.checking.reachability import Reachability
from winnow.fabric.checking.walk import Arrival, Ending, Trail, Walk, ending_at
from winnow.fabric.checking.ways import walk_every_way
from winnow.fabric.device import Device
from winnow.fabric.openflow.fields import DESTINATION_MASK
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.switches.tables import Rule
from winnow.fabric.wiring import Wiring
from winnow.trace.targets.reach import BROADCAST

# After this many edits to one switch, it is cheaper to redo all steps there than to test each edit.
_MAX_EDITS = 1024
# A walk with fewer steps is cheaper to repeat for each addressee than to share.
_MIN_STEPS_TO_LEAD = 12


class Misdelivery(Struct, frozen=True, gc=False):
    """A frame that was lost, went round a loop, or reached a host that it must not reach."""

    sender: str
    addressee: str  # for a broadcast, the host that it wrongly reached or missed
    traffic: str
    ending: Ending
    is_real: bool = False  # a host has sent it


class _Source(Struct, eq=False):
    """One host's frames of one kind, to all their destinations.

    They differ only in their destination addresses, so a path that was worked out for one of them
    may serve for others.
    """

    sender: str
    traffic: str
    journeys: "list[_Journey]" = []
    leads: "dict[_Journey, _Lead]" = {}


class _Edits(Struct):
    """The changes to one switch since the paths of frames through it were last worked out."""

    rules: list[Rule] = []
    ports: set[int] = set()
    everything: bool = False


class _Journey(Struct, eq=False):
    source: _Source
    addressee: str  # for a broadcast, any other host
    destination: int  # the frame's headers under DESTINATION_MASK
    must_reach: tuple[str, ...]
    must_miss: tuple[str, ...]  # only hosts of the sender's tenant: a walk itself notes all others
    steps: "dict[Arrival, _Step]" = {}
    walk: Walk | None = None  # the latest
    delivered: int = 0  # how many of `must_reach` it reached


class _Step(Struct, eq=False):
    journey: _Journey
    arrival: Arrival
    forwarding: Forwarding
    # The destinations whose frames would match other entries here. None until that is needed.
    unlike: set[int] | None = None


class _Lead(Struct, frozen=True):
    """The long path of one frame, as of a flooded one, and the other destinations for which the
    same sender's frames would take exactly that path. They share it, which saves working it out
    again.
    """

    walk: Walk
    destinations: set[int]
    followers: list[_Journey] = []


class Paths:
    def __init__(
        self, wiring: Wiring, switches: Mapping[int, Device], reachability: Reachability
    ) -> None:
        self._reachability = reachability
        self._wiring = wiring
        self._switches = switches
        self._journeys: dict[str, list[_Journey]] = {}  # by sender; made at the first refresh
        self._steps_at: dict[int, set[_Step]] = {switch: set() for switch in switches}
        self._edits: defaultdict[int, _Edits] = defaultdict(_Edits)
        self._restarted_hosts = set(wiring.hosts)
        self._cut_short: set[_Journey] = set()  # whose latest walk stopped at a loop
        self._suspects: dict[_Journey, Walk] = {}  # the walks that may have gone wrong
        self._renewed: set[_Journey] = set()  # since `take_renewed` was last called
        self.delivered = 0  # the frames that reached a host which they must, when last worked out

    def note_rules(self, switch: int, rules: list[Rule]) -> None:
        """Notes that these flow entries were added to the switch, removed or modified, so that the
        paths which they may affect are worked out again.
        """
        if self._steps_at[switch]:
            edits = self._edits[switch]
            if len(edits.rules) < _MAX_EDITS:
                edits.rules += rules
            else:
                edits.everything = True

    def note_port(self, switch: int, port: int) -> None:
        """Notes that a port went up or down, or that a host was plugged in or unplugged there."""
        self._edits[switch].ports.add(port)

    def note_switch(self, switch: int) -> None:
        self._edits[switch].everything = True

    def note_host(self, host: str) -> None:
        """Notes that a host has moved, or that its port or switch went down or came up."""
        self._restarted_hosts.add(host)

    def loops(self) -> Iterator[Misdelivery]:
        self.refresh(past_loops=False)
        for journey, result in self._suspects.items():
            if result.loop:
                yield _misdelivery(journey, journey.addressee, result.loop)

    def leaks(self) -> Iterator[Misdelivery]:
        """Yields the frames that reach a host which they must not reach."""
        self.refresh(past_loops=True)
        for journey, result in self._suspects.items():
            sender, traffic = journey.source.sender, journey.source.traffic
            for leak in result.leaks:
                addressee = leak.host if traffic == BROADCAST else journey.addressee
                if not self._reachability.may_overhear(sender, addressee, traffic, leak.host):
                    yield _misdelivery(journey, addressee, leak)
            for name in journey.must_miss:
                if way := result.any_way_to(name):
                    ending = ending_at(self._wiring.hosts[name], "forbidden", *way)
                    yield _misdelivery(journey, name, ending)

    def losses(self, blame: Callable[[Walk, str], Ending]) -> Iterator[Misdelivery]:
        """Yields the frames that must reach a host, but reach neither it nor a controller. The
        controller is not to blame if no live path joins the two hosts.
        """
        self.refresh(past_loops=True)
        joined = self._wiring.joined_hosts
        for journey, result in self._suspects.items():
            for name in journey.must_reach if result.loss or result.worse else ():
                worst = result.worst_for(name)
                if worst.loses(name) and joined(journey.source.sender, name):
                    yield _misdelivery(journey, name, blame(worst, name))

    def left_to_the_controller(self) -> Iterator[tuple[str, str, str]]:
        """Yields the sender, addressee and kind of each frame that must arrive, and will do so only
        if the controller passes it on.
        """
        self.refresh(past_loops=True)
        for sender, journeys in self._journeys.items():
            for journey in journeys:
                if journey.walk and journey.walk.to_controller:
                    for name in journey.must_reach - journey.walk.reached.keys():
                        if self._wiring.joined_hosts(sender, name):
                            yield sender, name, journey.source.traffic

    def take_renewed(self) -> list[tuple[tuple[str, str, str], Walk]]:
        """The sender, addressee and kind of each frame that must arrive, and whose path may have
        changed since the last call. Each comes with what now becomes of it. If it arrives, its path
        has the hops of all its flows, since an input on any of them may cut some off.
        """
        self.refresh(past_loops=True)
        renewed, self._renewed = self._renewed, set()
        return [
            ((journey.source.sender, name, journey.source.traffic), self._widened(walk, name))
            for journey in renewed
            if (walk := journey.walk)
            for name in journey.must_reach
        ]

    def _widened(self, walk: Walk, addressee: str) -> Walk:
        walk = walk.worst_for(addressee)
        if addressee not in walk.reached or not (arrivals := self._all_arrivals(walk, addressee)):
            return walk
        trail = Trail(arrivals[0], None)
        for arrival in arrivals[1:]:
            trail = Trail(arrival, trail)
        return replace(walk, reached={addressee: (trail, walk.reached[addressee][1])})

    def _all_arrivals(self, walk: Walk, addressee: str) -> Sequence[Arrival]:
        """Wherever some flow of a frame that arrives enters a switch. None if it has one way."""
        return walk.all_arrivals

    def refresh(self, *, past_loops: bool) -> None:
        """Works out again the path of each frame that the recent changes to the network may have
        altered.

        Unless `past_loops` is set, a frame is followed only to its first loop, and a later call
        with it set follows the frame to the end.
        """
        stale = self._void_altered_steps()
        for sender in self._restarted_hosts:
            stale.update(self._journeys_from(sender))
        self._restarted_hosts.clear()
        if past_loops:
            stale |= self._cut_short
        leaders = [journey for journey in stale if journey in journey.source.leads]
        for leader in leaders:
            stale.update(leader.source.leads.pop(leader).followers)
        # Walks that were shared are redone first, since only they have steps that can be reused.
        for journey in (*leaders, *stale.difference(leaders)):
            self._renew(journey, past_loops)

    def _journeys_from(self, sender: str) -> list[_Journey]:
        if sender not in self._journeys:
            self._journeys[sender] = [
                journey
                for traffic in self._reachability.traffic
                for journey in self._plan_journeys(sender, traffic)
            ]
        return self._journeys[sender]

    def _plan_journeys(self, sender: str, traffic: str) -> Iterator[_Journey]:
        hosts = self._wiring.hosts
        others = [name for name in hosts if name != sender]
        expected = {name: self._reachability.expected(sender, name, traffic) for name in others}
        sources = {is_routed: _Source(sender, traffic) for is_routed in (False, True)}
        for addressee in others[:1] if traffic == BROADCAST else others:
            audience = others if traffic == BROADCAST else [addressee]
            fellows = [name for name in audience if hosts[name].tenant == hosts[sender].tenant]
            source = sources[self._wiring.is_routed(sender, addressee, traffic)]
            frame = self._wiring.frame_between(sender, addressee, traffic)
            journey = _Journey(
                source,
                addressee,
                destination=frame.headers & DESTINATION_MASK,
                must_reach=tuple(name for name in audience if expected[name] == "reach"),
                must_miss=tuple(name for name in fellows if expected[name] == "block"),
            )
            source.journeys.append(journey)
            yield journey

    def _void_altered_steps(self) -> set[_Journey]:
        stale = set()
        for switch, edits in self._edits.items():
            steps = self._steps_at[switch]
            for step in _altered(steps, edits):
                steps.remove(step)
                del step.journey.steps[step.arrival]
                stale.add(step.journey)
        self._edits.clear()
        return stale

    def _renew(self, journey: _Journey, past_loops: bool) -> None:
        old_steps, journey.steps = journey.steps, {}
        self._cut_short.discard(journey)
        for lead in journey.source.leads.values():
            if journey.destination in lead.destinations:
                lead.followers.append(journey)
                result = lead.walk
                break
        else:
            result = self._retrace(journey, old_steps, past_loops)
        for (switch, _, _), step in old_steps.items():
            self._steps_at[switch].remove(step)
        journey.walk = result
        self._renewed.add(journey)
        has_reached = result.reached.__contains__
        delivered = sum(map(has_reached, journey.must_reach))
        self.delivered += delivered - journey.delivered
        journey.delivered = delivered
        is_lost = result.loss is not None and delivered < len(journey.must_reach)
        may_leak = bool(result.leaks) or any(map(has_reached, journey.must_miss))
        if result.loop or may_leak or is_lost or _may_fail_otherwise(journey, result):
            self._suspects[journey] = result
        else:
            self._suspects.pop(journey, None)

    def _retrace(
        self, journey: _Journey, old_steps: dict[Arrival, _Step], past_loops: bool
    ) -> Walk:
        """Follows one host's frame to another through the switches again.

        `old_steps` holds what each switch did with it last time, where that is still valid, and
        those answers are reused.
        """

        def probe(arrival: Arrival) -> Forwarding:
            step = old_steps.pop(arrival, None) or journey.steps.get(arrival)
            if step is None:
                switch, in_port, frame = arrival
                step = _Step(journey, arrival, self._switches[switch].probe(in_port, frame))
                self._steps_at[switch].add(step)
            journey.steps[arrival] = step
            return step.forwarding

        source = journey.source
        sender, addressee = source.sender, journey.addressee
        result = walk_every_way(self._wiring, sender, addressee, source.traffic, probe, past_loops)
        if result.loop is not None and not past_loops:
            self._cut_short.add(journey)
        # However long a path to the addressee alone is, no other host's frames will take it.
        is_direct = len(result.dead_ends) == 1 and addressee in result.reached
        may_lead = len(journey.steps) >= _MIN_STEPS_TO_LEAD and not is_direct
        if may_lead and (alike := self._alike(journey)):
            source.leads[journey] = _Lead(result, alike)
        return result

    def _alike(self, journey: _Journey) -> set[int]:
        """The other destinations for which this sender's frames would match the same entries at
        every switch as this frame did, and so take the same path.
        """
        steps = journey.steps.values()
        if any(step.forwarding.hashes_or_readdresses for step in steps):
            return set()
        destinations = [other.destination for other in journey.source.journeys]
        alike = set(destinations) - {journey.destination}
        for step in steps:
            if step.unlike is None:
                switch = self._switches[step.arrival[0]]
                step.unlike = switch.tell_apart(step.forwarding.lookups, destinations)
            alike -= step.unlike
            if not alike:
                break
        return alike


def _may_fail_otherwise(journey: _Journey, result: Walk) -> bool:
    """Whether a flow that takes another way may be lost, or reach a host that it must not."""
    return result.has_other_ways and (
        any(map(result.any_way_to, journey.must_miss))
        or any(result.worst_for(name).loses(name) for name in journey.must_reach)
    )


def _misdelivery(journey: _Journey, addressee: str, ending: Ending) -> Misdelivery:
    return Misdelivery(journey.source.sender, addressee, journey.source.traffic, ending)


def _altered(steps: set[_Step], edits: _Edits) -> set[_Step]:
    """Of the remembered decisions that one switch made about frames, finds those which these
    changes to the switch could have altered.
    """
    if edits.everything:
        return set(steps)
    altered = _matched(steps, edits.rules, ignoring=0)
    if shared := [step for step in steps if step.unlike is not None]:
        altered |= _matched(shared, edits.rules, ignoring=DESTINATION_MASK)
    if edits.ports:
        altered.update(step for step in steps if step.forwarding.floods_or_groups)
        altered.update(
            step for step in steps for port, _ in step.forwarding.exits if port in edits.ports
        )
    return altered


def _matched(steps: Collection[_Step], rules: Iterable[Rule], ignoring: int) -> set[_Step]:
    """Of the remembered decisions that a switch made about frames, finds those in which one of
    these flow entries would have matched. The header bits in `ignoring` are not compared.
    """
    values_by_mask: dict[tuple[int, int], set[int]] = {}
    for rule in rules:
        mask = rule.match.mask & ~ignoring
        values_by_mask.setdefault((rule.table, mask), set()).add(rule.match.value & mask)
    return {
        step
        for (edited_table, mask), values in values_by_mask.items()
        for step in steps
        for table, headers in step.forwarding.lookups
        if table == edited_table and headers & mask in values
    }
