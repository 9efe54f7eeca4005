"""Reads what a TLS client asks for (RFC 8446, 4.1.2), which `ssl` does not tell a server."""

import re
from io import BytesIO
from typing import NamedTuple

_HANDSHAKE, _SERVER_NAME, _ALPN = b"\x16", 0, 16
_RECORD_HEAD_BYTES, _BYTES_BEFORE_THE_SESSION = 5, 43
_HOST_NAME = re.compile(rb"(?:[\w-]{1,63}(?:\.|\Z))+")


class ClientHello(NamedTuple):
    server_name: str | None
    protocols: list[str]  # by ALPN


def read_client_hello(start: bytes) -> ClientHello | None:
    """None until the first record is whole. What is no greeting asks for nothing."""
    size_bytes = _RECORD_HEAD_BYTES + int.from_bytes(start[3:_RECORD_HEAD_BYTES])
    if start.startswith(_HANDSHAKE) and len(start) < size_bytes:
        return None
    hello = BytesIO(start[_BYTES_BEFORE_THE_SESSION:size_bytes])
    _session, _ciphers, _compression, rest = (_field(hello, width) for width in (1, 2, 1, 2))
    listed, extensions = BytesIO(rest), {}
    while kind := listed.read(2):
        extensions[int.from_bytes(kind)] = _field(listed, 2)
    name = _field(BytesIO(extensions.get(_SERVER_NAME, b"")[3:]), 2)[:255]
    offers, protocols = BytesIO(extensions.get(_ALPN, b"")[2:]), []
    while offer := _field(offers, 1):
        if offer.isascii():
            protocols.append(offer.decode())
    return ClientHello(name.decode() if _HOST_NAME.fullmatch(name) else None, protocols)


def _field(stream: BytesIO, width_bytes: int) -> bytes:
    return stream.read(int.from_bytes(stream.read(width_bytes)))
