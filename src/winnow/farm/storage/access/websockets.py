"""Calls over WebSockets, for the orders, heartbeats and reports that nodes exchange all the time.

A message costs a fraction of the CPU of an HTTP request (see journal/cheaper-small-requests.md).
Otherwise a WebSocket is used just as a kept-alive HTTP connection is: it carries one call at a
time, and is closed if that call is given up, so an answer is never taken for that of another call.
A binary message is an answer, and a text is a refusal.
"""

import asyncio
import collections
import contextlib
from collections.abc import Callable, Mapping

import aiohttp
from aiohttp import WSMsgType

from winnow.farm.storage.access.interface import UnavailableError

# The paths that are called in this way. Their calls must be safe to repeat.
OVER_WEBSOCKETS = ("order", "hello", "status")

Connection = aiohttp.ClientWebSocketResponse


class WebSocketPool:
    def __init__(self, session: aiohttp.ClientSession) -> None:
        self._session = session
        self._idle = collections.defaultdict[object, list[Connection]](list)

    async def call(self, url: str, headers: Mapping[str, str], data: bytes) -> bytes:
        idle = self._idle[url, *headers.items()]
        while idle:
            # The store may have closed it since its last use.
            with contextlib.suppress(ConnectionError):
                return await _exchange(idle.pop(), data, idle.append)
        try:
            connection = await self._session.ws_connect(url, headers=headers)
        except aiohttp.WSServerHandshakeError as error:
            raise UnavailableError(f"{url} answers with the status {error.status}") from error
        return await _exchange(connection, data, idle.append)

    async def aclose(self) -> None:
        for idle in [*self._idle.values()]:
            while idle:
                await _drop(idle.pop())


async def _exchange(
    connection: Connection, data: bytes, keep: Callable[[Connection], None]
) -> bytes:
    try:
        await connection.send_bytes(data)
        message = await connection.receive()
        if message.type not in (WSMsgType.BINARY, WSMsgType.TEXT):
            raise ConnectionResetError
    except BaseException:
        await _drop(connection)
        raise
    keep(connection)
    if message.type is WSMsgType.TEXT:
        raise UnavailableError(message.data)
    return bytes(message.data)


async def _drop(connection: Connection) -> None:
    """Closes it without waiting for the other end, which may be frozen."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0):
            await connection.close()
