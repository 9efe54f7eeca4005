"""Adds the rarer varieties of fault to a plan that has been drawn without them. No I/O.

A switch that reorders its flow-mods, or a disk that is full, does no harm until something else
happens. So such a fault goes in just before one of the plan's own steps, and at that step's place:

    link-down at spot 2, controller-crash   ->   switch-reorder at spot 2, link-down at spot 2, ...

They are drawn from a random stream of their own, so that they leave the mix of the others alone.
"""

import random

from winnow.fuzz.drawing import TRAP_KINDS
from winnow.fuzz.sketch import Sketch, SketchStep
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Action


class Varieties:
    def __init__(self, seed: int, weights: dict[Action, float]) -> None:
        self._chance = random.Random(f"varieties {seed}")
        common = {kind: weight for kind, weight in weights.items() if not KINDS[kind].variety_of}
        # The kinds that plans are drawn from. They are the varieties too, if there are no others.
        self.plain_weights = weights if set(common) <= set(TRAP_KINDS) else common
        total = sum(weight for kind, weight in weights.items() if kind not in TRAP_KINDS)
        rare = (kind for kind in weights if kind not in self.plain_weights)
        self.shares = {kind: weights[kind] / total for kind in rare}

    def added_to(self, sketch: Sketch) -> Sketch:
        chance, steps = self._chance, []
        for step in sketch:
            for kind, share in self.shares.items():
                if chance.random() < share:
                    steps.append(SketchStep(kind, step.spot, step.role, chance.getrandbits(16)))
            steps.append(step)
        return steps
