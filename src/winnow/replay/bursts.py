"""Reads a recording as bursts: the lines up to a settle, and the events among them.

Every settle wipes the slate, so a burst is read by itself, and only if a replay keeps part of it.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property

from msgspec import Struct

from winnow.replay.beats import WAVE_US
from winnow.replay.fingerprints import Lore, Print, Printer, Sort, Sorter
from winnow.replay.plan import Known
from winnow.trace.events import (
    Caught,
    Connection,
    Fate,
    Input,
    Message,
    Record,
    Settle,
    StateChange,
)
from winnow.trace.lines import Line, Selector
from winnow.trace.selecting import selects

_MAX_PRINTS = 256
_PROMPTS = (Input, Connection)


@dataclass(slots=True)
class Event:
    position: int
    record: Message | StateChange
    sort: Sort
    is_reflex: bool  # a switch's report of an input, or its HELLO, which comes at once in every run
    wave: list["Event"] = field(repr=False)  # those of its type that came without a break

    @property
    def time_us(self) -> int:
        return self.record.time_us

    @property
    def is_work(self) -> bool:
        return not (self.sort.is_chatter or self.is_reflex)


@dataclass(slots=True)
class Step:
    """A line of the recording. Its window is the records since the line before."""

    position: int
    record: Input | Settle
    window_start: int
    window_start_us: int
    master_before: int | None
    # Where its `after` began to look, and what it found.
    mark: int
    trigger: int | None = None

    @property
    def line(self) -> Line:
        return self.record.line

    @property
    def number(self) -> int | None:
        return self.record.number if isinstance(self.record, Input) else None

    @property
    def due_us(self) -> int:
        return self.record.began_us if isinstance(self.record, Settle) else self.record.time_us


class Burst:
    def __init__(self, steps: list[Step], reader: "Reader") -> None:
        self.steps = steps
        self.numbers = [step.number for step in steps if step.number is not None]
        last = steps[-1]
        self._end = last.position if last.number is None else len(reader.records)
        self._reader = reader

    @cached_property
    def events(self) -> list[Event]:
        first = self.steps[0]
        return list(self._reader.events(first.window_start, self._end, first.master_before))

    @cached_property
    def _positions(self) -> list[int]:
        return [event.position for event in self.events]

    def between(self, start: int, end: int) -> list[Event]:
        return self.events[bisect_left(self._positions, start) : bisect_left(self._positions, end)]

    def following(self, start: int) -> list[Event]:
        return self.between(start, self._end)

    def event_at(self, position: int) -> Event:
        """A trigger may lie before the burst, in the settle that ended the last one."""
        found = self.between(position, position + 1)
        return found[0] if found else next(self._reader.events(position, position + 1, None))

    def known(self, event: Event, *, alone: bool = False, with_others: bool = False) -> Known:
        prints = self.prints([event] if alone else event.wave)
        others: list[Event] = []
        if with_others:
            same_type = (each for each in self.events if each.sort == event.sort)
            others = [each for each in same_type if each.wave is not event.wave]
        return Known(
            event.sort,
            exact=frozenset(each.exact for each in prints),
            masked=frozenset(each.masked for each in prints),
            others=frozenset(each.masked for each in self.prints(others)),
        )

    def prints(self, events: list[Event]) -> list[Print]:
        return [self._reader.print_of(event.record) for event in events[:_MAX_PRINTS]]


class Script(Struct, frozen=True):
    """The lines of a recording."""

    bursts: list[list[Step]]
    caught: dict[int, int]  # from a drop's or hold's number to its message


def read_script(records: Sequence[Record]) -> Script:
    script = Script([], {})
    steps: list[Step] = []
    last: Step | None = None
    for position, record in enumerate(records):
        if type(record) is Message:
            continue
        if type(record) is Caught:
            script.caught[record.input_number] = record.message
        elif type(record) is Input or type(record) is Settle:
            is_start_up = last is None and type(record) is Settle
            last = _step(records, position, record, last)
            if not is_start_up:
                steps.append(last)
            if steps and type(record) is Settle:
                script.bursts.append(steps)
                steps = []
    if steps:
        script.bursts.append(steps)
    return script


def _step(
    records: Sequence[Record], position: int, record: Input | Settle, last: Step | None
) -> Step:
    if last is None:
        return Step(position, record, position, record.time_us, None, position)
    step = Step(
        position,
        record,
        window_start=last.position + 1,
        window_start_us=last.record.time_us,
        master_before=last.record.master,
        mark=_mark_after(records, last),
    )
    if record.line.after:
        step.trigger = _find(records, record.line.after, step)
    return step


def _mark_after(records: Sequence[Record], last: Step) -> int:
    if last.trigger is not None:
        return last.trigger + 1
    window = range(last.window_start, last.position)
    return last.window_start + bisect_left(
        window, last.due_us, key=lambda position: records[position].time_us
    )


def _find(records: Sequence[Record], selector: Selector, step: Step) -> int | None:
    for position in range(step.mark, step.position):
        record = records[position]
        if record.time_us > step.due_us:
            return None
        if selects(selector, record):
            return position
    return None


class Reader:
    def __init__(
        self, records: Sequence[Record], script: Script, lore: Lore, quiet_s: float
    ) -> None:
        self.quiet_s = quiet_s
        self.records = records
        self.lore = lore
        self.printer = Printer(lore)
        self.caught = script.caught
        self.bursts = [Burst(steps, self) for steps in script.bursts]

    def events(self, start: int, end: int, master: int | None) -> Iterator[Event]:
        sorter = Sorter(self.lore, self.printer, self.quiet_s)
        sorter.master = master
        waves: dict[Sort, list[Event]] = {}
        for position in range(start, end):
            record = self.records[position]
            if type(record) is Message:
                time_s = record.time_us / 1e6
                sort = sorter.of_message(record.source, record.dest, record.data, time_s)
                is_reflex = record.source >= 0 and type(self.records[record.cause]) in _PROMPTS
            elif type(record) is StateChange:
                sort, is_reflex = sorter.of_state(record), False
            else:
                sorter.master = record.master if type(record) is Input else sorter.master
                continue
            wave = waves.get(sort)
            if wave is None or record.time_us - wave[-1].time_us > WAVE_US:
                wave = waves[sort] = []
            wave.append(Event(position, record, sort, is_reflex, wave))
            yield wave[-1]

    def print_of(self, record: Message | StateChange) -> Print:
        if isinstance(record, StateChange):
            return self.printer.of_state(record)
        return self.printer.of_message(record.source, record.dest, record.data)


def went_freely(event: Event) -> bool:
    return isinstance(event.record, Message) and event.record.fate is Fate.DELIVERED
