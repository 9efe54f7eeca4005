"""Turns the records of a run into its summary (history.py), one burst at a time.

A burst is the inputs between two waits for the network to go quiet. So a replay that keeps three
inputs of a trace of 200,000 events reads only three bursts.
"""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import pairwise

from msgspec import Struct
from msgspec.structs import asdict, replace

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import ENTRY_WRITES, SOUTHBOUND, class_named
from winnow.replay.derive.waves import WaveGatherer, is_report
from winnow.replay.history import Aim, Burst, PlayedLine
from winnow.replay.learn.fingerprints import Fingerprinter
from winnow.trace.events import Caught, Input, Message, Record, Settle, StateChange
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.scenarios.selecting import selects

_CRASH_MARGIN = 1.5
_CRASH_SLACK_US = 50_000


class Mark(Struct, frozen=True, array_like=True):
    """An input, or a wait for the network to go quiet, with its index among the trace's records."""

    position: int
    record: Input | Settle

    @property
    def number(self) -> int | None:
        return self.record.number if isinstance(self.record, Input) else None

    @property
    def time_us(self) -> int:
        return self.record.began_us if isinstance(self.record, Settle) else self.record.time_us

    @property
    def done_us(self) -> int:
        return self.record.time_us + (self.record.took_us if isinstance(self.record, Input) else 0)


def find_bursts(records: Sequence[Record]) -> list[list[Mark]]:
    """Divides a trace's inputs into groups, each ended by a wait for the network to go quiet.

    The first group is the start-up. If a crash ended the run in the middle of a group, the wait at
    its end is made up.
    """
    bursts: list[list[Mark]] = [[]]
    for position, record in enumerate(records):
        if type(record) is Input or type(record) is Settle:
            bursts[-1].append(Mark(position, record))
            if type(record) is Settle:
                bursts.append([])
    if bursts[-1]:
        bursts[-1].append(Mark(len(records), _lost_settle(bursts[-1], records[-1].time_us)))
    return [burst for burst in bursts if burst]


def _lost_settle(marks: list[Mark], end_us: int) -> Settle:
    """Makes up the final wait for a quiet network, for a run that a crash ended before it got
    there.

    If one of the last inputs was a `hold`, its message was still held at the crash. That final wait
    would release it, so it begins somewhat later than the crash came.
    """
    last = marks[-1].record
    waited_us = 0
    if any(mark.record.line.do == "hold" for mark in marks):
        waited_us = round(_CRASH_MARGIN * (end_us - last.time_us)) + _CRASH_SLACK_US
    began_us = last.time_us + waited_us
    return Settle(began_us, replace(SETTLE, wait_s=waited_us / 1e6), began_us, last.master)


def switches_named_by(line: Line) -> set[int]:
    selectors = [each for each in (line.selector, line.after) if each]
    named = (line.a, line.b, line.switch, *(each.switch for each in selectors))
    return {switch for switch in named if switch is not None}


