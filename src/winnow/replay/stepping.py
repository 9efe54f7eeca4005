"""A replay that stops before each input, so that a developer can look around.

The controller is never frozen. While the replay is stopped its messages go on flowing, heartbeats
among them, so a stop causes no election. Its timers run on too, and so a bug that needs two inputs
close together may not come: a replay that has stopped is never a miss. An input that races with the
one before it goes in with that one, since a stop between them would be sure to lose the race.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Literal

from msgspec.structs import replace

from winnow.replay.attempt import Attempt
from winnow.replay.driver import Replay, Replayer
from winnow.replay.gate import Gate, Go
from winnow.replay.parts import Parts
from winnow.replay.plan import Plan, Stage
from winnow.testbed.options import Options
from winnow.testbed.policy import Moment
from winnow.testbed.run import Run
from winnow.testbed.strain import Strain
from winnow.trace.events import Trace
from winnow.trace.target import Target

# Go on to the next input, to the end of this burst, or to the end of the run.
Stride = Literal["input", "burst", "end"]


@dataclass(frozen=True)
class Stop:
    run: Run
    upcoming: list[Stage]  # the inputs that go in next, together; none at the end of the run


# Called over and over during a stop, and must not block. None means "not yet".
Guide = Callable[[Stop], Stride | None]


class SteppingReplayer(Replayer):
    def __init__(self, trace: Trace, target: Target | None, guide: Guide) -> None:
        super().__init__(trace, target, Options())
        self._guide = guide

    def _replay_of(self, plan: Plan) -> Replay:
        return _SteppedReplay(plan, self._target.replicas, self._guide)


def stops_of(stages: tuple[Stage, ...]) -> dict[int, list[Stage]]:
    """By the index of the stage before whose waiting each stop comes."""
    stops: dict[int, list[Stage]] = {}
    together: list[Stage] = []
    first = 0
    for index, stage in enumerate(stages):
        if stage.line is None:
            continue
        has_waits = any(each.awaits or each.fence for each in stages[first : index + 1])
        if stage.number is None:
            together = []
        elif together and (has_waits or together[-1].races):
            together.append(stage)
        else:
            together = stops[first] = [stage]
        first = index + 1
    return stops


class _SteppingGate(Gate):
    def __init__(
        self, plan: Plan, parts: Parts, stop: Callable[[list[Stage], bool], Moment]
    ) -> None:
        super().__init__(plan, parts)
        self._stops = stops_of(plan.stages)
        self._stop = stop

    def due(self, moment: Moment) -> Go | None:
        if upcoming := self._stops.pop(self._next_stage, None):
            begins_burst = (
                not self._next_stage or self._plan.stages[self._next_stage - 1].number is None
            )
            # What is said while a quiet network waits must not pass for what the next input awaits.
            self._is_listening &= not begins_burst
            moment = self._stop(upcoming, begins_burst)
        return super().due(moment)


class _SteppedReplay(Replay):
    def __init__(self, plan: Plan, replicas: int, guide: Guide) -> None:
        super().__init__(plan, replicas, partial(_SteppingGate, stop=self._stop_before))
        self._guide = guide
        self._stride: Stride = "input"

    def play(self, run: Run, ample_s: Mapping[int, float]) -> None:
        super().play(run, ample_s)
        self._wait(Stop(run, []))

    def judge(self, attempt: Attempt, strain: Strain) -> Attempt:
        attempt = super().judge(attempt, strain)
        if attempt.outcome != "missed":
            return attempt
        reason = f"it was stopped on the way, which may have changed its timing; {attempt.reason}"
        return replace(attempt, outcome="inconclusive", reason=reason)

    def _stop_before(self, upcoming: list[Stage], begins_burst: bool) -> Moment:
        if self._stride == "input" or (self._stride == "burst" and begins_burst):
            self._wait(Stop(self._run, upcoming))
        return self._run.testbed.moment

    def _wait(self, stop: Stop) -> None:
        testbed = self._run.testbed
        while (stride := self._guide(stop)) is None:
            testbed.recording.begin_step()  # or a long stop would be taken for a flood
            testbed.turn()
            testbed.recording.write_before(testbed.recording.next_position)
        self._stride = stride
