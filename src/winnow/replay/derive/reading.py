"""Reads the records of a run as a history, a burst at a time.

A replay that keeps three inputs of a trace of 200,000 events reads three bursts.
"""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import pairwise

from msgspec import Struct
from msgspec.structs import asdict, replace

from winnow.replay.derive.waves import WaveGatherer, is_report
from winnow.replay.history import Aim, Burst, PlayedLine
from winnow.replay.learn.fingerprints import Fingerprinter
from winnow.trace.events import Caught, Input, Message, Record, Settle, StateChange
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.scenarios.selecting import selects

FLOW_MOD_MATCH_AT = 48
_CRASH_MARGIN = 1.5
_CRASH_SLACK_US = 50_000


class Mark(Struct, frozen=True, array_like=True):
    """A line among the records."""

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
    """The first is the start-up. A run that a crash cut short gets the settle that it lacks."""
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
    """The crash came while a line waited, with the holds in force. They must last until then."""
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
    """Reads one burst. `before` is the settle that ended the last."""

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
        """A settle is recorded when it ends, but takes effect when it begins."""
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
        waves = self._gatherer.waves([mark.time_us for mark in self._marks])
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
            races=tuple(each for each in record.line.orderings if each.first and each.then),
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
            victim = self._victim(record)
            return replace(step, had_effect=victim is not None, victim=victim)
        return replace(step, reporters=self._reporters(index)) if record.line.host else step

    def _aim(self, index: int) -> Aim | None:
        """None too if it had come before the last line, or is that line's own report."""
        after = self._marks[index].record.line.after
        if after is None:
            return None
        for position in range(self._previous[index].position + 1, self._starts[index]):
            event = self._records[position]
            if not (isinstance(event, Message | StateChange) and selects(after, event)):
                continue
            if is_report(event, self._records):
                return None
            if position in self._gatherer.chatter:
                return Aim(after, event.time_us, is_chatter=True)
            fingerprint = self._fingerprinter.fingerprint_of(event)
            if fingerprint.switch not in self._named:
                fingerprint = replace(fingerprint, switch=None)
            return Aim(_narrowed(after, fingerprint), event.time_us, is_chatter=False)
        return None

    def _victim(self, trap: Input) -> Selector | None:
        if trap.number not in self._victims:
            return None
        message = self._records[self._victims[trap.number]]
        assert isinstance(message, Message)
        fingerprint = self._fingerprinter.fingerprint_of(message)
        # Controllers shuffle their flow-mods, and it matters which entry is lost.
        if trap.line.do == "drop" and fingerprint.type == "FLOW_MOD":
            match = message.data[FLOW_MOD_MATCH_AT:]
            fingerprint = replace(fingerprint, hex=match[: int.from_bytes(match[2:4])].hex())
        return _narrowed(trap.line.selector or Selector(), fingerprint)

    def _reporters(self, index: int) -> tuple[int, ...]:
        reported: set[int] = set()
        answered: dict[int, None] = {}
        for position in range(self._marks[index].position, self._marks[index + 1].position):
            if type(message := self._records[position]) is Message:
                kind = self._fingerprinter.form_of(message).content.type
                if kind == "PACKET_IN" and is_report(message, self._records):
                    reported.add(message.source)
                elif kind == "FLOW_MOD" and message.dest in reported:
                    answered[message.dest] = None
        return tuple(answered)


def _narrowed(selector: Selector, fingerprint: Selector) -> Selector:
    """The selector, with what it left open taken from the event that it met."""
    given = {name: value for name, value in asdict(selector).items() if value not in (None, "")}
    return replace(fingerprint, **given | {"nth": None})
