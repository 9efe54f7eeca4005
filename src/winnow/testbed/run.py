"""One run of a controller, from its start to the finished trace. The caller decides which inputs go
in and when: that is a scenario, the fuzzer or a replay.
"""

import errno
import gc
import os
import secrets
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from winnow.builds.layers import Reading
from winnow.builds.records import UnfrozenFiles
from winnow.builds.store import PROVIDED_VARIABLE
from winnow.builds.trees import ProvidedTree
from winnow.builds.working_trees import cut_to_fit, first_change, unfrozen_among
from winnow.diagnosis.diagnose import with_diagnosis
from winnow.testbed import inputs
from winnow.testbed.clock.skipping import REAL_TIME_VARIABLE
from winnow.testbed.declared.inputs import DeclaredInputs
from winnow.testbed.errors import ControllerError, FloodError, SkippedTooSoonError, StartError
from winnow.testbed.failed_inputs import FailedInputs
from winnow.testbed.openflow.control import ControlPort
from winnow.testbed.options import Options
from winnow.testbed.policy import Policy
from winnow.testbed.processes.installs import install, local_supplies
from winnow.testbed.recording import Recording
from winnow.testbed.routers.testbed import RouterTestbed
from winnow.testbed.settling.hangs import find_hang
from winnow.testbed.settling.patience import after_any_loading, after_any_outage, after_any_timeout
from winnow.testbed.settling.settle import (
    LONGEST_IN_GRACES,
    Settled,
    look_for_deadlock,
    obstacle,
    probe_in_mid_run,
    settle,
    start_up,
)
from winnow.testbed.settling.strain import Strain, Usage
from winnow.testbed.system.idleness import count_awake, cpu_waits_s
from winnow.testbed.testbed import Testbed
from winnow.testbed.unheard import UnheardMoves
from winnow.trace import crashes
from winnow.trace.blocks import TraceTooLargeError
from winnow.trace.commands import never_worked
from winnow.trace.errors import InvariantError
from winnow.trace.events import Header, Input, Settle, Summary
from winnow.trace.file import TraceWriter, encode_trace, parse_trace
from winnow.trace.outcome import EXCUSES, Reason, RunOutcome, Trouble
from winnow.trace.output import OUTPUT, pack_output
from winnow.trace.sameness import same_violation, with_followed_first
from winnow.trace.saving import CannotSaveError, save, saving
from winnow.trace.scenarios.kinds import KINDS, undo_of
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.seeds import Seed, with_the_rest_drawn
from winnow.trace.targets.target import AT_ONCE, HITLESS, Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation, fault_made_by

_WARNINGS_IN_AN_ERROR = 5
_CRASHED_WHEN_PROBED = (
    "the crash came after the switches had sent the ECHO_REQUEST that looks for a deadlock, which "
    "is not among the trace's events"
)
_ENDED_UNJUDGED = (
    "the run ended with most replicas down or cut off, or with a channel down or slow, so only "
    "`crash` was judged at its end"
)
_IS_EMPTY = 'the scenario is empty (to judge the start alone, give it the line {"do": "settle"})'
_HEALED_AT_THE_END = (
    "a partition was healed at the end, since a restarted process was not yet ready"
)
_LATER_CODE = (
    "this was not the recorded build: the controller read {}, which has changed since (undo the "
    "change, or test today's code with --target; a trace keeps only `files` and the bundle)"
)
_UNSEEN_CODE = (
    "the violation stayed away, but the controller may have read code that has changed since the "
    "recording, and Winnow cannot see its files: {} (test today's code with --target)"
)
_SHORT_OF_MEMORY = Trouble(
    Reason.OUT_OF_MEMORY, "the kernel had killed some process for lack of memory"
)
_NEVER = 2**31 - 1


