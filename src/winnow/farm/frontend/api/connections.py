"""A coordinator's HTTP server, on which no client can take what the others need.

runtime/connections.py bounds the connections, and intake.py the requests' bodies. This bounds the
answers that wait for a slow reader, and the time that one connection takes of the only event loop.
"""

import asyncio
import contextlib
import socket
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import h11
import msgspec
import uvicorn
from fastapi import Request, Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send
from uvicorn.protocols.http.h11_impl import H11Protocol
from uvicorn.server import ServerState

from winnow.farm.frontend.api.allowances import Allowance
from winnow.farm.intake.shapes import ApiError, Problem
from winnow.farm.records.tokens import TokenHolder
from winnow.farm.runtime.accepting import BACKLOG, Acceptor
from winnow.farm.runtime.connections import AcceptedConnection, Connections
from winnow.farm.runtime.tasks import keep_running
from winnow.farm.runtime.ticks import next_tick

MOST_CONNECTIONS = 8192
# Each token's answers may hold this much memory while they wait to be read.
ROOM_FOR_ANSWERS_BYTES = 320 * 2**20
STREAM_BYTES = 4 * 2**20  # what an answer holds while it comes from the stores piece by piece
# An answer is sent in slices, and a client that takes this long over one is dropped.
SLICE_BYTES = 2**17
SLICE_WITHIN_S = 30
# The server parses each chunk of a chunked body in Python, also after it has refused the request.
# So a body may have this many chunks of any size. Any more must have the second size on average.
FREE_CHUNKS = 200
LEAST_CHUNK_BYTES = 1024


class Server(uvicorn.Server):
    def __init__(self, app: ASGIApp, pem: Path | None = None) -> None:
        settings = uvicorn.Config(
            app,
            lifespan="off",
            ws="none",
            log_config=None,
            access_log=False,
            server_header=False,
            timeout_keep_alive=30,
            ssl_certfile=pem,
        )
        super().__init__(settings)
        self._answers = Allowance(ROOM_FOR_ANSWERS_BYTES)

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        """Keeps its one socket from uvicorn, since an `Acceptor` takes the connections."""
        (self._listener,) = sockets or []
        self._listener.listen(BACKLOG)
        # The kernel would otherwise take megabytes at once, and hide a slow reader's progress.
        with contextlib.suppress(OSError):  # it is a Unix socket
            self._listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, SLICE_BYTES)
        await super().startup([])

    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Turns uvicorn's graceful shutdown off. Clients must cope with a sudden end anyway."""
        yield

    async def main_loop(self) -> None:
        """Hangs up as it ends. Otherwise uvicorn would answer each request that is cancelled with
        500, although it may have made a job.
        """
        new_protocol = partial(_GuardedProtocol, self.config, self.server_state, self._answers)
        connections = Connections(MOST_CONNECTIONS)
        acceptor = Acceptor(self._listener, new_protocol, self.config.ssl, connections)
        try:
            await keep_running(self._keep_the_date(), acceptor.run(), connections.keep_deadlines())
        finally:
            for connection in [*self.server_state.connections]:
                connection.transport.abort()

    async def _keep_the_date(self) -> None:
        """All that uvicorn's own loop would do for us, for which it wakes ten times a second."""
        while True:
            await self.on_tick(0)
            await next_tick(1)


def note_the_holder(request: Request, holder: TokenHolder) -> None:
    """From now on, the request and its connection count against this token."""
    request.state.holder = holder
    if connection := request.scope["state"].get("connection"):
        connection.belongs_to((holder.team, holder.digest))


class _NoRoomError(Exception):
    """Ends the route whose answer has no room."""


class _GuardedProtocol(H11Protocol):
    def __init__(self, config: uvicorn.Config, state: ServerState, answers: Allowance) -> None:
        super().__init__(config, state, {})
        self.app = partial(_serve, self.app, answers)

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        self.conn = _ChunkCounter(transport)
        self.app_state["connection"] = transport.get_protocol()
        super().connection_made(transport)


async def _serve(
    app: ASGIApp, answers: Allowance, scope: Scope, receive: Receive, send: Send
) -> None:
    connection: AcceptedConnection = scope["state"]["connection"]
    start: Message | None = None  # it is held back until the answer is known to have room

    async def send_in_time(message: Message) -> None:
        with connection.awaiting_the_client(SLICE_WITHIN_S):
            await send(message)

    async def send_within_bounds(message: Message) -> None:
        nonlocal start
        if message["type"] == "http.response.start":
            start = message
            return
        body, has_more = message.get("body", b""), message.get("more_body", False)
        if start is not None:
            size_bytes = len(body) + STREAM_BYTES * has_more
            holder = scope["state"].get("holder")
            # Any other request may have changed something, and so cannot be refused any more.
            if holder and scope["method"] == "GET" and size_bytes > SLICE_BYTES:
                try:
                    await held.enter_async_context(answers.taken(holder, size_bytes, 0))
                except ApiError:
                    raise _NoRoomError from None
            await send_in_time(start)
            start = None
        for at in range(0, len(body) or 1, SLICE_BYTES):
            end = at + SLICE_BYTES
            more = has_more or end < len(body)
            await send_in_time({**message, "body": body[at:end], "more_body": more})

    with connection.being_served():
        try:
            async with contextlib.AsyncExitStack() as held:
                await app(scope, receive, send_within_bounds)
        except* _NoRoomError:
            problem = Problem("busy", "this token has too many downloads under way; try again")
            headers = {"Retry-After": "1"}
            refusal = Response(msgspec.json.encode(problem), 429, headers, "application/json")
            await refusal(scope, receive, send_in_time)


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
