"""The types shared by all the ways of cutting a TCP stream into messages: a message, the error for
bytes that do not fit, and the signature of a function that cuts.
"""

import re
from collections.abc import Callable
from typing import NamedTuple

MAX_MESSAGE_BYTES = 16 << 20
LINE_END = "\n"  # the label of a piece that is no message, but the late newline of the last one

_MAX_PATH_BYTES = 120
# A part of a path that is a number, a long hexadecimal word or a UUID, or that holds a long number.
_ID = re.compile(r"(?<=/)(\d+|[0-9a-fA-F-]{12,}|[^/]*\d{4}[^/]*)(?=/|$)")


class Piece(NamedTuple):
    """One whole message, with its bytes exactly as they were on the wire."""

    data: bytes
    label: str = ""  # what the message is, if its bytes do not show that: "POST /v3/watch"


class FramingError(Exception):
    """The bytes on a connection are not in the message format (`framing`) that the target file
    names for its port.
    """


def path_label(target: bytes) -> str:
    """Returns the path of an HTTP request without its query, and with `*` in place of each id.

    Ids differ from run to run, and a replay must recognize the same request again.
    """
    return _ID.sub("*", target.partition(b"?")[0][:_MAX_PATH_BYTES].decode(errors="replace"))


Split = tuple[list[Piece], bytes]
Splitter = Callable[[bytes], Split]
