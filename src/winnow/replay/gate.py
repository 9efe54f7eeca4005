"""Decides when each input and each held message may go. No I/O.

The rules:

1. Stages go one at a time, in their recorded order. A stage goes once its pause is over and each
   event that it awaits has reappeared or been ruled out. Its waits overlap.
2. An event is ruled out on the idle clock, which runs only while the controller has nothing to do.
   A busy or starved controller is waited for; an idle one is given its batching delay.
3. Events are counted from the stage before, or from the start of the burst, and never from the
   start of the trace. A settle wipes the slate, so no drift outlasts a burst.
4. While an input waits, work that the recording had not seen by then is held behind its fence.
   So is the message that the input is aimed at, if it comes ahead of the input's other
   predecessors. If what it is aimed at cannot be held, the input goes at once.
5. Chatter and all else flows freely. Only a kept `hold` keeps a message back for longer than the
   batching delay, and nothing ever overtakes another message on its channel.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from winnow.replay.attempt import Tally
from winnow.replay.fingerprints import Printer, Sorter
from winnow.replay.live import Live, count_match
from winnow.replay.parts import Parts
from winnow.replay.plan import Await, Fence, Layer, Plan, Stage
from winnow.replay.races import BUSY_IN_DELAYS, Races
from winnow.replay.snares import Snares
from winnow.replay.turns import Turns
from winnow.replay.watches import Watch
from winnow.testbed.policy import Channel, Moment
from winnow.testbed.queues import Queues
from winnow.trace.events import Fate, StateChange
from winnow.trace.lines import Line, Selector

_EARLY = "the message that an input is aimed at has come early"


@dataclass(frozen=True)
class Go:
    """A line to put in now, with live numbers, and with the waiting that it really did."""

    line: Line
    number: int | None


@dataclass(frozen=True)
class Departure:
    """Something of the recording's that did not happen again."""

    at: int  # the number of the latest input
    before: Stage  # the kept line that went in without it
    missing: Await


