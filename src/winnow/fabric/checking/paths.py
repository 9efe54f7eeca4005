"""Keeps the walk between every two hosts up to date, redoing as little as it can.

Each step of a walk is remembered at its switch, with the table lookups that it made. An edit
voids only the steps that it could alter: a rule must match one of those lookups, and a port must
be one that the step leaves by. A walk with a void step is made again, reusing its other steps.

A flooded frame takes hundreds of steps, and mostly the same ones whomever it is for. So a long
walk asks each switch which other addressees would hit the same entries there, and *leads* those
for which all of them say so: they take its result, and have no steps of their own.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping

from msgspec import Struct

from winnow.fabric.checking.reachability import Reachability
from winnow.fabric.checking.walk import Arrival, Ending, Walk, ending_at, walk
from winnow.fabric.frame import Frame
from winnow.fabric.openflow.fields import DESTINATION_MASK
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.switches.switch import SwitchLike
from winnow.fabric.switches.tables import Rule
from winnow.fabric.wiring import LinkEnds, Wiring
from winnow.trace.targets.reach import BROADCAST

# Past this many edits to one switch, sorting them out costs more than it saves.
_MAX_EDITS = 1024
# A walk with fewer steps is cheaper to repeat for each addressee than to share.
_MIN_STEPS_TO_LEAD = 12


class Misdelivery(Struct, frozen=True, gc=False):
    """A frame that did not fare as it should."""

    sender: str
    addressee: str  # of a broadcast: the host that it reached or missed, or else any
    traffic: str
    ending: Ending


class _Source(Struct, eq=False):
    """Frames that differ only in their destination, so that one may lead the others."""

    sender: str
    traffic: str
    is_routed: bool
    journeys: "list[_Journey]" = []
    leads: "dict[_Journey, _Lead]" = {}


class _Edits(Struct):
    """What has happened to one switch since the last refresh."""

    rules: list[Rule] = []
    ports: set[int] = set()
    everything: bool = False


class _Journey(Struct, eq=False):
    source: _Source
    addressee: str  # of a broadcast, any
    frame: Frame
    destination: int  # the frame's headers under DESTINATION_MASK
    must_reach: tuple[str, ...]
    must_miss: tuple[str, ...]  # of the sender's own tenant; the walk itself notes the others
    steps: "dict[Arrival, _Step]" = {}
    links: list[LinkEnds] = []


class _Step(Struct, eq=False):
    journey: _Journey
    arrival: Arrival
    forwarding: Forwarding
    # The destinations for which this step would go otherwise, once the switch has been asked.
    unlike: set[int] | None = None


class _Lead(Struct, frozen=True):
    """A long walk that holds for the sender's frames to other destinations too."""

    walk: Walk
    destinations: set[int]
    followers: list[_Journey] = []


