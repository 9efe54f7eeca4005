"""Keeps one HTTP connection from taking a coordinator's only event loop.

The server parses each chunk of a chunked body in Python, also after it has refused the request. In
chunks of one byte, a megabyte takes it seconds, and needs no token.
"""

import asyncio
from typing import Any

import h11
from uvicorn.protocols.http.h11_impl import H11Protocol

# A body may have this many chunks of any size. Any more must have the second size on average.
FREE_CHUNKS = 200
LEAST_CHUNK_BYTES = 1024


class GuardedProtocol(H11Protocol):
    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        self.conn = _ChunkCounter(transport)
        super().connection_made(transport)


class _ChunkCounter(h11.Connection):
    """Parses requests, and hangs up on a sender whose chunks are too small."""

    def __init__(self, transport: asyncio.Transport) -> None:
        super().__init__(h11.SERVER)
        self._transport = transport
        self._chunks = 0
        self._body_bytes = 0

    def next_event(self) -> Any:
        if self._chunks > FREE_CHUNKS + self._body_bytes // LEAST_CHUNK_BYTES:
            self._transport.abort()
            return h11.NEED_DATA
        event = super().next_event()
        if isinstance(event, h11.Request):
            self._chunks = self._body_bytes = 0
        elif isinstance(event, h11.Data):
            self._chunks += event.chunk_start
            self._body_bytes += len(event.data)
        return event
