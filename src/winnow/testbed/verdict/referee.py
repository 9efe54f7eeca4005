"""Says which invariant is violated at this moment, and which have had nothing to judge.

Nothing here waits. A settle decides when to ask, and whether a violation has outlasted `grace`. One
that counts at once is put in the deployment's `crash`, which ends the run.
"""

from collections.abc import Iterator
from math import inf
from pathlib import Path

from msgspec.structs import replace

from winnow.testbed.deployment import Deployment
from winnow.testbed.logs.stray_logs import has_a_violation, may_log_to_the_system, stray_texts
from winnow.testbed.processes.member import Member
from winnow.testbed.verdict.leaks import LeakWatch
from winnow.testbed.verdict.outages import OutageWatch
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.processes import Readiness
from winnow.trace.targets.target import AT_ONCE, HITLESS, NEVER
from winnow.trace.violation import Violation


class Referee:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._network, self._quiet = deployment.network, deployment.quiet
        self._check = deployment.target.check
        self._sound_s = inf  # when a settle last found no violation
        self._proven_s = inf  # the same, if its majority needed the replicas that had just started
        self._leak_watch = LeakWatch(self._network, self._deployment.target)
        self.outages = OutageWatch(deployment)
        # A search's replays report no longest outage, and can spare the work.
        is_reported = deployment.options.watches_out_grace and deployment.checker.judges(
            "blackhole"
        )
        self._times_outages = is_reported or deployment.checker.judges(HITLESS)
        # The invariant of each violation that the run has carried on past, by its kind and place.
        self._overlooked: dict[tuple[str, str], str] = {}

    def find_violation(self) -> Violation | None:
        """Checks the invariants at this moment, and returns a violation or None.

        Invariants that are checked by running a command take time, and are left out.
        """
        deployment = self._deployment
        with deployment.stand_in.on_duty():
            if deployment.intent:
                deployment.intent.look()
            found = deployment.checker.check()
        judged = (
            each for each in deployment.state_invariants if deployment.may_judge(each.declared)
        )
        of_states = filter(None, (each.check(deployment.is_answerable) for each in judged))
        found = found or next(of_states, None)
        if not self._overlooked:
            return found
        witnesses = found.witnesses if found else ()
        still = {(each.kind, each.place) for each in witnesses}
        # Only the first violated invariant is found, so one that it hides may not have been mended.
        self._overlooked = {
            fault: invariant
            for fault, invariant in self._overlooked.items()
            if invariant in AT_ONCE or (found and (fault in still or invariant != found.invariant))
        }
        return found and self._news_in(found)

    def judge_real_leaks(self) -> None:
        """Call it soon after frames have moved, while the tables are still those that they met."""
        if dropped := self._deployment.exchange.dropped:
            self._leak_watch.note_drops(dropped, self._quiet.idle_clock_s)
            self.outages.note_drops(dropped)
            dropped.clear()
        if strays := self._network.real_frames.strays:
            if self._seeks_real_leaks and self._is_fair():
                leaks = self._leak_watch.leaks(self._quiet.idle_clock_s)
                self._end_with(Violation("isolation", leaks))
            strays.clear()

    def judge_outages(self) -> None:
        """Call it whenever time has passed or the tables have changed."""
        if witnesses := self.outages.tick():
            self._end_with(Violation(HITLESS, witnesses))

    def judge_log(self) -> None:
        if self._deployment.log_watch.has_seen_any:
            for member in self._deployment.supervisor.members:
                self._deployment.tracebacks.forget(member)
            self._end_with(self._deployment.log_watch.take_violation())

    def judge_last_words(self) -> None:
        """Call it as a run ends, for the lines that are still waiting for their newline."""
        watch = self._deployment.log_watch
        for member in self._deployment.supervisor.members:
            for line in member.last_words() if member.is_running else ():
                watch.saw(member.id, line.rstrip("\r"))
        self.judge_log()

    def _end_with(self, violation: Violation) -> None:
        deployment = self._deployment
        if not deployment.crash and (news := self._news_in(violation)):
            deployment.crash = news
            deployment.require_a_fair_network(f'"{news.invariant}" did not hold')

    def _news_in(self, violation: Violation) -> Violation | None:
        news = [it for it in violation.witnesses if (it.kind, it.place) not in self._overlooked]
        return replace(violation, witnesses=tuple(news)) if news else None

    def overlook(self, violation: Violation) -> None:
        """Ignores a violation from now until it is mended, so that the run can go on. Any process
        that had crashed is started again.
        """
        for each in violation.witnesses:
            self._overlooked[each.kind, each.place] = violation.invariant
        self._network.give_up_frames()
        self._deployment.restart_the_crashed()

    def note_input(self, line: Line) -> None:
        if self._seeks_real_leaks:
            has_rested = self._quiet.rest_s >= self._check.grace_s / 2 and self._is_fair()
            self._leak_watch.note_input(line, self._quiet.idle_clock_s, has_rested)

    def note_sound(self) -> None:
        """Notes that the network has settled, and has been judged to have no violation."""
        self._sound_s = self._deployment.now_s
        if self._proven_s == inf or self.unproven_voters():
            self._proven_s = self._sound_s
        self._network.give_up_frames()
        for member in self._deployment.supervisor.members if self._readers_of_logs else ():
            for log in member.logs:
                log.look_for_a_writer()
        if self._times_outages:
            self.outages.note_sound()
        if self._seeks_real_leaks:
            self._leak_watch.note_settled(self._quiet.idle_clock_s)

    def was_sound_after(self, time_s: float) -> bool:
        return time_s < self._sound_s < inf

    def may_be_loading(self, violation: Violation) -> list[Member]:
        """The restarted replicas without which this violation would not count, if nothing shows
        that they have loaded. One may greet its switches, or listen as a standby, before that.
        """
        if violation.invariant in {each.name for each in self._check.declared}:
            return self._started_after(self._sound_s) or self.unproven_voters()
        return self.unproven_voters()

    def unproven_voters(self) -> list[Member]:
        """The replicas that may be loading, if there is no majority without them."""
        deployment, unproven = self._deployment, self._started_after(self._proven_s)
        numbers = {each.id.machine for each in unproven}
        if unproven and deployment.is_majority(
            lambda number: number not in numbers and deployment.is_healthy(number)
        ):
            return []
        return unproven

    def _started_after(self, time_s: float) -> list[Member]:
        since_s = max(time_s, self._deployment.now_s - self._check.startup_s)
        return [
            member
            for member in (each.main for each in self._deployment.replicas)
            if member.is_alive and member.started_s > since_s and member.spec.ready == Readiness()
        ]

    @property
    def idle_invariants(self) -> tuple[str, ...]:
        """The names of the invariants that have judged nothing: the network has no hosts for them,
        they had no states to compare, or their command was never run.
        """
        deployment = self._deployment
        seen = {each.declared.name for each in deployment.state_invariants if each.has_judged}
        names = (each.name for each in self._check.declared)
        # The defaults name the network's invariants even if Winnow has no network to look at.
        built_in = (
            [] if deployment.target.openflow.own_switches else deployment.checker.idle_invariants()
        )
        own = (name for name in names if name not in seen | deployment.commands_tried)
        has_timed_nothing = self.outages.is_timing and not self.outages.has_seen_a_path
        if has_timed_nothing and HITLESS not in built_in:
            built_in = [*built_in, HITLESS]
        return *built_in, *own, *(self._readers_of_logs if self._missing_logs() else ())

    @property
    def _readers_of_logs(self) -> list[str]:
        return [name for name in (NEVER, "exception") if name in self._check.names]

    @property
    def why_blind(self) -> str:
        """Says what an invariant may have missed, or is empty."""
        deployment = self._deployment
        are_logs_judged = self._readers_of_logs or deployment.state_invariants
        losses = (
            f"a log of {member} was rotated away unread (keep more of its files, plain or as .gz)"
            for member in deployment.supervisor.members
            if are_logs_judged and any(log.has_lost_lines for log in member.logs)
        )
        doubt = next(losses, self.outages.doubt or deployment.tracebacks.doubt)
        doubt = doubt or deployment.supervisor.doubt
        return deployment.why_blind or deployment.judge.why_blind or doubt or self._moved_log()

    def _stray_texts(self) -> list[Path]:
        members = self._deployment.supervisor.members if self._readers_of_logs else ()
        logs = [log for member in members for log in member.logs]
        outlets = (path for it in members if not it.spec.image for path in self._outlets_of(it))
        return stray_texts(self._deployment.workspace.folder, logs, outlets)

    def _outlets_of(self, member: Member) -> Iterator[Path]:
        """It is lazy, since they are needed only if a log is silent."""
        yield from self._deployment.clock.outlets_of(member.id)

    def _moved_log(self) -> str:
        for member in self._deployment.supervisor.members if self._readers_of_logs else ():
            if may_log_to_the_system(member.logs, self._outlets_of(member)):
                why = "one of its `logs` is silent (have it open that file, or log there alone)"
                where = "to the system's log or a server"
                return f"{member} may have sent a violation {where}, since {why}"
        for text in self._stray_texts():
            if has_a_violation(text, self._deployment.target):
                return f"a violation may have been logged to {text.name} (add that file to `logs`)"
        return ""

    def _missing_logs(self) -> list[str]:
        """The `logs` that an invariant should have searched, and that no replica has ever used."""
        found: dict[tuple[str, str], bool] = {}
        has_another_log = any("log" in each.name for each in self._stray_texts())
        for member in self._deployment.supervisor.members if self._readers_of_logs else ():
            for path, log in zip(member.spec.logs, member.logs, strict=False):
                key = member.id.name, path
                # All that an image writes lies in the run's folder, where a moved log would show.
                is_for_errors = bool(member.spec.image) and log.is_silent and not has_another_log
                found[key] = found.get(key, False) or log.is_in_use or is_for_errors
        return [path for (_, path), is_in_use in found.items() if not is_in_use]

    @property
    def _seeks_real_leaks(self) -> bool:
        return self._network.follows_real_frames and self._deployment.checker.judges("isolation")

    def _is_fair(self) -> bool:
        deployment = self._deployment
        return deployment.is_judged() and not deployment.exchange.holds_any

    @property
    def warnings(self) -> list[str]:
        deployment = self._deployment
        idle = [
            f'invariant "{each.declared.name}" judged nothing: {each.why_idle}'
            for each in deployment.state_invariants
            if not each.has_judged
        ]
        idle += (
            f"`{self._readers_of_logs[0]}` could not search the log {path}, which was never made "
            "or opened in this run (mend `logs`, or `touch` the file in `prepare`)"
            for path in self._missing_logs()
        )
        return idle + deployment.log_watch.warnings