class Paths:
    def __init__(
        self, wiring: Wiring, switches: Mapping[int, SwitchLike], reachability: Reachability
    ) -> None:
        self._reachability = reachability
        self._wiring = wiring
        self._switches = switches
        self._journeys: dict[str, list[_Journey]] = {}  # by sender; made at the first refresh
        self._steps_at: dict[int, set[_Step]] = {switch: set() for switch in switches}
        self._edits: dict[int, _Edits] = {}
        self._restarted_hosts = set(wiring.hosts)
        self._cut_short: set[_Journey] = set()  # at a loop
        # Only the walks that may have gone wrong are kept.
        self._looping: dict[_Journey, Walk] = {}
        self._leaking: dict[_Journey, Walk] = {}
        self._lost: dict[_Journey, Walk] = {}

    def note_rules(self, switch: int, rules: list[Rule]) -> None:
        if self._steps_at[switch]:
            edits = self._edits_of(switch)
            if len(edits.rules) < _MAX_EDITS:
                edits.rules += rules
            else:
                edits.everything = True

    def note_port(self, switch: int, port: int) -> None:
        """The port's state, or what lies beyond it, has changed."""
        self._edits_of(switch).ports.add(port)

    def note_switch(self, switch: int) -> None:
        self._edits_of(switch).everything = True

    def note_host(self, host: str) -> None:
        """The host's frames now start elsewhere, or its switch went down or came up."""
        self._restarted_hosts.add(host)

    def loops(self) -> Iterator[Misdelivery]:
        self.refresh(past_loops=False)
        for journey, result in self._looping.items():
            if result.loop:
                yield _misdelivery(journey, journey.addressee, result.loop)

    def leaks(self) -> Iterator[Misdelivery]:
        """The frames that reach a host that they must not."""
        self.refresh(past_loops=True)
        for journey, result in self._leaking.items():
            sender, traffic = journey.source.sender, journey.source.traffic
            for leak in result.leaks:
                addressee = leak.host if traffic == BROADCAST else journey.addressee
                if not self._reachability.may_overhear(sender, addressee, traffic, leak.host):
                    yield _misdelivery(journey, addressee, leak)
            for name in journey.must_miss:
                if name in result.reached:
                    ending = ending_at(self._wiring.hosts[name], "forbidden", *result.reached[name])
                    yield _misdelivery(journey, name, ending)

    def losses(self) -> Iterator[Misdelivery]:
        """The frames that reach neither a host that they must, nor a controller."""
        self.refresh(past_loops=True)
        for journey, result in self._lost.items():
            for name in journey.must_reach:
                if result.loss and name not in result.reached:
                    yield _misdelivery(journey, name, result.refused.get(name, result.loss))

    def refresh(self, *, past_loops: bool) -> None:
        """Without `past_loops`, only `_looping` is to be trusted, unless it is empty."""
        stale = self._void_altered_steps()
        for sender in self._restarted_hosts:
            stale.update(self._journeys_from(sender))
        self._restarted_hosts.clear()
        if past_loops:
            stale |= self._cut_short
        leaders = [journey for journey in stale if journey in journey.source.leads]
        for leader in leaders:
            stale.update(leader.source.leads.pop(leader).followers)
        # Those that led go first: they have the steps that can be reused.
        for journey in (*leaders, *stale.difference(leaders)):
            self._renew(journey, past_loops)

    def links_in_use(self) -> list[LinkEnds]:
        # Followers hold the very list of their leader, which need be read only once.
        lists = {id(each.links): each.links for sent in self._journeys.values() for each in sent}
        used: set[LinkEnds] = set()
        return sorted(used.union(*lists.values()))

    def _edits_of(self, switch: int) -> _Edits:
        edits = self._edits.get(switch)
        if edits is None:
            edits = self._edits[switch] = _Edits()
        return edits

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
        sources = {is_routed: _Source(sender, traffic, is_routed) for is_routed in (False, True)}
        for addressee in others[:1] if traffic == BROADCAST else others:
            audience = others if traffic == BROADCAST else [addressee]
            fellows = [name for name in audience if hosts[name].tenant == hosts[sender].tenant]
            source = sources[traffic != BROADCAST and self._wiring.is_routed(sender, addressee)]
            frame = self._wiring.frame_between(sender, addressee, traffic)
            journey = _Journey(
                source,
                addressee,
                frame,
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
        if journey.must_reach and journey.source.traffic != BROADCAST:
            journey.links = result.links
        has_reached = result.reached.__contains__
        is_lost = result.loss is not None and not all(map(has_reached, journey.must_reach))
        may_leak = bool(result.leaks) or any(map(has_reached, journey.must_miss))
        _keep_if(result.loop is not None, self._looping, journey, result)
        _keep_if(may_leak, self._leaking, journey, result)
        _keep_if(is_lost, self._lost, journey, result)

    def _retrace(
        self, journey: _Journey, old_steps: dict[Arrival, _Step], past_loops: bool
    ) -> Walk:
        """The steps that it reuses are taken out of `old_steps`."""

        def probe(arrival: Arrival) -> Forwarding:
            step = old_steps.pop(arrival, None)
            if step is None:
                switch, in_port, frame = arrival
                step = _Step(journey, arrival, self._switches[switch].probe(in_port, frame))
                self._steps_at[switch].add(step)
            journey.steps[arrival] = step
            return step.forwarding

        source = journey.source
        result = walk(
            self._wiring,
            self._wiring.hosts[source.sender],
            journey.frame,
            probe,
            is_routed=source.is_routed,
            past_loops=past_loops,
        )
        if result.loop is not None and not past_loops:
            self._cut_short.add(journey)
        if len(journey.steps) >= _MIN_STEPS_TO_LEAD and (alike := self._alike(journey)):
            source.leads[journey] = _Lead(result, alike)
        return result

    def _alike(self, journey: _Journey) -> set[int]:
        """The sender's other destinations whose frames would take every step as this one does."""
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
                break  # as it soon is on a long path to one host
        return alike


def _misdelivery(journey: _Journey, addressee: str, ending: Ending) -> Misdelivery:
    return Misdelivery(journey.source.sender, addressee, journey.source.traffic, ending)


def _keep_if(wanted: bool, walks: dict[_Journey, Walk], journey: _Journey, result: Walk) -> None:
    if wanted:
        walks[journey] = result
    else:
        walks.pop(journey, None)


def _altered(steps: set[_Step], edits: _Edits) -> set[_Step]:
    """The steps that these edits could have changed."""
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
    """The steps with a lookup that one of the rules matches."""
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
