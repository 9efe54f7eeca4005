"""How often each kind of fault is chosen, and how that changes as a run goes on.

Faults hide each other's effects: an election rewrites the routes that a lost message had left
wrong. So a run goes through phases, and each phase leaves some kinds out altogether.
"""

import random
from dataclasses import dataclass

from winnow.trace.errors import BadInputError
from winnow.trace.lines import FAULT_KINDS, Action
from winnow.trace.target import Target
from winnow.trace.topology import Topology

DEFAULT_WEIGHTS: dict[Action, float] = {
    "link-down": 10,
    "switch-down": 4,
    "controller-crash": 1.5,
    "controller-pause": 0.7,
    "partition": 1,
    "channel-down": 2,
    "hold": 7,
    "drop": 3,
    "host-move": 5,
    "host-send": 3,
}

# These are aimed at the messages that another input causes, so they never stand alone.
AIMED_KINDS: tuple[Action, ...] = ("hold", "drop")
REPLICA_FAULTS: tuple[Action, ...] = ("controller-crash", "controller-pause", "partition")

_PHASE_BURSTS = (10, 30)
_KEPT_SHARE = 0.65
# Elections are slow, and hosts can move only between them.
_SHARE_OF_PHASES_WITH_REPLICA_FAULTS = 0.5
_MOST_AIMED_SHARE = 0.7


@dataclass(frozen=True)
class Phase:
    bursts: int
    weights: dict[Action, float]  # of the kinds that stand alone; never empty
    hold_share: float  # of the inputs, how many get a hold aimed at what they cause
    drop_share: float
    mean_faults: float  # in a burst
    flap_share: float  # of the failures, how many are repeated in quick succession


def usable_weights(target: Target, topology: Topology) -> dict[Action, float]:
    """The target's weights over the defaults, less the kinds that cannot apply here."""
    is_possible = {
        "link-down": bool(topology.links),
        "partition": target.replicas > 1,
        "host-move": bool(topology.hosts and _has_empty_port(topology)),
        "host-send": len(topology.hosts) > 1,
    }
    weights = {
        kind: weight
        for kind in FAULT_KINDS
        if (weight := target.fuzz_weights.get(kind, DEFAULT_WEIGHTS[kind])) > 0
        and is_possible.get(kind, True)
    }
    if set(weights) <= set(AIMED_KINDS):
        raise BadInputError(
            "the weights leave no fault that this network can have "
            "(give a weight to a kind other than hold and drop, such as switch-down=1)"
        )
    return weights


def draw_phase(chance: random.Random, weights: dict[Action, float]) -> Phase:
    alone = {kind: weight for kind, weight in weights.items() if kind not in AIMED_KINDS}
    kept: dict[Action, float] = {}
    while not kept:
        has_replica_faults = chance.random() < _SHARE_OF_PHASES_WITH_REPLICA_FAULTS
        for kind, weight in alone.items():
            if kind not in REPLICA_FAULTS:
                scale = _draw_scale(chance)
            else:
                scale = _draw_scale(chance) * has_replica_faults
                scale /= _SHARE_OF_PHASES_WITH_REPLICA_FAULTS
            if scale:
                kept[kind] = weight * scale
    hold_share, drop_share = (
        min(_MOST_AIMED_SHARE, _draw_scale(chance) * weights.get(kind, 0) / sum(alone.values()))
        for kind in AIMED_KINDS
    )
    return Phase(
        bursts=chance.randint(*_PHASE_BURSTS),
        weights=kept,
        hold_share=hold_share,
        drop_share=drop_share,
        mean_faults=chance.choice((1.5, 2.5, 2.5, 4, 6)),
        flap_share=chance.choice((0.02, 0.05, 0.2)),
    )


def _draw_scale(chance: random.Random) -> float:
    return chance.choice((0.5, 1, 3)) if chance.random() < _KEPT_SHARE else 0


def _has_empty_port(topology: Topology) -> bool:
    taken = {(host.switch, host.port) for host in topology.hosts}
    return any((spare.switch, spare.port) not in taken for spare in topology.spare_ports)
