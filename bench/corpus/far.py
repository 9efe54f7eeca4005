"""Kestrel's bugs again, with causes that lie far apart among noise that touches the same things.

In most of them the harm is done early, at a switch that has no host yet, and shows only when a host
moves there at the very end. Meanwhile the noise moves that host and its peers, and fails the other
links of that switch. They were written without sight of the search, and need 100 switches or more.
"""

import itertools
import random
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from bench.corpus import blind
from bench.corpus.cast import Cast, neighbours_of
from bench.corpus.catalogue import move, update_of
from bench.corpus.claims import Claim, Claims
from bench.corpus.motifs import Motifs
from winnow.trace.scenarios.lines import Action, Line, Selector
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import EdgePort, Host, Topology

Burst = list[Line]
_CLOSE_SHARE = 0.3  # of the noise's moves, and of its failures of links that routes can use


class Stage(NamedTuple):
    cast: Cast
    vacant: EdgePort  # a spare port of a switch that has no host
    uplink: int  # a neighbour of that switch
    lodger: Host  # a third host

    @property
    def link(self) -> tuple[int, int]:
        return min(self.vacant.switch, self.uplink), max(self.vacant.switch, self.uplink)

    def uplink_goes(self, action: Action, after: Selector | None = None) -> Line:
        return Line(action, a=self.link[0], b=self.link[1], after=after)


class Plot(NamedTuple):
    parts: list[list[Burst]]  # the bursts of one part follow each other closely
    # What the noise leaves alone from the first part on. It never uses the stage's ports or link.
    spared: Claim
    # A new leader would mend the harm, so no failover comes after the part with this index.
    calm_from: int | None = None
    kept: Claim = Claim()  # what the noise leaves alone throughout
    mends: tuple[Line, ...] = ()  # each follows a part, and does not belong to the cause
    patch: Callable[[Target], Target] | None = None  # puts a bug into the correct build

    def labelled(self) -> list[list[Burst]]:
        ids = (f"cause-{number}" for number in itertools.count(1))
        return [
            [[replace(line, id=next(ids)) for line in burst] for burst in part]
            for part in self.parts
        ]


def _leaked_grant(stage: Stage) -> Plot:
    """The lodger frees a port, the host passes through it, and a stranger inherits its grant."""
    cast, port = stage.cast, stage.lodger
    in_flight = update_of(f"grant/{port.switch}:{port.port}")
    race = [move(cast.host, port), move(cast.host, cast.spares[1], in_flight)]
    parts = [[[move(port, cast.spares[0])]], [race], [[move(cast.stranger, port)]]]
    return Plot(parts, Claim())


def _lost_update(stage: Stage) -> Plot:
    in_flight = update_of(f"link/{stage.link[0]}-{stage.link[1]}")
    race = [stage.uplink_goes("link-up"), stage.uplink_goes("link-down", in_flight)]
    parts = [[[stage.uplink_goes("link-down")]], [race], [[move(stage.cast.host, stage.vacant)]]]
    return Plot(parts, Claim(shared=stage.link), calm_from=1)


def _damping_expiry(stage: Stage) -> Plot:
    down, up = [stage.uplink_goes("link-down")], [stage.uplink_goes("link-up")]
    parts = [[down], [up, down, up, down], [[move(stage.cast.host, stage.vacant)]]]
    return Plot(parts, Claim(shared=stage.link), calm_from=1)


def _assumed_master(stage: Stage) -> Plot:
    switch = stage.vacant.switch
    claim = Selector(switch, "to-switch", "ROLE_REQUEST", replica="master")
    down, up = Line("switch-down", switch=switch), Line("switch-up", switch=switch)
    parts = [[[down]], [[Line("drop", selector=claim), up]]]
    return Plot(parts, Claim(exclusive=(switch,)), calm_from=0)


def _tenth_move(stage: Stage) -> Plot:
    host, spares = stage.cast.host, stage.cast.spares
    return Plot([[[move(host, spares[count % 3])]] for count in range(10)], Claim())


