"""P4Runtime and gNMI as southbound protocols.

The bytes of a gRPC message do not say what it is, since HTTP/2 carries the name of its method, and
only a P4Info gives meaning to its ids. So an event is the protobuf behind a head that Winnow adds:

    b4  type  subtype  00  call (4 bytes)  length of the words (4 bytes)  words...  protobuf...

A *call* is one use of a gRPC method, and an answer has the number of its request. The *words* spell
the message out for people. So a message can be named, selected, ordered and shown with no protobuf
library, and without the pipeline that was set a million events earlier.
"""

import re
import struct
from dataclasses import replace
from typing import NamedTuple

from winnow.protocols.ethernet import ETHERTYPES
from winnow.protocols.interface import MessageClass, Southbound, WrittenEntry

MARK = 0xB4  # an OpenFlow message has its version here
_HEAD = struct.Struct("!BBBxII")
_PAYLOADS = tuple(ETHERTYPES.values())

# Each type's class and subtypes. Traces store both by their positions, so add only at the ends.
_TYPES: dict[str, tuple[MessageClass, tuple[str, ...]]] = {
    "ERROR": (MessageClass.ANSWER, ()),  # a google.rpc.Status, which ends any call
    "PORT_STATUS": (MessageClass.PORT_REPORT, ("up", "down")),  # an update of a subscription
    "GNMI_CAPABILITIES_REQUEST": (MessageClass.QUERY, ()),
    "GNMI_CAPABILITIES_REPLY": (MessageClass.ANSWER, ()),
    "GNMI_GET_REQUEST": (MessageClass.QUERY, ()),
    "GNMI_GET_REPLY": (MessageClass.ANSWER, ()),
    "GNMI_SET_REQUEST": (MessageClass.WRITE, ("update", "replace", "delete")),
    "GNMI_SET_REPLY": (MessageClass.ANSWER, ()),
    "GNMI_SUBSCRIBE_REQUEST": (MessageClass.QUERY, ()),
    "GNMI_SUBSCRIBE_REPLY": (MessageClass.ANSWER, ("values", "sync")),
    "GNMI_UPDATE": (MessageClass.ANSWER, ()),  # of anything but a port's state
    "GNMI_SAMPLE": (MessageClass.ANSWER, ()),
    "GNMI_END": (MessageClass.SETUP, ()),  # of a subscription
    "ARBITRATION_REQUEST": (MessageClass.CLAIM, ("master", "backup")),
    "ARBITRATION_REPLY": (MessageClass.GRANT, ("master", "backup", "vacant")),
    "STREAM_END": (MessageClass.CLAIM, ()),  # to end a StreamChannel is to give up its role
    "STREAM_ERROR": (MessageClass.ANSWER, ()),
    "STREAM_OTHER": (MessageClass.SETUP, ()),
    "PACKET_IN": (MessageClass.FRAME_IN, _PAYLOADS),
    "PACKET_OUT": (MessageClass.FRAME_OUT, _PAYLOADS),
    "WRITE_REQUEST": (MessageClass.WRITE, ("insert", "modify", "delete")),
    "WRITE_REPLY": (MessageClass.ANSWER, ()),
    "READ_REQUEST": (MessageClass.QUERY, ()),
    "READ_REPLY": (MessageClass.ANSWER, ("part",)),  # more follows a part
    "SET_PIPELINE_REQUEST": (MessageClass.WRITE, ()),
    "SET_PIPELINE_REPLY": (MessageClass.ANSWER, ()),
    "GET_PIPELINE_REQUEST": (MessageClass.QUERY, ()),
    "GET_PIPELINE_REPLY": (MessageClass.ANSWER, ()),
    "CAPABILITIES_REQUEST": (MessageClass.QUERY, ()),
    "CAPABILITIES_REPLY": (MessageClass.ANSWER, ()),
}
_NAMES = tuple(_TYPES)
_OF_GNMI = [name for name in _NAMES if name.startswith(("GNMI_", "ERROR", "PORT_STATUS"))]
_ONE_UPDATE = re.compile(r"\w+ (table=[^;]+?)( actions=[^;]+)?; election_id=\w+")


class CallMessage(NamedTuple):
    """One message of a gRPC call."""

    type: str
    call: int
    body: bytes = b""
    subtype: str | None = None
    words: str = ""

    def encode(self) -> bytes:
        subtype, words = (None, *_TYPES[self.type][1]).index(self.subtype), self.words.encode()
        head = _HEAD.pack(MARK, _NAMES.index(self.type), subtype, self.call, len(words))
        return head + words + self.body


def decode(message: bytes) -> CallMessage:
    call, body_at = int.from_bytes(message[4:8]), _HEAD.size + int.from_bytes(message[8:12])
    words = message[_HEAD.size : body_at].decode(errors="replace")
    return CallMessage(_type_of(message), call, message[body_at:], _subtype_of(message), words)


def _type_of(message: bytes) -> str:
    return _NAMES[message[1]] if len(message) > 1 and message[1] < len(_NAMES) else "GARBAGE"


def _subtype_of(message: bytes) -> str | None:
    subtypes, number = P4RUNTIME.subtypes.get(_type_of(message), ()), int.from_bytes(message[2:3])
    return subtypes[number - 1] if 0 < number <= len(subtypes) else None


def _entry_of(message: bytes) -> WrittenEntry | None:
    """A batch of several updates has no one entry."""
    found = _type_of(message) == "WRITE_REQUEST" and _ONE_UPDATE.fullmatch(decode(message).words)
    return WrittenEntry(0, 0, found[1].encode(), (found[2] or "").encode()) if found else None


P4RUNTIME: Southbound = Southbound(
    name="P4Runtime",
    classes={name: each for name, (each, _) in _TYPES.items()},
    subtypes={name: subtypes for name, (_, subtypes) in _TYPES.items() if subtypes},
    entry_write="WRITE_REQUEST",
    adding="insert",
    answers_writes=True,
    claim="ARBITRATION_REQUEST",
    greetings=("ARBITRATION_REQUEST",),
    # gRPC loses nothing, but the queue between a switch's ports and its processor does.
    losable=frozenset({"PACKET_IN", "PACKET_OUT"}),
    type_of=_type_of,
    subtype_of=_subtype_of,
    class_of=lambda message: P4RUNTIME.classes.get(_type_of(message)),
    entry_of=_entry_of,
    generation_of=lambda message: decode(message).words.partition("election_id=")[2].encode(),
    age_at_timeout_s=lambda _message: 0,  # no entry times out
)
GNMI = replace(
    P4RUNTIME,
    name="gNMI",
    classes={name: P4RUNTIME.classes[name] for name in _OF_GNMI},
    subtypes={name: each for name, each in P4RUNTIME.subtypes.items() if name in _OF_GNMI},
    entry_write="GNMI_SET_REQUEST",
    adding="update",
    claim="",
    greetings=tuple(name for name in _OF_GNMI if name.endswith("_REQUEST")),
    losable=frozenset(),
)
