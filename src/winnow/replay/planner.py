"""Turns a trace and a subsequence of it into a plan. No I/O.

An ordering is in force only while the kept inputs give it a meaning, and pruning never gives one
back, so the count of orderings cannot rise as a subsequence shrinks.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from typing import TypeVar

from msgspec.structs import replace

from winnow.replay.attempt import Subsequence
from winnow.replay.bursts import Burst, Event, Reader, Step
from winnow.replay.causality import Causality, Causes
from winnow.replay.plan import Await, Fence, Pause, Plan, Race, Stage
from winnow.replay.study import DELAYING, TRAPS, Study
from winnow.replay.turns import recorded_turns
from winnow.trace.events import Input, Message, Trace
from winnow.trace.lines import SETTLE, Action, Line
from winnow.trace.topology import Topology

# A wait of this many batching delays or more is there for a timer, and not for a race.
LONG_IN_DELAYS = 3
# Where all the long waits of a trace come to this many graces or less, pruning drops none.
_WAITS_KEPT_IN_GRACES = 2

_CONNECTING: frozenset[Action] = frozenset(("switch-up", "channel-up", "controller-start"))
_HANDSHAKE = frozenset(("HELLO", "FEATURES_REQUEST", "FEATURES_REPLY"))

Ordering = TypeVar("Ordering", Pause, Await, Fence, Race)


class Planner:
    def __init__(self, trace: Trace, study: Study) -> None:
        self.trace = trace
        self.quiet_s = trace.summary.quiet_s
        self.reader = Reader(trace.records, study.script, study.lore, self.quiet_s)
        self.grace_s = trace.header.target.check.grace_s
        self.causality = Causality(self.reader, self.quiet_s, self.grace_s)
        self.steps = [step for burst in self.reader.bursts for step in burst.steps]
        self.numbers = tuple(step.number for step in self.steps if step.number is not None)
        self._study = study
        self.long_s = min(LONG_IN_DELAYS * self.quiet_s, 0.1)
        long_waits_s = sum(step.line.wait_s for step in self.steps if self.is_long(step))
        self.keeps_long_waits = long_waits_s <= _WAITS_KEPT_IN_GRACES * self.grace_s

    def is_long(self, step: Step) -> bool:
        return step.line.wait_s >= self.long_s

    def plan(self, subsequence: Subsequence, topology: Topology) -> Plan:
        draft = _Draft(self, subsequence, topology)
        return Plan(
            self.reader.lore,
            self.quiet_s,
            draft.stages(),
            self._study.endings.of(subsequence),
            self.trace.summary.violation,
            tuple(sorted(draft.ordering_ids)),
            gaps=len(subsequence.gaps),
            has_steady_master=self._study.has_steady_master,
            home_master=self._study.home_master,
        )


class _Draft:
    """One plan in the making."""

    def __init__(self, planner: Planner, subsequence: Subsequence, topology: Topology) -> None:
        self._planner = planner
        self._causality = planner.causality
        self._allowed = None if subsequence.orderings is None else set(subsequence.orderings)
        self._gaps_s = {gap.before: gap.seconds for gap in subsequence.gaps}
        self._kept = set(subsequence.inputs)
        if subsequence.switches is not None:
            self._kept -= {step.number for step in planner.steps if not _fits(step.line, topology)}
        self._follows_kept = False
        self.ordering_ids: set[int] = set()

    def stages(self) -> tuple[Stage, ...]:
        bursts = self._planner.reader.bursts
        busy = [index for index, burst in enumerate(bursts) if burst.numbers]
        stages: list[Stage] = []
        has_kept = [not self._kept.isdisjoint(burst.numbers) for burst in bursts]
        for index, burst in enumerate(bursts):
            at = bisect_left(busy, index)
            after = bisect_right(busy, index)
            follows_kept = at > 0 and has_kept[busy[at - 1]]
            is_beside_kept = follows_kept or after == len(busy) or has_kept[busy[after]]
            has_long_wait = any(self._planner.is_long(step) for step in burst.steps)
            if has_kept[index] or has_long_wait or (follows_kept and not burst.numbers):
                stages += self._burst(burst, has_kept[index] or is_beside_kept)
        return tuple(stages)

    def _in_force(self, orderings: Iterable[Ordering | None]) -> list[Ordering]:
        kept = [
            each
            for each in orderings
            if each is not None and (self._allowed is None or each.id in self._allowed)
        ]
        self.ordering_ids.update(each.id for each in kept)
        return kept

    def _burst(self, burst: Burst, is_near_kept: bool) -> list[Stage]:
        stages: list[Stage] = []
        passed_over: list[Stage] = []  # pruned lines, whose waiting falls to the next kept one
        causes = Causes()
        for step, following in zip(burst.steps, [*burst.steps[1:], None], strict=True):
            stage = self._waiting(burst, step, causes, is_near_kept)
            is_kept = step.number is None or step.number in self._kept
            if step.number is None and not any(each.victim for each in stages):
                # With no hold or drop for it to end, it does not matter when a settle begins.
                passed_over = [self._for_timers_only(each) for each in passed_over]
            if is_kept:
                stages += self._kept_line(burst, step, causes, passed_over, stage)
                passed_over = []
            elif stage.pause or stage.awaits:
                passed_over.append(stage)
            causes = self._count(causes, step, is_kept)
            if causes.kept and not causes.was_delayed and step.number is not None:
                end = following.position if following else len(self._planner.trace.records)
                races = self._in_force(self._causality.races(burst, step, end))
                stages[-1] = replace(stages[-1], races=(*stages[-1].races, *races))
        stages += passed_over
        if stages and not (stages[-1].line and stages[-1].line.do == "settle"):
            stages.append(Stage(SETTLE))
        is_empty = all(
            not (each.number is not None or each.pause or each.awaits) for each in stages
        )
        return [] if is_empty else stages

    def _count(self, causes: Causes, step: Step, is_kept: bool) -> Causes:
        record = step.record
        if not isinstance(record, Input):
            return causes
        self._follows_kept |= is_kept
        if record.line.do in TRAPS:
            has_caught = record.number in self._planner.reader.caught
            return Causes(
                causes.kept,
                causes.pruned + (has_caught and not is_kept),
                causes.first_kept_at,
                causes.was_delayed or (has_caught and not is_kept),
            )
        if not record.changed:
            return causes
        if is_kept:
            first_kept_at = causes.first_kept_at or step.position
            return Causes(causes.kept + 1, causes.pruned, first_kept_at, causes.was_delayed)
        was_delayed = causes.was_delayed or record.line.do in DELAYING
        return Causes(causes.kept, causes.pruned + 1, causes.first_kept_at, was_delayed)

    def _waiting(self, burst: Burst, step: Step, causes: Causes, is_near_kept: bool) -> Stage:
        """What this line waited for, less what pruning has made pointless."""
        planner, causality = self._planner, self._causality
        is_own = step.number in self._kept or (step.number is None and is_near_kept)
        is_for_a_timer = planner.is_long(step) and self._follows_kept
        is_named = step.number is None and step.line.id is not None
        pauses = []
        if (
            step.number in self._kept
            or causes.kept
            or (is_for_a_timer and (is_near_kept or is_named or planner.keeps_long_waits))
        ):
            pauses = self._in_force([causality.pause(step)])
        awaits: list[Await] = []
        if step.trigger is not None and (is_own or causes.kept):
            event = burst.event_at(step.trigger)
            # With no input before it in its burst, a timer from an earlier one may have sent it.
            is_left_over = not causes.pruned and self._follows_kept
            is_expected = causes.kept or is_left_over or event.sort.is_chatter
            if is_expected and not self._is_due_to_pruned(burst, step, event):
                awaits += self._in_force([causality.trigger(burst, step, causes, is_own)])
        if causes.kept and step.number is not None and not causes.was_delayed:
            awaits += self._in_force(causality.awaits(burst, step, causes))
        return Stage(
            None,
            master_before=step.master_before,
            pause=pauses[0] if pauses else None,
            awaits=tuple(awaits),
        )

    def _is_due_to_pruned(self, burst: Burst, step: Step, event: Event) -> bool:
        """A switch's report of an input, or its handshake, has a cause that is known."""
        message = event.record
        if not isinstance(message, Message):
            return False
        cause = self._planner.trace.records[message.cause]
        if message.source >= 0 and isinstance(cause, Input):
            return cause.number not in self._kept
        switch = max(message.source, message.dest)
        openers = [
            each.number
            for each in burst.steps
            if each.position < step.position
            and each.line.do in _CONNECTING
            and each.line.switch in (None, switch)
        ]
        return event.sort.type in _HANDSHAKE and bool(openers) and self._kept.isdisjoint(openers)

    def _kept_line(
        self, burst: Burst, step: Step, causes: Causes, passed_over: list[Stage], waiting: Stage
    ) -> list[Stage]:
        fence = None
        if causes.kept and not causes.was_delayed and step.number is not None:
            fence = next(iter(self._in_force([self._causality.fence(burst, step, causes)])), None)
        stage = replace(
            waiting,
            line=step.line,
            number=step.number,
            master=step.record.master,
            gap_s=0.0 if step.number is None else self._gaps_s.get(step.number, 0.0),
            victim=self._causality.victim(burst, step) if step.line.do in TRAPS else None,
            turns=recorded_turns(burst, step),
        )
        stages = [*passed_over, stage]
        trigger = next((each for each in stage.awaits if each.is_trigger), None)
        if trigger:
            stages = [self._yielding(each, trigger) for each in stages]
        return [replace(_anchored(each), fence=fence) for each in stages]

    def _yielding(self, stage: Stage, trigger: Await) -> Stage:
        """A line that was aimed at an event must not be made late for it by a guess."""
        if stage.line is not None:
            return replace(
                stage,
                awaits=tuple(each for each in stage.awaits if each.is_trigger or each.is_sure),
            )
        # A pruned line's events matter only to tell an earlier wave from the one that was meant.
        alike = (each for each in stage.awaits if each.event.sort == trigger.event.sort)
        return replace(self._for_timers_only(stage), awaits=tuple(alike))

    def _for_timers_only(self, stage: Stage) -> Stage:
        is_long = stage.pause and stage.pause.seconds >= self._planner.long_s
        return replace(stage, pause=stage.pause if is_long else None, awaits=())


def _anchored(stage: Stage) -> Stage:
    """Time counted from the last event is truer than time counted from the line before."""
    return replace(stage, pause=None) if any(each.then_s for each in stage.awaits) else stage


def _fits(line: Line, topology: Topology) -> bool:
    switches, hosts = {None, *topology.switches}, {None, *(host.name for host in topology.hosts)}
    return {line.a, line.b, line.switch} <= switches and {line.host, line.to} <= hosts
