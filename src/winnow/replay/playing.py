"""Plays the plan of one replay on a running controller, and notes what it is judged by."""

import dataclasses
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager
from itertools import pairwise

from msgspec.structs import replace

from winnow.replay.attempt import MAX_LISTED_EDGES, Attempt, Tally
from winnow.replay.departures import explain_miss
from winnow.replay.judgement import ReplayFacts
from winnow.replay.learn.leadership import is_unsettling
from winnow.replay.plan import ReplayPlan, keeping_its_calm
from winnow.replay.roles import Roles
from winnow.replay.slip import SlipMeter
from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.player import Cue, Player
from winnow.testbed.run import Run
from winnow.testbed.settling.settle import is_violated
from winnow.trace.crashes import names_in, read_crash
from winnow.trace.events import Caught, Input, Record
from winnow.trace.sameness import same_violation
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.rounds import can_repeat, number_in_earlier_round
from winnow.trace.targets.target import AT_ONCE
from winnow.trace.violation import Violation

MOST_INPUTS_OF_A_SHORT_TRACE = 32
_LONGEST_EXIT_S = 1.0  # a JVM rests for 0.3 s as it exits
_MOST_PASSED = 6  # each costs a whole `grace`

# For each input, the live replica that stood for each recorded one as it went in.
Casts = dict[int, tuple[int, ...]]


def _inputs_around_delays(cues: Iterable[Cue]) -> set[int | None]:
    """The numbers of each two inputs of a burst that have a wait between them."""
    pairs = ({one.number, later.number} for one, later in pairwise(cues) if later.line.wait_s)
    return set().union(*(each for each in pairs if None not in each))


