"""Computes the id under which a farm stores a file, such as a trace, a replay's log or a build.

The file is cut into chunks, and a manifest lists their hashes. The id is the hash of the manifest,
so a reader who knows only the id can check each chunk as it arrives.
"""

import hashlib
import io
import re
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec import Struct

CHUNK_BYTES = 2**20


class Manifest(Struct, frozen=True, array_like=True):
    size_bytes: int
    chunks: tuple[str, ...]

    def encode(self) -> bytes:
        return msgspec.json.encode(self)

    @classmethod
    def decode(cls, data: bytes) -> "Manifest":
        return msgspec.json.decode(data, type=cls)


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def is_blob_id(text: str) -> bool:
    return re.fullmatch(r"[0-9a-f]{64}", text) is not None


def open_source(source: bytes | Path) -> BinaryIO:
    return source.open("rb") if isinstance(source, Path) else io.BytesIO(source)


def manifest_of(source: bytes | Path) -> Manifest:
    chunks = []
    with open_source(source) as stream:
        while chunk := stream.read(CHUNK_BYTES):
            chunks.append(digest(chunk))
        return Manifest(stream.tell(), tuple(chunks))


def blob_id(source: bytes | Path) -> str:
    """The id under which a farm would store these bytes, or this file.

    It is a hash of the contents.
    """
    return digest(manifest_of(source).encode())
