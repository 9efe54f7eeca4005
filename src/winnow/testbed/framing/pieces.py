"""What every framing has in common. splitters.py explains it."""

import re
from collections.abc import Callable
from typing import NamedTuple

_MAX_PATH_BYTES = 120
# A part of a path that is a number, a long hexadecimal word or a UUID, or that holds a long number.
_ID = re.compile(r"(?<=/)(\d+|[0-9a-fA-F-]{12,}|[^/]*\d{4}[^/]*)(?=/|$)")


class Piece(NamedTuple):
    data: bytes
    label: str = ""  # see Message.label


class FramingError(Exception):
    """The stream is not in this framing."""


def path_label(target: bytes) -> str:
    """An HTTP path less its query and its ids, which would differ in the next run."""
    return _ID.sub("*", target.partition(b"?")[0][:_MAX_PATH_BYTES].decode(errors="replace"))


Split = tuple[list[Piece], bytes]
Splitter = Callable[[bytes], Split]
