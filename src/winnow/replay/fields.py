"""Takes a message or a state change apart into named fields, with no knowledge of its sender."""

import re

from winnow.trace.events import StateChange
from winnow.trace.openflow_types import TYPE_NUMBERS, type_name
from winnow.trace.shapes import body_of, is_text

Field = tuple[str, bytes]

_HEADER_BYTES = 8
_TO_THE_END = 1 << 16
_BINARY_FIELDS = 96

# The parts of OpenFlow messages that a controller may fill as it likes. The xid always is one.
_FREE_FIELDS: dict[str, dict[str, tuple[int, int]]] = {
    "FLOW_MOD": {
        "cookie": (8, 16),
        "idle_timeout": (26, 28),
        "hard_timeout": (28, 30),
        "priority": (30, 32),
        "buffer_id": (32, 36),
    },
    "FLOW_REMOVED": {"cookie": (8, 16), "duration": (20, 28), "counters": (28, 48)},
    "GROUP_MOD": {"group_id": (12, 16)},
    "PACKET_IN": {"buffer_id": (8, 12), "cookie": (16, 24)},
    "PACKET_OUT": {"buffer_id": (8, 12)},
    "ROLE_REQUEST": {"generation_id": (16, 24)},
    "ROLE_REPLY": {"generation_id": (16, 24)},
    "ECHO_REQUEST": {"data": (8, _TO_THE_END)},
    "ECHO_REPLY": {"data": (8, _TO_THE_END)},
    "ERROR": {"data": (12, _TO_THE_END)},
    "MULTIPART_REPLY": {"body": (16, _TO_THE_END)},
}
_LAYOUTS = {
    TYPE_NUMBERS[kind]: [(f"{kind}.{name}", *span) for name, span in fields.items()]
    for kind, fields in _FREE_FIELDS.items()
}

# The byte that makes one type several, and the words for its values.
_FLOW_COMMANDS = ("add", "modify", "modify", "delete", "delete")
_MULTIPARTS = ("desc", "flow", "aggregate", "table", "port", "queue", "group", "group-desc")
_SUBTYPES: dict[int, tuple[int, tuple[str, ...]]] = {
    TYPE_NUMBERS["FLOW_MOD"]: (25, _FLOW_COMMANDS),
    TYPE_NUMBERS["GROUP_MOD"]: (9, ("add", "modify", "delete")),
    TYPE_NUMBERS["ROLE_REQUEST"]: (11, ("query", "equal", "master", "slave")),
    TYPE_NUMBERS["ROLE_REPLY"]: (11, ("query", "equal", "master", "slave")),
    TYPE_NUMBERS["MULTIPART_REQUEST"]: (9, _MULTIPARTS),
    TYPE_NUMBERS["MULTIPART_REPLY"]: (9, _MULTIPARTS),
    TYPE_NUMBERS["PORT_STATUS"]: (55, ("up", "down", "up", "down", "up", "down")),
}
_NAMES = [type_name(number) for number in range(256)]
_SUBTYPE_NAMES = {
    number: (offset, [f"{_NAMES[number]} {word}" for word in words])
    for number, (offset, words) in _SUBTYPES.items()
}

_VALUE = rb"[0-9a-f]{2}(?::[0-9a-f]{2}){5}|\d+(?:\.\d+)+|\w+"
_VALUES = re.compile(_VALUE)
_KEY_OR_VALUE = re.compile(rb"""([A-Za-z_]{3,}|[A-Za-z](?=["'=]))["']?\s*[:=/]|(%s)""" % _VALUE)


def openflow_type(data: bytes) -> str:
    """As in "FLOW_MOD delete" or "BARRIER_REPLY"."""
    subtypes = _SUBTYPE_NAMES.get(data[1])
    if subtypes:
        offset, names = subtypes
        if offset < len(data) and data[offset] < len(names):
            return names[data[offset]]
    return _NAMES[data[1]]


def openflow_fields(data: bytes) -> tuple[list[Field], bytes]:
    """The fields that may be volatile, and all the rest."""
    fields, rest, start = [], data[:2], _HEADER_BYTES
    for name, begin, end in _LAYOUTS.get(data[1], ()):
        fields.append((name, data[begin:end]))
        rest += data[start:begin]
        start = end
    return fields, rest + data[start:]


def peer_fields(data: bytes, kind: str) -> list[Field]:
    """In a text, a value goes by the key before it; without keys, and in binary, by its place."""
    body = body_of(data)
    if not is_text(body):
        places = range(min(len(body), _BINARY_FIELDS))
        return [(f"{kind}[{place}]", body[place : place + 1]) for place in places]
    fields: list[Field] = []
    key = b""
    for new_key, value in _KEY_OR_VALUE.findall(body):
        if new_key:
            key = new_key
        else:
            fields.append((key.decode() or f"{kind}[{len(fields)}]", value))
    return fields


def state_fields(change: StateChange) -> list[Field]:
    return [
        (f"{change.name}.{name}", value)
        for name, text in change.groups
        for value in _VALUES.findall(text.encode())
    ]
