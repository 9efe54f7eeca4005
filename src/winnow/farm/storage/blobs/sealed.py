"""The *sealed* form in which files are sent and stored: a line of chunk hashes, and then the bytes.

    [2097157,["9f86d0...","60303a...","fd61a0..."]]
    <2,097,157 bytes>

That line is the *manifest*. The file's id is the manifest's hash, and the manifest has the hash of
each chunk. So nobody has to trust a disk, a network or a worker, and `tail -n +2` gives an operator
the file itself.
"""

import asyncio
import re
from collections.abc import AsyncIterable, AsyncIterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec import Struct

from winnow.trace.hashing import CHUNK_BYTES, Manifest, digest, open_source

# Enough for a blob of 60 GB.
MAX_MANIFEST_BYTES = 4 * 2**20
# This much is hashed sooner than a thread could take it. A whole chunk would block for up to 3 ms.
HASHED_AT_ONCE_BYTES = 2**17
KEY_PATTERN = re.compile(r"([0-9a-f]{64})\.(0|[1-9][0-9]{0,17})")


class WrongBytesError(Exception):
    """The bytes that were read do not match the blob's id."""


class Key(Struct, frozen=True, order=True):
    """Names a stored file: its id, which is a hash, and a generation number.

    If the same bytes are saved again after they were deleted, they get the next generation. A
    deletion names its generation, so one that arrives late cannot remove the newer copy.
    """

    blob_id: str
    generation: int = 0

    def __str__(self) -> str:
        return f"{self.blob_id}.{self.generation}"

    @classmethod
    def parse(cls, name: str) -> "Key | None":
        found = KEY_PATTERN.fullmatch(name)
        return cls(found[1], int(found[2])) if found else None


def first_line(manifest: Manifest) -> bytes:
    """The line that is stored and sent in front of a file's bytes.

    It lists the hashes of its chunks.
    """
    return manifest.encode() + b"\n"


async def seal(source: bytes | Path, manifest: Manifest) -> AsyncIterator[bytes]:
    """Gives the bytes or the file as stores keep it: a line with its chunks' hashes, then the
    chunks.
    """
    yield first_line(manifest)
    with open_source(source) as stream:
        for _ in manifest.chunks:
            yield stream.read(CHUNK_BYTES)


class SealedReader:
    """Reads a sealed blob from a stream, and checks each part against the blob's id.

    It gives out no byte that it has not checked. Call `manifest` first, and then `chunks`.
    """

    def __init__(self, blob_id: str, pieces: AsyncIterable[bytes]) -> None:
        self._blob_id = blob_id
        self._pieces = aiter(pieces)
        self._buffer = bytearray()

    async def manifest(self) -> Manifest:
        while (end := self._buffer.find(b"\n")) < 0:
            if len(self._buffer) > MAX_MANIFEST_BYTES or not await self._read_more():
                raise WrongBytesError("it has no manifest")
        return checked_manifest(self._blob_id, self._take(end + 1))

    async def chunks(self, manifest: Manifest, first: int = 0) -> AsyncIterator[bytes]:
        """Gives the blob's chunks, each checked against its hash in the manifest.

        A reader may resume a blob in the middle. `first` is the number of the chunk that comes next
        in the stream.
        """
        for number in range(first, len(manifest.chunks)):
            size_bytes = size_of_chunk(manifest, number)
            while len(self._buffer) < size_bytes:
                if not await self._read_more():
                    raise WrongBytesError(f"it ends in chunk {number}")
            check = partial(checked_chunk, manifest, number, self._take(size_bytes))
            yield await asyncio.to_thread(check) if size_bytes > HASHED_AT_ONCE_BYTES else check()

    async def _read_more(self) -> bool:
        piece = await anext(self._pieces, None)
        self._buffer += piece or b""
        return piece is not None

    def _take(self, size_bytes: int) -> bytes:
        taken = bytes(memoryview(self._buffer)[:size_bytes])
        del self._buffer[:size_bytes]
        return taken


def checked_manifest(blob_id: str, line: bytes) -> Manifest:
    """Decodes a sealed blob's first line. Raises WrongBytesError unless it is this blob's."""
    if not line.endswith(b"\n"):
        raise WrongBytesError("it has no manifest")
    if digest(line[:-1]) != blob_id:
        raise WrongBytesError("its manifest has the wrong hash")
    try:
        manifest = Manifest.decode(line)
    except msgspec.DecodeError as error:
        raise WrongBytesError(f"its manifest makes no sense: {error}") from error
    is_whole = manifest.size_bytes >= 0 and line == first_line(manifest)
    if not is_whole or len(manifest.chunks) != -(-manifest.size_bytes // CHUNK_BYTES):
        raise WrongBytesError("its manifest makes no sense")
    return manifest


def size_of_chunk(manifest: Manifest, number: int) -> int:
    return min(CHUNK_BYTES, manifest.size_bytes - number * CHUNK_BYTES)


def checked_chunk(manifest: Manifest, number: int, chunk: bytes) -> bytes:
    if len(chunk) < size_of_chunk(manifest, number):
        raise WrongBytesError(f"it ends in chunk {number}")
    if digest(chunk) != manifest.chunks[number]:
        raise WrongBytesError(f"chunk {number} has the wrong hash")
    return chunk


async def checked(blob_id: str, pieces: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
    """Passes a file's stream on, checking each piece against the file's id, which is a hash.

    Raises WrongBytesError at the first piece that does not match.
    """
    reader = SealedReader(blob_id, pieces)
    manifest = await reader.manifest()
    yield first_line(manifest)
    async for chunk in reader.chunks(manifest):
        yield chunk


async def joined(start: bytes, rest: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    """Puts back what has been read of a stream."""
    yield start
    async for piece in rest:
        yield piece


def is_sound(blob_id: str, source: bytes | Path) -> bool:
    """Whether these bytes, or this file, are an undamaged stored copy of the blob with that id.

    A stored copy is a line of chunk hashes and then the chunks. It blocks.
    """
    with suppress(OSError, msgspec.DecodeError), open_source(source) as stream:
        line = stream.readline(MAX_MANIFEST_BYTES)
        if digest(line[:-1]) == blob_id and line.endswith(b"\n"):
            chunks = Manifest.decode(line).chunks
            return all(digest(stream.read(CHUNK_BYTES)) == chunk for chunk in chunks)
    return False
