"""Learns how the messages between processes say which kind they are. It knows no protocol.

Nearly every protocol has a *tag*: a field with a few values, which decides what the rest of the
message looks like. Each stream of messages is searched for its own:

    {"id": null, "method": "vote_request", "params": [...]}    in JSON, the field whose value says
                 ^^^^^^^^                                      most about the other keys

    00 00 00 2a | 00 00 00 04 | 00 00 00 09 ...                in binary, the first byte that goes
    a counter              ^^   a length                       back and forth among a few values

A message with no tag, such as a line of text or the answer to a JSON-RPC call, is known by its
first word that not all messages of its stream have.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from itertools import pairwise
from math import log2
from typing import NamedTuple

from msgspec import DecodeError, Struct, json

from winnow.trace.events import Message
from winnow.trace.scenarios.lines import Selector
from winnow.trace.scenarios.shapes import (
    body_at,
    body_of,
    chunk_head_bytes,
    is_text,
    name_in,
    words_of,
)

_MOST_KINDS = 32
_HEAD_BYTES = 24  # a binary message's tag is among these
_WIDEST_TAG_BYTES = 4
_MOST_PARSED = 2000  # messages of one format that are looked at
_NEARLY_ALL, _HARDLY_ANY = 0.98, 0.02
_NAME = re.compile(r"[A-Za-z][\w./-]{0,47}")
# These values are more often the upper bytes of a number than a type, so we look behind them too.
_PADDING = (0x00, 0xFF)


class ByteTag(Struct, frozen=True):
    """Where a binary protocol has the field that gives the type of a message."""

    offset: int  # in the message's body
    width: int  # in bytes, counting those just in front of it that never change
    further: dict[int, "ByteTag"] = {}  # where to look next, for a value such as 00 or ff


class Dialect(Struct, frozen=True):
    """How to tell the type of each message that one process of the controller sends on one port."""

    json_tag: tuple[str, ...] = ()  # the keys that lead to the JSON field with the type
    byte_tag: ByteTag | None = None
    common_words: frozenset[bytes] = frozenset()  # in nearly every message, so they name no type
    is_readable: bool = True  # False if there is no framing, and the bytes show no type


class MessageKind(NamedTuple):
    """The type of a message: a name for people, and a filter that matches all of that type."""

    name: str  # "vote_request", "0x04" or "POST /v3/kv/txn"
    content: Selector  # fits every message of this kind


class _Sample(NamedTuple):
    connection: Hashable  # which connection it was sent on, and in which direction
    body: bytes
    size_bytes: int


def stream_of(message: Message) -> str:
    """Returns a key for the messages that share one format: the port, and the process that sends.

    A client's requests and a server's answers thus get different keys, since their headers differ.
    """
    route, label = message.route, name_in(message.label)
    return f"{route.channel} {route.sender} {label}" if route else label


def kind_of(message: Message, dialect: Dialect) -> MessageKind:
    """Reads the type of a message between processes. Its name is empty if none can be found."""
    body, label = body_of(message.data), name_in(message.label)
    if dialect.byte_tag and (found := _read_tag(dialect.byte_tag, body)):
        offset, tag = found
        name = f"{label} 0x{int.from_bytes(tag):02x}".lstrip()
        offset += body_at(message.data) - chunk_head_bytes(message.data)
        return MessageKind(name, Selector(contains=label or None, hex=tag.hex(), offset=offset))
    if label:
        return MessageKind(label, Selector(contains=label))
    name = _names_in(_parsed(message)).get(dialect.json_tag, "") if dialect.json_tag else ""
    if not name and dialect.is_readable:
        telling = (word for word in words_of(body)[0] if word not in dialect.common_words)
        name = next(telling, b"").decode()
    # In quotes, "vote" does not name "voted" as well.
    text = f'"{name}"' if f'"{name}"'.encode() in message.data else name
    return MessageKind(name, Selector(contains=text) if name else Selector())


def learn_dialect(messages: Sequence[Message], is_framed: bool) -> Dialect:
    """Works out where these messages give their type. They must share one format, and be in order.

    `is_framed` is False if the target names no framing, so that a "message" is whatever one read
    returned.
    """
    some = messages[:: len(messages) // _MOST_PARSED + 1]
    bodies = [body_of(each.data) for each in some]
    counts = Counter(word for body in bodies for word in set(words_of(body)[0]))
    common = frozenset(word for word, count in counts.items() if count >= _NEARLY_ALL * len(some))
    text_share = sum(map(is_text, bodies)) / len(some)
    if messages[0].label:
        # An HTTP message's label gives its type, unless its chunks carry another, binary protocol.
        is_tunnel = text_share < _HARDLY_ANY and chunk_head_bytes(messages[0].data) > 0
        return Dialect(byte_tag=_find_byte_tag(_samples_of(messages)) if is_tunnel else None)
    # MessagePack and its like spell their keys out, and a word makes a better name than a byte.
    with_words = sum(is_text(body) or bool(words_of(body[:_HEAD_BYTES])[0]) for body in bodies)
    if with_words >= _NEARLY_ALL * len(some):
        return Dialect(_find_json_tag(some), common_words=common)
    # Without a framing, a mix of text and binary reads cannot be trusted to begin with a header.
    tag = _find_byte_tag(_samples_of(messages)) if is_framed or text_share < _HARDLY_ANY else None
    return Dialect(byte_tag=tag, common_words=common, is_readable=is_framed or tag is not None)


# JSON


def _parsed(message: Message) -> object:
    try:
        return json.decode(message.data[body_at(message.data) :])
    except (DecodeError, UnicodeDecodeError, RecursionError):
        return None


def _fields_in(value: object, depth: int) -> Iterator[tuple[tuple[str, ...], object]]:
    """Yields the fields of a JSON value, `depth` levels deep, each with the keys that lead to it.

    Of a list, only the first item is looked at.
    """
    if isinstance(value, list):
        value = {"first": value[0]} if value else {}
    for key, inner in value.items() if isinstance(value, dict) and depth else ():
        if _NAME.fullmatch(key):
            yield (key,), inner
            yield from (((key, *path), each) for path, each in _fields_in(inner, depth - 1))


def _names_in(document: object) -> dict[tuple[str, ...], str]:
    fields = _fields_in(document, depth=2)
    return {path: each for path, each in fields if isinstance(each, str) and _NAME.fullmatch(each)}


def _find_json_tag(messages: Sequence[Message]) -> tuple[str, ...]:
    """Returns the keys that lead to the JSON field which gives the type, such as ("method",)."""
    documents = [_parsed(each) for each in messages]
    shapes = [frozenset(path for path, _ in _fields_in(each, depth=3)) for each in documents]
    names = [_names_in(each) for each in documents]
    doubts = {}
    for path in {path for each in names for path in each}:
        values = [each.get(path) for each in names]
        if 1 < len(set(values) - {None}) <= _MOST_KINDS:
            # How many bits it takes to guess a message's keys, given this field's value.
            doubts[path] = _bits_in(zip(values, shapes, strict=True)) - _bits_in(values)
    # The outermost field wins. One further in may say more, but only some types of message have it.
    return min(doubts, key=lambda path: (len(path), round(doubts[path]), path), default=())


def _bits_in(values: Iterable[Hashable]) -> float:
    """The entropy of these values: how many bits it takes to write them all down."""
    counts = Counter(values)
    return sum(count * log2(counts.total() / count) for count in counts.values())


# Binary


def _samples_of(messages: Sequence[Message]) -> list[_Sample]:
    return [
        _Sample((each.source, each.dest, each.route), body_of(each.data), len(each.data))
        for each in messages
    ]


def _read_tag(tag: ByteTag, body: bytes) -> tuple[int, bytes] | None:
    """Returns the offset and bytes of the type field in a message, or None if it is too short."""
    if tag.offset >= len(body):
        return None
    if further := tag.further.get(body[tag.offset]):
        return _read_tag(further, body)
    start = tag.offset + 1 - tag.width
    return start, body[start : tag.offset + 1]


def _find_byte_tag(
    samples: list[_Sample], first_offset: int = 0, others: Sequence[_Sample] = ()
) -> ByteTag | None:
    """Finds the first byte of these binary messages that looks like a type field.

    If that byte is 00 or ff, the search calls itself to look further into just those messages.
    `others` are then the rest. A replay's filter for messages can name only one field, so a field
    that would also match one of `others` is rejected.
    """
    width = 1
    for offset in range(first_offset, _HEAD_BYTES):
        samples = [each for each in samples if offset < len(each.body)]
        values = {each.body[offset] for each in samples}
        if _is_a_tag(samples, offset):
            further = {}
            for value in values.intersection(_PADDING):
                alike = [each for each in samples if each.body[offset] == value]
                unlike = [*others, *(each for each in samples if each.body[offset] != value)]
                if tag := _find_byte_tag(alike, offset + 1, unlike):
                    further[value] = tag
            tag = ByteTag(offset, min(width, _WIDEST_TAG_BYTES) if others else 1, further)
            # What opens a connection may be a greeting, which has anything in that place.
            openings = {each.connection: each for each in reversed(samples)}
            found = {_read_tag(tag, it.body) for it in samples if it is not openings[it.connection]}
            is_ambiguous = any(
                each.body.startswith(text, start)
                for start, text in filter(None, found)
                for each in others
            )
            return None if is_ambiguous else tag
        width = width + 1 if len(values) == 1 else 1
    return None


def _is_a_tag(samples: list[_Sample], offset: int) -> bool:
    """Whether the byte at `offset` of these binary messages may be their type field: it takes a few
    values, and is neither a counter nor a length.
    """
    by_connection: dict[Hashable, list[int]] = defaultdict(list)
    for each in samples:
        by_connection[each.connection].append(each.body[offset])
    # What never changes on a connection is an address, a version or a session.
    changing = [values for values in by_connection.values() if len(set(values)) > 1]
    if not changing or len({each.body[offset] for each in samples}) > _MOST_KINDS:
        return False
    return not (_is_a_counter(changing) or _is_a_length(samples, offset))


def _is_a_counter(connections: list[list[int]]) -> bool:
    """Whether a byte counts upwards. `connections` has its values on each connection, in order.

    A Raft term or a sequence number may take few values, as a type field does, but it never returns
    to an earlier one.
    """
    steps = left_behind = 0
    for values in connections:
        last_seen = {value: at for at, value in enumerate(values)}
        for lower, higher in pairwise(sorted(last_seen)):
            steps += 1
            left_behind += last_seen[lower] < values.index(higher)
    return 2 * left_behind > steps


def _is_a_length(samples: list[_Sample], offset: int) -> bool:
    """Whether the byte at `offset` is the lower or the upper byte of the length of its message."""
    pairs = {(each.body[offset], each.size_bytes) for each in samples}
    values = {value for value, _ in pairs}
    lower_byte_of = Counter((size - value) % 256 for value, size in pairs)
    upper_bytes = {value for value, size in pairs if 0 <= size - 256 * value < 256 + _HEAD_BYTES}
    is_upper_byte = upper_bytes == values and all(256 * value < size for value, size in pairs)
    return 2 * max(lower_byte_of.values()) > len(pairs) or is_upper_byte