class Run:
    def __init__(
        self,
        header: Header,
        testbed: Testbed,
        writer: TraceWriter | None,
        quiet_s: float | None,
        build: ProvidedTree,
    ) -> None:
        self.header = header
        self.testbed = testbed
        self._declared_inputs = DeclaredInputs(testbed)
        self._unheard = UnheardMoves(testbed)
        self._writer = writer
        self._build = build
        self._known_quiet_s = quiet_s
        self._burst: list[Line] = []
        self._master_was_cut_off = False
        self._grace_ends_s = 0.0  # when `grace` ends for the latest inputs
        self._last_burst: list[tuple[int, Line]] = []  # the latest inputs between two settles
        self._makers: dict[tuple[str, str], int] = {}  # see `fault_made_by`
        self.startup_s = 0.0
        self.sought: Violation | None = None  # the violation that a replay is trying to reproduce
        # In a replay, this notes which words of a crash are random.
        self.mark_noise: Callable[[Violation], Violation] = lambda violation: violation
        self.probes_from: int | None = None  # in a replay, the recording's `probed_before`
        self._probed_before: int | None = None
        self._violation: Violation | None = None
        self._earlier: Violation | None = None
        self.violation_seen_s: float | None = None
        self._is_late = False
        self._was_starved = False
        self.obstacle: RunOutcome | None = None  # what first kept the run from being judged
        self._ran_only_old_build = bool(header.target.upgrade_from)
        self._applied: list[int] = []  # the numbers of the inputs
        self._has_upgraded = False
        self._rewired_after = 0  # how many of those had gone in at the network's last change
        # For each invariant, how many inputs had been applied when it was last checked.
        self._checked_after: dict[str, int] = {}
        self._has_seemed_deadlocked = False
        self._hang: str | None = ""  # the latest answer of `find_hang`
        self._failed_inputs = FailedInputs(testbed.options.may_fail)
        self._strain: Strain | None = None
        self._why_time_shows = ""  # known once it has stopped, if it has a violation
        self._usage_before = Usage.so_far()

    @property
    def violation(self) -> Violation | None:
        if self._earlier:
            return self._earlier
        violation = self._violation or self.testbed.crash
        violation = violation and self.mark_noise(violation)
        if violation is None or not self._last_burst:
            return violation
        numbers, lines = zip(*self._last_burst, strict=True)
        switches = {line.switch or (line.selector and line.selector.switch) for line in lines}
        suspects = tuple(sorted(f"switch {switch}" for switch in switches if switch))
        witnesses = tuple(
            replace(self._unheard.marked(each), made_by=self._makers.get((each.kind, each.place)))
            for each in violation.witnesses
        )
        violation = Violation(violation.invariant, witnesses, numbers[-1], numbers[0], suspects)
        return with_followed_first(self.sought, violation) if self.sought else violation

    @property
    def raced_hosts(self) -> set[str]:
        return self._unheard.raced

    @property
    def is_over(self) -> bool:
        return self._violation is not None or self.testbed.crash is not None

    def carry_on(self, past: Violation) -> None:
        """Lets the run go on after a violation, which is then ignored for as long as it lasts."""
        self.testbed.referee.overlook(past)
        self._violation = self.violation_seen_s = None

    def end_with(self, earlier: Violation) -> None:
        """Makes the run report this earlier violation as its outcome, although `carry_on` had let
        it go on past that violation.
        """
        self._earlier = earlier

    @property
    def quiet_s(self) -> float:
        return self._known_quiet_s or self.testbed.quiet.delay_s

    def start(self) -> None:
        self._end_settle(SETTLE, 0, start_up(self.testbed, self._patient_s()))
        self.startup_s = self.testbed.now_s
        self.testbed.health.note_started()
        # The bug of an older trace may need a replica to be killed in the middle of a long sleep.
        is_watched = self.header.probes_before_faults and self.testbed.options.watches_out_grace
        self.testbed.health.watches_between_settles = is_watched
        self.testbed.spin_watch.note_started()

    def begin_burst(self, inputs: Mapping[int, Line]) -> None:
        """Looks for a deadlock now, if one of the coming inputs would clear it or hide it, or if
        the recording did so for an input that then never went in.
        """
        cuts_off = any(KINDS[line.do].cuts_off for line in inputs.values())
        is_repeated = self.probes_from is not None and any(it >= self.probes_from for it in inputs)
        if self.header.probes_before_faults and (is_repeated or cuts_off) and not self.is_over:
            self._probe_before(inputs)
        if cuts_off:
            self.testbed.spin_watch.note_fault()

    def _probe_before(self, inputs: Mapping[int, Line]) -> None:
        if not self._has_seemed_deadlocked:
            faults = [line for line in inputs.values() if KINDS[line.do].cuts_off]
            victims = {line.replica for line in faults if isinstance(line.replica, int)}
            victims = victims if self.header.probes_during_faults else set()
            probed = look_for_deadlock(self.testbed, victims)
            self._was_starved |= probed.was_starved
            self._has_seemed_deadlocked = bool(probed.unjudged)
            # A search's replays wait just as long, but ask only whether the violation comes back.
            if probed.unjudged and self.testbed.options.watches_out_grace:
                self._note_unjudged(probed.unjudged)
        if self.obstacle and self._seeks_a_hang:
            self._seek_a_hang(probe_in_mid_run(self.testbed))
        if self.testbed.health.has_probed and self._probed_before is None:
            self._probed_before = min(inputs)

    @property
    def _seeks_a_hang(self) -> bool:
        """A night passes in spite of some runs with no verdict, if their machine is to blame. So
        before such a run ends, or a fault ends a hang, it finds out whether there is one.
        """
        is_fuzzing = self.header.made_by == "fuzz" and self.testbed.options.watches_out_grace
        return is_fuzzing and self._hang == "" and not self.is_over

    def _seek_a_hang(self, probed: list[ControlPort]) -> None:
        testbed, watch = self.testbed, self.testbed.spin_watch
        self._hang = find_hang(testbed, probed)
        # A replica that was only slow has now caught up, which the watch has yet to see.
        if self._hang == "" and watch.may_have_looped:
            testbed.run_until(lambda: not watch.spinning, testbed.target.check.grace_s)

    def _note_unjudged(self, why: RunOutcome) -> None:
        when = f"after input {self._last_burst[-1][0]}" if self._last_burst else "at the start"
        dated = RunOutcome(why.reason, f"{when}, {why.detail}", is_at_start=not self._last_burst)
        self.obstacle = self.obstacle or dated

    def apply(self, number: int, line: Line) -> None:
        """Applies one input and records it. Its replicas must be given by number."""
        testbed, recording = self.testbed, self.testbed.recording
        master, leaders = testbed.network.leading_replica(), tuple(testbed.leaders.items())
        testbed.poller.tick()
        time_us = testbed.exchange.now_us
        recording.begin_step()
        if not self._burst:
            testbed.supervisor.mark_logs()
        # The record must precede all that the input causes. It is completed once the input is done.
        position = recording.add(Input(time_us, number, line, master, changed=True))
        recording.events += 1
        for port in testbed.control_ports:
            port.forget_what_was_read()
        changed = inputs.act(testbed, line)
        testbed.exchange.send_from_switches(position)
        if changed:
            self._unheard.note_input(line, position)
        testbed.quiet.restart()
        testbed.tend(flushes=False)
        testbed.stir()
        testbed.inputs += 1
        if KINDS[line.do].cuts_off:
            # A replay of this input will probe before it too.
            testbed.health.has_probed, self._probed_before = False, None
        self._last_burst = [*(self._last_burst if self._burst else ()), (number, line)]
        self._burst.append(line)
        self._applied.append(number)
        self._has_upgraded |= line.do == "controller-upgrade"
        if KINDS[line.do].rewires:
            self._rewired_after = len(self._applied)
        self._ran_only_old_build &= line.do != "controller-upgrade"
        if changed and (fault := fault_made_by(line)):
            self._makers[fault] = number
        if changed and KINDS[line.do].cuts_off and line.replica == master:
            cuts_traffic = testbed.wiring.is_in_use(line)
            self._master_was_cut_off |= line.do != "partition" or cuts_traffic
        failed_before = len(testbed.failed_commands)
        inputs.finish(testbed, line)
        self._declared_inputs.finish(line)
        testbed.poller.tick()
        took_us = testbed.exchange.now_us - time_us
        recording.rewrite(position, Input(time_us, number, line, master, changed, took_us, leaders))
        # A command that failed because it crashed the controller has worked, so it does not count.
        if (failures := testbed.failed_commands[failed_before:]) and not testbed.crash:
            self._note_failed(number, line, f"the command of input {number} failed", failures)
        else:
            self._failed_inputs.note_worked(line)

    def _note_failed(self, number: int, line: Line, what: str, warnings: list[str]) -> None:
        if self._failed_inputs.note_failed(number, line, warnings) and not self.obstacle:
            why = ": ".join([f"{what}, so that input never happened", *warnings[:1]])
            self.obstacle = RunOutcome(Reason.INPUT_FAILED, why)

    def settle(self, line: Line, *, is_last: bool = False) -> None:
        """Waits until the network is quiet, and checks the invariants. The last such wait of a run
        is longer than the others, since no later one could catch what it misses.
        """
        testbed = self.testbed
        began_us, grace_s = testbed.exchange.now_us, testbed.target.check.grace_s
        patience_s = LONGEST_IN_GRACES * grace_s + testbed.target.check.warmup_s
        if self._burst or (is_last and line.wait_s):
            self._grace_ends_s = testbed.now_s + grace_s
        is_watched = is_last and testbed.options.watches_out_grace
        probes = is_watched or (is_last and testbed.options.probes)
        if probes:
            patience_s += testbed.health.startup_left_s
        settle_once = partial(
            settle,
            testbed,
            self._patient_s() if is_last else line.quiet_s or self.quiet_s,
            grace_s=grace_s,
            # If an earlier settle had no verdict, the run has none either, so waiting longer gains
            # nothing.
            patience_s=grace_s if self.obstacle else patience_s,
            awaits_warmup=is_last,
            awaits_takeover=self._master_was_cut_off,
            probes=probes,
            least_s=self._grace_ends_s - testbed.now_s if is_watched else 0.0,
            is_hurried=testbed.options.is_varied and bool(line.quiet_s) and not is_last,
        )
        settled = after_any_timeout(testbed, settle_once)
        if testbed.options.watches_out_grace and not self._is_sought(settled.violation):
            settled = after_any_loading(testbed, settled, settle_once)
        settled = after_any_outage(testbed, settled)
        lacks_verdict = settled.unjudged or self.obstacle or testbed.spin_watch.doubt
        if is_last and lacks_verdict and not settled.violation and self._seeks_a_hang:
            self._seek_a_hang(testbed.health.probe_replicas())
        if is_last and not (settled.violation or settled.unjudged or testbed.is_judged()):
            testbed.recording.warn(_ENDED_UNJUDGED)
        if testbed.inputs and testbed.is_judged():
            check = testbed.target.check
            own = (each.name for each in check.declared if testbed.may_judge(each))
            self._checked_after |= dict.fromkeys((*check.invariants, *own), len(self._applied))
        if testbed.inputs and testbed.referee.outages.is_judging:
            self._checked_after[HITLESS] = len(self._applied)
        # After a fault that can set off a timeout or an election, a pause is no batching delay.
        was_plain = not any(KINDS[each.do].upsets for each in self._burst)
        if self._burst and was_plain and not (line.wait_s or line.after):
            testbed.quiet.learn()
        if is_last and not (settled.violation or settled.unjudged or self.obstacle):
            self._heal_for_the_unready()
        if is_last and not settled.violation:
            testbed.referee.judge_last_words()
            settled = Settled(testbed.crash) if testbed.crash else settled
        self._end_settle(line, began_us, settled)

    def _is_sought(self, violation: Violation | None) -> bool:
        return bool(self.sought and violation and same_violation(self.sought, violation))

    def _heal_for_the_unready(self) -> None:
        """Only the end of a partition shows whether that is what a restarted process waits for."""
        cuts = self.testbed.cuts_that_excuse_the_unready()
        for heal in filter(None, (undo_of(replace(cut, alias=None)) for cut in cuts)):
            inputs.act(self.testbed, heal)
        if cuts:
            self.testbed.recording.warn(_HEALED_AT_THE_END)
            self.testbed.await_ready()

    def _patient_s(self) -> float:
        return min(
            max(self.quiet_s, self.testbed.quiet.patient_s), self.testbed.target.check.grace_s / 2
        )

    def _end_settle(self, line: Line, began_us: int, settled: Settled) -> None:
        testbed = self.testbed
        master = testbed.network.leading_replica()
        testbed.recording.add(Settle(testbed.exchange.now_us, line, began_us, master))
        testbed.recording.begin_step()
        if all(each.is_ready for each in testbed.supervisor.members if each.is_wanted):
            testbed.clock.note_started()
        why_unfaithful = testbed.wiring.why_unfaithful() or testbed.why_unfaithful()
        if slip := obstacle(Reason.INPUT_FAILED, why_unfaithful):
            settled = Settled(None, unjudged=slip)
        self._violation, self.violation_seen_s = settled.violation, settled.seen_s
        if settled.violation and not testbed.crash:
            testbed.require_a_fair_network(f'"{settled.violation.invariant}" did not hold')
        self._is_late = settled.is_late
        self._was_starved |= settled.was_starved
        unjudged = (
            settled.unjudged
            or obstacle(Reason.BUSY_SPELL, testbed.spin_watch.doubt)
            or obstacle(Reason.NOT_READY, testbed.health.why_absent)
            or obstacle(Reason.INVARIANT_FAILED, testbed.referee.why_blind)
            or obstacle(Reason.INPUT_FAILED, testbed.workspace.folders.why_old_code_runs)
        )
        if testbed.options.watches_out_grace and not (unjudged or self.obstacle):
            unjudged = obstacle(Reason.HANG, testbed.health.why_deadlock_is_hidden())
        if unjudged and not settled.violation:
            self._note_unjudged(unjudged)
        self._unheard.end_burst()
        self._burst = []
        self._master_was_cut_off = False

    def stop(self) -> Strain:
        """Ends the controller, and returns figures on whether the run had too little CPU to be
        trusted. The controller's CPU time is known only once it has ended.
        """
        if self._strain:
            return self._strain
        stalls, is_disk_full = self.testbed.upsetting_stalls, self.testbed.workspace.is_disk_full()
        with suppress(ControllerError):  # a timekeeper's death has been reported already
            self._why_time_shows = self.testbed.why_time_shows() if self.violation else ""
        self.testbed.stop()
        usage = Usage.so_far().since(self._usage_before)
        if self.testbed.clock.waited_s:
            usage = usage.with_timekeeper(self.testbed.clock.waited_s)
        self.obstacle = self.obstacle or obstacle(Reason.INPUT_FAILED, self._failed_inputs.doubt)
        self._require_the_recorded_files()
        self._strain = Strain(usage, stalls, self._was_starved, is_disk_full)
        return self._strain

    def doubt(self, *, was_odd: bool) -> Trouble | None:
        """Ends the controller, and says how the machine may have caused its violation."""
        trouble = self.stop().doubt(was_odd=was_odd)
        is_a_neighbour = self.testbed.options.is_varied  # a search confirms its other hits itself
        if self._why_time_shows and (self.header.made_by != "replay" or is_a_neighbour):
            trouble = Trouble(
                Reason.SKIPPED_TIME, f"time was skipped though {self._why_time_shows}"
            )
        return _SHORT_OF_MEMORY if self.testbed.crashed_short_of_memory else trouble

    def _explained(self, seen: RunOutcome) -> RunOutcome:
        """Finds the cause of an obstacle, now that the whole run is known. Only other programs that
        took the cores make the run lost, and they explain no endless loop and no deadlock.
        """
        strain = self.stop()
        if self._hang:
            proof = f", and then {self._hang}" if strain.trouble else ""
            return replace(seen, reason=Reason.HANG, detail=seen.detail + proof)
        may_be_starved = seen.reason in (Reason.SHORT_OF_CPU, Reason.BUSY_SPELL)
        if may_be_starved and self.testbed.spin_watch.may_have_looped:
            seen = seen if strain.trouble else replace(seen, reason=Reason.HANG)
        elif may_be_starved and strain.is_by_others:
            seen = replace(seen, reason=Reason.OVERLOADED)
        return replace(seen, trouble=strain.trouble)

    def was_checked_after(self, invariant: str, last_input: int | None) -> bool:
        """Whether an invariant was checked once all the inputs up to this number had gone in."""
        if invariant in AT_ONCE or last_input is None:
            return True
        due = (at + 1 for at, number in enumerate(self._applied) if number <= last_input)
        return self._checked_after.get(invariant, 0) >= max(due, default=0)

    def _idle_invariants(self) -> tuple[str, ...]:
        """Names the invariants that judged nothing, or only the network before its first input."""
        testbed, check = self.testbed, self.testbed.target.check
        if self.violation or not testbed.inputs:
            return testbed.referee.idle_invariants
        judged = {*AT_ONCE, *self._checked_after} - {*testbed.referee.idle_invariants}
        return tuple(name for name in check.names if name not in judged)

    def require_a_test(self, *, needs_input: bool) -> None:
        """Takes the verdict from a run that has ended, if a part of it could not have failed.

        An invariant that needs more replicas than a scenario leaves does not apply, which is in
        order as long as another one has judged the inputs.
        """
        testbed = self.testbed
        if self.violation or self.obstacle:
            return
        lacks = [
            f'the invariant "{name}" judged nothing' for name in testbed.referee.idle_invariants
        ]
        settled = [name for name in testbed.target.check.names if name not in AT_ONCE]
        if settled and {*settled} <= {*self._idle_invariants()}:
            lacks.append(f'the invariant "{settled[0]}" judged nothing: {_ENDED_UNJUDGED}')
        # `hitless` excuses the very paths that a change has touched.
        judges = [name for name in settled if name != HITLESS] or [HITLESS]
        judged_after = max(self._checked_after.get(name, 0) for name in judges)
        if settled and judged_after < self._rewired_after and self.header.made_by != "fuzz":
            lacks.append(f"the network's last change was not judged: {_ENDED_UNJUDGED}")
        if self._ran_only_old_build:
            lacks.append("the new build never ran, since no `controller-upgrade` went in")
        if self._has_upgraded and not testbed.target.upgrade_from:
            lacks.append("`controller-upgrade` was only a restart, for lack of `--upgrade-from`")
        if self.header.made_by == "fuzz":
            lacks += (f'"{name}" never ran as the new build' for name in testbed.never_upgraded())
        if needs_input and not testbed.inputs:
            is_fuzzing = self.header.made_by == "fuzz"
            lacks.insert(0, "the run ended before its first input" if is_fuzzing else _IS_EMPTY)
        self.obstacle = obstacle(Reason.INPUT_FAILED, "; ".join(never_worked(testbed.commands)))
        self.obstacle = self.obstacle or obstacle(Reason.NOTHING_JUDGED, next(iter(lacks), ""))

    def summary(self) -> Summary:
        testbed = self.testbed
        follows_probe = testbed.health.has_probed and not self._earlier and bool(self.violation)
        if follows_probe and testbed.crash:
            testbed.recording.warn(_CRASHED_WHEN_PROBED)
        outage_s = testbed.referee.outages.longest_s
        return Summary(
            events=testbed.events,
            inputs=testbed.inputs,
            seconds=testbed.poller.tick(),
            startup_s=self.startup_s,
            quiet_s=self.quiet_s,
            violation=self.violation,
            obstacle=self.obstacle,
            late_violation_s=self.violation_seen_s if self._is_late else None,
            failed_inputs=tuple(self._failed_inputs.numbers),
            warnings=testbed.warnings,
            skipped_s=testbed.poller.skipped_s,
            why_real_time=testbed.clock.obstacle,
            log_tails=tuple(machine.log_tail for machine in testbed.machines),
            idle_invariants=self._idle_invariants(),
            crash_rules=crashes.RULES,
            ran_only_old_build=self._ran_only_old_build,
            longest_outage_s=outage_s and round(outage_s, 2),
            commands=tuple(testbed.commands.items()),
            follows_probe=follows_probe,
            probed_before=self._probed_before if follows_probe else None,
            frozen_s=(self._strain.stalls if self._strain else testbed.upsetting_stalls).frozen_s,
        )

    def finish(
        self,
        attachments: dict[str, bytes] | None = None,
        on_verdict: Callable[[Summary], None] = lambda _summary: None,
    ) -> Summary:
        """Completes the trace. `on_verdict` gets the summary first, in case that fails."""
        if self._recorded_files:
            self.stop()
        summary, recording = self.summary(), self.testbed.recording
        recording.write_all()
        if violation := summary.violation:
            summary = replace(summary, trouble=self.doubt(was_odd=violation.after_input is None))
        if summary.obstacle:
            summary = replace(summary, obstacle=self._explained(summary.obstacle))
        if summary.violation or summary.obstacle:
            self.require_undamaged_build()
        summary = self._with_unfrozen_files(summary)
        on_verdict(summary)
        self._complete_trace(summary, attachments or {})
        return summary

    def _with_unfrozen_files(self, summary: Summary) -> Summary:
        """Notes what a failing recording has read outside its build. Its replays are then traced
        even in real time, as they must also be if the timekeeper has helped this run.
        """
        is_first = self.testbed.options.notes_opened_files and not self.header.target.unfrozen
        read = self._unfrozen_files() if is_first and summary.violation else None
        if read and (read.hashes or self.testbed.clock.has_helped):
            return replace(summary, unfrozen=cut_to_fit(read))
        return summary

    def _unfrozen_files(self) -> UnfrozenFiles:
        return unfrozen_among(self.testbed.clock.opened_files(), self.testbed.workspace.folder)

    @property
    def _recorded_files(self) -> UnfrozenFiles | None:
        """A recording that was not traced has noted no file, so only its time is known."""
        unix_s = self.testbed.options.recorded_unix_s
        return self.header.target.unfrozen or (UnfrozenFiles(unix_s, {}, {}) if unix_s else None)

    def _require_the_recorded_files(self) -> None:
        """Keeps a run that has ended from passing, if it has met later code outside its build."""
        recorded = self._recorded_files
        opened = self.testbed.clock.opened_files() if recorded else {}
        why = ""
        if changed := recorded and first_change(recorded, opened, self.testbed.workspace.folder):
            self.testbed.recording.warn(why := _LATER_CODE.format(changed))
        elif recorded and not (opened or self.header.target.unfrozen):
            # A worker has no working tree. Elsewhere, only a traced run can show that none is read.
            is_blind = (
                self.testbed.options.notes_opened_files and PROVIDED_VARIABLE not in os.environ
            )
            why = _UNSEEN_CODE.format(self.testbed.clock.obstacle) if is_blind else ""
        if why and not (self.violation or self.obstacle):
            self.obstacle = RunOutcome(Reason.LATER_CODE, why)

    def needs_real_time(self, *, has_failed: bool = False) -> bool:
        """Whether the run proves nothing, and a run in real time would."""
        has_failed = has_failed or self.violation is not None
        return self.testbed.clock.has_misled or bool(has_failed and self.testbed.why_time_shows())

    def require_true_clocks(self, advice: str = "") -> None:
        """Takes the verdict from a run in which skipped time may have caused or hidden a bug."""
        if not self.testbed.clock.has_misled:
            return
        why = f"time had been skipped, and {self.testbed.clock.obstacle}{advice}"
        if self.violation:
            failure = f'"{self.violation.invariant}" did not hold, but {why}'
            raise ControllerError(failure, Reason.UNCONFIRMED)
        self.obstacle = self.obstacle or RunOutcome(Reason.NOTHING_JUDGED, why)

    def require_undamaged_build(self) -> None:
        """Loses the run if this machine had damaged its copy of the build."""
        self.stop()
        reading: Reading = "if-due" if self.header.made_by == "replay" else "urgent"
        was_private = self.testbed.workspace.view.is_private
        if damage := self._build.damage(local_supplies(), reading, was_private=was_private):
            raise ControllerError(f"the run does not count: {damage}", Reason.TESTBED_FAILED)

    def summary_after(self, error: RunOutcome) -> Summary:
        """Sums up a run that an error has ended, with any violation that it had seen."""
        # An exit while the controller starts is a failed start, and no crash.
        if self.violation is None or (error.is_at_start and error.reason not in EXCUSES):
            return replace(self.summary(), violation=None, obstacle=error)
        summary = replace(self.summary(), trouble=Trouble(error.reason, error.detail))
        return self._with_unfrozen_files(summary)

    def finish_early(self, summary: Summary) -> bool:
        """Completes the trace of a run that an error has ended, and returns whether it could."""
        self.testbed.recording.write_all()
        has_writer = self._writer is not None
        try:
            self._complete_trace(summary, {})
        except (OSError, TraceTooLargeError):
            return False
        return has_writer

    def _complete_trace(self, summary: Summary, attachments: dict[str, bytes]) -> None:
        recording = self.testbed.recording
        writer, self._writer = self._writer, None  # after a failed write, the file is of no use
        if recording.loss:
            raise recording.loss
        if writer:
            writer.finish(summary, {OUTPUT: pack_output(recording.output), **attachments})


