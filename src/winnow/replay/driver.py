"""Replays a trace, or some of its inputs, on a freshly started controller."""

import dataclasses
import os
import time
from collections.abc import Mapping
from contextlib import nullcontext, suppress
from functools import cached_property
from pathlib import Path

import msgspec
from msgspec.structs import replace

from winnow.builds.store import PROVIDED_VARIABLE
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.pattern import is_listed_by_its_road
from winnow.diagnosis.record import Diagnosis
from winnow.diagnosis.road import road_of
from winnow.replay.attempt import (
    ATTEMPT,
    MAX_INPUTS_WITH_HISTORY,
    Attempt,
    Phases,
    Subsequence,
)
from winnow.replay.crash_noise import CrashNoise
from winnow.replay.crash_remarks import CrashRemarks
from winnow.replay.demands import FairnessJudge
from winnow.replay.derive.planner import Planner
from winnow.replay.elsewhere import RecordedMistake
from winnow.replay.judgement import judge_replay
from winnow.replay.plan import PLAN, ReplayPlan, stored_plan, whole_of
from winnow.replay.playing import MOST_INPUTS_OF_A_SHORT_TRACE, ReplayPlayer
from winnow.replay.proposals import history_of
from winnow.replay.recorded_bug import RecordedBug
from winnow.replay.rival import beside_a_busy_loop, on_one_core
from winnow.replay.roles import Roles
from winnow.replay.study import Study, study_of
from winnow.testbed.clock.skipping import REAL_TIME_VARIABLE
from winnow.testbed.declared.commands import collect
from winnow.testbed.errors import ControllerError, SkippedTooSoonError, StartError
from winnow.testbed.failed_inputs import RecordedFailures
from winnow.testbed.gate.gate import Gate
from winnow.testbed.opening import new_header, open_run
from winnow.testbed.options import Options
from winnow.testbed.run import Run
from winnow.testbed.settling.strain import Usage
from winnow.trace.errors import BadInputError
from winnow.trace.events import Header, Input, Settle, Trace
from winnow.trace.outcome import Reason
from winnow.trace.sameness import same_violation
from winnow.trace.scenarios.kinds import need_tracing
from winnow.trace.scenarios.rounds import leaders_in, undoing_of
from winnow.trace.seeds import steering_seed_in, without_steering
from winnow.trace.targets.target import Target
from winnow.trace.violation import Violation

_ONLY_IN_SKIPPED_TIME = "a violation came while time was skipped, and then not (use --real-time)"
_TRIES_WITHOUT_STEERING = 3
_ONLY_UNDER_STEERING = (
    f"a violation came under the trace's steering seed, and in none of {_TRIES_WITHOUT_STEERING} "
    "replays without it"
)


def enough_marker(log: Path) -> Path:
    """Once this file exists, the search's replay that writes `log` begins no further round."""
    return log.with_name(f"{log.name}.enough")


def _with_what_it_shows(attempt: Attempt, sought: Diagnosis | None, played: Trace) -> Attempt:
    """Adds what a farm needs to tell which known bug a short replay has shown, whichever it is."""
    if attempt.outcome == "inconclusive" or not attempt.violation:
        return attempt
    found = sought or diagnose(played)
    road = road_of(played) if found and is_listed_by_its_road(found) else ""
    return replace(attempt, finding=found if attempt.outcome == "missed" else None, road=road)


def _require_a_true_clock(run: Run, plan: ReplayPlan, is_whole: bool) -> None:
    # A neighbour can wait for minutes, so it cannot be made again in real time.
    if plan.is_neighbour:
        run.require_true_clocks()
    elif run.testbed.clock.has_misled:
        raise SkippedTooSoonError
    elif is_whole and run.violation and run.testbed.why_time_shows():
        raise SkippedTooSoonError(run.violation)


