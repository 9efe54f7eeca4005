"""The planted bugs, and the smallest cause of each. targets/kestrel/README.md explains them."""

import itertools
import random
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from bench.corpus.cast import Cast, choose_cast
from winnow.trace.scenarios.lines import SETTLE, Action, Line, Selector
from winnow.trace.topologies.topology import EdgePort, Host, Topology

ELECTED = Selector(state="leader")


class Step(NamedTuple):
    """Inputs of a cause that belong in one burst."""

    lines: list[Line]
    # How far through the trace it comes. None: soon after the step before, as a timer is running.
    at: float | None


class Cause(NamedTuple):
    subject: str  # what the controller's note will name
    steps: list[Step]


class PlantedBug(NamedTuple):
    name: str
    invariant: str
    minimum_inputs: int
    make_cause: Callable[[Cast], Cause]
    is_race: bool = False
    is_flaky: bool = False
    timer_s: float = 0.0  # how long after the last input the symptom may take to appear

    def cause(self, cast: Cast) -> Cause:
        """With the ids cause-1, cause-2, ... on its lines."""
        subject, steps = self.make_cause(cast)
        numbers = itertools.count(1)
        labelled = [
            Step([replace(line, id=f"cause-{next(numbers)}") for line in step.lines], step.at)
            for step in steps
        ]
        return Cause(subject, labelled)


def _uplink(action: Action, cast: Cast, after: Selector | None = None) -> Line:
    return Line(action, a=cast.home, b=cast.uplink, after=after)


def move(host: Host, place: EdgePort | Host, after: Selector | None = None) -> Line:
    return Line("host-move", host=host.name, switch=place.switch, port=place.port, after=after)


def update_of(key: str) -> Selector:
    return Selector(sender="master", contains=f'"{key}"')


def _takeover_gap(cast: Cast) -> Cause:
    race = [Line("controller-crash", replica="master"), _uplink("link-down", cast, ELECTED)]
    return Cause(cast.link_name, [Step(race, 1.0)])


def _lost_update(cast: Cast) -> Cause:
    in_flight = update_of(f"link/{cast.link_name}")
    race = [_uplink("link-up", cast), _uplink("link-down", cast, in_flight)]
    return Cause(cast.link_name, [Step([_uplink("link-down", cast)], 0.6), Step(race, 1.0)])


def _half_handshake(cast: Cast) -> Cause:
    features = Selector(cast.home, "to-controller", "FEATURES_REPLY", replica="master")
    race = [Line("switch-up", switch=cast.home), _uplink("link-down", cast, features)]
    reboot = Line("switch-down", switch=cast.home)
    return Cause(cast.link_name, [Step([reboot], 0.9), Step(race, 1.0)])


def _stuck_handover(cast: Cast) -> Cause:
    away = cast.spares[0]
    installing = Selector(away.switch, "to-switch", "FLOW_MOD")
    race = [move(cast.host, away), move(cast.host, cast.host, installing)]
    return Cause(cast.host.name, [Step(race, 1.0)])


def _leaked_grant(cast: Cast) -> Cause:
    first, second = cast.spares[:2]
    in_flight = update_of(f"grant/{first.switch}:{first.port}")
    race = [move(cast.host, first), move(cast.host, second, in_flight)]
    return Cause(cast.stranger.name, [Step(race, 0.0), Step([move(cast.stranger, first)], 1.0)])


def _assumed_master(cast: Cast) -> Cause:
    claim = Selector(cast.home, "to-switch", "ROLE_REQUEST", replica="master")
    comeback = [Line("drop", selector=claim), Line("switch-up", switch=cast.home)]
    reboot = Line("switch-down", switch=cast.home)
    return Cause(str(cast.home), [Step([reboot], 0.9), Step(comeback, 1.0)])


def _damping_expiry(cast: Cast) -> Cause:
    down, up = [_uplink("link-down", cast)], [_uplink("link-up", cast)]
    steps = [Step(down, 0.5), Step(up, 1.0), Step(down, None), Step(up, None), Step(down, None)]
    return Cause(cast.link_name, steps)


def _stale_retirement(cast: Cast) -> Cause:
    failure, escape = Line("switch-down", switch=cast.home), move(cast.host, cast.spares[0])
    return Cause(cast.host.name, [Step([failure], 1.0), Step([escape], None)])


def _tenth_move(cast: Cast) -> Cause:
    steps = [Step([move(cast.host, cast.spares[count % 3])], count / 10) for count in range(1, 11)]
    return Cause(cast.host.name, steps)


def _rollback_order(cast: Cast) -> Cause:
    lines = [
        Line("partition", replica="master", alias="old"),
        move(cast.host, cast.spares[0]),
        Line("heal", replica="old", after=ELECTED),
    ]
    return Cause(cast.host.name, [Step(lines, 1.0)])


BUGS = {
    bug.name: bug
    for bug in (
        PlantedBug("takeover-gap", "blackhole", 2, _takeover_gap, is_race=True),
        PlantedBug("lost-update", "blackhole", 3, _lost_update, is_race=True),
        PlantedBug("half-handshake", "crash", 3, _half_handshake, is_race=True),
        PlantedBug("stuck-handover", "loop", 2, _stuck_handover, is_race=True),
        PlantedBug("leaked-grant", "isolation", 3, _leaked_grant, is_race=True),
        PlantedBug("assumed-master", "one-master", 3, _assumed_master),
        PlantedBug("damping-expiry", "blackhole", 5, _damping_expiry, timer_s=1.2),
        PlantedBug("stale-retirement", "blackhole", 2, _stale_retirement, timer_s=2.2),
        PlantedBug("tenth-move", "blackhole", 10, _tenth_move),
        PlantedBug("rollback-order", "crash", 3, _rollback_order, is_flaky=True),
    )
}


def trigger(bug: str, topology: Topology, seed: int = 0) -> list[Line]:
    """The bare cause as a scenario, at places that the seed chooses."""
    planted = BUGS[bug]
    steps = planted.cause(choose_cast(topology, random.Random(seed))).steps
    lines = [line for step in steps for line in (*step.lines, SETTLE)]
    return [*lines[:-1], Line("settle", wait_s=planted.timer_s)]
