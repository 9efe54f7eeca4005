"""Lets many concurrent requests share one read from the stores."""

import asyncio
from collections.abc import Awaitable, Callable


class SharedRead:
    """Lets concurrent callers share one read from the stores, without any getting stale data.

    Each caller waits for a read that began after its call, and only one read runs at a time.
    """

    def __init__(self, read: Callable[[], Awaitable[None]]) -> None:
        self._read = read
        self._reading = asyncio.Lock()
        self._next: asyncio.Task[None] | None = None

    async def join(self) -> None:
        """Returns once a read that began after this call has ended. Callers share such reads."""
        if self._next is None:
            self._next = asyncio.create_task(self._read_after_the_last())
            # Everyone who waited for it may have given up by the time that it fails.
            self._next.add_done_callback(lambda read: read.cancelled() or read.exception())
        await asyncio.shield(self._next)

    async def _read_after_the_last(self) -> None:
        async with self._reading:
            self._next = None
            await self._read()