def new_header(
    made_by: Literal["record", "fuzz", "replay"],
    target: Target,
    topology: Topology,
    seed: int | None = None,
    seeds: tuple[Seed, ...] = (),
) -> Header:
    """Makes the trace header for a new run.

    The controller's random seeds, such as PYTHONHASHSEED, are drawn here for each replica, except
    those that are given in `seeds`.
    """
    seeds = with_the_rest_drawn(seeds, target.drawn_seeds, target.replicas, secrets.SystemRandom())
    return Header(secrets.token_hex(16), made_by, time.time(), target, topology, seed, seeds)


@contextmanager
def open_run(
    header: Header,
    policy: Policy,
    out: Path | None,
    options: Options,
    quiet_s: float | None = None,
) -> Iterator[Run]:
    """Sets a run up, and ends all its processes afterwards. The trace appears at `out` only once it
    is complete. `quiet_s` is how long the controller must be idle before its work counts as done.
    If it is None, that time is measured during the run.
    """
    build = install(header.target)
    with _with_enough_descriptors(), ExitStack() as resources:
        writer = resources.enter_context(_writing(out, header)) if out else None
        recording, options = Recording(writer), replace(options, seeds=header.seeds)
        options = replace(options, follows_real_frames=header.follows_real_frames)
        options = replace(options, flushes_lines=header.flushes_lines)
        options = replace(options, notes_opened_files=_notes_opened_files(header, options))
        kind = RouterTestbed if header.target.routers else Testbed
        testbed = kind(header.target, header.topology, options, policy, recording, resources)
        # This comes after the testbed is built, so that earlier runs can still be collected then.
        resources.enter_context(_without_full_collections())
        run = Run(header, testbed, writer, quiet_s, build)
        try:
            yield run
        except (InvariantError, ControllerError) as error:
            ending: BaseException = _ended_by(error, run)
        except (Exception, KeyboardInterrupt) as error:
            is_abandoned = header.made_by == "replay" or isinstance(error, SkippedTooSoonError)
            has_failed = testbed.health.has_started and not is_abandoned and run.violation
            if not (has_failed and run.finish_early(run.summary())):
                raise
            ending = error
        else:
            return
    raise ending  # only now, since the trace is put in its place as `resources` are closed


