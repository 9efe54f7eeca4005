"""A replay that stops before each input, so that a developer can look around.

The controller is never frozen. While the replay is stopped its messages go on flowing, heartbeats
among them, so a stop causes no election. Its timers run on too, and so a bug that needs two inputs
close together may not come: if it does not, the replay is only inconclusive. An input that races
with the one before it goes in with that one, since a stop between them would be sure to lose the
race.
"""

import dataclasses
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from msgspec import UNSET
from msgspec.structs import replace

from winnow.replay.driver import Replayer
from winnow.replay.judgement import ReplayFacts
from winnow.replay.plan import ReplayPlan
from winnow.replay.playing import ReplayPlayer
from winnow.replay.roles import Roles
from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.player import Cue
from winnow.testbed.options import Options
from winnow.testbed.run import Run
from winnow.trace.events import Trace
from winnow.trace.targets.target import Target

# Go on to the next input, to the end of this burst, or to the end of the run.
Stride = Literal["input", "burst", "end"]


@dataclass(frozen=True)
class Stop:
    run: Run
    upcoming: list[Cue]  # the inputs that go in next, together; none at the end of the run


# Called over and over during a stop, and must not block. None means "not yet".
Guide = Callable[[Stop], Stride | None]


class SteppingReplayer(Replayer):
    _may_trace = False  # a debugger could not attach, so elections are left to chance
    _may_run_twice = False

    def __init__(
        self, trace: Trace, target: Target | None, guide: Guide, evidence: Path | None = None
    ) -> None:
        options = Options(real_time=True, is_debugged=True, evidence=evidence)
        super().__init__(trace, target, options)
        self._target = replace(self._target, unfrozen=UNSET)  # to check those would need tracing
        self._guide = guide

    def _player_for(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan) -> ReplayPlayer:
        return _SteppingPlayer(run, gate, roles, plan, self._guide)


def stops_of(cues: Sequence[Cue]) -> dict[int, list[Cue]]:
    """Finds the places where a step-by-step replay may stop for the developer.

    Returns, for the index of each such line of the scenario, the inputs that go in from there.
    Inputs whose timing depends on each other go in as one group, with no stop between them.
    """
    spanned: set[int] = set()
    for index, cue in enumerate(cues):
        counts = [each.since for each in cue.line.orderings if each.first or each.then]
        spanned.update(range(index + 1 - max(counts, default=bool(cue.line.after)), index + 1))
    stops: dict[int, list[Cue]] = {}
    together: list[Cue] = []
    for index, cue in enumerate(cues):
        if cue.number is None:
            together = []
        elif together and index in spanned:
            together.append(cue)
        else:
            together = stops[index] = [cue]
    return stops


class _SteppingPlayer(ReplayPlayer):
    def __init__(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan, guide: Guide) -> None:
        super().__init__(run, gate, roles, plan)
        self._guide = guide
        self._stops = stops_of(plan.cues)
        self._stride: Stride = "input"

    def play_plan(self, meanwhile: AbstractContextManager[None]) -> None:
        super().play_plan(meanwhile)
        self._stop(Stop(self._run, []))

    def facts(self) -> ReplayFacts:
        return dataclasses.replace(super().facts(), was_stopped=True)

    def _wait_for(self, cue: Cue) -> None:
        index = self._gate.next_line
        if index not in self._stops or cue.number != self._stops[index][0].number:
            super()._wait_for(cue)  # it goes in with the input before it, or it undoes a round
            return
        begins_burst = not index or self._plan.cues[index - 1].number is None
        if self._stride == "input" or (self._stride == "burst" and begins_burst):
            self._stop(Stop(self._run, self._stops[index]))
        super()._wait_for(cue)

    def _stop(self, stop: Stop) -> None:
        testbed = self._testbed
        while (stride := self._guide(stop)) is None:
            testbed.recording.begin_step()  # or a long stop would be taken for a flood
            testbed.run_once()
            testbed.recording.write_before(testbed.recording.next_position)
        self._stride = stride
        self.keeps_records = False
