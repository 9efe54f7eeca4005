"""A call over a WebSocket gets its own answer or none."""

import asyncio
import contextlib

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.access.websockets import WebSocketPool

pytestmark = pytest.mark.anyio


async def test_a_websocket_is_used_again_unless_it_was_closed_or_its_call_was_given_up() -> None:
    connections: list[web.WebSocketResponse] = []
    is_slow, may_answer = asyncio.Event(), asyncio.Event()

    async def echo(request: web.BaseRequest) -> web.StreamResponse:
        connections.append(connection := web.WebSocketResponse())
        await connection.prepare(request)
        with contextlib.suppress(ConnectionError):
            async for message in connection:
                if message.data == b"slow":
                    is_slow.set()
                    await may_answer.wait()
                if message.data == b"wrong":
                    await connection.send_str("it is refused")
                else:
                    await connection.send_bytes(message.data)
                if message.data == b"last" and request.transport:
                    request.transport.close()
        return connection

    async with (
        RawTestServer(echo) as server,
        aiohttp.ClientSession() as session,
        contextlib.aclosing(WebSocketPool(session)) as pool,
    ):
        url = str(server.make_url("/order"))
        assert await pool.call(url, {}, b"first") == b"first"
        with pytest.raises(UnavailableError, match="it is refused"):
            await pool.call(url, {}, b"wrong")
        slow = asyncio.create_task(pool.call(url, {}, b"slow"))
        await is_slow.wait()
        assert len(connections) == 1
        await stop(slow)
        may_answer.set()
        for data in (b"last", b"after the close"):
            assert await pool.call(url, {}, data) == data
        assert len(connections) == 3
