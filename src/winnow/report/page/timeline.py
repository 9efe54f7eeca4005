"""Chooses the lanes and rows of a space-time diagram.

Even a minimal trace has thousands of messages. Chatter is left out, a wave of messages of one type
is one row, and a long stretch between two inputs keeps its two ends. Whatever is part of a race,
or was aimed at by a drop or a hold, always has a row of its own.
"""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import groupby, takewhile
from typing import Literal

from msgspec import Struct

from winnow.replay.fingerprints import Lore, Printer, Sorter
from winnow.replay.plan import Stage
from winnow.report.listing import content_of, text_of
from winnow.report.page.races import Marks, find_marks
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
    Trace,
)
from winnow.trace.words import describe_node

MOST_SWITCH_LANES = 4
_WAVE_US = 15_000
_MOST_DETAILS = 8
# The rows of a stretch that are kept at its start and at its end.
_HEAD_ROWS, _TAIL_ROWS = 11, 3
_MOST_ROWS = 120


class Lane(Struct, frozen=True):
    name: str
    remark: str
    is_replica: bool


class Row(Struct):
    kind: Literal["input", "settle", "message", "state", "connection", "gap"]
    time_s: float  # since the first input that is shown
    text: str = ""
    step: int = 0  # of an input, from 1
    sources: set[int] = set()  # lanes
    dests: set[int] = set()
    count: int = 0
    fate: Literal["delivered", "held", "lost"] = "delivered"
    details: list[str] = []
    remark: str = ""  # its part in a race
    is_kept: bool = False


class Span(Struct, frozen=True):
    """The rows of one race."""

    first: int
    last: int


class Timeline(Struct, frozen=True):
    lanes: list[Lane]
    rows: list[Row]
    races: list[Span]
    end_s: float
    chatter: int  # messages that were left out


def timeline_of(
    trace: Trace, start: int, switches: list[int], lore: Lore, stages: tuple[Stage, ...]
) -> Timeline:
    """From the record at `start`. The first of `switches` get lanes, and then the busiest."""
    records = trace.records
    types = _types_from(records, start, Sorter(lore, Printer(lore), trace.summary.quiet_s))
    marks = find_marks(records, types, stages)
    remarks = _remarks(records, start, marks)
    shown = [at for at in types if types[at] or at in remarks]
    messages = [each for at in shown if isinstance(each := records[at], Message)]
    lanes, lane_of = _lanes(trace, start, switches, messages)

    origin_us = records[start].time_us if records[start:] else 0
    builder = _RowBuilder(records, lane_of, origin_us)
    for position in shown:
        builder.add(position, types[position], remarks.get(position))
    rows = list(_shortened(builder.rows))
    index_of = {id(row): index for index, row in enumerate(rows)}
    races = [(each.after, each.input, each.before) for each in marks.windows]
    spans = []
    for race in (*races, *marks.overtakings):
        marked = [builder.row_of[at] for at in race if at in builder.row_of]
        indexes = [index_of[id(row)] for row in marked]
        spans += [Span(min(indexes), max(indexes))] if indexes else []
    end_s = trace.summary.seconds - origin_us / 1e6
    return Timeline(lanes, rows, _joined(spans), end_s, len(types) - len(shown))


def _types_from(records: Sequence[Record], start: int, sorter: Sorter) -> dict[int, str]:
    """By position; empty for chatter."""
    types = {}
    end = len(records)
    while end > start and isinstance(records[end - 1], Connection | Settle):
        end -= 1  # the tearing down of the run
    for position in range(start, end):
        record = records[position]
        name, is_chatter = "other", False
        if isinstance(record, Message) and len(record.data) > 1:
            time_s = record.time_us / 1e6
            name, is_chatter, _ = sorter.of_message(record.source, record.dest, record.data, time_s)
            is_chatter &= not (record.source >= 0 and isinstance(records[record.cause], Input))
        elif isinstance(record, StateChange):
            name, is_chatter, _ = sorter.of_state(record)
        types[position] = "" if is_chatter else name
    return types


def _remarks(records: Sequence[Record], start: int, marks: Marks) -> dict[int, str]:
    inputs = [(at, each) for at, each in enumerate(records) if at >= start and type(each) is Input]
    step_at = {at: step for step, (at, _) in enumerate(inputs, 1)}
    step_of = {each.number: step_at[at] for at, each in inputs}
    remarks = {
        each.message: f"caught by step {step_of[each.input_number]}"
        for each in records[start:]
        if isinstance(each, Caught) and each.input_number in step_of
    }
    for first, second in marks.overtakings:
        remarks |= {first: "must arrive first", second: "must arrive second"}
    for window in marks.windows:
        if window.after is not None:
            remarks[window.after] = f"step {step_at[window.input]} comes just after this"
        if window.before is not None:
            remarks[window.before] = f"must not arrive before step {step_at[window.input]}"
    return remarks


def _lanes(
    trace: Trace, start: int, switches: list[int], messages: list[Message]
) -> tuple[list[Lane], dict[Node, int]]:
    first = trace.records[start] if trace.records[start:] else None
    master = first.master if isinstance(first, Input) else None
    replicas = range(trace.header.target.replicas)
    lanes = [
        Lane(describe_node(~number), "master at first" if number == master else "", True)
        for number in replicas
    ]
    lane_of = {~number: number for number in replicas}
    traffic = Counter(max(each.source, each.dest) for each in messages)
    busy = [switch for switch, _ in traffic.most_common() if switch >= 0]
    everyone = trace.header.topology.switches
    chosen = [each for each in dict.fromkeys(switches or busy) if each in everyone]
    for switch in sorted(chosen[:MOST_SWITCH_LANES]):
        lane_of[switch] = len(lanes)
        lanes.append(Lane(describe_node(switch), "", False))
    if others := [switch for switch in everyone if switch not in lane_of]:
        lane_of |= dict.fromkeys(others, len(lanes))
        name = f"{len(others):,} others" if others[1:] else describe_node(others[0])
        lanes.append(Lane(name, "", False))
    return lanes, lane_of


