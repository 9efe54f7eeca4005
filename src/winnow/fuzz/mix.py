"""How often each kind of fault is chosen, and how that changes as a run goes on.

Faults hide each other's effects: an election rewrites the routes that a lost message had left
wrong. So a run goes through phases, and most phases have only two or three kinds.
"""

import math
import random
from dataclasses import dataclass

from winnow.trace.errors import BadInputError
from winnow.trace.kinds import FAULT_KINDS
from winnow.trace.lines import Action
from winnow.trace.target import Target
from winnow.trace.topology import Topology

DEFAULT_WEIGHTS: dict[Action, float] = {
    "link-down": 10,
    "switch-down": 4,
    "controller-crash": 2,
    "controller-pause": 1,
    "partition": 2,
    "channel-down": 3,
    "hold": 12,
    "drop": 6,
    "host-move": 6,
    "host-send": 2,
    "run": 2,
}

# These are aimed at the messages that another input causes, so they never stand alone.
AIMED_KINDS: tuple[Action, ...] = ("hold", "drop")
REPLICA_FAULTS: tuple[Action, ...] = ("controller-crash", "controller-pause", "partition")

_PHASE_BURSTS = (5, 15)
_KINDS_IN_PHASE = (1, 2, 2, 2, 3, 3, 4, 8)
_SCALES_OF_AIMED_KINDS = (0, 0.5, 1, 2.5)


@dataclass(frozen=True)
class Phase:
    bursts: int
    weights: dict[Action, float]  # of the kinds that stand alone; never empty
    mean_holds: float  # aimed at what one input causes
    mean_drops: float
    mean_faults: float  # in a burst
    flap_share: float  # of the failures, how many are repeated in quick succession


def usable_weights(target: Target, topology: Topology) -> dict[Action, float]:
    """The target's weights over the defaults, less the kinds that cannot apply here."""
    is_possible = {
        "link-down": bool(topology.links),
        "partition": target.replicas > 1,
        "host-move": bool(topology.hosts and _has_empty_port(topology)),
        "host-send": len(topology.hosts) > 1,
        "run": bool(target.fuzz_commands),
    }
    weights = {
        kind: weight
        for kind in FAULT_KINDS
        if kind in DEFAULT_WEIGHTS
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
    # Each kind draws a time at a rate of its weight, and the earliest few are kept.
    in_order = sorted(alone, key=lambda kind: chance.expovariate(alone[kind]))
    kept = in_order[: chance.choice(_KINDS_IN_PHASE)]
    mean_holds, mean_drops = (
        chance.choice(_SCALES_OF_AIMED_KINDS) * weights.get(kind, 0) / sum(alone.values())
        for kind in AIMED_KINDS
    )
    return Phase(
        bursts=chance.randint(*_PHASE_BURSTS),
        # The weights have already had a say in which kinds are kept.
        weights={kind: math.sqrt(alone[kind]) for kind in kept},
        mean_holds=mean_holds,
        mean_drops=mean_drops,
        mean_faults=chance.choice((1.5, 2.5, 2.5, 4, 6)),
        flap_share=chance.choice((0.02, 0.05, 0.2)),
    )


def _has_empty_port(topology: Topology) -> bool:
    taken = {(host.switch, host.port) for host in topology.hosts}
    return any((spare.switch, spare.port) not in taken for spare in topology.spare_ports)