def _ended_by(error: InvariantError | ControllerError, run: Run) -> ControllerError:
    """Explains an error, and completes the trace if that is wanted, as it always is of a recording
    that has seen a violation. Without a trace to put in its place, the error is raised at once.
    """
    explained = _explained_error(run, error)
    try:
        if explained.reason.ending != "lost":
            run.require_undamaged_build()
    except ControllerError as damage:
        explained = damage
    explained.is_at_start = not run.testbed.health.has_started
    if run.header.made_by != "replay":
        summary = explained.summary = run.summary_after(explained.outcome)
        is_wanted = run.testbed.options.keeps_unfinished or summary.violation is not None
        explained.has_trace = is_wanted and run.finish_early(summary)
    if not explained.has_trace:
        raise explained from error
    return explained


def _notes_opened_files(header: Header, options: Options) -> bool:
    """A recording in real time does not, since that is the way to run what cannot be traced."""
    is_real_time = options.real_time or os.environ.get(REAL_TIME_VARIABLE) == "1"
    is_traced = options.orders_timers or not is_real_time
    is_asked = options.notes_opened_files or bool(header.target.unfrozen)
    return is_asked or (is_traced and (header.made_by != "replay" or options.recorded_unix_s > 0))


def _slept_through_its_start(testbed: Testbed) -> bool:
    """Whether a controller that is late wants no core now, and has not waited long for one."""
    pids = [pid for machine in testbed.machines for pid in machine.pids()]
    waited_s = sum(cpu_waits_s(pids).values())
    return bool(pids) and not count_awake(pids) and waited_s < testbed.target.check.startup_s / 2


