"""Serves one of a store's HTTP ports, within the bounds of connections.py."""

import asyncio
import contextlib
import os
import socket
import ssl
from collections.abc import AsyncIterator
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler

from winnow.farm.runtime.accepting import BACKLOG, Acceptor
from winnow.farm.runtime.connections import AcceptedConnection, Connections, Owner
from winnow.farm.runtime.tasks import start_watched, stop
from winnow.trace.errors import BadInputError

MOST_CONNECTIONS = 32_768
THE_FARM: Owner = ("farm",)  # its stores and coordinators


@contextlib.asynccontextmanager
async def serving(
    application: web.Application, host: str, port: int, tls: ssl.SSLContext | None, **options: Any
) -> AsyncIterator[None]:
    """`options` are those of aiohttp's AppRunner."""
    application.middlewares.insert(0, _without_a_deadline)
    runner = web.AppRunner(application, access_log=None, **options)
    connections = Connections(MOST_CONNECTIONS)
    async with contextlib.AsyncExitStack() as stack:
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        assert runner.server is not None
        stack.push_async_callback(stop, start_watched(connections.keep_deadlines()))
        for listener in await _listeners_at(host, port):
            stack.enter_context(listener)
            acceptor = Acceptor(listener, runner.server, tls, connections)
            stack.push_async_callback(stop, start_watched(acceptor.run()))
        yield


def note_the_caller(request: web.Request, owner: Owner) -> None:
    """Call this once the request's credential has been checked."""
    if connection := _connection_of(request):
        connection.belongs_to(owner)


@web.middleware
async def _without_a_deadline(request: web.Request, handler: Handler) -> web.StreamResponse:
    connection = _connection_of(request)
    with connection.being_served() if connection else contextlib.nullcontext():
        return await handler(request)


def _connection_of(request: web.Request) -> AcceptedConnection | None:
    """None if the caller has hung up already."""
    protocol = request.transport and request.transport.get_protocol()
    return protocol if isinstance(protocol, AcceptedConnection) else None


async def _listeners_at(host: str, port: int) -> list[socket.socket]:
    """One for each address of the host."""
    loop = asyncio.get_running_loop()
    try:
        bound = await loop.create_server(asyncio.Protocol, host, port, start_serving=False)
    except OSError as error:
        raise BadInputError(f"cannot listen at {host}:{port}: {error.strerror}") from error
    with contextlib.closing(bound):
        listeners = [socket.socket(fileno=os.dup(each.fileno())) for each in bound.sockets]
    for each in listeners:
        each.listen(BACKLOG)
    return listeners
