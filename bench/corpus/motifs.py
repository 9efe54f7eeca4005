"""The pieces that noise is made of: the same faults and aims as in the causes, but harmless.

They are harmless by their structure and not by their timing, so that a subsequence of the noise
is harmless too. What each must avoid:

- no link that routes can use fails during an election (takeover-gap), fails in the burst in which
  it came back (lost-update), or fails a third time (damping-expiry);
- nothing fails next to a switch that is coming back (half-handshake), and the master's role
  request is not dropped (assumed-master);
- a host moves once in a burst (stuck-handover, leaked-grant), eight times in all (tenth-move),
  never off a dead switch (stale-retirement) and never under a failing master (rollback-order).
"""

import itertools
import random
from collections import Counter
from typing import NamedTuple

from bench.corpus.cast import Cast, neighbours_of
from bench.corpus.catalogue import ELECTED
from bench.corpus.claims import Claim, Claims
from winnow.trace.scenarios.kinds import RECOVERY_OF
from winnow.trace.scenarios.lines import Action, Line, Selector
from winnow.trace.topologies.topology import EdgePort, Topology

AIM_WITHIN_S = 0.04
_UPDATE = Selector(sender="master", contains='"update"')
_SERVING = Selector(state="serving")
_MOST_FAILURES_OF_A_LINK = 2
_MOST_MOVES_OF_A_HOST = 8
_UPLINK_SHARE = 0.5
_REPLICA_FAULTS: tuple[Action, ...] = ("controller-crash", "controller-pause", "partition")


class Motif(NamedTuple):
    lines: list[Line]
    claim: Claim = Claim()
    recovery: tuple[Line, ...] = ()  # in a later burst
    effects: tuple[Selector, ...] = ()  # what the next motif can aim at


