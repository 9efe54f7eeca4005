"""Keeps a stored build that holds git's credentials from the tokens that may only read.

Earlier releases packed a checkout's `.git` with a build. Traces name that archive by its hash, so
it can be neither cleaned nor deleted. Whoever may submit can have workers run it, and so read it
anyway.
"""

import asyncio
import io
from collections.abc import AsyncIterator

import zstandard

from winnow.builds.archive import git_token_in
from winnow.farm.intake.shapes import ApiError
from winnow.farm.storage.access.interface import Blobs
from winnow.farm.storage.blobs.sealed import joined

SEARCHES_AT_ONCE = 2


class GitTokenGuard:
    """Searches each archive once, and goes on with that even if its reader gives up."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._searches: dict[str, asyncio.Task[str | None]] = {}
        self._slots = asyncio.Semaphore(SEARCHES_AT_ONCE)

    async def checked(self, blob: str, pieces: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
        """Gives the pieces of a download back, or refuses it before it has begun."""
        start = await anext(pieces, b"")
        if start.startswith(zstandard.FRAME_HEADER):
            search = self._searches.get(blob)
            if search is None or (search.done() and search.exception()):
                search = self._searches[blob] = asyncio.create_task(self._search(blob))
            if member := await asyncio.shield(search):
                raise ApiError(
                    "not-allowed",
                    f"the build {blob[:12]} has git's credentials in {member!r}, so it is given"
                    " only to a token that may submit (revoke those credentials too)",
                )
        return joined(start, pieces)

    async def _search(self, blob: str) -> str | None:
        async with self._slots:
            archive = io.BufferedReader(_Pulled(self._blobs.stream(blob)))
            return await asyncio.to_thread(git_token_in, archive)


class _Pulled(io.RawIOBase):
    """Lets a thread read a stream of the event loop's."""

    def __init__(self, pieces: AsyncIterator[bytes]) -> None:
        self._pieces = pieces
        self._loop = asyncio.get_running_loop()
        self._piece = io.BytesIO()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        if not (count := self._piece.readinto(buffer)):
            pulling = asyncio.run_coroutine_threadsafe(self._next_piece(), self._loop)
            self._piece = io.BytesIO(pulling.result())
            count = self._piece.readinto(buffer)
        return count

    async def _next_piece(self) -> bytes:
        return await anext(self._pieces, b"")
