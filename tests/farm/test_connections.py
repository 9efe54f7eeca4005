"""Every server of a farm bounds its connections, and closes those that do nothing."""

import asyncio
import resource
import socket
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import pytest
from aiohttp import web

from winnow.farm.runtime import connections, store_server

pytestmark = pytest.mark.anyio

Line = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@asynccontextmanager
async def _server(tls: ssl.SSLContext | None = None) -> AsyncIterator[int]:
    """It takes a request's path for its owner, and answers after the seconds in its query."""

    async def answer(request: web.Request) -> web.Response:
        store_server.note_the_caller(request, tuple(request.path.split("/")[1:]))
        await asyncio.sleep(float(request.query_string or 0))
        return web.Response()

    application = web.Application()
    application.router.add_get("/{owner:.*}", answer)
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    async with store_server.serving(application, "127.0.0.1", port, tls, shutdown_timeout=0.1):
        yield port


async def _is_answered(line: Line, path: str) -> bool:
    with suppress(OSError, asyncio.IncompleteReadError):
        line[1].write(f"GET {path} HTTP/1.1\r\nHost: store\r\n\r\n".encode())
        return bool(await line[0].readuntil(b"\r\n\r\n"))
    return False


async def _until_closed(line: Line) -> None:
    with suppress(ConnectionResetError):
        await asyncio.wait_for(line[0].read(), 60)
    line[1].close()


@pytest.fixture
def hurried(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(connections, "CHECK_EVERY_S", 0.05)
    monkeypatch.setattr(connections, "FIRST_REQUEST_S", 0.5)
    monkeypatch.setattr(connections, "NEXT_REQUEST_S", 0.5)


@pytest.mark.usefixtures("hurried")
@pytest.mark.parametrize(
    "sent", [b"", b"GET /a HTTP/1.1\r\nHo", b"GET /a HTTP/1.1\r\nHost: b\r\n\r\nG"]
)
async def test_a_connection_that_completes_no_request_is_closed(sent: bytes) -> None:
    async with _server() as port:
        line = await asyncio.open_connection("127.0.0.1", port)
        line[1].write(sent)
        await _until_closed(line)


@pytest.mark.usefixtures("hurried")
async def test_a_connection_that_begins_no_handshake_is_closed() -> None:
    async with _server(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)) as port:
        await asyncio.wait_for(_until_closed(await asyncio.open_connection("127.0.0.1", port)), 30)


@pytest.mark.usefixtures("hurried")
async def test_a_connection_has_no_deadline_while_the_server_works_for_it() -> None:
    async with _server() as port:
        line = await asyncio.open_connection("127.0.0.1", port)
        assert await _is_answered(line, "/red?2")
        line[1].close()


async def test_a_full_server_takes_room_from_the_team_and_the_token_that_have_most(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(store_server, "MOST_CONNECTIONS", 10)
    owners = ["/blue/ci"] * 3 + ["/red/alice"] + ["/red/ci"] * 20 + ["/green/ci"]
    async with _server() as port:
        lines = []
        for owner in owners:
            lines.append(await asyncio.open_connection("127.0.0.1", port))
            assert await _is_answered(lines[-1], owner)
        are_open = [await _is_answered(*each) for each in zip(lines, owners, strict=True)]
        for _, writer in lines:
            writer.close()
    assert are_open == [True] * 4 + [False] * 15 + [True] * 6


async def test_strangers_push_out_only_each_other(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(connections, "MOST_STRANGERS", 3)
    monkeypatch.setattr(connections, "FIRST_REQUEST_S", 600)
    async with _server() as port:
        known = await asyncio.open_connection("127.0.0.1", port)
        assert await _is_answered(known, "/red")
        silent = [await asyncio.open_connection("127.0.0.1", port) for _ in range(10)]
        closing = asyncio.as_completed([line[0].read() for line in silent], timeout=60)
        for _ in range(7):
            await next(closing)
        assert await _is_answered(known, "/red")
        for _, writer in (known, *silent):
            writer.close()
        for rest in closing:
            await rest


async def test_a_server_keeps_descriptors_for_its_files_however_few_it_may_have(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(resource, "getrlimit", lambda _: (8, 8))
    monkeypatch.setattr(connections, "FIRST_REQUEST_S", 600)
    async with _server() as port:
        lines = []
        for _ in range(5):
            lines.append(await asyncio.open_connection("127.0.0.1", port))
            assert await _is_answered(lines[-1], "/red")
        await _until_closed(lines[0])
        for _, writer in lines:
            writer.close()