class Motifs:
    """Each method makes one motif, or None if the place that it drew is taken."""

    def __init__(self, topology: Topology, cast: Cast, rng: random.Random) -> None:
        self.claims = Claims()
        self.may_meddle = True
        self.most_failures = _MOST_FAILURES_OF_A_LINK
        self.most_moves = _MOST_MOVES_OF_A_HOST
        self._rng = rng
        self._topology = topology
        self._neighbours = neighbours_of(topology)
        self._places = {host.name: EdgePort(host.switch, host.port) for host in topology.hosts}
        self._edge_ports = [*self._places.values(), *topology.spare_ports]
        self._uses: Counter[object] = Counter()
        self._aliases = (f"replica-{number}" for number in itertools.count(1))

        idle = self._idle_switches()
        links = [(min(link.a, link.b), max(link.a, link.b)) for link in topology.links]
        self._idle_links = [link for link in links if idle.intersection(link)]
        self._live_links = [link for link in links if not idle.intersection(link)]
        self._switches = list(topology.switches)
        for ranked in (self._idle_links, self._switches):
            rng.shuffle(ranked)

        stranger_port = self._places[cast.stranger.name]
        ports = (self._places[cast.host.name], stranger_port, *cast.spares)
        self.claims.take(
            Claim(
                exclusive=(cast.home, cast.host.name, cast.stranger.name, *ports),
                shared=(cast.uplink, *(port.switch for port in ports[1:])),
            )
        )

    def _choose_live_link(self) -> tuple[int, int]:
        """Mostly an uplink of a switch that has a host, since these are sure to carry routes."""
        link = self._rng.choice(self._live_links)
        if self._rng.random() < _UPLINK_SHARE:
            edge = self._rng.choice(list(self._places.values())).switch
            uplink = self._rng.choice(self._neighbours[edge])
            link = (min(edge, uplink), max(edge, uplink))
        return link

    def _choose_host(self) -> str:
        return self._rng.choice(self._topology.hosts).name

    def live_link(self) -> Motif | None:
        link = self._choose_live_link()
        claim = Claim(exclusive=(link,), shared=link)
        if self._uses[link] >= self.most_failures or not self.claims.take(claim):
            return None
        self._uses[link] += 1
        near = self._rng.choice(link)
        status = Selector(near, "to-controller", "PORT_STATUS", replica="master")
        barrier = Selector(near, "to-controller", "BARRIER_REPLY")
        to_backup = Selector(sender="master", receiver="backup", contains='"update"')
        failure = Line("link-down", a=link[0], b=link[1])
        return Motif(
            self._meddle(failure, [status, barrier, to_backup, _flow_mod(near)]),
            claim,
            (Line("link-up", a=link[0], b=link[1]),),
            (_UPDATE, status, Selector(type="FLOW_MOD", direction="to-switch")),
        )

    def idle_link(self, after: Selector | None = None) -> Motif | None:
        """No route can use it, so it may flap at any time and as often as it likes."""
        if not self._idle_links:
            return None
        link = self._idle_links[self._hot_index(len(self._idle_links))]
        claim = Claim(exclusive=(link,), shared=link)
        if not self.claims.take(claim):
            return None
        lines = [Line("link-down", a=link[0], b=link[1], after=after)]
        comeback = Line("link-up", a=link[0], b=link[1])
        return Motif(lines, claim, (comeback,), (_UPDATE,))

    def flapping_link(self) -> Motif | None:
        if not (motif := self.idle_link()):
            return None
        ends = motif.lines[0]
        for action in ("link-up", "link-down"):
            motif.lines.append(
                Line(action, a=ends.a, b=ends.b, after=_UPDATE, within_s=AIM_WITHIN_S)
            )
        return motif

    def reboot(self) -> Motif | None:
        switch = self._switches[self._hot_index(len(self._switches))]
        claim = Claim(exclusive=(switch,), shared=tuple(self._neighbours[switch]))
        if not self.claims.take(claim):
            return None
        role = Selector(switch, "to-switch", "ROLE_REQUEST", replica="backup")
        recovery = self._meddle(Line("switch-up", switch=switch), [role])
        features = Selector(switch, "to-controller", "FEATURES_REPLY", replica="master")
        return Motif([Line("switch-down", switch=switch)], claim, tuple(recovery), (features,))

    def channel(self, replica: str = "master") -> Motif | None:
        """Mended at once, since a settle judges nothing while a channel is down."""
        switch = self._switches[self._hot_index(len(self._switches))]
        claim = Claim(exclusive=(switch,), shared=tuple(self._neighbours[switch]))
        if not self.claims.take(claim):
            return None
        alias = next(self._aliases)
        lines = [
            Line("channel-down", switch=switch, replica=replica, alias=alias),
            Line("channel-up", switch=switch, replica=alias),
        ]
        features = Selector(switch, "to-controller", "FEATURES_REPLY")
        return Motif(lines, claim, effects=(features,))

    def backup_channel(self) -> Motif | None:
        return self.channel("backup")

    def move(self) -> Motif | None:
        host = self._choose_host()
        old, new = self._places[host], self._rng.choice(self._edge_ports)
        claim = Claim(exclusive=(host, old, new), shared=(old.switch, new.switch))
        if new in self._places.values() or self._uses[host] >= self.most_moves:
            return None
        if not self.claims.take(claim):
            return None
        self._uses[host] += 1
        self._places[host] = new
        move = Line("host-move", host=host, switch=new.switch, port=new.port)
        lines = self._meddle(move, [_flow_mod(new.switch), _flow_mod(old.switch)])
        return Motif(lines, claim, effects=(_UPDATE, _flow_mod(new.switch)))

    def send(self) -> Motif:
        sender, addressee = self._rng.sample(self._topology.hosts, 2)
        return Motif([Line("host-send", host=sender.name, to=addressee.name)])

    def backup_fault(self) -> Motif | None:
        claim = Claim(exclusive=("replicas",))
        if not self.claims.take(claim):
            return None
        fault, alias = self._rng.choice(_REPLICA_FAULTS), next(self._aliases)
        recovery = Line(RECOVERY_OF[fault], replica=alias)
        return Motif([Line(fault, replica="backup", alias=alias)], claim, (recovery,))

    def failover(self) -> list[Motif]:
        """A whole burst, which ends only once the new leader is serving."""
        fault, alias = self._rng.choice(_REPLICA_FAULTS), next(self._aliases)
        bystander = self.idle_link(after=ELECTED) or self.send()
        return [
            Motif([Line(fault, replica="master", alias=alias)]),
            bystander,
            Motif([Line(RECOVERY_OF[fault], replica=alias, after=_SERVING)]),
        ]

    def _meddle(self, line: Line, messages: list[Selector]) -> list[Line]:
        """Now and then, loses or delays one of the messages that the line will cause."""
        if not self.may_meddle:
            return [line]
        selector, draw = self._rng.choice(messages), self._rng.random()
        if draw < 0.15:
            return [Line("drop", selector=selector), line]
        if draw < 0.3:
            release = Line("release", selector=selector, after=selector, within_s=AIM_WITHIN_S)
            return [Line("hold", selector=selector), line, release]
        return [line]

    def _hot_index(self, count: int) -> int:
        """The first few are drawn far more often than the rest."""
        return int(count * self._rng.random() ** 4)

    def _idle_switches(self) -> set[int]:
        """Switches of the edge tier that no host can plug into."""
        edges = {port.switch for port in self._edge_ports}
        most_uplinks = max(len(self._neighbours[edge]) for edge in edges)
        return {
            switch
            for switch, neighbours in self._neighbours.items()
            if len(neighbours) <= most_uplinks and not edges.intersection([switch, *neighbours])
        }


def _flow_mod(switch: int) -> Selector:
    return Selector(switch, "to-switch", "FLOW_MOD")
