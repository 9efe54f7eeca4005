"""A run as one list of things in words: its records, with the replicas' log lines between them."""

import re
from collections import Counter, defaultdict
from typing import Literal

from msgspec import Struct

from winnow.diagnosis.stack import crash_output_of
from winnow.report.why.chatter import Chatter
from winnow.report.why.wording import Wording, form_of, whole_text_of
from winnow.trace.events import (
    Caught,
    Connection,
    Fate,
    Input,
    Message,
    Node,
    Outcome,
    Settle,
    StateChange,
    Trace,
)
from winnow.trace.output import OutputLine, output_of
from winnow.trace.targets.layout import Layout

Kind = Literal["input", "settle", "openflow", "peer", "log", "state", "connection"]
Ending = Literal["delivered", "held", "lost", "arrives"]

# A replica that logs the same words this often, seldom just after an input, is only ticking over.
_PERIODIC_LINES = 5
_REACTION_US = 200_000
# The first messages on a new connection look like polls, but they are its handshake.
_HANDSHAKE_MESSAGES = 10
_A_MOMENT_US = 10_000


class Happening(Struct, gc=False):
    position: int  # of its record; of a log line, that of the record after it
    time_us: int
    kind: Kind
    source: Node = 0
    dest: Node = 0
    type: str = ""  # "FLOW_MOD add", "peer append"
    text: str = ""  # without ids and clocks. Empty for periodic OpenFlow messages
    whole: str = ""  # with them, if that is anything more
    # A message that a `hold` caught is two happenings: it is held, and later arrives or is lost.
    ending: Ending = "delivered"
    is_periodic: bool = False
    # Periodic, but it says something else than the last one on its channel did.
    is_changed: bool = False
    is_handshake: bool = False
    is_a_stores: bool = False  # a log line of a process beside the controller
    processes: tuple[str, str] = ("", "")  # that sent and got it, where a replica has several
    input_number: int | None = None  # of an input; of a message, the drop or hold that caught it

    @property
    def switch(self) -> int | None:
        is_at_one = self.kind in ("openflow", "connection")
        return max(self.source, self.dest) if is_at_one else None


