"""A trace in the JSON trace-event format, which Perfetto opens.

Each replica and each switch has a track. A message is a slice at its sender and another at its
receiver, joined by a flow. A track above them has the inputs, the waits for the network to go
quiet, and the violation.
"""

from collections.abc import Iterator
from functools import partial
from typing import Literal

import msgspec
from msgspec import Struct

from winnow.report.listing import classify, text_of
from winnow.trace.events import (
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
from winnow.trace.scenarios.shapes import name_in
from winnow.trace.targets.layout import machines_in
from winnow.trace.words import describe_line, describe_node, describe_violation

_WINNOW, _REPLICAS, _SWITCHES = 1, 2, 3
_TOP_TRACK = (_WINNOW, _WINNOW)  # the process and the thread of the inputs
_PROCESS_NAMES = {_WINNOW: "Winnow", _REPLICAS: "Controller", _SWITCHES: "Switches"}


class _Event(Struct, omit_defaults=True):
    """One event of the JSON trace-event format, with that format's own field names."""

    ph: Literal["M", "X", "i", "s", "f"]  # metadata, slice, instant, start and end of a flow
    name: str
    pid: int
    tid: int
    ts: int | None = None
    dur: int | None = None
    cat: str | None = None
    id: int | None = None
    bp: Literal["e"] | None = None  # the flow ends in the slice around it
    s: Literal["g"] | None = None  # the instant is drawn across all tracks
    args: dict[str, str | int] | None = None


def perfetto_of(trace: Trace) -> bytes:
    events = list(_Tracks(trace).events())
    return msgspec.json.encode({"displayTimeUnit": "ms", "traceEvents": events})


class _Tracks:
    def __init__(self, trace: Trace) -> None:
        self._trace = trace
        machines = [~number for number in machines_in(trace.header.target, trace.header.topology)]
        nodes = [*machines, *trace.header.topology.switches]
        self._places = {
            node: (_REPLICAS if node < 0 else _SWITCHES, thread)
            for thread, node in enumerate(nodes, start=len(_PROCESS_NAMES) + 1)
        }
        self._free_at_us = dict.fromkeys(nodes, 0)
        self._sent_at_us: dict[int, int] = {}  # of the messages that are held

    def events(self) -> Iterator[_Event]:
        for process, name in _PROCESS_NAMES.items():
            yield _Event("M", "process_name", process, process, args={"name": name})
        yield _Event("M", "thread_name", *_TOP_TRACK, args={"name": "inputs"})
        for node, place in self._places.items():
            yield _Event("M", "thread_name", *place, args={"name": describe_node(node)})
        for position in range(len(self._trace.records)):
            yield from self._events_of(position)
        summary = self._trace.summary
        if summary.violation:
            name = f"violation: {describe_violation(summary.violation)}"
            yield _Event("i", name, *_TOP_TRACK, int(summary.seconds * 1e6), s="g")

    def _events_of(self, position: int) -> Iterator[_Event]:
        record = self._trace.records[position]
        time_us = record.time_us
        match record:
            case Input():
                name = f"input {record.number}: {describe_line(record.line)}"
                yield _Event("i", name, *_TOP_TRACK, time_us, cat="input", s="g")
            case Settle(began_us=began_us):
                yield _Event("X", "settle", *_TOP_TRACK, began_us, time_us - began_us, "settle")
            case StateChange():
                yield self._slice(~record.replica, f"state {record.name}", time_us, position)
            case Connection():
                name = "connects" if record.is_open else "is disconnected"
                yield self._slice(record.switch, name, time_us, position)
            case Message():
                verb = "lose" if record.fate is Fate.LOST else "send"
                sending = self._slice(record.source, f"{verb} {_name(record)}", time_us, position)
                yield sending
                self._sent_at_us[position] = sending.ts or 0
                if record.fate is Fate.DELIVERED:
                    yield from self._arrival(position, time_us)
            case Outcome() if record.fate is Fate.DELIVERED:
                yield from self._arrival(record.message, time_us)

    def _arrival(self, position: int, time_us: int) -> Iterator[_Event]:
        message = self._trace.records[position]
        assert isinstance(message, Message)
        sent_us = self._sent_at_us.pop(position, message.time_us)
        name = _name(message)
        getting = self._slice(message.dest, f"get {name}", max(time_us, sent_us + 1), position)
        flow = partial(_Event, cat="flow", id=position)
        yield flow("s", name, *self._places[message.source], sent_us)
        yield getting
        yield flow("f", name, *self._places[message.dest], getting.ts, bp="e")

    def _slice(self, node: Node, name: str, time_us: int, position: int) -> _Event:
        """Draws one record on a node's track.

        Many records have the same time, so each is moved to the next free microseconds of its
        track.
        """
        start_us = max(time_us, self._free_at_us[node])
        self._free_at_us[node] = start_us + 2
        record = self._trace.records[position]
        details: dict[str, str | int] = {"position": position, "text": text_of(record)}
        return _Event(
            "X", name, *self._places[node], start_us, 1, classify(record)[0], args=details
        )


def _name(message: Message) -> str:
    return classify(message)[1] or name_in(message.label) or "peer message"
