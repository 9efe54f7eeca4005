"""The numbers and the framing of OpenFlow 1.3, under the specification's names."""

from enum import Enum, IntEnum
from struct import Struct as Layout

VERSION = 4
MAX_MESSAGE_BYTES = 0xFFFF
HEADER = Layout("!BBHI")
TYPE_AND_LENGTH = Layout("!HH")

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


class Type(IntEnum):
    HELLO = 0
    ERROR = 1
    ECHO_REQUEST = 2
    ECHO_REPLY = 3
    EXPERIMENTER = 4
    FEATURES_REQUEST = 5
    FEATURES_REPLY = 6
    GET_CONFIG_REQUEST = 7
    GET_CONFIG_REPLY = 8
    SET_CONFIG = 9
    PACKET_IN = 10
    FLOW_REMOVED = 11
    PORT_STATUS = 12
    PACKET_OUT = 13
    FLOW_MOD = 14
    GROUP_MOD = 15
    PORT_MOD = 16
    TABLE_MOD = 17
    MULTIPART_REQUEST = 18
    MULTIPART_REPLY = 19
    BARRIER_REQUEST = 20
    BARRIER_REPLY = 21
    QUEUE_GET_CONFIG_REQUEST = 22
    QUEUE_GET_CONFIG_REPLY = 23
    ROLE_REQUEST = 24
    ROLE_REPLY = 25
    GET_ASYNC_REQUEST = 26
    GET_ASYNC_REPLY = 27
    SET_ASYNC = 28
    METER_MOD = 29


class Error(Enum):
    """The type and the code of each error that a switch can send."""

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
    """The switch answers the message with an OpenFlow error.

    `warning` tells the user what was unsupported or malformed. It is empty for the errors that
    a sound controller meets in any race, such as a stale generation id.
    """

    def __init__(self, error: Error, warning: str = "") -> None:
        super().__init__(warning or error.name)
        self.error = error
        self.warning = warning


def encode(message_type: int, xid: int, body: bytes = b"") -> bytes:
    return HEADER.pack(VERSION, message_type, HEADER.size + len(body), xid) + body


def encode_error(error: Error, xid: int, offender: bytes) -> bytes:
    room = MAX_MESSAGE_BYTES - HEADER.size - TYPE_AND_LENGTH.size
    return encode(Type.ERROR, xid, TYPE_AND_LENGTH.pack(*error.value) + offender[:room])


def xid_of(message: bytes) -> int:
    return int.from_bytes(message[4:8])


def padded(data: bytes) -> bytes:
    """Most structures end on a multiple of eight bytes."""
    return data + bytes(-len(data) % 8)


def split_elements(data: bytes, bad_length: Error, what: str) -> list[tuple[int, bytes]]:
    """Cut a list of actions or instructions into the type and the body of each."""
    elements = []
    offset = 0
    while offset < len(data):
        length = int.from_bytes(data[offset + 2 : offset + 4])
        if length < 8 or length % 8 or offset + length > len(data):
            raise RefusalError(bad_length, f"{what} has an impossible length")
        element_type = int.from_bytes(data[offset : offset + 2])
        elements.append((element_type, data[offset + 4 : offset + length]))
        offset += length
    return elements


def duration(since_s: float, now_s: float) -> tuple[int, int]:
    """An age in seconds and nanoseconds, as statistics carry it."""
    return divmod(int((now_s - since_s) * 1e9), 1_000_000_000) if now_s > since_s else (0, 0)
