"""Keeps the walk between every two hosts up to date, redoing as little as it can.

Each step of a walk is remembered at its switch, with the table lookups that it made. An edit
voids only the steps that it could alter: a rule must match one of those lookups, and a port must
be one that the step leaves by. A walk with a void step is made again, reusing its other steps.
"""

from collections.abc import Mapping

from msgspec import Struct

from winnow.fabric.frame import Frame
from winnow.fabric.pipeline import Forwarding
from winnow.fabric.switch import SwitchLike
from winnow.fabric.tables import Rule
from winnow.fabric.walk import Arrival, Walk, walk
from winnow.fabric.wiring import LinkEnds, Wiring

Pair = tuple[str, str]  # a sender and an addressee

# Past this many edits to one switch, sorting them out costs more than it saves.
_MAX_EDITS = 1024


class _Edits(Struct):
    """What has happened to one switch since the last refresh."""

    rules: list[Rule] = []
    ports: set[int] = set()
    everything: bool = False


class _Journey(Struct, eq=False):
    pair: Pair
    frame: Frame
    within_tenant: bool
    steps: "dict[Arrival, _Step]" = {}
    links: list[LinkEnds] = []


class _Step(Struct, eq=False):
    journey: _Journey
    arrival: Arrival
    forwarding: Forwarding


class Paths:
    def __init__(self, wiring: Wiring, switches: Mapping[int, SwitchLike]) -> None:
        self._wiring = wiring
        self._switches = switches
        self._journeys: dict[Pair, _Journey] = {}  # made at the first refresh
        self._steps_at: dict[int, set[_Step]] = {switch: set() for switch in switches}
        self._edits: dict[int, _Edits] = {}
        self._restarted_hosts: set[str] = set()
        # Only the walks that go wrong are kept. Losses between tenants are as they should be.
        self.looping: dict[Pair, Walk] = {}
        self.leaking: dict[Pair, Walk] = {}
        self.lost: dict[Pair, Walk] = {}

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

    def refresh(self) -> None:
        stale = set() if self._journeys else self._make_journeys()
        for switch, edits in self._edits.items():
            steps = self._steps_at[switch]
            for step in _altered(steps, edits):
                steps.remove(step)
                del step.journey.steps[step.arrival]
                stale.add(step.journey)
        for sender in self._restarted_hosts:
            others = (host for host in self._wiring.hosts if host != sender)
            stale.update(self._journeys[sender, addressee] for addressee in others)
        self._edits.clear()
        self._restarted_hosts.clear()
        for journey in stale:
            self._retrace(journey)

    def links_in_use(self) -> list[LinkEnds]:
        used: set[LinkEnds] = set()
        return sorted(used.union(*[journey.links for journey in self._journeys.values()]))

    def _edits_of(self, switch: int) -> _Edits:
        edits = self._edits.get(switch)
        if edits is None:
            edits = self._edits[switch] = _Edits()
        return edits

    def _make_journeys(self) -> set[_Journey]:
        hosts = self._wiring.hosts.values()
        for sender in hosts:
            for addressee in hosts:
                if sender is not addressee:
                    pair = (sender.name, addressee.name)
                    frame = self._wiring.frame_between(*pair)
                    self._journeys[pair] = _Journey(pair, frame, sender.tenant == addressee.tenant)
        return set(self._journeys.values())

    def _retrace(self, journey: _Journey) -> None:
        unused, journey.steps = journey.steps, {}

        def probe(arrival: Arrival) -> Forwarding:
            step = unused.pop(arrival, None)
            if step is None:
                switch, in_port, frame = arrival
                step = _Step(journey, arrival, self._switches[switch].probe(in_port, frame))
                self._steps_at[switch].add(step)
            journey.steps[arrival] = step
            return step.forwarding

        pair = journey.pair
        hosts = self._wiring.hosts
        result = walk(self._wiring, hosts[pair[0]], hosts[pair[1]], journey.frame, probe)
        for (switch, _, _), step in unused.items():
            self._steps_at[switch].remove(step)
        if journey.within_tenant:
            journey.links = result.links
        _keep_if(result.loop is not None, self.looping, pair, result)
        _keep_if(bool(result.leaks), self.leaking, pair, result)
        _keep_if(journey.within_tenant and result.loss is not None, self.lost, pair, result)


def _keep_if(wanted: bool, walks: dict[Pair, Walk], pair: Pair, result: Walk) -> None:
    if wanted:
        walks[pair] = result
    else:
        walks.pop(pair, None)


def _altered(steps: set[_Step], edits: _Edits) -> set[_Step]:
    """The steps that these edits could have changed."""
    if edits.everything:
        return set(steps)
    values_by_mask: dict[tuple[int, int], set[int]] = {}
    for rule in edits.rules:
        values_by_mask.setdefault((rule.table, rule.match.mask), set()).add(rule.match.value)
    altered = {
        step
        for (edited_table, mask), values in values_by_mask.items()
        for step in steps
        for table, headers in step.forwarding.lookups
        if table == edited_table and headers & mask in values
    }
    if edits.ports:
        altered.update(step for step in steps if step.forwarding.floods_or_groups)
        altered.update(
            step for step in steps for port, _ in step.forwarding.exits if port in edits.ports
        )
    return altered
