"""Makes a fault concrete, once the fuzzer has chosen its kind: which link, host or command.

A kind whose fields are a switch, a link, an edge port or a replica needs nothing here. Any other
needs a function in DRAWERS.

All else that the fuzzer needs to know of a kind (its weight, its recovery, whether it costs a
replica or must end before the network is judged) it reads from trace/scenarios/kinds.py.
"""

import dataclasses
import random
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from winnow.fuzz.narrowing import at_a_router, narrowed
from winnow.fuzz.terrain import Scene, Spot, Terrain
from winnow.trace.errors import BadInputError
from winnow.trace.scenarios.fairness import fair_faults, weight_of
from winnow.trace.scenarios.kinds import FAULT_KINDS, KINDS
from winnow.trace.scenarios.lines import Action, Line, ReplicaName, Way
from winnow.trace.targets.declaration_checks import machines_for
from winnow.trace.targets.declarations import ON_A_REPLICA
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import EdgePort, Topology

# These are aimed at the messages that another input causes, so they never stand alone.
TRAP_KINDS: tuple[Action, ...] = ("hold", "drop")


@dataclasses.dataclass(frozen=True)
class Setting:
    """The kind of one fault, the place and replica chosen for it, and the state of the network."""

    do: Action
    spot: Spot
    replica: ReplicaName
    variant: random.Random  # makes the same choices each time that this step is repeated
    target: Target
    terrain: Terrain
    scene: Scene
    free_ports: Callable[[], list[EdgePort]]  # where a host's announcement is sure to be heard

    @property
    def machine(self) -> ReplicaName | None:
        """The replica, or else the router at the fault's place."""
        return self.spot.switch if self.target.routers else self.replica


def _by_its_row(setting: Setting) -> Line | None:
    """Builds the input for a fault that needs only a link, a switch, an edge port or a replica.

    The table of kinds (KINDS) says which of those it needs, and they are taken from the place and
    the replica that the fuzzer has chosen. Returns None if that place lacks one.
    """
    kind, (switch, neighbour, host) = KINDS[setting.do], setting.spot
    at_hand: dict[str, Any] = {"switch": switch, "replica": setting.machine, "delay_s": 0.0}
    if switch is not None and neighbour is not None:
        at_hand |= {"a": min(switch, neighbour), "b": max(switch, neighbour)}
    if host is not None and "port" in kind.required:
        place = setting.terrain.pick_port(host, setting.variant)
        at_hand |= {"switch": place.switch, "port": place.port}
    if any(at_hand.get(name) is None for name in kind.required):
        return None
    line = Line(setting.do, **{name: at_hand[name] for name in kind.required})
    if line.a is not None and line.b is not None:
        ports = setting.terrain.ports_between(line.a, line.b)
        line = replace(line, a_port=setting.variant.choice([None, *ports])) if ports[1:] else line
        if "percent" in kind.optional:
            line = replace(line, percent=setting.variant.choice((20, None, 80)))
        ways: tuple[Way | None, ...] = (None, None, "out", "in")
        return replace(line, way=setting.variant.choice(ways)) if "way" in kind.optional else line
    if setting.target.routers and kind.optional:
        return at_a_router(line, setting.target, setting.spot, setting.variant)
    return narrowed(line, setting.target, switch, setting.variant) if kind.optional else line


def _move_link(setting: Setting) -> Line | None:
    line = _by_its_row(dataclasses.replace(setting, do="link-down"))
    free = [port for port in setting.free_ports() if line and port.switch != line.a]
    if line is None or not free:
        return None
    place = setting.variant.choice(free)
    return replace(line, do=setting.do, switch=place.switch, port=place.port)


def _fill_disk(setting: Setting) -> Line | None:
    """A full disk also keeps lines out of the log files that Winnow reads, so a target that has
    any must ask for this fault.
    """
    target = setting.target
    has_logs = target.logs or any(each.logs for each in target.processes)
    return None if has_logs and setting.do not in target.fuzz_weights else _by_its_row(setting)