class ReplayPlayer(Player):
    def __init__(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan) -> None:
        super().__init__(run, gate, roles)
        self._roles = roles
        self._plan, self._part = plan, plan.part
        self.keeps_records = False  # in memory, for a history
        self.has_had_enough: Callable[[], bool] = lambda: False  # if so, no further round begins
        self.casts: Casts = {}
        self.started_real_s = self.last_input_real_s = 0.0
        self._began_to_wait_s = self._last_input_s = self._unwaited_s = 0.0
        self._disturbed_s: float | None = None
        self._last_master: int | None = None
        self._drift = ""
        self._passed: list[Violation] = []  # other violations, past which the run carried on
        self._is_played_out = self._has_failed_while_undoing = False
        self._most_delivered = 0
        self._rounds_began_at = [0]  # among the records
        self._first_round: tuple[list[Record], Casts] | None = None
        self._slip = SlipMeter(run.testbed)
        self._timed = _inputs_around_delays(plan.cues) if plan.is_neighbour else set()
        if self._timed:
            run.testbed.before_each_iteration = self._slip.look

    @property
    def first_round(self) -> tuple[list[Record], Casts]:
        """The records up to the end of the first round, and who stood for whom in it."""
        return self._first_round or (self._testbed.recording.since(0), dict(self.casts))

    @property
    def first_passed(self) -> Violation | None:
        """The first of the other violations past which the run has carried on."""
        return next(iter(self._passed), None)

    def play_plan(self, meanwhile: AbstractContextManager[None]) -> None:
        """Starts the controller, and then plays the plan's inputs.

        The context manager `meanwhile` is entered only once the controller has started.
        """
        run = self._run
        run.sought = self._plan.violation
        self._roles.begin_round(self._plan.variant)
        self._gate.start(self._plan.cues[0].line)
        run.start()
        self._note_delivery()
        self.started_real_s = self.last_input_real_s = self._testbed.poller.real_s
        self._last_master = self._testbed.network.leading_replica()
        if not run.is_over:
            with meanwhile:
                self.play_rounds(self._plan.cues, self._plan.repeat, self._plan.variant)
        if self.rounds > 1 and self.keeps_records:
            self._renumber_earlier_rounds()
        if self._passed and not run.is_over:
            # It was no clean run. A break of the sought invariant says the most about the bug.
            sought = run.sought and run.sought.invariant
            run.end_with(min(self._passed, key=lambda each: each.invariant != sought))
            self._is_played_out = all(each.invariant not in AT_ONCE for each in self._passed)

    def play(self, cues: Iterable[Cue]) -> None:
        super().play(map(keeping_its_calm, cues))

    def _may_go_on(self) -> bool:
        is_stopped = self._drift or self.has_had_enough()
        return super()._may_go_on() and not is_stopped and can_repeat(self._went_in.values())

    def _undo_round(self) -> None:
        self._first_round = self.first_round
        super()._undo_round()
        self._has_failed_while_undoing = self._run.is_over

    @property
    def _next_number(self) -> int:
        last_recorded = self._plan.violation.after_input if self._plan.violation else None
        return max(super()._next_number, (last_recorded or 0) + 1)

    def _for_next_round(self, cues: Sequence[Cue]) -> Sequence[Cue]:
        """Leaves the inputs their numbers, so that a violation names them as the recording does."""
        self._rounds_began_at.append(self._testbed.recording.next_position)
        return cues

    def _renumber_earlier_rounds(self) -> None:
        recording, starts = self._testbed.recording, self._rounds_began_at
        if not any(type(each) is Input for each in recording.since(starts[-1])):
            starts = starts[:-1]  # the violation names inputs of the round before
        for past, (start, end) in enumerate(pairwise(starts), start=1):
            for position, record in enumerate(recording.since(start)[: end - start], start):
                if type(record) is Input:
                    number = number_in_earlier_round(record.number, past)
                    recording.rewrite(position, replace(record, number=number))
                elif type(record) is Caught:
                    number = number_in_earlier_round(record.input_number, past)
                    recording.rewrite(position, replace(record, input_number=number))

    def _wait_for(self, cue: Cue) -> None:
        if cue.number is not None:
            self._testbed.relief.is_amid_layers = cue.is_moved
        self._began_to_wait_s = self._testbed.now_s
        if cue.is_last and self._plan.ending_real_s:
            self._wait_for_the_end(cue, self._testbed.poller.real_s + self._plan.ending_real_s)
            return
        super()._wait_for(cue)
        while self._carries_on():
            super()._wait_for(cue)

    def _wait_for_the_end(self, cue: Cue, latest_real_s: float) -> None:
        testbed, due_s = self._testbed, self._testbed.now_s + cue.line.wait_s
        while (not self._run.is_over or self._carries_on()) and not self._gate.is_due(
            testbed.moment
        ):
            if testbed.poller.real_s >= latest_real_s:
                self._unwaited_s = max(self._unwaited_s, round(due_s - testbed.now_s, 3))
                return
            self._pass_time(cue, self._gate.wake_at_s - testbed.now_s)

    def _pass_time(self, cue: Cue, longest_s: float) -> None:
        """Lets the run go on for a moment, while the next input waits for its turn.

        The wait at the very end of a plan is there for a timer to bring the violation. So it is cut
        short as soon as an invariant is violated.
        """
        super()._pass_time(cue, longest_s)
        if cue.is_last and not self._run.is_over and is_violated(self._testbed):
            self._run.settle(self._with_its_wait(SETTLE))
            self._began_to_wait_s = self._testbed.now_s

    def _with_its_wait(self, settle: Line) -> Line:
        return replace(settle, wait_s=round(self._testbed.now_s - self._began_to_wait_s, 3))

    def _put_in(self, cue: Cue) -> None:
        self._watch_master(cue.line)
        if cue.number in self._timed:
            self._slip.note_input(self._gate.late_s if cue.line.wait_s else 0.0)
        super()._put_in(cue)
        if cue.number is not None:
            self._last_input_s = self._testbed.now_s
            self.last_input_real_s = self._testbed.poller.real_s
            self.casts[cue.number] = self._roles.cast
        self._carries_on()

    def _settle(self, cue: Cue, line: Line) -> None:
        super()._settle(cue, self._with_its_wait(line) if cue.is_last else line)
        if cue.is_last and not self._run.is_over and self._has_said_its_last_words():
            self._testbed.run_until(lambda: False, _LONGEST_EXIT_S)
        self._note_delivery()

    def _has_said_its_last_words(self) -> bool:
        """Whether a process has logged the error of the recorded crash, and has yet to exit."""
        sought = self._plan.violation
        if not (sought and (words := sought.witnesses[0].last_words) and words.names):
            return False
        running = (it.process for it in self._testbed.supervisor.members if it.is_running)
        logs = (list(each.log) for each in running if each and each.fresh_lines)
        kind = sought.witnesses[0].kind
        return any(read_crash(log, kind).last_words.names == words.names for log in logs)

    def lived_through(self, dying_s: float) -> set[str]:
        """Names the lines said so far, if the controller outlives them by `dying_s` and `grace`."""
        testbed = self._testbed
        running = (it.process for it in testbed.supervisor.members if it.is_running)
        logs = [list(each.log) for each in running if each]
        testbed.run_until(lambda: False, dying_s + testbed.target.check.grace_s + _LONGEST_EXIT_S)
        return set() if self._run.violation or self._passed else set().union(*map(names_in, logs))

    def _note_delivery(self) -> None:
        if not self._run.is_over:
            self._most_delivered = max(self._most_delivered, self._testbed.network.paths.delivered)

    def _carries_on(self) -> bool:
        """Lets the run continue past a violation that is not the recorded one. True if it does.

        A long trace passes close to other bugs, which a change of timing can set off, and the
        recorded violation may still come after them. Such a hit guides the cuts, but certifies
        nothing: a result must fail as its exported scenario does, which stops at the first
        violation. So a short trace, which is likely to become one, is not continued.
        """
        seen, sought = self._run.violation if self._run.is_over else None, self._plan.violation
        if not (seen and sought) or same_violation(sought, seen):
            return False
        numbers = [cue.number for cue in self._plan.cues if cue.number is not None]
        is_long = len(numbers) > MOST_INPUTS_OF_A_SHORT_TRACE and seen.after_input != numbers[-1]
        if not (is_long or self._plan.is_neighbour) or len(self._passed) >= _MOST_PASSED:
            return False
        self._passed.append(seen)
        self._disturbed_s = self._testbed.now_s if self._testbed.crash else self._disturbed_s
        self._run.carry_on(seen)
        if self._plan.is_neighbour:
            self._testbed.checker.keep_only(sought.invariant)
        return True

    def _write_out(self) -> None:
        if not self.keeps_records:
            super()._write_out()

    def _watch_master(self, line: Line) -> None:
        """Notes if the master has changed although no input gave it a reason to.

        That is usually the work of an overloaded machine, so if the bug then does not come back,
        the replay counts as inconclusive.
        """
        testbed = self._testbed
        master, is_calm = testbed.network.leading_replica(), self._disturbed_s is None
        # On a network of one switch, a reboot leaves no master for a while, with no election.
        master = self._last_master if master is None else master
        if is_calm and master != self._last_master and self._plan.has_steady_master:
            self._drift = self._drift or f"the master changed at {testbed.now_s:.1f} s, unprovoked"
        self._last_master = master
        if is_unsettling(line.do):
            self._disturbed_s = testbed.now_s
        elif self._disturbed_s and testbed.now_s - self._disturbed_s > testbed.target.check.grace_s:
            self._disturbed_s = None if testbed.is_whole() else self._disturbed_s

    def facts(self) -> ReplayFacts:
        """Ends the controller, and gives all that this replay alone can tell."""
        run = dataclasses.replace(self._run.facts(), has_drifted=bool(self._drift))
        judging, is_whole = self._testbed.target.judging, self._testbed.options.watches_out_grace
        last = run.violation and run.violation.after_input
        is_amid_layers = any(cue.is_moved and cue.number == last for cue in self._plan.cues)
        return ReplayFacts(
            run,
            self._plan.violation,
            has_inputs=any(cue.number is not None for cue in self._plan.cues),
            rounds=max(self.rounds, 1),
            drift=self._drift,
            departure=explain_miss(self._plan, self._gate, run.violation),
            passed=self.first_passed,
            is_played_out=self._is_played_out,
            is_astray=(self._has_failed_while_undoing or is_amid_layers) and not is_whole,
            judge_may_not_fit=bool(judging and judging.may_not_fit),
        )

    def tally(self) -> Tally:
        gate = self._gate
        # What happened in several rounds counts once.
        catches = list(dict.fromkeys(gate.catches))
        tally = Tally(len(set(gate.matched)), len(set(gate.lapsed)), len(catches))
        if not self._testbed.options.watches_out_grace:  # it is one of a search's many replays
            return tally
        met = sorted({*gate.met}, key=lambda key: (key.line, str(key.place)))[:MAX_LISTED_EDGES]
        return replace(
            tally,
            traps_sprung=tuple(catches[:MAX_LISTED_EDGES]),
            orderings_met=tuple(f"{line}.{place}" for line, place in met),
            delivered=self._most_delivered,
            unwaited_s=self._unwaited_s,
            slip_s=self._slip.slip_s(),
            failed_inputs=tuple(self._run.summary().failed_inputs[:MAX_LISTED_EDGES]),
        )

    def with_its_timing(self, attempt: Attempt) -> Attempt:
        """Adds to a hit when its violation came, and which orderings made something wait."""
        seen_s = self._run.violation_seen_s or self._testbed.now_s
        if attempt.violation and attempt.violation.witnesses[0].made_by is not None:
            # Invariants are not checked during a wait, but this harm came with the last change.
            seen_s = min(seen_s, self._testbed.changed_s)
        late_s = round(max(seen_s - self._last_input_s, 0.0), 3)
        on_the_way = tuple(self._passed) if self._plan.is_neighbour else ()
        attempt = replace(attempt, late_s=late_s, on_the_way=on_the_way)
        listed = [each for each in self._plan.edges if each.edge.rule != "gap"]
        if len(listed) > MAX_LISTED_EDGES:
            return attempt
        binding = self._gate.binding
        return replace(
            attempt,
            edges=tuple(each.edge for each in listed),
            binding=tuple(
                at for at, each in enumerate(listed) if (each.cue, each.place) in binding
            ),
        )
