"""The constants, error codes and message framing of OpenFlow 1.3, named as in its specification."""

from collections.abc import Callable
from enum import Enum
from functools import lru_cache
from struct import Struct as Layout
from typing import TypeVar

from winnow.protocols.openflow import TYPE_NUMBERS, TypeName, type_of

Parsed = TypeVar("Parsed")

VERSION = 4
_VERSION_BITMAP = 1
_KNOWN_VERSIONS = range(1, 7)  # OpenFlow 1.0 to 1.5
HEADER = Layout("!BBHI")
MAX_BODY_BYTES = 0xFFFF - HEADER.size
ONE_NUMBER = Layout("!I4x")
TYPE_AND_LENGTH = Layout("!HH")

OXM_MATCH = 1  # the only type of match in OpenFlow 1.3
EXPERIMENTER = 0xFFFF  # as a type of action, instruction or multipart request
NO_BUFFER = 0xFFFFFFFF
ALL_TABLES = 0xFF
ALL_ONES_64 = 0xFFFFFFFFFFFFFFFF

PORT_MAX = 0xFFFFFF00
PORT_IN_PORT = 0xFFFFFFF8
PORT_TABLE = 0xFFFFFFF9
PORT_NORMAL = 0xFFFFFFFA
PORT_FLOOD = 0xFFFFFFFB
PORT_ALL = 0xFFFFFFFC
PORT_CONTROLLER = 0xFFFFFFFD
PORT_LOCAL = 0xFFFFFFFE
PORT_ANY = 0xFFFFFFFF

GROUP_MAX = 0xFFFFFF00
GROUP_ALL = 0xFFFFFFFC
GROUP_ANY = 0xFFFFFFFF


class Error(Enum):
    """Each OpenFlow error that the emulated switch can send, as its type and its code."""

    HELLO_INCOMPATIBLE = (0, 0)
    BAD_VERSION = (1, 0)
    BAD_TYPE = (1, 1)
    BAD_MULTIPART = (1, 2)
    BAD_EXPERIMENTER = (1, 3)
    BAD_LEN = (1, 6)
    BUFFER_UNKNOWN = (1, 8)
    BAD_TABLE_ID = (1, 9)
    IS_SLAVE = (1, 10)
    BAD_PORT = (1, 11)
    BAD_PACKET = (1, 12)
    ACTION_BAD_TYPE = (2, 0)
    ACTION_BAD_LEN = (2, 1)
    ACTION_BAD_EXPERIMENTER = (2, 2)
    ACTION_BAD_OUT_PORT = (2, 4)
    ACTION_BAD_ARGUMENT = (2, 5)
    ACTION_TOO_MANY = (2, 7)
    ACTION_BAD_OUT_GROUP = (2, 9)
    ACTION_MATCH_INCONSISTENT = (2, 10)
    ACTION_BAD_SET_TYPE = (2, 13)
    ACTION_BAD_SET_LEN = (2, 14)
    ACTION_BAD_SET_ARGUMENT = (2, 15)
    INSTRUCTION_UNKNOWN = (3, 0)
    INSTRUCTION_UNSUPPORTED = (3, 1)
    INSTRUCTION_BAD_TABLE_ID = (3, 2)
    INSTRUCTION_BAD_EXPERIMENTER = (3, 5)
    INSTRUCTION_BAD_LEN = (3, 7)
    MATCH_BAD_TYPE = (4, 0)
    MATCH_BAD_LEN = (4, 1)
    MATCH_BAD_WILDCARDS = (4, 5)
    MATCH_BAD_FIELD = (4, 6)
    MATCH_BAD_VALUE = (4, 7)
    MATCH_BAD_MASK = (4, 8)
    MATCH_BAD_PREREQ = (4, 9)
    MATCH_DUP_FIELD = (4, 10)
    FLOW_TABLE_FULL = (5, 1)
    FLOW_BAD_TABLE_ID = (5, 2)
    FLOW_OVERLAP = (5, 3)
    FLOW_BAD_COMMAND = (5, 6)
    FLOW_BAD_FLAGS = (5, 7)
    GROUP_EXISTS = (6, 0)
    GROUP_INVALID = (6, 1)
    GROUP_OUT_OF_GROUPS = (6, 3)
    GROUP_OUT_OF_BUCKETS = (6, 4)
    GROUP_WATCH_UNSUPPORTED = (6, 6)
    GROUP_LOOP = (6, 7)
    GROUP_UNKNOWN = (6, 8)
    GROUP_CHAINED = (6, 9)
    GROUP_BAD_TYPE = (6, 10)
    GROUP_BAD_COMMAND = (6, 11)
    GROUP_BAD_BUCKET = (6, 12)
    GROUP_BAD_WATCH = (6, 13)
    PORT_MOD_BAD_PORT = (7, 0)
    PORT_MOD_BAD_HW_ADDR = (7, 1)
    PORT_MOD_BAD_CONFIG = (7, 2)
    TABLE_MOD_BAD_TABLE = (8, 0)
    QUEUE_BAD_PORT = (9, 0)
    CONFIG_BAD_FLAGS = (10, 0)
    ROLE_STALE = (11, 0)
    ROLE_BAD_ROLE = (11, 2)
    METER_EXISTS = (12, 1)
    METER_INVALID = (12, 2)
    METER_UNKNOWN = (12, 3)
    METER_BAD_COMMAND = (12, 4)
    METER_BAD_FLAGS = (12, 5)
    METER_BAD_RATE = (12, 6)
    METER_BAD_BAND = (12, 8)
    METER_OUT_OF_METERS = (12, 10)
    METER_OUT_OF_BANDS = (12, 11)
    TABLE_FEATURES_BAD_TABLE = (13, 0)
    TABLE_FEATURES_BAD_LEN = (13, 3)


