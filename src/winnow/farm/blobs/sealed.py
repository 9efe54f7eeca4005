"""The one form in which a blob travels and rests: its manifest on a line, and then its bytes.

    [2097157,["9f86d0...","60303a...","fd61a0..."]]
    <2,097,157 bytes>

The id vouches for the manifest, and the manifest for each chunk. So nobody has to trust a disk, a
network or a worker, and `tail -n +2` gives an operator the file itself.
"""

import asyncio
import re
from collections.abc import AsyncIterable, AsyncIterator
from pathlib import Path

import msgspec
from msgspec import Struct

from winnow.trace.hashing import CHUNK_BYTES, Manifest, digest, open_source

# Enough for a blob of 60 GB.
MAX_MANIFEST_BYTES = 4 * 2**20


class WrongBytesError(Exception):
    """What was read is not the blob that it is said to be."""


class Key(Struct, frozen=True, order=True):
    """Names a stored copy. Bytes that come again after their deletion get the next generation.

    A deletion names a generation, so however late it arrives, it cannot touch a later one.
    """

    blob_id: str
    generation: int = 0

    def __str__(self) -> str:
        return f"{self.blob_id}.{self.generation}"

    @classmethod
    def parse(cls, name: str) -> "Key | None":
        found = re.fullmatch(r"([0-9a-f]{64})\.(0|[1-9][0-9]{0,8})", name)
        return cls(found[1], int(found[2])) if found else None


def first_line(manifest: Manifest) -> bytes:
    return manifest.encode() + b"\n"


async def seal(source: bytes | Path, manifest: Manifest) -> AsyncIterator[bytes]:
    yield first_line(manifest)
    with open_source(source) as stream:
        for _ in manifest.chunks:
            yield stream.read(CHUNK_BYTES)


class SealedReader:
    """Gives out nothing that it has not checked. Call `manifest` first, and then `chunks`."""

    def __init__(self, blob_id: str, pieces: AsyncIterable[bytes]) -> None:
        self._blob_id = blob_id
        self._pieces = aiter(pieces)
        self._buffer = bytearray()

    async def manifest(self) -> Manifest:
        while (end := self._buffer.find(b"\n")) < 0:
            if len(self._buffer) > MAX_MANIFEST_BYTES or not await self._read_more():
                raise WrongBytesError("it has no manifest")
        line = self._take(end + 1)[:-1]
        if digest(line) != self._blob_id:
            raise WrongBytesError("its manifest has the wrong hash")
        try:
            manifest = Manifest.decode(line)
        except msgspec.DecodeError as error:
            raise WrongBytesError(f"its manifest makes no sense: {error}") from error
        is_whole = manifest.size_bytes >= 0 and line == manifest.encode()
        if not is_whole or len(manifest.chunks) != -(-manifest.size_bytes // CHUNK_BYTES):
            raise WrongBytesError("its manifest makes no sense")
        return manifest

    async def chunks(self, manifest: Manifest, first: int = 0) -> AsyncIterator[bytes]:
        """`first` is the number of the chunk that follows the manifest in this stream."""
        for number in range(first, len(manifest.chunks)):
            size_bytes = min(CHUNK_BYTES, manifest.size_bytes - number * CHUNK_BYTES)
            while len(self._buffer) < size_bytes:
                if not await self._read_more():
                    raise WrongBytesError(f"it ends in chunk {number}")
            chunk = self._take(size_bytes)
            if await _digest_of(chunk) != manifest.chunks[number]:
                raise WrongBytesError(f"chunk {number} has the wrong hash")
            yield chunk

    async def _read_more(self) -> bool:
        piece = await anext(self._pieces, None)
        self._buffer += piece or b""
        return piece is not None

    def _take(self, size_bytes: int) -> bytes:
        taken = bytes(memoryview(self._buffer)[:size_bytes])
        del self._buffer[:size_bytes]
        return taken


async def checked(blob_id: str, pieces: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
    """The same sealed blob: first its manifest's line, then each chunk. Raises at a wrong byte."""
    reader = SealedReader(blob_id, pieces)
    manifest = await reader.manifest()
    yield first_line(manifest)
    async for chunk in reader.chunks(manifest):
        yield chunk


def is_sound(blob_id: str, path: Path) -> bool:
    """The same check for a file, in one go. It blocks."""
    with path.open("rb") as stream:
        line = stream.readline(MAX_MANIFEST_BYTES)
        if digest(line[:-1]) != blob_id or not line.endswith(b"\n"):
            return False
        chunks = Manifest.decode(line).chunks
        return all(digest(stream.read(CHUNK_BYTES)) == chunk for chunk in chunks)


async def _digest_of(chunk: bytes) -> str:
    # A whole chunk would hold the loop for up to 3 ms. For a small one, a thread costs more.
    return await asyncio.to_thread(digest, chunk) if len(chunk) > 2**17 else digest(chunk)
