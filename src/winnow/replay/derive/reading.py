"""Reads the records of a run as a history, a burst at a time.

A replay that keeps three inputs of a trace of 200,000 events reads three bursts.
"""

from bisect import bisect_left
from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass
from math import inf

from msgspec import Struct
from msgspec.structs import asdict, replace

from winnow.replay.history import Aim, Burst, Step, Wave
from winnow.replay.learn.fingerprints import ChatterFilter, Fingerprinter, Form, with_ends
from winnow.trace.events import (
    Caught,
    Connection,
    Fate,
    Input,
    Message,
    Node,
    Outcome,
    Record,
    Settle,
    StateChange,
)
from winnow.trace.lines import SETTLE, WAVE_S, Line, Selector
from winnow.trace.selecting import selects

# What a switch sends by itself, or because of what happened at another switch.
_UNASKED = ("FLOW_REMOVED", "PACKET_IN")
_FLOW_MOD_MATCH_AT = 48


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


def find_bursts(records: Sequence[Record]) -> list[list[Mark]]:
    """The first is the start-up. A run that a crash cut short gets the settle that it lacks."""
    bursts: list[list[Mark]] = [[]]
    for position, record in enumerate(records):
        if type(record) is Input or type(record) is Settle:
            bursts[-1].append(Mark(position, record))
            if type(record) is Settle:
                bursts.append([])
    if bursts[-1]:
        last = bursts[-1][-1].record
        bursts[-1].append(
            Mark(len(records), Settle(last.time_us, SETTLE, last.time_us, last.master))
        )
    return [burst for burst in bursts if burst]


def switches_named_by(line: Line) -> set[int]:
    selectors = [each for each in (line.selector, line.after) if each]
    named = (line.a, line.b, line.switch, *(each.switch for each in selectors))
    return {switch for switch in named if switch is not None}