class RefusalError(Exception):
    """Makes the switch answer the message that it is handling with an OpenFlow error.

    `warning` is shown to the user, and says what was unsupported or malformed. It is left empty for
    errors that a correct controller also meets in a race, such as a stale generation id.
    """

    def __init__(self, error: Error, warning: str = "") -> None:
        super().__init__(warning or error.name)
        self.error = error
        self.warning = warning


class UnsupportedError(RefusalError):
    """Refuses what a real switch may carry out, and would then forward by."""


def encode(message_type: TypeName, xid: int, body: bytes) -> bytes:
    """Builds an OpenFlow message, by putting the header before `body`.

    A body that is too long for the header's length field is cut short.
    """
    body = body[:MAX_BODY_BYTES]
    return HEADER.pack(VERSION, TYPE_NUMBERS[message_type], HEADER.size + len(body), xid) + body


def element(element_type: int, body: bytes) -> bytes:
    """Encodes an OpenFlow type-length-value element, such as a match.

    It puts the type and the length before the body, and pads it all to a multiple of eight bytes.
    """
    data = TYPE_AND_LENGTH.pack(element_type, TYPE_AND_LENGTH.size + len(body)) + body
    return data + bytes(-len(data) % 8)


def cached_if_short(parse: Callable[[bytes], Parsed]) -> Callable[[bytes], Parsed]:
    """Caches what a parser returns, since controllers send the same bytes again and again.

    Long inputs are parsed afresh each time, so that they cannot fill the memory.
    """
    cached = lru_cache(maxsize=8192)(parse)
    return lambda data: cached(data) if len(data) <= 512 else parse(data)


def split_elements(data: bytes, bad_length: Error, what: str) -> list[tuple[int, bytes]]:
    """Cuts a list of actions, instructions or meter bands into the type and the body of each."""
    elements = []
    while data:
        length = int.from_bytes(data[2:4])
        if length % 8 or not 8 <= length <= len(data):
            raise RefusalError(bad_length, f"{what} has an impossible length")
        elements.append((int.from_bytes(data[:2]), data[4:length]))
        data = data[length:]
    return elements


def is_of_another_version(message: bytes, follows_hello: bool) -> bool:
    """Whether a controller shows by its HELLO, or by refusing ours, that it does not speak 1.3."""
    if follows_hello:
        return type_of(message) == "ERROR" and message[HEADER.size :].startswith(bytes(4))
    is_hello = type_of(message) == "HELLO" and message[0] in _KNOWN_VERSIONS
    return is_hello and not offers_our_version(message)


def offers_our_version(hello: bytes) -> bool:
    """A HELLO's version bitmap decides, or else its header."""
    is_offered, elements = hello[0] >= VERSION, hello[HEADER.size :]
    while len(elements) >= 8 and int.from_bytes(elements[:2]) != _VERSION_BITMAP:
        elements = elements[max(int.from_bytes(elements[2:4]) + 7 & ~7, 8) :]
    if len(elements) >= 8:
        is_offered = bool(int.from_bytes(elements[4:8]) >> VERSION & 1)
    return is_offered
