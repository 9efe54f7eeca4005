"""Reduces a message between replicas to its *shape*: the words that are left when numbers and other
values are taken out. Two heartbeats with different terms have the same shape.
"""

import re
from functools import lru_cache

SAMPLE_BYTES = 600
_LENGTH_BYTES = 4
_WRITTEN_LENGTH = re.compile(rb"([0-9a-f]{1,6})\r\n")
_CONTROL = bytes(set(range(32)) - set(b"\t\n\r"))
_TOKEN = re.compile(rb"[A-Za-z0-9_]+")
_DIGITS = b"0123456789"
_DIGITS_TO_ZEROS = bytes.maketrans(_DIGITS, b"0" * len(_DIGITS))
_VALUES = frozenset((b"true", b"false", b"null", b"True", b"False", b"None"))
_BINARY_WORD = re.compile(rb"[a-z_]{4,}|[A-Z_]{4,}")


def name_in(label: str) -> str:
    """A message's label without the decoded fields that may follow it in braces."""
    return label.partition(" {")[0]


def is_of_the_transport(label: str) -> bool:
    """Whether this label is that of a frame, such as a PING, which is no message of any call."""
    return bool(label) and " " not in label


def chunk_head_bytes(data: bytes) -> int:
    """If the data is one chunk of a chunked HTTP body, returns the size of the line at its start
    that gives its length. Otherwise it returns 0.
    """
    written = _WRITTEN_LENGTH.match(data)
    return written.end() if written and int(written[1], 16) < len(data) else 0


def body_at(data: bytes) -> int:
    """The offset at which a message's contents begin, after any length field that it seems
    to have.
    """
    has_length = int.from_bytes(data[:_LENGTH_BYTES]) == len(data) - _LENGTH_BYTES
    return _LENGTH_BYTES if has_length else chunk_head_bytes(data)


def body_of(data: bytes) -> bytes:
    """The first few hundred bytes of a message, without its length field."""
    return data[body_at(data) : SAMPLE_BYTES]


def is_text(body: bytes) -> bool:
    return len(body.translate(None, _CONTROL)) == len(body) and body[:1].isascii()


def words_of(body: bytes) -> tuple[list[bytes], int]:
    """Returns the words of a message between replicas, in order, and how many other tokens it has,
    such as numbers. For a binary message, the second result is its size in bytes instead.
    """
    if not is_text(body):
        return _BINARY_WORD.findall(body), len(body)
    tokens = _TOKEN.findall(body)
    words = [
        token
        for token in tokens
        if token.translate(None, _DIGITS) == token and token not in _VALUES
    ]
    return words, len(tokens) - len(words)


def shape_of(data: bytes) -> tuple[frozenset[bytes], int]:
    # Heartbeats differ only in their digits, so without those they are found in the cache.
    return _shape_of_body(body_of(data).translate(_DIGITS_TO_ZEROS))


@lru_cache(maxsize=1024)
def _shape_of_body(body: bytes) -> tuple[frozenset[bytes], int]:
    words, size = words_of(body)
    return frozenset(words), size
