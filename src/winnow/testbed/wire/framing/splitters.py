"""Cuts byte streams into messages. No I/O.

A *splitter* is a function that reads one direction of one TCP connection. It is called with the
bytes that it could not use last time, followed by the new ones. It returns the whole messages among
them, and the bytes that remain:

    split(b"put a\\nput")      ->  [Piece(b"put a\\n")], b"put"
    split(b"put" + b" b\\n")   ->  [Piece(b"put b\\n")], b""

It never changes, drops or reorders a byte of a message. If the stream is not what it expects, it
raises FramingError, and the rest of that connection is passed on as it comes.

RECIPES.md says how to add a framing.
"""

import json
import re
from collections.abc import Callable
from functools import partial
from pathlib import Path

from winnow.testbed.wire.framing.pieces import (
    MAX_MESSAGE_BYTES,
    FramingError,
    Piece,
    Split,
    Splitter,
)
from winnow.trace.targets.processes import ChannelSpec, Framing

_JSON_SPACE = re.compile(r"[ \t\r\n]*")
_START_OF_A_JSON_WORD = re.compile(r"[\w.+\\-]{0,12}")  # such as `tru`, `1e-` or an escape
_JSON = json.JSONDecoder(strict=False)


def split_opaque(stream: bytes) -> Split:
    """For a protocol that Winnow cannot read: whatever one read returned counts as one message."""
    return [Piece(stream)] if stream else [], b""


def _split_lines(stream: bytes) -> Split:
    *lines, rest = stream.split(b"\n")
    return [Piece(line + b"\n") for line in lines], rest


def _split_by_length(spec: ChannelSpec, stream: bytes) -> Split:
    """Cuts a stream in which each message has its length in a field, whose place `spec` gives."""
    head_bytes = spec.offset + spec.width
    uncounted = head_bytes if spec.uncounted is None else spec.uncounted
    pieces = []
    start = 0
    while len(stream) - start >= head_bytes:
        field = stream[start + spec.offset : start + head_bytes]
        size_bytes = int.from_bytes(field, spec.byte_order) + uncounted
        if size_bytes < head_bytes:
            raise FramingError(f"a message of {size_bytes} bytes has no room for its own length")
        if size_bytes > MAX_MESSAGE_BYTES:
            raise FramingError(f"a message would have {size_bytes:,} bytes")
        if start + size_bytes > len(stream):
            break
        pieces.append(Piece(stream[start : start + size_bytes]))
        start += size_bytes
    return pieces, stream[start:]


def _split_json(stream: bytes) -> Split:
    """Cuts a stream of JSON objects or arrays that follow each other, as in JSON-RPC and OVSDB."""
    # One character for each byte, so that the parser's positions are positions in the stream.
    text = stream.decode("latin-1")
    pieces = []
    start = 0
    while (value_at := _skip_space(text, start)) < len(text):
        if text[value_at] not in "{[":
            raise FramingError(f"a JSON message cannot begin with {stream[value_at:][:16]!r}")
        try:
            end = _skip_space(text, _JSON.raw_decode(text, value_at)[1])
        except (ValueError, RecursionError) as error:
            if _is_only_unfinished(error):
                break
            raise FramingError(f"it is not JSON: {error}") from error
        pieces.append(Piece(stream[start:end]))
        start = end
    return pieces, stream[start:]


def _is_only_unfinished(error: Exception) -> bool:
    return isinstance(error, json.JSONDecodeError) and (
        error.msg.startswith("Unterminated string")
        or _START_OF_A_JSON_WORD.fullmatch(error.doc, error.pos) is not None
    )


def _skip_space(text: str, start: int) -> int:
    found = _JSON_SPACE.match(text, start)
    return found.end() if found else start


def _http1(_: ChannelSpec) -> tuple[Splitter, Splitter]:
    # Most targets need no HTTP library, and importing one would slow the start of every replay.
    from winnow.testbed.wire.framing.http1 import http1_splitters

    return http1_splitters()


def _http2(spec: ChannelSpec) -> tuple[Splitter, Splitter]:
    from winnow.testbed.wire.framing.http2 import http2_splitters

    if not spec.descriptors:
        return http2_splitters()
    from winnow.testbed.wire.framing.descriptors import describer_for

    return http2_splitters(describer_for(Path(spec.descriptors)))


def _bgp(_: ChannelSpec) -> tuple[Splitter, Splitter]:
    from winnow.testbed.wire.framing.bgp import bgp_splitters

    return bgp_splitters()


def _both_ways(split: Splitter) -> tuple[Splitter, Splitter]:
    return split, split


# For each framing that a target file can name, a function that makes the two splitters of a new
# connection: one for what the client sends, and one for what the server replies.
FRAMINGS: dict[Framing, Callable[[ChannelSpec], tuple[Splitter, Splitter]]] = {
    "lines": lambda spec: _both_ways(_split_lines),
    "u32": lambda spec: _both_ways(partial(_split_by_length, spec)),  # "length" with its defaults
    "length": lambda spec: _both_ways(partial(_split_by_length, spec)),
    "json": lambda spec: _both_ways(_split_json),
    "http1": _http1,
    "http2": _http2,
    "bgp": _bgp,
    "bfd": lambda spec: _both_ways(split_opaque),  # it names datagrams, and has no streams
    "opaque": lambda spec: _both_ways(split_opaque),
}