def _explained_error(run: Run, error: InvariantError | ControllerError) -> ControllerError:
    testbed = run.testbed
    if isinstance(error, InvariantError):
        # It may have tripped over the very mistake that it looks for. So the run must not just be
        # made again, until one passes. But a machine that lacks a program fails so at every start.
        kind = ControllerError if testbed.health.has_started else StartError
        return kind(str(error), Reason.INVARIANT_FAILED)
    if isinstance(error, FloodError):
        logs = (f"The end of replica {it.number}'s log:\n{it.log_tail}" for it in testbed.machines)
        return FloodError("\n".join([str(error), *logs]))
    if not isinstance(error, StartError):
        return ControllerError(str(error), error.reason)
    # The cause is often a wrong framing or a failed TLS handshake, which only Winnow's own warnings
    # show.
    warnings = [*testbed.warnings[:_WARNINGS_IN_AN_ERROR]]
    # A busy machine explains a slow start, but only a stall or a full disk an exit.
    was_asleep = not error.has_exited and _slept_through_its_start(testbed)
    strain = run.stop()
    trouble = strain.doubt(was_odd=False) if error.has_exited else strain.trouble
    if taken := next(filter(None, map(testbed.taken_port_of, testbed.supervisor.members)), None):
        trouble = Trouble(Reason.PORT_TAKEN, f"another program has taken the port {taken}")
    warnings += [trouble.detail] if trouble else []
    text = "\n".join([*(f"Warning: {each}" for each in warnings), str(error)])
    if trouble is None or (was_asleep and trouble.reason is Reason.OVERLOADED):
        return StartError(text, error.reason, trouble)
    return StartError(text, trouble.reason, trouble)


