"""OpenFlow 1.3 as a southbound protocol. Types have the specification's names, less OFPT_."""

import struct
from typing import Literal, get_args

from winnow.protocols.ethernet import ETHERTYPES, payload_name
from winnow.protocols.interface import MessageClass, Southbound, WrittenEntry

# In the order of their numbers.
TypeName = Literal[
    "HELLO", "ERROR", "ECHO_REQUEST", "ECHO_REPLY", "EXPERIMENTER",
    "FEATURES_REQUEST", "FEATURES_REPLY", "GET_CONFIG_REQUEST", "GET_CONFIG_REPLY", "SET_CONFIG",
    "PACKET_IN", "FLOW_REMOVED", "PORT_STATUS", "PACKET_OUT", "FLOW_MOD",
    "GROUP_MOD", "PORT_MOD", "TABLE_MOD", "MULTIPART_REQUEST", "MULTIPART_REPLY",
    "BARRIER_REQUEST", "BARRIER_REPLY", "QUEUE_GET_CONFIG_REQUEST", "QUEUE_GET_CONFIG_REPLY",
    "ROLE_REQUEST", "ROLE_REPLY", "GET_ASYNC_REQUEST", "GET_ASYNC_REPLY", "SET_ASYNC", "METER_MOD",
]  # fmt: skip

TYPE_NAMES: tuple[str, ...] = get_args(TypeName)
_NAMES_BY_NUMBER = dict(enumerate(TYPE_NAMES))
TYPE_NUMBERS = {name: number for number, name in enumerate(TYPE_NAMES)}


def type_name(number: int) -> str:
    """The name for a message type's number. An unknown number gets a name like TYPE_99."""
    return _NAMES_BY_NUMBER.get(number) or f"TYPE_{number}"


_TYPE_NAMES = tuple(map(type_name, range(256)))  # each record of a trace is asked many times


def type_of(message: bytes) -> str:
    """The name of the type of a whole OpenFlow message."""
    return _TYPE_NAMES[message[1]] if len(message) > 1 else "GARBAGE"


_FLOW_COMMANDS = ("add", "modify", "modify", "delete", "delete")
_ROLES = ("query", "equal", "master", "slave")
_MULTIPARTS = {0: "desc", 1: "flow", 3: "table", 4: "port", 6: "group", 7: "group-desc"}
_MULTIPARTS |= {12: "table-features", 13: "port-desc"}

_HEADER_BYTES = 8
_FLOW_MOD = struct.Struct("!24xB5xH18xH")  # the table, the priority and the length of the match
_MATCH_AT = 48
_FLOW_REMOVED = struct.Struct("!18xBxI")  # the reason, and the entry's age in seconds
_TIMEOUT_REASONS = (0, 1)

# For each type that has subtypes: the offset of the byte that says which, and the name of each
# value.
_TELLING_BYTES: dict[int, tuple[int, dict[int, str]]] = {
    TYPE_NUMBERS["FLOW_MOD"]: (25, dict(enumerate(_FLOW_COMMANDS))),
    TYPE_NUMBERS["GROUP_MOD"]: (9, dict(enumerate(("add", "modify", "delete")))),
    TYPE_NUMBERS["ROLE_REQUEST"]: (11, dict(enumerate(_ROLES))),
    TYPE_NUMBERS["ROLE_REPLY"]: (11, dict(enumerate(_ROLES))),
    TYPE_NUMBERS["MULTIPART_REQUEST"]: (9, _MULTIPARTS),
    TYPE_NUMBERS["MULTIPART_REPLY"]: (9, _MULTIPARTS),
    TYPE_NUMBERS["PORT_STATUS"]: (55, dict(enumerate(("up", "down") * 3))),
}
_PACKET_IN, _PACKET_OUT = TYPE_NUMBERS["PACKET_IN"], TYPE_NUMBERS["PACKET_OUT"]

_SUBTYPES: dict[str, tuple[str, ...]] = {
    TYPE_NAMES[number]: tuple(dict.fromkeys(words.values()))
    for number, (_, words) in _TELLING_BYTES.items()
} | dict.fromkeys(("PACKET_IN", "PACKET_OUT"), tuple(ETHERTYPES.values()))


