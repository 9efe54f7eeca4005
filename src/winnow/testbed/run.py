"""One run of a controller, from its start to the finished trace. The caller decides which inputs go
in and when: that is a scenario, the fuzzer or a replay. A run only notes facts, and judgement.py
says what they prove.
"""

from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from winnow.builds.layers import Reading
from winnow.builds.trees import ProvidedTree
from winnow.testbed import inputs
from winnow.testbed.declared.inputs import DeclaredInputs
from winnow.testbed.errors import ControllerError
from winnow.testbed.failed_inputs import FailedInputs
from winnow.testbed.judgement import Facts, judge
from winnow.testbed.outside_files import shared_files, unfrozen_files, why_later_code
from winnow.testbed.probing import Prober
from winnow.testbed.processes.installs import local_supplies
from winnow.testbed.settling.patience import (
    after_any_loading,
    after_any_outage,
    after_any_timeout,
    after_any_unfair_check,
)
from winnow.testbed.settling.settle import (
    LONGEST_IN_GRACES,
    Settled,
    obstacle,
    probe_in_mid_run,
    settle,
    start_up,
)
from winnow.testbed.settling.strain import Strain, Usage
from winnow.testbed.testbed import Testbed
from winnow.testbed.unheard import UnheardMoves
from winnow.testbed.verdict.coverage import ENDED_UNJUDGED, RunCoverage
from winnow.trace import crashes
from winnow.trace.abridging import ABRIDGED
from winnow.trace.blocks import TraceTooLargeError
from winnow.trace.commands import never_worked
from winnow.trace.events import Header, Input, Settle, Summary
from winnow.trace.file import TraceWriter
from winnow.trace.outcome import EXCUSES, Reason, RunOutcome, Trouble
from winnow.trace.output import OUTPUT, pack_output
from winnow.trace.sameness import same_violation, with_followed_first
from winnow.trace.scenarios.kinds import KINDS, undo_of
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.targets.target import HITLESS
from winnow.trace.violation import Violation, fault_made_by