class _RowBuilder:
    def __init__(self, records: Sequence[Record], lane_of: dict[Node, int], origin_us: int) -> None:
        self.rows: list[Row] = []
        self.row_of: dict[int, Row] = {}
        self._records = records
        self._lane_of = lane_of
        self._origin_us = origin_us
        self._steps = 0
        self._waves: dict[object, tuple[Row, int]] = {}  # each with the time of its latest record

    def add(self, position: int, name: str, remark: str | None) -> None:
        record = self._records[position]
        if remark or isinstance(record, Input | Settle):
            self._waves.clear()
        match record:
            case Input():
                self._steps += 1
                self.row_of[position] = self._begin(record, Row("input", 0, step=self._steps), True)
            case Settle():
                self._begin(record, Row("settle", 0), True)
            case Outcome(message=sent) if sent in self.row_of:
                self._end_hold(record, self.row_of[sent])
            case Message() | StateChange() | Connection():
                row = self._join(record, name)
                if remark:
                    row.remark, row.is_kept, self.row_of[position] = remark, True, row
                    if isinstance(record, Message) and record.fate is Fate.HELD:
                        row.fate = "held"

    def _end_hold(self, outcome: Outcome, held: Row) -> None:
        if outcome.fate is Fate.LOST and not any(row.kind == "input" for row in self._since(held)):
            held.fate = "lost"
            return
        ending = "is" if outcome.fate is Fate.LOST else "arrives"
        row = Row("message", 0, f"the held {held.text.partition(' ')[0]} {ending}", count=1)
        row.sources, row.dests = held.sources, held.dests
        row.fate = "lost" if outcome.fate is Fate.LOST else "delivered"
        self._begin(outcome, row, True)

    def _since(self, row: Row) -> Iterator[Row]:
        return takewhile(lambda each: each is not row, reversed(self.rows))

    def _join(self, record: Message | StateChange | Connection, name: str) -> Row:
        row, source, dest = _row_for(record, name)
        # Lanes of replicas lie left of those of switches, so one line can carry a whole wave.
        key = (row.text if row.kind == "connection" else name, row.fate, min(source, 0), dest < 0)
        wave, last_us = self._waves.get(key, (None, 0))
        if wave is None or record.time_us - last_us > _WAVE_US or _stands_alone(wave, row):
            wave = self._begin(record, row, False)
        elif wave.text != row.text:
            wave.text = _label(name)
        self._waves[key] = (wave, record.time_us)
        wave.sources.add(self._lane_of[source])
        wave.dests.add(self._lane_of[dest])
        wave.count += 1
        if len(wave.details) < _MOST_DETAILS:
            wave.details.append(text_of(record)[:300])
        return wave

    def _begin(self, record: Record, row: Row, is_kept: bool) -> Row:
        row.time_s, row.is_kept = (record.time_us - self._origin_us) / 1e6, is_kept
        self.rows.append(row)
        return row


def _stands_alone(wave: Row, row: Row) -> bool:
    """A marked message shares its row only with its own copies, and a state with its equals."""
    return wave.text != row.text and (wave.is_kept or row.kind == "state")


def _row_for(record: Message | StateChange | Connection, name: str) -> tuple[Row, Node, Node]:
    match record:
        case StateChange():
            groups = " ".join(f"{key}={value}" for key, value in record.groups)
            return Row("state", 0, f"{record.name}: {groups}"), ~record.replica, ~record.replica
        case Connection():
            text = "connection opens" if record.is_open else "connection closes"
            return Row("connection", 0, text), record.switch, ~record.replica
    is_between_peers = max(record.source, record.dest) < 0
    text = _gist(content_of(record), _label(name)) if is_between_peers else content_of(record)
    row = Row("message", 0, text.strip(), fate="lost" if record.fate is Fate.LOST else "delivered")
    return row, record.source, record.dest


def _gist(content: str, kind: str) -> str:
    """A message between replicas, with its kind first and less punctuation."""
    words = re.sub(r'[{}"]', "", content.replace(',"', " ")).split()
    return " ".join([kind, *(word for word in words if not word.endswith(kind))])


def _label(name: str) -> str:
    return name.removeprefix("peer ") or "message"


def _shortened(rows: list[Row]) -> Iterator[Row]:
    inputs = sum(row.kind == "input" for row in rows)
    head = max(2, min(_HEAD_ROWS, _MOST_ROWS // max(inputs, 1) - _TAIL_ROWS - 3))
    for is_kept, group in groupby(rows, key=lambda row: row.is_kept):
        stretch = list(group)
        if is_kept or len(stretch) <= head + _TAIL_ROWS + 1:
            yield from stretch
            continue
        middle = stretch[head:-_TAIL_ROWS]
        # A change of state says more than any message.
        states = [row for row in middle if row.kind == "state"][:_TAIL_ROWS]
        left_out = sum(row.count for row in middle) - sum(row.count for row in states)
        yield from stretch[:head]
        yield Row("gap", middle[0].time_s, count=left_out)
        yield from (*states, *stretch[-_TAIL_ROWS:])


def _joined(spans: list[Span]) -> list[Span]:
    joined: list[Span] = []
    for span in sorted(spans, key=lambda span: span.first):
        if joined and span.first <= joined[-1].last:
            joined[-1] = Span(joined[-1].first, max(joined[-1].last, span.last))
        else:
            joined.append(span)
    return joined
