"""Cuts byte streams into messages. Each function gives the whole messages and what is left."""

from collections.abc import Callable

from winnow.trace.target import Framing

MAX_MESSAGE_BYTES = 16 << 20
_OPENFLOW_HEADER_BYTES = 8
_LENGTH_BYTES = 4

Splitter = Callable[[bytes], tuple[list[bytes], bytes]]


def split_openflow(stream: bytes) -> tuple[list[bytes], bytes | None]:
    """What is left is None after a length that no message can have: the stream is lost."""
    messages: list[bytes] = []
    start, size = 0, len(stream)
    while size - start >= _OPENFLOW_HEADER_BYTES:
        length = stream[start + 2] << 8 | stream[start + 3]
        if length < _OPENFLOW_HEADER_BYTES:
            return messages, None
        if start + length > size:
            break
        messages.append(stream[start : start + length])
        start += length
    return messages, stream[start:]


def _split_lines(stream: bytes) -> tuple[list[bytes], bytes]:
    *lines, rest = stream.split(b"\n")
    return [line + b"\n" for line in lines], rest


def _split_u32(stream: bytes) -> tuple[list[bytes], bytes]:
    messages = []
    start = 0
    while len(stream) - start >= _LENGTH_BYTES:
        end = start + _LENGTH_BYTES + int.from_bytes(stream[start : start + _LENGTH_BYTES])
        if end > len(stream):
            break
        messages.append(stream[start:end])
        start = end
    return messages, stream[start:]


def _split_opaque(stream: bytes) -> tuple[list[bytes], bytes]:
    return [stream], b""


SPLITTERS: dict[Framing, Splitter] = {
    "lines": _split_lines,
    "u32": _split_u32,
    "opaque": _split_opaque,
}
