"""A replay that stops before each input, so that a developer can look around.

At a stop all clocks stand still, and the processes still answer. So the replay goes on as if it had
never stopped. An input that races with the one before it goes in with that one.

That needs the timekeeper to trace the processes, and a process can have only one tracer. So one may
be *debugged*: it runs untraced, and the whole run is in real time. The others' clocks then wait
whenever a debugger holds it, and run on at a stop, or it would miss their heartbeats. With
`real_time`, nothing is traced and no clock waits.
"""

import dataclasses
import socket
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, closing, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from msgspec import UNSET
from msgspec.structs import replace

from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.judgement import ReplayFacts
from winnow.replay.plan import ReplayPlan
from winnow.replay.playing import ReplayPlayer
from winnow.replay.roles import Roles
from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.player import Cue
from winnow.testbed.options import Options
from winnow.testbed.processes.member import Member
from winnow.testbed.run import Run
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.idleness import is_stopped_by_its_tracer
from winnow.testbed.system.jdwp import JavaDebugPort, jvm_options
from winnow.testbed.system.ports import LOOPBACK
from winnow.trace.events import Trace
from winnow.trace.targets.target import Target

# Go on to the next input, to the end of this burst, or to the end of the run.
Stride = Literal["input", "burst", "end"]


_LOOK_EVERY_S = 0.02
_JVM_OPTIONS = "JAVA_TOOL_OPTIONS"
_MOST_STARTS = 20  # to have the debugged replica win its part


@dataclass(frozen=True)
class Stop:
    run: Run
    upcoming: list[Cue]  # the inputs that go in next, together; none at the end of the run
    do_clocks_wait: bool = False
    java_port: int | None = None  # at which a Java debugger reaches the debugged process


# Called over and over during a stop, and must not block. None means "not yet".
Guide = Callable[[Stop], Stride | None]


class _MiscastError(Exception):
    """The debugged replica has another part than in the trace, such as the master's."""


class SteppingReplayer(Replayer):
    _may_run_twice = False

    def __init__(
        self,
        trace: Trace,
        target: Target | None,
        guide: Guide,
        evidence: Path | None = None,
        *,
        real_time: bool = True,
        debugged: ProcessId | None = None,
    ) -> None:
        self._may_trace = bool(debugged) or not real_time
        options = Options(real_time=real_time or bool(debugged), is_debugged=not self._may_trace)
        self._jvm_port = _free_port() if debugged else 0
        options = replace(options, evidence=evidence, untraced=debugged)
        super().__init__(trace, target, options)
        if options.real_time:  # to check those would need every process traced
            self._target = replace(self._target, unfrozen=UNSET)
        self._guide, self._starts = guide, 0

    def attempt(
        self,
        subsequence: Subsequence | None = None,
        log: Path | None = None,
        real_time: bool = False,
        has_rival: bool = False,
    ) -> Attempt:
        self._starts = 0
        while True:
            self._starts += 1
            with suppress(_MiscastError):
                return super().attempt(subsequence, log, real_time, has_rival)

    def _options_for(
        self, plan: ReplayPlan, is_whole: bool, real_time: bool, is_traced: bool
    ) -> Options:
        options = super()._options_for(plan, is_whole, real_time, is_traced)
        return replace(options, orders_timers=self._may_trace)

    def _player_for(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan) -> ReplayPlayer:
        player = _SteppingPlayer(run, gate, roles, plan, self._guide)
        if debugged := self._options.untraced:
            player.debug(ProcessId(*debugged), self._jvm_port, self._starts < _MOST_STARTS)
        return player


def _free_port() -> int:
    with socket.create_server((LOOPBACK, 0)) as probe:
        return int(probe.getsockname()[1])