class ToldRun:
    """A run from the record at `start` on."""

    def __init__(self, trace: Trace, start: int, chatter: Chatter) -> None:
        self.trace = trace
        self.start = start
        records = trace.records
        self.origin_us = records[start].time_us if start < len(records) else 0
        self._types = chatter.types_in(trace, start)
        between_replicas = (
            (record, self._types[at][1])
            for at in self._types
            if isinstance(record := records[at], Message) and max(record.source, record.dest) < 0
        )
        self.wording = Wording(trace, between_replicas)
        self._polls = {name for name, is_periodic in self._types.values() if is_periodic}
        self._controller = Layout(trace.header.target).controller
        names = (each.name for each in trace.header.target.processes if self._controller)
        self._stores = tuple(f"{name}: " for name in names if name != self._controller)
        self._handshakes: Counter[frozenset[Node]] = Counter()  # messages to come, by connection
        self._last_said: dict[object, str] = {}
        self._caught = {
            each.message: each.input_number for each in records[start:] if type(each) is Caught
        }
        self._outcomes = {each.message: each for each in records[start:] if type(each) is Outcome}
        self.happenings = self._happenings()

    @property
    def first_master(self) -> int | None:
        first = self.trace.records[self.start : self.start + 1]
        return first[0].master if first and isinstance(first[0], Input) else None

    def time_s(self, time_us: int) -> float:
        return (time_us - self.origin_us) / 1e6

    def _happenings(self) -> list[Happening]:
        records = self.trace.records
        end = len(records)
        while end > self.start and isinstance(records[end - 1], Connection | Settle):
            end -= 1  # the tearing down of the run
        lines: dict[int, list[OutputLine]] = defaultdict(list)
        in_traceback = set(crash_output_of(self.trace)[1])  # which has a place of its own
        for line in output_of(self.trace):
            if line.before > self.start and line.text not in in_traceback:
                lines[min(line.before, end)].append(line)
        happenings: list[Happening] = []
        for position in range(self.start, end + 1):
            happenings += (self._of_line(line) for line in lines.get(position, ()))
            if position < end and (happening := self._of_record(position)):
                last = happenings[-1] if happenings else None
                if happening.kind == "state" and last and _is_line_of(last, happening):
                    # The line says more than the groups that its pattern took from it.
                    happening.text, happening.whole = last.text, last.whole
                    happenings.pop()
                happenings.append(happening)
        _mark_periodic_lines(happenings)
        banners = self._banners()
        for each in happenings:
            each.is_periodic |= each.kind == "log" and each.text in banners
        return happenings

    def _banners(self) -> set[str]:
        """What a replica printed before it first listened. A restart prints it all again."""
        first_opened: dict[int, int] = {}
        for position, record in enumerate(self.trace.records[: self.start]):
            if isinstance(record, Connection):
                first_opened.setdefault(record.replica, position)
        return {
            self.wording.of_log_line(line.text)
            for line in output_of(self.trace)
            if line.before <= first_opened.get(line.replica, -1)
        }

    def _of_line(self, line: OutputLine) -> Happening:
        node, text = ~line.replica, self.wording.of_log_line(line.text)
        told = Happening(line.before, line.time_us, "log", node, node, "log", text, line.text)
        told.is_a_stores = text.startswith(self._stores)
        return told

    def _of_record(self, position: int) -> Happening | None:
        record = self.trace.records[position]
        at = (position, record.time_us)
        match record:
            case Input():
                return Happening(*at, "input", input_number=record.number)
            case Settle():
                return Happening(*at, "settle")
            case Connection(switch=switch, replica=replica):
                text = f"connection {'opens' if record.is_open else 'closes'}"
                self._handshakes[frozenset((switch, ~replica))] = _HANDSHAKE_MESSAGES
                return Happening(*at, "connection", switch, ~replica, text, text)
            case StateChange(replica=replica):
                groups = " ".join(f"{key}={value}" for key, value in record.groups)
                name, is_periodic = self._types[position]
                text = f"{record.name}: {groups}"
                return Happening(
                    *at, "state", ~replica, ~replica, name, text, is_periodic=is_periodic
                )
            case Message():
                return self._of_message(position, record)
            case Outcome(message=sent) if sent >= self.start and self._was_held_up(sent):
                message = self.trace.records[sent]
                assert isinstance(message, Message)
                later = self._of_message(sent, message)
                later.position, later.time_us, later.input_number = *at, None
                later.ending = "lost" if record.fate is Fate.LOST else "arrives"
                return later
        return None

    def _of_message(self, position: int, message: Message) -> Happening:
        name, is_periodic = self._types.get(position, ("message", False))
        source, dest = message.source, message.dest
        kind: Kind = "peer" if max(source, dest) < 0 else "openflow"
        happening = Happening(position, message.time_us, kind, source, dest, name)
        happening.input_number = self._caught.get(position)
        happening.ending = self._ending_of(position, message)
        if kind == "openflow":
            happening.is_handshake = self._handshakes[frozenset((source, dest))] > 0
            self._handshakes[frozenset((source, dest))] -= 1
            # A host's announcement looks like the answer to a probe, but an input caused it.
            is_caused = source >= 0 and isinstance(self.trace.records[message.cause], Input)
            is_periodic = name in self._polls and not (is_caused or happening.is_handshake)
        happening.is_periodic = is_periodic and happening.input_number is None
        if kind == "peer" or not happening.is_periodic:
            happening.text = self.wording.of_message(message)
        if kind == "peer":
            if tag := re.search(r"\b0x[0-9a-f]+", name):  # its bytes do not show a reader its kind
                happening.text = f"kind {tag[0]}: {happening.text}"
            happening.whole = whole_text_of(message)
            if (route := message.route) and self.trace.header.target.processes:
                happening.processes = (route.sender, route.receiver)
            channel = (source, dest, happening.processes, name)
            before, self._last_said[channel] = self._last_said.get(channel), happening.text
            # A binary message differs from the last in its counters, and those cannot be told.
            is_news = before not in (None, happening.text) and not happening.text.endswith(
                " bytes)"
            )
            happening.is_changed = happening.is_periodic and is_news
            if self._is_among_stores(happening):
                happening.is_periodic, happening.is_changed = True, False
        return happening

    def _is_among_stores(self, message: Happening) -> bool:
        """A store's members never stop talking, and the controller hears what comes of it."""
        sender, receiver = message.processes
        is_untouched = message.ending == "delivered" and message.input_number is None
        is_beside = bool(self._controller) and sender not in ("", self._controller)
        return is_untouched and is_beside and sender == receiver

    def text_at(self, position: int) -> str:
        """Of any message, also one that is periodic or came before the start."""
        record = self.trace.records[position]
        return self.wording.of_message(record) if isinstance(record, Message) else ""

    def _ending_of(self, position: int, message: Message) -> Ending:
        outcome = self._outcomes.get(position)
        if message.fate is Fate.HELD and (outcome is None or self._was_held_up(position)):
            return "held"
        fate = outcome.fate if outcome else message.fate
        return "lost" if fate is Fate.LOST else "delivered"

    def _was_held_up(self, position: int) -> bool:
        """A replay holds many a message for a moment. That counts if an input came meanwhile."""
        records, until_us = self.trace.records, self._outcomes[position].time_us
        if until_us - records[position].time_us > _A_MOMENT_US:
            return True
        for at in range(position + 1, len(records)):
            if records[at].time_us > until_us or records[at] is self._outcomes[position]:
                break
            if type(records[at]) is Input:
                return True
        return False


def _is_line_of(line: Happening, change: Happening) -> bool:
    return (line.kind, line.source, line.position) == ("log", change.source, change.position)


def _mark_periodic_lines(happenings: list[Happening]) -> None:
    unprovoked: Counter[tuple[Node, str]] = Counter()
    input_us = 0
    for each in happenings:
        if each.kind == "input":
            input_us = each.time_us
        elif each.kind == "log" and each.time_us - input_us > _REACTION_US:
            unprovoked[each.source, form_of(each.text)] += 1
    last_said: dict[tuple[Node, str], str] = {}
    for each in happenings:
        if (
            each.kind == "log"
            and unprovoked[key := (each.source, form_of(each.text))] >= _PERIODIC_LINES
        ):
            # Only a repetition word for word is left out: the same form may name another link.
            each.is_periodic, last_said[key] = last_said.get(key) == each.text, each.text
    for each in happenings:
        each.is_periodic |= each.kind == "log" and not re.search(r"\w", each.text)
