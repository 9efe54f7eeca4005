"""Condenses the events of a run into the rows of a table that a person can read.

Even a minimal trace has thousands of messages. Periodic ones are left out, copies of a message
share a line, a quick succession of like messages is one row, and a long stretch of those is one row
too. The reader can open such a row to see what it hides. An event that is highlighted or has a
remark is never hidden in such a stretch.
"""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import groupby
from typing import Literal, NamedTuple

from msgspec import Struct

from winnow.report.why.happenings import Ending, Happening, Kind, ToldRun
from winnow.report.why.suspects import Suspects
from winnow.trace.events import Node

Mark = Literal["", "suspect", "missing", "extra", "different", "reordered"]

_LIST_OF_NUMBERS = re.compile(r"\[[\d\[\], .-]{30,}\]")

_WAVE_US = 15_000
_SHOWN_CHARS = 220
_SHOWN_LINES, _SHOWN_LOG_LINES = 3, 6
_NAMED_NODES = 4
# A fold holds this many lines, or rows. The page of a 400-switch result must fit in a megabyte.
_MOST_FOLDED_LINES, _MOST_FOLDED_ROWS = 60, 60
# The plain rows of a stretch that stay in sight at its start and at its end.
_HEAD_ROWS, _TAIL_ROWS = 6, 2


class Said(NamedTuple):
    who: str  # "switch 16 → replicas 0, 1, 2"
    text: str
    code: str = ""  # of a log line: "path:number" of the statement that printed it, if known


class Row(Struct, omit_defaults=True):
    kind: Kind | Literal["gap"]
    time_s: float  # since the first input that is shown
    position: int  # of its first record, for links to it
    lines: list[Said] = []
    folded: list[Said] = []
    inner: "list[Row]" = []  # of a gap
    count: int = 0  # happenings
    left_out: int = 0  # lines or rows for which even the fold has no room
    step: int = 0  # of an input, from 1
    sources: set[Node] = set()
    dests: set[Node] = set()
    ending: Ending = "delivered"
    mark: Mark = ""
    remark: str = ""  # its part in a race

    @property
    def is_plain(self) -> bool:
        is_telling = self.kind in ("input", "settle", "state") or self.ending != "delivered"
        return not (is_telling or self.mark or self.remark)


class RowMaker:
    def __init__(self, run: ToldRun) -> None:
        self._run = run
        self.row_at: dict[int, Row] = {}  # by the position of each record that has a remark

    def rows(
        self, happenings: Iterable[Happening], marks: Mapping[int, Mark], remarks: Mapping[int, str]
    ) -> list[Row]:
        """Turns events into the rows of a table. Like messages that come in quick succession share
        a row.

        `marks` is keyed by the `id()` of an event, and `remarks` by the position of a record in the
        trace.
        """
        rows: list[Row] = []
        members: list[list[Happening]] = []
        waves: dict[object, int] = {}  # the index of each one's row
        for each in happenings:
            remark = remarks.get(each.position, "") if each.kind != "log" else ""
            if each.is_periodic and not (each.is_changed or remark):
                continue
            row = self._row_for(each, marks.get(id(each), ""), remark)
            stands_alone = bool(row.remark or (row.mark and self._run.is_suspect(each)))
            key = _wave_of(each, row, stands_alone)
            if each.kind in ("input", "settle") or (remark and key not in waves):
                waves.clear()
            at = waves.get(key)
            if rows and rows[-1].remark and not row.remark and _is_copy(each, members[-1][-1]):
                at = len(rows) - 1
            elif at is None or not _may_join(each, members[at][-1], len(rows) - 1 - at):
                at = waves[key] = len(rows)
                rows.append(row)
                members.append([])
            members[at].append(each)
            if remark or each.kind == "input":
                self.row_at[each.position] = rows[at]
        for row, wave in zip(rows, members, strict=True):
            self._fill(row, wave)
        return rows

    def _row_for(self, each: Happening, mark: Mark, remark: str) -> Row:
        row = Row(each.kind, self._run.time_s(each.time_us), each.position, ending=each.ending)
        step = self._run.steps.get(each.input_number, 0) if each.input_number is not None else 0
        row.step = step if each.kind == "input" else 0
        row.mark, row.remark = mark, remark
        if step and each.kind != "input":
            row.remark = "; ".join(filter(None, (f"caught by step {step}", remark)))
        return row

    def _fill(self, row: Row, wave: list[Happening]) -> None:
        if row.kind in ("input", "settle"):
            return
        row.count = len(wave)
        row.sources, row.dests = {each.source for each in wave}, {each.dest for each in wave}
        copies: dict[tuple[str, tuple[str, str]], list[Happening]] = {}
        for each in wave:
            text = each.text or self._run.text_at(each.position)
            copies.setdefault((text, each.processes), []).append(each)
        lines = [Said(who_of(alike), text, alike[0].code) for (text, _), alike in copies.items()]
        shown = _SHOWN_LOG_LINES if row.kind in ("log", "state") else _SHOWN_LINES
        if len(lines) > shown and row.kind != "log":
            name = wave[0].type.removeprefix("peer ")
            row.lines = [Said(who_of(wave), f"{name} \N{MULTIPLICATION SIGN}{len(wave):,}")]
            folded = lines
        else:
            suspects = self._run.suspects
            row.lines = [
                each._replace(text=shortened(each.text, suspects)) for each in lines[:shown]
            ]
            folded = lines[shown:]
            # What was cut or hidden is there for whoever opens the row.
            for line, alike in zip(row.lines, copies.values(), strict=False):
                whole = alike[0].whole or alike[0].text
                if "…" in line.text or "\N{MIDDLE DOT}" in line.text:
                    folded.append(Said("in full", whole))
        row.folded, row.left_out = folded[:_MOST_FOLDED_LINES], len(folded[_MOST_FOLDED_LINES:])


