"""Reads what a TLS client offers and what a server chooses (RFC 8446, 4.1.2 and 4.1.3), which `ssl`
does not tell in time.
"""

import re
from hashlib import sha256
from io import BytesIO
from typing import NamedTuple

# The first byte of a record says what it holds.
CHANGE_OF_CIPHER, HANDSHAKE, ENCRYPTED = b"\x14", b"\x16", b"\x17"
TLS_1_0, TLS_1_3 = 0x0301, 0x0304

_SERVER_NAME, _GROUPS, _ALPN, _VERSIONS, _LATE_AUTH, _KEY_SHARE = 0, 10, 16, 43, 49, 51
_SIGNATURES = 13
_RECORD_HEAD_BYTES, _BYTES_BEFORE_THE_VERSION, _RANDOM_BYTES = 5, 9, 32
_ASKS_TO_RETRY = sha256(b"HelloRetryRequest").digest()
_HOST_NAME = re.compile(rb"(?:[\w-]{1,63}(?:\.|\Z))+")


class ClientHello(NamedTuple):
    server_name: str | None
    protocols: tuple[str, ...]  # by ALPN
    versions: tuple[int, ...]
    ciphers: tuple[int, ...]
    groups: tuple[int, ...]  # for the exchange of keys
    may_be_asked_later: bool  # for its certificate, after the handshake
    signatures: tuple[int, ...]  # the algorithms with which the server may sign


class ServerHello(NamedTuple):
    version: int
    protocol: str  # by ALPN. TLS 1.3 names it only later, in its first encrypted record
    asks_to_retry: bool
    cipher: int
    group: int  # 0 before TLS 1.3


def first_record(start: bytes) -> bytes | None:
    """None until that record is whole. Bytes that are no part of a handshake count as one."""
    size_bytes = _RECORD_HEAD_BYTES + int.from_bytes(start[3:_RECORD_HEAD_BYTES])
    if not start.startswith((CHANGE_OF_CIPHER, HANDSHAKE, ENCRYPTED)):
        return start or None
    return start[:size_bytes] if len(start) >= size_bytes else None


def read_client_hello(record: bytes) -> ClientHello:
    """What is no greeting offers nothing."""
    hello = BytesIO(record[_BYTES_BEFORE_THE_VERSION:] if record.startswith(HANDSHAKE) else b"")
    newest, _random = int.from_bytes(hello.read(2)), hello.read(_RANDOM_BYTES)
    _session, ciphers, _compression = (_field(hello, width) for width in (1, 2, 1))
    extensions = _extensions(hello)
    name = _field(BytesIO(extensions.get(_SERVER_NAME, b"")[3:]), 2)[:255]
    versions = _numbers(extensions.get(_VERSIONS, b"")[1:]) or range(TLS_1_0, newest + 1)
    return ClientHello(
        name.decode() if _HOST_NAME.fullmatch(name) else None,
        _protocols(extensions),
        tuple(each for each in versions if TLS_1_0 <= each <= TLS_1_3),
        _numbers(ciphers),
        _numbers(extensions.get(_GROUPS, b"")[2:]),
        _LATE_AUTH in extensions,
        _numbers(extensions.get(_SIGNATURES, b"")[2:]),
    )


def read_server_hello(record: bytes) -> ServerHello:
    hello = BytesIO(record[_BYTES_BEFORE_THE_VERSION:])
    version, random = hello.read(2), hello.read(_RANDOM_BYTES)
    _session, cipher, _compression = _field(hello, 1), int.from_bytes(hello.read(2)), hello.read(1)
    # A greeting with no extensions may share its record with the next message.
    size_bytes = int.from_bytes(record[_RECORD_HEAD_BYTES + 1 : _BYTES_BEFORE_THE_VERSION])
    extensions = _extensions(hello) if hello.tell() < size_bytes else {}
    chosen = int.from_bytes(extensions.get(_VERSIONS, version))
    protocol, group = "".join(_protocols(extensions)), extensions.get(_KEY_SHARE, b"")[:2]
    return ServerHello(chosen, protocol, random == _ASKS_TO_RETRY, cipher, int.from_bytes(group))


def _extensions(hello: BytesIO) -> dict[int, bytes]:
    listed, extensions = BytesIO(_field(hello, 2)), {}
    while kind := listed.read(2):
        extensions[int.from_bytes(kind)] = _field(listed, 2)
    return extensions


def _protocols(extensions: dict[int, bytes]) -> tuple[str, ...]:
    listed = BytesIO(extensions.get(_ALPN, b"")[2:])
    names = iter(lambda: _field(listed, 1), b"")
    return tuple(name.decode() for name in names if name.isascii())


def _numbers(pairs: bytes) -> tuple[int, ...]:
    return tuple(int.from_bytes(pairs[at : at + 2]) for at in range(0, len(pairs), 2))


def _field(stream: BytesIO, width_bytes: int) -> bytes:
    return stream.read(int.from_bytes(stream.read(width_bytes)))