PLOTS: dict[str, Callable[[Stage], Plot]] = {
    "leaked-grant": _leaked_grant,
    "lost-update": _lost_update,
    "damping-expiry": _damping_expiry,
    "assumed-master": _assumed_master,
    "tenth-move": _tenth_move,
}


def blind_plot(stage: Stage, topology: Topology, rng: random.Random) -> Plot:
    """Of the bug in blind.py. The last link to fail is an uplink of the lodger, who stays put."""
    home = stage.lodger.switch
    while True:
        salt = rng.getrandbits(32)
        buckets = blind.crowded_buckets(topology, salt)
        ours = [links for links in buckets if sum(home in link for link in links) == 1]
        if ours:
            break
    *others, last = sorted(ours[0], key=lambda link: home in link)
    links = [*rng.sample(others, blind.ROOM), last]
    kept = {*ours[0], *(link for bucket in buckets for link in bucket[blind.ROOM :])} - {stage.link}
    return Plot(
        [[[Line("link-down", a=a, b=b)]] for a, b in links],
        Claim(),
        kept=Claim(tuple(kept), tuple(end for link in (*kept, stage.link) for end in link)),
        mends=tuple(Line("link-up", a=a, b=b) for a, b in links[:-1]),
        patch=partial(blind.with_the_bug, topology=topology, salt=salt),
    )


def choose_stage(topology: Topology, cast: Cast, rng: random.Random) -> Stage:
    taken = {place.switch for place in topology.hosts} | {spare.switch for spare in cast.spares}
    vacant = rng.choice([spare for spare in topology.spare_ports if spare.switch not in taken])
    others = [host for host in topology.hosts if host not in (cast.host, cast.stranger)]
    return Stage(
        cast, vacant, rng.choice(neighbours_of(topology)[vacant.switch]), rng.choice(others)
    )


def spread(parts: int, rng: random.Random) -> Iterator[float]:
    """How far through the trace each part comes: the last at its end, the others anywhere in
    equal stretches before that."""
    for part in range(parts - 1):
        yield 0.9 * (part + rng.uniform(0.15, 0.85)) / (parts - 1)
    yield 1.0


class CloseMotifs(Motifs):
    """Noise that prefers the stage's hosts and switches. Only the plot's own bug may be on."""

    def __init__(self, topology: Topology, stage: Stage, bug: str, rng: random.Random) -> None:
        super().__init__(topology, stage.cast, rng)
        cast = stage.cast
        hosts = {cast.host.name, cast.stranger.name}
        hosts |= {host.name for host in topology.hosts if host.tenant == cast.host.tenant}
        fixed = {stage.lodger.name}
        if bug == "tenth-move":
            fixed.add(cast.host.name)
        else:
            self.most_moves = 40
        if bug != "damping-expiry":
            self.most_failures = 8
        # The host is drawn as often as all the others together.
        self._close_hosts = sorted(hosts - fixed)
        self._close_hosts += sorted({cast.host.name} - fixed) * len(self._close_hosts)
        self._close_switches = [stage.uplink, stage.vacant.switch, stage.vacant.switch]
        self._close_switches += [host.switch for host in (stage.lodger, cast.host, cast.stranger)]
        self._close_switches += [spare.switch for spare in cast.spares]
        ports = (stage.vacant, self._places[stage.lodger.name], *cast.spares)
        self.claims = Claims()
        self.claims.take(Claim(exclusive=(stage.link, *fixed, *ports)))

    def follow(self, cause: Burst) -> None:
        for line in cause:
            if line.host and line.switch and line.port:
                self._places[line.host] = EdgePort(line.switch, line.port)

    def _choose_live_link(self) -> tuple[int, int]:
        if self._rng.random() > _CLOSE_SHARE:
            return super()._choose_live_link()
        near = self._rng.choice(self._close_switches)
        far = self._rng.choice(self._neighbours[near])
        return min(near, far), max(near, far)

    def _choose_host(self) -> str:
        if self._rng.random() > _CLOSE_SHARE:
            return super()._choose_host()
        return self._rng.choice(self._close_hosts)