def _jump_clock(setting: Setting) -> Line | None:
    """A controller whose timers go by the time of day must still have most of its `grace`."""
    by_s = setting.target.check.grace_s / 4 * 0.04 ** setting.variant.random()
    by_s = round(setting.variant.choice((by_s, -by_s)), 4)
    return Line(setting.do, replica=setting.machine, by_s=by_s)


def _upgrade(setting: Setting) -> Line | None:
    return _by_its_row(setting) if setting.target.upgrade_from else None


def _move(setting: Setting) -> Line | None:
    host, free, terrain = setting.spot.host, setting.free_ports(), setting.terrain
    if host is None or host in terrain.bonded or not free:
        return None
    back = [port for port in free if port == terrain.former_places.get(host)]
    in_scene = [port for port in free if port.switch in setting.scene.switches]
    place = terrain.chance.choice(setting.variant.choice((back, in_scene, free, free)) or free)
    return Line(setting.do, host=host, switch=place.switch, port=place.port)


def _send(setting: Setting) -> Line | None:
    host = setting.spot.host
    addressee = setting.terrain.pick_fellow(host)
    return Line(setting.do, host=host, to=addressee) if host and addressee else None


def _command(setting: Setting) -> Line | None:
    commands = setting.target.fuzz_commands
    if not commands:
        return None
    return Line(setting.do, replica=setting.machine, command=setting.variant.choice(commands))


def _declared(setting: Setting) -> Line | None:
    """Draws one of the inputs that the target file declares, with values for its arguments."""
    target, variant, spot = setting.target, setting.variant, setting.spot
    inputs = [each for each in target.inputs if each.action == setting.do and each.weight]
    if not inputs:
        return None
    (declared,) = variant.choices(inputs, [each.weight for each in inputs])
    machines = machines_for(declared.on, target)
    at_hand: dict[str, Any] = {
        "switch": spot.switch,
        "host": spot.host,
        "to": setting.terrain.pick_fellow(spot.host),
        "replica": setting.machine if declared.on == ON_A_REPLICA else variant.choice(machines),
    }
    fields = {name: at_hand[name] for name in declared.fields}
    if None in fields.values():
        return None
    drawn = [(name, str(variant.choice(values))) for name, values in declared.arguments.items()]
    return Line(setting.do, name=declared.name, arguments=tuple(sorted(drawn)) or None, **fields)


# Each gives None if the fault cannot be had just there, or not with this target.
DRAWERS: dict[Action, Callable[[Setting], Line | None]] = {
    **{kind: _by_its_row for kind in FAULT_KINDS if kind not in TRAP_KINDS},
    "controller-upgrade": _upgrade,
    "link-move": _move_link,
    "disk-full": _fill_disk,
    "clock-jump": _jump_clock,
    "host-move": _move,
    "host-send": _send,
    "run": _command,
    "apply": _declared,
    "invoke": _declared,
}


def usable_weights(target: Target, topology: Topology) -> dict[Action, float]:
    """Returns the kinds of fault that this controller and this topology allow, each with a weight
    that says how often the fuzzer picks it.
    """
    chance = random.Random(0)
    terrain = Terrain(chance, topology, lambda *_: ())
    free = [port for port in terrain.edge_ports if port not in set(terrain.places.values())]
    scenes = [Scene(terrain) for _ in range(20)]  # some have no host, or no link

    def can_be_had(kind: Action) -> bool:
        settings = (
            Setting(kind, scene.spot(0), 0, chance, target, terrain, scene, lambda: free)
            for scene in scenes
        )
        drawn = filter(None, map(DRAWERS[kind], settings)) if kind in DRAWERS else ()
        return kind in TRAP_KINDS or any(map(fair_faults(target).allows, drawn))

    weights = {
        kind: weight
        for kind in FAULT_KINDS
        if (weight := weight_of(kind, target)) > 0 and can_be_had(kind)
    }
    if set(weights) <= set(TRAP_KINDS):
        raise BadInputError(
            "the weights leave no fault that this network can have "
            "(give a weight to a kind other than hold and drop, such as switch-down=1)"
        )
    return weights
