"""Gathers, in one pass over a trace, the few kinds of event that a diagnosis needs.

Events are known by their *positions*, which are their indices among the trace's records.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import pairwise
from typing import NamedTuple

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import SOUTHBOUND, class_of, grants_mastership
from winnow.trace.events import (
    Caught,
    Connection,
    Fate,
    Input,
    Message,
    Outcome,
    Settle,
    StateChange,
    Trace,
)
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line

# The inputs that change what the tables should say. All others are faults of the control plane.
CHANGES = {"run", "apply", "undo", "invoke", *(name for name in KINDS if KINDS[name].rewires)}
_WRITE = MessageClass.WRITE
_TELLING = (_WRITE, MessageClass.CLAIM, MessageClass.GRANT)
_LEAST_QUIET_S = 0.12  # the shortest silence after which the testbed judges a run for the last time


class Step(NamedTuple):
    """An input that had an effect, with its `position`: its index among the trace's records.

    For an input that drops or holds a message, that is where it caught the message, and not where
    it was set up.
    """

    position: int
    number: int
    line: Line
    master: int | None  # the replica that was master of the most switches just before
    caught: Message | None = None

    @property
    def is_change(self) -> bool:
        return self.line.do in CHANGES


class Chronicle:
    def __init__(self, trace: Trace) -> None:
        self.records = trace.records
        self.steps: list[Step] = []
        self.settles: list[int] = []
        self.takeovers: list[int] = []  # a switch took another master, or another generation of it
        self.states: list[tuple[int, StateChange]] = []
        # For each switch: its role requests, the answers to them, and its connections.
        self.roles: dict[int, list[tuple[int, Message | Connection]]] = defaultdict(list)
        self.outcomes: dict[int, Fate] = {}  # what became of each message that was held
        self._prompts: list[int] = []  # the events that the controller may answer with a write
        self._work: list[int] = []  # those events, and the controller's writes
        self._traps: dict[int, Input] = {}
        self._holds: list[tuple[int, int]] = []  # when each message was held, and released
        self._masters: dict[int, int] = {}
        self._generations: dict[int, bytes] = {}
        self._renewals: dict[int, list[int]] = defaultdict(list)  # by switch, with the same master
        # The testbed takes a controller to have finished after a silence that it learns from that
        # controller's own pauses. A silence of twice that length is no accident of scheduling.
        self._rest_us = 2e6 * max(trace.summary.quiet_s, _LEAST_QUIET_S)
        self._batching_us = 2e6 * trace.summary.quiet_s
        for position, record in enumerate(trace.records):
            if type(record) is not Message:
                self._take_other(position, record)
            elif (message_class := class_of(record.data)) in _TELLING:
                self._take_message(position, record, message_class)
        self.changes = [step for step in self.steps if step.is_change]
        # A certificate repeats the diagnoses of its logs, so those of older ones must not change.
        if trace.header.follows_real_frames and self._renews_by_habit():
            self.takeovers = sorted(set(self.takeovers).difference(*self._renewals.values()))

    def _renews_by_habit(self) -> bool:
        """Whether a master claims its switches anew more often than the faults can explain.

        Some do so on a timer, with their clock as the generation. That is no takeover.
        """
        faults = sum(KINDS[step.line.do].cuts_off for step in self.steps)
        return max(map(len, self._renewals.values()), default=0) > faults + 1

    def has_rested(self, since: int, until: int) -> bool:
        """Whether the controller had finished all its work at some moment between two records of
        the trace.

        It had if a wait for the network to go quiet ended there, or if it was long silent while no
        message was held back.
        """
        if bisect_right(self.settles, since) < bisect_left(self.settles, until):
            return True
        work = self._work[bisect_right(self._work, since) : bisect_left(self._work, until)]
        return any(
            self.records[later].time_us - self.records[earlier].time_us > self._rest_us
            and not any(held < later <= released for held, released in self._holds)
            for earlier, later in pairwise((since, *work, until))
        )

    def is_answer(self, news: int, position: int) -> bool:
        """Whether the record at `position` came soon enough to be the controller's answer to the
        change at `news`: within twice the time for which the controller batches its work.
        """
        lag_us = self.records[position].time_us - self.records[news].time_us
        return 0 <= lag_us <= self._batching_us

    def is_amid_writes(self, news: Step) -> bool:
        """Whether this change to the network came while the controller was still writing to the
        switches in answer to the change before it.
        """
        before = max((it.position for it in self.changes if it.position < news.position), default=0)
        work = self._work[bisect_right(self._work, before) : bisect_left(self._work, news.position)]
        has_written = any(isinstance(self.records[each], Message) for each in work)
        return has_written and not self.has_rested(before, news.position)

    def is_unprompted(self, position: int) -> bool:
        """Whether the controller had been told nothing since it last finished its work, so that
        the record at this position must be a timer's doing."""
        prompts = bisect_right(self._prompts, position)
        return prompts > 0 and self.has_rested(self._prompts[prompts - 1], position)

    def burst_around(self, position: int) -> range:
        """Returns the stretch of the trace's records around this one, from the last time that the
        network had been left to go quiet until the next.
        """
        before = bisect_left(self.settles, position)
        start = self.settles[before - 1] if before else 0
        return range(start, self.settles[before] if self.settles[before:] else len(self.records))

    def _take_message(
        self, position: int, message: Message, message_class: MessageClass | None
    ) -> None:
        if message.source < 0 and message.dest < 0:
            return
        if message_class is _WRITE:
            self._work.append(position)
        else:
            self.roles[max(message.source, message.dest)].append((position, message))
            if grants_mastership(message.data):
                generation = SOUTHBOUND.generation_of(message.data)
                self._take_grant(position, message.source, message.dest, generation)

    def _take_grant(self, position: int, switch: int, master: int, generation: bytes) -> None:
        is_new = self._masters.get(switch, master) != master
        is_new |= self._generations.get(switch, generation) != generation
        if is_new and self.settles:
            self.takeovers.append(position)
            if self._masters[switch] == master:
                self._renewals[switch].append(position)
            self._prompt(position)
        self._masters[switch], self._generations[switch] = master, generation

    def _take_other(self, position: int, record: object) -> None:
        if type(record) is Input and record.line.selector is not None:
            self._traps[record.number] = record
        elif type(record) is Input and record.changed:
            self.steps.append(Step(position, record.number, record.line, record.master))
            self._prompt(position)
        elif type(record) is Caught and (trap := self._traps.pop(record.input_number, None)):
            caught = self.records[record.message]
            if isinstance(caught, Message):
                self.steps.append(Step(position, trap.number, trap.line, trap.master, caught))
        elif type(record) is Outcome:
            self.outcomes[record.message] = record.fate
            self._holds.append((record.message, position))
            self._prompt(position)
        elif type(record) is Settle:
            self.settles.append(position)
        elif type(record) is StateChange:
            self.states.append((position, record))
        elif type(record) is Connection:
            self.roles[record.switch].append((position, record))
            # A master may use a new generation just to claim a switch that has come back.
            if self._masters.get(record.switch) == ~record.replica:
                self._generations.pop(record.switch, None)

    def _prompt(self, position: int) -> None:
        self._prompts.append(position)
        self._work.append(position)
