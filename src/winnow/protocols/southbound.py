"""Reads any message between a switch and a replica, for the layers that must not know which
protocol it is in. The first byte of a message tells which. Code that has to name a type with no
message at hand asks the target's `protocol`.
"""

from winnow.protocols.grpc_calls import GNMI, MARK, P4RUNTIME
from winnow.protocols.interface import MessageClass, MessageReader
from winnow.protocols.openflow import OPENFLOW

PROTOCOLS = {"openflow": OPENFLOW, "p4runtime": P4RUNTIME, "gnmi": GNMI}
_CLAIM, _GRANT = MessageClass.CLAIM, MessageClass.GRANT  # an enum's members are slow to look up
ENTRY_WRITES = tuple(each.entry_write for each in PROTOCOLS.values())


def is_grpc(message: bytes) -> bool:
    return bool(message) and message[0] == MARK


def _reader_of(message: bytes) -> MessageReader:
    return P4RUNTIME if is_grpc(message) else OPENFLOW  # P4Runtime's types include gNMI's


# Each record of a trace is asked for its type many times, so the answers are looked up by the first
# two bytes.
_TYPES = [tuple(OPENFLOW.type_of(bytes((0, second))) for second in range(256))] * 256
_TYPES[MARK] = tuple(P4RUNTIME.type_of(bytes((MARK, second))) for second in range(256))
_CLASSES = [tuple(map(OPENFLOW.classes.get, _TYPES[0]))] * 256
_CLASSES[MARK] = tuple(map(P4RUNTIME.classes.get, _TYPES[MARK]))
_SUBTYPE_READERS = [_reader_of(bytes((first,))).subtype_of for first in range(256)]


def type_of(message: bytes) -> str:
    try:
        return _TYPES[message[0]][message[1]]
    except IndexError:
        return "GARBAGE"


def class_of(message: bytes) -> MessageClass | None:
    try:
        return _CLASSES[message[0]][message[1]]
    except IndexError:
        return None


def subtype_of(message: bytes) -> str | None:
    return _SUBTYPE_READERS[message[0]](message) if message else None


# Where two protocols have a type of one name, it has the same class and subtypes in each.
SOUTHBOUND = MessageReader(
    classes={**OPENFLOW.classes, **P4RUNTIME.classes},
    subtypes={**OPENFLOW.subtypes, **P4RUNTIME.subtypes},
    type_of=type_of,
    subtype_of=subtype_of,
    class_of=class_of,
    entry_of=lambda message: _reader_of(message).entry_of(message),
    generation_of=lambda message: _reader_of(message).generation_of(message),
    age_at_timeout_s=lambda message: _reader_of(message).age_at_timeout_s(message),
)


def full_type_of(message: bytes) -> str:
    """Names a message's type and any subtype, as in "FLOW_MOD delete" or "BARRIER_REPLY"."""
    subtype = subtype_of(message)
    return f"{type_of(message)} {subtype}" if subtype else type_of(message)


def class_named(name: str | None) -> MessageClass | None:
    """The class of a type such as "FLOW_MOD", which a subtype or a description may follow."""
    return SOUTHBOUND.classes.get(name.partition(" ")[0]) if name else None


def claims_mastership(message: bytes) -> bool:
    return class_of(message) is _CLAIM and subtype_of(message) == "master"


def grants_mastership(message: bytes) -> bool:
    return class_of(message) is _GRANT and subtype_of(message) == "master"
