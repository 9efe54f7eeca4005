"""Stores traces without their controller's files, and makes them whole. See trace/slim.py."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable

from winnow.farm.storage.access.interface import Blobs
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.errors import BadInputError
from winnow.trace.slim import MAGIC, cut_files_out, files_named_by, put_files_back


async def whole_trace(
    data: bytes, blobs: Blobs, get_cached: Callable[[str], Awaitable[bytes]] | None = None
) -> bytes:
    if (part := files_named_by(data)) is None:
        return data
    if await blobs.size_bytes(part) > MAX_FILE_BYTES:
        raise BadInputError("it names files that are larger than any trace")
    return put_files_back(data, await (get_cached or blobs.get)(part))


async def stream_whole(blob_id: str, blobs: Blobs) -> tuple[AsyncIterator[bytes], int]:
    """Gives a blob's pieces, and by how many bytes they exceed its stored size."""
    pieces, start = blobs.stream(blob_id), b""
    async for piece in pieces:
        if len(start := start + piece) >= len(MAGIC):
            break
    if start.startswith(MAGIC) and await blobs.size_bytes(blob_id) <= MAX_FILE_BYTES:
        start += b"".join([piece async for piece in pieces])
    first = await whole_trace(start, blobs)

    async def all_pieces() -> AsyncIterator[bytes]:
        yield first
        async for piece in pieces:
            yield piece

    return all_pieces(), len(first) - len(start)


async def save_slim(trace: bytes, save: Callable[[bytes], Awaitable[str]]) -> str:
    """The part is saved first, and each time, so that it is as safe as the trace that names it."""
    slim, part = await asyncio.to_thread(cut_files_out, trace)
    if part:
        await save(part)
    return await save(slim)
