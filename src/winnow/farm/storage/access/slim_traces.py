"""Stores traces without their controller's files, and makes them whole. See trace/slim.py."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress

from winnow.farm.storage.access.interface import Blobs, NoSuchBlobError
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.errors import BadInputError
from winnow.trace.slim import (
    HEAD_BYTES,
    cut_files_out,
    files_named_by,
    place_of_the_part,
    put_files_back,
)


async def whole_trace(
    data: bytes, blobs: Blobs, get_cached: Callable[[str], Awaitable[bytes]] | None = None
) -> bytes:
    if (part := files_named_by(data)) is None:
        return data
    if await blobs.size_bytes(part) > MAX_FILE_BYTES:
        raise BadInputError("it names files that are larger than any trace")
    return put_files_back(data, await (get_cached or blobs.get)(part))


async def part_named_by(blob_id: str, blobs: Blobs) -> str | None:
    """The part that this blob lacks. None if it is no slim trace, or if no store has it."""
    with suppress(NoSuchBlobError):
        pieces = blobs.stream(blob_id)
        return files_named_by(await _start_of(pieces, HEAD_BYTES))
    return None


async def stream_whole(blob_id: str, blobs: Blobs) -> tuple[AsyncIterator[bytes], int]:
    """Gives a blob's pieces and its size, as users get it. Only a piece or two are in memory."""
    size_bytes, pieces = await blobs.size_bytes(blob_id), blobs.stream(blob_id)
    start = await _start_of(pieces, HEAD_BYTES)
    if (part := files_named_by(start)) is None:
        return _joined(start, pieces), size_bytes
    size_bytes += await blobs.size_bytes(part) - HEAD_BYTES
    rest = _joined(start[HEAD_BYTES:], pieces)
    return _inserted(blobs.stream(part), rest, place_of_the_part(start)), size_bytes


async def _start_of(pieces: AsyncIterator[bytes], least_bytes: int) -> bytes:
    start = b""
    while len(start) < least_bytes and (piece := await anext(pieces, None)) is not None:
        start += piece
    return start


async def _joined(start: bytes, pieces: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    yield start
    async for piece in pieces:
        yield piece


async def _inserted(
    part: AsyncIterator[bytes], pieces: AsyncIterator[bytes], place: int
) -> AsyncIterator[bytes]:
    piece = b""
    while len(piece) < place and (following := await anext(pieces, None)) is not None:
        yield piece
        piece, place = following, place - len(piece)
    async for each in _joined(piece[:place], part):
        yield each
    async for each in _joined(piece[place:], pieces):
        yield each


async def save_slim(trace: bytes, save: Callable[[bytes], Awaitable[str]]) -> str:
    """The part is saved first, and each time, so that it is as safe as the trace that names it."""
    slim, part = await asyncio.to_thread(cut_files_out, trace)
    if part:
        await save(part)
    return await save(slim)