class Gate:
    watch_type = Watch

    def __init__(self, plan: Plan, parts: Parts) -> None:
        self._plan = plan
        self._parts = parts
        self._printer = Printer(plan.lore)
        self._sorter = Sorter(plan.lore, self._printer, plan.quiet_s)
        self.tally = Tally()
        self._queues = Queues(on_freed=lambda position: self._races.went(position))
        self._races = Races(self._queues, plan.quiet_s, self.tally)
        self._turns = Turns(self._queues)
        self.snares = Snares(self._queues, parts, self._printer, self.tally)
        self.orders = self._queues.orders
        self.departures: list[Departure] = []

        self._binding_ids: set[int] = set()

        self._moment = Moment()
        self._is_listening = self._is_putting_in = False
        self._events: list[Live] = []
        self._burst_start = 0  # an index into the events, as is the mark
        self._mark = 0
        self._next_stage = 0
        self._began: Moment | None = None  # of the stage that is waiting
        self._waits_began: Moment | None = None
        self._watches: list[Watch] = []
        self._aim: Watch | None = None
        self._early_since: Moment | None = None
        self._missing: list[Await] = []
        self._fence: Fence | None = None
        self._fenced: list[Live] = []
        self._fenced_since = Moment()
        self._last_input_s = 0.0
        self._last_number = 0
        # For the log: the next line's waiting, as a scenario would say it.
        self._line_began_s = self._timed_until_s = 0.0
        self._after: Selector | None = None
        self.wake_at_s = float("inf")

    # What the testbed tells it.

    def sent(self, position: int, channel: Channel, data: bytes, label: str = "") -> Fate:
        if not self._is_listening:
            return self._queues.admit(position, channel)
        source, dest = channel.source, channel.dest
        sort = self._sorter.of_message(source, dest, data, self._moment.now_s)
        event = Live(position, source, dest, data, sort, self._moment.now_s)
        self._events.append(event)
        if self.snares.armed and (fate := self.snares.sent(event, channel)) is not None:
            return fate
        if self._aim and self._is_early(event, self._aim):
            self._early_since = self._early_since or self._moment
            return self._queues.admit(position, channel, _EARLY)
        if self._is_putting_in and (turn := self._turns.reason_to_wait(source)):
            return self._queues.admit(position, channel, turn)
        if sort.is_chatter:
            return self._queues.admit(position, channel)
        if self._fence and source < 0 and sort not in self._fence.passing:
            self._fenced_since = self._fenced_since if self._fenced else self._moment
            self._fenced.append(event)
            self._binding_ids.add(self._fence.id)
            return self._queues.admit(position, channel, self._fence.id)
        # A switch's report of an input comes first in every run, and so is in no race.
        if not self._races.is_on or (self._is_putting_in and source >= 0):
            return self._queues.admit(position, channel)
        recorded = self._parts.recorded_node
        arrival = recorded(dest), recorded(source), sort.type
        race = self._races.sent(position, arrival, self._moment)
        is_free = race is None and not self._queues.is_blocked(channel)
        fate = self._queues.admit(position, channel, race)
        if is_free:
            self._races.went(position)
        return fate

    def _is_early(self, event: Live, aim: Watch) -> bool:
        is_aimed_at = event.sort.is_like(aim.awaited.event.sort) and event.fits(aim.selector)
        has_more_to_wait_for = any(each is not aim for each in self._watches)
        return is_aimed_at and has_more_to_wait_for and not event.sort.is_chatter

    def state_changed(self, position: int, change: StateChange) -> None:
        node, sort = ~change.replica, self._sorter.of_state(change)
        self._events.append(Live(position, node, node, change, sort, self._moment.now_s))

    def closed(self, channel: Channel) -> None:
        self._queues.closed(channel)

    def tick(self, moment: Moment) -> None:
        self._moment = moment
        if moment.is_still:
            self.snares.choose()
        self._races.tick(moment)
        self._turns.tick(moment)

    # What the driver asks of it.

    @property
    def is_finished(self) -> bool:
        return self._next_stage == len(self._plan.stages)

    @property
    def binding_ids(self) -> tuple[int, ...]:
        return tuple(sorted(self._binding_ids | self._races.binding_ids))

    def due(self, moment: Moment) -> Go | None:
        """The next line, if it may go now. Call `went` once it is in."""
        self._moment = moment
        self.wake_at_s = float("inf")
        if not self._is_listening:
            self._is_listening, self._last_input_s = True, moment.now_s
            self._wipe_slate()
        while not self.is_finished:
            stage = self._plan.stages[self._next_stage]
            if self._began is None:
                self._begin(stage)
            if not (self._is_ready(stage) and self._turns.is_over):
                self._mind_the_fence()
                return None
            self._began = None
            if stage.line is not None:
                return self._let_go(stage, stage.line)
            self._next_stage += 1
        return None

    def went(self) -> None:
        stage = self._plan.stages[self._next_stage]
        self._next_stage += 1
        self._is_putting_in = False
        if stage.number is None:
            self.snares.disarm()
            self._races.begin(())
            self._wipe_slate()
            return
        self._last_input_s = self._moment.now_s
        # What was fenced off happens only now, as far as later lines are concerned.
        self._events += self._fenced
        self._lift_fence()

    def _wipe_slate(self) -> None:
        """The settle's own events stay, because the next line's `after` may name one."""
        del self._events[: self._mark]
        self._mark, self._burst_start = 0, len(self._events)
        self._sorter.forget()

    def _begin(self, stage: Stage) -> None:
        self._began, self._waits_began = self._moment, None
        self._parts.follow_master(stage.master_before)
        self._sorter.master = self._parts.live_replica(stage.master_before)
        is_new_line = self._plan.stages[self._next_stage - 1].line or not self._next_stage
        if is_new_line:
            self._fence, self._line_began_s = stage.fence, self._moment.now_s
        self._watches = [
            self.watch_type(
                each,
                self._parts.live_selector(each.selector),
                self._first_index(each),
                self._plan.quiet_s,
            )
            for each in stage.awaits
        ]
        triggers = (each for each in self._watches if each.awaited.is_trigger)
        self._aim = next(triggers, None) if stage.line else None

    def _first_index(self, awaited: Await) -> int:
        if awaited.is_trigger:
            return self._mark
        return self._burst_start if awaited.is_first else max(self._mark, self._burst_start)

    def _is_ready(self, stage: Stage) -> bool:
        assert self._began is not None
        if self._waits_began is None:
            if stage.pause and not self._has_paused(self._began.now_s, stage.pause.seconds):
                self._binding_ids.add(stage.pause.id)
                return False
            # A line's `wait` came before its `after`, but beside all else that it is waiting for.
            has_trigger = any(each.is_trigger for each in stage.awaits)
            self._waits_began = self._moment if has_trigger else self._began
        self._watches = [each for each in self._watches if not self._is_over(each)]
        if self._aim and self._aim.found and self._is_out_of_hand():
            self.tally.skipped += len(self._watches)
            self._watches = []
        self._binding_ids.update(each.awaited.id for each in self._watches)
        return not self._watches and self._has_passed(self._last_input_s, stage.gap_s)

    def _is_out_of_hand(self) -> bool:
        """A race that the trigger has opened closes by itself, unless the trigger is held."""
        return self._early_since is None or self._is_too_long(self._early_since)

    def _has_paused(self, since_s: float, seconds: float) -> bool:
        """A short wait was aimed between two events, so it ends when the second one shows."""
        if self._fenced and seconds <= self._plan.quiet_s:
            seconds = min(seconds, self._moment.now_s - since_s)
        return self._has_passed(since_s, seconds)

    def _has_passed(self, since_s: float, seconds: float) -> bool:
        if self._moment.now_s - since_s < seconds:
            self.wake_at_s = min(self.wake_at_s, since_s + seconds)
            return False
        if seconds:
            self._timed_until_s = max(self._timed_until_s, since_s + seconds)
        return True

    def _is_over(self, watch: Watch) -> bool:
        assert self._waits_began is not None
        if watch.found is None:
            watch.look(self._events, self._burst_start, self._printer, self._moment)
            if watch.found is None and not watch.is_overdue(self._waits_began, self._moment):
                return False
            if watch.found is None:
                self._timed_until_s = self._moment.now_s
            watch.settle_for_less()
            if watch.found is None:
                self._rule_out(watch.awaited)
                return True
            self._note_match(watch, *watch.found)
        is_under_way = watch.awaited.runs_its_course and not self._moment.is_still
        if is_under_way and not watch.is_overdue(self._waits_began, self._moment):
            return False
        return self._has_paused(self._events[watch.found[0]].time_s, watch.awaited.then_s)

    def _note_match(self, watch: Watch, index: int, layer: Layer) -> None:
        awaited, event = watch.awaited, self._events[index]
        count_match(self.tally, layer)
        if awaited.is_trigger:
            self._mark = max(self._mark, index + 1)
        if event.fits(watch.selector) and (awaited.is_trigger or not self._has_trigger()):
            # Every replica may report a change, and the moment that mattered was the master's.
            is_masters_state = watch.selector.state is not None and event.sort.is_masters
            teller = ~event.source if is_masters_state else watch.selector.replica
            self._after = replace(watch.selector, replica=teller)
        if awaited.speaker is not None and event.source < 0:
            self._parts.follow_candidate(awaited.speaker, ~event.source)

    def _has_trigger(self) -> bool:
        return any(each.is_trigger for each in self._plan.stages[self._next_stage].awaits)

    def _rule_out(self, awaited: Await) -> None:
        if awaited.is_sure:
            self.tally.timed_out += 1
        else:
            self.tally.skipped += 1
        if awaited.is_sure or awaited.is_trigger:
            self._missing.append(awaited)

    def _mind_the_fence(self) -> None:
        """What the input waits for may need what is held, so the fence does not last."""
        if self._fenced and self._is_too_long(self._fenced_since):
            self._lift_fence()
        if self._early_since and self._is_too_long(self._early_since):
            self._lift_early()

    def _is_too_long(self, since: Moment) -> bool:
        moment, quiet_s = self._moment, self._plan.quiet_s
        is_idle = moment.idle_s - since.idle_s >= quiet_s
        return is_idle or moment.now_s - since.now_s >= BUSY_IN_DELAYS * quiet_s

    def _lift_early(self) -> None:
        self._queues.lift(_EARLY)
        self._aim = self._early_since = None

    def _lift_fence(self) -> None:
        if self._fence:
            self._queues.lift(self._fence.id)
        self._fence, self._fenced = None, []

    def _let_go(self, stage: Stage, recorded: Line) -> Go:
        self._lift_early()
        self.snares.choose()
        if stage.number is None:
            self.snares.release(Selector())
        else:
            self._last_number, self._is_putting_in = stage.number, True
            self._races.begin(stage.races)
            self._turns.begin(stage.turns, self._moment.now_s)
            self._parts.follow_master(stage.master)
            self._sorter.master = self._parts.live_replica(stage.master)
        if stage.victim and stage.number is not None:
            self.snares.arm(stage.number, recorded, stage.victim)
        elif recorded.do == "release":
            self.snares.release(recorded.selector or Selector())
        if not self._has_trigger():
            self._mark = len(self._events)
        self.departures += [Departure(self._last_number, stage, each) for each in self._missing]
        wait_s = round(max(self._timed_until_s - self._line_began_s, 0.0), 6)
        line = replace(
            self._parts.take(recorded), wait_s=wait_s, after=self._after, within_s=None, alias=None
        )
        self._missing, self._after = [], None
        return Go(line, stage.number)