_CRASHED_WHEN_PROBED = (
    "the crash came after the switches had sent the ECHO_REQUEST that looks for a deadlock, which "
    "is not among the trace's events"
)
_HEALED_AT_THE_END = (
    "a partition was healed at the end, since a restarted process was not yet ready"
)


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
        self.prober = Prober(testbed, header)
        self.coverage = RunCoverage(header.target, is_fuzzing=header.made_by == "fuzz")
        self._violation: Violation | None = None
        self._earlier: Violation | None = None
        self.violation_seen_s: float | None = None
        self._is_late = False
        self._was_starved = False
        self.obstacle: RunOutcome | None = None  # what first kept the run from being judged
        self.unplayed: tuple[Line, ...] | None = None  # see Summary
        self._failed_inputs = FailedInputs(testbed.options.may_fail)
        self._strain: Strain | None = None
        self._why_time_shows = ""  # known once it has stopped, if it has a violation
        self._later_code = ""  # known once it has stopped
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
        testbed, quiet_s = self.testbed, self._patient_s()
        limit_s = testbed.target.check.startup_s
        again = partial(settle, testbed, quiet_s, grace_s=limit_s, patience_s=limit_s)
        settled = after_any_unfair_check(testbed, start_up(testbed, quiet_s), again)
        self._end_settle(SETTLE, 0, settled)
        self.startup_s = self.testbed.now_s
        self.testbed.health.note_started()
        # The bug of an older trace may need a replica to be killed in the middle of a long sleep.
        is_watched = self.header.probes_before_faults and self.testbed.options.watches_out_grace
        self.testbed.health.watches_between_settles = is_watched
        self.testbed.spin_watch.note_started()

    def begin_burst(self, inputs: Mapping[int, Line]) -> None:
        """Looks for a deadlock now, if one of the coming inputs would clear it or hide it."""
        if self.prober.is_due_before(inputs) and not self.is_over:
            probed = self.prober.probe_before(inputs)
            self._was_starved |= probed.was_starved
            # A search's replays wait just as long, but ask only whether the violation comes back.
            if probed.unjudged and self.testbed.options.watches_out_grace:
                self._note_unjudged(probed.unjudged)
            if self.obstacle and self._seeks_a_hang:
                self.prober.seek_a_hang(probe_in_mid_run(self.testbed))
            self.prober.note_probed(min(inputs))
        if any(KINDS[line.do].cuts_off for line in inputs.values()):
            self.testbed.spin_watch.note_fault()

    @property
    def _seeks_a_hang(self) -> bool:
        return self.prober.seeks_a_hang and not self.is_over

    def _note_unjudged(self, why: RunOutcome) -> None:
        when = f"after input {self._last_burst[-1][0]}" if self._last_burst else "at the start"
        dated = RunOutcome(why.reason, f"{when}, {why.detail}", is_at_start=not self._last_burst)
        self.obstacle = self.obstacle or dated

    def apply(self, number: int, line: Line) -> None:
        """Applies one input and records it. Its replicas must be given by number."""
        testbed, recording = self.testbed, self.testbed.recording
        testbed.exchange.end_waiting()  # no input overtakes what was sent before it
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
        testbed.exchange.end_waiting()  # and its reports are on their way before the next one
        if changed:
            self._unheard.note_input(line, position)
        testbed.quiet.restart()
        testbed.tend(flushes=False)
        testbed.stir()
        testbed.inputs += 1
        if KINDS[line.do].cuts_off:
            self.prober.note_fault()
        self._last_burst = [*(self._last_burst if self._burst else ()), (number, line)]
        self._burst.append(line)
        self.coverage.note_input(number, line)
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
        settled = after_any_unfair_check(testbed, settled, settle_once)
        if testbed.options.watches_out_grace and not self._is_sought(settled.violation):
            settled = after_any_loading(testbed, settled, settle_once)
        settled = after_any_outage(testbed, settled)
        lacks_verdict = settled.unjudged or self.obstacle or testbed.spin_watch.doubt
        if is_last and lacks_verdict and not settled.violation and self._seeks_a_hang:
            self.prober.seek_a_hang(testbed.health.probe_replicas())
        if is_last and not (settled.violation or settled.unjudged or testbed.is_judged()):
            testbed.recording.warn(ENDED_UNJUDGED)
        if testbed.is_judged():
            check = testbed.target.check
            own = (each.name for each in check.declared if testbed.may_judge(each))
            self.coverage.note_checked((*check.invariants, *own))
        if testbed.referee.outages.is_judging:
            self.coverage.note_checked([HITLESS])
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
        testbed.supervisor.note_settled()
        testbed.full_disks.note_settled(testbed.now_s)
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
        if not (unjudged or settled.violation):
            testbed.network.note_survival()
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
        self._later_code = why_later_code(self.testbed)
        self._strain = Strain(usage, stalls, self._was_starved, is_disk_full)
        return self._strain

    def facts(self) -> Facts:
        """Ends the controller, and gives all that the run is judged by."""
        testbed, coverage = self.testbed, self._coverage_so_far()
        strain = self.stop()
        # A search confirms its hits in real time itself, except those of a result's neighbours.
        is_recording = self.header.made_by != "replay"
        is_last_word = is_recording or testbed.options.is_varied
        return Facts(
            self.violation,
            strain,
            coverage,
            self.obstacle,
            stands_alone=testbed.options.stands_alone and self.header.made_by != "replay",
            never_worked="; ".join(never_worked(testbed.commands)),
            broken_input=self._failed_inputs.doubt,
            later_code=self._later_code,
            why_time_shows=self._why_time_shows if is_last_word else "",
            is_steered=self.header.is_steered_by_the_fuzzer,
            has_logged_a_full_disk=is_recording and testbed.full_disks.has_met_a_real_one,
            crashed_short_of_memory=testbed.crashed_short_of_memory,
            hang=self.prober.hang or "",
            may_have_looped=testbed.spin_watch.may_have_looped,
        )

    def _coverage_so_far(self) -> RunCoverage:
        self.coverage.without_work = self.testbed.referee.idle_invariants
        self.coverage.never_upgraded = tuple(self.testbed.never_upgraded())
        return self.coverage

    def summary(self) -> Summary:
        """Sums up the run so far. Only `finish` judges it."""
        testbed, coverage = self.testbed, self._coverage_so_far()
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
            idle_invariants=coverage.without_work if self.violation else coverage.idle_invariants,
            crash_rules=crashes.RULES,
            ran_only_old_build=coverage.ran_only_old_build,
            unplayed=self.unplayed,
            longest_outage_s=outage_s and round(outage_s, 2),
            commands=tuple(testbed.commands.items()),
            follows_probe=follows_probe,
            probed_before=self.prober.probed_before if follows_probe else None,
            frozen_s=(self._strain.stalls if self._strain else testbed.upsetting_stalls).frozen_s,
        )

    def finish(
        self,
        attachments: dict[str, bytes] | None = None,
        on_verdict: Callable[[Summary], None] = lambda _summary: None,
    ) -> Summary:
        """Completes the trace. `on_verdict` gets the summary first, in case that fails."""
        summary = self.summary()
        self.testbed.recording.write_all()
        doubt, why_unjudged = judge(self.facts())
        summary = replace(summary, trouble=doubt if summary.violation else None)
        summary = replace(summary, obstacle=why_unjudged)
        if self._later_code or ABRIDGED in self.testbed.recording.warnings:
            summary = replace(summary, warnings=self.testbed.warnings)
        if summary.violation or summary.obstacle:
            self.require_undamaged_build()
        summary = self._with_unfrozen_files(summary)
        if summary.violation and self.header.made_by != "replay":
            summary = replace(summary, warnings=(*summary.warnings, *shared_files(self.testbed)))
        on_verdict(summary)
        self._complete_trace(summary, attachments or {})
        return summary

    def _with_unfrozen_files(self, summary: Summary) -> Summary:
        if summary.violation:
            return replace(summary, unfrozen=unfrozen_files(self.testbed))
        return summary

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