def subtype_of(message: bytes) -> str | None:
    """Says what kind of message of its type this is, or None. For example, a FLOW_MOD may be a
    "delete", and a PACKET_IN may carry "lldp".
    """
    number = message[1] if len(message) > 1 else None
    if number in _TELLING_BYTES:
        offset, words = _TELLING_BYTES[number]
        return words.get(message[offset]) if offset < len(message) else None
    if number == _PACKET_IN:
        match_bytes = int.from_bytes(message[26:28])
        return payload_name(message, 24 + (match_bytes + 7) // 8 * 8 + 2)
    if number == _PACKET_OUT:
        return payload_name(message, 24 + int.from_bytes(message[16:18]))
    return None


def split_messages(stream: bytes) -> tuple[list[bytes], bytes | None]:
    """Returns the whole messages at the start of a stream and the bytes that remain, or None in
    place of those if the start of the next message can never be found.
    """
    messages: list[bytes] = []
    start, size = 0, len(stream)
    while size - start >= _HEADER_BYTES:
        length = stream[start + 2] << 8 | stream[start + 3]
        if length < _HEADER_BYTES:
            return messages, None
        if start + length > size:
            break
        messages.append(stream[start : start + length])
        start += length
    return messages, stream[start:]


def _entry_of(message: bytes) -> WrittenEntry | None:
    if type_of(message) != "FLOW_MOD" or len(message) < _FLOW_MOD.size:
        return None
    table, priority, match_bytes = _FLOW_MOD.unpack_from(message)
    match_end = _MATCH_AT + match_bytes
    return WrittenEntry(table, priority, message[_MATCH_AT:match_end], message[match_end:])


def _age_at_timeout_s(message: bytes) -> int:
    if type_of(message) != "FLOW_REMOVED" or len(message) < _FLOW_REMOVED.size:
        return 0
    reason, age_s = _FLOW_REMOVED.unpack_from(message)
    return int(age_s) if reason in _TIMEOUT_REASONS else 0


_TYPES_BY_CLASS: dict[MessageClass, tuple[TypeName, ...]] = {
    MessageClass.WRITE: ("FLOW_MOD", "GROUP_MOD", "METER_MOD", "PORT_MOD", "TABLE_MOD"),
    MessageClass.BARRIER: ("BARRIER_REQUEST",),
    MessageClass.QUERY: (
        "FEATURES_REQUEST", "GET_CONFIG_REQUEST", "MULTIPART_REQUEST", "GET_ASYNC_REQUEST",
        "QUEUE_GET_CONFIG_REQUEST",
    ),
    MessageClass.ANSWER: (
        "FEATURES_REPLY", "GET_CONFIG_REPLY", "MULTIPART_REPLY", "GET_ASYNC_REPLY",
        "QUEUE_GET_CONFIG_REPLY", "BARRIER_REPLY", "ERROR",
    ),
    MessageClass.CLAIM: ("ROLE_REQUEST",),
    MessageClass.GRANT: ("ROLE_REPLY",),
    MessageClass.PORT_REPORT: ("PORT_STATUS",),
    MessageClass.REMOVAL: ("FLOW_REMOVED",),
    MessageClass.FRAME_IN: ("PACKET_IN",),
    MessageClass.FRAME_OUT: ("PACKET_OUT",),
    MessageClass.KEEPALIVE: ("ECHO_REQUEST", "ECHO_REPLY"),
    MessageClass.SETUP: ("HELLO", "SET_CONFIG", "SET_ASYNC", "EXPERIMENTER"),
}  # fmt: skip
_CLASSES: dict[str, MessageClass] = {
    name: each for each, names in _TYPES_BY_CLASS.items() for name in names
}
_CLASSES_BY_NUMBER = tuple(map(_CLASSES.get, _TYPE_NAMES))


def _class_of(message: bytes) -> MessageClass | None:
    return _CLASSES_BY_NUMBER[message[1]] if len(message) > 1 else None


OPENFLOW = Southbound(
    name="OpenFlow 1.3",
    classes=_CLASSES,
    subtypes=_SUBTYPES,
    entry_write="FLOW_MOD",
    adding="add",
    answers_writes=False,
    claim="ROLE_REQUEST",
    greetings=("FEATURES_REQUEST",),
    losable=frozenset(TYPE_NAMES),
    type_of=type_of,
    subtype_of=subtype_of,
    class_of=_class_of,
    entry_of=_entry_of,
    generation_of=lambda message: message[16:24],
    age_at_timeout_s=_age_at_timeout_s,
)
