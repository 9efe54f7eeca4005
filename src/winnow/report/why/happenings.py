"""Turns a run into one list of events in words, with the replicas' log lines in their places among
the messages.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from winnow.diagnosis.stack import crash_output_of
from winnow.report.why.chatter import Chatter
from winnow.report.why.sources import Sources
from winnow.report.why.suspects import Suspects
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
from winnow.trace.scenarios.shapes import name_in
from winnow.trace.targets.layout import Layout

Kind = Literal["input", "settle", "openflow", "peer", "log", "state", "connection"]
Ending = Literal["delivered", "held", "lost", "arrives"]

# A replica that logs the same words this often, seldom just after an input, is only ticking over.
_PERIODIC_LINES = 5
_REACTION_US = 200_000
# The first messages on a new connection look like polls, but they are its handshake.
_HANDSHAKE_MESSAGES = 10
_FEW_CALLS = 20
_FRAME_HEAD_BYTES = 9  # of HTTP/2, with the number of the call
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
    code: str = ""  # of a log line: "path:number" of the statement that printed it, if known
    is_a_stores: bool = False  # a log line of a process beside the controller
    processes: tuple[str, str] = ("", "")  # that sent and got it, where a replica has several
    input_number: int | None = None  # of an input; of a message, the drop or hold that caught it

    @property
    def is_logged(self) -> bool:
        """Whether this event is a line of a replica's log, or a change of state that such a line
        shows.
        """
        return self.kind in ("log", "state")

    @property
    def switch(self) -> int | None:
        is_at_one = self.kind in ("openflow", "connection")
        return max(self.source, self.dest) if is_at_one else None


def connection_in_words(change: Connection, trace: Trace, position: int) -> str:
    """A power loss ends a connection only at the switch, and the replica is not told."""
    if change.is_open:
        return "connection opens"
    earlier = (trace.records[at] for at in reversed(range(position)))
    match next((each for each in earlier if type(each) is not Connection), None):
        case Input(line=line) if line.do == "switch-power-loss" and line.switch == change.switch:
            return "connection dies, but looks open to the replica"
    return "connection closes"


class Viewpoint:
    """What is learned from one failing trace and used for every run on its page: the numbers of the
    steps, which messages are heartbeats, the controller's source, and what the violation names.
    """

    def __init__(self, trace: Trace, steps: Mapping[int, int]) -> None:
        self.steps = steps  # maps an input's number in the trace to its step number on the page
        self.chatter = Chatter(trace)
        self.sources = Sources(trace.header.target)
        self.suspects = Suspects(trace)


class ToldRun:
    """One run, as a list of events in words for a bug's page, from the trace's record at `start`
    on.
    """

    def __init__(self, trace: Trace, start: int, viewpoint: Viewpoint) -> None:
        self.steps, self.suspects = viewpoint.steps, viewpoint.suspects
        self.sources = viewpoint.sources
        self.trace = trace
        self.start = start
        records = trace.records
        self.origin_us = records[start].time_us if start < len(records) else 0
        self._types = viewpoint.chatter.types_in(trace, start)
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
        self._novelties = _novelties_in(trace)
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

    def is_suspect(self, each: Happening) -> bool:
        """Says whether an event bears on the violation, by naming its link, switch or hosts."""
        if each.switch is not None:
            return self.suspects.is_at_a_switch(each.switch, each.text)
        return self.suspects.first_mention(each.text) is not None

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
                    happenings.pop()
                    happening = replace(happening, text=last.text, whole=last.whole, code=last.code)
                happenings.append(happening)
        _mark_periodic_lines(happenings, self._banners())
        return happenings

    def _banners(self) -> set[str]:
        """Gives the lines that a replica printed before it first took a connection.

        It prints them again at every restart, so the page leaves them out.
        """
        first_opened: dict[int, int] = {}
        for position, record in enumerate(self.trace.records[: self.start]):
            if type(record) is Connection:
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
        told.code = "" if told.is_a_stores else self.sources.place_of(line.text)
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
                text = connection_in_words(record, self.trace, position)
                self._handshakes[frozenset((switch, ~replica))] = _HANDSHAKE_MESSAGES
                return Happening(*at, "connection", switch, ~replica, text, text)
            case StateChange(replica=replica):
                groups = " ".join(f"{key}={value}" for key, value in record.groups)
                name, is_periodic = self._types[position]
                text = f"{record.name}: {groups}"
                node = ~replica
                return Happening(*at, "state", node, node, name, text, is_periodic=is_periodic)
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
            is_news = before not in (None, happening.text)
            is_binary = happening.text.endswith(" bytes)")
            happening.is_changed = happening.is_periodic and is_news and not is_binary
            happening.is_periodic &= not (is_binary and position in self._novelties)
            if self._is_among_stores(happening):
                happening.is_periodic, happening.is_changed = True, False
        return happening

    def _is_among_stores(self, message: Happening) -> bool:
        """Says whether this is an undisturbed message between two members of a store, such as etcd.
        They talk all the time, so the page treats that like heartbeats.
        """
        sender, receiver = message.processes
        is_untouched = message.ending == "delivered" and message.input_number is None
        is_beside = bool(self._controller) and sender not in ("", self._controller)
        return is_untouched and is_beside and sender == receiver

    def text_at(self, position: int) -> str:
        """Describes the message at this position of the trace, even if it is a heartbeat or came
        before `start`.
        """
        record = self.trace.records[position]
        return self.wording.of_message(record) if isinstance(record, Message) else ""

    def _ending_of(self, position: int, message: Message) -> Ending:
        outcome = self._outcomes.get(position)
        if message.fate is Fate.HELD and (outcome is None or self._was_held_up(position)):
            return "held"
        fate = outcome.fate if outcome else message.fate
        return "lost" if fate is Fate.LOST else "delivered"

    def _was_held_up(self, position: int) -> bool:
        """Says whether a held message was delayed enough to mention: for over 10 ms, or while an
        input went in. A replay holds many messages for only a moment.
        """
        records, until_us = self.trace.records, self._outcomes[position].time_us
        if until_us - records[position].time_us > _A_MOMENT_US:
            return True
        for at in range(position + 1, len(records)):
            if records[at].time_us > until_us or records[at] is self._outcomes[position]:
                break
            if type(records[at]) is Input:
                return True
        return False


def _novelties_in(trace: Trace) -> set[int]:
    """The positions of the calls and answers that say what none of their kind has said before.

    A controller may send its routes every few seconds, and a new one among them is no heartbeat.
    But a kind of which many are new, and most, only has a counter in it.
    """
    firsts: dict[object, dict[bytes, int]] = defaultdict(dict)
    counts: Counter[object] = Counter()
    for position, each in enumerate(trace.records):
        if type(each) is Message and each.route and " " in each.label:
            kind = each.source, each.dest, each.route.sender, name_in(each.label)
            said = each.data[_FRAME_HEAD_BYTES:] if each.label.startswith("DATA ") else each.data
            firsts[kind].setdefault(said, position)
            counts[kind] += 1
    rare = (it for kind, it in firsts.items() if len(it) <= max(_FEW_CALLS, counts[kind] / 2))
    return {position for each in rare for position in each.values()}


def _is_line_of(line: Happening, change: Happening) -> bool:
    return (line.kind, line.source, line.position) == ("log", change.source, change.position)


def _mark_periodic_lines(happenings: list[Happening], banners: set[str]) -> None:
    unprovoked: Counter[tuple[Node, str]] = Counter()
    input_us = 0
    for each in happenings:
        if each.kind == "input":
            input_us = each.time_us
        elif each.kind == "log" and each.time_us - input_us > _REACTION_US:
            unprovoked[each.source, form_of(each.text)] += 1
    last_said: dict[tuple[Node, str], str] = {}
    for each in (each for each in happenings if each.kind == "log"):
        if unprovoked[key := (each.source, form_of(each.text))] >= _PERIODIC_LINES:
            # Only a repetition word for word is left out: the same form may name another link.
            each.is_periodic, last_said[key] = last_said.get(key) == each.text, each.text
        each.is_periodic |= each.text in banners or not re.search(r"\w", each.text)
