"""The shape of a message between replicas: what is left when its values are taken away."""

import re

SAMPLE_BYTES = 600
_LENGTH_BYTES = 4
_WRITTEN_LENGTH = re.compile(rb"([0-9a-f]{1,6})\r\n")
_CONTROL = bytes(set(range(32)) - set(b"\t\n\r"))
_TOKEN = re.compile(rb"[A-Za-z0-9_]+")
_DIGITS = b"0123456789"
_VALUES = frozenset((b"true", b"false", b"null", b"True", b"False", b"None"))
_BINARY_WORD = re.compile(rb"[a-z_]{4,}|[A-Z_]{4,}")


def chunk_head_bytes(data: bytes) -> int:
    """A chunk of HTTP has its length in front as text, which is longer for a longer chunk."""
    written = _WRITTEN_LENGTH.match(data)
    return written.end() if written and int(written[1], 16) < len(data) else 0


def body_at(data: bytes) -> int:
    """Where a message begins behind its length, if it seems to have one in front."""
    has_length = int.from_bytes(data[:_LENGTH_BYTES]) == len(data) - _LENGTH_BYTES
    return _LENGTH_BYTES if has_length else chunk_head_bytes(data)


def body_of(data: bytes) -> bytes:
    """The start of a message, less its length."""
    return data[body_at(data) : SAMPLE_BYTES]


def is_text(body: bytes) -> bool:
    return len(body.translate(None, _CONTROL)) == len(body) and body[:1].isascii()


def words_of(body: bytes) -> tuple[list[bytes], int]:
    """The words in their order, and how many values there are besides (or bytes, if binary)."""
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
    words, size = words_of(body_of(data))
    return frozenset(words), size