def _phases(
    player: ReplayPlayer,
    played_s: float,
    began_s: float,
    planned_s: float,
    stopped_s: float,
    ended_s: float,
) -> Phases:
    """`played_s` is when the replay stopped by the run's own clock, as the player's times are."""
    inputs_s = player.last_input_real_s - player.started_real_s
    ending_s = played_s - player.last_input_real_s
    return Phases(
        plan_s=planned_s - began_s,
        startup_s=stopped_s - planned_s - inputs_s - ending_s,
        inputs_s=inputs_s,
        ending_s=ending_s,
        teardown_s=ended_s - stopped_s,
    )


class Replayer:
    """Replays one trace, as often as is wanted.

    It analyses the recording once and keeps the result, so use the same replayer for every replay
    of a trace.
    """

    _may_trace = True  # to order its timers, the controller must be traced even in real time
    _may_run_twice = True

    def __init__(
        self,
        trace: Trace,
        target: Target | None = None,
        options: Options = Options(),  # noqa: B008 (frozen)
        study: Study | None = None,
    ) -> None:
        """`target` is another build to replay on, in place of the one that the trace carries.

        `study` is the analysis that an earlier replayer made of the same trace and target, if there
        is one to reuse.
        """
        recorded = trace.header.target
        if target and target.replicas != recorded.replicas:
            raise BadInputError(
                f"the trace was recorded with {recorded.replicas} replicas, and the target has "
                f"{target.replicas}; give a target with as many"
            )
        if trace.summary.violation and trace.summary.violation.invariant == "crash":
            options = replace(options, recorded_crash=trace.summary.violation)
        if target and target != recorded:
            # If an input's command fails only on this build, that must not pass for a fix.
            failed = frozenset(trace.summary.failed_inputs)
            failures = RecordedFailures(failed, trace.summary.warnings)
            options = replace(options, may_fail=failures)
            options = replace(options, sought_crash=options.recorded_crash)
        self._trace = trace
        self._target = target or recorded
        self._judges_a_build = self._target is not recorded
        self._must_upgrade = bool(self._target.upgrade_from) and self._judges_a_build
        self._options = options
        self._mistake, self._fairness = RecordedMistake(trace), FairnessJudge(trace)
        self.study = study or study_of(trace, self._target.fingerprints)
        self.planner = Planner(trace, self.study)
        self._bug = RecordedBug(trace, self.planner.fingerprinter, self._mistake.diagnose)
        violation, remarks = trace.summary.violation, None
        if violation and violation.invariant == "crash":
            numbers = self.planner.numbers
            remarks = CrashRemarks(violation, numbers, self._lived_through, self._end_of_the_whole)
            remarks.is_another_build = self._target != recorded
        self.noise = CrashNoise(violation, [it.content for it in recorded.files], remarks)

    def attempt(
        self,
        subsequence: Subsequence | None = None,
        log: Path | None = None,
        real_time: bool = False,
        has_rival: bool = False,
    ) -> Attempt:
        """Runs one replay, writes its trace to `log`, and says whether the violation came back.

        `subsequence` says which parts of the trace to keep. With none, it replays the whole trace.
        If the trace is a minimized result, that is the very plan with which it was certified.

        With `has_rival`, the replay runs on one core, and shares that with a busy loop once the
        controller has started. That shows whether the bug also comes back on a loaded machine.
        """

        def run(inputs: Subsequence | None, path: Path | None) -> Attempt:
            attempt = self._attempt(inputs, path, real_time, has_rival)
            if inputs is None and attempt.outcome == "missed" and self._cannot_see_files:
                traced = self._attempt(None, None, real_time, has_rival, is_traced=True)
                if traced.cause is Reason.LATER_CODE:
                    return traced
            return attempt

        if not self._may_run_twice:
            return run(subsequence, log)
        attempt = self.noise.replay(run, subsequence, log)
        if self._judges_a_build and subsequence is None:
            return self._unless_only_steered(attempt, real_time)
        return attempt

    def _unless_only_steered(self, attempt: Attempt, real_time: bool) -> Attempt:
        """Puts a violation in doubt if it came under a steering seed, and does not without."""
        if not (seen := attempt.violation) or steering_seed_in(self.whole_plan().seeds) is None:
            return attempt
        for _ in range(_TRIES_WITHOUT_STEERING):
            again = self._attempt(None, None, real_time, False, may_steer=False)
            is_alike = again.violation and same_violation(seen, again.violation)
            if is_alike or again.outcome == attempt.outcome == "reproduced":
                return attempt
        doubted = replace(attempt, outcome="inconclusive", violation=None, doubted_violation=seen)
        return replace(doubted, cause=Reason.UNCONFIRMED, reason=_ONLY_UNDER_STEERING)

    @property
    def _cannot_see_files(self) -> bool:
        """Whether the user has had both the recording and its replays run untraced, so that later
        code would go unnoticed.
        """
        is_real_time = self._options.real_time or os.environ.get(REAL_TIME_VARIABLE) == "1"
        was_traced = self._target.unfrozen or (
            self._trace.summary.skipped_s and self._trace.header.flushes_lines  # which came later
        )
        is_recorded_build = self._target == self._trace.header.target
        return is_real_time and self._may_trace and is_recorded_build and not was_traced

    @cached_property
    def _dying_s(self) -> float:
        """How long the recorded crash may have taken: its last two groups of inputs."""
        records = self._trace.records
        last_us = max((it.time_us for it in records if type(it) is Input), default=0)
        settled_us = [it.time_us for it in records if type(it) is Settle and it.time_us <= last_us]
        return self._trace.summary.seconds - min(settled_us[-2:], default=0) / 1e6

    def _lived_through(self, subsequence: Subsequence) -> set[str]:
        survived: set[str] = set()
        self._attempt(subsequence, None, False, False, survived=survived)
        return survived

    def _end_of_the_whole(self) -> Violation | None:
        """Replays all on the recorded build, which this machine may lack if it judges another."""
        if self._target == self._trace.header.target:
            return self._attempt(None, None, False, False).violation
        with suppress(BadInputError, ControllerError):
            options = replace(self._options, may_fail=None, sought_crash=None, evidence=None)
            return Replayer(self._trace, options=options)._end_of_the_whole()
        return None

    def _attempt(
        self,
        subsequence: Subsequence | None,
        log: Path | None,
        real_time: bool,
        has_rival: bool,
        is_traced: bool = False,
        survived: set[str] | None = None,
        may_steer: bool = True,
    ) -> Attempt:
        """Adds to `survived` the name of each line after which the controller has lived on."""
        began_s, usage_before = time.monotonic(), Usage.so_far()
        plan, kept = self._plan_for(subsequence), subsequence or whole_of(self._trace)
        plan = plan if may_steer else replace(plan, seeds=without_steering(plan.seeds))
        options = self._options_for(plan, subsequence is None, real_time, is_traced)
        header = self._header_for(plan, kept)
        undoing = sum(map(len, undoing_of((cue.line for cue in plan.cues), header.topology)))
        unmade = Attempt("inconclusive", kept.identity(), header.run_id)
        unmade = replace(unmade, orderings=plan.orderings, undoing=undoing)

        def leader() -> int | None:
            return run.testbed.network.leading_replica() if plan.habits.has_leader else None

        def leaders() -> Mapping[str, int]:
            return leaders_in(roles.rotation, run.testbed.leaders, self._target)

        roles = Roles(self._target.replicas, leader, leaders)
        gate = Gate(roles.number_of, self._target.check.grace_s)
        planned_s, player = time.monotonic(), None
        try:
            with (
                on_one_core() if has_rival else nullcontext(),
                open_run(header, gate, log, options, plan.habits.quiet_s) as run,
            ):
                player = self._player_for(run, gate, roles, plan)
                if subsequence and log:
                    player.has_had_enough = enough_marker(log).exists
                said = self._play(run, player, has_rival, lingers=survived is not None)
                _require_a_true_clock(run, plan, is_whole=subsequence is None)
                collect(run.testbed)
                stopped_s, played_s = time.monotonic(), run.testbed.poller.real_s
                attempt = self._judged(unmade, run, player, plan, subsequence, real_time)
                if (
                    len(kept.inputs) <= MAX_INPUTS_WITH_HISTORY
                    and attempt.outcome != "inconclusive"
                ):
                    fingerprinter = self.planner.fingerprinter
                    history = history_of(*player.first_round, fingerprinter, plan.habits)
                    attempt = replace(attempt, history=history)
                ended_s = time.monotonic()
                attempt = replace(
                    attempt,
                    seconds=ended_s - began_s,
                    cpu_s=Usage.so_far().since(usage_before).cpu_s,
                    phases=_phases(player, played_s, began_s, planned_s, stopped_s, ended_s),
                    skipped_s=run.testbed.poller.skipped_s,
                )
                encode = msgspec.msgpack.encode
                run.finish(
                    {ATTEMPT: encode(attempt), PLAN: encode(replace(plan, casts=player.casts))}
                )
        except SkippedTooSoonError as error:
            again = self._attempt(subsequence, log, True, has_rival, False, survived, may_steer)
            # It may be a race, which has only stayed away this time.
            is_lost = again.outcome == "missed" and not again.violation and error.violation
            doubted = replace(again, outcome="inconclusive", doubted_violation=error.violation)
            doubted = replace(doubted, cause=Reason.UNCONFIRMED, reason=_ONLY_IN_SKIPPED_TIME)
            return doubted if is_lost else again
        except ControllerError as error:
            seconds = time.monotonic() - began_s
            attempt = replace(unmade, reason=str(error), seconds=seconds, has_run=False)
            seen = player.first_passed if player else None
            if player and not isinstance(error, StartError):
                seen = seen or run.violation
            return replace(attempt, cause=error.reason, doubted_violation=seen)
        if survived is not None and attempt.outcome == "missed":
            survived |= said
        return attempt

    def _options_for(
        self, plan: ReplayPlan, is_whole: bool, real_time: bool, is_traced: bool
    ) -> Options:
        is_steered = steering_seed_in(plan.seeds) is not None
        violation = self._trace.summary.violation
        has_failed_to_start = bool(violation and violation.after_input is None)
        # A whole replay watches for all of `grace`, in case a build only delays the violation.
        options = replace(
            self._options,
            watches_out_grace=is_whole,
            probes=self._trace.summary.follows_probe,
            is_varied=plan.is_neighbour,
            slows_when_overloaded=not (is_whole or plan.is_neighbour or has_failed_to_start),
            orders_timers=self._may_trace
            and (is_steered or need_tracing(it.line for it in plan.cues)),
            # If the recorded build needs the timekeeper's help, another is judged with it too.
            notes_opened_files=is_traced
            or (self._may_trace and bool(self._trace.header.target.unfrozen)),
        )
        # The variations of a result that test a fix can wait for minutes, so they always skip.
        if real_time and not plan.is_neighbour:
            options = replace(options, real_time=True)
        if is_whole and self._target == self._trace.header.target:
            return replace(options, recorded_unix_s=self._trace.header.started_unix_s)
        # A failure of another build is news, so it is confirmed as that of a recording is.
        is_real_time = options.real_time or os.environ.get(REAL_TIME_VARIABLE) == "1"
        if is_whole and self._may_trace and not (is_real_time or PROVIDED_VARIABLE in os.environ):
            options = replace(options, notes_opened_files=True, settles_doubt=True)
        return options

    def _header_for(self, plan: ReplayPlan, kept: Subsequence) -> Header:
        """A replay treats the controller as the release that made its recording did."""
        header = new_header(
            "replay", self._target, self.planner.topology_of(kept), seeds=plan.seeds
        )
        header = replace(header, opening=kept.opening.within(self._trace.header.opening))
        header = replace(header, probes_before_faults=self._trace.header.probes_before_faults)
        header = replace(header, follows_real_frames=self._trace.header.follows_real_frames)
        header = replace(header, flushes_lines=self._trace.header.flushes_lines)
        header = replace(header, sees_children_die=self._trace.header.sees_children_die)
        header = replace(header, sees_servers_fail=self._trace.header.sees_servers_fail)
        header = replace(header, parts_temporary_files=self._trace.header.parts_temporary_files)
        return replace(header, probes_during_faults=self._trace.header.probes_during_faults)

    def _play(self, run: Run, player: ReplayPlayer, has_rival: bool, lingers: bool) -> set[str]:
        """If it `lingers`, it returns the names of the lines that the controller has outlived."""
        run.mark_noise = self.noise.marked
        run.prober.repeats_from = self._trace.summary.probed_before
        player.keeps_records = True
        try:
            player.play_plan(beside_a_busy_loop() if has_rival else nullcontext())
            return player.lived_through(self._dying_s) if lingers else set()
        except StartError:
            if run.testbed.options.is_varied or not run.testbed.clock.has_misled:
                raise
            return set()

    def _judged(
        self,
        unmade: Attempt,
        run: Run,
        player: ReplayPlayer,
        plan: ReplayPlan,
        asked: Subsequence | None,
        real_time: bool,
    ) -> Attempt:
        """Ends the controller, adds the facts that need the recording, and has them judged."""
        run.stop()
        played = Trace(run.header, run.testbed.recording.since(0), run.summary())
        is_same_news = self._bug.has_missed_the_same_news
        if not player.first_passed and (
            alike := self._mistake.shown_elsewhere(played, is_same_news)
        ):
            run.end_with(alike)
            played = replace(played, summary=run.summary())
        facts = dataclasses.replace(player.facts(), must_upgrade=self._must_upgrade)
        diagnosis = diagnose(played) if facts.shows_the_sought else None
        has_the_mishap = unmade.has_recorded_mishap
        if facts.run.violation and (asked or plan.is_neighbour):
            # A variation of a result has the result's own lines, with other waits.
            lines = [cue.line for cue in plan.cues] if asked else []
            excess, is_past = self._fairness.excess_of(played, lines)
            facts = dataclasses.replace(facts, excess=excess, is_excess_past=is_past)
        if asked:
            is_long = len(asked.inputs) > MOST_INPUTS_OF_A_SHORT_TRACE
            facts = dataclasses.replace(facts, needs_every_round=real_time, is_long=is_long)
        if asked and facts.shows_the_sought:
            other_bug, has_the_mishap = self._bug.likeness_of(played, diagnosis, asked.is_forced)
            facts = dataclasses.replace(facts, other_bug=other_bug)
        attempt = judge_replay(replace(unmade, tally=player.tally()), facts)
        if asked and not facts.is_long and not facts.excess:
            attempt = _with_what_it_shows(attempt, diagnosis, played)
        if attempt.outcome != "reproduced":
            return attempt
        attempt = replace(attempt, diagnosis=diagnosis, has_recorded_mishap=has_the_mishap)
        return player.with_its_timing(attempt)

    def whole_plan(self) -> ReplayPlan:
        """The plan for a replay of the whole trace: all its inputs, each with all that it waits
        for.
        """
        return self._plan_for(None)

    def _plan_for(self, subsequence: Subsequence | None) -> ReplayPlan:
        trace = self._trace
        plan = stored_plan(trace) if subsequence is None else None
        if plan:
            # A replay's log may have ended in another violation. To replay the log is to seek that.
            plan = replace(plan, violation=trace.summary.violation or plan.violation)
        return self.planner.plan(subsequence) if subsequence else plan or self.planner.whole_plan()

    def _player_for(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan) -> ReplayPlayer:
        return ReplayPlayer(run, gate, roles, plan)