@contextmanager
def _with_enough_descriptors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.EMFILE, errno.ENFILE):
            raise
        why = "this run needs more open files than Winnow may have (raise `ulimit -Hn`)"
        raise ControllerError(why, Reason.TESTBED_FAILED) from error


@contextmanager
def _without_full_collections() -> Iterator[None]:
    """Switches Python's full garbage collections off. With the tables of 400 switches, one takes a
    tenth of a second, and the controller's heartbeats would wait that long.
    """
    young, middle, old = gc.get_threshold()
    gc.set_threshold(young, middle, _NEVER)
    try:
        yield
    finally:
        gc.set_threshold(young, middle, old)


@contextmanager
def _writing(out: Path, header: Header) -> Iterator[TraceWriter]:
    is_replay = header.made_by == "replay"  # whoever keeps its log saves that in its own place
    with saving(out, is_scratch=is_replay) as stream:
        writer = TraceWriter(stream, header)
        yield writer
    if writer.has_violation and not is_replay and out.is_file():
        with suppress(CannotSaveError):  # the trace is safe, and can do without its diagnosis
            save(out, _diagnosed(out.read_bytes()))


def _diagnosed(recording: bytes) -> bytes:
    """Returns a failing trace with a first guess at the controller's mistake attached, and with
    its unfrozen files in its target, from where they reach every replay and result.

    That guess only saves a farm some work. So if making it raises an error, the trace is returned
    as it was, and is not lost.
    """
    try:
        trace = parse_trace(recording)
        if trace.summary.unfrozen:
            target = replace(trace.header.target, unfrozen=trace.summary.unfrozen)
            trace = replace(trace, header=replace(trace.header, target=target))
        return encode_trace(with_diagnosis(trace))
    except Exception:
        traceback.print_exc()
        return recording
