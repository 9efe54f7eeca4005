"""Replays a trace, or a subsequence of it, on a fresh controller."""

import time
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace

from winnow.replay.attempt import ATTEMPT, MAX_LISTED_ORDERINGS, Attempt, Phases, Subsequence
from winnow.replay.departures import explain_miss
from winnow.replay.endings import ample_waits_s, shortened
from winnow.replay.gate import Gate, Go
from winnow.replay.parts import Parts
from winnow.replay.plan import PLAN, Ending, Plan
from winnow.replay.planner import Planner
from winnow.replay.slowing import slowed
from winnow.replay.study import UNSETTLING, Study, study_of
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.testbed.run import Run, new_header, open_run
from winnow.testbed.settling import is_violated
from winnow.testbed.strain import Strain, Usage
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.lines import SETTLE, Line
from winnow.trace.sameness import same_violation
from winnow.trace.target import Target
from winnow.trace.topology import Topology


def stored_plan(trace: Trace) -> Plan | None:
    """The plan that a result was certified with."""
    if PLAN not in trace.attachments:
        return None
    try:
        return msgspec.msgpack.decode(trace.attachments[PLAN], type=Plan)
    except msgspec.DecodeError as error:
        raise BadInputError(f"the plan in this trace is damaged: {error}") from error


class Replayer:
    """Keep one for as long as the same trace is replayed: it remembers what it has learned."""

    def __init__(
        self,
        trace: Trace,
        target: Target | None = None,
        options: Options = Options(),  # noqa: B008 (frozen)
        study: Study | None = None,
    ) -> None:
        """`study` is that of an earlier replayer of the same trace and target."""
        recorded = trace.header.target
        if target and target.replicas != recorded.replicas:
            raise BadInputError(
                f"the trace was recorded with {recorded.replicas} replicas, and the target has "
                f"{target.replicas}; give a target with as many"
            )
        if target and target != recorded:
            # A build that has lost the script which an input runs would miss every time.
            options = replace(options, may_fail=frozenset(trace.summary.failed_inputs))
        self._trace = trace
        self._target = target or recorded
        self._options = options
        self.study = study or study_of(trace, self._target.fingerprints)
        self.planner = Planner(trace, self.study)

    def attempt(
        self,
        subsequence: Subsequence | None = None,
        log: Path | None = None,
        ample_s: Mapping[int, float] | None = None,
    ) -> Attempt:
        """With no subsequence, replays all of the trace; a result, just as it was certified.

        `ample_s` comes from an earlier hit, and shortens the wait for timers at the end.
        """
        began_s, usage_before = time.monotonic(), Usage.so_far()
        plan = stored_plan(self._trace) if subsequence is None else None
        keeps_plan = plan is not None or bool(subsequence and subsequence.orderings is not None)
        subsequence = subsequence or Subsequence(self.planner.numbers)
        topology = self._topology(subsequence)
        plan = plan or self.planner.plan(subsequence, topology)
        if (ratio := self._trace.header.target.speed / self._target.speed) > 1:
            plan = slowed(plan, self._trace, ratio)
        header = new_header("replay", self._target, topology)
        is_listed = len(plan.ordering_ids) <= MAX_LISTED_ORDERINGS
        attempt = Attempt(
            "inconclusive",
            subsequence.identity(),
            header.run_id,
            orderings=len(plan.ordering_ids) + plan.gaps,
            ordering_ids=plan.ordering_ids if is_listed else None,
        )
        replay = self._replay_of(plan)
        planned_s = time.monotonic()
        try:
            with open_run(header, replay.gate, log, self._options, plan.quiet_s) as run:
                replay.play(run, ample_s or {})
                stopped_s, played_s = time.monotonic(), run.testbed.poller.tick()
                strain = run.stop()
                attempt = replay.judge(attempt, strain)
                ended_s = time.monotonic()
                inputs_s = replay.last_input_s - run.startup_s
                ending_s = played_s - replay.last_input_s
                phases = Phases(
                    plan_s=planned_s - began_s,
                    startup_s=stopped_s - planned_s - inputs_s - ending_s,
                    inputs_s=inputs_s,
                    ending_s=ending_s,
                    teardown_s=ended_s - stopped_s,
                )
                cpu_s = Usage.so_far().since(usage_before).cpu_s
                attempt = replace(attempt, seconds=ended_s - began_s, cpu_s=cpu_s, phases=phases)
                attempt = replace(attempt, was_starved=strain.is_by_others)
                attachments = {ATTEMPT: msgspec.msgpack.encode(attempt)}
                if keeps_plan:
                    attachments[PLAN] = msgspec.msgpack.encode(plan)
                run.finish(attachments)
        except ControllerError as error:
            seconds = time.monotonic() - began_s
            return replace(attempt, reason=str(error), seconds=seconds, has_run=False)
        return attempt

    def _replay_of(self, plan: Plan) -> "Replay":
        return Replay(plan, self._target.replicas)

    def _topology(self, subsequence: Subsequence) -> Topology:
        topology = self._trace.header.topology
        if subsequence.switches is None:
            return topology
        return topology.restricted_to(frozenset(subsequence.switches))


