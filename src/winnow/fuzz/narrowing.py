"""Limits a fault of a replica, at random, to one process, peer, direction or channel.

    partition replica 0   ->   as it is; or only towards replica 2; or only what its etcd sends; ...

About half of the faults stay whole, since a machine that fails as a whole is the common case. A
target with one process and one port has nothing to choose from, and gets only peers and ways.
"""

import math
import random
from collections.abc import Iterable

from msgspec.structs import replace

from winnow.fuzz.terrain import Spot
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.layout import FIRST_CENTRAL, Layout, machine_count
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.routers import suits_routers
from winnow.trace.targets.target import Target

_FIELD_SHARES = {"process": 0.5, "peer": 0.15, "way": 0.15, "channel": 0.3}
_SWITCH_SHARE = 0.3
_OTHER_MACHINE_SHARE = 0.4
# As parts of `grace`: from a delay that only reorders, to one that makes a timeout fire.
_DELAYS = (1 / 200, 1 / 4)


def narrowed(line: Line, target: Target, switch: int | None, chance: random.Random) -> Line | None:
    """Returns this fault as it is, or limited at random to one process, peer, direction or channel,
    or to `switch`.

    None if the target has nothing that the fault could act on.
    """
    kind, layout = KINDS[line.do], Layout(target)
    line = _with_a_delay(line, target, chance)
    has_peers = machine_count(target) > 1
    has_traffic = has_peers or len(layout.processes) > 1
    may_name_switch = "switch" in kind.optional and switch is not None
    if may_name_switch and (not has_traffic or chance.random() < _SWITCH_SHARE):
        return _with_some(replace(line, switch=switch), {"way": ["out", "in"]}, chance)
    if "peer" in kind.optional and not has_traffic:
        return None

    machine = 0  # all replicas have the same processes
    if target.machines and chance.random() < _OTHER_MACHINE_SHARE:
        machine = chance.randrange(target.replicas, machine_count(target))
        line = replace(line, replica=machine)
    processes = layout.processes_on(machine)
    fair_game = _not_spared(line, processes)
    if not fair_game:
        return None
    # A lone replica has only its own processes to be cut off from.
    must_name_one = len(fair_game) < len(processes) or ("peer" in kind.optional and not has_peers)
    if must_name_one and "process" in kind.optional:
        line = replace(line, process=chance.choice(fair_game))
    ports = [port for process in target.processes for port in process.ports]
    choices: dict[str, list[object]] = {
        "process": [*fair_game] if len(processes) > 1 else [],
        "peer": [*range(machine_count(target))] if has_peers else [],
        "way": ["out", "in"],
        "channel": [*ports],
    }
    return _with_some(line, choices, chance)


def at_a_router(line: Line, target: Target, spot: Spot, chance: random.Random) -> Line | None:
    """The same for a target with routers, where the only peer at hand is the spot's neighbour."""
    layout, machine = Layout(target), spot.switch
    if target.machines and line.replica is not None and chance.random() < _OTHER_MACHINE_SHARE:
        machine = chance.randrange(FIRST_CENTRAL, machine_count(target))
        line = replace(line, replica=machine)
    processes = target.processes if machine is None else layout.processes_on(machine)
    fair_game = _not_spared(line, processes)
    if not (fair_game and suits_routers(line)):
        return None
    if len(fair_game) < len(processes):
        line = replace(line, process=chance.choice(fair_game))
    choices: dict[str, list[object]] = {
        # A port says which process is meant, and a process without one has no messages.
        "process": [*fair_game] if "channel" not in KINDS[line.do].optional else [],
        "peer": [] if spot.neighbour is None else [spot.neighbour],
        "way": ["out", "in"],
        "channel": [port for process in target.processes for port in process.ports],
    }
    return _with_some(_with_a_delay(line, target, chance), choices, chance)


def _not_spared(line: Line, processes: Iterable[ProcessSpec]) -> list[str]:
    kinds = {line.do, KINDS[line.do].variety_of}
    return [each.name for each in processes if kinds.isdisjoint(each.spared)]


def _with_a_delay(line: Line, target: Target, chance: random.Random) -> Line:
    if "delay_s" not in KINDS[line.do].required:
        return line
    least, most = (math.log(share * target.check.grace_s) for share in _DELAYS)
    return replace(line, delay_s=round(math.exp(chance.uniform(least, most)), 4))


def _with_some(line: Line, choices: dict[str, list[object]], chance: random.Random) -> Line:
    drawn = {
        field: chance.choice(values)
        for field, values in choices.items()
        if field in KINDS[line.do].optional and values and chance.random() < _FIELD_SHARES[field]
    }
    return replace(line, **drawn)
