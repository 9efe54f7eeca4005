"""What every framing has in common. splitters.py explains it."""

from collections.abc import Callable
from typing import NamedTuple


class Piece(NamedTuple):
    data: bytes
    label: str = ""  # see Message.label


class FramingError(Exception):
    """The stream is not in this framing."""


Split = tuple[list[Piece], bytes]
Splitter = Callable[[bytes], Split]
