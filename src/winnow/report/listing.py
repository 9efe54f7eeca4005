"""A trace's records as rows of text, and filters over them."""

import math
from collections.abc import Iterator
from typing import Literal

from msgspec import Struct

from winnow.fabric.by_protocol import describe_message
from winnow.protocols.southbound import type_of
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
from winnow.trace.scenarios.lines import Selector
from winnow.trace.scenarios.shapes import name_in
from winnow.trace.targets.processes import CONTROLLER
from winnow.trace.words import describe_line, describe_node

Kind = Literal["input", "settle", "openflow", "peer", "state", "connection"]

_SHOWN_PEER_BYTES = 200
_FATES = {Fate.DELIVERED: "", Fate.HELD: " [held]", Fate.LOST: " [lost]"}


class ListedRecord(Struct, frozen=True):
    position: int
    time_s: float
    kind: Kind
    type: str  # a message type, an input's action or a state's name
    text: str


class Filter(Struct, frozen=True):
    """Chooses which records `winnow show` lists.

    A record must pass every field, and an empty set passes all records.
    """

    switches: frozenset[int] = frozenset()
    replicas: frozenset[int] = frozenset()
    kinds: frozenset[str] = frozenset()
    types: frozenset[str] = frozenset()  # in lower case
    contains: str = ""
    # Both ends count. A record belongs to the last input before it, or to -1 before the first.
    inputs: tuple[float, float] = (-math.inf, math.inf)
    time_s: tuple[float, float] = (-math.inf, math.inf)


def rows_of(trace: Trace, wanted: Filter) -> Iterator[ListedRecord]:
    last_input = -1
    replica_nodes = {~replica for replica in wanted.replicas}
    lists_messages = not wanted.kinds or not wanted.kinds.isdisjoint(("openflow", "peer"))
    is_in_range = _within(last_input, wanted.inputs)
    for position, record in enumerate(trace.records):
        if type(record) is Input:
            last_input = record.number
            is_in_range = _within(last_input, wanted.inputs)
        if not is_in_range or (type(record) is Message and not lists_messages):
            continue
        if not _within(time_s := record.time_us / 1e6, wanted.time_s):
            continue
        subject = trace.records[record.message] if isinstance(record, Outcome | Caught) else record
        kind, type_name = classify(subject)
        if wanted.kinds and kind not in wanted.kinds:
            continue
        if wanted.types and type_name.lower() not in wanted.types:
            continue
        nodes = nodes_of(subject)
        if any(chosen and chosen.isdisjoint(nodes) for chosen in (wanted.switches, replica_nodes)):
            continue
        text = text_of(record)
        if wanted.contains in text:
            yield ListedRecord(position, time_s, kind, type_name, text)


def classify(record: Record) -> tuple[Kind, str]:
    """Gives a record's kind and type, as in ("openflow", "FLOW_MOD").

    For a record that only tells what became of a message, pass the message itself.
    """
    if type(record) is Message:  # as nearly all are, and this is far quicker than a match
        is_openflow = record.source >= 0 or record.dest >= 0
        return ("openflow", type_of(record.data)) if is_openflow else ("peer", "")
    match record:
        case Input():
            return "input", record.line.do
        case StateChange():
            return "state", record.name
        case Settle():
            return "settle", ""
    return "connection", ""


def _within(value: float, bounds: tuple[float, float]) -> bool:
    return bounds[0] <= value <= bounds[1]


def nodes_of(record: Record) -> list[Node]:
    match record:
        case Message():
            return [record.source, record.dest]
        case StateChange():
            return [~record.replica]
        case Connection():
            return [record.switch, ~record.replica]
        case Input(line=line):
            selector = line.selector or Selector()
            switches = (line.a, line.b, line.switch, selector.switch)
            named = (line.replica, line.peer, selector.replica, selector.sender, selector.receiver)
            replicas = [~replica for replica in named if isinstance(replica, int)]
            return [switch for switch in switches if switch is not None] + replicas
    return []


def text_of(record: Record) -> str:
    match record:
        case Message():
            return f"{_ends_of(record)}: {content_of(record)}{_FATES[record.fate]}"
        case Outcome():
            fate = "lost" if record.fate is Fate.LOST else "delivered"
            return f"the held message #{record.message} is {fate}"
        case Caught():
            return f"input {record.input_number} catches message #{record.message}"
        case StateChange():
            groups = "".join(f" {name}={value}" for name, value in record.groups)
            return f"{_process_at(~record.replica, record.process)}: state {record.name}{groups}"
        case Input():
            label = f" [{record.line.id}]" if record.line.id else ""
            idle = "" if record.changed else " (changes nothing)"
            return f"input {record.number}{label}: {describe_line(record.line)}{idle}"
        case Settle():
            return f"a settle ends, after {(record.time_us - record.began_us) / 1e6:.3f} s"
        case Connection():
            verb = "connects to" if record.is_open else "is disconnected from"
            return f"switch {record.switch} {verb} replica {record.replica}"


def _ends_of(message: Message) -> str:
    sender, receiver = (message.route.sender, message.route.receiver) if message.route else ("", "")
    return f"{_process_at(message.source, sender)} > {_process_at(message.dest, receiver)}"


def _process_at(node: Node, process: str) -> str:
    """Names a switch or a replica, and also the process if that is not the controller itself."""
    return describe_node(node) + ("" if process in ("", CONTROLLER) else f" ({process})")


def content_of(message: Message) -> str:
    if message.source >= 0 or message.dest >= 0:
        return describe_message(message.data)
    if message.label != name_in(message.label):
        return message.label  # which has its decoded fields
    shown = message.data[:_SHOWN_PEER_BYTES].rstrip(b"\r\n")
    text = "".join(chr(byte) if 32 <= byte < 127 else f"\\x{byte:02x}" for byte in shown)
    text = f"[{message.label}] {text}" if message.label else text
    is_cut = len(message.data) > _SHOWN_PEER_BYTES
    return f"{text}... ({len(message.data):,} bytes)" if is_cut else text
