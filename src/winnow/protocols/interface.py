"""What Winnow must know of a protocol between a controller and its switches.

Fuzzing, replay and diagnosis never read a message's bytes. They ask the protocol for the message's
name, for its *class*, such as a write or a keepalive, and for the table entry that it touches.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple


class MessageClass(Enum):
    WRITE = (
        auto()
    )  # it changes how a switch forwards: an entry, a group, a meter, a port or a table
    BARRIER = auto()  # it asks a switch to confirm the writes before it
    QUERY = auto()  # it asks a switch for something, and changes nothing
    ANSWER = auto()  # a switch's reply to a barrier or a query, or its refusal of any message
    CLAIM = auto()  # it asks for a role, such as master
    GRANT = auto()  # a switch's reply to a claim
    PORT_REPORT = auto()  # a switch says that a port has changed
    REMOVAL = auto()  # a switch says that an entry is gone
    FRAME_IN = auto()  # a switch hands the controller a frame
    FRAME_OUT = auto()  # the controller hands a switch a frame
    KEEPALIVE = auto()
    SETUP = auto()  # a greeting, or a setting of the connection


class WrittenEntry(NamedTuple):
    """The table entry that a write names. The first three fields tell it from a switch's others."""

    table: int
    priority: int
    match: bytes  # as it stands in the message
    content: bytes


@dataclass(frozen=True)
class MessageReader:
    """Each function takes a whole message, which may be malformed."""

    classes: Mapping[str, MessageClass]  # by the name of each type of message
    subtypes: Mapping[str, tuple[str, ...]]  # of those types that have any
    type_of: Callable[[bytes], str]
    subtype_of: Callable[[bytes], str | None]
    class_of: Callable[[bytes], MessageClass | None]
    entry_of: Callable[[bytes], WrittenEntry | None]
    generation_of: Callable[[bytes], bytes]  # the election that a claim or a grant belongs to
    age_at_timeout_s: Callable[[bytes], int]  # of an entry that a removal says has timed out, or 0

    def types_of(self, *classes: MessageClass) -> tuple[str, ...]:
        return tuple(name for name, each in self.classes.items() if each in classes)

    def type_for(self, wanted: MessageClass) -> str:
        """The name of a class's only type."""
        (name,) = self.types_of(wanted)
        return name


@dataclass(frozen=True)
class Southbound(MessageReader):
    """One protocol."""

    name: str
    entry_write: str  # the type that writes a table entry
    adding: str  # and its subtype if the entry is new
    answers_writes: bool  # whether each write gets a reply, for which a controller may wait
    claim: str  # the type that asks to be master, if there is one
    greetings: tuple[str, ...]  # the types with which a controller takes a switch on
    losable: frozenset[str]  # to drop a message of any other type resets its connection
