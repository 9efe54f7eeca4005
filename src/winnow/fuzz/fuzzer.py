"""Chooses a run's inputs, a burst at a time.

The seed alone fixes the faults and their order. Their timing, and the holds and drops among them,
also depend on what the controller has been seen to do.
"""

import random
from collections.abc import Sequence

from msgspec.structs import replace

from winnow.fuzz.aim import Aimer
from winnow.fuzz.faults import REPLICA_INPUTS, Planner
from winnow.fuzz.reactions import Repertoire
from winnow.trace.events import Record
from winnow.trace.lines import Line
from winnow.trace.target import Target
from winnow.trace.topology import Topology


class Fuzzer:
    def __init__(self, seed: int, topology: Topology, target: Target) -> None:
        self._planner = Planner(random.Random(f"faults {seed}"), topology, target)
        self._repertoire = Repertoire()
        self._aimer = Aimer(random.Random(f"aims {seed}"), target, self._repertoire)
        self._calm_s = target.check.grace_s / 3
        self._now_s = 0.0
        self._calm_from_s = 0.0
        self._last_burst_was_rough = False

    def burst(self, seen: Sequence[Record]) -> list[Line]:
        """The next lines, ending with a settle. `seen` is all that was recorded since the last."""
        self._repertoire.learn(seen)
        if seen:
            self._now_s = seen[-1].time_us / 1e6
        if self._last_burst_was_rough:
            self._calm_from_s = self._now_s + self._calm_s
        plan = self._planner.next_plan()
        self._last_burst_was_rough = plan.has_long_wait or plan.has(*REPLICA_INPUTS)
        lines = self._aimer.lines_for(plan)
        if plan.has("host-move") and self._now_s < self._calm_from_s:
            # A settle cannot see an election timer that is about to fire.
            lines[0] = replace(lines[0], wait_s=round(self._calm_from_s - self._now_s, 3))
        return lines