class BurstReader:
    """Summarizes one group of a trace's inputs, from one wait for a quiet network to the next, with
    the events that followed each input. `before` is the wait that ended the previous group.
    """

    def __init__(
        self,
        records: Sequence[Record],
        before: Mark,
        marks: list[Mark],
        fingerprinter: Fingerprinter,
        quiet_s: float,
    ) -> None:
        self._records = records
        self._marks = marks
        self._previous = [before, *marks[:-1]]
        self._fingerprinter = fingerprinter
        self._named = set().union(*(switches_named_by(each.record.line) for each in marks))
        self._starts = list(map(self._start_of, self._previous, marks))
        within = (records[at] for at in range(before.position + 1, marks[-1].position))
        self._victims = {each.input_number: each.message for each in within if type(each) is Caught}
        catchers = {position: number for number, position in self._victims.items()}
        self._gatherer = WaveGatherer(records, fingerprinter, quiet_s, self._named, catchers)

    def _start_of(self, previous: Mark, mark: Mark) -> int:
        """Returns the index of the trace's record at which an input, or a wait for quiet, took
        effect.

        A wait did so before its own record, which marks its end.
        """
        if mark.number is not None:
            return mark.position
        span = range(previous.position + 1, mark.position)
        return span.start + bisect_left(
            span, mark.time_us + 1, key=lambda position: self._records[position].time_us
        )

    def read(self) -> Burst:
        bounds = [self._previous[0].position + 1, *self._starts, self._marks[-1].position]
        for index, (start, end) in enumerate(pairwise(bounds), start=-1):
            self._gatherer.read(index, range(start, end))
        waves = self._gatherer.waves(len(self._marks))
        return tuple(replace(self._step(at), waves=tuple(some)) for at, some in enumerate(waves))

    def _step(self, index: int) -> PlayedLine:
        mark, previous = self._marks[index], self._previous[index]
        record = mark.record
        step = PlayedLine(
            replace(record.line, orderings=(), alias=None),
            mark.number,
            mark.time_us,
            waited_us=max(mark.time_us - previous.done_us, 0),
            aim=self._aim(index),
            races=tuple(each for each in record.line.orderings if each.is_a_race),
        )
        if isinstance(record, Settle):
            # Its own record has the master at its end.
            return replace(step, master=previous.record.master)
        step = replace(
            step,
            master=record.master,
            had_effect=record.changed,
            took_us=record.took_us,
            leaders=record.leaders,
        )
        if record.line.do in ("drop", "hold"):
            has_caught = record.number in self._victims
            return replace(step, had_effect=has_caught, victim=self._victim(record))
        return replace(step, reporters=self._reporters(index)) if record.line.host else step

    def _aim(self, index: int) -> Aim | None:
        """Returns the event that the input at `index` was timed to, by the `after` of its scenario
        line.

        None if it has no `after`, if that event never came, or if it was only a switch's report of
        the input before, which comes at once in every run. But a fault that cuts a replica off
        keeps even that aim, since only an aim lets it in before the replica has finished its work.
        """
        after = self._marks[index].record.line.after
        if after is None:
            return None
        for position in range(self._previous[index].position + 1, self._starts[index]):
            event = self._records[position]
            if not (isinstance(event, Message | StateChange) and selects(after, event)):
                continue
            if after.nth:  # a narrower description would count other events
                return Aim(after, self._marks[index].time_us, is_chatter=False)
            cuts_off = KINDS[self._marks[index].record.line.do].cuts_off
            if is_report(event, self._records) and not cuts_off:
                return None
            if position in self._gatherer.chatter:
                return Aim(after, event.time_us, is_chatter=True)
            fingerprint = self._fingerprinter.fingerprint_of(event)
            if fingerprint.switch not in self._named:
                fingerprint = replace(fingerprint, switch=None)
            return Aim(_narrowed(after, fingerprint), event.time_us, is_chatter=False)
        return None

    def _victim(self, trap: Input) -> Selector | None:
        """Describes the very message that a `drop` input caught, so that a replay loses that one
        again.
        """
        if trap.line.do != "drop" or trap.number not in self._victims:
            return None
        message = self._records[self._victims[trap.number]]
        assert isinstance(message, Message)
        fingerprint = self._fingerprinter.fingerprint_of(message)
        # Controllers shuffle their flow-mods, and it matters which entry is lost.
        if fingerprint.type and (entry := SOUTHBOUND.entry_of(message.data)):
            fingerprint = replace(fingerprint, hex=entry.match.hex())
        return _narrowed(trap.line.selector or Selector(), fingerprint)

    def _reporters(self, index: int) -> tuple[int, ...]:
        """Lists the switches that sent a packet-in for the frame of the input at `index`, in the
        order in which the controller answered them with a flow-mod.
        """
        reported: set[int] = set()
        answered: dict[int, None] = {}
        for position in range(self._marks[index].position, self._marks[index + 1].position):
            if type(message := self._records[position]) is Message:
                kind = self._fingerprinter.form_of(message).content.type
                if class_named(kind) is MessageClass.FRAME_IN and is_report(message, self._records):
                    reported.add(message.source)
                elif kind in ENTRY_WRITES and message.dest in reported:
                    answered[message.dest] = None
        return tuple(answered)


def _narrowed(selector: Selector, fingerprint: Selector) -> Selector:
    """Narrows a scenario's description of messages (`selector`) to one event that it matched, by
    filling in the fields that it left open from that event's `fingerprint`.
    """
    given = {name: value for name, value in asdict(selector).items() if value not in (None, "")}
    return replace(fingerprint, **given | {"nth": None})