def stops_of(cues: Sequence[Cue], is_exact: bool = False) -> dict[int, list[Cue]]:
    """Finds the places where a step-by-step replay may stop for the developer.

    Returns, for the index of each such line of the scenario, the inputs that go in from there.
    Inputs whose timing depends on each other go in as one group, with no stop between them. If it
    `is_exact`, so do those with no wait between them.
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
        elif together and (index in spanned or (is_exact and not cue.line.wait_s)):
            together.append(cue)
        else:
            together = stops[index] = [cue]
    return stops


class _SteppingPlayer(ReplayPlayer):
    def __init__(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan, guide: Guide) -> None:
        super().__init__(run, gate, roles, plan)
        self._guide = guide
        self._stops = stops_of(plan.cues, is_exact=not self._testbed.options.is_debugged)
        self._stride: Stride = "input"
        self._debugged: Member | None = None
        self._java: JavaDebugPort | None = None
        self._needs_its_part = False

    def debug(self, process: ProcessId, jvm_port: int, needs_its_part: bool) -> None:
        testbed = self._testbed
        self._debugged = member = testbed.machines[process.machine].members[process.name]
        self._needs_its_part = needs_its_part and self._plan.repeat == 1
        env = member.own_context.env
        wanted = f"{env.get(_JVM_OPTIONS, '')} {jvm_options(jvm_port)}".lstrip()
        member.own_context = member.own_context._replace(env={**env, _JVM_OPTIONS: wanted})
        self._jvm_address = LOOPBACK, jvm_port
        self._jvm = testbed.wiring.dial(process, jvm_port)
        testbed.before_each_iteration = self._wait_for_the_debugger

    def _is_debugger_holding(self) -> bool:
        pids = self._debugged.pids() if self._debugged else []
        is_suspended = bool(self._java and self._java.suspensions)
        return is_suspended or any(map(is_stopped_by_its_tracer, pids))

    def _wait_for_the_debugger(self) -> None:
        if self._is_debugger_holding():
            with self._testbed.clock.standing_still():
                while self._is_debugger_holding():
                    self._pass_messages()

    def _pass_messages(self) -> None:
        testbed = self._testbed
        testbed.recording.begin_step()  # or a long stop would be taken for a flood
        testbed.poller.serve(testbed.poller.wait(_LOOK_EVERY_S))
        testbed.tend()
        testbed.stir()

    def _require_its_part(self, cue: Cue) -> None:
        """The trace's log and page call replicas by the numbers that they had in that run."""
        if not (self._debugged and self._needs_its_part and cue.number is not None):
            return
        self._needs_its_part, live = False, self._debugged.id.machine
        cast = self._plan.casts.get(cue.number, ())
        if self._roles.number_of(cast.index(live) if live in cast else live) != live:
            raise _MiscastError

    def play_plan(self, meanwhile: AbstractContextManager[None]) -> None:
        super().play_plan(meanwhile)
        self._stop([])

    def facts(self) -> ReplayFacts:
        return dataclasses.replace(super().facts(), was_stopped=True)

    def _wait_for(self, cue: Cue) -> None:
        self._require_its_part(cue)
        index = self._gate.next_line
        if index not in self._stops or cue.number != self._stops[index][0].number:
            super()._wait_for(cue)  # it goes in with the input before it, or it undoes a round
            return
        begins_burst = not index or self._plan.cues[index - 1].number is None
        if self._stride == "input" or (self._stride == "burst" and begins_burst):
            self._stop(self._stops[index])
        super()._wait_for(cue)

    def _stop(self, upcoming: list[Cue]) -> None:
        testbed = self._testbed
        if self._debugged and not self._java and self._jvm.stack.has_listener(self._jvm_address):
            java = JavaDebugPort(testbed.poller, self._jvm)
            self._java = testbed.resources.enter_context(closing(java))
        waits = bool(testbed.clock.tracing) and not (self._debugged or testbed.options.is_debugged)
        stop = Stop(self._run, upcoming, waits, self._java.port if self._java else None)
        with testbed.clock.standing_still() if waits else nullcontext():
            while (stride := self._guide(stop)) is None:
                if waits:
                    self._pass_messages()
                    continue
                testbed.recording.begin_step()
                testbed.run_once()
                testbed.recording.write_before(testbed.recording.next_position)
                self.keeps_records = False
        self._stride = stride