def shortened(text: str, suspects: Suspects) -> str:
    """Cuts a long text down to its start, and the part that names the faulty link, switch or host
    if that comes later.
    """
    if len(text) > _SHOWN_CHARS:
        text = _LIST_OF_NUMBERS.sub("[…]", text)  # the words around it say more
    if len(text) <= _SHOWN_CHARS:
        return text
    mention = suspects.first_mention(text) or 0
    half = _SHOWN_CHARS // 2
    if mention < _SHOWN_CHARS - half // 2:
        return f"{text[:_SHOWN_CHARS]}…"
    start = text.rfind(" ", 0, mention) + 1 if " " in text[mention - 20 : mention] else mention
    return f"{text[:half]} … {text[start : start + half]}…"


def _wave_of(each: Happening, row: Row, stands_alone: bool) -> object:
    """Returns a key for an event.

    Events with equal keys are alike, and may share a row of the table on a bug's page.
    """
    if each.kind in ("input", "settle"):
        return id(each)
    # Lanes of replicas lie left of those of switches, so one arrow can carry a whole wave.
    direction = (min(each.source, 0), each.dest < 0) if each.kind != "log" else None
    if each.is_handshake:  # each replica's goes at its own pace, and that may be the race
        direction = (min(each.source, each.dest), each.dest < 0)
    content = (each.text, each.switch) if stands_alone and each.kind != "log" else each.type
    return each.kind, content, direction, each.ending, row.mark, row.remark


def _is_copy(each: Happening, last: Happening) -> bool:
    return (each.source, each.text, each.ending) == (last.source, last.text, last.ending)


def _may_join(each: Happening, last: Happening, rows_since: int) -> bool:
    """Says whether an event may be shown in the same table row as an earlier event of its kind.

    OpenFlow and binary messages may jump over other rows for that; others may not, since their
    order matters to the reader.
    """
    is_in_bulk = each.kind in ("openflow", "connection") or each.text.startswith("binary (")
    return each.time_us - last.time_us <= _WAVE_US and (is_in_bulk or not rows_since)


def who_of(happenings: Sequence[Happening]) -> str:
    first = happenings[0]
    sources = _names({each.source for each in happenings})
    if first.is_logged:
        return f"log of {sources}"
    dests = _names({each.dest for each in happenings})
    sender, receiver = first.processes
    if not sender:
        return f"{sources} → {dests}"
    is_at_home = all(each.source == each.dest for each in happenings)
    dests = f"its {receiver}" if is_at_home else f"{receiver} of {dests}"
    return f"{sender} of {sources} → {dests}"


def _names(nodes: set[Node]) -> str:
    numbers = sorted(node if node >= 0 else ~node for node in nodes)
    one, several = ("switch", "switches") if max(nodes) >= 0 else ("replica", "replicas")
    if len(numbers) > _NAMED_NODES:
        return f"{len(numbers):,} {several}"
    return f"{one if len(numbers) == 1 else several} {', '.join(map(str, numbers))}"


def with_gaps(rows: list[Row], most_rows: int) -> list[Row]:
    """Shortens a table of events to about `most_rows`, by hiding stretches of rows that are not
    highlighted behind "N more events".
    """
    # Log lines are the last of the plain rows to go, since they say more than any message.
    for head, keeps_logs in ((_HEAD_ROWS, True), (1, True), (2, False), (0, False)):
        shown = list(_with_gaps(rows, head, keeps_logs))
        if len(shown) <= most_rows:
            return shown
    # A longer list is better than one that folds away the very rows that are marked.
    if sum(not row.is_plain for row in rows) <= most_rows:
        return shown
    # Then there are too many marks for them to tell anything. The end is nearest to the violation.
    early, late = rows[: -most_rows // 2], rows[-most_rows // 2 :]
    by_step = groupby(early, key=lambda row: row.kind == "input")
    return [
        *(row for is_input, some in by_step for row in (some if is_input else [_gap([*some])])),
        *late,
    ]


def _with_gaps(rows: list[Row], head: int, keeps_logs: bool) -> Iterator[Row]:
    tail = min(head, _TAIL_ROWS)
    kept = "log" if keeps_logs else None
    for may_fold, group in groupby(rows, key=lambda row: row.is_plain and row.kind != kept):
        stretch = list(group)
        if may_fold and len(stretch) > head + tail + 1:
            end = len(stretch) - tail
            stretch[head:end] = [_gap(stretch[head:end])]
        yield from stretch


def _gap(rows: list[Row]) -> Row:
    gap = Row("gap", rows[0].time_s, rows[0].position, count=sum(row.count for row in rows))
    gap.inner, gap.left_out = rows[:_MOST_FOLDED_ROWS], len(rows[_MOST_FOLDED_ROWS:])
    return gap


def trim_folds(rows: Sequence[Row], most_chars: int) -> None:
    """Keeps a page small, by cutting the details that its table rows show when they are opened.

    All rows are cut evenly, until they hold about `most_chars` characters.
    """
    every = [each for row in rows for each in (row, *row.inner)]

    def size_of(lines: list[Said]) -> int:
        return sum(len(line.who) + len(line.text) + 10 for line in lines)

    keep = _MOST_FOLDED_LINES
    while keep and sum(size_of(row.lines) + size_of(row.folded) for row in every) > most_chars:
        keep //= 2
        for row in every:
            row.left_out += len(row.folded[keep:]) + len(row.inner[keep:])
            row.folded, row.inner = row.folded[:keep], row.inner[:keep]
        every = [each for row in rows for each in (row, *row.inner)]