@dataclass(slots=True)
class _OpenWave:
    first: Message | StateChange
    form: Form
    is_named: bool  # its switch, if it has one
    last_us: int
    delivered_us: int | None
    delivered_after: int
    held_by: int | None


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
        self._before = before
        self._marks = marks
        self._fingerprinter = fingerprinter
        self._quiet_us = 1e6 * quiet_s
        self._filter = ChatterFilter(records, fingerprinter.profile, quiet_s)
        self._named = set().union(*(switches_named_by(each.record.line) for each in marks))
        self._starts = [self._start_of(mark) for mark in marks]
        self._chatter: set[int] = set()
        self._victims: dict[int, int] = {}  # from the number of a drop or hold to a position
        self._latest: dict[Hashable, _OpenWave] = {}  # a wave goes on even if a line cuts it
        self._held: dict[int, _OpenWave] = {}
        self._holds: dict[
            tuple[Node, Node], tuple[int, int]
        ] = {}  # the caught message, and by what

    def _start_of(self, mark: Mark) -> int:
        """A settle is recorded when it ends, but takes effect when it begins."""
        if mark.number is not None:
            return mark.position
        earlier = (each.position for each in reversed(self._marks) if each.position < mark.position)
        span = range(next(earlier, self._before.position) + 1, mark.position)
        return span.start + bisect_left(
            span, mark.time_us + 1, key=lambda position: self._records[position].time_us
        )

    def read(self) -> Burst:
        marks, starts = self._marks, self._starts
        for position in range(self._before.position + 1, marks[-1].position):
            if type(record := self._records[position]) is Caught:
                self._victims[record.input_number] = record.message
        self._waves(-1, self._before.position + 1, starts[0])
        ends = [*starts[1:], marks[-1].position]
        waves = [self._waves(index, starts[index], ends[index]) for index in range(len(marks))]
        closed = [[self._closed(each) for each in some] for some in waves]
        for index, wave in self._cut_short(waves):
            closed[index].append(wave)
        steps, before_us = [], self._before.record.time_us
        for index, mark in enumerate(marks):
            line, victim = mark.record.line, self._victims.get(mark.number or 0)
            is_trap = line.do in ("drop", "hold")
            changed = isinstance(mark.record, Settle) or mark.record.changed
            steps.append(
                Step(
                    replace(line, orderings=(), alias=None),
                    mark.number,
                    mark.time_us,
                    waited_us=max(mark.time_us - before_us, 0),
                    master=mark.record.master if mark.number is not None else self._master(index),
                    had_effect=victim is not None if is_trap else changed,
                    waves=tuple(closed[index]),
                    aim=self._aim(index),
                    victim=self._victim(line, victim) if is_trap and victim else None,
                    reporters=self._reporters(
                        line, starts[index], marks[min(index + 1, len(marks) - 1)].position
                    ),
                )
            )
            before_us = mark.time_us
        return tuple(steps)

    def _master(self, index: int) -> int | None:
        """When a settle began. Its record has only the master at its end."""
        return (self._marks[index - 1] if index else self._before).record.master

    def _waves(self, index: int, start: int, end: int) -> list[_OpenWave]:
        waves: list[_OpenWave] = []
        hold_of = {position: number for number, position in self._victims.items()}
        for position in range(start, end):
            record = self._records[position]
            if type(record) is Outcome:
                self._note_outcome(record, index)
            if type(record) is not Message and type(record) is not StateChange:
                continue
            form = self._fingerprinter.form_of(record)
            is_held = type(record) is Message and record.fate is Fate.HELD
            ends = _ends_of(record)
            if is_held and position in hold_of:
                self._holds.setdefault(ends, (position, hold_of[position]))
            if self._filter.is_chatter(position, form):
                self._chatter.add(position)
                continue
            if ends[0] >= 0 and not (form.content.type in _UNASKED and self._is_unasked(record)):
                continue
            is_named = max(ends) < 0 or max(ends) in self._named
            key = form.kind, *(None if node >= 0 and not is_named else node for node in ends)
            wave, time_us = self._latest.get(key), record.time_us
            if wave is None or time_us - wave.last_us > 1e6 * WAVE_S:
                wave = self._latest[key] = _OpenWave(
                    record, form, is_named, 0, time_us, index, None
                )
                waves.append(wave)
                # What a hold has caught is left to that hold. What waits behind it is not.
                if position in hold_of or (type(record) is Message and record.fate is Fate.LOST):
                    wave.delivered_us = None
                elif is_held:
                    self._held[position] = wave
                    wave.held_by = self._holds.get(ends, (0, None))[1]
            wave.last_us = time_us
        return waves

    def _is_unasked(self, message: Message | StateChange) -> bool:
        return type(self._records[message.cause]) not in (Input, Connection)

    def _note_outcome(self, outcome: Outcome, index: int) -> None:
        self._holds = {ends: at for ends, at in self._holds.items() if at[0] != outcome.message}
        if wave := self._held.pop(outcome.message, None):
            wave.delivered_us, wave.delivered_after = outcome.time_us, index

    def _closed(self, wave: _OpenWave) -> Wave:
        fingerprint = self._fingerprinter.fingerprint_of(wave.first)
        delay_s = self._fingerprinter.profile.delays_s.get(wave.form.kind)
        return Wave(
            fingerprint if wave.is_named else replace(fingerprint, switch=None),
            wave.first.time_us,
            wave.delivered_us,
            wave.delivered_after,
            self._fingerprinter.is_like_chatter(wave.form.kind),
            wave.held_by,
            usual_delay_us=None if delay_s is None else round(1e6 * delay_s),
        )

    def _cut_short(self, waves: list[list[_OpenWave]]) -> Iterator[tuple[int, Wave]]:
        """The sequels that never came, each with the index of the last line that came first."""
        sequels, times_us = (
            self._fingerprinter.profile.sequels,
            [each.time_us for each in self._marks],
        )
        following: dict[frozenset[Node], _OpenWave] = {}
        for wave in reversed([each for some in waves for each in some]):
            message = wave.first
            if not (wave.is_named and isinstance(message, Message)):
                continue
            ends = frozenset(_ends_of(message))
            sequel, after = sequels.get(wave.form.kind), following.get(ends)
            following[ends] = wave
            if (
                sequel is None
                or wave.delivered_us is None
                or (after and after.form.kind == sequel.kind)
            ):
                continue
            until_us = min(
                wave.delivered_us + self._quiet_us, after.first.time_us if after else inf
            )
            index = bisect_left(times_us, until_us) - 1
            if index > wave.delivered_after:
                source, dest = (
                    (message.dest, message.source) if sequel.is_reply else _ends_of(message)
                )
                fingerprint = with_ends(sequel.content, source, dest)
                is_like_chatter = self._fingerprinter.is_like_chatter(sequel.kind)
                yield (
                    index,
                    Wave(
                        fingerprint, times_us[index], None, index, is_like_chatter, is_due_only=True
                    ),
                )

    def _aim(self, index: int) -> Aim | None:
        """None too if it had come before the last line, or is that line's own report."""
        after = self._marks[index].record.line.after
        start = self._marks[index - 1].position if index else self._before.position
        for position in range(start + 1, self._starts[index]) if after else ():
            event = self._records[position]
            if after and isinstance(event, Message | StateChange) and selects(after, event):
                if _ends_of(event)[0] >= 0 and not self._is_unasked(event):
                    return None
                fingerprint = self._fingerprinter.fingerprint_of(event)
                if fingerprint.switch not in self._named:
                    fingerprint = replace(fingerprint, switch=None)
                is_chatter = position in self._chatter
                narrowed = after if is_chatter else _narrowed(after, fingerprint)
                return Aim(narrowed, event.time_us, is_chatter)
        return None

    def _victim(self, line: Line, position: int) -> Selector:
        message = self._records[position]
        assert isinstance(message, Message)
        fingerprint = self._fingerprinter.fingerprint_of(message)
        # Controllers shuffle their flow-mods, and it matters which entry is lost.
        if line.do == "drop" and fingerprint.type == "FLOW_MOD":
            size = int.from_bytes(message.data[_FLOW_MOD_MATCH_AT + 2 : _FLOW_MOD_MATCH_AT + 4])
            match = message.data[_FLOW_MOD_MATCH_AT : _FLOW_MOD_MATCH_AT + size]
            fingerprint = replace(fingerprint, hex=match.hex())
        return _narrowed(line.selector or Selector(), fingerprint)

    def _reporters(self, line: Line, start: int, end: int) -> tuple[int, ...]:
        if line.host is None:
            return ()
        reported: set[int] = set()
        answered: dict[int, None] = {}
        for position in range(start, end):
            if type(message := self._records[position]) is Message:
                kind = self._fingerprinter.form_of(message).content.type
                if kind == "PACKET_IN" and not self._is_unasked(message):
                    reported.add(message.source)
                elif kind == "FLOW_MOD" and message.dest in reported:
                    answered[message.dest] = None
        return tuple(answered)


def _ends_of(event: Message | StateChange) -> tuple[Node, Node]:
    if isinstance(event, StateChange):
        return ~event.replica, ~event.replica
    return event.source, event.dest


def _narrowed(selector: Selector, fingerprint: Selector) -> Selector:
    """The selector, with what it left open taken from the event that it met."""
    given = {name: value for name, value in asdict(selector).items() if value not in (None, "")}
    return replace(fingerprint, **given | {"nth": None})