class Replay:
    """One attempt: puts in what the gate lets go, and judges the outcome."""

    def __init__(
        self, plan: Plan, replicas: int, make_gate: Callable[[Plan, Parts], Gate] = Gate
    ) -> None:
        self._plan = plan
        self._run: Run
        self._parts = Parts(replicas, self._master)
        self.gate = make_gate(plan, self._parts)
        self._input_times_s: dict[int, float] = {}
        self._disturbed_s: float | None = None
        self._last_master: int | None = None
        self._drift = ""

    @property
    def last_input_s(self) -> float:
        return max(self._input_times_s.values(), default=self._run.startup_s)

    def _master(self) -> int | None:
        return self._run.testbed.network.leading_replica()

    def play(self, run: Run, ample_s: Mapping[int, float]) -> None:
        self._run = run
        run.sought = self._plan.violation
        testbed, gate = run.testbed, self.gate
        run.start()
        self._last_master = self._master()
        if self._plan.home_master is not None:
            self._parts.fix(self._plan.home_master)
        while not (run.is_over or gate.is_finished):
            go = gate.due(testbed.moment)
            if go is None:
                testbed.turn(gate.wake_at_s - testbed.now_s)
            else:
                self._put_in(go)
                gate.went()
                testbed.poller.tick()
        if not run.is_over:
            self._linger(shortened(self._plan.ending, ample_s))

    def _put_in(self, go: Go) -> None:
        run, testbed = self._run, self._run.testbed
        testbed.tend()  # what the gate has just freed came before this line
        self._watch_master(go.line)
        if go.number is None:
            run.settle(go.line)
            testbed.recording.write_before(testbed.recording.next_position)
            return
        run.apply(go.number, go.line)
        self._input_times_s[go.number] = testbed.now_s

    def _watch_master(self, line: Line) -> None:
        testbed, master = self._run.testbed, self._master()
        is_calm = self._disturbed_s is None
        if is_calm and master != self._last_master and self._plan.has_steady_master:
            self._drift = self._drift or f"the master changed at {testbed.now_s:.1f} s, unprovoked"
        self._last_master = master
        if line.do in UNSETTLING:
            self._disturbed_s = testbed.now_s
        elif self._disturbed_s and testbed.now_s - self._disturbed_s > testbed.target.check.grace_s:
            self._disturbed_s = None if testbed.is_whole() else self._disturbed_s

    def _linger(self, ending: Ending) -> None:
        """Gives timers the time that they had in the recording, unless the violation comes."""
        run, testbed = self._run, self._run.testbed
        until_s = max(
            [self.last_input_s + ending.after_last_input_s]
            + [
                self._input_times_s[number] + seconds
                for number, seconds in ending.after_inputs_s.items()
                if number in self._input_times_s
            ]
        )
        is_last = False
        while not (run.is_over or is_last):
            began_s = testbed.now_s
            is_last = not testbed.turn_until(lambda: is_violated(testbed), until_s - began_s)
            is_last |= testbed.now_s >= until_s
            if not testbed.crash:
                waited_s = round(testbed.now_s - began_s, 3)
                run.settle(replace(SETTLE, wait_s=waited_s), is_last=is_last)

    def judge(self, attempt: Attempt, strain: Strain) -> Attempt:
        recorded, seen = self._plan.violation, self._run.violation
        binding_ids = None if attempt.ordering_ids is None else self.gate.binding_ids
        attempt = replace(attempt, violation=seen, tally=self.gate.tally, binding_ids=binding_ids)
        is_unprovoked = seen is not None and seen.after_input is None
        if doubt := strain.doubt(was_odd=bool(self._drift) or is_unprovoked):
            return replace(attempt, violation=None, reason=doubt)
        if recorded and seen and same_violation(recorded, seen):
            return replace(attempt, outcome="reproduced", ample_waits_s=self._ample_waits_s())
        doubt = strain.shortage or self._drift
        if is_unprovoked:
            doubt = "an invariant was violated before any input"
        if doubt:
            return replace(attempt, reason=doubt)
        return replace(attempt, outcome="missed", reason=explain_miss(self.gate, seen))

    def _ample_waits_s(self) -> dict[int, float]:
        seen_s = self._run.violation_seen_s
        if seen_s is None:
            return {}
        took_s = {number: seen_s - at_s for number, at_s in self._input_times_s.items()}
        return ample_waits_s(self._plan.ending, took_s, self._run.testbed.target.check.grace_s)
