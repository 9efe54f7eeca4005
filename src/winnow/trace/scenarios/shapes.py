"""The shape of a message between replicas: what is left when its values are taken away."""

import re

SAMPLE_BYTES = 600
_LENGTH_BYTES = 4
_CONTROL = bytes(set(range(32)) - set(b"\t\n\r"))
_TOKEN = re.compile(rb"[A-Za-z0-9_]+")
_DIGITS = b"0123456789"
_VALUES = frozenset((b"true", b"false", b"null", b"True", b"False", b"None"))
_BINARY_WORD = re.compile(rb"[a-z_]{4,}|[A-Z_]{4,}")


def body_of(data: bytes) -> bytes:
    """The start of a message, less the length in front of it if it seems to have one."""
    has_length = int.from_bytes(data[:_LENGTH_BYTES]) == len(data) - _LENGTH_BYTES
    return data[_LENGTH_BYTES:SAMPLE_BYTES] if has_length else data[:SAMPLE_BYTES]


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
